package ledger

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxStraddle is the longest increment across a window boundary that simply counts in both windows.
const maxStraddle = 3 * clock.Second

// minUseShare is the part of the players' use below which an increment disagrees with them.
const minUseShare = 2.0 / 3

// applyReadings applies the queued readings of id up to the first that reaches the checkpoint.
func (m *meter) applyReadings(id topology.PopID) {
	pop := &m.pops[id]
	windows := m.model.Topology.Windows
	pop.judgeGap(m.checkpoint)
	for ; len(pop.queue) > 0 && pop.getReadAt() < m.checkpoint; pop.queue = pop.queue[1:] {
		if previous := pop.getLastReading(); previous != nil {
			action := m.classifyReading(id, previous)
			if action == awaitNextReading {
				break
			}
			if action == dropReading {
				pop.implausibleAt = m.checkpoint
				continue
			}
		}
		previous := pop.getLastReading()
		next := pop.queue[0]
		from := pop.getMeteredAt()
		until := clock.Millis(next.MeteredAtMs)
		isNewCounter := previous == nil || m.isNewCounter(id, previous, next)
		isStalled := !isNewCounter && next.CumulativeBytes == previous.CumulativeBytes
		isLongStraddle := !isStalled && until-from > maxStraddle && windows.WindowAt(from) != windows.WindowAt(until-1)
		if (isNewCounter || isLongStraddle || !isStalled && pop.getRisenAt() < m.resumedAt) && until > m.checkpoint {
			// The charges must cover the whole increment.
			break
		}
		switch {
		case isStalled:
			m.extendStall(id, until)
			if window := windows.WindowAt(from); next.MeterEpoch == logEpoch && pop.stuckFrom == 0 && findPopSpend(m.findWindow(window), id) != nil {
				// No charges stand in for the lines that are later than log_delay.
				m.recordGap(m.beginGap(id, from, min(until, windows.StartOf(window+1))), false)
			}
			if next.CumulativeRequests != previous.CumulativeRequests {
				// The requests count with the next rise.
				next = proto.CloneOf(next)
				next.CumulativeRequests = previous.CumulativeRequests
			}
		case isNewCounter:
			// An earlier leader may have stopped before it committed a reading. The gap then ends with the first of those.
			chain := []*message.MeterReading{next}
			if from == 0 {
				chain = append(slices.DeleteFunc(pop.earlierReadings, func(r *message.MeterReading) bool { return r.MeteredAtMs >= next.MeteredAtMs }), next)
			}
			gap := m.beginGap(id, from, clock.Millis(chain[0].MeteredAtMs))
			pop.readings, pop.earlierReadings, pop.stalledSince, pop.stuckFrom = nil, nil, 0, 0
			m.applyReset(id, from, previous, next)
			m.recordGap(gap, true)
			m.replayReadings(id, chain, until)
		default:
			cost := m.computeHighestCost(id, from, until, previous, next)
			gap := m.beginGap(id, pop.getRisenAt(), until)
			hasOmittedBytes := m.recordShortfall(id, from, until, cost)
			m.measureOffset(id, from, until, cost)
			if next.MeterEpoch != logEpoch {
				m.recordIncrementSpend(id, previous, next)
				m.applyIncrement(id, from, until, cost, isLongStraddle)
			}
			if hasOmittedBytes || next.MeterEpoch == logEpoch {
				m.recordGap(gap, false)
			}
			pop.endStall()
		}
		pop.readings = append(pop.readings, next)
		pop.advancedAt = m.checkpoint
	}
	for len(pop.readings) > 2 && clock.Millis(pop.readings[0].MeteredAtMs) < pop.getReadAt()-ratePeriod {
		pop.readings = pop.readings[1:]
	}
}

