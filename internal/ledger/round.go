package ledger

import (
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger/pacing"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// checkpointDelay gives each PoP time to deliver a reading at or after the checkpoint.
	checkpointDelay = 3 * clock.Second / 2
	// meterCommitInterval is the period at which a round includes the meter's summary.
	meterCommitInterval = 10 * clock.Second
	// maxRequestAge is the age beyond which an edge counts as unreachable.
	maxRequestAge = 3 * clock.Second
	// An incarnation whose two predecessors each ran for less than crashLoopLength, and ended without a final request, gets no
	// reserves until it has run longer.
	crashLoopLength = clock.Minute
)

// leadership is the soft state of one term as leader.
type leadership struct {
	term  uint64
	meter *meter
	pacer *pacing.Pacer
	// requests is the newest request of each edge incarnation.
	requests map[accountKey]*message.AllowanceRequest
	// adoptedAt is the time of the last request with a new adoption.
	adoptedAt                 clock.Millis
	startedAt, haltProposedAt clock.Millis
	freezeProposedAt          clock.Millis
	// round is the last proposed round until it is applied.
	round *message.Round
	// settlement belongs to the last round.
	settlement settlement
	usage      usage
	// sharedFloors are the recent adoptions from issuers that release their sessions themselves.
	sharedFloors []sharedFloor
	// adoptedRates has the floors that adoptions have released from each account. A process that returns commits them again.
	adoptedRates map[accountKey]money.Rate
	// deferredAdoptions wait for the last commitments of their stopping issuers.
	deferredAdoptions []deferredAdoption
	// channelMicros sums the ChannelUsage messages since the last round.
	channelMicros []int64
	// unspendables has the result of computeUnspendable in each recent round.
	unspendables []money.Fractional
}

func newLeadership(state *State, term uint64, now clock.Millis) *leadership {
	return &leadership{
		term: term, meter: newMeter(state), pacer: pacing.NewPacer(state.targetKbps), startedAt: now, adoptedRates: map[accountKey]money.Rate{},
		requests: map[accountKey]*message.AllowanceRequest{}, usage: usage{expiredTotals: map[topology.NodeID][]money.Rate{}},
	}
}

// settlement is the state of the current budget window before a round's grants.
type settlement struct {
	budgets []windowBudget
	// spent bounds the spend up to the meter's checkpoint. estimated is its part that no meter confirms.
	spent, estimated money.Fractional
	// isRefunding is false while the meters bound the spend worse than the liabilities do. Unused allowance is then lost.
	isRefunding bool
	// buffered is the tokens that full buffers leave no use for.
	buffered      money.Fractional
	demand        demand
	grantRequests []grantRequest
	// fixed is the liabilities that this round's grants do not change.
	fixed []spending.Schedule
	// unreachableFloorRate is the floors of the unreachable edges. unreachableManifestRate is the part that may cover manifests.
	unreachableFloorRate, unreachableManifestRate money.Rate
	// popKeptShares has the share of each PoP's expired floors that stays reserved there. keptShare applies to the rest.
	popKeptShares []float64
	keptShare     float64
	// comparedRequests are those whose expired floors these shares divide.
	comparedRequests map[accountKey]*message.AllowanceRequest
	// prepaidRequests are the prepaid reservations of the edges that get a grant.
	prepaidRequests []prepaidRequest
	// overlap is the floors that two liabilities have for the same sessions.
	overlap spending.Schedule
	// spentOverlap is what overlaps and final estimates have added to the spend of budgets[0].
	spentOverlap money.Fractional
}

// demand is the sum of the requests of the reachable edges.
type demand struct {
	rates                      [spending.PeriodCount]money.Rate
	chargedRate, unsteeredRate money.Rate
	// floorRate is the cost of the floors that are already reserved.
	floorRate money.Rate
	// expiringRate is the cost of the idle sessions' ceilings, without the sessions that peers have adopted.
	expiringRate                                    money.Rate
	viewerCount, viewersPerSecond, refusedJoinCount float64
	silentViewerCount                               float64
	edgeCount                                       int
}

