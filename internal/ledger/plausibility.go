package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// A reading that the edges' charges do not explain waits for the next one, while the charges stand in for it. If the next
// one continues from before it, it was an outlier, and is dropped. If the next one continues from it, the counter has
// moved, and only bytes that the PoP could have sent are billed.

const (
	// plausibilityMargin is the factor by which an increment may exceed the charges, or the PoP's capacity.
	plausibilityMargin = 2
	// maxCapacityKbps exceeds the capacity of any PoP. It keeps the sums of the bytes from overflowing.
	maxCapacityKbps = 1e11
	// maxCounterDelay is how many minutes' worth of bytes a counter that is updated in batches may add at once.
	maxCounterDelay = 5 * clock.Minute
	// doubtfulMeterMemory is how long status reports a doubtful reading.
	doubtfulMeterMemory = 5 * clock.Minute
)

// verdict is what to do with the first queued reading of a PoP.
type verdict int

const (
	applyReading verdict = iota
	awaitNextReading
	dropReading
)

// classifyReading classifies the first queued reading of id, which follows previous.
func (m *meter) classifyReading(id topology.PopID, previous *message.MeterReading) verdict {
	queue := m.pops[id].queue
	reading := queue[0]
	switch {
	case len(queue) > 1 && m.isNewCounter(id, reading, queue[1]) && !m.isNewCounter(id, previous, queue[1]):
		return dropReading
	case !m.isNewCounter(id, previous, reading) && (len(queue) > 1 || m.isExplainedByCharges(id, previous, reading)):
		return applyReading
	case len(queue) == 1:
		return awaitNextReading
	case m.isNewCounter(id, reading, queue[1]) || !m.isNewCounter(id, previous, queue[1]):
		return dropReading
	case reading.MeterEpoch != previous.MeterEpoch:
		return applyReading
	case len(queue) == 2:
		// Two outliers can continue from each other if the readings between them are lost.
		return awaitNextReading
	case !m.isNewCounter(id, previous, queue[2]):
		return dropReading
	default:
		return applyReading
	}
}

func (m *meter) isExplainedByCharges(id topology.PopID, previous, next *message.MeterReading) bool {
	from := m.pops[id].getMeteredAt()
	until := clock.Millis(next.MeteredAtMs)
	charged := m.pops[id].charges.sumOverlapping(from-m.getLookback(), until)
	return money.Fractional(m.computeLastCost(id, previous, next)) <= plausibilityMargin*charged
}

// isNewCounter is isReset for two readings of id. An increment above the PoP's capacity must also be a backlog: that of the
// time for which the counter has not risen, or that of maxCounterDelay at the PoP's recent charges.
func (m *meter) isNewCounter(id topology.PopID, previous, next *message.MeterReading) bool {
	pop := &m.pops[id]
	byteCount := next.CumulativeBytes - previous.CumulativeBytes
	var stallLength clock.Millis
	if pop.stalledSince != 0 && previous == pop.getLastReading() {
		stallLength = pop.getReadAt() - pop.stalledSince
	}
	if hasRestarted(previous, next) || byteCount < 0 {
		return true
	}
	if couldHaveSent(previous, next, byteCount, stallLength) {
		return false
	}
	if isReset(previous, next) || len(pop.charges) == 0 {
		return true
	}
	chargedRate := pop.charges.computeMeanRate(pop.charges[0].from, max(m.checkpoint, pop.charges[0].from+clock.Second))
	return m.model.Topology.Pops[id].Price.CostOf(byteCount) > chargedRate.CostOver(maxCounterDelay)
}

// isReset reports whether the difference of two readings is no measure of the bytes between them.
func isReset(previous, next *message.MeterReading) bool {
	if hasRestarted(previous, next) || changesSource(previous, next) {
		return true
	}
	return !couldHaveSent(previous, next, next.CumulativeBytes-previous.CumulativeBytes, maxCounterDelay)
}

// hasRestarted reports whether next is from a counter that started at 0 after previous.
func hasRestarted(previous, next *message.MeterReading) bool {
	isAnnounced := next.MeterEpoch != previous.MeterEpoch || next.CumulativeBytes < previous.CumulativeBytes
	return isAnnounced && couldHaveSent(previous, next, next.CumulativeBytes, 0)
}

// changesSource reports whether one of the readings is from a log, and the other from a counter.
func changesSource(previous, next *message.MeterReading) bool {
	return (previous.MeterEpoch == logEpoch) != (next.MeterEpoch == logEpoch)
}

// countsFromZero is hasRestarted, except for a new source, which has earlier bytes too.
func countsFromZero(previous, next *message.MeterReading) bool {
	return hasRestarted(previous, next) && !changesSource(previous, next)
}

// couldHaveSent reports whether the PoP can send byteCount in the time between two readings, plus extraTime.
func couldHaveSent(previous, next *message.MeterReading, byteCount int64, extraTime clock.Millis) bool {
	capacityKbps := max(previous.CapacityKbps, next.CapacityKbps)
	elapsed := clock.Millis(next.MeteredAtMs-previous.MeteredAtMs) + extraTime
	isCapacityUnknown := capacityKbps == 0
	if isCapacityUnknown || capacityKbps > maxCapacityKbps {
		capacityKbps = maxCapacityKbps
	}
	return byteCount >= 0 && float64(byteCount) <= computeMaxBytes(capacityKbps, elapsed)
}

func computeMaxBytes(capacityKbps int64, duration clock.Millis) float64 {
	return plausibilityMargin * float64(capacityKbps) * float64(duration) / 8
}

// judgeGap doubts a long increment if it is far below the use that follows it too. Otherwise the players may have left meanwhile: they
// report a failed PoP for some more seconds, and the use during an outage of the ledger is extrapolated.
func (p *popMeter) judgeGap(checkpoint clock.Millis) {
	if p.gapJudgedAt == 0 || checkpoint < p.gapJudgedAt {
		return
	}
	if later := p.charges.sumFields(checkpoint-ratePeriod/2, checkpoint); p.gapRate.FractionalCostOver(ratePeriod/2) < minUseShare*(later.used+later.modeled) {
		p.implausibleAt = checkpoint
	}
	p.gapJudgedAt = 0
}

// listDoubtfulPops returns the PoPs with a recent reading that was dropped, or whose counter moved without a restart, or disagrees with the players.
func (m *meter) listDoubtfulPops() (pops []uint32) {
	for id := range m.pops {
		pop := &m.pops[id]
		if m.checkpoint-pop.implausibleAt < doubtfulMeterMemory && pop.implausibleAt != 0 {
			pops = append(pops, uint32(id))
		}
	}
	return pops
}
