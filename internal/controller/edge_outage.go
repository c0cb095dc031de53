package controller

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	// edgeTimeout is the age of a shard's newest nonce from which a replica counts as cut off from the edges. It is also the
	// time that a leader gives the other replicas to say the same.
	edgeTimeout clock.Millis = 1500
	// outageInterval is the period of EdgeOutage messages.
	outageInterval = clock.Second / 2
)

// edgeOutages moves a shard's leadership from a replica that reaches no edge to one that does. Raft alone would keep such a
// leader, which can issue nothing.
type edgeOutages struct {
	checkedAt clock.Millis
	// reportedAt has the time of each replica's last EdgeOutage.
	reportedAt map[shardReplica]clock.Millis
}

type shardReplica struct {
	shard   topology.ShardID
	replica topology.NodeID
}

func (c *Controller) recordEdgeOutage(now clock.Millis, from topology.NodeID, outage *message.EdgeOutage) {
	if l := c.findLeader(outage.Shard); l != nil {
		c.outages.reportedAt[shardReplica{l.shard, from}] = now
		c.host.PostponeBalancing(replica.GroupID(l.shard), balancingPause)
	}
}

func (c *Controller) checkEdgeOutages(now clock.Millis) {
	if now-c.outages.checkedAt < outageInterval {
		return
	}
	c.outages.checkedAt = now
	c.deleteSilentMembers(now)
	t := c.env.Settings.Topology
	isReached := func(edge topology.NodeID) bool {
		return now-clock.Millis(c.nonces[edge].GetCreatedAtMs()) <= edgeTimeout
	}
	for index := range t.Shards {
		shard := &t.Shards[index]
		l := c.findLeader(uint32(index))
		switch {
		case l == nil && !slices.Contains(shard.Replicas, c.env.Self):
		case slices.ContainsFunc(c.listEdges(shard.Region), isReached):
			if l != nil {
				l.cutOffAt = 0
			}
		case l != nil:
			l.leaveLeadership(now)
		default:
			for _, other := range shard.Replicas {
				if other != c.env.Self {
					c.env.Send(other, &message.EdgeOutage{Shard: uint32(index)})
				}
			}
		}
	}
}

// leaveLeadership transfers the shard to a replica that has not reported an outage too.
func (l *leader) leaveLeadership(now clock.Millis) {
	if l.cutOffAt == 0 {
		l.cutOffAt = now
	}
	if now-l.cutOffAt < edgeTimeout {
		return
	}
	c := l.controller
	for _, other := range l.getTopology().Shards[l.shard].Replicas {
		isCandidate := other != c.env.Self && now-c.outages.reportedAt[shardReplica{l.shard, other}] > edgeTimeout
		if isCandidate && c.host.TransferLeadership(replica.GroupID(l.shard), other) {
			return
		}
	}
}
