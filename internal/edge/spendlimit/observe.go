package spendlimit

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// pausedKbps is the use of a paused player. It is positive, because the player still counts as a viewer.
const pausedKbps = 1

// Observe is the first call for every report, whose times are on this edge's clock. measured says that the report's
// measurements are usable.
func (l *SpendLimiter) Observe(now clock.Millis, c *SessionCharge, report *player.Report, measured bool) {
	l.activate(now, c, report)
	if report.Path == topology.NoPop {
		return
	}
	previousFloorRate := c.rates[spending.PeriodFloor]
	switch {
	case c.isEmpty() && l.needsReadmission(now, report):
		return
	case report.Held.Kbps == 0:
		l.raiseCharge(now, c, report)
	case c.isEmpty() || l.isForeign(report) && !c.hasAdopted(report.Held):
		l.adopt(now, c, report, report.Path)
	case report.Path != c.pop && report.Path != c.grantPop:
		l.raiseCharge(now, c, report)
		// The player has failed over at some time since its last grant.
		l.totals.pops[c.pop].charged += c.rates[spending.PeriodFloor].FractionalCostOver(now - c.issuedAt.Expand(now) + l.model.BucketDepth)
	case l.isEcho(now, c, report):
		l.lowerCharge(now, c, report)
	case report.Path != c.pop:
		l.totals.setRates(now, c, report.Path, c.rates)
	}
	c.flags &^= holdsEarlyGrant
	if report.Held.CeilingUntil <= l.getTransferDeadline() {
		c.flags |= holdsEarlyGrant
	}
	if c.flags&coversManifest != 0 {
		l.extendToURLExpiry(now, c)
	}
	// The issuer of an adopted session's grant counts it as a viewer until about its next report.
	if previousFloorRate > 0 || c.issuer == 0 || report.Kind == player.Passive {
		l.totals.setUse(c, l.estimateUse(now, c, report))
	}
	// The issuer of an adopted grant may still count the session's buffer.
	isCountedByPeer := c.adoptedKbps != 0 && now < c.adoptedCeilingUntil.Expand(now) || l.isForeign(report)
	if measured && !isCountedByPeer && report.Flags&(player.NoBucket|player.HasBuffer) == player.NoBucket|player.HasBuffer {
		l.recordBuffer(now, c, report)
	}
	if report.Flags&player.NoBucket != 0 && report.ErrorCount > 0 {
		l.chargeFailures(now, c, report, measured)
	}
}

// ObserveUnsteered replaces Observe and Authorize for a session that has a path and gets no grant. Nothing steps it
// down, so its whole bitrate is charged as a floor. If it reports none, that is maxKbps.
func (l *SpendLimiter) ObserveUnsteered(now clock.Millis, c *SessionCharge, report *player.Report, maxKbps uint32) {
	l.activate(now, c, report)
	if report.Flags&player.HasBitrate != 0 {
		maxKbps = min(maxKbps, report.BitrateKbps)
	}
	channel := &l.model.Topology.Channels[report.Channel]
	kbps := channel.Renditions[channel.Ladder.FindRung(maxKbps)].BilledKbps
	rate := l.model.Topology.Pops[report.Path].Price.RateAt(int64(kbps))
	l.setCharge(now, c, report.Path, newFloorRates(rate))
	l.totals.setUse(c, kbps)
	l.throttle.setDemand(c, periodRates{})
	l.totals.unsteeredRate += rate
	c.flags |= isUnsteered
}

func (l *SpendLimiter) activate(now clock.Millis, c *SessionCharge, report *player.Report) {
	l.refreshIfDue(now)
	l.clearUnsteered(c)
	if c.flags&isIdle != 0 {
		l.endIdle(now, c)
	}
	if c.flags&isInactive != 0 && !l.isForeign(report) {
		c.flags |= isJoining
	}
	if c.flags&isJoining != 0 && report.Path != topology.NoPop {
		c.flags &^= isJoining
		l.growth.netJoinCount++
	}
	l.totals.setKept(c, false)
	l.totals.setSilentViewer(c, false)
	if c.flags&isBorrowed != 0 && now >= c.adoptedIdleUntil.Expand(now) {
		l.totals.setBorrowed(c, false)
	}
	c.profile = newPlayerProfile(report)
	c.flags &^= isInactive | isPassive | hasUnpaidFailures | isFundedByPeer
	if report.Kind == player.Passive {
		c.flags |= isPassive
	}
	// The later polls of a paused player may have no measurements.
	if report.Flags&(player.HasBitrate|player.HasBuffer) != 0 {
		c.flags &^= isPaused
		if report.IsPaused {
			c.flags |= isPaused
		}
	}
}

// needsReadmission reports whether gates refuse the player of report if it is idle. An edge cannot tell whether it is,
// so it needs a floor reservation before it gets a grant. Any other player with a path is downloading already.
func (l *SpendLimiter) needsReadmission(now clock.Millis, report *player.Report) bool {
	return report.Kind != player.Module && !l.model.IsUnbounded(report.Kind, report.Path) &&
		report.Held.Kbps != 0 && report.Issuer != 0 && report.Held.IdleUntil <= now
}

