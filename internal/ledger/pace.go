package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger/pacing"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// pacingMargin absorbs the errors of a window's last seconds, as a duration at the current spend rate. Without it an
	// error of 0.1 s lets all ceilings expire just before the window's end.
	pacingMargin = clock.Second / 8
	// singleViewerMargin is added for the noise of a small audience, divided by the square root of the viewer count.
	singleViewerMargin = clock.Second
	// peakLength is the run of the largest segments that the margin also pays for.
	peakLength = 3 * clock.Second
	// maxSmoothingLength outlasts the planners' reactions to a run of large segments.
	maxSmoothingLength = 20 * clock.Second
	// maxFinalGrowth bounds the growth of the audience that a window's last ceilings are planned for.
	maxFinalGrowth = 0.05
	// maxReducedShare is the most of the cap that is withheld so that a window's last grants have all their steps.
	maxReducedShare = 0.005
	// throttledDemandFactor is the ratio of requested to granted ceilings above which the spend limiters set the spend.
	throttledDemandFactor = 1.07
	// readingGapFactor is how much longer a PoP is expected to send no reading, as a multiple of the time since its last.
	readingGapFactor = 4
	// The pacing plans for such a gap only in the last 1/finalPartDivisor of a window. An earlier gap usually ends in time, and
	// its refund then raises the bitrate by more than it had to fall.
	finalPartDivisor = 3
	// viewerCountTolerance is the ratio of the shards' audience to that of the edges that sampling errors can explain.
	viewerCountTolerance = 1.1
)

// isMeterFilling reports whether the period of the measured spend rate starts before the known reports.
func (l *leadership) isMeterFilling() bool { return l.meter.checkpoint-ratePeriod < l.usage.knownFrom }

// pace updates the spend price from the settlement.
func (l *leadership) pace(state *State, now clock.Millis) {
	model := state.model
	s := &l.settlement
	budget := &s.budgets[0]
	input := pacing.Input{
		Now: now, Topology: model.Topology, From: max(l.meter.checkpoint, model.Topology.Windows.StartOf(budget.window)),
		Until: budget.until, MeasuredRate: l.usage.spendRate, MeasuredFrom: l.meter.checkpoint - ratePeriod,
		MeasuredUntil: l.meter.checkpoint, FinalLength: checkpointDelay + renewalMargin + model.PeriodLengths[spending.PeriodCeiling],
		ViewerCount: s.demand.viewerCount, ViewersPerSecond: s.demand.viewersPerSecond, IsMeterFilling: l.isMeterFilling(),
		SmoothingLength: min(maxSmoothingLength, clock.Millis(2*(model.PeakFactor-1)*float64(maxSmoothingLength))),
		MinRate:         min(l.usage.spendRate, s.demand.floorRate+l.usage.unchargedRate),
		IsThrottled:     s.demand.rates[spending.PeriodCeiling] > s.demand.chargedRate.Scale(throttledDemandFactor),
	}
	// The margin absorbs what the sizes of the last segments add.
	input.FinalLength += input.SmoothingLength
	_, target := state.history.GetCurrent().GetCap(budget.window)
	// A session that changes its edge counts twice for a few rounds.
	l.unspendables = appendRecent(l.unspendables, l.computeUnspendable(state, now))
	spendable := min(money.Fractional(target), budget.limit-slices.Min(l.unspendables))
	input.Remaining = spendable - s.spent - l.forecastLateCharges() - l.forecastUnrefunded(state, now)
	l.pacer.Update(input)
}

// forecastLag returns the lag at the window's end of a meter that has reached meteredAt, and has sent nothing for readingGap.
func (l *leadership) forecastLag(meteredAt, readingGap clock.Millis) clock.Millis {
	remaining := l.settlement.budgets[0].until - l.meter.checkpoint
	if remaining > l.meter.model.Topology.Windows.Length/finalPartDivisor {
		readingGap = 0
	}
	return max(0, l.meter.checkpoint-meteredAt) + min(remaining, readingGapFactor*readingGap)
}

// forecastLateCharges returns how much more than now the charges that stand in for late meters will exceed the spend,
// at the window's end.
func (l *leadership) forecastLateCharges() (total money.Fractional) {
	budget := &l.settlement.budgets[0]
	start := l.meter.model.Topology.Windows.StartOf(budget.window)
	for id, pop := range l.usage.pops {
		meter := &l.meter.pops[id]
		unmeteredFrom := max(start, meter.getMeteredAt())
		finalLag := min(budget.until-start, l.forecastLag(meter.getMeteredAt(), meter.measureReadingGap(l.meter.checkpoint)))
		total += max(0, pop.chargedRate-pop.usedRate).FractionalCostOver(finalLag - max(0, l.meter.checkpoint-unmeteredFrom))
		if fallback := l.meter.findFallbackMeter(topology.PopID(id)); fallback != nil && len(meter.displaced) > 0 {
			fallbackLag := min(budget.until-start, l.forecastLag(fallback.getMeteredAt(), fallback.measureReadingGap(l.meter.checkpoint)))
			from := max(start, fallback.getMeteredAt(), meter.getMeteredAt()-clock.Minute)
			if until := meter.getMeteredAt(); until > from {
				addedLength := max(0, fallbackLag-finalLag) - (until - max(start, fallback.getMeteredAt()))
				total += meter.displaced.computeMeanRate(from, until).FractionalCostOver(addedLength)
			}
		}
	}
	return total
}

