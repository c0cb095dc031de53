package ledger

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxIdleLength outlasts a half-time break.
	maxIdleLength = 20 * clock.Minute
	// Idle sessions keep their floors for maxIdleLength while all floors take at most ampleFloorShare of the cap. The time
	// falls to nothing at scarceFloorShare, beyond which a new audience would not fit beside the present one.
	ampleFloorShare  = 0.35
	scarceFloorShare = 0.45
	// The spare floors are spareFloorShare of those in use, plus spareSurplusShare of the cap's rate that no ceiling needs.
	spareFloorShare   = 0.4
	spareSurplusShare = 0.3
	// unreportedFloorFactor is the floor rate that is kept for each unit of unexplained spend at the peak segment size. The
	// rest pays for retries.
	unreportedFloorFactor = 1.5
	// Whatever their audience is, the edges can give spareFloorShare of spareManifestShare of the cap's rate to manifests
	// without asking. The manifest floors of unreachable edges count against that share, which bounds what crashes strand.
	spareManifestShare = 0.1
	// arrivingManifestFactor is the number of report intervals for which an edge can admit its present arrivals.
	arrivingManifestFactor = 3
	// limitingFloorShare is the share of a later cap from which the floors leave too little for the edges' margins.
	limitingFloorShare = 0.85
	// manifestGrowthLength is how long the present growth of the audience is expected to go on.
	manifestGrowthLength = clock.Minute
)

// getSustainableRate returns the most that floors may cost for good.
func (s *settlement) getSustainableRate() money.Rate {
	last := &s.budgets[len(s.budgets)-1]
	return last.limit.RateOver(last.until - last.from + last.bucketDepth)
}

// computeSpareRates returns the spare floors of the edge of request in proportion to its own, and an even share of them. No
// adoption returns them after its death, so they are few unless the cap has money that no ceiling needs, and the floors of
// unreachable edges count against them.
func (s *settlement) computeSpareRates(request *message.AllowanceRequest) (ownRate, evenRate money.Rate) {
	if request.IsStopping {
		return 0, 0
	}
	floorRate := s.demand.rates[spending.PeriodFloor]
	surplusRate := max(0, s.getSustainableRate()-s.demand.chargedRate-s.unreachableFloorRate)
	totalRate := max(0, floorRate.Scale(spareFloorShare)-s.unreachableFloorRate/2) + surplusRate.Scale(spareSurplusShare)
	ownShare := numeric.DivideOrZero(money.Rate(request.DemandRates[spending.PeriodFloor]), floorRate)
	return totalRate.Scale(ownShare), totalRate / money.Rate(max(1, s.demand.edgeCount))
}

// computeLastingLimit returns Allowance.LastingLimit. The demand includes the room for arrivals.
func (s *settlement) computeLastingLimit(request *message.AllowanceRequest) money.Rate {
	spareRate, evenRate := s.computeSpareRates(request)
	if request.Version == 0 {
		// A first request has no demand from which the arrivals of the next second could be estimated.
		spareRate = max(spareRate, evenRate)
	}
	return money.Rate(request.DemandRates[spending.PeriodGateCeiling]) + max(0, spareRate-money.Rate(request.ArrivalRate))
}

// computeManifestLimit returns Allowance.ManifestLimit. After the edge's death, its unused part stays reserved until the
// media URLs have expired, so it has no share of the cap's surplus.
func (s *settlement) computeManifestLimit(request *message.AllowanceRequest) money.Rate {
	rate := money.Rate(request.ManifestRate)
	if request.IsStopping {
		return rate
	}
	evenRate := max(0, s.getSustainableRate().Scale(spareManifestShare)-s.unreachableManifestRate) / money.Rate(max(1, s.demand.edgeCount))
	return rate + (rate + evenRate).Scale(spareFloorShare) + arrivingManifestFactor*money.Rate(request.ArrivingManifestRate)
}

// computeIdleLength returns Allowance.IdleLengthMs.
func (s *settlement) computeIdleLength() clock.Millis {
	floorShare := numeric.DivideOrZero(s.demand.rates[spending.PeriodFloor]+s.unreachableFloorRate, s.getSustainableRate())
	fraction := (scarceFloorShare - floorShare) / (scarceFloorShare - ampleFloorShare)
	last := &s.budgets[len(s.budgets)-1]
	return clock.Millis(min(max(fraction, 0), 1) * float64(findMaxIdleLength(last.until-last.from)))
}

