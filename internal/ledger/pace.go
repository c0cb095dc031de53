package ledger

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/pacing"
)

const (
	// pacingMargin absorbs the errors of a window's last seconds, as a duration at the current spend rate. Without it an
	// error of 0.1 s lets all directives expire just before the window's end.
	pacingMargin = clock.Second / 5
	// singleViewerMargin is added for the noise of a small audience, divided by the square root of the viewer count.
	singleViewerMargin = 2 * clock.Second
	// throttledDemandFactor is the ratio of requested to granted ceilings above which the wallets set the spend.
	throttledDemandFactor = 1.05
	// silenceFactor is how much longer a PoP is expected to stay silent, as a multiple of its silence so far.
	silenceFactor = 4
	// finalPartDivisor is the part of a window in which the pacing plans for such a silence. An earlier one usually ends
	// in time, and its refund then raises the bitrate by more than it had to fall.
	finalPartDivisor = 3
	// viewerCountTolerance is the ratio of the shards' audience to that of the edges that sampling errors can explain.
	viewerCountTolerance = 1.1
)

// isMeterFilling reports whether the period of the measured spend rate starts before this leadership.
func (l *leadership) isMeterFilling() bool { return l.meter.checkpoint-ratePeriod < l.startedAt }

// pace updates the spend price from the settlement.
func (l *leadership) pace(state *State, now clock.Millis) {
	terms, s, current := state.terms, &l.settlement, state.history.GetCurrent()
	budget := &s.budgets[0]
	input := pacing.Input{
		Now: now, Topology: terms.Topology, From: max(l.meter.checkpoint, terms.Topology.Windows.StartOf(budget.window)),
		Until: budget.until, MeasuredRate: l.meter.measureRate(), MeasuredFrom: l.meter.checkpoint - ratePeriod,
		MeasuredUntil: l.meter.checkpoint, FinalLength: checkpointDelay + renewalMargin + terms.Hold,
	}
	var demand, held money.Rate
	for _, a := range state.accounts {
		if request := l.findFreshRequest(a.edge, now); request != nil {
			demand, held = demand+money.Rate(request.DemandRate), held+money.Rate(request.Commitment.GetRate())
			input.ViewerCount += float64(request.ViewerCount)
			input.ViewersPerSecond += request.ViewersPerSecond
		}
	}
	input.IsThrottled = demand > held.Scale(throttledDemandFactor)
	if input.IsMeterFilling = l.isMeterFilling(); input.IsMeterFilling {
		input.MeasuredRate = held
	}
	_, target := current.GetCap(budget.window)
	input.Remaining = min(money.Fractional(target), budget.limit-l.computeUnspendable(state, now, input.MeasuredRate, input.ViewerCount)) -
		s.spent - l.forecastUnrefunded(state, now)
	l.pacer.Update(input)
}

// forecastUnrefunded returns the future liability of silent edges that silent PoPs are expected to keep from being
// refunded. Pacing that ignored it would lower the bitrate ever faster, down to the lowest rung at the window's end.
func (l *leadership) forecastUnrefunded(state *State, now clock.Millis) (total money.Fractional) {
	from, end := l.settlement.budgets[0].from, l.settlement.budgets[0].until
	// If the shards count more viewers than the other edges, silent edges still follow the level. A lower one would
	// only waste their allowances.
	status := l.pacer.GetStatus()
	if status.BidViewerCount > viewerCountTolerance*status.ViewerCount || end-from > state.terms.Topology.Windows.Length/finalPartDivisor {
		return 0
	}
	for _, a := range state.accounts {
		if l.findFreshRequest(a.edge, now) == nil {
			unrefunded := a.getTotal().Min(escrow.NewConstant(l.meter.findUnmeteredLimit(a.edge)))
			total += unrefunded.Integrate(from, min(end, from+silenceFactor*l.meter.measureSilence(a.edge)))
		}
	}
	return total
}

// computeUnspendable returns the money that must be left at the window's end if the spend goes on at measuredRate. The
// last directives are paid for at their ceilings, and their refund comes too late to be spent.
func (l *leadership) computeUnspendable(state *State, now clock.Millis, measuredRate money.Rate, viewerCount float64) money.Fractional {
	terms, end := state.terms, l.settlement.budgets[0].until
	var unspendable money.Fractional
	var demand, floorDemand, silentRate money.Rate
	for _, a := range state.accounts {
		var rate money.Rate
		if request := l.findFreshRequest(a.edge, now); request != nil {
			rate = min(computeDemand(request), money.Rate(request.Commitment.GetRate()).Scale(heldMargin))
			demand, floorDemand = demand+rate, floorDemand+money.Rate(request.DemandFloorRate)
		} else {
			rate = a.getTotal().RateAt(end - 1)
			silentRate += rate
		}
		unspendable += terms.ComputeBucketDepth(end-terms.Lifetime, rate)
	}
	unspendable += l.backlogs.forecastBacklog(terms, now, end, l.settlement.backlog, demand+silentRate)
	// The times are relative to the checkpoint of the last round that must afford a whole directive.
	holdUntil := checkpointDelay + minRenewalMargin + terms.MinHold + escrow.Guard
	envelope := terms.BuildEnvelope(demand, min(demand, spareSeats.computeRate(floorDemand, 0, 0)), holdUntil)
	excess := envelope.Combine(noSpend, func(rate, _ money.Rate) money.Rate { return max(0, rate+silentRate-measuredRate) })
	margin := pacingMargin + clock.Millis(float64(singleViewerMargin)/math.Sqrt(max(1, viewerCount)))
	return unspendable + excess.Integrate(0, holdUntil+terms.Lifetime-terms.Hold) +
		(demand + silentRate).FractionalCostOver(terms.RetryReserve+margin)
}

// limitUnpacedDemand makes the allowances pace the spend while most viewers have no shard that follows the price.
// Otherwise they would spend the window's money early and then fall to the lowest rung.
func (l *leadership) limitUnpacedDemand() {
	// tolerance leaves steady viewers alone, since an edge without a shard cannot raise a ceiling again.
	const tolerance = 1.1
	status := l.pacer.GetStatus()
	// A new leader has not heard the shards' bids yet, and cannot measure the spend rate.
	if 2*status.BidViewerCount >= status.ViewerCount || status.MeasuredRate == 0 || l.isMeterFilling() {
		return
	}
	// The silent sessions are left out. Those that have changed edge would count twice, and no limit can lower them.
	var demand, held float64
	for _, a := range l.settlement.applicants {
		demand += demandMargin * float64(a.request.DemandRate)
		held += float64(min(a.request.DemandRate, a.request.Commitment.GetRate()))
	}
	permitted := tolerance * float64(status.TargetRate) * max(1, held/float64(status.MeasuredRate))
	if demand > 0 && permitted < 2*demand {
		for index := range l.settlement.applicants {
			a := &l.settlement.applicants[index]
			requested := money.Rate(a.request.DemandRate).Scale(demandMargin)
			a.maxRate = requested.Scale(permitted/demand) + a.demand - requested
		}
	}
}
