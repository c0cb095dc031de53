package topology

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config"
)

// GetEntry returns the name of the pool of which id is a member, or else id.
func (id NodeID) GetEntry() NodeID {
	entry, _ := config.SplitMemberName(string(id))
	return NodeID(entry)
}

// IsMember reports whether id names a process of a pool.
func (id NodeID) IsMember() bool { return id.GetEntry() != id }

// IsPool reports whether id names a pool, or one of its members.
func (t *Topology) IsPool(id NodeID) bool {
	node := t.FindNode(id)
	return node != nil && node.IsPool
}

// WithMembers returns a copy of t in which each pool is replaced by its members, which are the keys of adminAddresses. A pool
// without members stays, and so counts as one silent edge.
func (t *Topology) WithMembers(adminAddresses map[NodeID]string) *Topology {
	if len(adminAddresses) == 0 {
		return t
	}
	expanded := *t
	expanded.nodes, expanded.nodesByRole, expanded.Regions = maps.Clone(t.nodes), maps.Clone(t.nodesByRole), slices.Clone(t.Regions)
	membersByPool := map[NodeID][]NodeID{}
	for _, id := range slices.Sorted(maps.Keys(adminAddresses)) {
		if t.IsPool(id) {
			member := *t.FindNode(id)
			member.Name, member.AdminAddress = string(id), adminAddresses[id]
			expanded.nodes[id] = &member
			membersByPool[id.GetEntry()] = append(membersByPool[id.GetEntry()], id)
		}
	}
	expand := func(entries ...NodeID) (ids []NodeID) {
		for _, entry := range entries {
			if members := membersByPool[entry]; members != nil {
				ids = append(ids, members...)
			} else {
				ids = append(ids, entry)
			}
		}
		return ids
	}
	expanded.nodesByRole[config.RoleEdge] = expand(t.ListNodes(config.RoleEdge)...)
	for index, region := range t.Regions {
		expanded.Regions[index].Edges = expand(region.Edges...)
	}
	expanded.Processes = nil
	for _, entry := range t.Processes {
		for _, id := range expand(NodeID(entry.Name)) {
			expanded.Processes = append(expanded.Processes, expanded.nodes[id].Node)
		}
	}
	return &expanded
}

// ListEdgePeers returns, in ascending order, the other named edges of the regions of the named edge. A pool's member has none.
func (t *Topology) ListEdgePeers(edge NodeID) (peers []NodeID) {
	if edge.IsMember() {
		return nil
	}
	for _, id := range t.ListEdgeRegions(edge) {
		peers = append(peers, t.Regions[id].Edges...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id NodeID) bool { return id == edge || t.IsPool(id) })
}

// ListHealthRelays returns, in ascending order, the pop-agents and controllers of those regions of edge that have a pool. No edge
// knows a pool's members, so these nodes relay their health.
func (t *Topology) ListHealthRelays(edge NodeID) (relays []NodeID) {
	for _, id := range t.ListEdgeRegions(edge) {
		region := &t.Regions[id]
		if !slices.ContainsFunc(region.Edges, t.IsPool) {
			continue
		}
		for _, pop := range region.Pops {
			relays = append(relays, t.Pops[pop].ListAgents()...)
		}
		for _, shard := range region.Shards {
			relays = append(relays, t.Shards[shard].Replicas...)
		}
	}
	slices.Sort(relays)
	return slices.Compact(relays)
}

// ListSiblingPools returns, in ascending order, the pools to whose members edge may give way. A member gives way only to its own pool,
// whose balancer must keep a ready one.
func (t *Topology) ListSiblingPools(edge NodeID) (pools []NodeID) {
	if edge.IsMember() {
		return []NodeID{edge.GetEntry()}
	}
	for _, id := range t.ListEdgeRegions(edge) {
		pools = append(pools, t.Regions[id].Edges...)
	}
	slices.Sort(pools)
	return slices.DeleteFunc(slices.Compact(pools), func(id NodeID) bool { return !t.IsPool(id) })
}

// ListPoolPops returns, in ascending order, the PoPs that the regions of any pool may use.
func (t *Topology) ListPoolPops() (pops []PopID) {
	for _, edge := range t.ListNodes(config.RoleEdge) {
		if t.IsPool(edge) {
			pops = append(pops, t.ListEdgePops(edge)...)
		}
	}
	slices.Sort(pops)
	return slices.Compact(pops)
}
