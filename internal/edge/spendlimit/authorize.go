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
	// IsUrgent means that the session's path is failing.
	IsUrgent bool
	// IsStale means that the session's ceiling may not rise, for lack of telemetry or of the ledger, or in a freeze.
	IsStale bool
}

// offer is a grant with its cost. Its ceiling takes credit until ceilingEnd, and its reduced step from there until reducedEnd.
type offer struct {
	grantCost
	grant                  player.Grant
	ceilingEnd, reducedEnd slot
	burstCost              money.Fractional
}

// Authorize follows Observe. It returns the grant to send, whose ceiling is at most p.Rung; a Kbps of 0 keeps the
// player's grant. ok is false if there is no money for the join or move.
func (l *SpendLimiter) Authorize(now clock.Millis, c *SessionCharge, p *Proposal) (grant player.Grant, ok bool) {
	l.refreshIfDue(now)
	isArrival := p.Pop != p.Report.Path
	lastingRate := l.model.ComputeLastingRate(p.Report, p.Pop)
	// A player that is moving may yet take the earlier reply, and would then apply this grant to that reply's path.
	if c.isMoving && now-c.movedAt.Expand(now) <= player.ReplyTimeout || !l.hasSeat(c, p, lastingRate) {
		return player.Grant{}, !isArrival
	}
	previous := l.demand.classes[c.class].grantCost
	requested := l.computeCost(now, c, p, p.Rung, lastingRate)
	if isArrival {
		l.recent.current.creditRate += max(0, requested.ceiling-previous.ceiling)
	}
	l.setDemand(c, requested)
	if c.hasUnpaidFailures && !isArrival {
		// A grant would acknowledge them. Without one, the player requests the lowest rung until it has saved their bytes.
		return player.Grant{}, true
	}
	minRung := 0
	if !c.hasGrant && !isArrival && c.lastingRate != 0 {
		minRung = p.KeptRung
	}
	fundedRung := l.throttleRung(c, p, lastingRate)
	maxRung := p.Rung
	if l.isPaced {
		maxRung = fundedRung
	}
	for rung := maxRung; rung >= minRung; rung-- {
		o := l.buildOffer(now, c, p, rung, lastingRate, rung <= fundedRung)
		o.grant.Kbps = l.model.Topology.Channels[p.Report.Channel].Ladder[rung]
		if p.IsStale && rung > fundedRung && o.grant.ReducedUntil < now+l.model.MinCeilingLifetime {
			// The next report would find this grant at the floor, from which the funded rung is a raise.
			continue
		}
		if rung == 0 || !c.hasUnpaidFailures && l.isAcceptable(now, c, p, &o, previous) {
			return l.issue(now, c, p, &o), true
		}
	}
	return player.Grant{}, true
}

func (l *SpendLimiter) computeCost(now clock.Millis, c *SessionCharge, p *Proposal, rung int, floorRate money.Rate) grantCost {
	if l.model.IsUnbounded(p.Report.Kind, p.Pop) {
		return grantCost{}
	}
	cost := grantCost{ceiling: l.model.ComputeExcessRate(p.Report, p.Pop, rung, floorRate), floor: floorRate}
	switch {
	case l.hasLongCeiling(now, c, p, cost.ceiling):
		cost.reduced = cost.ceiling
	case p.Report.Flags&player.StepsDown == 0:
		cost.reduced = l.model.ComputeExcessRate(p.Report, p.Pop, rung-1, floorRate)
	}
	return cost
}

// hasLongCeiling reports whether a ceiling that takes rate lasts as long as a reduced step. A session that may not rise has paid for
// that once it is on its reduced step, and would otherwise lose another rung for good whenever two replies are lost.
func (l *SpendLimiter) hasLongCeiling(now clock.Millis, c *SessionCharge, p *Proposal, rate money.Rate) bool {
	if p.IsUnsteered || !p.IsStale || rate == 0 {
		return p.IsUnsteered
	}
	ceilingLength, _ := l.selectLengths(p)
	return c.paid.findEnd(rate) > findEndSlot(now+ceilingLength+player.MaxProvenError) && p.Report.Flags&player.StepsDown == 0
}

