package spendlimit

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// Proposal is the path and ceiling that the guards permit for the session of Report.
type Proposal struct {
	Report *player.Report
	// Pop is the report's path, or the target of a join or move.
	Pop  topology.PopID
	Rung int
	// KeptRung is the rung below which an adopted session keeps its issuer's grant.
	KeptRung int
	// Dither is in [0, 1) and fixed per session.
	Dither float32
	// IsUnsteered makes the ceiling last as long as a reduced one, so that an outage of the edges has no effect.
	IsUnsteered bool
	// RequestsUngatedFallback asks for a grant that covers the manifest although Pop has a gate.
	RequestsUngatedFallback bool
	// IsUrgent means that the session's path is failing, so that it may take the last floors of the allowance.
	IsUrgent bool

	// coversManifest is that of the grant which Authorize is pricing.
	coversManifest bool
	// addsUngatedPathway means that this raises the floor of a standard player that can play without that pathway.
	addsUngatedPathway bool
}

// offer is a grant with its cost.
type offer struct {
	grant player.Grant
	rates periodRates
	// burstCost is drawn from the burst bucket.
	burstCost money.Fractional
}

// Authorize follows Observe. It returns the grant to send, whose ceiling is at most p.Rung; a Kbps of 0 keeps the
// player's grant. ok is false if there is no money for the join or move.
func (l *SpendLimiter) Authorize(now clock.Millis, c *SessionCharge, p *Proposal) (grant player.Grant, ok bool) {
	l.refreshIfDue(now)
	isArrival := p.Pop != p.Report.Path
	if l.isClosed {
		return player.Grant{}, !isArrival
	}
	if c.flags&isMoving != 0 && now-c.issuedAt.Expand(now) <= player.ReplyTimeout {
		// The player may yet take the earlier reply, and would then apply this grant to that reply's path.
		return player.Grant{}, !isArrival
	}
	if !l.IsPathPaid(p.Report.Kind, p.Report.Path, p.Pop) {
		return player.Grant{}, false
	}
	if c.flags&isIdle != 0 {
		l.endIdle(now, c)
	}
	if c.isEmpty() && p.Report.Held.IdleUntil > now {
		l.adopt(now, c, p.Report, l.model.CheapestPop)
	}
	if l.canOfferUngatedFallback(p) {
		p.coversManifest = true
		grant = l.issueHighestGrant(now, c, p)
		if grant.Kbps != 0 {
			return grant, true
		}
	}
	p.coversManifest = l.mustCoverManifest(p)
	grant = l.issueHighestGrant(now, c, p)
	return grant, grant.Kbps != 0 || !isArrival
}

// issueHighestGrant returns the zero value if the allowance pays for no grant of p.
func (l *SpendLimiter) issueHighestGrant(now clock.Millis, c *SessionCharge, p *Proposal) player.Grant {
	isArrival := p.Pop != p.Report.Path
	floorRate := l.model.ComputeFloorRate(p.Report, p.Pop, p.coversManifest)
	p.addsUngatedPathway = p.coversManifest && floorRate > c.rates[spending.PeriodFloor] && l.canKeepPathways(p)
	demand := l.computeDemand(p, floorRate)
	if !l.isDeferrable(p) {
		l.arrivals.current.floorRate += max(0, floorRate-c.rates[spending.PeriodFloor])
	}
	if p.coversManifest && floorRate > c.rates[spending.PeriodFloor] {
		l.arrivals.current.manifestRate += floorRate
	}
	if !l.canReserveFloor(c, p, floorRate) {
		l.recordRefusal(c, p, demand)
		return player.Grant{}
	}
	minRung := 0
	if c.flags&(isIssued|hasUnpaidFailures) == 0 && !isArrival && !c.isEmpty() {
		minRung = p.KeptRung
	}
	if p.Rung < minRung {
		return player.Grant{}
	}
	rung := l.throttleRung(now, c, p, floorRate)
	if l.IsPrepaid() && p.Rung < p.Report.Held.RungAfterReply(l.model.Topology.Channels[p.Report.Channel].Ladder, now) {
		// The issuer has paid for this cut. Without a grant, the session would stay above p.Rung until its steps end.
		rung = max(rung, minRung)
	}
	for ; rung >= minRung; rung-- {
		if o, isAffordable := l.buildOffer(now, c, p, rung, floorRate); isAffordable {
			l.throttle.setDemand(c, demand)
			return l.issue(now, c, p, &o)
		}
	}
	if (isArrival || p.addsUngatedPathway) && !l.isDeferrable(p) {
		l.arrivals.current.burstCost += floorRate.FractionalCostOver(l.model.BucketDepth)
	}
	l.recordRefusal(c, p, demand)
	return player.Grant{}
}

