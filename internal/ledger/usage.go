package ledger

import (
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// recentRoundCount is the number of rounds whose comparisons count. They outlast the lag of the meters behind a change
	// of ceilings.
	recentRoundCount = 5
	// smoothingRoundCount is the time constant that averages out the sizes of the segments.
	smoothingRoundCount = 180
	usageHistoryLength  = spending.MaxMeterWait + ratePeriod
	// maxReadingAge is the age up to which the start of a period between two readings can release floors.
	maxReadingAge = 20 * clock.Minute
)

// usage compares the meters with what the reachable edges report of the same time. The difference is the spend of players
// that report to none of them, and the deviation of the segments from their mean size.
type usage struct {
	// pops is indexed by PoP.
	pops []popUsage
	// knownFrom is the time since which this leader has built rounds without a gap.
	knownFrom clock.Millis
	// unexplainedRates and excessRates have one element for each recent round. The first sums each PoP's metered rate beyond
	// its reported use. The second is the metered rate less all that the charges or the largest segments can explain.
	unexplainedRates, excessRates []money.Rate
	meanUnexplainedRate           money.Rate
	// unreachableRates has the liability of the unreachable edges in each round, back to usageHistoryLength.
	unreachableRates []money.Rate
	// expiredTotals has meter.cumulativeExpiredRates in each round, back to maxReadingAge.
	expiredTotals map[topology.NodeID][]money.Rate
	// comparedFrom is the time of the oldest reading that the last round compared.
	comparedFrom clock.Millis
	// spendRate is the current spend rate at the mean size of the segments.
	spendRate money.Rate
	// unchargedRate is the lasting part of the spend that no edge has charged or may have granted.
	unchargedRate money.Rate
	// unchargedRates has unchargedRate in each round, back to BucketDepth.
	unchargedRates []money.Rate
	// isComplete means that each PoP that delivers readings has been compared.
	isComplete bool
}

type popUsage struct {
	// usedTotals has the reported use up to each second before the checkpoint, back to usageHistoryLength. It is cumulative,
	// and at a price of 1, so that a change of price does not look like one of the use.
	usedTotals  []money.Fractional
	price       money.Price
	lagDetector lagDetector
	// stalledDetector replaces lagDetector from stalledAt on, while the counter is stuck. It is nil otherwise.
	stalledDetector *lagDetector
	stalledAt       clock.Millis
	// foundLag is the last lag that lagDetector has chosen.
	foundLag clock.Millis
	// usedRate and chargedRate are the means over the ratePeriod before the checkpoint.
	usedRate, chargedRate money.Rate
	// unexplainedRates is the PoP's part of usage.unexplainedRates.
	unexplainedRates []money.Rate
	// isCompared means that the last round has compared the PoP's readings with its use.
	isCompared bool
	// oldReadingsFrom is the start of the period that the last round has compared, if that is older than MaxMeterWait. It is 0 otherwise.
	oldReadingsFrom clock.Millis
}

// sumUse returns the reported use from the age fromAge to the lower untilAge, at the current price. Before its history, the use is the oldest known.
func (p *popUsage) sumUse(fromAge, untilAge clock.Millis) money.Fractional {
	getTotal := func(age clock.Millis) money.Fractional {
		position := float64(len(p.usedTotals)-1) - age.Seconds()
		index := min(max(int(position), 0), len(p.usedTotals)-2)
		return p.usedTotals[index] + (p.usedTotals[index+1]-p.usedTotals[index])*money.Fractional(position-float64(index))
	}
	return (getTotal(untilAge) - getTotal(fromAge)) * money.Fractional(p.price)
}

