package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxStraddle is the longest increment across a window boundary that simply counts in both windows.
const maxStraddle = 3 * clock.Second

// applyReadings applies the queued readings of id up to the first that reaches the checkpoint.
func (m *meter) applyReadings(id topology.PopID) {
	pop := &m.pops[id]
	windows := m.model.Topology.Windows
	for ; len(pop.queue) > 0 && pop.getMeteredAt() < m.checkpoint; pop.queue = pop.queue[1:] {
		next := pop.queue[0]
		from := pop.getMeteredAt()
		until := clock.Millis(next.MeteredAtMs)
		var previous *message.MeterReading
		if from != 0 {
			previous = pop.readings[len(pop.readings)-1]
			action := m.classifyReading(id, previous)
			if action == awaitNextReading {
				break
			}
			if action == dropReading {
				pop.implausibleAt = m.checkpoint
				continue
			}
		}
		isNewCounter := previous == nil || isReset(previous, next)
		isLongStraddle := until-from > maxStraddle && windows.WindowAt(from) != windows.WindowAt(until-1)
		if (isNewCounter || isLongStraddle) && until > m.checkpoint-clock.Second-spending.Guard {
			// The estimates must cover the whole increment. That of the last second is an edge's whole liability if its
			// request is late, and is not made final.
			break
		}
		if isNewCounter {
			pop.readings = nil
			m.applyReset(id, previous, next)
		} else {
			m.applyIncrement(id, previous, next, isLongStraddle)
		}
		pop.readings = append(pop.readings, next)
		pop.advancedAt = m.checkpoint
	}
	for len(pop.readings) > 2 && clock.Millis(pop.readings[0].MeteredAtMs) < pop.getMeteredAt()-ratePeriod {
		pop.readings = pop.readings[1:]
	}
}

// applyReset handles a PoP's first reading, for which previous is nil, and the first of a new counter. The bytes between
// previous and the reset are on no counter, so their estimate becomes final.
func (m *meter) applyReset(id topology.PopID, previous, next *message.MeterReading) {
	from := clock.Millis(previous.GetMeteredAtMs())
	until := clock.Millis(next.MeteredAtMs)
	estimated := m.finalizeEstimates(id, from, until, math.MaxInt64)
	switch {
	case previous == nil:
	case hasRestarted(previous, next):
		cost := m.model.Topology.Pops[id].Price.CostOf(next.CumulativeBytes)
		m.recordProviderSpend(id, from, until, next.CumulativeBytes, cost)
		// Once the PoP's capacity has confirmed it, the new counter also shows what no edge was charged for.
		window := m.model.Topology.Windows.WindowAt(m.checkpoint)
		if next.CapacityKbps != 0 && from >= m.model.Topology.Windows.StartOf(window) {
			m.openWindow(window).BoundMicros += int64(max(cost-estimated, 0))
		}
	default:
		m.pops[id].implausibleAt = m.checkpoint
	}
}

func (m *meter) applyIncrement(id topology.PopID, previous, next *message.MeterReading, isLongStraddle bool) {
	price := m.model.Topology.Pops[id].Price
	windows := m.model.Topology.Windows
	from := clock.Millis(previous.MeteredAtMs)
	until := clock.Millis(next.MeteredAtMs)
	// The difference of two rounded totals does not accumulate rounding errors.
	cost := price.CostOf(next.CumulativeBytes) - price.CostOf(previous.CumulativeBytes)
	m.recordProviderSpend(id, from, until, next.CumulativeBytes-previous.CumulativeBytes, cost)
	if isLongStraddle {
		m.finalizeEstimates(id, from, until, cost)
		return
	}
	for window := windows.WindowAt(from); window <= windows.WindowAt(until-1); window++ {
		m.openWindow(window).BoundMicros += int64(cost)
	}
}

// finalizeEstimates adds the spend of id in [from, until) to the checkpoint's window: the estimates, or maxCost if that
// is lower. It returns what it added.
func (m *meter) finalizeEstimates(id topology.PopID, from, until clock.Millis, maxCost money.Micros) money.Micros {
	windows := m.model.Topology.Windows
	window := windows.WindowAt(m.checkpoint)
	if until <= windows.StartOf(window) {
		return 0
	}
	from = max(from, windows.StartOf(window)) - m.getLookback()
	until += spending.Guard
	estimated := m.pops[id].charges.sumOverlapping(from, until)
	edges := slices.DeleteFunc(slices.Clone(m.edges), func(edge *edgeMeter) bool { return len(edge.unattributed) == 0 || !m.mayUse(edge.edge, id) })
	for _, edge := range edges {
		estimated += edge.unattributed.sumOverlapping(from, until)
	}
	m.openWindow(window).BoundMicros += int64(min(estimated.RoundUp(), maxCost))
	if estimated.RoundUp() < maxCost {
		m.pops[id].charges = m.pops[id].charges.dropOverlapping(from, until)
		for _, edge := range edges {
			edge.unattributed = edge.unattributed.dropOverlapping(from, until)
		}
	}
	return min(estimated.RoundUp(), maxCost)
}

// recordProviderSpend divides an increment of id among the windows of [from, until) by time.
func (m *meter) recordProviderSpend(id topology.PopID, from, until clock.Millis, byteCount int64, cost money.Micros) {
	windows := m.model.Topology.Windows
	provider := m.model.Topology.Pops[id].Provider
	last := windows.WindowAt(until - 1)
	for window := max(windows.WindowAt(from), last-retainedWindowCount); window <= last; window++ {
		windowBytes := byteCount
		windowCost := cost
		if end := windows.StartOf(window + 1); end < until {
			share := float64(end-from) / float64(until-from)
			windowBytes = int64(share * float64(byteCount))
			windowCost = money.Micros(share * float64(cost))
			from = end
		}
		spend := m.openWindow(window)
		for len(spend.ProviderBytes) <= provider {
			spend.ProviderBytes = append(spend.ProviderBytes, 0)
			spend.ProviderMicros = append(spend.ProviderMicros, 0)
		}
		spend.ProviderBytes[provider] += windowBytes
		spend.ProviderMicros[provider] += int64(windowCost)
		byteCount -= windowBytes
		cost -= windowCost
	}
}

// openWindow returns the spend of window for an update.
func (m *meter) openWindow(window topology.BudgetWindow) *message.WindowSpend {
	index, found := searchWindows(m.windows, window)
	if !found {
		m.windows = slices.Insert(m.windows, index, &message.WindowSpend{Window: int64(window)})
	}
	m.firstChangedWindow = min(m.firstChangedWindow, window)
	return m.windows[index]
}
