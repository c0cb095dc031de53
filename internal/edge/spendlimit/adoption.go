package spendlimit

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// adoptionCreditLength is how long an edge counts on the issuer's floor reservation for an adopted session. The ledger
// needs less to raise the edge's allowance, and the issuer keeps the reservation for longer.
const adoptionCreditLength = 8 * clock.Second

// adoptionLog sums the floors that an edge has taken over from its peers.
type adoptionLog struct {
	recentRates recentSums[money.Rate]
	// transfers has the floors of the sessions that have since taken a grant of this edge.
	transfers  []transfer
	unextended [spending.PeriodFloor]unextendedGrants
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

type transfer struct {
	issuer    player.ClockID
	floorRate money.Rate
	changedAt clock.Millis
}

func (a *adoptionLog) getRecentRate() money.Rate {
	return a.recentRates.current + a.recentRates.previous
}

func (a *adoptionLog) addTransfer(now clock.Millis, issuer player.ClockID, floorRate money.Rate) {
	index := slices.IndexFunc(a.transfers, func(t transfer) bool { return t.issuer == issuer })
	if index < 0 {
		index = len(a.transfers)
		a.transfers = append(a.transfers, transfer{issuer: issuer})
	}
	a.transfers[index].floorRate += floorRate
	a.transfers[index].changedAt = now
}

// encode returns the transfers of the issuers whose clocks may still be proven, and drops the others.
func (a *adoptionLog) encode(now clock.Millis) (encoded []*message.Adoption) {
	a.transfers = slices.DeleteFunc(a.transfers, func(t transfer) bool { return now-t.changedAt > player.ProofLifetime })
	for _, t := range a.transfers {
		encoded = append(encoded, &message.Adoption{Clock: uint32(t.issuer), FloorRate: int64(t.floorRate)})
	}
	return encoded
}

func (l *SpendLimiter) isForeign(report *player.Report) bool {
	return report.Held.Kbps != 0 && report.Issuer != l.clockID
}

// adopt charges c the grant that report echoes, on pop, and credits what the issuer has paid for it. The issuer may
// have priced another path, so the credit is at the lowest price.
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
	floorRate := l.model.ComputeFloorRate(report, l.model.CheapestPop, report.Held.CoversManifest)
	if !c.isEmpty() {
		// The issuer may have adopted this edge's grant, so that stays charged until it ends.
		l.detachCeilings(now, c)
		c.flags |= isShared
	} else if grant.IdleUntil > now || l.isForeign(report) && report.HeldIssuedAt+player.IdleTimeout > now {
		// A packed report of version 1 does not echo IdleUntil, which is at least IdleTimeout after the grant.
		c.issuer = report.Issuer
		if report.Held.CoversManifest {
			c.flags |= wasAdoptedCovering
		}
		l.adoptions.recentRates.current += floorRate
		for period := range l.periods {
			l.periods[period].boundRate += floorRate
		}
	}
	rung := l.model.Topology.Channels[report.Channel].Ladder.FindRung(grant.Kbps)
	ceilingRate := l.model.ComputeRungRate(report, l.model.CheapestPop, rung, floorRate)
	reducedRate := l.model.ComputeRungRate(report, l.model.CheapestPop, rung-1, floorRate)
	l.totals.expiring.addCredit(ceilingRate-reducedRate, grant.CeilingUntil)
	l.totals.expiring.addCredit(reducedRate-floorRate, grant.ReducedUntil)
	if reduced := &l.periods[spending.PeriodReduced]; grant.ReducedUntil > reduced.until {
		// The adopted grant outlasts PeriodReduced. Lengthen the period, with a limit of 0, so that no other grant is
		// extended that far before the next refresh has checked the allowance.
		*reduced = periodLimit{until: grant.ReducedUntil, boundRate: reduced.boundRate}
	}
	l.setCharge(now, c, pop, c.rates.max(l.computeRates(now, report, pop, grant)))
	l.addUnextended(grant, l.assignRates(now, grant, ceilingRate, reducedRate, floorRate))
	c.setGrant(max(report.HeldIssuedAt, now-spending.Guard), pop, grant)
	c.adoptedCeilingUntil = clock.Stamp(report.Held.CeilingUntil)
	c.flags &^= isIssued | isMoving
}
