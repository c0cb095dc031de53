package spendlimit

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// adoptionCreditLength is how long an edge relies on the issuer's floor reservation for an adopted session. It is longer
// than the ledger needs to raise the edge's allowance, and shorter than the issuer keeps the reservation.
const adoptionCreditLength = 8 * clock.Second

// adoptionLog sums the grants that an edge has taken over from its peers.
type adoptionLog struct {
	recentRates recentSums[periodRates]
	unextended  [spending.PeriodFloor]unextendedGrants
}

// unextendedGrants are the grants that an edge has adopted since it could last extend any to the end of a period. Their
// charges count for the whole period, but they cost nothing after their credits end, which is at from or later.
type unextendedGrants struct {
	rate money.Rate
	from clock.Millis
}

// findLimit returns the highest sum of charges that fits available until until.
func (u *unextendedGrants) findLimit(available spending.Schedule, now, until clock.Millis) money.Rate {
	lowestRate, _ := available.FindRange(now-spending.Guard, until)
	creditedRate, _ := available.FindRange(now-spending.Guard, min(until, u.from))
	return min(creditedRate, lowestRate+u.rate)
}

// addUnextended follows the adoption of grant, which costs rates.
func (l *SpendLimiter) addUnextended(grant player.Grant, rates periodRates) {
	// The credit for an adopted grant is rounded down to a step of the expiry wheel, so it can end fineStepSeconds early.
	from := grant.CeilingUntil - fineStepSeconds*clock.Second
	for period := range spending.PeriodFloor {
		if u := &l.adoptions.unextended[period]; l.totals.rates[period] > l.periods[period].rate {
			u.rate += rates[period] - rates[spending.PeriodFloor]
			l.periods[period].boundRate += rates[period] - rates[spending.PeriodFloor]
			u.from = min(cmp.Or(u.from, from), from)
		}
		from = grant.ReducedUntil - coarseStepSeconds*clock.Second
	}
}

func (a *adoptionLog) getRecentRate(period int) money.Rate {
	return a.recentRates.current[period] + a.recentRates.previous[period]
}

// addRecentRates raises the limits by what the issuer has reserved for the session of c, and this edge has not.
func (l *SpendLimiter) addRecentRates(c *SessionCharge, paidRates periodRates) {
	for period, rate := range paidRates {
		l.adoptions.recentRates.current[period] += max(0, rate-c.rates[period])
		l.periods[period].boundRate += max(0, paidRates[spending.PeriodFloor]-c.rates[period])
	}
}

func (l *SpendLimiter) isForeign(report *player.Report) bool {
	return report.Held.Kbps != 0 && report.Issuer != l.clockID
}

// hasAdopted reports whether the foreign grant is the one that c has last adopted. CeilingUntil is 0 for all grants from
// an unknown clock, so it does not identify them.
func (c *SessionCharge) hasAdopted(grant player.Grant) bool {
	if grant.CeilingUntil == 0 {
		return c.flags&holdsAdoptedGrant != 0
	}
	return clock.Stamp(grant.CeilingUntil) == c.adoptedCeilingUntil
}

// findPaidFloor returns the PoP and the floor for which the issuer of a grant on pop has at least paid. The player of report may
// have left the priced path, unless it is a module on a premium one.
func (l *SpendLimiter) findPaidFloor(report *player.Report, pop topology.PopID, coversManifest bool) (topology.PopID, money.Rate) {
	if report.Kind == player.Module && l.model.Topology.Pops[pop].Premium {
		return pop, l.model.ComputeFloorRate(report, pop, coversManifest)
	}
	return l.model.CheapestPop, l.model.ComputeLowestFloorRate(report, coversManifest)
}

// adopt charges c the grant that report echoes, on pop, and credits what the issuer has paid for it.
func (l *SpendLimiter) adopt(now clock.Millis, c *SessionCharge, report *player.Report, pop topology.PopID) {
	grant := report.Held
	grant.CoversManifest = l.observePathways(c, report)
	latest := now + l.model.PeriodLengths[spending.PeriodReduced]
	grant.CeilingUntil = min(max(grant.CeilingUntil, now-spending.Guard), latest)
	grant.ReducedUntil = min(max(grant.ReducedUntil, grant.CeilingUntil), latest)
	// A delayed report may echo a grant that its issuer has replaced, and no longer pays for.
	if !l.isForeign(report) || c.kbps != 0 && report.HeldIssuedAt <= c.issuedAt.Expand(now) {
		grant.CeilingUntil = now - spending.Guard
		grant.ReducedUntil = now - spending.Guard
	}
	c.adoptedPop = pop
	paidPop, floorRate := l.findPaidFloor(report, pop, report.Held.CoversManifest)
	rung := l.model.Topology.Channels[report.Channel].Ladder.FindRung(grant.Kbps)
	ceilingRate := l.model.ComputeRungRate(report, paidPop, rung, floorRate)
	reducedRate := l.model.ComputeRungRate(report, paidPop, rung-1, floorRate)
	paidRates := l.assignRates(now, grant, ceilingRate, reducedRate, floorRate)
	l.startTransfer(now, c, report)
	if !c.isEmpty() {
		// The issuer may have adopted this edge's grant, so that stays charged until it ends.
		l.detachCeilings(now, c)
		c.flags |= isShared
	} else {
		l.totals.unfundedAdoptedRate += floorRate
	}
	if c.issuer != 0 && c.adoptedIdleUntil.Expand(now) > now {
		l.addRecentRates(c, paidRates)
	}
	l.totals.addCredit(ceilingRate-reducedRate, grant.CeilingUntil)
	l.totals.addCredit(reducedRate-floorRate, grant.ReducedUntil)
	if reduced := &l.periods[spending.PeriodReduced]; grant.ReducedUntil > reduced.until {
		// The adopted grant outlasts PeriodReduced. Lengthen the period, with a limit of 0, so that no other grant is
		// extended that far before the next refresh has checked the allowance.
		*reduced = periodLimit{until: grant.ReducedUntil, boundRate: reduced.boundRate}
	}
	l.setCharge(now, c, pop, c.rates.max(l.computeRates(now, report, pop, grant)))
	l.addUnextended(grant, paidRates)
	l.totals.setBorrowed(c, c.flags&transfersFloor != 0 && c.adoptedIdleUntil.Expand(now) > now)
	c.adoptedAt = clock.Stamp(now)
	c.flags |= awaitsFunding
	c.setGrant(max(report.HeldIssuedAt, now-spending.Guard), pop, grant)
	c.adoptedCeilingUntil = clock.Stamp(cmp.Or(report.Held.CeilingUntil, now-clock.Hour))
	c.flags |= holdsAdoptedGrant
	c.flags &^= isIssued | isMoving
}
