package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// fractionUnit is the fixed-point 1 of a schedule whose rates are fractions.
const fractionUnit = 1 << 30

// allocate sets the schedules of each request's grant. fixed is the liabilities of all other accounts, and
// unreachableFloorRate the floors of the unreachable edges among them.
//
// The ideal allocation divides the money as if the edges had already given up their allowances and cut their sessions, which is what makes an
// allowance shrink. The actual one grants as much of that as fits beside the allowances that they still hold.
func allocate(model *spending.CostModel, now clock.Millis, budgets []windowBudget, requests []grantRequest, fixed []spending.Schedule, unreachableFloorRate money.Rate) {
	ideal := allocation{budgets: slices.Clone(budgets)}
	for index := range budgets {
		ideal.budgets[index].spent = budgets[index].computeCommitted(fixed)
	}
	actual := ideal
	var floorRate money.Rate
	for _, r := range requests {
		floorRate += r.minLiability.FinalRate()
		ideal.reserved = append(ideal.reserved, r.minLiability)
		actual.reserved = append(actual.reserved, r.liability)
		ideal.grants = append(ideal.grants, noSpend)
	}
	actual.grants = slices.Clone(ideal.grants)
	// An edge cannot refuse an adopted session, so its liability can outgrow its allowance without any free money.
	// Granting that excess would let the edge give it to new sessions.
	growthLimit := actual.buildGrowthLimit()
	evenRate := budgets[0].limit.RateOver(model.Topology.Windows.Length) / money.Rate(max(1, len(requests)))
	targets := make([]spending.Schedule, len(requests))
	for _, t := range tiers {
		for index := range requests {
			targets[index] = t.buildTarget(model, now, &requests[index], evenRate)
			if t.isReserve {
				targets[index] = targets[index].Min(growthLimit)
			}
		}
		// If every edge dies with its allowance, the successors need spare floors. In the current window, refunds pay for those.
		var keptRate money.Rate
		switch t.span {
		case spanShortOutage, spanOutage:
			keptRate = floorRate.Scale(spareFloorShare)
		case spanLasting:
			// The floors of unreachable edges count as this reserve, so that successive edge failures do not use up all floors.
			keptRate = unreachableFloorRate
		}
		ideal.fill(targets, t.freeShare, keptRate)
		actual.fill(ideal.grants, 1, 0)
	}
	for index, r := range requests {
		schedule := actual.grants[index].Min(r.held.Max(growthLimit)).DropBefore(budgets[0].from)
		r.grant.Schedule = schedule.Encode()
		r.grant.Lasting = r.computeLasting(schedule).Encode()
		// An edge adds no manifest beyond its floors' allowance, and a higher limit would stay reserved after its death.
		r.grant.ManifestLimit = int64(min(r.manifestLimit, max(money.Rate(r.request.ManifestRate), schedule.FinalRate())))
		r.grant.ManifestRate = new(max(r.grant.ManifestLimit, int64(r.heldManifestLimit)))
	}
}

// computeLasting returns Grant.Lasting for a grant of schedule.
func (r *grantRequest) computeLasting(schedule spending.Schedule) spending.Schedule {
	limit := max(r.lastingLimit, schedule.FinalRate(), money.Rate(max(r.request.LastingLimit, r.request.LastingRate)))
	_, peakRate := r.liability.Max(schedule).Subtract(spending.DecodeSchedule(r.request.Credits)).FindRange(clock.Millis(r.request.SentAtMs), spending.Forever)
	return spending.NewConstant(limit).Add(spending.DecodeSchedule(r.request.Expiring).Max(noSpend)).Min(spending.NewConstant(peakRate))
}

// allocation raises the accounts' grants toward successive targets while every window stays within its cap.
type allocation struct {
	budgets []windowBudget
	// reserved is the liability of each account including its grant.
	reserved, grants []spending.Schedule
}

// fill raises grants toward targets. Within each window, all get the same fraction of what they lack, and together
// take at most share of the window's free money. Later windows keep keptRate free.
func (a *allocation) fill(targets []spending.Schedule, share float64, keptRate money.Rate) {
	shortfalls := make([]spending.Schedule, len(targets))
	for index, target := range targets {
		shortfalls[index] = target.Subtract(a.reserved[index])
	}
	fractions := a.buildSchedule(func(budget *windowBudget, free money.Fractional) money.Rate {
		if budget.window > a.budgets[0].window {
			free -= budget.sumCosts(spending.NewConstant(keptRate))
		}
		cost := budget.sumCosts(shortfalls...)
		if cost == 0 {
			return fractionUnit
		}
		return money.Rate(min(max(share*float64(free/cost), 0), 1) * fractionUnit)
	})
	for index, target := range targets {
		a.reserved[index] = a.reserved[index].Add(shortfalls[index].Combine(fractions, scaleByFraction))
		a.grants[index] = a.grants[index].Max(target.Min(a.reserved[index]))
	}
}

func scaleByFraction(rate, fraction money.Rate) money.Rate {
	return rate.Scale(float64(fraction) / fractionUnit)
}

// buildGrowthLimit returns a schedule that is 0 in the windows whose liabilities exceed the cap, and unlimited in the
// others.
func (a *allocation) buildGrowthLimit() spending.Schedule {
	return a.buildSchedule(func(budget *windowBudget, free money.Fractional) money.Rate {
		if free < -budget.limit*roundingMargin {
			return 0
		}
		return math.MaxInt64
	})
}

// buildSchedule returns a schedule with one step for each window. The last one has no end.
func (a *allocation) buildSchedule(computeRate func(budget *windowBudget, free money.Fractional) money.Rate) (schedule spending.Schedule) {
	for index := range a.budgets {
		budget := &a.budgets[index]
		free := budget.limit*(1-roundingMargin) - budget.computeCommitted(a.reserved)
		schedule = schedule.AppendStep(budget.until, computeRate(budget, free))
	}
	schedule[len(schedule)-1].End = spending.Forever
	return schedule
}
