package spendlimit

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A player without a token bucket obeys its ceiling, so only its buffer and its failed requests let it exceed that rate.

// bufferSum is the cost of the sessions' ceilings from valuedAt until each one's bufferedUntil.
type bufferSum struct {
	value    money.Fractional
	valuedAt clock.Millis
	rate     money.Rate
}

func (b *bufferSum) computeValue(instant clock.Millis) money.Fractional {
	return b.value - b.rate.FractionalCostOver(instant-b.valuedAt)
}

// addSession changes the rate at which c counts by rate.
func (b *bufferSum) addSession(now clock.Millis, c *SessionCharge, rate money.Rate) {
	if c.flags&isBuffered != 0 {
		b.value = b.computeValue(now) + rate.FractionalCostOver(c.bufferedUntil.Expand(now)-now)
		b.valuedAt = now
		b.rate += rate
	}
}

func (b *bufferSum) removeSession(now clock.Millis, c *SessionCharge) {
	b.addSession(now, c, -c.rates[spending.PeriodCeiling])
	c.flags &^= isBuffered
}

// recordBuffer counts the measured buffer of report, less the segments that can fail before the next report.
func (l *SpendLimiter) recordBuffer(now clock.Millis, c *SessionCharge, report *player.Report) {
	profile := &l.model.Topology.Channels[report.Channel].Player
	failureCount := (profile.ReportInterval + profile.RetryInterval - 1) / profile.RetryInterval
	buffer := min(clock.Millis(report.BufferMs), clock.FromDuration(profile.MaxBuffer))
	if report.Flags&player.HasRequest != 0 {
		buffer += min(8*clock.Millis(report.RequestBytes)/clock.Millis(max(1, report.BitrateKbps, report.Held.Kbps)), clock.FromDuration(profile.SegmentDuration))
	}
	burstLength := clock.FromDuration(profile.MaxBuffer+failureCount*profile.SegmentDuration) - buffer
	l.totals.buffers.removeSession(now, c)
	c.bufferedUntil = clock.Stamp(report.MeasuredAt() + l.model.BucketDepth - burstLength)
	c.flags |= isBuffered
	l.totals.buffers.addSession(now, c, c.rates[spending.PeriodCeiling])
}

// computeStepDownLength returns how long the step-down from rung, at one rung a second, costs more than floorRate.
func (l *SpendLimiter) computeStepDownLength(p *Proposal, rung int, floorRate money.Rate) (length clock.Millis) {
	for lower := rung - 1; l.model.ComputeRungRate(p.Report, p.Pop, lower, floorRate) > floorRate; lower-- {
		length += clock.Second
	}
	return length
}

// computeBufferCost is computeBurstCost for a player without a token bucket, which fills its buffer at the new ceiling,
// and abandons a segment when it moves.
func (l *SpendLimiter) computeBufferCost(now clock.Millis, c *SessionCharge, p *Proposal, o *offer) money.Fractional {
	report := p.Report
	profile := &l.model.Topology.Channels[report.Channel].Player
	deficit := clock.FromDuration(profile.MaxBuffer)
	if report.Flags&player.HasBuffer != 0 && report.HeldIssuedAt != 0 {
		deficit -= min(deficit, max(0, clock.Millis(report.BufferMs)-max(0, now-report.MeasuredAt())))
	}
	paidRate := c.rates[spending.PeriodCeiling]
	if c.flags&isIssued == 0 {
		// This edge has issued the session no grant yet. It already plays at usedKbps, so only a higher rate is a raise.
		paidRate = max(paidRate, l.model.Topology.Pops[c.pop].Price.RateAt(int64(c.usedKbps)))
	}
	cost := max(0, o.rates[spending.PeriodCeiling]-paidRate).FractionalCostOver(deficit)
	if report.Path != topology.NoPop && report.Path != p.Pop {
		cost += paidRate.FractionalCostOver(clock.FromDuration(profile.SegmentDuration))
	}
	return cost
}

// chargeFailures charges a player without a token bucket a whole segment for each failed request above the lowest rung.
func (l *SpendLimiter) chargeFailures(now clock.Millis, c *SessionCharge, report *player.Report, measured bool) {
	channel := &l.model.Topology.Channels[report.Channel]
	if report.Held.RungAt(channel.Ladder, now) == 0 {
		return
	}
	failureCount := clock.Millis(report.ErrorCount)
	if measured {
		interval := max(clock.Millis(report.ElapsedMs), l.model.ReportInterval)
		failureCount = min(failureCount, 1+interval/clock.FromDuration(channel.Player.RetryInterval))
	}
	cost := c.rates[spending.PeriodCeiling].FractionalCostOver(failureCount * clock.FromDuration(channel.Player.SegmentDuration))
	l.totals.pops[c.pop].charged += cost
	if !l.bucket.drawFailures(cost) {
		c.flags |= hasUnpaidFailures
	}
}
