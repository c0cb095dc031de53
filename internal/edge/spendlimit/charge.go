package spendlimit

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxStampAge is longer than any time that a charge compares, and well within the range of clock.Stamp.Expand.
const maxStampAge = 7 * 24 * clock.Hour

type chargeFlags uint32

const (
	// isIssued means that the last grant is this edge's own, and not an adopted one.
	isIssued chargeFlags = 1 << iota
	// isMoving means that the last grant came with a join or move, and has not been echoed.
	isMoving
	// isJoining means that the session has not reported since its join.
	isJoining
	// isShared means that a peer also has a charge for the session, and may count on this one.
	isShared
	// isInactive means that the session has stopped reporting.
	isInactive
	// isIdle follows isInactive. The session's rates above the floor are then in totals.expiring.
	isIdle
	// isPassive means that only a gate reports for the session.
	isPassive
	// isUnsteered means that the floor is part of totals.unsteeredRate.
	isUnsteered
	// hasUnpaidFailures means that the burst bucket could not pay for the failed requests of the last report.
	hasUnpaidFailures
	// coversManifest means that the player may have a pathway without a gate, so that its floor is its manifest's peak.
	coversManifest
	// wasAdoptedCovering means that the floor which the issuer has reserved covers the manifest.
	wasAdoptedCovering
	// holdsEarlyGrant means that the last echoed ceiling ends before the transfer deadline.
	holdsEarlyGrant
	// transfersFloor means that this edge had no floor reservation for the session when it adopted it.
	transfersFloor
	// isKept means that the rates of the inactive session are part of totals.keptRates.
	isKept
	// isBuffered means that bufferedUntil is set, and the session is part of totals.buffers.
	isBuffered
	// holdsAdoptedGrant means that the session has neither echoed a grant nor become inactive since its last adoption.
	holdsAdoptedGrant
	// isManifestCounted means that the floor is part of totals.manifestRate.
	isManifestCounted
	// isBorrowed means that the floor is part of totals.borrowedRate.
	isBorrowed
	// isSilentCounted means that the floor is part of the silentRate of the session's PoP.
	isSilentCounted
	// isSilentViewer means that the session is part of totals.silentViewerCount.
	isSilentViewer
	// awaitsFunding means that the ledger has acknowledged no request that was sent after adoptedAt.
	awaitsFunding
	// wasAdoptedBorrowed is Grant.IsBorrowed of the last adopted grant.
	wasAdoptedBorrowed
	// isFundedByPeer means that the session has left for a peer, whose floor the allowances from fundedVersion on count.
	isFundedByPeer
	// isPaused means that the last report with a bitrate or a buffer was that of a paused player.
	isPaused
	// hasCurrentURLs means that the session has joined at this edge, and that media_url_lifetime has not been cut since.
	hasCurrentURLs
)

// SessionCharge is the most that one session can spend under the grants that it may hold. The zero value is no charge.
type SessionCharge struct {
	rates periodRates
	// periodEnds are those of the last change of rates.
	periodEnds [spending.PeriodFloor]clock.Stamp
	// expiresAt is the time after which the session cannot resume without an edge.
	expiresAt clock.Stamp
	// issuedAt, ceilingUntil, reducedUntil, kbps and grantPop are the last grant. kbps is 0 if there is none.
	issuedAt, ceilingUntil, reducedUntil clock.Stamp
	// bufferedUntil is the time until which a player without a token bucket can download less than BucketDepth at once.
	bufferedUntil clock.Stamp
	// lockedUntil is the time until which a gate may enforce an earlier grant. lockedKbps is the highest ceiling since.
	lockedUntil clock.Stamp
	// These times and adoptedKbps are the last adopted grant. issuer is its clock until the session has taken another.
	adoptedCeilingUntil, adoptedReducedUntil, adoptedIdleUntil clock.Stamp
	adoptedAt, fundedVersion                                   clock.Stamp
	profile                                                    playerProfile
	issuer                                                     player.ClockID
	class                                                      classIndex
	usedKbps                                                   uint32
	kbps, lockedKbps, adoptedKbps                              uint16
	// pop is the reported path, or the target of a join. adoptedPop is the path at the last adoption.
	pop, grantPop, adoptedPop topology.PopID
	flags                     chargeFlags
}

func (c *SessionCharge) isEmpty() bool { return c.rates[spending.PeriodFloor] == 0 }

func (c *SessionCharge) getGrant(now clock.Millis) player.Grant {
	return player.Grant{
		Kbps: uint32(c.kbps), CeilingUntil: c.ceilingUntil.Expand(now), ReducedUntil: c.reducedUntil.Expand(now),
		CoversManifest: c.flags&coversManifest != 0,
	}
}