// findMaxIdleLength limits the time for which a dead edge's idle floors stay reserved to two budget windows.
func findMaxIdleLength(windowLength clock.Millis) clock.Millis {
	return min(maxIdleLength, 2*windowLength)
}

// computeFloorShare returns Allowance.FloorShare.
func (s *settlement) computeFloorShare() float64 {
	floorRate := s.demand.floorRate
	for _, liability := range s.fixed {
		floorRate += liability.FinalRate()
	}
	current := &s.budgets[0]
	currentShare := numeric.DivideOrZero(floorRate.FractionalCostOver(current.until-current.from), max(1, current.limit-current.spent))
	return max(currentShare, numeric.DivideOrZero(floorRate, s.getSustainableRate()))
}

// findLimitingCapFrom returns LedgerStatus.LimitingCapFromMs.
func (s *settlement) findLimitingCapFrom(current *settings.Settings) clock.Millis {
	windows := current.Topology.Windows
	lowest := current.FindLowestCap(s.budgets[0].window)
	floorRate := s.demand.rates[spending.PeriodFloor]
	for _, liability := range s.fixed {
		floorRate += liability.FinalRate()
	}
	if lowest.From.IsZero() || floorRate.FractionalCostOver(windows.Length) < limitingFloorShare*money.Fractional(money.FromDollars(lowest.CapDollars)) {
		return 0
	}
	return windows.StartOf(windows.WindowAt(clock.FromTime(lowest.From)-1) + 1)
}

// forecastViewerCount returns Allowance.ViewerCount. meanViewerCount is the forecast for the rest of the window.
func (s *settlement) forecastViewerCount(meanViewerCount float64) float64 {
	d := &s.demand
	growth := max(0, d.viewersPerSecond*manifestGrowthLength.Seconds())
	return max(d.viewerCount+d.silentViewerCount+growth, meanViewerCount) + d.refusedJoinCount
}

// releaseFloors sets the share of the expired floors that stays reserved, and returns the releases of the unreachable
// incarnations. To an edge, a player that has left looks like one that plays on and cannot reach it, so expired floors
// stay reserved as far as any recent reading could be their spend.
func (l *leadership) releaseFloors(state *State, now clock.Millis, grants []*message.Grant) (releases []*message.Release) {
	s := &l.settlement
	findExpiredRate := func(a *account) money.Rate {
		meteredUntil := l.findMeteredUntil(a.edge)
		if from := l.findOldReadingsFrom(a.edge); from != 0 {
			meteredUntil = min(meteredUntil, from+ratePeriod)
		}
		expiredLength := meteredUntil - a.validUntil - spending.Guard
		switch {
		case len(a.liability.DropBefore(now)) > 1 || expiredLength < 0:
			return 0
		case state.model.MediaURLLifetime > 0 && now < a.findURLExpiry(state.model)+spending.Guard:
			return max(0, a.liability.FinalRate()-a.manifestRate)
		default:
			return a.liability.FinalRate()
		}
	}
	unreachable := slices.DeleteFunc(slices.Clone(state.accounts), func(a *account) bool {
		requestedAt := max(l.startedAt, clock.Millis(l.requests[a.accountKey].GetSentAtMs()))
		return a.incarnation == 0 || now-requestedAt <= maxRequestAge || findExpiredRate(a) == 0 || !l.canSeePlayers(state, a, now)
	})
	var expiredRate money.Rate
	popRates := make([]money.Rate, len(l.usage.pops))
	s.comparedRequests = map[accountKey]*message.AllowanceRequest{}
	// A request that gets no grant may still list floors that an earlier reply has released, which would lower keptShare.
	for _, grant := range grants {
		key := accountKey{topology.NodeID(grant.Edge), grant.Incarnation}
		s.comparedRequests[key] = l.requests[key]
		expiredRate += l.sumReleasableRates(l.requests[key], func(pop uint32, rate money.Rate) { popRates[pop] += rate })
	}
	for _, a := range unreachable {
		expiredRate += findExpiredRate(a)
	}
	s.keptShare, s.popKeptShares = 1, make([]float64, len(popRates))
	if u := &l.usage; u.isComplete && len(u.unexplainedRates) == recentRoundCount {
		unexplainedRate := max(0, slices.Max(u.unexplainedRates), u.meanUnexplainedRate) + l.sumLastRates(state, unreachable)
		keptRate := unexplainedRate.Scale(unreportedFloorFactor*state.model.PeakFactor) + l.sumUncomparedFloors()
		assignedRate := l.assignKeptFloors(popRates, keptRate)
		s.keptShare = min(1, numeric.DivideOrZero(keptRate-assignedRate, expiredRate-assignedRate))
	}
	for _, a := range unreachable {
		if rate := findExpiredRate(a) - findExpiredRate(a).Scale(s.keptShare); rate > 0 {
			releases = append(releases, &message.Release{Edge: string(a.edge), Incarnation: a.incarnation, Rate: int64(rate)})
		}
	}
	return releases
}

