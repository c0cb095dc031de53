package ledger

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
)

const (
	// renewalMargin is how long an edge can extend its directives at the full rate without a further grant.
	renewalMargin = 5 * clock.Second / 2
	// minRenewalMargin lasts until the next round's grant arrives.
	minRenewalMargin = 3 * clock.Second / 2
	// maxOutage is how long an allowance sustains the current quality without the ledger, if the money lasts.
	maxOutage = 330 * clock.Second
	// maxAllowanceLength is the longest time from a grant to its floor.
	maxAllowanceLength = maxOutage + clock.Minute
	// heldMargin and demandMargin leave room for fluctuations between two rounds.
	heldMargin   = 1.005
	demandMargin = heldMargin / escrow.ThrottleShare
)

// span is how long a tier's rate lasts.
type span int

const (
	// spanShortHold and spanHold let an edge issue directives with that hold until the next grant.
	spanShortHold span = iota
	spanHold
	spanOutage
	// spanFloor is indefinite.
	spanFloor
)

// tier is one priority of an allowance.
type tier struct {
	span span
	// The rate is demandFactor x the edge's demand (for spanFloor, its floor demand) + evenFactor x the cap's mean rate
	// per edge.
	demandFactor, evenFactor float64
	// The rate is at least expectedFactor x the demand that the edge expects after a handover.
	expectedFactor float64
	// freeShare is the most of a window's free money that the tier takes.
	freeShare float64
	// isReserve marks a tier for growth or an outage, which a stopping edge does not get.
	isReserve bool
}

// spareSeats is the most seats that an edge gets: for a surge, a sibling's sessions, or an escape to premium paths.
var spareSeats = tier{span: spanFloor, demandFactor: 3, evenFactor: 0.05, expectedFactor: 1.1, freeShare: 0.5, isReserve: true}

// tiers is in descending order of priority. An unused allowance is refunded as the meter passes, so the generous tiers
// cost nothing unless the edge or the ledger is unreachable.
var tiers = []tier{
	// The seats of all sessions, and some for joins and for an escape to premium paths.
	{span: spanFloor, demandFactor: 1, freeShare: 1},
	{span: spanFloor, demandFactor: 1.35, freeShare: 0.5},
	// The requested ceilings.
	{span: spanShortHold, demandFactor: 1, freeShare: 1},
	{span: spanHold, demandFactor: 1, freeShare: 0.5},
	// The sessions that a sibling is about to hand over.
	{span: spanFloor, expectedFactor: 1.1, freeShare: 0.5},
	{span: spanHold, expectedFactor: 1.1, freeShare: 0.5},
	spareSeats,
	// Room for raises, moves and adoptions without a round trip.
	{span: spanHold, demandFactor: 2, evenFactor: 0.25, freeShare: 0.04},
	// The requested ceilings while the ledger is unreachable. What stays free lets the next round renew the hold.
	{span: spanOutage, demandFactor: 1.05, freeShare: 0.98, isReserve: true},
	// More room, where money is left. An idle edge can then adopt a whole audience.
	{span: spanHold, demandFactor: 2, evenFactor: 2, freeShare: 0.5, isReserve: true},
}

func (t tier) computeRate(demand, expected, evenRate money.Rate) money.Rate {
	return max(demand.Scale(t.demandFactor)+evenRate.Scale(t.evenFactor), expected.Scale(t.expectedFactor))
}

// findOutageLength returns maxOutage, or less for budget windows that are so short that it would span many.
func findOutageLength(terms *escrow.Terms) clock.Millis {
	return min(maxOutage, 4*terms.Topology.Windows.Length)
}

// findAllowanceLength returns the time from a round's start to the floor of its allowances.
func findAllowanceLength(terms *escrow.Terms) clock.Millis {
	return findOutageLength(terms) + terms.Lifetime + 2*escrow.Guard
}

// applicant is an edge that has acknowledged its allowance and gets a new one in this round.
type applicant struct {
	request *message.AllowanceRequest
	grant   *message.Grant
	// demand is the rate that the edge should be able to extend.
	demand money.Rate
	// maxRate limits all tiers but the floor.
	maxRate money.Rate
	// liability is the account's liability after the acknowledgement. minLiability is what it would be after also
	// acknowledging the lowest possible allowance, prepaid.
	liability, minLiability, prepaid escrow.Schedule
	// held is the acknowledged allowance.
	held escrow.Schedule
}

// computeDemand returns the limit at which the edge of request neither throttles nor stops extending directives. The
// held rate exceeds the requested one by the sessions that are silent or have not echoed a lower ceiling.
func computeDemand(request *message.AllowanceRequest) money.Rate {
	return max(money.Rate(request.DemandRate).Scale(demandMargin), money.Rate(request.Commitment.GetRate()).Scale(heldMargin))
}

// buildTarget returns what a would get of t if money were unlimited.
func (a *applicant) buildTarget(terms *escrow.Terms, now clock.Millis, t tier, evenRate money.Rate) escrow.Schedule {
	if t.isReserve && a.request.IsStopping {
		return noSpend
	}
	floor, expectedFloor := money.Rate(a.request.DemandFloorRate), money.Rate(a.request.ExpectedFloorRate)
	holdUntil := now + escrow.Guard
	switch t.span {
	case spanShortHold:
		holdUntil += minRenewalMargin + terms.MinHold
	case spanHold:
		holdUntil += renewalMargin + terms.Hold
	case spanOutage:
		holdUntil += findOutageLength(terms) + terms.Hold
	case spanFloor:
		return escrow.NewConstant(t.computeRate(floor, expectedFloor, evenRate))
	}
	rate := min(a.maxRate, t.computeRate(a.demand, money.Rate(a.request.ExpectedRate), evenRate))
	envelope := terms.BuildEnvelope(rate, min(rate, spareSeats.computeRate(floor, expectedFloor, evenRate)), holdUntil)
	return envelope.SwitchAt(holdUntil+terms.Lifetime-terms.Hold, noSpend)
}

// allocate sets the schedule of each applicant's grant. fixed is the liabilities of all other accounts.
//
// The first pass divides the money as if the applicants had already given up their allowances, which is what makes
// an allowance shrink. The second pass grants as much of that as fits beside the allowances that they still hold.
func allocate(terms *escrow.Terms, now clock.Millis, budgets []windowBudget, applicants []applicant, fixed []escrow.Schedule) {
	ideal, actual := allocation{budgets: budgets, fixed: fixed}, allocation{budgets: budgets, fixed: fixed}
	for _, a := range applicants {
		ideal.reserved, actual.reserved = append(ideal.reserved, a.minLiability), append(actual.reserved, a.liability)
		ideal.grants = append(ideal.grants, a.prepaid)
	}
	actual.grants = slices.Clone(ideal.grants)
	// An edge cannot refuse an adopted session, so its liability can outgrow its allowance without any free money.
	// Granting that excess would let the edge give it to new sessions.
	growthLimit := actual.buildGrowthLimit()
	evenRate := budgets[0].limit.RateOver(terms.Topology.Windows.Length) / money.Rate(max(1, len(applicants)))
	targets := make([]escrow.Schedule, len(applicants))
	for _, t := range tiers {
		for index := range applicants {
			targets[index] = applicants[index].buildTarget(terms, now, t, evenRate)
		}
		ideal.fill(targets, t.freeShare)
		actual.fill(ideal.grants, 1)
	}
	for index, a := range applicants {
		a.grant.Schedule = actual.grants[index].Min(a.held.Max(growthLimit)).DropBefore(budgets[0].from).Encode()
	}
}