// findCeilingEnd returns the time by which the ceilings of all grants that c covers have ended.
func (c *SessionCharge) findCeilingEnd(now clock.Millis) clock.Millis {
	return max(c.ceilingUntil.Expand(now), c.lockedUntil.Expand(now))
}

func (c *SessionCharge) setGrant(issuedAt clock.Millis, pop topology.PopID, grant player.Grant) {
	c.issuedAt = clock.Stamp(issuedAt)
	c.ceilingUntil = clock.Stamp(grant.CeilingUntil)
	c.reducedUntil = clock.Stamp(grant.ReducedUntil)
	c.kbps = uint16(grant.Kbps)
	c.lockedKbps = max(c.lockedKbps, c.kbps)
	c.grantPop = pop
}

// computeRates returns the cost of grant for the player of report on pop.
func (l *SpendLimiter) computeRates(now clock.Millis, report *player.Report, pop topology.PopID, grant player.Grant) periodRates {
	return l.computeRatesWithFloor(now, report, pop, grant, l.model.ComputeFloorRate(report, pop, grant.CoversManifest))
}

func (l *SpendLimiter) computeRatesWithFloor(now clock.Millis, report *player.Report, pop topology.PopID, grant player.Grant, floorRate money.Rate) periodRates {
	rung := spending.FindChargedRung(l.model.Topology.Channels[report.Channel].Ladder, grant.Kbps)
	return l.assignRates(now, grant, l.model.ComputeRungRate(report, pop, rung, floorRate), l.model.ComputeRungRate(report, pop, rung-1, floorRate), floorRate)
}

// assignRates gives each period the rate of the step of grant in which it starts.
func (l *SpendLimiter) assignRates(now clock.Millis, grant player.Grant, ceilingRate, reducedRate, floorRate money.Rate) periodRates {
	rates := newFloorRates(floorRate)
	start := now - spending.Guard
	for period := range spending.PeriodFloor {
		if start < grant.CeilingUntil {
			rates[period] = ceilingRate
		} else if start < grant.ReducedUntil {
			rates[period] = reducedRate
		}
		start = l.periods[period].until
	}
	return rates
}

// setCharge makes the active session of c cost rates on pop.
func (l *SpendLimiter) setCharge(now clock.Millis, c *SessionCharge, pop topology.PopID, rates periodRates) {
	// A session may never get a grant, or outlast the range of a stamp that nothing renews.
	for _, stamp := range [...]*clock.Stamp{&c.expiresAt, &c.lockedUntil, &c.issuedAt, &c.ceilingUntil, &c.reducedUntil} {
		if c.isEmpty() {
			*stamp = clock.Stamp(now)
		} else {
			*stamp = clock.Stamp(max(stamp.Expand(now), now-maxStampAge))
		}
	}
	l.totals.setRates(now, c, pop, rates)
	for period := range c.periodEnds {
		c.periodEnds[period] = clock.Stamp(l.periods[period].until)
	}
}

// detachCeilings moves the rates of c above its floor to totals.expiring, where they run out.
func (l *SpendLimiter) detachCeilings(now clock.Millis, c *SessionCharge) {
	for period, end := range c.periodEnds {
		l.totals.expiring.addCharge(c.rates[period]-c.rates[period+1], end.Expand(now))
		excess := c.rates[period] - c.rates[spending.PeriodFloor]
		limit := &l.periods[period]
		limit.raiseRate -= excess
		limit.rate -= excess
		limit.boundRate -= excess
	}
	l.totals.setRates(now, c, c.pop, newFloorRates(c.rates[spending.PeriodFloor]))
}

// startIdle takes c out of the active sessions. It keeps its rates, which still count for its PoP.
func (l *SpendLimiter) startIdle(now clock.Millis, c *SessionCharge) {
	rates := c.rates
	l.detachCeilings(now, c)
	c.rates = rates
	c.flags |= isIdle
	l.totals.pops[c.pop].addRate(now, rates[spending.PeriodCeiling]-rates[spending.PeriodFloor])
	l.totals.idleRate += rates[spending.PeriodFloor]
}

// endIdle is the inverse of startIdle.
func (l *SpendLimiter) endIdle(now clock.Millis, c *SessionCharge) {
	l.dropEndedPeriods(now, c)
	rates := c.rates
	for period, end := range c.periodEnds {
		l.totals.expiring.addCharge(rates[period+1]-rates[period], end.Expand(now))
	}
	l.totals.pops[c.pop].addRate(now, rates[spending.PeriodFloor]-rates[spending.PeriodCeiling])
	l.totals.idleRate -= rates[spending.PeriodFloor]
	c.flags &^= isIdle
	c.rates = newFloorRates(rates[spending.PeriodFloor])
	l.totals.setRates(now, c, c.pop, rates)
}