// grantRequest belongs to an edge that has acknowledged its allowance and gets a new one in this round.
type grantRequest struct {
	request *message.AllowanceRequest
	grant   *message.Grant
	// maxRate limits all tiers but the floor.
	maxRate                     money.Rate
	getsReserves, getsEvenShare bool
	// spareRate is the floors for joins and moves that no request has reported yet.
	spareRate, lastingLimit money.Rate
	// manifestLimit applies as far as the granted floors reach. heldManifestLimit is that of the acknowledged allowance.
	manifestLimit, heldManifestLimit money.Rate
	// liability is the account's liability after the acknowledgement. minLiability is what it would be after also
	// acknowledging an empty allowance and cutting every active session. held is the acknowledged allowance.
	liability, minLiability, held spending.Schedule
}

// findCheckpoint returns the checkpoint of a round at now. It is a whole second of the budget window, where the
// readings of most PoPs fall.
func findCheckpoint(windows topology.BudgetWindows, now clock.Millis) clock.Millis {
	instant := now - checkpointDelay
	return instant - (instant-windows.StartOf(windows.WindowAt(instant)))%clock.Second
}

// recordRequest takes a request that is newer than the last one of key.
func (l *leadership) recordRequest(key accountKey, request *message.AllowanceRequest) {
	if request.IsFinal {
		// completeAdoptions changes it.
		request = proto.CloneOf(request)
	}
	l.requests[key] = request
	l.meter.recordCharges(key, request)
}

// buildRound settles up to checkpoint, updates the spend price and computes the grants.
func (l *leadership) buildRound(state *State, now, checkpoint clock.Millis) (*message.Round, error) {
	l.meter.reconfigure(state)
	l.meter.advance(checkpoint, state.accounts)
	round := &message.Round{
		BaseMs: int64(state.roundAt), SettingsVersion: state.history.GetCurrent().Version, AtMs: int64(now),
		SpentBoundMicros: int64(l.settle(state, now)), DefersPrepaid: true, DatesCommitmentsEarly: true,
	}
	round.Grants = l.collectRequests(state, now)
	l.measureUsage(state, now)
	round.UnchargedRate = int64(l.usage.unchargedRate)
	round.Releases = append(l.releaseFloors(state, now, round.Grants), l.releaseAdopted(state, now, round.Grants)...)
	for _, a := range state.accounts {
		if a.riseFactor != 0 && state.terms.isRolledBack(a.unscaledVersion) {
			round.RevertedRises = append(round.RevertedRises, &message.AccountKey{Edge: string(a.edge), Incarnation: a.incarnation})
		}
	}
	round.Prepaid = l.collectPrepaid(state, round.Grants)
	l.pace(state, now)
	round.LevelKbps = l.pacer.GetLastTarget()
	if checkpoint-clock.Millis(state.meter.CheckpointMs) >= meterCommitInterval {
		round.Meter = l.meter.encode()
	}

	s := &l.settlement
	next := state.accounts.clone()
	next.applyFindings(state.model, round)
	before := next.listLiabilities()
	l.prepareGrants(state.model, next, round, state.history.GetCurrentMessage().FormerUrlsExpireAtMs)
	l.limitUnpacedDemand()
	allocate(state.model, now, s.budgets, s.grantRequests, s.fixed, s.unreachableFloorRate)
	next.applyGrants(round)
	s.issuePrepaid(state.model, &next, now)
	s.overlap = l.computeOverlap(next, now).Add(spending.NewConstant(l.usage.computeBurstRate()))
	if s.spentOverlap >= 1 || !slices.Equal(s.overlap, noSpend) {
		round.Overlap = &message.Overlap{AtMs: round.AtMs, SpentMicros: int64(s.spentOverlap), Liability: s.overlap.DropBefore(now - spending.Guard).Encode()}
	}
	return round, checkPromise(s.budgets, before, next.listLiabilities())
}

