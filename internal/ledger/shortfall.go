package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// A counter can stick or fall behind between two readings that are far apart. The increment then lacks a part of the sessions' use.
// That shortfall counts in WindowSpend.DisputedMicros until the counter makes up for it, or the window ends.

const (
	// recentUseLength is the time constant of popMeter.recentCost, recentUse and recentLength.
	recentUseLength = clock.Minute
	// maxUnreportedShortfall bounds a shortfall that no request shows, as a duration at the expected rate. It is the longest hidden lag.
	maxUnreportedShortfall = lagCount * lagStep
)

// measureShortfall precedes the application of an increment of id that has cost in [from, until). shortfall is negative if the increment
// has a backlog. If it is positive, maxWindowCost is what the use within the checkpoint's window may have cost.
func (m *meter) measureShortfall(id topology.PopID, from, until clock.Millis, cost money.Fractional) (shortfall, maxWindowCost money.Fractional) {
	pop := &m.pops[id]
	charged := pop.charges.sumFields(from, until)
	// Use that the counter has not shown before either is overstated.
	shownShare := money.Fractional(1)
	if pop.recentCost*minShortfallMargin < pop.recentUse {
		shownShare = pop.recentCost / pop.recentUse
	}
	decay := money.Fractional(math.Exp(-float64(until-from) / float64(recentUseLength)))
	pop.recentCost, pop.recentUse = decay*pop.recentCost+cost, decay*pop.recentUse+charged.used
	isPeriodic := until-from <= 2*pop.recentLength
	pop.recentLength = max(until-from, clock.Millis(float64(decay)*float64(pop.recentLength)))

	// A token bucket holds three segments. Each session may download one of them in another increment.
	segmentShare := money.Fractional(m.model.BucketDepth/3) / money.Fractional(until-from)
	if segmentShare >= 1 && pop.shortfall == 0 {
		return 0, 0
	}
	toleratedShare := segmentShare
	if isPeriodic {
		// The errors of a periodic meter's increments would add up.
		toleratedShare = max(segmentShare, 1-1/m.getSizeMargin())
	}
	expected, unattributed := m.estimateUse(id, from, until)
	if missing := shownShare*expected - cost; missing > toleratedShare*shownShare*expected {
		rate := expected.RateOver(until - from)
		missing = min(missing, max(charged.used-cost, rate.FractionalCostOver(maxUnreportedShortfall)))
		return missing * m.getSizeMargin(), rate.FractionalCostOver(until-max(from, m.getWindowStart())) * m.getSizeMargin()
	}
	if excess := cost - expected - charged.silent; expected > 0 && excess > toleratedShare*max(expected, charged.cost+unattributed) {
		return -excess * m.getSizeMargin(), 0
	}
	return 0, 0
}

// addShortfall changes the shortfall of id by micros, but not below 0.
func (m *meter) addShortfall(id topology.PopID, micros money.Micros) {
	pop := &m.pops[id]
	if micros = max(micros, -pop.shortfall); micros != 0 {
		pop.shortfall += micros
		m.openWindow(m.model.Topology.Windows.WindowAt(m.checkpoint)).DisputedMicros += int64(micros)
	}
}

// estimateUse returns the cost of the bitrates that the sessions on id had in [from, until). While an edge's requests are missing, those
// are at least the lower of the ones before from and in the newest requests, as far as the liabilities in unattributed pay for that.
func (m *meter) estimateUse(id topology.PopID, from, until clock.Millis) (cost, unattributed money.Fractional) {
	charges := m.pops[id].charges
	used := charges.sumFields(from, until).used
	for _, edge := range m.edges {
		if len(edge.unattributed) > 0 && m.mayUse(edge.edge, id) {
			unattributed += edge.unattributed.interpolate(from, until)
		}
	}
	if unattributed == 0 {
		return used, 0
	}
	rate := charges.findUsedRateBefore(from)
	if kbps, isKnown := m.sumNewestUse(id); isKnown {
		rate = min(rate, m.terms.findHighestPrice(id, from, until).RateAt(kbps))
	}
	unreported := max(rate.FractionalCostOver(until-from)-used, rate.FractionalCostOver(charges.sumUncoveredLength(from, until)))
	return used + min(unreported, unattributed), unattributed
}

// sumNewestUse returns the use of id in each edge's newest request. isKnown is false if all are those of new processes, which count an
// adopted session from its second report.
func (m *meter) sumNewestUse(id topology.PopID) (kbps int64, isKnown bool) {
	for _, edge := range m.edges {
		if index, found := slices.BinarySearch(edge.baseline.GetPops(), uint32(id)); found {
			kbps += m.getUsedKbps(edge.baseline, index)
			isKnown = isKnown || edge.attributedFrom != 0 || clock.Millis(edge.baseline.SentAtMs) >= edge.firstSentAt+2*m.model.ReportInterval
		}
	}
	return kbps, isKnown
}