// selectPeriods returns the last periods of the ceiling and of the reduced step that the session of p should get. A
// joiner gets no reduced step until it reports, so that one which never plays costs little.
func (l *SpendLimiter) selectPeriods(p *Proposal) (ceilingPeriod, reducedPeriod int) {
	kind := p.Report.Kind
	if kind == player.Passive || kind == player.Standard && l.model.IsGatePolling(p.Pop) {
		ceilingPeriod = spending.PeriodGateCeiling
	}
	switch {
	case p.Report.Path == topology.NoPop && p.Report.Held.Kbps == 0 || p.Report.Flags&player.StepsDown != 0:
		return ceilingPeriod, ceilingPeriod
	case p.IsUnsteered:
		return spending.PeriodReduced, spending.PeriodReduced
	default:
		return ceilingPeriod, spending.PeriodReduced
	}
}

// computeDemand returns the cost of p if money were unlimited.
func (l *SpendLimiter) computeDemand(p *Proposal, floorRate money.Rate) periodRates {
	rates := newFloorRates(floorRate)
	ceilingPeriod, reducedPeriod := l.selectPeriods(p)
	rate := l.model.ComputeRungRate(p.Report, p.Pop, p.Rung, floorRate)
	for period := range reducedPeriod + 1 {
		if period == ceilingPeriod+1 {
			rate = l.model.ComputeRungRate(p.Report, p.Pop, p.Rung-1, floorRate)
		}
		rates[period] = rate
	}
	return rates
}

// canReserveFloor reports whether c may be raised to floorRate.
func (l *SpendLimiter) canReserveFloor(c *SessionCharge, p *Proposal, floorRate money.Rate) bool {
	if floorRate <= c.rates[spending.PeriodFloor] {
		return true
	}
	if !l.fitsManifestLimit(c, p, floorRate) {
		return false
	}
	if l.isDeferrable(p) && !l.hasSpareFloors(p) {
		return false
	}
	for period, rate := range c.rates {
		limit := l.periods[period].boundRate
		if l.isDeferrable(p) {
			// Half of the room above the ceilings stays free for other arrivals.
			limit = min(limit, (limit+l.periods[period].rate)/2)
		}
		if floorRate > rate && l.totals.rates[period]+floorRate-rate > limit {
			return false
		}
	}
	return true
}

// recordRefusal tells the ledger of demand. The throttle does not lower other sessions for it.
func (l *SpendLimiter) recordRefusal(c *SessionCharge, p *Proposal, demand periodRates) {
	if l.isDeferrable(p) {
		return
	}
	recent := &l.arrivals.current
	for period, rate := range demand {
		recent.refusedRates[period] += max(0, rate-max(l.throttle.classes[c.class].rates[period], c.rates[spending.PeriodFloor]))
	}
	if c.isEmpty() || p.Report.Path == topology.NoPop {
		recent.refusedJoinCount++
	}
}

// throttleRung limits p.Rung to the throttle's rate. Dither rounds it up or down, so that the mean is that rate.
func (l *SpendLimiter) throttleRung(now clock.Millis, c *SessionCharge, p *Proposal, floorRate money.Rate) int {
	rung := p.Rung
	if c.flags&hasUnpaidFailures != 0 {
		return 0
	}
	if l.bucket.debt > 0 && p.Report.Flags&player.NoBucket != 0 {
		rung = min(rung, p.Report.Held.RungAt(l.model.Topology.Channels[p.Report.Channel].Ladder, now))
	}
	limit := max(floorRate, l.throttle.sessionLimit)
	for rate := l.model.ComputeRungRate(p.Report, p.Pop, rung, floorRate); rate > limit; rung-- {
		lowerRate := l.model.ComputeRungRate(p.Report, p.Pop, rung-1, floorRate)
		// The planner's rounding uses the leading digits of p.Dither. The throttle uses later digits, so that the two are
		// independent.
		_, dither := math.Modf(61 * float64(p.Dither))
		if float64(limit-lowerRate) > dither*float64(rate-lowerRate) {
			break
		}
		rate = lowerRate
	}
	return rung
}

