package spendlimit

import (
	"iter"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// playerProfile is the part of a session's last report on which its floor depends. A session that does not report is
// priced from it under new settings.
type playerProfile struct {
	cohort  topology.CohortID
	channel topology.ChannelID
	maxKbps uint16
	kind    player.Kind
	// flags has only player.NoBucket and player.HasGatedPlaylist.
	flags player.ReportFlags
}

func newPlayerProfile(report *player.Report) playerProfile {
	return playerProfile{report.Cohort, report.Channel, report.MaxKbps, report.Kind, report.Flags & (player.NoBucket | player.HasGatedPlaylist)}
}

func (p playerProfile) buildReport() player.Report {
	return player.Report{Cohort: p.cohort, Channel: p.channel, MaxKbps: p.maxKbps, Kind: p.kind, Flags: p.flags}
}

// CountFloor adds the session of c to counter, unless it has no grant.
func (c *SessionCharge) CountFloor(counter *spending.FloorCounter) {
	if p := &c.profile; c.kbps != 0 {
		counter.AddSession(spending.FloorClass{
			Region: p.cohort.Region(), Channel: p.channel, Pop: c.pop, MaxKbps: p.maxKbps, Flags: p.flags, Kind: p.kind, CoversManifest: c.flags&coversManifest != 0,
		})
	}
}

// repricing is a change from the previous cost model to that of the SpendLimiter.
type repricing struct {
	previous *spending.CostModel
	rise     spending.CostRise
	// mayLower means that a floor that costs less does so only because of its prices.
	mayLower bool
}

// repriceCharges follows the change of l.model from previous.
func (l *SpendLimiter) repriceCharges(now clock.Millis, previous *spending.CostModel, charges iter.Seq[*SessionCharge]) {
	if previous.Topology == l.model.Topology {
		return
	}
	r := repricing{previous, previous.ComputeCostRise(l.model), previous.HasSameDelivery(l.model)}
	if r.mayLower && r.rise.GetFactor() == 1 && l.model.ComputeCostRise(previous).GetFactor() == 1 {
		return
	}
	if r.mayLower {
		// The issuers of adopted grants lower their charges too, and the surplus of a credit would pay for other sessions.
		factor := 1 / l.model.ComputeCostRise(previous).GetFactor()
		l.totals.scaleCredits(factor)
		l.scaleTransfers(factor)
	}
	// The ledger raises the liability in this way until it has a commitment at the new costs.
	l.bound = l.bound.ScaleWithFloors(r.rise.OmitLostGate().GetFactor(), l.bound.FinalRate(), r.rise.GetFactor())
	if l.totals.rates[spending.PeriodFloor] == 0 {
		return
	}
	for c := range charges {
		if !c.isEmpty() {
			l.repriceCharge(now, c, &r)
		}
	}
	for pop := range topology.PopID(len(r.rise.Pops)) {
		surcharge := l.totals.pops[pop].expiredRate.Scale(r.rise.GetPopFactor(pop) - 1)
		l.totals.cumulativeExpiredRate += surcharge
		l.totals.pops[pop].validURLRate = l.totals.pops[pop].validURLRate.Scale(r.rise.GetPopFactor(pop))
		l.totals.addExpired(now, pop, surcharge)
	}
	if r.rise.Fallback > 1 {
		l.hasUnpaidFloors = l.exceedsFloorLimit()
	}
}

// exceedsFloorLimit reports whether the floors exceed the allowance by more than the issuers of adopted sessions reserve.
func (l *SpendLimiter) exceedsFloorLimit() bool {
	borrowedRate := max(l.totals.borrowedRate, l.adoptions.getRecentRate(spending.PeriodFloor))
	return l.totals.rates[spending.PeriodFloor]-l.totals.returnedRate-borrowedRate > l.periods[spending.PeriodFloor].rate
}

// IsPathPaid reports whether a player of kind may be sent or offered target from path. The floor of a player without the
// module includes its fallbacks, but new settings can raise that beyond what the cap pays for.
func (l *SpendLimiter) IsPathPaid(kind player.Kind, path, target topology.PopID) bool {
	pops := l.model.Topology.Pops
	return !l.hasUnpaidFloors || kind == player.Module || path == topology.NoPop || pops[target].Price <= pops[path].Price
}

// repriceCharge changes c by the costs of the PoPs that its session can reach. Its next echo makes the rates exact.
func (l *SpendLimiter) repriceCharge(now clock.Millis, c *SessionCharge, r *repricing) {
	l.clearUnsteered(c)
	if c.flags&isIdle != 0 {
		l.endIdle(now, c)
		defer l.startIdle(now, c)
	}
	floorRate := l.repriceFloor(now, c, r)
	if l.hasMissedRound(now) && l.mayBeTransferred(now, c) {
		// The ledger may have released the floor to an adopter at its previous price.
		l.returnFloors(max(0, c.rates[spending.PeriodFloor]-floorRate))
	}
	factor := max(r.rise.Pops[c.pop], r.rise.Pops[c.grantPop]) * r.rise.Channels[c.profile.channel]
	rates := newFloorRates(floorRate)
	for period, rate := range c.rates {
		if rate > c.rates[spending.PeriodFloor] {
			rates[period] = max(floorRate, rate.Scale(factor))
		}
	}
	l.totals.setRates(now, c, c.pop, rates)
}

// repriceFloor returns the new floor of c, and makes it cover the manifest if a pathway of the session may lack a gate now.
func (l *SpendLimiter) repriceFloor(now clock.Millis, c *SessionCharge, r *repricing) money.Rate {
	if r.rise.LostGate > 1 {
		c.profile.flags &^= player.HasGatedPlaylist
	}
	report := c.profile.buildReport()
	computeFloorRate := func(model *spending.CostModel) money.Rate {
		isCovering := c.flags&coversManifest != 0
		return max(model.ComputeFloorRate(&report, c.pop, isCovering), model.ComputeFloorRate(&report, c.grantPop, isCovering))
	}
	chargedRate, previousRate := c.rates[spending.PeriodFloor], computeFloorRate(r.previous)
	isExposed := l.model.IsExposed(&report, c.pop, r.rise) || l.model.IsUnbounded(report.Kind, c.grantPop)
	if isExposed && c.flags&coversManifest == 0 && c.kbps != 0 {
		c.flags |= coversManifest
		l.extendToURLExpiry(now, c)
	}
	rate := computeFloorRate(l.model)
	switch {
	case chargedRate != previousRate:
		// The charge is not that of the last grant alone.
		return chargedRate.Scale(max(r.rise.GetPopFactor(c.pop), r.rise.GetPopFactor(c.grantPop), float64(rate)/float64(previousRate)))
	case r.mayLower:
		return rate
	default:
		return max(rate, chargedRate)
	}
}
