package ledger

import (
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// renewalMargin is how long an edge can extend its grants at the full rate without a further allowance.
	renewalMargin = 5 * clock.Second / 2
	// minRenewalMargin lasts until the next round's allowance arrives.
	minRenewalMargin = 3 * clock.Second / 2
	// maxAllowanceLength is the longest time from a round to the floor of its allowances.
	maxAllowanceLength = spending.MaxOutageLength + clock.Minute
	// shortOutageLength covers the restart of all ledgers, and the ceiling of the last grant.
	shortOutageLength = 45 * clock.Second
	// burstFactor is the allowance, as a multiple of the demand, whose unused part pays for the arrivals of an incident.
	burstFactor = 1.02
)

// span is how long a tier's rate lasts.
type span int

const (
	// The spans up to spanReduced let an edge issue grants with such a step until the next round.
	spanShortCeiling span = iota
	spanCeiling
	spanGateCeiling
	spanReduced
	spanShortOutage
	spanOutage
	// spanCommitment adds the floors of the waiting joiners to the grants that the edge has issued.
	spanCommitment
	// The remaining spans are indefinite.
	spanFloor
	spanSpareFloor
	spanLasting
)

// tier is one priority of an allowance.
type tier struct {
	span span
	// The rate is demandFactor x the edge's demand for the span + evenFactor x the cap's mean rate per edge.
	demandFactor, evenFactor float64
	// freeShare is the most of a window's free money that the tier takes.
	freeShare float64
	// isReserve marks a tier for growth or an outage, which only an edge that is likely to keep running gets.
	isReserve bool
}

// tiers is in descending order of priority. An unused allowance is refunded as the meter passes, so the generous tiers
// cost nothing unless the edge or the ledger is unreachable.
var tiers = []tier{
	// Admission: the floors of all sessions and waiting joiners, and some for joins and for moves to premium paths.
	{span: spanFloor, demandFactor: 1, freeShare: 1},
	{span: spanSpareFloor, demandFactor: 1, freeShare: 0.5},
	{span: spanCommitment, demandFactor: 1, freeShare: 0.9},
	// The requested grants.
	{span: spanShortCeiling, demandFactor: 1, freeShare: 1},
	{span: spanCeiling, demandFactor: burstFactor, freeShare: 0.5},
	{span: spanGateCeiling, demandFactor: 1.02, freeShare: 0.8},
	{span: spanReduced, demandFactor: 1.02, freeShare: 0.9},
	// Floors for a surge or an evacuation to premium paths, and room for raises without a round trip.
	{span: spanLasting, freeShare: 0.5, isReserve: true},
	{span: spanCeiling, demandFactor: 2, evenFactor: 0.25, freeShare: 0.035},
	// The requested ceilings while the ledger is unreachable. Most outages are short. If the money does not last for a long
	// one, two tiers divide it more evenly over time than one. What stays free lets the next round renew the grants.
	{span: spanShortOutage, demandFactor: 1, freeShare: 0.9, isReserve: true},
	{span: spanOutage, demandFactor: 0.85, freeShare: 0.95, isReserve: true},
	{span: spanOutage, demandFactor: 1, freeShare: 0.95, isReserve: true},
	// A further reserve for ceilings, if money is left. It fills the token buckets of a whole audience that joins at once.
	{span: spanCeiling, demandFactor: 1, evenFactor: 2, freeShare: 0.2, isReserve: true},
}

// findAllowanceLength returns the time from a round's start to the floor of its allowances.
func findAllowanceLength(model *spending.CostModel) clock.Millis {
	return model.OutageLength + model.PeriodLengths[spending.PeriodCeiling] + 2*spending.Guard
}

// buildTarget returns what r would get of t if money were unlimited.
func (t tier) buildTarget(model *spending.CostModel, now clock.Millis, r *grantRequest, evenRate money.Rate) spending.Schedule {
	if r.request.IsFinal || t.isReserve && !r.getsReserves || t.evenFactor > 0 && !r.getsEvenShare {
		return noSpend
	}
	buildConstant := func(period int) spending.Schedule {
		rate := money.Rate(r.request.DemandRates[period]).Scale(t.demandFactor) + evenRate.Scale(t.evenFactor)
		if period == spending.PeriodFloor {
			return spending.NewConstant(rate)
		}
		windowEnd := model.Topology.Windows.StartOf(model.Topology.Windows.WindowAt(now) + 1)
		return spending.NewConstant(min(rate, r.maxRate)).SwitchAt(windowEnd, spending.NewConstant(rate))
	}
	target := buildConstant(spending.PeriodCeiling)
	expiring := spending.DecodeSchedule(r.request.Expiring)
	renewedAt := now + spending.Guard + renewalMargin
	until := renewedAt + model.PeriodLengths[spending.PeriodCeiling]
	switch t.span {
	case spanShortCeiling:
		// An edge cannot shorten the ceilings that it has issued.
		issued := spending.DecodeSchedule(r.request.Commitment).Subtract(expiring).Scale(burstFactor).Min(target)
		target = target.SwitchAt(now+spending.Guard+minRenewalMargin+model.MinCeilingLifetime, issued)
	case spanGateCeiling, spanReduced:
		for period := spending.PeriodGateCeiling; period <= int(t.span-spanCeiling); period++ {
			target = target.SwitchAt(until, buildConstant(period))
			until = renewedAt + model.PeriodLengths[period]
		}
	case spanShortOutage, spanOutage:
		// Other sessions become idle as fast as the present ones run out.
		expiring = expiring.Min(noSpend).Add(spending.NewConstant(max(0, expiring.RateAt(now)) + r.spareRate))
		until = now + findAllowanceLength(model) - spending.Guard
		if t.span == spanShortOutage {
			until = now + shortOutageLength
		}
	case spanCommitment:
		commitment := spending.DecodeSchedule(r.request.Commitment)
		waitingRate := buildConstant(spending.PeriodFloor).FinalRate() - commitment.FinalRate()
		if waitingRate <= 0 {
			return noSpend
		}
		// tokens pays for the first fill of the waiting joiners' token buckets. It ends at renewedAt, too early to pay for a
		// ceiling.
		tokens := spending.NewConstant(waitingRate*money.Rate(model.BucketDepth/clock.Second)).SwitchAt(renewedAt, noSpend)
		arrivals := spending.NewConstant(money.Rate(r.request.ArrivalRate)).Min(commitment.Subtract(spending.NewConstant(commitment.FinalRate())))
		return commitment.Add(tokens).Add(arrivals)
	case spanLasting:
		return spending.NewConstant(money.Rate(min(r.request.LastingRate, 3*r.request.DemandRates[spending.PeriodFloor])) + r.spareRate)
	case spanSpareFloor:
		return buildConstant(spending.PeriodFloor).Add(expiring.Max(noSpend)).Add(spending.NewConstant(r.spareRate))
	case spanFloor:
		return buildConstant(spending.PeriodFloor).Add(expiring.Max(noSpend))
	}
	return target.Add(expiring).Max(noSpend).SwitchAt(until, noSpend)
}