// forecastUnrefunded is forecastLateCharges for the liabilities of unreachable edges. Pacing that ignored them would
// lower the bitrate ever faster, down to the lowest rung at the window's end.
func (l *leadership) forecastUnrefunded(state *State, now clock.Millis) (total money.Fractional) {
	// If the shards count more viewers than the other edges, unreachable edges still follow the target bitrate. A lower
	// one would only waste their allowances.
	if status := l.pacer.GetStatus(); status.BidViewerCount > viewerCountTolerance*status.ViewerCount {
		return 0
	}
	budget := &l.settlement.budgets[0]
	start := state.model.Topology.Windows.StartOf(budget.window)
	for _, a := range state.accounts {
		if l.findFreshRequest(a, now) != nil || len(l.meter.openEdge(a.accountKey).unattributed) == 0 {
			continue
		}
		meteredAt := l.meter.findMeteredAt(a.edge)
		if meteredAt < l.meter.checkpoint {
			finalLag := l.forecastLag(meteredAt, l.meter.measureReadingGap(a.edge))
			unmeteredFrom := max(start, budget.until-finalLag) - l.meter.getLookback()
			total += a.getOwnLiability().Integrate(max(unmeteredFrom, l.meter.checkpoint), budget.until)
			total -= l.meter.openEdge(a.accountKey).unattributed.interpolate(0, unmeteredFrom)
		}
	}
	return max(total, -l.settlement.estimated)
}

// computeUnspendable returns the money that must be left at the window's end if the spend goes on at its current rate:
// the tokens in all buckets, and the part of the last grants whose refund comes too late to be spent.
func (l *leadership) computeUnspendable(state *State, now clock.Millis) money.Fractional {
	model := state.model
	d := &l.settlement.demand
	budget := &l.settlement.budgets[0]
	spendRate := l.usage.spendRate
	rate := min(d.rates[spending.PeriodCeiling], d.chargedRate.Scale(throttledDemandFactor)) + d.expiringRate
	// A ceiling's lifetime counts from the checkpoint of the last round that must afford a whole one.
	holdLength := checkpointDelay + minRenewalMargin + model.MinCeilingLifetime + spending.Guard
	rate = rate.Scale(1 + min(maxFinalGrowth, max(0, d.viewersPerSecond)*holdLength.Seconds()/max(1, d.viewerCount)))
	for _, a := range state.accounts {
		if l.findFreshRequest(a, now) == nil {
			rate += a.getOwnLiability().RateAt(budget.until - 1)
		}
	}
	tokens := max(0, rate.Scale(burstFactor)-l.sumUnmeteredRates(l.meter.checkpoint)).FractionalCostOver(model.BucketDepth) - l.settlement.buffered
	var laterSteps money.Fractional
	for period := spending.PeriodGateCeiling; period < spending.PeriodFloor; period++ {
		excessRate := min(d.rates[period], d.chargedRate).Scale(burstFactor) + d.expiringRate/2 - spendRate
		laterSteps += max(0, excessRate).FractionalCostOver(model.PeriodLengths[period] - model.PeriodLengths[period-1])
	}
	margin := float64(pacingMargin) + float64(singleViewerMargin)/math.Sqrt(max(1, d.viewerCount)) + (model.PeakFactor-1)*float64(peakLength)
	return tokens + max(0, rate-spendRate).FractionalCostOver(holdLength) +
		max(spendRate.FractionalCostOver(clock.Millis(margin)), min(laterSteps, maxReducedShare*budget.limit))
}

// limitUnpacedDemand makes the allowances pace the spend while most viewers have no shard that follows the price.
// Otherwise they would spend the window's money early and then fall to the lowest rung.
func (l *leadership) limitUnpacedDemand() {
	// tolerance leaves steady viewers alone, since an edge without a shard cannot raise a ceiling again. Near the window's end
	// it is below 1, because a stale ceiling that misses one renewal there loses a whole rung.
	remaining := l.settlement.budgets[0].until - l.meter.checkpoint
	tolerance := 0.94 + 0.16*min(1, remaining.Seconds()/clock.Minute.Seconds())
	status := l.pacer.GetStatus()
	// A new leader has not received the shards' bids yet, and cannot measure the spend rate.
	isPaced := 2*status.BidViewerCount >= status.ViewerCount && status.TargetKbps > 0
	if isPaced || status.MeasuredRate == 0 || l.isMeterFilling() {
		return
	}
	d := &l.settlement.demand
	permittedRate := tolerance * float64(status.TargetRate) * max(1, float64(d.chargedRate)/float64(status.MeasuredRate))
	// After a larger cut of permittedRate, the ceilings would expire before the players had echoed the lower ones.
	permittedRate = max(permittedRate, 0.85*float64(d.chargedRate))
	if l.adoptedAt > l.meter.checkpoint-ratePeriod {
		// Without meters, the measured rate counts a session twice while it changes its edge.
		permittedRate = max(permittedRate, tolerance*float64(d.chargedRate))
	}
	if share := permittedRate / float64(max(1, d.rates[spending.PeriodCeiling])); share < 2 {
		for index := range l.settlement.grantRequests {
			r := &l.settlement.grantRequests[index]
			r.maxRate = money.Rate(r.request.DemandRates[spending.PeriodCeiling]).Scale(share)
		}
	}
}
