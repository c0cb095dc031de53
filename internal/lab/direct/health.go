package direct

import (
	"net"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
)

// The load balancer avoids an edge after healthFailureCount consecutive checks have failed.
const (
	healthInterval     = time.Second
	healthFailureCount = 2
)

// StartHealthChecks makes the TCP checks of a layer-4 load balancer, for each edge that audience may use. It returns the
// plant.World's IsEdgeDown. The checks affect only new connections: a player must notice the loss of its own.
func (c *Client) StartHealthChecks(audience *plant.Audience) (isEdgeDown func(topology.NodeID) bool) {
	targets := map[topology.NodeID]*edgeTarget{}
	for _, region := range audience.ListRegions() {
		for _, name := range c.Topology.Regions[region].Edges {
			targets[name] = c.findEdge(name)
		}
	}
	for _, target := range targets {
		go c.checkHealth(target)
	}
	return func(name topology.NodeID) bool { return targets[name].failedCheckCount.Load() >= healthFailureCount }
}

func (c *Client) checkHealth(target *edgeTarget) {
	for c.ctx.Err() == nil {
		dialer := net.Dialer{Deadline: time.Now().Add(healthInterval)}
		connection, err := dialer.DialContext(c.ctx, "tcp", target.address)
		if err == nil {
			_ = connection.Close()
			target.failedCheckCount.Store(0)
		} else {
			target.failedCheckCount.Add(1)
		}
		time.Sleep(time.Until(dialer.Deadline))
	}
}
