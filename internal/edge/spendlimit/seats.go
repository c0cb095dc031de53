package spendlimit

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// A player on a premium PoP without a gate spends as much as several others. It is sent there only up to these values of
	// BudgetTerms.ReservedShare, the second if its path is failing.
	plannedPremiumShare = 0.35
	urgentPremiumShare  = 0.72
	// manifestSeatDivisor divides the seats, to give the most that one manifest costs while its joiner cannot wait for more.
	manifestSeatDivisor = 16
)

// seatStock is the unused seats from one shard. Only that shard is told of them, since the ledger counts them in its account.
type seatStock struct {
	shard topology.ShardID
	rate  money.Rate
	until clock.Millis
}

// seatStocks is in the order of the first purchases.
type seatStocks []seatStock

func (s *seatStocks) open(shard topology.ShardID) *seatStock {
	index := slices.IndexFunc(*s, func(stock seatStock) bool { return stock.shard == shard })
	if index < 0 {
		index = len(*s)
		*s = append(*s, seatStock{shard: shard})
	}
	return &(*s)[index]
}

func (s *seatStocks) expire(now clock.Millis) {
	*s = slices.DeleteFunc(*s, func(stock seatStock) bool { return now >= stock.until })
}

func (s *seatStocks) sumRates() (total money.Rate) {
	for _, stock := range *s {
		total += stock.rate
	}
	return total
}

// take removes up to rate.
func (s *seatStocks) take(rate money.Rate) {
	for index := range *s {
		takenRate := min(rate, (*s)[index].rate)
		(*s)[index].rate -= takenRate
		rate -= takenRate
	}
}

// computeSeatRate returns the seats that a grant for p takes, if it makes the session cost lastingRate. A player without the module
// takes a standard PoP unasked, so only its join needs one there.
func (l *SpendLimiter) computeSeatRate(c *SessionCharge, p *Proposal, lastingRate money.Rate) money.Rate {
	isFallback := c.lastingRate != 0 && p.Report.Kind != player.Module && !l.model.Topology.Pops[p.Pop].Premium
	if isFallback && !l.model.Topology.Deployment.Budget.ReservesWorstCase {
		return 0
	}
	return max(0, lastingRate-c.lastingRate)
}

// hasSeat reports whether the session of p may cost lastingRate for good, and records its request.
func (l *SpendLimiter) hasSeat(c *SessionCharge, p *Proposal, lastingRate money.Rate) bool {
	seatRate := l.computeSeatRate(c, p, lastingRate)
	report := p.Report
	if seatRate == 0 {
		return true
	}
	if report.Path != topology.NoPop && report.Path != p.Pop && l.model.IsUnbounded(report.Kind, p.Pop) && l.model.Topology.Pops[p.Pop].Premium {
		maxShare := plannedPremiumShare
		if p.IsUrgent {
			maxShare = urgentPremiumShare
		}
		if l.terms.ReservedShare > maxShare {
			return false
		}
	}
	l.recent.current.seatRate += seatRate
	// A passive player that already has a path without a gate cannot wait.
	if seatRate <= l.seats.sumRates() || report.Path == p.Pop && l.model.IsUnbounded(report.Kind, p.Pop) {
		return true
	}
	if c.lastingRate == 0 {
		l.recent.current.refusedJoinCount++
	}
	return false
}

// takeSeat follows hasSeat, and tells the ledger of the arrival.
func (l *SpendLimiter) takeSeat(now clock.Millis, c *SessionCharge, p *Proposal) {
	report := p.Report
	isJoin := c.lastingRate == 0
	if !isJoin && p.Pop == report.Path {
		return
	}
	seatRate := l.computeSeatRate(c, p, l.model.ComputeLastingRate(report, p.Pop))
	l.seats.take(seatRate)
	isManifest := l.model.IsUnbounded(report.Kind, p.Pop) && !l.model.Topology.Deployment.Budget.ReservesWorstCase
	if isJoin || report.Path == topology.NoPop {
		l.admit(now, c, report, p.Pop)
		c.isUnseen = isJoin && l.isUnseen(report, p.Pop)
		if isManifest && !c.isUnseen {
			l.activate(now, c, report, l.estimateUse(now, c, report))
		}
		// The demand of a joiner counts until its first report is overdue.
		c.activeUntil = clock.Stamp(max(c.activeUntil.Expand(now), now+2*l.model.ReportInterval))
	}
	if seatRate == 0 {
		return
	}
	batch := l.arrivals.OpenBatch()
	switch {
	case c.isUnseen:
		spending.OpenPopArrivals(batch, uint32(p.Pop)).UnseenRate += int64(seatRate)
	case isJoin:
		batch.ViewerCount++
	}
	if !isManifest {
		batch.FloorRate += int64(seatRate)
		spending.OpenPopArrivals(batch, uint32(p.Pop)).FloorRate += int64(seatRate)
	} else if batch.ManifestRate += int64(seatRate); isJoin {
		batch.ManifestCount++
	}
}

// coversManifest returns Grant.CoversManifest. A passive player gets its pathways only at its start.
func (l *SpendLimiter) coversManifest(p *Proposal) bool {
	report := p.Report
	return l.model.IsUnbounded(report.Kind, p.Pop) || l.model.HasUngatedFallback(report) ||
		report.Kind == player.Passive && (report.Held.CoversManifest || p.RequestsUngatedFallback && report.Held.Kbps == 0)
}

// HasUngatedFallback is that of spending.CostModel.
func (l *SpendLimiter) HasUngatedFallback(report *player.Report) bool {
	return l.model.HasUngatedFallback(report)
}

// FollowsGroups is that of spending.CostModel.
func (l *SpendLimiter) FollowsGroups() bool { return l.model.FollowsGroups }

// ComputeViewerKbps returns the mean billed bitrate, at the lowest price, of the manifests of joiners like that of report. One that has
// a path cannot wait for a seat. Once the seats run short, it gets at most an equal share for the expected audience.
func (l *SpendLimiter) ComputeViewerKbps(now clock.Millis, report *player.Report) float64 {
	t, rate := l.model.Topology, money.Rate(l.terms.ViewerRate)
	if report.Path != topology.NoPop {
		capRate := l.env.Settings.GetSustainableCap(t.Windows.WindowAt(now)).RateOver(t.Windows.Length + l.model.BucketDepth)
		rate = min(rate, max(l.seats.sumRates()/manifestSeatDivisor, capRate.Scale(numeric.DivideOrZero(1, int64(l.model.ExpectedViewerCount)))))
	}
	return float64(rate) / float64(t.LowestPrice)
}

// LimitManifestKbps returns the highest rung up to maxKbps for the manifest of the joiner of report on pop. Without the ledger,
// a short one leaves seats for more joiners.
func (l *SpendLimiter) LimitManifestKbps(now clock.Millis, report *player.Report, pop topology.PopID, maxKbps uint32) uint32 {
	channel := &l.model.Topology.Channels[report.Channel]
	rung := channel.Ladder.FindRung(maxKbps)
	for ; rung > 0; rung-- {
		// The rounding of maxKbps may exceed the mean by a rung, unless each manifest is reserved by itself.
		meanRung := rung - 1
		if l.model.Topology.Deployment.Budget.ReservesWorstCase {
			meanRung = rung
		}
		fitsSeats := l.IsConfirmed(now) || l.model.ComputeManifestRate(report.Channel, pop, rung) <= l.seats.sumRates()/manifestSeatDivisor
		if fitsSeats && l.model.ComputeManifestRate(report.Channel, pop, meanRung) <= money.Rate(l.terms.ViewerRate) {
			break
		}
	}
	return channel.Ladder[rung]
}
