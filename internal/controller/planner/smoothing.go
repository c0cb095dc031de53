package planner

import (
	"math"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// detectUndercount reports whether the region's audience has fallen faster than viewers leave. Its sessions are then
// changing edge, and still load their PoPs.
func (s *shardState) detectUndercount() bool {
	const (
		maxDeclinePerSecond = 0.08
		tolerance           = 0.95
	)
	var count float64
	for index := range s.paths {
		if s.paths[index].isLocal {
			count += telemetry.CountViewers(s.paths[index].share.GetAudience())
		}
	}
	s.plausibleViewers = max(s.plausibleViewers*math.Exp(-maxDeclinePerSecond*s.elapsedSeconds), count)
	return count < tolerance*s.plausibleViewers-telemetry.MinSampleCount
}

// finishPops completes the plan of each PoP with what all strategies share.
func (s *shardState) finishPops() {
	// The weights follow a price within smoothSeconds, and slow sessions follow it within steadySeconds.
	const (
		smoothSeconds = 4
		steadySeconds = 15
	)
	isUndercounted := s.detectUndercount()
	providerViewers := make([]float64, len(s.topology.Deployment.Providers))
	for index := range s.paths {
		providerViewers[s.paths[index].provider] += float64(s.paths[index].totals.Viewers)
	}
	for index := range s.paths {
		p := &s.paths[index]
		if isUndercounted && p.previousKbps > 0 {
			p.plan.targetKbps = min(p.plan.targetKbps, p.previousKbps)
			p.plan.congestionPrice = max(p.plan.congestionPrice, p.smoothPrice)
		}
		p.previousKbps = p.plan.targetKbps
		smoothGain := min(s.elapsedSeconds/smoothSeconds, 1)
		steadyGain := s.elapsedSeconds / steadySeconds
		if s.planCount <= 2 {
			smoothGain = 1
			steadyGain = 1
		}
		p.smoothPrice += smoothGain * (min(p.plan.congestionPrice, 1/s.lowestKbps) - p.smoothPrice)
		p.steadyKbps += steadyGain * (p.plan.targetKbps - p.steadyKbps)
		if failedAt := clock.Millis(p.share.GetFailedAtMs()); failedAt != 0 {
			cost := recoveryCost * math.Exp(min((failedAt-s.Now).Seconds(), 0)/recoverySeconds)
			p.plan.moduleCost += cost
			p.plan.otherCost += cost
		}
		if limit := s.topology.Deployment.Providers[p.provider].ShareLimit; limit > 0 {
			p.shareLimitCost = shareLimitCost * max(providerViewers[p.provider]/max(s.viewerCount, 1)-limit, 0)
		}
	}
}