// settle returns the lower of two bounds of the current window's spend and tokens: the previous round's plus all
// liabilities since, and the meter's plus all liabilities since its checkpoint. Neither overrules the readings.
func (l *leadership) settle(state *State, now clock.Millis) money.Micros {
	from := now - spending.Guard
	s := settlement{overlap: noSpend}
	window := state.model.Topology.Windows.WindowAt(from)
	s.spent, s.estimated = l.meter.computeSpend(window)
	metered := s.spent - s.estimated
	var sinceCheckpoint money.Fractional
	var rate money.Rate
	for _, a := range state.accounts {
		s.buffered += l.meter.findBuffered(a)
		rate += a.liability.RateAt(l.meter.checkpoint)
		sinceCheckpoint += a.liability.Integrate(l.meter.checkpoint, from)
	}
	// Add what the token buckets can hold. Sessions on a PoP with a late meter are excluded, because the charges that
	// replace that meter already include their buckets.
	if s.estimated > 0 {
		unmeteredRate := min(rate, l.sumUnmeteredRates(l.meter.checkpoint))
		rate -= unmeteredRate
		s.buffered = max(0, s.buffered-unmeteredRate.FractionalCostOver(state.model.BucketDepth))
	}
	tokens := rate.FractionalCostOver(state.model.BucketDepth) - s.buffered
	liabilityBound := state.computeSpentBound(from)
	bound := max(metered, min(liabilityBound, s.spent+tokens+sinceCheckpoint))
	s.isRefunding = s.estimated == 0 || bound >= s.spent+tokens
	minBound := metered
	if logged, charged := l.meter.computeLoggedSpend(window); logged > charged || l.meter.hasWithdrawnRefunds {
		// Some players have exceeded their charges, or an earlier bound was too low, so the liabilities do not bound the spend.
		minBound = max(minBound, s.spent+tokens)
		bound = max(bound, minBound)
	}
	netBound := liabilityBound - state.computeSpentOverlap(from)
	s.spentOverlap = max(0, bound-max(netBound, minBound-l.meter.updateOverestimate(window, s.spent-netBound)))
	l.meter.hasWithdrawnRefunds = false
	s.spent = max(metered, min(s.spent, bound-tokens))
	s.estimated = s.spent - metered
	s.budgets = listWindowBudgets(state.model, state.history.GetCurrent(), from, money.Fractional(bound.RoundUp()))
	l.settlement = s
	return bound.RoundUp()
}

// computeSpentBound extends spentBound to instant, assuming that every liability was spent.
func (s *State) computeSpentBound(instant clock.Millis) money.Fractional {
	budget := newWindowBudget(s.model, s.history.GetCurrent(), s.model.Topology.Windows.WindowAt(instant))
	if from := s.roundAt - spending.Guard; from >= budget.from {
		budget = windowBudget{from: from, spent: money.Fractional(s.spentBound)}
	}
	budget.until = instant
	return budget.computeCommitted(s.accounts.listLiabilities())
}

// computeSpentOverlap returns the part of computeSpentBound(instant) that is counted twice.
func (s *State) computeSpentOverlap(instant clock.Millis) money.Fractional {
	if s.overlap == nil || s.overlap.AtMs != int64(s.roundAt) {
		return 0
	}
	last := settlement{
		budgets: listWindowBudgets(s.model, s.history.GetCurrent(), s.roundAt-spending.Guard, money.Fractional(s.spentBound)),
		overlap: spending.DecodeSchedule(s.overlap.Liability), spentOverlap: money.Fractional(s.overlap.SpentMicros),
	}
	return last.extendSpentOverlap(instant)
}

// findRecentRequest returns the newest request of key, or nil if it is too old to answer.
func (l *leadership) findRecentRequest(key accountKey, now clock.Millis) *message.AllowanceRequest {
	if request := l.requests[key]; now-clock.Millis(request.GetSentAtMs()) <= maxRequestAge {
		return request
	}
	return nil
}

// findFreshRequest returns the newest request of a, or nil if that incarnation is unreachable in either direction.
func (l *leadership) findFreshRequest(a *account, now clock.Millis) *message.AllowanceRequest {
	request := l.findRecentRequest(a.accountKey, now)
	if request.GetVersion() < a.version && now-max(clock.Millis(a.version), l.startedAt) > maxRequestAge {
		return nil
	}
	return request
}

