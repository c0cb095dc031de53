package ledger

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A session that does not report can fail over, and stays charged on the PoP that it has left. That PoP's meter alone therefore
// refunds none of its charge: the charge is displaced, and stands until the meters of the fallbacks cover the same time.

// recordDisplaced follows an increment of id that has cost in [from, until).
func (m *meter) recordDisplaced(id topology.PopID, from, until clock.Millis, cost money.Micros) {
	pop := &m.pops[id]
	charged := pop.charges.sumFields(max(from, m.getWindowStart()), until)
	if charged.silent == 0 {
		pop.unshown, pop.undisplaced = 0, 0
		return
	}
	// A token bucket lets the bytes of one increment be charged in another, so each remainder carries over for that long.
	maxCarryFactor := money.Fractional(m.model.BucketDepth) / money.Fractional(until-from)
	pop.unshown = max(0, pop.unshown+charged.cost-money.Fractional(cost))
	pop.undisplaced += charged.silent
	displaced := min(pop.unshown, pop.undisplaced)
	pop.unshown = min(pop.unshown-displaced, maxCarryFactor*charged.cost)
	pop.undisplaced = min(pop.undisplaced-displaced, maxCarryFactor*charged.silent)
	pop.displaced = pop.displaced.add(estimate{from: from, until: until, cost: displaced})
}

// findFallbackMeter returns the fallback of id whose readings end first, or nil if it has none.
func (m *meter) findFallbackMeter(id topology.PopID) (latest *popMeter) {
	for _, fallback := range m.fallbacks[id] {
		if pop := &m.pops[fallback]; latest == nil || pop.getMeteredAt() < latest.getMeteredAt() {
			latest = pop
		}
	}
	return latest
}

// findDisplacedFrom returns the time from which the displaced charges of id count in the window that begins at start.
func (m *meter) findDisplacedFrom(id topology.PopID, start clock.Millis) clock.Millis {
	if fallback := m.findFallbackMeter(id); fallback != nil && fallback.getMeteredAt() < m.checkpoint {
		return max(start, fallback.getMeteredAt())
	}
	return spending.Forever
}

// sumDisplaced returns the displaced charges that no fallback's meter has settled, of the window that begins at start.
func (m *meter) sumDisplaced(start clock.Millis) (total money.Fractional) {
	for id := range m.pops {
		if displaced := m.pops[id].displaced; len(displaced) > 0 {
			total += displaced.sumOverlapping(m.findDisplacedFrom(topology.PopID(id), start), spending.Forever)
		}
	}
	return total
}

// listFallbacks returns, for each PoP, the other standard PoPs of the regions that may use it, and the PoPs whose fallback it is.
func listFallbacks(t *topology.Topology) (fallbacks, origins [][]topology.PopID) {
	fallbacks, origins = make([][]topology.PopID, len(t.Pops)), make([][]topology.PopID, len(t.Pops))
	for _, region := range t.Regions {
		for _, id := range region.Pops {
			for _, fallback := range region.Pops {
				if fallback != id && !t.Pops[fallback].Premium && !t.Deployment.Pops[fallback].Retired && !slices.Contains(fallbacks[id], fallback) {
					fallbacks[id] = append(fallbacks[id], fallback)
					origins[fallback] = append(origins[fallback], id)
				}
			}
		}
	}
	return fallbacks, origins
}
