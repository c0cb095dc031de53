package ledger

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A counter that does not rise is no evidence of an idle PoP while the edges show traffic on it. Its readings then count as
// missing, and its next increment covers the whole stall.

const (
	// busySessionCount is the number of sessions at the top rung from which a PoP's traffic does not end by chance.
	busySessionCount = 8
	// minShortfallMargin is the factor by which the reported use may exceed the bytes of segments of one size.
	minShortfallMargin = 1.1
)

// stall is a run of readings with one counter value. The fields are those of message.MeterStall.
type stall struct {
	since, trafficExpectedAt, stuckFrom             clock.Millis
	priorKbps                                       int64
	priorChargedRate, lowestChargedRate, silentRate money.Rate
	isUnexplained                                   bool
}

func decodeStall(encoded *message.MeterStall) stall {
	return stall{
		since: clock.Millis(encoded.GetSinceMs()), trafficExpectedAt: clock.Millis(encoded.GetTrafficExpectedAtMs()),
		priorKbps: encoded.GetPriorKbps(), stuckFrom: clock.Millis(encoded.GetStuckFromMs()), isUnexplained: encoded.GetIsUnexplained(),
		priorChargedRate: money.Rate(encoded.GetPriorChargedRate()), lowestChargedRate: money.Rate(encoded.GetLowestChargedRate()),
		silentRate: money.Rate(encoded.GetSilentRate()),
	}
}

func (s stall) encode() *message.MeterStall {
	if s.since == 0 {
		return nil
	}
	return &message.MeterStall{
		SinceMs: int64(s.since), TrafficExpectedAtMs: int64(s.trafficExpectedAt), PriorKbps: s.priorKbps, StuckFromMs: int64(s.stuckFrom),
		PriorChargedRate: int64(s.priorChargedRate), LowestChargedRate: int64(s.lowestChargedRate), IsUnexplained: s.isUnexplained, SilentRate: int64(s.silentRate),
	}
}

// measureContradiction returns the time for which the edges have shown traffic that the counter lacks.
func (s stall) measureContradiction() clock.Millis { return max(0, s.trafficExpectedAt-s.stuckFrom) }

// getReportLinger returns how long after a session's last byte from a PoP its edge may still report it there.
func (m *meter) getReportLinger() clock.Millis { return m.model.BucketDepth + 2*m.model.ReportInterval }

// getSizeMargin returns the factor by which the sizes of the segments can make the bytes differ from the reported use.
func (m *meter) getSizeMargin() money.Fractional {
	return money.Fractional(max(minShortfallMargin, m.model.PeakFactor))
}

// isStallConfirmed reports whether the edges have shown traffic on id for longer after its last byte than departed sessions explain.
func (m *meter) isStallConfirmed(id topology.PopID) bool {
	return m.pops[id].stall.measureContradiction() > m.getReportLinger()
}

// extendStall handles a reading at instant that repeats the last counter value of id.
func (m *meter) extendStall(id topology.PopID, instant clock.Millis) {
	pop := &m.pops[id]
	s := &pop.stall
	price, _ := m.terms.findPriceAt(id, instant)
	charged := pop.charges.sumFields(instant-clock.Second, instant)
	if s.since == 0 {
		kbps, from, until := pop.measureRate(1)
		chargedRate := pop.charges.computeMeanRate(until-ratePeriod, until)
		*s = stall{since: until, priorKbps: int64(kbps), priorChargedRate: chargedRate, lowestChargedRate: chargedRate}
		// The charges before a very late reading may have been pruned.
		if prior := pop.charges.sumFields(from, until); prior.silent > 0 && from >= min(m.getWindowStart()-m.getLookback(), m.checkpoint-spending.MaxMeterWait) {
			s.isUnexplained = price.RateAt(s.priorKbps).FractionalCostOver(until-from) > prior.used*m.getSizeMargin()
		}
	} else if m.isStallConfirmed(id) && charged.used > 0 {
		s.isUnexplained = true
	}
	if pop.getReadAt() <= m.getWindowStart() {
		s.silentRate = 0
	}
	s.silentRate = max(s.silentRate, min(charged.silent.RateOver(clock.Second), price.RateAt(m.getBusyKbps())))
	if m.isReported(id, instant) {
		s.lowestChargedRate = min(s.lowestChargedRate, pop.charges.computeMeanRate(instant-ratePeriod, instant))
	}
	if m.isTrafficExpected(id, instant) {
		s.trafficExpectedAt = instant
		s.stuckFrom = pop.getMeteredAt()
	} else if !m.isStallConfirmed(id) || s.trafficExpectedAt < m.getWindowStart()-m.getLookback() {
		m.recordDisplaced(id, pop.getMeteredAt(), instant, 0)
		*s = stall{since: s.since, lowestChargedRate: s.lowestChargedRate, isUnexplained: s.isUnexplained, silentRate: s.silentRate}
	}
}

