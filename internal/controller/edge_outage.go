package controller

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	// edgeTimeout is the age of a shard's newest nonce from which a replica counts as cut off from the edges.
	edgeTimeout clock.Millis = 1500
	// edgeCheckInterval is the period of checkEdgeOutages.
	edgeCheckInterval = clock.Second / 2
)

// checkEdgeOutages moves a shard's leadership from a replica that reaches none of its edges to one that does.
func (c *Controller) checkEdgeOutages(now clock.Millis) {
	if now-c.edgesCheckedAt < edgeCheckInterval {
		return
	}
	c.edgesCheckedAt = now
	c.deleteSilentMembers(now)
	isReached := func(edge topology.NodeID) bool {
		return now-clock.Millis(c.nonces[edge].GetCreatedAtMs()) <= edgeTimeout
	}
	for index, shard := range c.env.Settings.Topology.Shards {
		unreachableCount := 1
		if slices.ContainsFunc(c.listEdges(shard.Region), isReached) {
			unreachableCount = 0
		}
		c.host.SetUnreachableCount(replica.GroupID(index), unreachableCount)
	}
}
