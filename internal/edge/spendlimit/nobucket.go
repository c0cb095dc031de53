package spendlimit

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// A player without a token bucket obeys its ceiling, so only its buffer and its failed requests let it exceed that rate.

// observeWithoutBucket records the buffer of report, less the segments that can fail before the next one. It pays a whole segment for
// each failed request above the lowest rung.
func (l *SpendLimiter) observeWithoutBucket(now clock.Millis, c *SessionCharge, report *player.Report, measured bool) {
	channel := &l.model.Topology.Channels[report.Channel]
	profile := &channel.Player
	segmentLength := clock.FromDuration(profile.SegmentDuration)
	if measured && report.Flags&player.HasBuffer != 0 {
		failureCount := (profile.ReportInterval + profile.RetryInterval - 1) / profile.RetryInterval
		buffer := min(clock.Millis(report.BufferMs), clock.FromDuration(profile.MaxBuffer))
		if report.Flags&player.HasRequest != 0 {
			buffer += min(8*clock.Millis(report.RequestBytes)/clock.Millis(max(1, report.BitrateKbps, report.Held.Kbps)), segmentLength)
		}
		burstLength := clock.FromDuration(profile.MaxBuffer+failureCount*profile.SegmentDuration) - buffer
		c.bufferedUntil = clock.Stamp(report.MeasuredAt() + l.model.BucketDepth - burstLength)
	}
	if report.ErrorCount == 0 || report.Held.RungAt(channel.Ladder, now) == 0 {
		return
	}
	failureCount := clock.Millis(report.ErrorCount)
	if measured {
		interval := max(clock.Millis(report.ElapsedMs), l.model.ReportInterval)
		failureCount = min(failureCount, 1+interval/clock.FromDuration(profile.RetryInterval))
	}
	cost := (c.lastingRate + c.paid.getRate(l.pool.current)).FractionalCostOver(failureCount * segmentLength)
	if c.hasUnpaidFailures = cost > l.pool.burst; !c.hasUnpaidFailures {
		l.pool.burst -= cost
	}
}

// computeStepDownLength returns how long the step-down from a ceiling of cost, at one rung a second, costs more than the floor.
func (l *SpendLimiter) computeStepDownLength(p *Proposal, cost grantCost) (length clock.Millis) {
	for rung := 1; rung < p.Rung; rung++ {
		if rate := l.model.ComputeExcessRate(p.Report, p.Pop, rung, cost.floor); rate > 0 && rate < cost.ceiling {
			length += clock.Second
		}
	}
	return length
}

// computeBurstCost returns what a grant of cost lets the session download at once above its floor. A player without a token bucket
// fills its buffer at the new ceiling, and abandons a segment when it moves. A module's tokens are worth more at a higher price.
func (l *SpendLimiter) computeBurstCost(now clock.Millis, c *SessionCharge, p *Proposal, cost grantCost) money.Fractional {
	report := p.Report
	pops := l.model.Topology.Pops
	isMove := report.Path != topology.NoPop && report.Path != p.Pop
	paidRate := c.paid.getRate(l.pool.current)
	if report.Flags&player.NoBucket == 0 {
		if !isMove || report.Kind != player.Module || pops[p.Pop].Price <= pops[report.Path].Price {
			return 0
		}
		priceRatio := float64(pops[p.Pop].Price) / float64(pops[report.Path].Price)
		return min(paidRate, cost.ceiling.Scale(1/priceRatio)).Scale(priceRatio - 1).FractionalCostOver(l.model.BucketDepth)
	}
	profile := &l.model.Topology.Channels[report.Channel].Player
	deficit := clock.FromDuration(profile.MaxBuffer)
	if report.Flags&player.HasBuffer != 0 && report.HeldIssuedAt != 0 {
		deficit -= min(deficit, max(0, clock.Millis(report.BufferMs)-max(0, now-report.MeasuredAt())))
	}
	if !c.hasGrant {
		// The session already plays at usedKbps, so only a higher rate is a raise.
		paidRate = max(paidRate, l.model.Topology.Channels[report.Channel].ComputeRate(&pops[c.pop], int64(c.usedKbps))-c.lastingRate)
	}
	burstCost := max(0, cost.ceiling-paidRate).FractionalCostOver(deficit)
	if isMove && cost.ceiling > 0 {
		burstCost += paidRate.FractionalCostOver(clock.FromDuration(profile.SegmentDuration))
	}
	return burstCost
}