// applyReset handles a PoP's first reading, for which from is 0, and the first of a new counter. The bytes between
// from and the reset are on no counter, so their estimate becomes final.
func (m *meter) applyReset(id topology.PopID, from clock.Millis, previous, next *message.MeterReading) {
	until := clock.Millis(next.MeteredAtMs)
	estimated := m.finalizeEstimates(id, from, until, math.MaxInt64)
	if from > m.getWindowStart() {
		m.addBound(m.model.Topology.Windows.WindowAt(m.checkpoint), id, m.pops[id].shortfall)
	}
	m.pops[id].shortfall = 0
	switch {
	case from == 0:
	case countsFromZero(previous, next):
		cost := m.computeHighestCost(id, from, until, nil, next)
		m.recordProviderSpend(id, from, until, nil, next)
		// Once the PoP's capacity has confirmed it, the new counter also shows what no edge was charged for.
		window := m.model.Topology.Windows.WindowAt(m.checkpoint)
		if next.CapacityKbps != 0 && from >= m.model.Topology.Windows.StartOf(window) {
			if from < m.resumedAt {
				m.replaceUnattributed(window, cost-estimated)
			}
			m.addBound(window, id, max(cost-estimated, 0))
		}
	case !changesSource(previous, next):
		m.pops[id].implausibleAt = m.checkpoint
	}
}

// extendStall handles a reading at instant that repeats the last counter value of id. That is no evidence of an idle PoP while grants
// are sold for it, so its readings then count as missing.
func (m *meter) extendStall(id topology.PopID, instant clock.Millis) {
	pop := &m.pops[id]
	pop.stalledSince = pop.getRisenAt()
	m.recordAgreement(id, instant, pop.usage.usedKbps == 0 || pop.charges.sumFields(instant-2*ratePeriod, instant).used == 0)
	// A late reading may be from an earlier window.
	start := m.model.Topology.Windows.StartOf(m.model.Topology.Windows.WindowAt(min(instant, m.checkpoint)))
	if pop.charges.sumOverlapping(max(pop.getMeteredAt(), start-m.getLookback()), instant) > 0 {
		pop.stuckFrom = pop.getMeteredAt()
	} else {
		pop.stuckFrom = 0
	}
}

// applyIncrement adds the cost of id in [from, until) to the bound of each window that may have had it.
func (m *meter) applyIncrement(id topology.PopID, from, until clock.Millis, cost money.Micros, isLongStraddle bool) {
	pop := &m.pops[id]
	windows := m.model.Topology.Windows
	if isLongStraddle {
		// The bytes that no charge explains may be those of the later window.
		unexplained := cost - pop.charges.sumOverlapping(from-m.getLookback(), m.getWindowStart()).RoundUp()
		if pop.getRisenAt() < m.resumedAt {
			// The resume has replaced the charges before it by the bound of its window.
			window := windows.WindowAt(m.resumedAt - spending.Guard)
			if unexplained -= money.Micros(m.findWindow(window).UnattributedMicros); window == windows.WindowAt(m.checkpoint) {
				unexplained = 0
			}
		}
		if added := m.finalizeEstimates(id, from, until, cost); until > m.getWindowStart() {
			m.addBound(windows.WindowAt(m.checkpoint), id, max(0, unexplained-added))
		}
	} else {
		for window := windows.WindowAt(from); window <= windows.WindowAt(until-1); window++ {
			if pop.getRisenAt() < m.resumedAt {
				m.replaceUnattributed(window, cost-m.boundCostSinceResume(id, until))
			}
			m.addBound(window, id, cost)
		}
	}
}

// boundCostSinceResume returns the most that id has spent from the last resume to until.
func (m *meter) boundCostSinceResume(id topology.PopID, until clock.Millis) money.Micros {
	if until <= m.resumedAt {
		return 0
	}
	var total money.Fractional
	for _, charges := range []estimates{m.pops[id].charges, m.unattributed} {
		// The last charges stand for the tokens, of which the resume has none.
		total += charges.sumOverlapping(m.resumedAt, until) + charges.interpolate(until-m.getLookback(), until)
	}
	return total.RoundUp()
}

// endStall precedes a reading that rises. The rate of its increment counts from the start of the stall.
func (p *popMeter) endStall() {
	if p.stuckFrom != 0 {
		first := proto.CloneOf(p.getLastReading())
		first.MeteredAtMs = int64(p.stuckFrom)
		p.readings = append(slices.DeleteFunc(p.readings, func(r *message.MeterReading) bool { return r.MeteredAtMs >= first.MeteredAtMs }), first)
	}
	p.stalledSince, p.stuckFrom = 0, 0
}