// buildOffer returns the longest grant of rung that the allowance or the session's last grant pays for.
func (l *SpendLimiter) buildOffer(now clock.Millis, c *SessionCharge, p *Proposal, rung int, floorRate money.Rate) (o offer, isAffordable bool) {
	ceilingRate := l.model.ComputeRungRate(p.Report, p.Pop, rung, floorRate)
	reducedRate := l.model.ComputeRungRate(p.Report, p.Pop, rung-1, floorRate)
	ceilingPeriod, reducedPeriod := l.selectPeriods(p)
	grant := &o.grant
	grant.Kbps = l.model.Topology.Channels[p.Report.Channel].Ladder[rung]
	grant.CoversManifest = p.coversManifest
	period := spending.PeriodCeiling
	for ; period <= ceilingPeriod && l.canExtend(c, period, ceilingRate); period++ {
		grant.CeilingUntil = l.periods[period].until
	}
	for ; period <= reducedPeriod && l.canExtend(c, period, reducedRate); period++ {
		grant.ReducedUntil = l.periods[period].until
	}
	if p.Report.Flags&player.StepsDown != 0 {
		grant.CeilingUntil -= l.computeStepDownLength(p, rung, floorRate)
	}
	// A step that costs only floorRate is covered by the session's floor reservation, so it gets its full length
	// whatever the allowance is.
	if ceilingRate == floorRate {
		grant.CeilingUntil = now + l.model.PeriodLengths[ceilingPeriod]
	}
	if reducedRate == floorRate {
		grant.ReducedUntil = min(l.findIdleUntil(now, p), now+l.model.PeriodLengths[reducedPeriod])
	}
	l.extendByLastGrant(now, c, p, grant, ceilingPeriod)
	if grant.CeilingUntil < now+l.model.ReportInterval && ceilingRate > floorRate || l.shouldDeferRaise(now, c, p, *grant) {
		return o, false
	}
	grant.ReducedUntil = max(grant.ReducedUntil, grant.CeilingUntil)
	o.rates = l.assignRates(now, *grant, ceilingRate, reducedRate, floorRate)
	o.burstCost = l.computeBurstCost(now, c, p, &o)
	if ceilingRate <= max(floorRate, c.rates[spending.PeriodCeiling]) && !p.addsUngatedPathway {
		return o, o.burstCost <= l.bucket.level
	}
	return o, o.burstCost <= l.bucket.getSurplus()
}

// shouldDeferRaise reports whether grant would trade the reduced step of a module for a higher ceiling before the ledger has
// been asked to pay for both. A raise therefore waits for at most one report.
func (l *SpendLimiter) shouldDeferRaise(now clock.Millis, c *SessionCharge, p *Proposal, grant player.Grant) bool {
	last := c.getGrant(now)
	isRaise := p.Report.Kind == player.Module && p.Pop == p.Report.Path && last.Kbps != 0 && grant.Kbps > last.Kbps
	losesReducedStep := grant.ReducedUntil <= grant.CeilingUntil && last.ReducedUntil > now+l.model.PeriodLengths[spending.PeriodGateCeiling]
	isRequested := l.throttle.classes[c.class].rates[spending.PeriodCeiling] > c.rates[spending.PeriodCeiling]
	return isRaise && losesReducedStep && !isRequested
}

// canExtend reports whether the session of c may cost rate until the end of period.
func (l *SpendLimiter) canExtend(c *SessionCharge, period int, rate money.Rate) bool {
	if increase := rate - c.rates[period]; increase > 0 {
		return l.totals.rates[period]+increase <= l.periods[period].raiseRate
	}
	return l.totals.rates[period] <= l.periods[period].rate
}

// extendByLastGrant lengthens the steps of grant as far as the last grant of c has paid for them. So a cut, or a move to a
// path that costs no more, needs no allowance.
func (l *SpendLimiter) extendByLastGrant(now clock.Millis, c *SessionCharge, p *Proposal, grant *player.Grant, ceilingPeriod int) {
	pops := l.model.Topology.Pops
	if grant.Kbps > uint32(c.kbps) || pops[p.Pop].Price > pops[c.grantPop].Price {
		return
	}
	last := c.getGrant(now)
	paidUntil := last.CeilingUntil
	if grant.Kbps < last.Kbps {
		paidUntil = last.ReducedUntil
	}
	grant.CeilingUntil = max(grant.CeilingUntil, min(paidUntil, now+l.model.PeriodLengths[ceilingPeriod]))
	if !l.dropReducedStep(c) {
		grant.ReducedUntil = max(grant.ReducedUntil, last.ReducedUntil)
	}
}