// findOldReadingsFrom returns the earliest oldReadingsFrom of the PoPs on which the players of edge may play, or 0.
func (l *leadership) findOldReadingsFrom(edge topology.NodeID) (from clock.Millis) {
	for id := range topology.PopID(len(l.usage.pops)) {
		at := l.usage.pops[id].oldReadingsFrom
		isClosedPath := func(path closedPath) bool { return path.edge == edge && path.pop == id }
		if at != 0 && (from == 0 || at < from) && (l.meter.mayUse(edge, id) || slices.ContainsFunc(l.meter.closedPaths, isClosedPath)) {
			from = at
		}
	}
	return from
}

// sumUncomparedFloors returns the floors that edges have expired after MaxMeterWait, and whose players their slow meters do not show yet.
func (l *leadership) sumUncomparedFloors() (total money.Rate) {
	for edge, totals := range l.usage.expiredTotals {
		if from := l.findOldReadingsFrom(edge); from != 0 {
			total += l.meter.cumulativeExpiredRates[edge] - takeLastSeconds(totals, l.meter.checkpoint-spending.MaxMeterWait-from)[0]
		}
	}
	return total
}

// assignKeptFloors sets popKeptShares so that up to keptRate of expiredRates, which is indexed by PoP, stays on the PoPs with the
// unexplained spend. The floors then outlast a failure of those meters. It returns their sum.
func (l *leadership) assignKeptFloors(expiredRates []money.Rate, keptRate money.Rate) (assignedRate money.Rate) {
	shares := l.settlement.popKeptShares
	for id, expiredRate := range expiredRates {
		rate := min(expiredRate, slices.Max(l.usage.pops[id].unexplainedRates).Scale(unreportedFloorFactor*l.meter.model.PeakFactor))
		shares[id] = numeric.DivideOrZero(rate, expiredRate)
		assignedRate += rate
	}
	for id := range shares {
		shares[id] *= min(1, numeric.DivideOrZero(keptRate, assignedRate))
	}
	return min(assignedRate, keptRate)
}

// fillRelease sets the fields of allowance that release expired floors. It releases none unless the last round has compared a request of key.
func (l *leadership) fillRelease(allowance *message.Allowance, key accountKey) {
	s := &l.settlement
	for _, pop := range l.requests[key].Pops {
		if int(pop) < len(l.usage.pops) && l.hasFailedMeter(topology.PopID(pop)) {
			allowance.UnmeteredPops = append(allowance.UnmeteredPops, pop)
		}
	}
	request := s.comparedRequests[key]
	var assignedRate money.Rate
	releasableRate := l.sumReleasableRates(request, func(pop uint32, rate money.Rate) {
		if share := s.popKeptShares[pop]; share > 0 {
			keptRate := int64(float64(rate) * share)
			allowance.KeptPops, allowance.KeptRates = append(allowance.KeptPops, pop), append(allowance.KeptRates, keptRate)
			assignedRate += money.Rate(keptRate)
		}
	})
	allowance.ReleasedRate = request.GetCumulativeExpiredRate() - int64(float64(releasableRate-assignedRate)*s.keptShare)
}

// sumReleasableRates returns the expired floors of request that no failed meter keeps, and calls visit with the part of each PoP.
func (l *leadership) sumReleasableRates(request *message.AllowanceRequest, visit func(pop uint32, rate money.Rate)) money.Rate {
	total := money.Rate(request.GetExpiredRate())
	for index, pop := range request.GetPops() {
		switch rate := money.Rate(request.ExpiredRates[index]); {
		case rate == 0 || int(pop) >= len(l.usage.pops):
		case l.hasFailedMeter(topology.PopID(pop)):
			total -= rate
		default:
			visit(pop, rate)
		}
	}
	return total
}