// collectRequests sums the demand, and returns a grant without a schedule for each edge that can get one.
func (l *leadership) collectRequests(state *State, now clock.Millis) (grants []*message.Grant) {
	d := &l.settlement.demand
	for _, key := range slices.SortedFunc(maps.Keys(l.requests), accountKey.compare) {
		a := state.accounts.find(key)
		request := l.findRecentRequest(key, now)
		if request == nil || a != nil && l.findFreshRequest(a, now) == nil {
			if a == nil {
				delete(l.requests, key)
			}
			continue
		}
		for period, rate := range request.DemandRates {
			d.rates[period] += money.Rate(rate)
		}
		d.edgeCount++
		d.chargedRate += money.Rate(request.ChargedRate)
		d.unsteeredRate += money.Rate(request.UnsteeredRate)
		d.floorRate += spending.DecodeSchedule(request.Commitment).FinalRate()
		d.expiringRate += spending.DecodeSchedule(request.Expiring).RateAt(now)
		d.viewerCount += float64(request.ViewerCount)
		d.silentViewerCount += float64(request.SilentViewerCount)
		d.viewersPerSecond += request.ViewersPerSecond
		d.refusedJoinCount += float64(request.RefusedJoinCount)
		isAcknowledgement := a == nil || clock.Millis(request.SentAtMs) > a.acknowledgedAt && (request.Version >= a.version || request.IsFinal)
		if isAcknowledgement && request.SettingsVersion >= state.history.GetCurrent().Version && state.model.Topology.FindNode(key.edge) != nil {
			grants = append(grants, &message.Grant{
				Edge: string(key.edge), Incarnation: key.incarnation, AcknowledgedAtMs: request.SentAtMs, Committed: request.Commitment,
				Credits: request.Credits, IsFinal: request.IsFinal, FinalPops: request.FinalPops,
			})
		}
	}
	d.expiringRate = max(0, d.expiringRate)
	s := &l.settlement
	for _, a := range state.accounts {
		if a.incarnation != 0 && now-a.acknowledgedAt > maxRequestAge && l.findFreshRequest(a, now) == nil {
			s.unreachableFloorRate += a.liability.FinalRate()
			s.unreachableManifestRate += min(a.liability.FinalRate(), a.manifestRate)
		}
	}
	return grants
}

// prepareGrants divides acknowledged, the accounts after the findings of round, into grant requests and fixed liabilities.
func (l *leadership) prepareGrants(model *spending.CostModel, acknowledged accounts, round *message.Round, formerURLsExpireAtMs int64) {
	s := &l.settlement
	now := clock.Millis(round.AtMs)
	from := now - spending.Guard
	grants := round.Grants
	crashCounts := map[topology.NodeID]int{}
	for _, a := range acknowledged {
		if a.acknowledgedAt-a.openedAt < crashLoopLength && now-a.acknowledgedAt < 2*crashLoopLength && l.findFreshRequest(a, now) == nil && !l.isClosed(a) {
			crashCounts[a.edge]++
		}
	}
	for _, a := range acknowledged {
		liability := a.liability.DropBefore(from)
		if s.requestPrepaid(a, liability) {
			continue
		}
		if len(grants) == 0 || grants[0].Incarnation != a.incarnation || grants[0].Edge != string(a.edge) {
			s.fixed = append(s.fixed, liability)
			continue
		}
		r := grantRequest{request: l.requests[a.accountKey], grant: grants[0], maxRate: math.MaxInt64, held: a.granted, liability: liability}
		grants = grants[1:]
		floor := spending.NewConstant(spending.DecodeSchedule(r.grant.Committed).FinalRate())
		afterCuts := floor.Add(spending.DecodeSchedule(r.request.Expiring).Max(noSpend))
		r.minLiability = liability.SwitchAt(max(from, a.acknowledgedAt+spending.Guard), afterCuts).Min(liability).DropBefore(from)
		r.getsReserves = !r.request.IsStopping && (crashCounts[a.edge] < 2 || now-a.openedAt >= crashLoopLength)
		r.getsEvenShare = s.isRefunding || s.unreachableFloorRate == 0 || now-a.openedAt < spending.ConfirmationTimeout
		ownRate, evenRate := s.computeSpareRates(r.request)
		r.spareRate = money.Rate(r.request.ArrivalRate) + max(ownRate, evenRate)
		r.lastingLimit = s.computeLastingLimit(r.request)
		r.manifestLimit = s.computeManifestLimit(r.request)
		r.heldManifestLimit = a.manifestLimit
		r.grant.ValidUntilMs = int64(now + crashLoopLength)
		if r.getsReserves {
			r.grant.ValidUntilMs = int64(now + max(findAllowanceLength(model), s.computeIdleLength()+renewalMargin))
		}
		// The process may have adopted sessions from before a cut of the lifetime.
		r.grant.UrlsExpireAtMs = max(r.grant.ValidUntilMs+int64(model.MediaURLLifetime), formerURLsExpireAtMs)
		s.grantRequests = append(s.grantRequests, r)
	}
}
