package popagent

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// liveEdges tells the members of a pool, which do not know each other, which edges their regions have.
type liveEdges struct {
	byClock map[player.ClockID]liveEdge
	// byRegion is rebuilt once a second. Sent messages share its values.
	byRegion map[topology.RegionID]*message.RegionEdges
}

type liveEdge struct {
	id          topology.NodeID
	requestedAt clock.Millis
}

func (l *liveEdges) recordRequests(now clock.Millis, edge topology.NodeID, requests *message.TokenRequests) {
	if id := player.NewClockID(requests.EdgeIncarnation); requests.IsFinal {
		delete(l.byClock, id)
	} else {
		l.byClock[id] = liveEdge{edge, now}
	}
}

func (l *liveEdges) rebuildLists(now clock.Millis, t *topology.Topology) {
	maps.DeleteFunc(l.byClock, func(_ player.ClockID, edge liveEdge) bool { return now-edge.requestedAt > topology.AgentTimeout })
	l.byRegion = map[topology.RegionID]*message.RegionEdges{}
	for index, region := range t.Regions {
		if slices.ContainsFunc(region.Edges, t.IsPool) {
			l.byRegion[topology.RegionID(index)] = &message.RegionEdges{Region: uint32(index)}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.byClock)) {
		for _, region := range t.ListEdgeRegions(l.byClock[id].id) {
			if listed := l.byRegion[region]; listed != nil {
				listed.Clocks = append(listed.Clocks, uint32(id))
			}
		}
	}
}

func (l *liveEdges) listRegions(t *topology.Topology, edge topology.NodeID) (regions []*message.RegionEdges) {
	for _, region := range t.ListEdgeRegions(edge) {
		if listed := l.byRegion[region]; listed != nil {
			regions = append(regions, listed)
		}
	}
	return regions
}