// measureUsage follows the meter's advance.
func (l *leadership) measureUsage(state *State, now clock.Millis) {
	u := &l.usage
	checkpoint := l.meter.checkpoint
	if u.knownFrom == 0 || checkpoint-l.meter.previousCheckpoint > maxRequestAge {
		u.knownFrom = now
	}
	u.unreachableRates = append(takeLastSeconds(u.unreachableRates, usageHistoryLength), l.recordUse(state, now))
	u.recordExpiredTotals(l.meter)
	u.comparedFrom = checkpoint
	var usedRate, chargedRate, unexplainedRate, unreportedRate, currentRate, excessRate money.Rate
	u.isComplete = true
	for id := range u.pops {
		pop := &u.pops[id]
		meter := &l.meter.pops[id]
		pop.usedRate = pop.sumUse(ratePeriod, 0).RateOver(ratePeriod)
		pop.chargedRate = meter.charges.computeMeanRate(checkpoint-ratePeriod, checkpoint)
		usedRate += pop.usedRate
		chargedRate += pop.chargedRate
		popUnexplainedRate, popExcessRate := u.compareReadings(l.meter, topology.PopID(id))
		// Use that is overstated on one PoP explains no bytes of another.
		unreportedRate += max(0, popUnexplainedRate)
		pop.unexplainedRates = appendRecent(pop.unexplainedRates, max(0, popUnexplainedRate))
		if !pop.isCompared {
			// Old readings only keep floors. They are no measure of the current spend.
			popUnexplainedRate = 0
		}
		unexplainedRate += popUnexplainedRate
		excessRate += popExcessRate
		if !pop.isCompared && meter.hasStopped(checkpoint) {
			// The silent sessions of this PoP are charged, and may be the excess of its fallbacks.
			excessRate -= meter.charges.sumFields(checkpoint-ratePeriod, checkpoint).silent.RateOver(ratePeriod)
		}
		if meter.getMeteredAt() >= checkpoint-ratePeriod {
			currentRate += popUnexplainedRate
		} else {
			currentRate += max(0, popExcessRate)
		}
	}
	// An excess that no segment size can cause counts at once. A shortfall may be a meter with a hidden lag.
	noiseRate := usedRate.Scale(state.model.PeakFactor - 1)
	u.meanUnexplainedRate += (unexplainedRate - u.meanUnexplainedRate) / smoothingRoundCount
	u.spendRate = max(0, usedRate+min(max(u.meanUnexplainedRate, currentRate-noiseRate), max(0, currentRate+noiseRate)))
	if checkpoint-ratePeriod >= u.knownFrom {
		u.unexplainedRates = appendRecent(u.unexplainedRates, unreportedRate)
		unreachableRate := slices.Max(takeLastSeconds(u.unreachableRates, checkpoint-u.comparedFrom))
		u.excessRates = appendRecent(u.excessRates, max(excessRate, u.spendRate-chargedRate)-unreachableRate)
	}
	if len(u.excessRates) == recentRoundCount {
		u.unchargedRate = max(0, slices.Min(u.excessRates))
	} else if uncharged := state.accounts.find(unchargedKey); uncharged != nil {
		u.unchargedRate = uncharged.liability.FinalRate()
	}
	u.unchargedRates = takeLastSeconds(append(u.unchargedRates, u.unchargedRate), state.model.BucketDepth)
}

// computeBurstRate returns the part of unchargedRate that has not lasted for BucketDepth. It may be a burst of downloads from the
// token buckets, for which the charges have paid.
func (u *usage) computeBurstRate() money.Rate { return u.unchargedRate - slices.Min(u.unchargedRates) }

// recordExpiredTotals extends expiredTotals by one round, and drops the totals of removed edges.
func (u *usage) recordExpiredTotals(m *meter) {
	for edge, rate := range m.cumulativeExpiredRates {
		if m.model.Topology.FindNode(edge) == nil {
			delete(m.cumulativeExpiredRates, edge)
			delete(u.expiredTotals, edge)
			continue
		}
		if u.expiredTotals[edge] == nil {
			u.expiredTotals[edge] = []money.Rate{0}
		}
		u.expiredTotals[edge] = append(takeLastSeconds(u.expiredTotals[edge], maxReadingAge), rate)
	}
}