// recordShortfall compares an increment of id, which has cost in [from, until), with the players. If it is far below their use and ends
// a stall, the counter has omitted the bytes of that time, whose use is then final.
func (m *meter) recordShortfall(id topology.PopID, from, until clock.Millis, cost money.Micros) (hasOmittedBytes bool) {
	pop := &m.pops[id]
	earlier := pop.shortfall
	pop.shortfall = 0
	// The players of a PoP that has failed report their use for some more seconds.
	comparedFrom := from
	if pop.stuckFrom != 0 {
		comparedFrom += persistenceLength
	}
	expected := pop.charges.sumFields(comparedFrom, until)
	// A manifest only limits its player, so unseen joiners count once an increment has measured them.
	measuredFrom := min(from-2*ratePeriod, clock.Millis(pop.readings[0].MeteredAtMs))
	measured := pop.charges.sumFields(measuredFrom, from).modeled.RateOver(from - measuredFrom).FractionalCostOver(until - comparedFrom)
	unseen := money.Rate(min(0, pop.usage.offsetRate-pop.usage.shiftedRate)).FractionalCostOver(until - comparedFrom)
	// A use that has just begun is within the delay of the reports.
	settled := pop.charges.sumFields(comparedFrom, until-2*ratePeriod)
	if settled.used+settled.modeled == 0 || money.Fractional(cost) >= minUseShare*(expected.used+max(0, min(expected.modeled, measured)+unseen)) {
		return false
	}
	if pop.stuckFrom == 0 && until-from > persistenceLength {
		pop.gapRate, pop.gapJudgedAt = money.Fractional(cost).RateOver(until-from), m.checkpoint+3*ratePeriod/2
	} else {
		pop.implausibleAt = m.checkpoint
	}
	start := m.getWindowStart()
	shortfall := max(0, pop.charges.sumFields(max(from, start)-m.getLookback(), until).used.RoundUp()-cost)
	if pop.stuckFrom == 0 {
		pop.shortfall = shortfall
		return false
	}
	if from > start {
		shortfall += earlier
	}
	m.addBound(m.model.Topology.Windows.WindowAt(start), id, shortfall)
	return true
}

// findIncrementStart returns the time from which the bytes up to next were most likely sent. That is the start of a stall only
// if they are its backlog. Otherwise the PoP was idle, as its readings say.
func (m *meter) findIncrementStart(id topology.PopID, next *message.MeterReading) clock.Millis {
	pop := &m.pops[id]
	until := clock.Millis(next.MeteredAtMs)
	cost := money.Fractional(m.computeLastCost(id, pop.getLastReading(), next))
	stalled := pop.charges.sumFields(pop.stuckFrom, pop.getReadAt())
	if pop.stuckFrom != 0 && plausibilityMargin*cost >= pop.charges.sumFields(pop.stuckFrom, until).used &&
		cost > pop.charges.sumOverlapping(pop.getReadAt()-m.getLookback(), until) && cost > 0 && stalled.used+stalled.modeled > cost/plausibilityMargin {
		return pop.stuckFrom
	}
	return pop.getReadAt()
}

// computeCost returns the cost of the bytes between two counter values. The difference of two rounded totals does not
// accumulate rounding errors.
func computeCost(price money.Price, fromBytes, untilBytes int64) money.Micros {
	return price.CostOf(untilBytes) - price.CostOf(fromBytes)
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
	charged := m.pops[id].charges.sumOverlapping(from, until)
	estimated := (charged + m.unattributed.sumOverlapping(from, until)).RoundUp()
	if estimated >= maxCost {
		m.addBound(window, id, maxCost)
		return maxCost
	}
	m.addBound(window, id, charged.RoundUp())
	m.addUnattributed(window, estimated-charged.RoundUp())
	m.pops[id].charges.clearCosts(from, until)
	m.unattributed.clearCosts(from, until)
	return estimated
}

// recordBaseline keeps baseline if it is the earliest one after the last applied reading.
func (p *popMeter) recordBaseline(baseline *message.MeterReading) {
	readAtMs := int64(p.getReadAt())
	if keptMs := p.baseline.GetMeteredAtMs(); baseline.MeteredAtMs > readAtMs && (keptMs <= readAtMs || baseline.MeteredAtMs < keptMs) {
		p.baseline = baseline
	}
}

