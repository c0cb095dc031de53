package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// The silent sessions of a PoP whose meter has stopped count with their charges, and the meter of a fallback bills them again if they have
// failed over. A PoP's surplus is the metered cost that its own charges cannot explain. It was charged on another PoP, so it
// is deducted from those charges.

// recordSurplus follows an increment of id that has cost in [from, until).
func (m *meter) recordSurplus(id topology.PopID, from, until clock.Millis, cost money.Micros) {
	pop := &m.pops[id]
	excess := pop.burstCost + money.Fractional(cost) - pop.charges.interpolate(from, until)
	if excess <= 0 {
		pop.burstCost, pop.maxBurstCost = 0, 0
		return
	}
	tokens := pop.charges.sumOverlapping(from-m.getLookback(), from)
	for _, edge := range m.edges {
		if len(edge.unattributed) > 0 && m.mayUse(edge.edge, id) {
			excess -= edge.unattributed.interpolate(from, until)
			tokens += edge.unattributed.sumOverlapping(from-m.getLookback(), from)
		}
	}
	pop.maxBurstCost = max(pop.maxBurstCost, tokens)
	pop.burstCost = min(max(0, excess), pop.maxBurstCost)
	pop.surplus = pop.surplus.add(estimate{from: from, until: until, cost: excess - pop.burstCost})
}

// findSurplusFrom returns the time from which the surplus of id is counted twice in the window that begins at start. From then on,
// the spend includes the silent charges that no meter has shown, of every PoP whose sessions can fail over to id.
func (m *meter) findSurplusFrom(id topology.PopID, start clock.Millis) clock.Millis {
	from := start
	for _, origin := range m.origins[id] {
		from = max(from, min(m.pops[origin].getMeteredAt(), m.findDisplacedFrom(origin, start)))
	}
	return from
}

// sumSurplus returns the surplus that is counted twice in the window that begins at start.
func (m *meter) sumSurplus(start clock.Millis) (total money.Fractional) {
	for id := range m.pops {
		if surplus := m.pops[id].surplus; len(surplus) > 0 {
			from := m.findSurplusFrom(topology.PopID(id), start)
			for _, next := range surplus {
				if next.from >= from {
					total += next.cost
				}
			}
		}
	}
	return total
}

// hasStopped reports whether the PoP has had readings, and now delivers none or only those of a stuck counter.
func (p *popMeter) hasStopped(checkpoint clock.Millis) bool {
	return p.getReadAt() != 0 && p.measureReadingGap(checkpoint) > ratePeriod
}

// sumSilentCharges returns the charges of the PoP's silent sessions that stand in for its readings in [start, until).
func (p *popMeter) sumSilentCharges(start, until clock.Millis) money.Fractional {
	return p.charges.sumFields(max(start, p.getMeteredAt()), until).silent
}

// sumMovedCharges returns the charges on PoPs with a stopped meter that other meters have billed, in the window that begins at start.
func (m *meter) sumMovedCharges(start clock.Millis) money.Fractional {
	var silentCost money.Fractional
	for id := range m.pops {
		if pop := &m.pops[id]; pop.hasStopped(m.checkpoint) {
			silentCost += pop.sumSilentCharges(start, spending.Forever)
		}
	}
	if silentCost == 0 {
		return 0
	}
	return min(silentCost, m.sumSurplus(start))
}

// deductMovedCharges precedes a reset of id at until, which makes its charges final. It deducts the surplus that no other
// unmetered charges can explain, since a late reading may yet refund those.
func (m *meter) deductMovedCharges(id topology.PopID, until clock.Millis) {
	start := m.getWindowStart()
	silentCost := m.pops[id].sumSilentCharges(start, until)
	if silentCost == 0 || !m.pops[id].hasStopped(m.checkpoint) {
		return
	}
	surplusCost := m.sumSurplus(start)
	otherCost := -silentCost
	for index := range m.pops {
		otherCost += m.pops[index].sumSilentCharges(start, spending.Forever)
	}
	movedCost := min(silentCost, surplusCost-max(0, otherCost))
	if movedCost <= 0 {
		return
	}
	m.openWindow(m.model.Topology.Windows.WindowAt(m.checkpoint)).BoundMicros -= int64(movedCost)
	for index := range m.pops {
		for position := range m.pops[index].surplus {
			m.pops[index].surplus[position].cost *= 1 - movedCost/surplusCost
		}
	}
}