// isEcho reports whether report proves that the player has taken the last grant, and can take no earlier one.
func (l *SpendLimiter) isEcho(now clock.Millis, c *SessionCharge, report *player.Report) bool {
	return c.flags&isIssued != 0 && !l.isForeign(report) && report.Held.Kbps == uint32(c.kbps) &&
		report.Held.CeilingUntil == c.ceilingUntil.Expand(now) && report.HeldIssuedAt >= c.issuedAt.Expand(now) && report.Path == c.grantPop
}

// raiseCharge adds the held grant, at the price of the reported path, to the grants that c covers.
func (l *SpendLimiter) raiseCharge(now clock.Millis, c *SessionCharge, report *player.Report) {
	held := report.Held
	if report.Kind != player.Module {
		// A gate serves only the floor to a session whose grant names another PoP.
		held = player.Grant{CoversManifest: l.observePathways(c, report)}
	}
	l.setCharge(now, c, report.Path, c.rates.max(l.computeRates(now, report, report.Path, held)))
}

// lowerCharge follows an echo. A gate may enforce an earlier grant until that one's ceiling ends, so the charge of a
// gated session falls only once in that time, to the highest ceiling since it last did.
func (l *SpendLimiter) lowerCharge(now clock.Millis, c *SessionCharge, report *player.Report) {
	c.flags &^= isMoving | holdsAdoptedGrant
	if c.issuer != 0 {
		l.finishTransfer(now, c, report)
	}
	grant := c.getGrant(now)
	if grant.CeilingUntil <= now && l.hasMissedRound(now) && l.mayBeTransferred(now, c) {
		return
	}
	if report.Kind != player.Module {
		if now < c.lockedUntil.Expand(now) {
			l.totals.setRates(now, c, report.Path, c.rates)
			return
		}
		grant.Kbps = uint32(c.lockedKbps)
		c.lockedUntil = c.ceilingUntil
		if report.Kind == player.Standard && report.Flags&player.PathUnconfirmed == 0 {
			// The player itself has taken the pathways of the last grant.
			c.flags &^= coversManifest
			grant.CoversManifest = l.observePathways(c, report)
		}
	}
	if report.Flags&player.StepsDown != 0 {
		grant.CeilingUntil += clock.Millis(len(l.model.Topology.Channels[report.Channel].Ladder)) * clock.Second
	}
	c.lockedKbps = c.kbps
	c.expiresAt = clock.Stamp(min(c.expiresAt.Expand(now), max(report.Held.IdleUntil, now+player.IdleTimeout)))
	rates := l.computeRates(now, report, report.Path, grant)
	// An echo never raises a period's charge: an earlier, higher ceiling may end before the times of the last grant.
	for period := range spending.PeriodFloor {
		rates[period] = max(rates[spending.PeriodFloor], min(rates[period], c.rates[period]))
	}
	if report.Flags&(player.NoBucket|player.HasRequest) == player.NoBucket|player.HasRequest && rates[spending.PeriodCeiling] < c.rates[spending.PeriodCeiling] {
		// The request in flight may predate the lower ceiling.
		rung := l.model.Topology.Channels[report.Channel].Ladder.FindRung(report.BitrateKbps)
		rates[spending.PeriodCeiling] = min(c.rates[spending.PeriodCeiling], l.model.ComputeRungRate(report, report.Path, rung, rates[spending.PeriodCeiling]))
	}
	l.setCharge(now, c, report.Path, rates)
}

// estimateUse returns the mean billed bitrate of the rung that the player of report is likely to play, and of its reported manifests.
func (l *SpendLimiter) estimateUse(now clock.Millis, c *SessionCharge, report *player.Report) uint32 {
	if c.flags&isPaused != 0 {
		return pausedKbps
	}
	channel := &l.model.Topology.Channels[report.Channel]
	// A player may report any rate, and an edge pays for at most that of the highest rung.
	overheadKbps := min(uint32(report.OverheadKbps), channel.Ladder[len(channel.Ladder)-1])
	billedOverheadKbps := uint32(math.Ceil(float64(overheadKbps) * (1 + channel.Encoding.OverheadRatio)))
	if report.Kind == player.Module && report.Flags&player.HasBitrate != 0 {
		return channel.Renditions[channel.Ladder.FindRung(report.BitrateKbps)].BilledKbps + billedOverheadKbps
	}
	rung := spending.FindTopRung(channel, report)
	if report.Flags&player.HasBitrate != 0 {
		rung = channel.Ladder.FindRung(report.BitrateKbps)
	} else if report.Flags&player.HasThroughput != 0 {
		rung = min(rung, channel.Ladder.FindRung(uint32(player.SafetyFactor*float32(report.ThroughputKbps))))
	}
	if report.Held.Kbps != 0 && (report.Flags&player.HasBitrate == 0 || l.model.Topology.Pops[report.Path].Gate != "") {
		rung = min(rung, report.Held.RungAt(channel.Ladder, now))
	}
	return channel.Renditions[rung].BilledKbps + billedOverheadKbps
}