// dropReducedStep reports whether the next grant of c has no reduced step, as is needed while those steps exceed the
// allowance. That frees their money for joins and ceilings.
func (l *SpendLimiter) dropReducedStep(c *SessionCharge) bool {
	excessRate := l.totals.rates[spending.PeriodReduced] - l.periods[spending.PeriodReduced].rate
	excessRate = max(excessRate, l.totals.rates[spending.PeriodGateCeiling]-l.periods[spending.PeriodGateCeiling].rate)
	// The ledger has yet to answer the demand of recent adoptions.
	if excessRate <= l.droppedRates.current+l.droppedRates.previous+l.adoptions.getRecentRate(spending.PeriodCeiling) {
		return false
	}
	l.droppedRates.current += c.rates[spending.PeriodGateCeiling] - c.rates[spending.PeriodFloor]
	return true
}

// computeBurstCost returns the value of the tokens that o gives the session at once.
func (l *SpendLimiter) computeBurstCost(now clock.Millis, c *SessionCharge, p *Proposal, o *offer) money.Fractional {
	report := p.Report
	if report.Flags&player.NoBucket != 0 {
		return l.computeBufferCost(now, c, p, o)
	}
	if p.coversManifest && c.flags&coversManifest != 0 {
		// The player's buffer stands for its bucket, and goes with it to another PoP.
		return max(0, o.rates[spending.PeriodFloor]-c.rates[spending.PeriodFloor]).FractionalCostOver(l.model.BucketDepth)
	}
	if p.Pop == report.Path && !c.isEmpty() && !p.coversManifest {
		return 0
	}
	if report.Kind != player.Module || c.isEmpty() {
		return o.rates[spending.PeriodFloor].FractionalCostOver(l.model.BucketDepth)
	}
	// A module keeps the bytes in its bucket, up to the new capacity, and they are worth more at a higher price.
	priceRatio := float64(l.model.Topology.Pops[p.Pop].Price) / float64(l.model.Topology.Pops[c.pop].Price)
	keptRate := min(c.rates[spending.PeriodCeiling], o.rates[spending.PeriodCeiling].Scale(1/priceRatio))
	return keptRate.Scale(max(0, priceRatio-1)).FractionalCostOver(l.model.BucketDepth)
}

// findIdleUntil returns the time until which the session of p keeps its floor reservation without a download.
func (l *SpendLimiter) findIdleUntil(now clock.Millis, p *Proposal) clock.Millis {
	length := player.IdleTimeout + l.model.ReportInterval
	if p.Report.Path != topology.NoPop || p.Report.Held.Kbps != 0 {
		length = max(length, clock.Millis(l.accepted.IdleLengthMs))
	}
	return min(now+length, clock.Millis(l.accepted.ValidUntilMs))
}

// issue charges o. A move stays charged to the reported path until it is echoed.
func (l *SpendLimiter) issue(now clock.Millis, c *SessionCharge, p *Proposal, o *offer) player.Grant {
	chargedPop := p.Report.Path
	c.flags &^= isMoving
	if p.Pop != p.Report.Path {
		c.flags |= isMoving
		l.totals.pops[p.Pop].charged += o.rates[spending.PeriodCeiling].FractionalCostOver(l.model.BucketDepth + l.model.ReportInterval)
	}
	if chargedPop == topology.NoPop {
		chargedPop = p.Pop
		c.flags |= isJoining
	} else {
		l.totals.pops[chargedPop].charged += o.burstCost
	}
	if p.Report.Path == topology.NoPop {
		l.arrivals.current.burstCost += o.burstCost
	}
	l.bucket.level -= o.burstCost
	c.profile = newPlayerProfile(p.Report)
	if p.coversManifest {
		c.flags |= coversManifest
	}
	l.markBorrowed(now, c, p.Report, &o.grant)
	l.setCharge(now, c, chargedPop, c.rates.max(o.rates))
	c.setGrant(now, p.Pop, o.grant)
	if p.Report.Held.Kbps == 0 && c.flags&isIssued == 0 {
		l.recordJoiner(now, p)
		if p.Report.Path == topology.NoPop {
			c.flags |= hasCurrentURLs
		}
	}
	c.flags |= isIssued
	o.grant.IdleUntil = max(o.grant.CeilingUntil, l.findIdleUntil(now, p))
	if p.Report.Kind != player.Module {
		// A gate serves an idle session until ReducedUntil, so its floor stays reserved at least that long. A module player
		// asks the edge before it resumes.
		o.grant.IdleUntil = max(o.grant.IdleUntil, o.grant.ReducedUntil)
	}
	c.expiresAt = clock.Stamp(max(c.expiresAt.Expand(now), o.grant.IdleUntil))
	if p.coversManifest {
		l.extendToURLExpiry(now, c)
	}
	return o.grant
}