// isTrafficExpected reports whether the edges' requests contradict a counter of id that does not rise at instant.
func (m *meter) isTrafficExpected(id topology.PopID, instant clock.Millis) bool {
	pop := &m.pops[id]
	from := instant - clock.Second
	charged := pop.charges.sumFields(from, instant)
	if charged.used > 0 {
		return true
	}
	if !m.isReported(id, instant) {
		return pop.stall.priorKbps > 0 || pop.stall.stuckFrom != 0
	}
	// Passive players, and those that reach no edge, report no use. Their joins show only in the charges.
	price := m.model.Topology.Pops[id].Price
	busyRate := price.RateAt(m.getBusyKbps())
	chargedRate := charged.cost.RateOver(clock.Second)
	if charged.silent.RateOver(clock.Second) >= busyRate && (chargedRate-pop.stall.lowestChargedRate >= busyRate || m.isStallConfirmed(id)) {
		return true
	}
	// What the PoP sent beyond its charges belongs to the sessions of unreachable processes. The rest of it was a backlog.
	priorRate := min(price.RateAt(pop.stall.priorKbps), pop.stall.priorChargedRate+m.sumUnattributedRates(id, instant))
	return priorRate >= busyRate && plausibilityMargin*(chargedRate+max(0, priorRate-pop.stall.priorChargedRate)) >= priorRate
}

// isReported reports whether the charges of id in the second before instant are those of at least one edge.
func (m *meter) isReported(id topology.PopID, instant clock.Millis) bool {
	return slices.ContainsFunc(m.edges, func(edge *edgeMeter) bool {
		// A new process counts the use of an adopted session from its second report.
		reportedFrom := cmp.Or(edge.attributedFrom, edge.firstSentAt+2*m.model.ReportInterval)
		return clock.Millis(edge.baseline.GetSentAtMs()) >= instant && reportedFrom <= instant-clock.Second && m.mayUse(edge.edge, id)
	})
}

// sumUnattributedRates returns the liabilities, just before instant, of the unreachable processes whose sessions may use id.
func (m *meter) sumUnattributedRates(id topology.PopID, instant clock.Millis) (total money.Rate) {
	until := min(instant, m.checkpoint)
	for _, edge := range m.edges {
		if edge.incarnation != 0 && len(edge.unattributed) > 0 && m.mayUse(edge.edge, id) {
			total += edge.unattributed.computeMeanRate(until-clock.Second, until)
		}
	}
	return total
}

// getBusyKbps returns the bitrate from which a PoP's traffic does not end by chance.
func (m *meter) getBusyKbps() int64 {
	ladder := m.model.Topology.Channels[0].Ladder
	return busySessionCount * int64(ladder[len(ladder)-1])
}

// isBoundedByLastRate reports whether the rate of id before its stall bounds what the players of the unreachable a spend there, even
// if the counter is stuck. That needs a counter that rose after a could last admit a player, or that ran down after its last request.
func (m *meter) isBoundedByLastRate(id topology.PopID, a *account) bool {
	s := m.pops[id].stall
	return s.stuckFrom != 0 && (s.since > a.validUntil+spending.Guard || s.since > a.acknowledgedAt+spending.Guard && s.priorKbps < m.getBusyKbps())
}

// isIdleUntil reports whether the readings of id reach instant, and end with a constant counter that no request contradicts.
func (m *meter) isIdleUntil(id topology.PopID, instant clock.Millis) bool {
	pop := &m.pops[id]
	return pop.stall.since != 0 && pop.stall.stuckFrom == 0 && pop.getReadAt() >= instant
}

