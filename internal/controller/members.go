package controller

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// memberTimeout is the age of a member's newest nonce at which a controller forgets it. None of its leases is fresh by then.
const memberTimeout = telemetry.MaxAge

// addMember notes the first heartbeat of edge, if that is a member of a pool.
func (c *Controller) addMember(edge topology.NodeID) {
	if edge.IsMember() && c.nonces[edge] == nil {
		c.members[edge.GetEntry()] = append(c.members[edge.GetEntry()], edge)
	}
}

func (c *Controller) deleteSilentMembers(now clock.Millis) {
	for pool, members := range c.members {
		c.members[pool] = slices.DeleteFunc(members, func(member topology.NodeID) bool {
			if now-clock.Millis(c.nonces[member].CreatedAtMs) <= memberTimeout {
				return false
			}
			delete(c.nonces, member)
			for _, l := range c.leaders {
				if l != nil {
					delete(l.batchNumberByEdge, member)
					delete(l.groups.sequenceByEdge, member)
				}
			}
			return true
		})
	}
}

// listEdges returns the named edges of region, and the members of its pools that send this node heartbeats.
func (c *Controller) listEdges(region topology.RegionID) (edges []topology.NodeID) {
	t := c.env.Settings.Topology
	for _, edge := range t.Regions[region].Edges {
		if t.IsPool(edge) {
			edges = append(edges, c.members[edge]...)
		} else {
			edges = append(edges, edge)
		}
	}
	return edges
}

func (l *leader) listEdges() []topology.NodeID {
	return l.controller.listEdges(l.getTopology().Shards[l.shard].Region)
}