// selectLengths returns the usual ceiling and the longest reduced step of the session of p. A joiner may never play, so its step lasts
// no longer than the ledger pays for an idle session.
func (l *SpendLimiter) selectLengths(p *Proposal) (ceilingLength, reducedLength clock.Millis) {
	ceilingLength = l.model.CeilingLength
	if kind := p.Report.Kind; kind == player.Passive || kind == player.Standard && l.model.IsGatePolling(p.Pop) {
		ceilingLength = l.model.GateCeilingLength
	}
	reducedLength = l.model.ReducedLength
	if p.Report.Flags&player.StepsDown != 0 {
		reducedLength = ceilingLength
	} else if p.Report.Path == topology.NoPop && p.Report.Held.Kbps == 0 {
		reducedLength = max(ceilingLength, min(reducedLength, clock.Millis(l.terms.IdleLengthMs)))
	}
	return ceilingLength, reducedLength
}

// throttleRung limits p.Rung to the throttle's rate. Dither rounds it up or down, so that the mean is that rate.
func (l *SpendLimiter) throttleRung(c *SessionCharge, p *Proposal, floorRate money.Rate) int {
	rung, limit := p.Rung, max(0, l.sessionLimit-floorRate)
	for rate := l.demand.classes[c.class].ceiling; rate > limit; rung-- {
		lowerRate := l.model.ComputeExcessRate(p.Report, p.Pop, rung-1, floorRate)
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

// buildOffer returns the longest grant of rung that is paid or, if mayBuy is set, that the pool can pay. So a cut, or a move to a path
// that costs no more, needs no credit.
func (l *SpendLimiter) buildOffer(now clock.Millis, c *SessionCharge, p *Proposal, rung int, floorRate money.Rate, mayBuy bool) offer {
	cost := l.computeCost(now, c, p, rung, floorRate)
	ceilingLength, reducedLength := l.selectLengths(p)
	ceilingLimit := l.ceilingEnd
	if l.hasLongCeiling(now, c, p, cost.ceiling) {
		ceilingLength = reducedLength
		if !p.IsUnsteered {
			// The session has requested credit for this ceiling in place of a reduced step, which follows where that is lacking.
			ceilingLimit, cost.reduced = max(ceilingLimit, l.reducedEnd), l.model.ComputeExcessRate(p.Report, p.Pop, rung-1, cost.floor)
		}
	}
	findEnd := func(rate money.Rate, from, limit slot, length clock.Millis) slot {
		end := findEndSlot(now + length)
		if rate == 0 {
			return end
		}
		if !mayBuy {
			limit = 0
		}
		return min(end, l.pool.findAffordableEnd(&c.paid, rate, from, min(limit, end)))
	}
	o := offer{grantCost: cost, ceilingEnd: findEnd(cost.ceiling, l.pool.current, ceilingLimit, ceilingLength)}
	o.reducedEnd = findEnd(cost.reduced, o.ceilingEnd, l.reducedEnd, reducedLength)
	o.grant.CeilingUntil = min(now+ceilingLength, o.ceilingEnd.getStart())
	o.grant.ReducedUntil = min(now+reducedLength, o.reducedEnd.getStart())
	if o.reducedEnd == o.ceilingEnd {
		o.grant.ReducedUntil = o.grant.CeilingUntil
	}
	if cost.reduced == 0 {
		o.grant.ReducedUntil = min(o.grant.ReducedUntil, l.findIdleUntil(now, p))
	}
	if p.Report.Flags&player.StepsDown != 0 && cost.ceiling > 0 {
		o.grant.CeilingUntil -= l.computeStepDownLength(p, cost)
		o.grant.ReducedUntil = o.grant.CeilingUntil
	}
	o.grant.ReducedUntil = max(o.grant.ReducedUntil, o.grant.CeilingUntil)
	o.burstCost = l.computeBurstCost(now, c, p, cost)
	return o
}

// isAcceptable reports whether the pool pays for enough of o. previous is the session's last request.
func (l *SpendLimiter) isAcceptable(now clock.Millis, c *SessionCharge, p *Proposal, o *offer, previous grantCost) bool {
	if o.burstCost > l.pool.burst || o.grant.CeilingUntil < now+l.model.ReportInterval && o.ceiling > 0 {
		return false
	}
	// A module shortens its reduced step for a higher ceiling only once the edge has asked for both. So a raise waits for at most one report.
	isNewRaise := p.Report.Kind == player.Module && p.Pop == p.Report.Path && o.ceiling > previous.ceiling && o.grant.Kbps > p.Report.Held.Kbps
	horizon := now + l.model.GateCeilingLength
	return !isNewRaise || p.Report.Held.ReducedUntil <= max(horizon, o.grant.ReducedUntil) || c.paid.getRate(findSlot(horizon)) == 0
}

// findIdleUntil returns the time until which the session of p keeps its floor without a download.
func (l *SpendLimiter) findIdleUntil(now clock.Millis, p *Proposal) clock.Millis {
	length := player.IdleTimeout + l.model.ReportInterval
	if p.Report.Path != topology.NoPop || p.Report.Held.Kbps != 0 {
		// A ledger that does not hear of the session counts its idle time from the last round.
		unconfirmedLength := max(0, now-clock.Millis(l.terms.RoundAtMs)-spending.ConfirmationTimeout)
		length = max(length, clock.Millis(l.terms.IdleLengthMs)-unconfirmedLength)
	}
	return now + length
}

// issue pays for o. A move counts on the reported path until the session reports the new one.
func (l *SpendLimiter) issue(now clock.Millis, c *SessionCharge, p *Proposal, o *offer) player.Grant {
	current := l.pool.current
	l.demand.addSession(current, c, -1)
	if o.ceiling > 0 {
		l.pool.deduct(&c.paid, o.ceiling, current, o.ceilingEnd)
		c.paid.raise(current, o.ceiling, o.ceilingEnd)
	}
	if o.reduced > 0 {
		l.pool.deduct(&c.paid, o.reduced, o.ceilingEnd, o.reducedEnd)
		c.paid.raise(current, o.reduced, o.reducedEnd)
	}
	l.demand.addSession(current, c, 1)
	l.pool.burst -= min(l.pool.burst, o.burstCost)
	l.takeSeat(now, c, p)
	c.hasGrant = true
	if c.isMoving = p.Pop != p.Report.Path; c.isMoving {
		c.movePop, c.movedAt = p.Pop, clock.Stamp(now)
	}
	grant := o.grant
	grant.CoversManifest = l.coversManifest(p)
	grant.IsUnpaid = l.model.IsUnbounded(p.Report.Kind, p.Pop)
	grant.IdleUntil = max(grant.CeilingUntil, l.findIdleUntil(now, p))
	if p.Report.Kind != player.Module {
		// A gate serves an idle session until ReducedUntil. A module player asks the edge before it resumes.
		grant.IdleUntil = max(grant.IdleUntil, grant.ReducedUntil)
	}
	// The ledger reserves a silent floor by its recent terms, so a shorter idle time replaces a longer one.
	c.idleUntil = clock.Stamp(grant.IdleUntil)
	return grant
}

// AuthorizeOverhead pays for kbps of manifests and response headers on pop, and returns the time until which that is paid, or 0.
// An edge that lacks both credit and the ledger leaves those bytes to the meters, because an outage must not stall the lowest rung.
func (l *SpendLimiter) AuthorizeOverhead(now clock.Millis, channel topology.ChannelID, pop topology.PopID, kbps uint16) (until clock.Millis) {
	l.refreshIfDue(now)
	t := l.model.Topology
	rate := max(1, t.Pops[pop].Price.RateAt(int64(math.Ceil(float64(kbps)*(1+t.Channels[channel].Encoding.OverheadRatio)))))
	l.recent.current.creditRate += rate
	var unpaid paidSteps
	end := l.pool.findAffordableEnd(&unpaid, rate, l.pool.current, findSlot(now+l.model.GateCeilingLength))
	switch {
	case end.getStart() >= now+l.model.ReportInterval:
		l.pool.deduct(&unpaid, rate, l.pool.current, end)
		return end.getStart()
	case !l.IsConfirmed(now):
		return now + l.model.GateCeilingLength
	default:
		return 0
	}
}