// dropEndedPeriods lowers the rates of the idle c by those that totals.expiring has dropped.
func (l *SpendLimiter) dropEndedPeriods(now clock.Millis, c *SessionCharge) {
	previousRate := c.rates[spending.PeriodCeiling]
	if previousRate == c.rates[spending.PeriodFloor] {
		return
	}
	for period := spending.PeriodReduced; period >= spending.PeriodCeiling; period-- {
		if c.periodEnds[period].Expand(now)+spending.Guard <= clock.Millis(l.totals.expiring.second)*clock.Second {
			c.rates[period] = c.rates[period+1]
		}
	}
	l.totals.pops[c.pop].addRate(now, c.rates[spending.PeriodCeiling]-previousRate)
}

// clearUnsteered precedes each change of the floor of c.
func (l *SpendLimiter) clearUnsteered(c *SessionCharge) {
	if c.flags&isUnsteered != 0 {
		l.totals.unsteeredRate -= c.rates[spending.PeriodFloor]
		c.flags &^= isUnsteered
	}
}

// removeViewer takes the active session of c out of the audience and the demand.
func (l *SpendLimiter) removeViewer(now clock.Millis, c *SessionCharge) {
	if c.usedKbps != 0 {
		l.growth.netJoinCount--
	}
	l.totals.setUse(c, 0)
	l.totals.buffers.removeSession(now, c)
	l.throttle.setDemand(c, periodRates{})
	l.clearUnsteered(c)
}

// Sweep is called about once a second for each session that has stopped reporting. It frees c and returns true once
// the session cannot resume, and the meters would show it if it played on. Its floor stays reserved until the ledger
// releases it.
func (l *SpendLimiter) Sweep(now clock.Millis, c *SessionCharge) (isFreed bool) {
	l.refreshIfDue(now)
	if c.isEmpty() {
		return true
	}
	if c.flags&isIdle == 0 {
		if c.flags&(isPassive|isJoining) == isPassive && now < c.issuedAt.Expand(now)+l.model.PeriodLengths[spending.PeriodGateCeiling] {
			return false
		}
		l.removeViewer(now, c)
		l.totals.setSilentViewer(c, c.flags&(isPassive|coversManifest) == isPassive|coversManifest)
		c.flags &^= holdsAdoptedGrant
		c.flags |= isInactive
		if now < c.findCeilingEnd(now) || l.mayBeTransferred(now, c) {
			// No cut can reach the session, so its whole charge counts as a floor for the throttle.
			l.throttle.setDemand(c, newFloorRates(c.rates[spending.PeriodCeiling]))
			l.totals.setKept(c, now > c.periodEnds[spending.PeriodReduced].Expand(now)+spending.Guard)
			return false
		}
		l.startIdle(now, c)
	}
	if c.flags&isIssued != 0 || now >= c.adoptedIdleUntil.Expand(now) {
		l.totals.setBorrowed(c, false)
	}
	l.dropEndedPeriods(now, c)
	floorRate := c.rates[spending.PeriodFloor]
	meteredUntil := max(clock.Millis(l.accepted.MeteredUntilMs), now-spending.MaxMeterWait)
	isReturned := c.flags&isFundedByPeer != 0 && clock.Millis(l.accepted.Version) >= c.fundedVersion.Expand(now)
	if !isReturned && (meteredUntil < c.expiresAt.Expand(now)+spending.Guard || l.awaitsMeter(now, c)) {
		return false
	}
	// A session that never got a grant here still has its issuer's floor.
	isReturned = isReturned || c.flags&isBorrowed != 0
	l.endIdle(now, c)
	l.detachCeilings(now, c)
	l.totals.setRates(now, c, c.pop, periodRates{})
	l.totals.setSilentViewer(c, false)
	if isReturned {
		l.returnFloors(floorRate)
	} else {
		l.expireFloor(now, c, floorRate)
	}
	*c = SessionCharge{}
	return true
}

// Release frees c, whose player has left. It returns false if a peer may count on c, which Sweep then frees.
func (l *SpendLimiter) Release(now clock.Millis, c *SessionCharge, report *player.Report) (isFreed bool) {
	l.refreshIfDue(now)
	if !c.isEmpty() && (c.flags&isShared != 0 || c.issuer != 0 || l.isForeign(report)) {
		return false
	}
	if c.flags&isIdle != 0 {
		l.endIdle(now, c)
	}
	l.removeViewer(now, c)
	l.totals.setSilentViewer(c, false)
	l.totals.setRates(now, c, c.pop, periodRates{})
	*c = SessionCharge{}
	return true
}
