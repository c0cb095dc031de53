package remote

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
)

// The load balancer avoids an edge after healthFailureCount consecutive checks have failed.
const (
	healthInterval     = time.Second
	healthFailureCount = 2
)

// startHealthChecks makes the TCP checks of a layer-4 load balancer, for each edge that audience may use. It returns the
// plant.World's IsEdgeDown. The checks affect only new connections: a player must notice the loss of its own.
func startHealthChecks(ctx context.Context, t *topology.Topology, audience *plant.Audience) (isEdgeDown func(topology.NodeID) bool) {
	failureCounts := map[topology.NodeID]*atomic.Int64{}
	for _, region := range audience.ListRegions() {
		for _, name := range t.Regions[region].Edges {
			if failureCounts[name] == nil {
				failureCounts[name] = &atomic.Int64{}
				go checkHealth(ctx, t.FindNode(name).PublicAddress, failureCounts[name])
			}
		}
	}
	return func(name topology.NodeID) bool { return failureCounts[name].Load() >= healthFailureCount }
}

func checkHealth(ctx context.Context, address string, failureCount *atomic.Int64) {
	for ctx.Err() == nil {
		dialer := net.Dialer{Deadline: time.Now().Add(healthInterval)}
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err == nil {
			_ = connection.Close()
			failureCount.Store(0)
		} else {
			failureCount.Add(1)
		}
		time.Sleep(time.Until(dialer.Deadline))
	}
}