// recordIncrementSpend is recordProviderSpend for the bytes between two readings of one counter. If the readings between them were
// lost, the pop-agent's baseline shows which bytes preceded the window's start, unless the counter was stuck.
func (m *meter) recordIncrementSpend(id topology.PopID, previous, next *message.MeterReading) {
	pop := &m.pops[id]
	from, until := m.findIncrementStart(id, next), clock.Millis(next.MeteredAtMs)
	if baseline := pop.baseline; baseline != nil && from == pop.getReadAt() && baseline.MeterEpoch == next.MeterEpoch {
		at := clock.Millis(baseline.MeteredAtMs)
		if from < at && at < until && previous.CumulativeBytes < baseline.CumulativeBytes && baseline.CumulativeBytes <= next.CumulativeBytes {
			m.recordProviderSpend(id, from, at, previous, baseline)
			from, previous = at, baseline
		}
	}
	m.recordProviderSpend(id, from, until, previous, next)
}

// recordProviderSpend divides the result of findIncrement among the windows and prices of [from, until).
func (m *meter) recordProviderSpend(id topology.PopID, from, until clock.Millis, previous, next *message.MeterReading) {
	windows := m.model.Topology.Windows
	rest := m.findIncrement(id, from, until, previous, next)
	if rest.isBound {
		m.pops[id].implausibleAt = m.checkpoint
	}
	// The increment may be the backlog of a stall.
	earliest := min(from, cmp.Or(clock.Millis(previous.GetStalledSinceMs()), m.pops[id].stalledSince, from))
	for from < until {
		window := max(windows.WindowAt(from), windows.WindowAt(until-1)-retainedWindowCount)
		price, priceUntil := m.terms.findPriceAt(id, from)
		end := min(until, priceUntil, windows.StartOf(window+1))
		endBytes := rest.untilBytes
		if end < until {
			endBytes -= m.estimateLaterBytes(id, from, end, until, rest.untilBytes-rest.fromBytes)
		}
		part, later := rest.splitAt(endBytes)
		m.addPopSpend(window, &message.PopSpend{
			Pop: uint32(id), MeteredBytes: part.untilBytes - part.fromBytes, MeteredRequests: part.untilRequests - part.fromRequests, MeteredMicros: int64(part.computeCost(price)),
		})
		m.recordUndatedBytes(id, window, earliest, until, part.untilBytes-part.fromBytes)
		from, rest = end, later
	}
}

// estimateLaterBytes returns how much of the byteCount that id sent in [from, until) it sent from split on. It divides the bytes as
// the reported use does, and those far beyond it by time.
func (m *meter) estimateLaterBytes(id topology.PopID, from, split, until clock.Millis, byteCount int64) int64 {
	var earlierUse, laterUse float64
	if until-from > 2*ratePeriod {
		// A shorter time is within the delay of the reports.
		earlierUse, laterUse = m.estimateUsedBytes(id, from, split), m.estimateUsedBytes(id, split, until)
	}
	usedBytes := min(float64(byteCount), (1+burstShare)*(earlierUse+laterUse))
	return int64(usedBytes*numeric.DivideOrZero(laterUse, earlierUse+laterUse) + float64(until-split)/float64(until-from)*(float64(byteCount)-usedBytes))
}

// estimateUsedBytes returns the reported use of id in [from, until). A time without charges has the higher use of its two sides.
func (m *meter) estimateUsedBytes(id topology.PopID, from, until clock.Millis) (byteCount float64) {
	charges := m.pops[id].charges
	convertToBytes := func(cost money.Fractional, chargedAt clock.Millis) float64 {
		price, _ := m.terms.findPriceAt(id, chargedAt)
		return numeric.DivideOrZero(1e9*float64(cost), float64(price))
	}
	extendUseBefore := func(instant, length clock.Millis) float64 {
		return convertToBytes(charges.findUsedRateBefore(instant).FractionalCostOver(length), instant-ratePeriod/2)
	}
	var coveredUntil clock.Millis
	for index, next := range charges {
		if length := min(until, next.from) - max(from, coveredUntil); length > 0 {
			byteCount += max(extendUseBefore(coveredUntil, length), extendUseBefore(next.from+ratePeriod, length))
		}
		byteCount += convertToBytes(charges[index:index+1].sumFields(from, until).used, next.until)
		coveredUntil = next.until
	}
	return byteCount + extendUseBefore(coveredUntil, max(0, until-max(from, coveredUntil)))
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