// sumHiddenCharges returns what the silent sessions of id may have spent during an unexplained stall, in the window that begins at
// start, while they were too few to contradict the counter. Unlike a stuck counter, they delay no other refund.
func (m *meter) sumHiddenCharges(id topology.PopID, start clock.Millis) money.Fractional {
	pop := &m.pops[id]
	// The later charges are part of sumUnmetered or sumDisplaced.
	length := min(pop.getMeteredAt(), m.findDisplacedFrom(id, start)) - max(start, pop.stall.since)
	if !pop.stall.isUnexplained || length <= 0 {
		return 0
	}
	return pop.stall.silentRate.FractionalCostOver(length)
}

// findIncrementStart returns the time from which the bytes up to next were most likely sent. That is the start of a stall only
// if they are its backlog. Otherwise the PoP was idle, as its readings say.
func (m *meter) findIncrementStart(id topology.PopID, next *message.MeterReading) clock.Millis {
	pop := &m.pops[id]
	if pop.stall.stuckFrom == 0 {
		return pop.getReadAt()
	}
	until := clock.Millis(next.MeteredAtMs)
	price, _ := m.terms.findPriceAt(id, until)
	cost := money.Fractional(price.CostOf(next.CumulativeBytes - pop.getLastReading().CumulativeBytes))
	backlog := max(pop.charges.sumFields(pop.stall.stuckFrom, until).used, price.RateAt(pop.stall.priorKbps).FractionalCostOver(until-pop.stall.stuckFrom))
	if plausibilityMargin*cost >= backlog && cost > pop.charges.sumOverlapping(pop.getReadAt()-m.getLookback(), until+pop.lag) {
		return pop.stall.stuckFrom
	}
	return pop.getReadAt()
}

// endStall precedes next, the first reading of id with a higher value, which is nil for a new counter. If the counter was stuck, the
// readings of the stall are withdrawn, and shortfall is the result of measureStallShortfall.
func (m *meter) endStall(id topology.PopID, next *message.MeterReading) (shortfall money.Fractional) {
	pop := &m.pops[id]
	if hiddenCost := m.sumHiddenCharges(id, m.getWindowStart()); next == nil && hiddenCost > 0 {
		m.openWindow(m.model.Topology.Windows.WindowAt(m.checkpoint)).BoundMicros += int64(hiddenCost.RoundUp())
	}
	if pop.stall.stuckFrom != 0 {
		first := proto.CloneOf(pop.readings[len(pop.readings)-1])
		first.MeteredAtMs = int64(pop.getMeteredAt())
		// A token bucket holds three segments, so a session that plays downloads more often.
		if next != nil && pop.stall.measureContradiction() > m.model.BucketDepth/3+clock.Second {
			shortfall = m.measureStallShortfall(id, first, next)
		}
		pop.readings = append(slices.DeleteFunc(pop.readings, func(r *message.MeterReading) bool { return r.MeteredAtMs >= first.MeteredAtMs }), first)
	}
	pop.stall = stall{}
	return shortfall
}

// measureStallShortfall returns the charges of a stall whose bytes the counter has not made up for. They are either lost, or hidden
// behind a lag that starts now.
func (m *meter) measureStallShortfall(id topology.PopID, first, next *message.MeterReading) money.Fractional {
	until := clock.Millis(next.MeteredAtMs)
	from := clock.Millis(first.MeteredAtMs)
	charges := m.pops[id].charges
	cost := money.Fractional(m.terms.findHighestPrice(id, from, until).CostOf(next.CumulativeBytes - first.CumulativeBytes))
	used := charges.sumFields(from, until).used
	margin := m.getSizeMargin()
	if cost*margin >= used {
		return 0
	}
	shortfall := charges.sumOverlapping(from, until+spending.Guard) - cost
	if cost*margin*plausibilityMargin < used && m.isStallConfirmed(id) {
		m.pops[id].implausibleAt = m.checkpoint
		m.pops[id].fellBehindAt = m.checkpoint
		// Unless the use has been steady, the lag detector takes this for a lag, whose charges also cover the token buckets.
		shortfall = min(shortfall, used*money.Fractional(m.model.PeakFactor)-cost)
	}
	// Only the bytes of the checkpoint's window can be missing from it.
	return max(0, min(shortfall, charges.sumOverlapping(m.getWindowStart(), until+spending.Guard)))
}
