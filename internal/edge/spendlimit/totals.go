package spendlimit

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// totals are the sums over a SpendLimiter's charges.
type totals struct {
	// rates has the whole charges of the active sessions, and the floors of the idle and expired ones.
	rates periodRates
	// expiring has the rest of the idle sessions' charges, less the grants that peers pay for. credits is that part.
	expiring, credits expiryWheel
	buffers           bufferSum
	// peakRate is the highest rates[PeriodCeiling] since the burst bucket was last refilled.
	peakRate money.Rate
	// idleRate, expiredRate and unsteeredRate are the parts of rates that no grant can lower.
	idleRate, expiredRate, unsteeredRate money.Rate
	// forfeitedRates is the part of rates that belongs to no session, because the ledger may have given it to a peer.
	forfeitedRates periodRates
	// keptRates is the part of rates, above the floors, of the inactive sessions whose grants have run out.
	keptRates periodRates
	// addedFloorRate sums the rises of the floors since the last request. They may exceed the allowance, since an edge
	// cannot refuse a session that already plays.
	addedFloorRate money.Rate
	// cumulativeExpiredRate is all that was ever added to expiredRate. A floor counts again when its media URLs expire.
	cumulativeExpiredRate money.Rate
	// viewerCount is the number of active sessions that have a path.
	viewerCount int64
	// silentViewerCount is the number of inactive passive sessions that can download from a PoP without a gate.
	silentViewerCount int64
	// manifestRate, borrowedRate and unfundedAdoptedRate are those of the AllowanceRequest.
	manifestRate, borrowedRate, unfundedAdoptedRate money.Rate
	// returnedRate is the part of rates that the floorReturns have.
	returnedRate money.Rate
	pops         []popCharge
}

// popCharge bounds the spend of this edge's sessions on one PoP. The ledger uses it while the PoP's meter is missing.
type popCharge struct {
	// rate includes expiredRate.
	rate, expiredRate money.Rate
	accruedAt         clock.Millis
	charged           money.Fractional
	// usedKbps is the mean billed bitrate of what the active sessions play.
	usedKbps int64
	// silentRate is the floors of the sessions that would not report a failover. It excludes expiredRate.
	silentRate money.Rate
	// validURLRate bounds the part of expiredRate whose sessions' media URLs may be valid until validURLsUntil.
	validURLRate   money.Rate
	validURLsUntil clock.Millis
}

func (p *popCharge) addRate(now clock.Millis, rate money.Rate) {
	p.charged += p.rate.FractionalCostOver(now - p.accruedAt)
	p.accruedAt = now
	p.rate += rate
}

// setRates makes the active session of c cost rates on pop.
func (t *totals) setRates(now clock.Millis, c *SessionCharge, pop topology.PopID, rates periodRates) {
	t.setKept(c, false)
	t.setFloorFlag(c, isManifestCounted, c.flags&coversManifest != 0, &t.manifestRate)
	t.setFloorFlag(c, isSilentCounted, false, &t.pops[c.pop].silentRate)
	defer t.countSilent(c)
	if rates == c.rates && pop == c.pop {
		return
	}
	if c.flags&isManifestCounted != 0 {
		t.manifestRate += rates[spending.PeriodFloor] - c.rates[spending.PeriodFloor]
	}
	if c.flags&isBorrowed != 0 {
		t.borrowedRate += rates[spending.PeriodFloor] - c.rates[spending.PeriodFloor]
	}
	t.pops[c.pop].addRate(now, -c.rates[spending.PeriodCeiling])
	t.pops[c.pop].usedKbps -= int64(c.usedKbps)
	t.pops[pop].addRate(now, rates[spending.PeriodCeiling])
	t.pops[pop].usedKbps += int64(c.usedKbps)
	for period, rate := range rates {
		t.rates[period] += rate - c.rates[period]
	}
	t.peakRate = max(t.peakRate, t.rates[spending.PeriodCeiling])
	t.addedFloorRate += max(0, rates[spending.PeriodFloor]-c.rates[spending.PeriodFloor])
	t.buffers.addSession(now, c, rates[spending.PeriodCeiling]-c.rates[spending.PeriodCeiling])
	c.rates = rates
	c.pop = pop
}

// setFloorFlag sets or clears a flag of c that makes its floor part of sum.
func (*totals) setFloorFlag(c *SessionCharge, flag chargeFlags, isSet bool, sum *money.Rate) {
	if isSet && c.flags&flag == 0 {
		c.flags |= flag
		*sum += c.rates[spending.PeriodFloor]
	} else if !isSet && c.flags&flag != 0 {
		c.flags &^= flag
		*sum -= c.rates[spending.PeriodFloor]
	}
}

