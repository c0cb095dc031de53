package spendlimit

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// demandMargin leaves room for fluctuations between two rounds of the ledger.
const demandMargin = 1 / throttleShare

// arrivals sums the joins and moves, and the demand of the sessions that got no grant for lack of money.
type arrivals struct {
	// floorRate is the rise of the floors that the arrivals have asked for.
	floorRate        money.Rate
	refusedRates     periodRates
	refusedJoinCount int64
	// manifestRate is the floors that they have asked for to cover a manifest.
	manifestRate money.Rate
	// burstCost is the cost of the joiners' tokens, and of the arrivals that the burst bucket could not pay for.
	burstCost money.Fractional
}

// Tick refreshes the limits and sends a request when one is due.
func (l *SpendLimiter) Tick(now clock.Millis) {
	l.refreshIfDue(now)
	// The ledger grants nothing until it knows that the edge has the newest settings.
	hasNewSettings := l.requestedVersion != l.env.Settings.Version && now > l.requestedAt
	if l.isClosed || now-l.requestedAt < spending.RequestInterval && !hasNewSettings {
		return
	}
	l.requestedAt = now
	l.requestedVersion = l.env.Settings.Version
	l.sendRequest(l.buildRequest(now))
}

func (l *SpendLimiter) sendRequest(request *message.AllowanceRequest) {
	for _, ledger := range l.model.Topology.ListNodes(config.RoleLedger) {
		l.env.Send(ledger, request)
	}
}

// CountRefusedJoins returns the number of joiners that were refused for lack of money in the last report interval.
func (l *SpendLimiter) CountRefusedJoins() int64 {
	return max(l.arrivals.current.refusedJoinCount, l.arrivals.previous.refusedJoinCount)
}

// renewCommitment gives up all that earlier allowances permit beyond the charges, and returns the rest.
func (l *SpendLimiter) renewCommitment(now clock.Millis) spending.Schedule {
	l.refresh(now)
	floor := spending.NewConstant(l.totals.rates[spending.PeriodFloor])
	charges := floor
	for period := spending.PeriodReduced; period >= spending.PeriodCeiling; period-- {
		charges = spending.NewConstant(l.totals.rates[period]).SwitchAt(l.periods[period].until+spending.Guard, charges)
	}
	charges = charges.Add(l.expiring)
	// Sessions can still join and move while a lower allowance takes effect.
	freeFloorRate := max(0, l.periods[spending.PeriodFloor].rate-floor.FinalRate())
	room := spending.NewConstant(min(l.computeArrivalRate(), freeFloorRate)).SwitchAt(l.periods[spending.PeriodReduced].until+spending.Guard, spending.NewConstant(0))
	commitment := charges.Min(l.bound.Add(spending.NewConstant(l.totals.addedFloorRate))).Max(charges.Add(room).Min(l.bound)).DropBefore(now - spending.Guard)
	l.totals.addedFloorRate = 0
	l.bound = commitment.Max(l.allowance)
	l.refresh(now)
	return commitment.Max(floor)
}

func (l *SpendLimiter) buildRequest(now clock.Millis) *message.AllowanceRequest {
	l.dropExpiredURLs(now)
	commitment := l.renewCommitment(now)
	grantedRate, _ := spending.DecodeSchedule(l.accepted.Schedule).FindRange(now, spending.Forever)
	l.totals.unfundedAdoptedRate = min(l.totals.unfundedAdoptedRate, max(0, commitment.FinalRate()-l.totals.returnedRate-grantedRate))
	request := &message.AllowanceRequest{
		Incarnation:           l.env.Incarnation,
		SentAtMs:              int64(now),
		Version:               l.accepted.Version,
		Receipt:               l.accepted.Receipt,
		SettingsVersion:       l.env.Settings.Version,
		Expiring:              l.expiring.Encode(),
		ChargedRate:           int64(l.totals.rates[spending.PeriodCeiling]),
		IsStopping:            l.stoppingSince != 0,
		CumulativeExpiredRate: int64(l.totals.cumulativeExpiredRate),
		ExpiredRate:           int64(l.totals.expiredRate),
		UnsteeredRate:         int64(l.totals.unsteeredRate),
		ViewerCount:           l.totals.viewerCount,
		RefusedJoinCount:      l.CountRefusedJoins(),
		ViewersPerSecond:      l.growth.sample(now),
		Adoptions:             l.encodeTransfers(now),
		ArrivalRate:           int64(l.computeArrivalRate()),
		LastingLimit:          int64(l.lastingLimit),
		Credits:               l.totals.credits.appendSchedule(nil).Encode(),
		BufferedMicros:        int64(l.totals.buffers.computeValue(now)),
		LastingRate:           int64(l.totals.rates[spending.PeriodGateCeiling]),
		ManifestRate:          int64(l.totals.manifestRate),
		ArrivingManifestRate:  int64(max(l.arrivals.current.manifestRate, l.arrivals.previous.manifestRate)),
		SilentViewerCount:     l.totals.silentViewerCount,
		BorrowedRate:          int64(l.totals.borrowedRate),
		UnfundedAdoptedRate:   int64(l.totals.unfundedAdoptedRate),
		StoredPrepaidRate:     l.prepaid.getStoredRate(),
		LackedPrepaid:         l.prepaid.found.Version == 0,
		FloorBound:            l.floorBound.Newest,
		IdleRate:              int64(l.totals.idleRate),
	}
	refusedRates := l.arrivals.current.refusedRates.max(l.arrivals.previous.refusedRates)
	for period := range spending.PeriodFloor {
		requestedRate := l.throttle.demand[period] + l.computeFixedRate() + refusedRates[period]
		requestedRate = max(requestedRate, l.totals.rates[period])
		if period == spending.PeriodCeiling {
			requestedRate = requestedRate.Scale(demandMargin)
		} else {
			requestedRate += l.computeArrivalRate()
		}
		request.DemandRates = append(request.DemandRates, int64(requestedRate))
	}
	request.DemandRates = append(request.DemandRates, int64(l.totals.rates[spending.PeriodFloor]+refusedRates[spending.PeriodFloor]))
	l.removeReturned(request, commitment)
	for pop := range l.totals.pops {
		if charge := &l.totals.pops[pop]; charge.rate != 0 || charge.charged != 0 {
			charge.addRate(now, 0)
			request.Pops = append(request.Pops, uint32(pop))
			request.ChargedMicros = append(request.ChargedMicros, int64(charge.charged.RoundUp()))
			request.UsedKbps = append(request.UsedKbps, charge.usedKbps)
			request.SilentRates = append(request.SilentRates, int64(charge.silentRate+charge.expiredRate))
			request.ExpiredRates = append(request.ExpiredRates, int64(l.getServedExpiredRate(topology.PopID(pop))))
		}
	}
	return request
}