// sumUnmeteredRates returns a lower bound of the charges on the PoPs whose readings say that they end before instant.
func (l *leadership) sumUnmeteredRates(instant clock.Millis) money.Rate {
	var usedRate, chargedRate money.Rate
	for id, pop := range l.usage.pops {
		if meter := &l.meter.pops[id]; meter.getMeteredAt()+meter.lag < instant {
			usedRate += pop.usedRate
			chargedRate += pop.chargedRate
		}
	}
	return min(usedRate, chargedRate)
}

// compareReadings returns the PoP's part of unexplainedRates and of excessRates, or 0 if it has no usable readings.
func (u *usage) compareReadings(m *meter, id topology.PopID) (unexplainedRate, excessRate money.Rate) {
	pop := &u.pops[id]
	meter := &m.pops[id]
	meteredRate, from, until := meter.measureRate(m.model.Topology.Pops[id].Price)
	length := until - from
	age := m.checkpoint - from
	pop.isCompared, pop.oldReadingsFrom = false, 0
	if length == 0 || age > maxReadingAge || !meter.isDelivering(m.checkpoint, length) || age > spending.MaxMeterWait && meter.stall.stuckFrom != 0 {
		return 0, 0
	}
	if age > spending.MaxMeterWait {
		// The period precedes usedTotals. Use that the charges no longer have counts as 0.
		pop.oldReadingsFrom = from
		meteredRate, _, _ = meter.measureRate(m.terms.findHighestPrice(id, from, m.checkpoint))
		return meteredRate - meter.charges.sumFields(from, until).used.RateOver(length), 0
	}
	getUsedRate := func(end clock.Millis) money.Rate {
		return pop.sumUse(m.checkpoint-end+length, m.checkpoint-end).RateOver(length)
	}
	if meter.lag < pop.foundLag {
		// The meter has caught up, so its earlier errors say nothing of its lag.
		pop.lagDetector = lagDetector{}
		pop.foundLag = 0
	}
	// A lag that an earlier leader has found stands until this one knows the use of the readings' time.
	if from+min(meter.lag, pop.foundLag) >= u.knownFrom {
		u.updateLag(m, id, meteredRate, from, until)
	}
	if from < u.knownFrom {
		u.isComplete = false
		return 0, 0
	}
	if meter.getMeteredAt() <= from {
		// The counter is stuck.
		return 0, 0
	}
	pop.isCompared = true
	u.comparedFrom = min(u.comparedFrom, from)
	// A hidden lag is known only to within a step.
	tolerance := min(meter.lag, lagStep)
	usedRates := []money.Rate{getUsedRate(until - tolerance), getUsedRate(until), getUsedRate(until + tolerance)}
	usedRate := min(max(meteredRate, slices.Min(usedRates)), slices.Max(usedRates))
	chargedRate := (meter.charges.interpolate(from-tolerance, until+tolerance) + meter.finalized.interpolate(from-tolerance, until+tolerance)).RateOver(length)
	return meteredRate - usedRate, meteredRate - max(chargedRate, usedRate.Scale(m.model.PeakFactor))
}

