package ledger

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/pacing"
)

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
	finalLength := terms.Hold + escrow.Guard + clock.Second + checkpointDelay
	unspendable := s.backlog + finalRate.FractionalCostOver(terms.RetryReserve+escrow.MinBurst) +
		max(0, finalRate-input.MeasuredRate).FractionalCostOver(finalLength)
	_, target := current.GetCap(budget.window)
	input.Remaining = min(money.Fractional(target), budget.limit-unspendable) - s.spent
	input.FinalLength = finalLength
	l.pacer.Update(input)
}
