package spendlimit

import (
	"iter"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// updateFormerURLExpiry follows the change of l.model from previous. The settings name the cuts of the lifetime that preceded this process.
func (l *SpendLimiter) updateFormerURLExpiry(now clock.Millis, previous *spending.CostModel, charges iter.Seq[*SessionCharge]) {
	expiresAt := clock.Millis(l.env.Settings.GetMessage().GetFormerUrlsExpireAtMs())
	if l.model.MediaURLLifetime < previous.MediaURLLifetime {
		expiresAt = max(expiresAt, now+previous.MediaURLLifetime)
	} else if expiresAt <= l.formerURLsExpireAt {
		return
	}
	l.formerURLsExpireAt = max(l.formerURLsExpireAt, expiresAt)
	if l.totals.rates[spending.PeriodFloor] > 0 {
		for c := range charges {
			c.flags &^= hasCurrentURLs
		}
	}
}

// extendToURLExpiry keeps the floor of c, which covers a manifest, for as long as its session's media URLs may be valid.
func (l *SpendLimiter) extendToURLExpiry(now clock.Millis, c *SessionCharge) {
	expiresAt := now + l.model.MediaURLLifetime
	if c.flags&hasCurrentURLs == 0 && l.model.MediaURLLifetime > 0 {
		expiresAt = max(expiresAt, l.formerURLsExpireAt)
	}
	c.expiresAt = clock.Stamp(max(c.expiresAt.Expand(now), expiresAt))
}

// findURLExpiry returns the time from which no PoP without a gate serves the idle session of c.
func (l *SpendLimiter) findURLExpiry(now clock.Millis, c *SessionCharge) clock.Millis {
	if c.flags&coversManifest != 0 {
		return c.expiresAt.Expand(now)
	}
	return max(c.expiresAt.Expand(now)+l.model.MediaURLLifetime, l.formerURLsExpireAt)
}

// awaitsMeter reports whether no reading could release the floor of c. The session then keeps it, and needs no second one if it returns.
func (l *SpendLimiter) awaitsMeter(now clock.Millis, c *SessionCharge) bool {
	return now < l.findURLExpiry(now, c) && slices.Contains(l.accepted.UnmeteredPops, uint32(c.pop))
}

// expireFloor adds rate to the expired floors on the PoP of c.
func (l *SpendLimiter) expireFloor(now clock.Millis, c *SessionCharge, rate money.Rate) {
	l.totals.cumulativeExpiredRate += rate
	l.totals.addExpired(now, c.pop, rate)
	if p, until := &l.totals.pops[c.pop], l.findURLExpiry(now, c); until > now {
		p.validURLRate += rate
		p.validURLsUntil = max(p.validURLsUntil, until)
	}
}

// dropExpiredURLs clears each validURLRate that has ended at now.
func (l *SpendLimiter) dropExpiredURLs(now clock.Millis) {
	for pop := range l.totals.pops {
		if p := &l.totals.pops[pop]; now >= p.validURLsUntil {
			// The players may have failed over to a gate, so the reply to an earlier request must not release these floors.
			l.totals.cumulativeExpiredRate += p.validURLRate
			p.validURLRate = 0
		}
	}
}

// getServedExpiredRate returns the element of AllowanceRequest.ExpiredRates for pop.
func (l *SpendLimiter) getServedExpiredRate(pop topology.PopID) money.Rate {
	p := &l.totals.pops[pop]
	if l.model.Topology.Pops[pop].Gate != "" {
		return p.expiredRate
	}
	return p.validURLRate
}

// releaseExpired keeps the expired floors that allowance assigns to PoPs, and lowers the others, on each PoP in proportion.
func (l *SpendLimiter) releaseExpired(now clock.Millis, allowance *message.Allowance) {
	keptRate := l.totals.cumulativeExpiredRate - money.Rate(allowance.ReleasedRate)
	getMeteredRate := func(pop topology.PopID) money.Rate {
		rate := l.totals.pops[pop].expiredRate
		if rate > 0 && slices.Contains(allowance.UnmeteredPops, uint32(pop)) {
			return rate - l.getServedExpiredRate(pop)
		}
		if index, found := slices.BinarySearch(allowance.KeptPops, uint32(pop)); found && index < len(allowance.KeptRates) {
			return max(0, rate-money.Rate(allowance.KeptRates[index]))
		}
		return rate
	}
	var meteredRate money.Rate
	for pop := range topology.PopID(len(l.totals.pops)) {
		meteredRate += getMeteredRate(pop)
	}
	if keptRate >= meteredRate {
		return
	}
	releasedShare := numeric.DivideOrZero(meteredRate-keptRate, meteredRate)
	for pop := range topology.PopID(len(l.totals.pops)) {
		l.totals.addExpired(now, pop, -getMeteredRate(pop).Scale(releasedShare))
	}
}
