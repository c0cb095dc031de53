package spendlimit

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// AuthorizeOverhead charges kbps of manifests and response headers on pop, and returns the time until which
// that is paid for, or 0. The charge runs out by itself. As an arrival does, it may use the room that raises leave.
func (l *SpendLimiter) AuthorizeOverhead(now clock.Millis, channel topology.ChannelID, pop topology.PopID, kbps uint16) (until clock.Millis) {
	l.refreshIfDue(now)
	t := l.model.Topology
	rate := t.Pops[pop].Price.RateAt(int64(math.Ceil(float64(kbps) * (1 + t.Channels[channel].Encoding.OverheadRatio))))
	period := spending.PeriodCeiling
	for ; period <= spending.PeriodGateCeiling && l.totals.rates[period]+rate <= l.periods[period].rate; period++ {
		until = l.periods[period].until
	}
	for ; period <= spending.PeriodGateCeiling; period++ {
		l.arrivals.current.refusedRates[period] += rate
	}
	if l.isClosed || until < now+l.model.ReportInterval {
		return 0
	}
	l.totals.expiring.addCharge(rate, until)
	l.totals.pops[pop].charged += rate.FractionalCostOver(until - now)
	for period := range spending.PeriodFloor {
		limit := &l.periods[period]
		limit.raiseRate -= rate
		limit.rate -= rate
		limit.boundRate -= rate
	}
	l.periods[spending.PeriodFloor].boundRate -= rate
	return until
}
