package plant

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// balancer has the indexes, among the edges of a region, of those that take its new connections.
type balancer struct {
	primaries []uint16
	// standbys take them only while all primaries are down.
	standbys []uint16
}

func newBalancer(world *World, region topology.RegionID) (b balancer) {
	t := world.Topology
	for index, edge := range t.Regions[region].Edges {
		if !world.Scenario.IsOwnEdge(t, edge, t.Deployment.Regions[region].Name) {
			b.standbys = append(b.standbys, uint16(index))
		} else {
			b.primaries = append(b.primaries, uint16(index))
		}
	}
	if len(b.primaries) == 0 {
		return balancer{primaries: b.standbys}
	}
	return b
}

// selectFirstEdge returns the edge of a new session. All edges are equally likely over the region, but a partition, like
// a relay, uses only about relayEdgeCount consecutive ones: its batches would otherwise shrink as the region grows.
func (p *partition) selectFirstEdge() uint16 {
	const relayEdgeCount = 8
	edges := p.balancer.primaries
	if len(edges) <= relayEdgeCount {
		return edges[p.reportRandom.IntN(len(edges))]
	}
	first := (p.rank*len(edges) + p.reportRandom.IntN(len(edges))) / p.partitionCount
	return edges[(first+p.reportRandom.IntN(relayEdgeCount))%len(edges)]
}

// BalanceRequests sends each request to a random edge of its region, as a balancer does that chooses for each one.
func (p *Plant) BalanceRequests() (undo func()) {
	p.world.balancingCount++
	return func() { p.world.balancingCount-- }
}

// balanceRequest draws the edge of the next message of the player at index, if BalanceRequests is in effect. A socket reaches only
// one edge, so a module that changes its edge closes the socket, and takes no later directive from it.
func (p *partition) balanceRequest(index int32) {
	if p.world.balancingCount == 0 {
		return
	}
	s, edge := &p.sessions[index], p.drawBalancedEdge()
	if p.hasConditions && p.clients[index].hasSocket && edge != s.edge {
		p.clients[index].abortedBeforeStep = max(p.clients[index].abortedBeforeStep, p.step)
		p.clients[index].stopDeferring()
	}
	s.edge = edge
}

func (p *partition) drawBalancedEdge() uint16 {
	return p.balancer.primaries[p.reportRandom.IntN(len(p.balancer.primaries))]
}

// leaveEdge moves the session to a random peer if it still uses the edge of from.
func (p *partition) leaveEdge(from *sender) {
	s := &p.sessions[from.viewer]
	if edges := p.balancer.primaries; s.edge == from.edge && len(p.outgoing) > 1 {
		next := slices.Index(edges, from.edge) + 1 + p.reportRandom.IntN(max(len(edges)-1, 1))
		s.edge = p.avoidFailedEdge(edges[next%len(edges)])
		if p.hasConditions {
			p.clients[from.viewer].stopDeferring()
		}
	}
}

func (p *partition) isEdgeDown(edge uint16) bool {
	return p.world.IsEdgeDown != nil && p.world.IsEdgeDown(p.world.Topology.Regions[p.region.ID].Edges[edge])
}

// avoidFailedEdge returns edge, or if that counts as down, a random one that does not.
func (p *partition) avoidFailedEdge(edge uint16) uint16 {
	if !p.isEdgeDown(edge) {
		return edge
	}
	for _, edges := range [][]uint16{p.balancer.primaries, p.balancer.standbys} {
		for _, index := range p.reportRandom.Perm(len(edges)) {
			if !p.isEdgeDown(edges[index]) {
				return edges[index]
			}
		}
	}
	return edge
}
