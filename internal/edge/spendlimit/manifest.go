package spendlimit

import (
	"cmp"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// targetFloorShare is the part of the cap's rate that joiners' floors may take. Manifests shrink from there, and have
	// only the lowest rungs from maxFloorShare on. The rest admits an unforeseen surge.
	targetFloorShare = 0.87
	maxFloorShare    = 0.93
	// maxGrowthFactor bounds the growth of the audience that manifests leave room for, since a region's expected_viewers
	// may be that of a larger event with a higher cap.
	maxGrowthFactor = 4
	// minForecastViewerCount is the least audience to which maxGrowthFactor applies. A smaller one can grow by that factor within
	// the seconds by which the forecast lags.
	minForecastViewerCount = 25
	// A burst of joiners is estimated as burstMargin times the joiners counted in burstLength.
	burstLength = clock.Second / 4
	burstMargin = 1.5
	// creditJoinerCount is the number of joiners over which the credit is spread.
	creditJoinerCount = 16
	// maxCreditFactor is the most that one joiner gets of the credit, as a multiple of its share.
	maxCreditFactor = 6
	// unconfirmedManifestDivisor divides the spare floor rate, to give the most that one manifest costs without the ledger.
	unconfirmedManifestDivisor = 16
)

// joinerBudget divides the floors among the joiners. Each has an equal share, and what one leaves of it, as any with a
// token bucket does, goes to the manifests of the next.
type joinerBudget struct {
	counts recentSums[float64]
	// credit is the number of shares that earlier joiners have left. It is negative if they took more than their own.
	credit float64
}

// computeViewerRate returns the cap's rate for each viewer of the audience that a joiner is likely to be part of.
func (l *SpendLimiter) computeViewerRate(now clock.Millis) float64 {
	counts := &l.joiners.counts
	counts.rotate(now, burstLength)
	// The ledger has not learned of a burst of joiners yet, which may go on for a report interval at every edge.
	edgeCount := len(l.model.Topology.ListNodes(config.RoleEdge))
	burstCount := max(0, max(counts.current, counts.previous)-1) * float64(edgeCount) * float64(l.model.ReportInterval/burstLength)
	viewerCount := l.accepted.ViewerCount + burstMargin*burstCount
	viewerCount = min(cmp.Or(float64(l.model.ExpectedViewerCount), viewerCount), maxGrowthFactor*max(viewerCount, minForecastViewerCount))
	return float64(l.accepted.CapRate) / max(1, viewerCount, l.accepted.ViewerCount)
}

// computeJoinerRate returns a joiner's share of the floors. minRate is the cost of the shortest manifest.
func (l *SpendLimiter) computeJoinerRate(now clock.Millis, minRate money.Rate) float64 {
	viewerRate := l.computeViewerRate(now)
	if viewerRate == 0 {
		return 0
	}
	// The viewers who have yet to join need minRate each.
	reservedShare := float64(minRate) * (1/viewerRate - l.accepted.ViewerCount/float64(l.accepted.CapRate))
	fullRate := targetFloorShare * viewerRate
	extraRate := max(0, fullRate-float64(minRate)) * computeFreeFraction(l.accepted.FloorShare+reservedShare)
	return min(fullRate, float64(minRate))*computeFreeFraction(l.accepted.FloorShare) + extraRate
}

// computeFreeFraction falls from 1 at targetFloorShare to 0 at maxFloorShare.
func computeFreeFraction(floorShare float64) float64 {
	return min(max((maxFloorShare-floorShare)/(maxFloorShare-targetFloorShare), 0), 1)
}

// recordJoiner follows the first grant of a session. A fallback without a gate counts even if that grant has none, since
// the session will need one if its provider fails.
func (l *SpendLimiter) recordJoiner(now clock.Millis, p *Proposal) {
	pop := p.Pop
	floorRate := l.model.ComputeFloorRate(p.Report, pop, p.coversManifest || p.RequestsUngatedFallback)
	rate := l.computeJoinerRate(now, l.model.ComputeManifestRate(p.Report, pop, 0))
	credit := l.joiners.credit + 1 - float64(floorRate)/max(1, rate)
	l.joiners.credit = min(max(credit, -creditJoinerCount), maxCreditFactor*creditJoinerCount)
	l.joiners.counts.current++
}

// ComputeViewerKbps returns the mean billed bitrate that the cap pays each viewer at the lowest price.
func (l *SpendLimiter) ComputeViewerKbps(now clock.Millis) float64 {
	return l.computeViewerRate(now) / float64(l.model.Topology.LowestPrice)
}

// LimitManifestKbps returns the highest rung up to maxKbps whose peak the floor of the joiner of report on pop can pay for. If it
// cannot pay for any, isAffordable is false, and kbps is the highest rung that costs no more than the lowest.
func (l *SpendLimiter) LimitManifestKbps(now clock.Millis, report *player.Report, pop topology.PopID, maxKbps uint32) (kbps uint32, isAffordable bool) {
	channel := &l.model.Topology.Channels[report.Channel]
	limit := l.computeJoinerRate(now, l.model.ComputeManifestRate(report, pop, 0)) * (1 + l.joiners.credit/creditJoinerCount)
	if !l.IsConfirmed(now) {
		spareRate := l.periods[spending.PeriodFloor].rate - l.totals.rates[spending.PeriodFloor]
		limit = min(limit, float64(spareRate/unconfirmedManifestDivisor))
	}
	minRate := float64(l.model.ComputeManifestRate(report, pop, 0))
	rung := channel.Ladder.FindRung(maxKbps)
	for float64(l.model.ComputeManifestRate(report, pop, rung)) > max(limit, minRate) {
		rung--
	}
	return channel.Ladder[rung], minRate <= limit
}

// fitsManifestLimit reports whether the floors that cover a manifest stay within their limit if that of c rises to floorRate
// for p. The ledger keeps only so much of a dead edge's allowance until the media URLs have expired.
func (l *SpendLimiter) fitsManifestLimit(c *SessionCharge, p *Proposal, floorRate money.Rate) bool {
	if !p.coversManifest || l.accepted.ManifestLimit == nil {
		return true
	}
	if c.flags&isManifestCounted != 0 {
		floorRate -= c.rates[spending.PeriodFloor]
	}
	return l.totals.manifestRate+floorRate <= money.Rate(*l.accepted.ManifestLimit)+l.adoptions.getRecentRate(spending.PeriodFloor)
}

// HasUngatedFallback is that of spending.CostModel.
func (l *SpendLimiter) HasUngatedFallback(report *player.Report) bool {
	return l.model.HasUngatedFallback(report)
}
