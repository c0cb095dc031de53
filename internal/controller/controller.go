package controller

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

// Controller is the core of a controller process.
type Controller struct {
	env   role.Environment
	host  *replica.Host
	model *spending.CostModel
	// machines and leaders are indexed by ShardID, and are nil for shards that the node does not host or lead.
	machines []*stateMachine
	leaders  []*leader
	// nonces holds the newest nonce of each edge.
	nonces map[topology.NodeID]*message.Nonce
	// members holds the keys of nonces that belong to each pool, in the order of their first heartbeats.
	members        map[topology.NodeID][]topology.NodeID
	edgesCheckedAt clock.Millis
	isFrozen       bool
}

// ListGroups returns the Raft groups of all shards.
func ListGroups(t *topology.Topology) []replica.Group {
	groups := make([]replica.Group, len(t.Shards))
	for index, shard := range t.Shards {
		groups[index] = replica.Group{ID: replica.GroupID(index), Members: shard.Replicas}
	}
	return groups
}

// New opens the node's replicas.
func New(env role.Environment) (*Controller, error) {
	c := &Controller{env: env, model: spending.NewCostModel(env.Settings.Topology), nonces: map[topology.NodeID]*message.Nonce{}}
	c.members = map[topology.NodeID][]topology.NodeID{}
	c.growShards(len(env.Settings.Topology.Shards))
	host, err := replica.Open(env, ListGroups(env.Settings.Topology), func(group replica.GroupID) replica.StateMachine {
		c.growShards(int(group) + 1)
		c.machines[group] = newStateMachine()
		return c.machines[group]
	})
	if err != nil {
		return nil, fmt.Errorf("open shard replicas: %w", err)
	}
	c.host = host
	return c, nil
}

func (c *Controller) growShards(count int) {
	for len(c.machines) < count {
		c.machines = append(c.machines, nil)
		c.leaders = append(c.leaders, nil)
	}
}

// Reconfigure implements role.Core.
func (c *Controller) Reconfigure(now clock.Millis, updated *settings.Settings) {
	isNewGeneration := updated.GetGeneration() != c.env.Settings.GetGeneration()
	c.env.Settings = updated
	c.model = spending.NewCostModel(updated.Topology)
	c.growShards(len(updated.Topology.Shards))
	c.host.SetGroups(now, ListGroups(updated.Topology))
	for _, l := range c.leaders {
		if l != nil {
			l.resetPlanner()
			if isNewGeneration {
				l.seller.LeaveGeneration()
			}
		}
	}
}

// Receive implements role.Core.
func (c *Controller) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch m := payload.(type) {
	case *message.EdgeHeartbeat:
		c.recordHeartbeat(now, from, m)
	case *message.Summary:
		if l := c.findLeader(m.Shard); l != nil {
			l.recordSummary(now, from, m)
		}
	case *message.CapacityShares:
		if l := c.findLeader(m.Shard); l != nil {
			l.recordShares(now, from, m.Shares)
		}
	case *message.SpendPrice:
		if l := c.findLeader(m.Shard); l != nil && m.IssuedAtMs > l.price.GetIssuedAtMs() {
			l.price = m
		}
	case *message.CreditRequest:
		if l := c.findLeader(m.Shard); l != nil {
			l.seller.RecordRequest(now, from, m)
		}
	case *message.SliceReply:
		if l := c.findLeader(m.Shard); l != nil {
			if m.Terms.GetRoundAtMs() > l.seller.GetTerms().GetRoundAtMs() {
				l.groups.memberWeights = m.MemberWeights
			}
			l.seller.RecordReply(m)
		}
	case *message.AggregatorMove:
		if l := c.findLeader(m.Shard); l != nil {
			l.move = m
		}
	default:
		c.host.Receive(now, from, payload)
	}
}

// findLeader returns the leader state of shard, or nil unless the node still leads it in the same term.
func (c *Controller) findLeader(shard uint32) *leader {
	if int(shard) >= len(c.leaders) || c.leaders[shard] == nil {
		return nil
	}
	if term, leading := c.host.GetLeadership(replica.GroupID(shard)); !leading || term != c.leaders[shard].term {
		c.leaders[shard] = nil
	}
	return c.leaders[shard]
}

func (c *Controller) recordHeartbeat(now clock.Millis, edge topology.NodeID, heartbeat *message.EdgeHeartbeat) {
	if heartbeat.Nonce.GetCreatedAtMs() > c.nonces[edge].GetCreatedAtMs() {
		c.addMember(edge)
		c.nonces[edge] = heartbeat.Nonce
	}
	// The edge's directory may be from another steer bootstrap, whose epochs are unrelated.
	if heartbeat.HistoryId != 0 && heartbeat.HistoryId != c.env.Settings.GetRevision().HistoryId {
		return
	}
	for _, position := range heartbeat.Positions {
		if l := c.findLeader(position.Shard); l != nil {
			l.recordPosition(now, edge, position)
		}
	}
	for _, position := range heartbeat.Groups {
		if l := c.findLeader(position.Shard); l != nil {
			l.groups.record(now, edge, position)
		}
	}
}

// Tick implements role.Core.
func (c *Controller) Tick(now clock.Millis) {
	c.host.Tick(now)
	c.checkEdgeOutages(now)
	for shard := range c.env.Settings.Topology.Shards {
		if c.machines[shard] == nil {
			continue
		}
		if c.findLeader(uint32(shard)) == nil {
			term, leading := c.host.GetLeadership(replica.GroupID(shard))
			if !leading {
				continue
			}
			c.leaders[shard] = newLeader(now, c, topology.ShardID(shard), term)
		}
		c.leaders[shard].applyNodeFreeze(now)
		c.leaders[shard].tick(now)
	}
}

// Flush implements role.Core. Batches leave the node only here, after their commit.
func (c *Controller) Flush(now clock.Millis) error {
	if err := c.host.Flush(now); err != nil {
		return err
	}
	for _, l := range c.leaders {
		if l != nil {
			l.publishCommitted()
			l.finishSale()
		}
	}
	return nil
}

// GetHost returns the node's Raft groups.
func (c *Controller) GetHost() *replica.Host { return c.host }

// Close implements role.Core.
func (c *Controller) Close() error { return c.host.Close() }