// updateLag compares meteredRate, which the readings of id show for [from, until), with the use at each lag.
func (u *usage) updateLag(m *meter, id topology.PopID, meteredRate money.Rate, from, until clock.Millis) {
	pop := &u.pops[id]
	meter := &m.pops[id]
	length := until - from
	// Sessions play on through a gap in their reports, so a meter may show anything between the reported use and the charges.
	getUsedRate := func(end clock.Millis) money.Rate {
		usedRate := pop.sumUse(m.checkpoint-end+length, m.checkpoint-end).RateOver(length)
		if meteredRate <= usedRate.Scale(m.model.PeakFactor) {
			return usedRate
		}
		chargedRate := meter.charges.computeMeanRate(end-length, end)
		unreachableRate := u.findUnreachableRate(m.checkpoint-end+length, m.checkpoint-end)
		return min(meteredRate, max(usedRate, chargedRate)+unreachableRate)
	}
	// A stall is evidence of a lag only if the counter does not make up for it, as one that is updated in batches does.
	if meter.stall.stuckFrom != 0 {
		if pop.stalledDetector == nil {
			pop.stalledDetector = new(pop.lagDetector)
			pop.stalledAt = m.checkpoint
		}
		pop.stalledDetector.update(meter.lag, until+meter.lag, meteredRate, m.model.PeakFactor, getUsedRate)
		return
	}
	if pop.stalledDetector != nil && meter.fellBehindAt > pop.stalledAt {
		pop.lagDetector = *pop.stalledDetector
	}
	pop.stalledDetector = nil
	if lag := pop.lagDetector.update(meter.lag, until+meter.lag, meteredRate, m.model.PeakFactor, getUsedRate); lag != meter.lag {
		m.hasWithdrawnRefunds = m.hasWithdrawnRefunds || lag > meter.lag
		pop.foundLag = lag
		meter.setLag(lag)
	}
}

// findUnreachableRate returns the highest liability of the unreachable edges from the age fromAge to the lower untilAge. An edge
// counts as unreachable only maxRequestAge after its last request.
func (u *usage) findUnreachableRate(fromAge, untilAge clock.Millis) money.Rate {
	rates := takeLastSeconds(u.unreachableRates, max(0, fromAge))
	laterCount := int(max(0, untilAge-maxRequestAge) / clock.Second)
	return slices.Max(rates[:max(1, len(rates)-laterCount)])
}

// recordUse extends each PoP's reported use to the checkpoint, and returns the liability of the unreachable edges.
func (l *leadership) recordUse(state *State, now clock.Millis) (unreachableRate money.Rate) {
	u := &l.usage
	pops := state.model.Topology.Pops
	u.pops = sliceutil.Extend(u.pops, len(pops))
	usedKbps := make([]int64, len(pops))
	for _, a := range state.accounts {
		request := l.findFreshRequest(a, now)
		if request == nil && a.accountKey != unchargedKey {
			unreachableRate += a.liability.RateAt(l.meter.checkpoint)
		}
		for index, pop := range request.GetPops() {
			if int(pop) < len(pops) {
				usedKbps[pop] += l.meter.getUsedKbps(request, index)
			}
		}
	}
	secondCount := max(1, min(l.meter.checkpoint-l.meter.previousCheckpoint, maxRequestAge)/clock.Second)
	for id, kbps := range usedKbps {
		totals := u.pops[id].usedTotals
		if len(totals) == 0 || l.meter.checkpoint < u.knownFrom {
			totals = []money.Fractional{0}
		}
		for range secondCount {
			totals = append(totals, totals[len(totals)-1]+money.Price(1).RateAt(kbps).FractionalCostOver(clock.Second))
		}
		u.pops[id].price = pops[id].Price
		u.pops[id].usedTotals = takeLastSeconds(totals, usageHistoryLength)
	}
	return unreachableRate
}

// takeLastSeconds returns the samples of the last length, both ends included, from one sample per second.
func takeLastSeconds[T any](samples []T, length clock.Millis) []T {
	return samples[max(0, len(samples)-1-int(length/clock.Second)):]
}

func appendRecent[T any](values []T, value T) []T {
	return append(values[max(0, len(values)+1-recentRoundCount):], value)
}

// estimateUnmeteredSpend returns the likely spend of the current window between the last readings and the checkpoint.
func (l *leadership) estimateUnmeteredSpend() (total money.Fractional) {
	for id, pop := range l.usage.pops {
		from := max(l.meter.getWindowStart(), l.meter.pops[id].getMeteredAt())
		total += pop.sumUse(max(0, l.meter.checkpoint-from), 0)
	}
	logged, _ := l.meter.computeLoggedSpend(l.settlement.budgets[0].window)
	return min(max(0, total-logged), l.settlement.estimated)
}
