package cdncache

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// decisionsInterval is that between two requests for the decisions of one region, and their timeout.
const decisionsInterval = time.Second

// Edges says how to reach the edges.
type Edges struct {
	Topology         *topology.Topology
	SecretsDirectory string
	// AlwaysTLS means that the edges also serve TLS on a loopback address.
	AlwaysTLS bool
}

func (e *Edges) buildBaseURL(name topology.NodeID) string {
	address := e.Topology.FindNode(name).PublicAddress
	if e.AlwaysTLS {
		return "https://" + address
	}
	return pki.BuildBaseURL(address)
}

// Decisions is a copy of the group decisions of some regions. It is safe for concurrent use.
type Decisions struct {
	Edges
	client *http.Client
	mutex  sync.Mutex
	// logs is indexed by topology.ShardID.
	logs []group.Log
}

// FollowDecisions reads the decisions of regions from their edges until ctx ends.
func FollowDecisions(ctx context.Context, edges Edges, regions []topology.RegionID) (*Decisions, error) {
	client, err := pki.NewHTTPClient(edges.SecretsDirectory, pki.ReadOnly)
	if err != nil {
		return nil, err
	}
	d := &Decisions{Edges: edges, client: client, logs: make([]group.Log, len(edges.Topology.Shards))}
	for _, region := range regions {
		go repeatUntilDone(ctx, decisionsInterval, func() { d.readRegion(ctx, &edges.Topology.Regions[region]) })
	}
	return d, nil
}

// repeatUntilDone calls task once in each interval, at a random phase, until ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, task func()) {
	for timer := time.NewTimer(rand.N(interval)); ; {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		timer.Reset(interval)
		task()
	}
}

// readRegion ignores a failure, since the next call asks another edge.
func (d *Decisions) readRegion(ctx context.Context, region *topology.Region) {
	ctx, cancel := context.WithTimeout(ctx, decisionsInterval)
	defer cancel()
	var known []uint64
	d.mutex.Lock()
	for shard := range d.logs {
		known = append(known, d.logs[shard].GetSequence())
	}
	d.mutex.Unlock()
	updates, _ := playlists.RequestDecisions(ctx, d.client, d.buildBaseURL(region.Edges[rand.N(len(region.Edges))]), known, "")
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, update := range updates.GetUpdates() {
		if slices.Contains(region.Shards, topology.ShardID(update.Shard)) && clock.Millis(update.CompleteUntilMs) > d.logs[update.Shard].GetCompleteUntil() {
			d.logs[update.Shard].Apply(update)
		}
	}
}

// ListUpdates returns the decisions after known, which has a sequence for each shard.
func (d *Decisions) ListUpdates(known []uint64) (updates []*message.GroupUpdate) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for shard := range topology.ShardID(len(d.logs)) {
		if update := d.logs[shard].BuildUpdate(shard, known[shard]); update != nil {
			updates = append(updates, update)
		}
	}
	return updates
}

func (d *Decisions) getSchedule(shard topology.ShardID, pop topology.PopID) group.Schedule {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.logs[shard].GetSchedule(clock.FromTime(time.Now()), pop)
}