// hasFailedMeter reports whether id is in service, and no readings would show its players. A PoP with a gate must have had readings:
// no URL lifetime ends the wait for them, and the gate reports the sessions that it serves.
func (l *leadership) hasFailedMeter(id topology.PopID) bool {
	t := l.meter.model.Topology
	pop := &l.usage.pops[id]
	meter := &l.meter.pops[id]
	if pop.isCompared || pop.oldReadingsFrom != 0 || meter.getReadAt() == 0 && t.Pops[id].Gate != "" || t.Deployment.Pops[id].Retired {
		return false
	}
	// Only a report can contradict a constant counter here. The expired floors are charged on the PoP, and would do so for good.
	isIdle := meter.stall.stuckFrom != 0 && pop.usedRate == 0 && meter.getReadAt() >= l.meter.checkpoint-spending.MaxMeterWait
	return !isIdle
}

// listUnmeteredPops returns LedgerStatus.UnmeteredPops.
func (l *leadership) listUnmeteredPops() (pops []uint32) {
	for id := range l.usage.pops {
		if l.hasFailedMeter(topology.PopID(id)) {
			pops = append(pops, uint32(id))
		}
	}
	return pops
}

// canSeePlayers reports whether the players of the unreachable a would show on the meters of the PoPs that still serve them. If its edge
// runs again, those that have not returned to it are like the players of its own expired floors. A removed edge has been stopped.
func (l *leadership) canSeePlayers(state *State, a *account, now clock.Millis) bool {
	t := state.model.Topology
	runningIndex := slices.IndexFunc(state.accounts, func(peer *account) bool { return peer.edge == a.edge && l.findFreshRequest(peer, now) != nil })
	haveURLsExpired := now >= a.findURLExpiry(state.model)+spending.Guard
	return !slices.ContainsFunc(t.ListEdgePops(a.edge), func(id topology.PopID) bool {
		isMetered := l.usage.pops[id].isCompared
		if !isMetered && runningIndex >= 0 {
			// If a was cut off, it could put players on an idle PoP until its successor started.
			stoppedAt := max(a.acknowledgedAt, min(a.validUntil, state.accounts[runningIndex].openedAt))
			isMetered = !l.hasFailedMeter(id) || l.meter.isIdleUntil(id, stoppedAt-maxRequestAge)
		}
		isServing := !t.Deployment.Pops[id].Retired && (t.Pops[id].Gate != "" || !haveURLsExpired)
		return !isMetered && isServing && !l.meter.isBoundedByLastRate(id, a)
	})
}

// findURLExpiry returns the time from which no PoP without a gate serves the sessions of a.
func (a *account) findURLExpiry(model *spending.CostModel) clock.Millis {
	return max(a.urlsExpireAt, a.validUntil+model.MediaURLLifetime)
}

// sumLastRates returns the spend rate that the stalled counters of the PoPs of unreachable had when they last rose.
func (l *leadership) sumLastRates(state *State, unreachable []*account) (total money.Rate) {
	for index, pop := range state.model.Topology.Pops {
		id := topology.PopID(index)
		if slices.ContainsFunc(unreachable, func(a *account) bool { return l.meter.mayUse(a.edge, id) && l.meter.isBoundedByLastRate(id, a) }) {
			total += pop.Price.RateAt(l.meter.pops[id].stall.priorKbps)
		}
	}
	return total
}

// findMeteredUntil returns Allowance.MeteredUntilMs. The mean rate of a long period between two readings understates a player that
// stopped reporting within it, so only its first ratePeriod counts.
func (l *leadership) findMeteredUntil(edge topology.NodeID) clock.Millis {
	meteredUntil := l.meter.findMeteredAt(edge)
	for id := range l.meter.pops {
		if _, from, _ := l.meter.pops[id].measureRate(1); from+ratePeriod < meteredUntil && l.meter.isInService(edge, topology.PopID(id)) {
			meteredUntil = from + ratePeriod
		}
	}
	return max(meteredUntil, l.meter.checkpoint-spending.MaxMeterWait)
}
