package ledger

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/pacing"
)

// pacingMargin absorbs the errors of a window's last seconds, as a duration at the current spend rate. Without it an
// error of 0.1 s lets all directives expire just before the window's end.
const pacingMargin = 2 * clock.Second / 5

// pace updates the spend price from the settlement.
func (l *leadership) pace(state *State, now clock.Millis) {
	terms, s, current := state.terms, &l.settlement, state.history.GetCurrent()
	budget := &s.budgets[0]
	input := pacing.Input{
		Now: now, Topology: terms.Topology, From: max(l.meter.checkpoint, terms.Topology.Windows.StartOf(budget.window)),
		Until: budget.until, MeasuredRate: l.meter.measureRate(), MeasuredFrom: l.meter.checkpoint - ratePeriod,
		MeasuredUntil: l.meter.checkpoint,
	}
	// finalRate is the allowance that must be affordable in the window's last seconds.
	var finalRate money.Rate
	for _, a := range state.accounts {
		request := l.findFreshRequest(a.edge, now)
		if request == nil {
			finalRate += a.getTotal().RateAt(budget.until - 1)
			continue
		}
		finalRate += money.Rate(request.DemandRate).Scale(demandMargin)
		input.ViewerCount += float64(request.ViewerCount)
		input.ViewersPerSecond += request.ViewersPerSecond
	}
	// The last directives of a window are paid for at their ceilings, and their refund comes too late to be spent.
	finalLength := checkpointDelay + minRenewalMargin + terms.MinHold + escrow.Guard
	unspendable := s.backlog + finalRate.FractionalCostOver(terms.RetryReserve+escrow.MinBurst+pacingMargin) +
		max(0, finalRate-input.MeasuredRate).FractionalCostOver(finalLength)
	_, target := current.GetCap(budget.window)
	input.Remaining = min(money.Fractional(target), budget.limit-unspendable) - s.spent
	input.FinalLength = checkpointDelay + renewalMargin + terms.Hold
	l.pacer.Update(input)
}

// limitUnpacedDemand makes the allowances pace the spend while most viewers have no shard that follows the price.
// Otherwise they would spend the window's money early and then fall to the lowest rung.
func (l *leadership) limitUnpacedDemand() {
	// tolerance leaves steady viewers alone, since an edge without a shard cannot raise a ceiling again.
	const tolerance = 1.1
	status := l.pacer.GetStatus()
	if 2*status.BidViewerCount >= status.ViewerCount || status.MeasuredRate == 0 {
		return
	}
	var demand, held float64
	for _, a := range l.settlement.applicants {
		demand, held = demand+float64(a.demand), held+float64(a.request.Commitment.GetRate())
	}
	permitted := tolerance * float64(status.TargetRate) * max(1, held/float64(status.MeasuredRate))
	if demand > 0 && permitted < 2*demand {
		for index := range l.settlement.applicants {
			a := &l.settlement.applicants[index]
			a.maxRate = a.demand.Scale(permitted / demand)
		}
	}
}