// countSilent updates the part of c in the silentRate of its PoP.
func (t *totals) countSilent(c *SessionCharge) {
	isSilent := c.usedKbps == 0 || c.flags&(coversManifest|isPassive) == coversManifest|isPassive
	t.setFloorFlag(c, isSilentCounted, isSilent, &t.pops[c.pop].silentRate)
}

func (t *totals) setBorrowed(c *SessionCharge, borrows bool) {
	t.setFloorFlag(c, isBorrowed, borrows, &t.borrowedRate)
}

func (t *totals) setSilentViewer(c *SessionCharge, isSilent bool) {
	if isSilent && c.flags&isSilentViewer == 0 {
		c.flags |= isSilentViewer
		t.silentViewerCount++
	} else if !isSilent && c.flags&isSilentViewer != 0 {
		c.flags &^= isSilentViewer
		t.silentViewerCount--
	}
}

func (t *totals) setKept(c *SessionCharge, keeps bool) {
	if keeps == (c.flags&isKept != 0) {
		return
	}
	c.flags ^= isKept
	for period, rate := range c.rates {
		if keeps {
			t.keptRates[period] += rate - c.rates[spending.PeriodFloor]
		} else {
			t.keptRates[period] -= rate - c.rates[spending.PeriodFloor]
		}
	}
}

func (t *totals) addCredit(rate money.Rate, until clock.Millis) {
	t.expiring.addCredit(rate, until)
	t.credits.addCredit(rate, until)
}

// scaleCredits multiplies the credits by factor, which is at most 1.
func (t *totals) scaleCredits(factor float64) {
	for second := t.credits.second + 1; second <= t.credits.lastSecond; second++ {
		rate := t.credits.slots[second%expirySlotCount]
		t.addCredit(rate-rate.Scale(factor), clock.Millis(second)*clock.Second)
	}
}

// addForfeited adds sign x rates to forfeitedRates, in all periods but the floor's.
func (t *totals) addForfeited(rates periodRates, sign money.Rate) {
	for period := range spending.PeriodFloor {
		t.forfeitedRates[period] += sign * rates[period]
		t.rates[period] += sign * rates[period]
	}
}

// setUse records the billed bitrate that the session of c plays, which is 0 for one that is no viewer.
func (t *totals) setUse(c *SessionCharge, kbps uint32) {
	t.viewerCount += int64(min(kbps, 1)) - int64(min(c.usedKbps, 1))
	t.pops[c.pop].usedKbps += int64(kbps) - int64(c.usedKbps)
	c.usedKbps = kbps
	t.countSilent(c)
}

// GetUsedKbps returns the mean billed bitrate of the rung that the session is likely to play, or 0 if it is idle.
func (c *SessionCharge) GetUsedKbps() int64 { return int64(c.usedKbps) }

// addExpired changes the expired floors on pop by rate.
func (t *totals) addExpired(now clock.Millis, pop topology.PopID, rate money.Rate) {
	t.pops[pop].addRate(now, rate)
	t.pops[pop].expiredRate += rate
	t.pops[pop].validURLRate = min(t.pops[pop].validURLRate, t.pops[pop].expiredRate)
	t.expiredRate += rate
	for period := range t.rates {
		t.rates[period] += rate
	}
}

// recentSums are sums over the current interval and over the previous one.
type recentSums[T any] struct {
	current, previous T
	startedAt         clock.Millis
}

func (s *recentSums[T]) rotate(now, interval clock.Millis) {
	if now-s.startedAt >= 2*interval {
		*s = recentSums[T]{startedAt: now}
	} else if now-s.startedAt >= interval {
		*s = recentSums[T]{previous: s.current, startedAt: now}
	}
}

// growthMeter measures joins minus departures. Adoptions do not count, because they do not change the audience.
type growthMeter struct {
	netJoinCount int64
	samples      []growthSample
}

type growthSample struct {
	at           clock.Millis
	netJoinCount int64
}

// sample records the count, and returns its mean change per second over the last GrowthPeriod.
func (g *growthMeter) sample(now clock.Millis) float64 {
	g.samples = append(g.samples, growthSample{now, g.netJoinCount})
	for g.samples[0].at < now-spending.GrowthPeriod {
		g.samples = g.samples[1:]
	}
	return float64(g.netJoinCount-g.samples[0].netJoinCount) / spending.GrowthPeriod.Seconds()
}
