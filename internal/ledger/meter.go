package ledger

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxQueuedReadingCount bounds the readings of one PoP between two rounds.
	maxQueuedReadingCount = spending.MaxReadingCount
	// ratePeriod is the period over which the spend rate is measured.
	ratePeriod = 4 * clock.Second
	// fineEstimateLength is the age up to which a PoP's charges are kept by the second.
	fineEstimateLength = 90 * clock.Second
)

// meter is the leader's bound of the spend up to a checkpoint. Where a PoP's readings end before the checkpoint, the
// edges' charges for that PoP stand in for them; where an edge's charges are missing too, its liability does.
//
// It is soft state. Some rounds commit a summary, from which the next leader continues.
type meter struct {
	model *spending.CostModel
	terms termsHistory
	// closedPaths are those of all terms.
	closedPaths []closedPath
	// lowestKbps is the lowest rung of any channel.
	lowestKbps int64
	// fallbacks and origins are the results of listFallbacks.
	fallbacks, origins             [][]topology.PopID
	checkpoint, previousCheckpoint clock.Millis
	pops                           []popMeter
	// edges is in ascending order of key.
	edges   []*edgeMeter
	windows []*message.WindowSpend
	// firstChangedWindow is the oldest window that differs from the committed summary.
	firstChangedWindow topology.BudgetWindow
	// hasWithdrawnRefunds means that a meter has turned out later than it seemed, since the last settlement.
	hasWithdrawnRefunds bool
	// finalizedCost is the estimates that the last advance has made final.
	finalizedCost money.Fractional
	// cumulativeExpiredRates sums, for each edge, the expired floors of which this leader has learned.
	cumulativeExpiredRates map[topology.NodeID]money.Rate
}

type popMeter struct {
	// readings are the newest applied readings that span ratePeriod. They share a counter.
	readings []*message.MeterReading
	queue    []*message.MeterReading
	// baseline is the earliest of the pop-agents' window baselines that followed readings, with its stated time. It may be nil.
	baseline *message.MeterReading
	// displaced is the charges of silent sessions that the readings have not shown.
	charges, displaced estimates
	// finalized is what finalizeEstimates has last taken out of charges.
	finalized estimates
	// unshown is the recent charges beyond the readings, and undisplaced those of silent sessions, that are not in displaced.
	unshown, undisplaced money.Fractional
	// surplus is the metered cost beyond the charges and token buckets of the PoP's own sessions.
	surplus estimates
	// burstCost is the recent cost beyond the charges that those buckets may have paid. They held at most maxBurstCost.
	burstCost, maxBurstCost money.Fractional
	// shortfall is the cost that the counter lacks in the checkpoint's window.
	shortfall money.Micros
	// recentCost and recentUse are decaying sums over the increments, and recentLength is the decaying maximum of their lengths.
	recentCost, recentUse money.Fractional
	recentLength          clock.Millis
	// stall has since 0 if the counter rose at the last reading.
	stall stall
	// lag has been subtracted from the times of readings and queue.
	lag clock.Millis
	// advancedAt is the checkpoint at which a reading was last applied.
	advancedAt clock.Millis
	// implausibleAt is the checkpoint at which a reading was last found implausible, or 0.
	implausibleAt clock.Millis
	// fellBehindAt is the checkpoint at which a stall last ended without most of its bytes, or 0.
	fellBehindAt clock.Millis
}

// getLastReading returns the last applied reading, or nil.
func (p *popMeter) getLastReading() *message.MeterReading {
	if len(p.readings) == 0 {
		return nil
	}
	return p.readings[len(p.readings)-1]
}

// getReadAt returns the time of the last applied reading, or 0.
func (p *popMeter) getReadAt() clock.Millis { return clock.Millis(p.getLastReading().GetMeteredAtMs()) }

// getMeteredAt returns the time up to which the readings show the PoP's bytes, or 0.
func (p *popMeter) getMeteredAt() clock.Millis {
	return cmp.Or(p.stall.stuckFrom, p.getReadAt())
}

// measureRate returns the mean spend rate of the readings, and their period, which is empty if there are under two.
func (p *popMeter) measureRate(price money.Price) (rate money.Rate, from, until clock.Millis) {
	if len(p.readings) < 2 {
		return 0, p.getReadAt(), p.getReadAt()
	}
	first := p.readings[0]
	last := p.readings[len(p.readings)-1]
	kbps := 8 * float64(last.CumulativeBytes-first.CumulativeBytes) / float64(last.MeteredAtMs-first.MeteredAtMs)
	return price.RateAt(1).Scale(kbps), clock.Millis(first.MeteredAtMs), clock.Millis(last.MeteredAtMs)
}

// isDelivering reports whether readings still arrive at checkpoint, if the last ones cover periodLength.
func (p *popMeter) isDelivering(checkpoint, periodLength clock.Millis) bool {
	return checkpoint-p.advancedAt <= 2*max(periodLength, ratePeriod)
}

// measureReadingGap returns the time for which the PoP has delivered no new reading, or only those of a stuck counter.
func (p *popMeter) measureReadingGap(checkpoint clock.Millis) clock.Millis {
	return max(0, checkpoint-max(p.advancedAt, p.getReadAt())) + p.getReadAt() - p.getMeteredAt()
}

type edgeMeter struct {
	accountKey
	// baseline is the request whose charges were last added to the PoPs. They replace the estimates since attributedFrom.
	baseline       *message.AllowanceRequest
	attributedFrom clock.Millis
	// firstSentAt is the time of the first request that this leader got.
	firstSentAt clock.Millis
	// recentRequests reach back to the checkpoint.
	recentRequests []*message.AllowanceRequest
	// unattributed is the liability during the times that the charges do not cover.
	unattributed estimates
}

func newMeter(state *State) *meter {
	committed := state.meter
	m := &meter{checkpoint: clock.Millis(committed.CheckpointMs), firstChangedWindow: math.MaxInt64}
	m.cumulativeExpiredRates = map[topology.NodeID]money.Rate{}
	m.reconfigure(state)
	for id, encoded := range committed.Pops {
		pop := &m.pops[id]
		pop.lag = clock.Millis(encoded.LagMs)
		pop.stall = decodeStall(encoded.Stall)
		pop.shortfall = money.Micros(encoded.ShortfallMicros)
		pop.recentCost, pop.recentUse = money.Fractional(encoded.RecentCostMicros), money.Fractional(encoded.RecentUseMicros)
		pop.recentLength = clock.Millis(encoded.RecentLengthMs)
		pop.queue = slices.Clone(encoded.PendingReadings)
		if encoded.Reading != nil {
			pop.readings = []*message.MeterReading{encoded.Reading}
		}
		undated := estimate{until: m.checkpoint + checkpointDelay + clock.Second, cost: money.Fractional(encoded.EstimateMicros)}
		pop.charges = decodeEstimates(encoded.Charges).add(undated)
		pop.displaced = decodeEstimates(encoded.Displaced)
		pop.surplus = decodeEstimates(encoded.Surplus)
	}
	// The estimates of an edge's incarnations become one list.
	byEnd := func(a, b *message.EdgeEstimate) int { return cmp.Compare(a.UntilMs, b.UntilMs) }
	for _, encoded := range slices.SortedStableFunc(slices.Values(committed.Edges), byEnd) {
		edge := m.openEdge(accountKey{edge: topology.NodeID(encoded.Edge)})
		edge.unattributed = append(edge.unattributed, estimate{
			from: clock.Millis(encoded.FromMs), until: clock.Millis(encoded.UntilMs), cost: money.Fractional(encoded.Micros),
		})
	}
	for _, spend := range committed.Windows {
		m.windows = append(m.windows, proto.CloneOf(spend))
	}
	return m
}

// markCommitted records that the last result of encode was applied.
func (m *meter) markCommitted() {
	m.firstChangedWindow = math.MaxInt64
	m.windows = m.windows[max(0, len(m.windows)-retainedWindowCount):]
}

// encode summarizes m. The result is valid until the next advance.
func (m *meter) encode() *message.MeterState {
	encoded := &message.MeterState{KeepsHistory: true, CheckpointMs: int64(m.checkpoint), Pops: make([]*message.PopMeter, len(m.pops))}
	windows := m.model.Topology.Windows
	start := m.getWindowStart()
	end := windows.StartOf(windows.WindowAt(m.checkpoint) + 1)
	for id := range m.pops {
		pop := &m.pops[id]
		encoded.Pops[id] = &message.PopMeter{
			Reading: pop.getLastReading(), LagMs: int64(pop.lag), Stall: pop.stall.encode(), ShortfallMicros: int64(pop.shortfall),
			RecentCostMicros: float32(pop.recentCost), RecentUseMicros: float32(pop.recentUse), RecentLengthMs: int64(pop.recentLength),
			Charges:   pop.charges.summarize(min(pop.getReadAt(), max(start, pop.getMeteredAt()))-m.getLookback(), end-m.getLookback()).encode(),
			Displaced: pop.displaced.summarize(m.findDisplacedFrom(topology.PopID(id), start), end).encode(),
			Surplus:   pop.surplus.summarize(start, end).encode(),
			PendingReadings: slices.DeleteFunc(slices.Clone(pop.queue), func(reading *message.MeterReading) bool {
				return clock.Millis(reading.MeteredAtMs) >= m.checkpoint
			}),
		}
	}
	for _, edge := range m.edges {
		for _, part := range edge.unattributed.summarize(0, end-m.getLookback()) {
			encoded.Edges = append(encoded.Edges, &message.EdgeEstimate{
				Edge: string(edge.edge), FromMs: int64(part.from), UntilMs: int64(part.until), Micros: int64(part.cost.RoundUp()),
			})
		}
	}
	index, _ := searchWindows(m.windows, m.firstChangedWindow)
	encoded.Windows = m.windows[index:]
	return encoded
}

func (m *meter) reconfigure(state *State) {
	if m.model != state.model {
		m.model = state.model
		m.terms = state.terms
		m.closedPaths = nil
		for _, terms := range m.terms {
			m.closedPaths = append(m.closedPaths, terms.closedPaths...)
		}
		m.fallbacks, m.origins = listFallbacks(m.model.Topology)
		m.lowestKbps = math.MaxInt64
		for index := range m.model.Topology.Channels {
			m.lowestKbps = min(m.lowestKbps, int64(m.model.Topology.Channels[index].Ladder[0]))
		}
		m.pops = sliceutil.Extend(m.pops, len(m.model.Topology.Pops))
	}
}

// getLookback returns how long before a byte is sent its cost may have been charged.
func (m *meter) getLookback() clock.Millis { return m.model.BucketDepth + spending.Guard }

// getWindowStart returns the start of the checkpoint's budget window.
func (m *meter) getWindowStart() clock.Millis {
	return m.model.Topology.Windows.StartOf(m.model.Topology.Windows.WindowAt(m.checkpoint))
}

func (m *meter) openEdge(key accountKey) *edgeMeter {
	index, found := slices.BinarySearchFunc(m.edges, key, func(e *edgeMeter, key accountKey) int { return e.compare(key) })
	if !found {
		m.edges = slices.Insert(m.edges, index, &edgeMeter{accountKey: key})
	}
	return m.edges[index]
}

// recordCharges adds the charges that request reports beyond the previous request of its edge.
func (m *meter) recordCharges(key accountKey, request *message.AllowanceRequest) {
	edge := m.openEdge(key)
	baseline := edge.baseline
	edge.baseline = request
	edge.recentRequests = append(edge.recentRequests[max(0, len(edge.recentRequests)-int(maxRequestAge/spending.RequestInterval)):], request)
	sentAt := clock.Millis(request.SentAtMs)
	if baseline == nil {
		edge.firstSentAt = sentAt
		m.cumulativeExpiredRates[key.edge] += money.Rate(request.ExpiredRate)
		// An incarnation without an allowance has had no liability of its own.
		if request.Version != 0 {
			edge.attributedFrom = sentAt + spending.Guard
		}
		return
	}
	m.cumulativeExpiredRates[key.edge] += money.Rate(max(0, request.CumulativeExpiredRate-baseline.CumulativeExpiredRate))
	for index, pop := range request.Pops {
		if int(pop) < len(m.pops) {
			m.pops[pop].charges = m.pops[pop].charges.add(m.estimateCharges(baseline, request, index))
		}
	}
}

// estimateCharges returns the charges between two requests of an edge, on the PoP at index in request.
func (m *meter) estimateCharges(baseline, request *message.AllowanceRequest, index int) estimate {
	pop := topology.PopID(request.Pops[index])
	from := clock.Millis(baseline.SentAtMs)
	until := clock.Millis(request.SentAtMs)
	charged := money.Fractional(request.ChargedMicros[index])
	silentRate := money.Rate(request.SilentRates[index])
	var earlierKbps int64
	if position, found := slices.BinarySearch(baseline.Pops, uint32(pop)); found {
		earlierKbps = m.getUsedKbps(baseline, position)
		charged -= money.Fractional(baseline.ChargedMicros[position])
		silentRate = max(silentRate, money.Rate(baseline.SilentRates[position]))
	}
	usedKbps := m.getUsedKbps(request, index)
	if until-from > maxRequestAge {
		// The use may have changed at any time between the requests.
		usedKbps = min(usedKbps, earlierKbps)
	}
	// An edge charges the old costs until it has the settings of a rise.
	factor := money.Fractional(m.terms.computeRiseFactor(baseline.SettingsVersion, until))
	price, _ := m.terms.findPriceAt(pop, until)
	return estimate{
		from: from, until: until, cost: factor * charged, silent: factor * silentRate.FractionalCostOver(until-from),
		used: price.RateAt(usedKbps).FractionalCostOver(until - from),
	}
}

// getUsedKbps returns the use of the PoP at index in request. A use below every rendition is the nominal one of paused players.
func (m *meter) getUsedKbps(request *message.AllowanceRequest, index int) int64 {
	if kbps := request.UsedKbps[index]; kbps >= m.lowestKbps {
		return kbps
	}
	return 0
}

// recordReading queues reading for the next advance.
func (m *meter) recordReading(reading *message.MeterReading) {
	pop := &m.pops[reading.Pop]
	reading = backdateReading(reading, pop.lag)
	index, found := slices.BinarySearchFunc(pop.queue, reading, func(a, b *message.MeterReading) int {
		return cmp.Compare(a.MeteredAtMs, b.MeteredAtMs)
	})
	if !found && clock.Millis(reading.MeteredAtMs) > pop.getReadAt() && len(pop.queue) < maxQueuedReadingCount {
		pop.queue = slices.Insert(pop.queue, index, reading)
	}
}

// advance moves the checkpoint forward.
func (m *meter) advance(checkpoint clock.Millis, open accounts) {
	m.previousCheckpoint = m.checkpoint
	m.checkpoint = checkpoint
	m.finalizedCost = 0
	keepFrom := m.getWindowStart() - m.getLookback()
	from := max(m.previousCheckpoint, keepFrom)
	for _, a := range open {
		edge := m.openEdge(a.accountKey)
		edge.unattributed = edge.unattributed.add(estimate{from: from, until: checkpoint, cost: a.getOwnLiability().Integrate(from, checkpoint)})
		edge.unattributed = edge.unattributed.dropWithin(edge.attributedFrom, clock.Millis(edge.baseline.GetSentAtMs())-spending.Guard)
	}
	coarseUntil := checkpoint - m.getLookback() - ratePeriod
	for id := range m.pops {
		pop := &m.pops[id]
		if m.previousCheckpoint < m.getWindowStart() {
			pop.shortfall = 0
		}
		m.applyReadings(topology.PopID(id))
		// The charges of a late meter's time are compared with its readings, also in the next window. Any meter may turn out late.
		_, readFrom, _ := pop.measureRate(0)
		dropUntil := max(min(keepFrom, checkpoint-spending.MaxMeterWait), min(readFrom, pop.getMeteredAt(), checkpoint-lagCount*lagStep)-m.getLookback())
		pop.charges = pop.charges.prune(dropUntil, checkpoint-fineEstimateLength)
	}
	for id := range m.pops {
		if pop := &m.pops[id]; len(pop.displaced) > 0 {
			pop.displaced = pop.displaced.prune(m.findDisplacedFrom(topology.PopID(id), m.getWindowStart()), coarseUntil)
		}
		if pop := &m.pops[id]; len(pop.surplus) > 0 {
			pop.surplus = pop.surplus.prune(m.findSurplusFrom(topology.PopID(id), m.getWindowStart()), coarseUntil)
		}
	}
	m.edges = slices.DeleteFunc(m.edges, func(edge *edgeMeter) bool {
		if len(edge.unattributed) > 0 {
			edge.unattributed = edge.unattributed.prune(max(keepFrom, m.findRefundedUntil(edge.accountKey)-m.getLookback()), coarseUntil)
		}
		return len(edge.unattributed) == 0 && open.find(edge.accountKey) == nil && clock.Millis(edge.baseline.GetSentAtMs()) < coarseUntil
	})
}

// findBuffered returns the tokens that the sessions of a cannot use at the checkpoint, on any PoP's clock.
func (m *meter) findBuffered(a *account) money.Fractional {
	lowest := money.Fractional(math.Inf(1))
	until := m.checkpoint + spending.Guard
	for _, request := range slices.Backward(m.openEdge(a.accountKey).recentRequests) {
		chargedRate := money.Rate(request.ChargedRate)
		if sentAt := clock.Millis(request.SentAtMs); sentAt < until {
			lowest = min(lowest, money.Fractional(request.BufferedMicros)-chargedRate.FractionalCostOver(until-sentAt))
			until = sentAt
		}
		if until <= m.checkpoint-spending.Guard {
			// A session stays charged for an expired ceiling until its next report, so chargedRate can exceed the liability.
			unpaidRate := max(0, chargedRate-a.getOwnLiability().RateAt(m.checkpoint))
			return max(0, lowest-unpaidRate.FractionalCostOver(m.model.BucketDepth))
		}
	}
	return 0
}

// findMeteredAt returns the time, at most the checkpoint, up to which all PoPs in service at edge are metered.
func (m *meter) findMeteredAt(edge topology.NodeID) clock.Millis {
	meteredAt := m.checkpoint
	for id := range m.pops {
		if at := m.pops[id].getMeteredAt(); at < meteredAt && m.isInService(edge, topology.PopID(id)) {
			meteredAt = at
		}
	}
	return meteredAt
}

// findRefundedUntil returns the time up to which readings replace the liabilities of key. It is findMeteredAt, also for the
// PoPs that are out of service and can still have passive players. Prepaid seats that no process has claimed have none.
func (m *meter) findRefundedUntil(key accountKey) clock.Millis {
	meteredAt := m.findMeteredAt(key.edge)
	for _, path := range m.closedPaths {
		if key.incarnation != 0 && path.edge == key.edge && path.until > m.getWindowStart() {
			meteredAt = min(meteredAt, m.pops[path.pop].getMeteredAt())
		}
	}
	return meteredAt
}

// measureReadingGap returns the longest time for which a PoP in service at edge has delivered no new reading.
func (m *meter) measureReadingGap(edge topology.NodeID) (readingGap clock.Millis) {
	for id := range m.pops {
		pop := &m.pops[id]
		if age := pop.measureReadingGap(m.checkpoint); age > readingGap && m.isInService(edge, topology.PopID(id)) {
			readingGap = age
		}
	}
	return readingGap
}

func (m *meter) isInService(edge topology.NodeID, pop topology.PopID) bool {
	return !m.model.Topology.Deployment.Pops[pop].Retired && m.mayUse(edge, pop)
}

// mayUse reports whether the sessions of edge may play from pop. Those of a removed edge may use any.
func (m *meter) mayUse(edge topology.NodeID, pop topology.PopID) bool {
	node := m.model.Topology.FindNode(edge)
	return node == nil || slices.ContainsFunc(node.RegionIDs, func(region topology.RegionID) bool {
		_, found := slices.BinarySearch(m.model.Topology.Regions[region].Pops, pop)
		return found
	})
}

// computeSpend bounds the spend of window up to the checkpoint. estimated is the part that no meter confirms.
func (m *meter) computeSpend(window topology.BudgetWindow) (total, estimated money.Fractional) {
	// lagCharges is the part of estimated that only a hidden lag adds.
	var lagCharges money.Fractional
	if start := m.model.Topology.Windows.StartOf(window); m.checkpoint > start {
		for id := range m.pops {
			pop := &m.pops[id]
			charges := m.sumUnmetered(pop.charges, start, pop.getMeteredAt())
			estimated += charges + m.sumHiddenCharges(topology.PopID(id), start)
			if pop.lag > 0 {
				lagCharges += charges - m.sumUnmetered(pop.charges, start, pop.getMeteredAt()+pop.lag)
			}
		}
		estimated += m.sumUnattributed(start) + m.sumDisplaced(start) - m.sumMovedCharges(start)
	}
	if index, found := searchWindows(m.windows, window); found {
		// A hidden lag is an inference. The bound is the higher of those with and without it.
		estimated += max(0, money.Fractional(m.windows[index].DisputedMicros)-lagCharges)
		logged, charged := m.computeLoggedSpend(window)
		estimated = max(0, estimated-charged)
		return money.Fractional(m.windows[index].BoundMicros) + logged + estimated, estimated
	}
	return estimated, estimated
}

// sumUnattributed returns the liabilities that stand in for both charges and readings, in the window that begins at start.
func (m *meter) sumUnattributed(start clock.Millis) (total money.Fractional) {
	for _, edge := range m.edges {
		if len(edge.unattributed) > 0 {
			total += m.sumUnmetered(edge.unattributed, start, m.findRefundedUntil(edge.accountKey))
		}
	}
	return total
}

// sumUnmetered returns the part of charges that stands in for the readings after meteredAt, in the window that begins at start.
func (m *meter) sumUnmetered(charges estimates, start, meteredAt clock.Millis) money.Fractional {
	if meteredAt >= m.checkpoint {
		return 0
	}
	return charges.sumOverlapping(max(start, meteredAt)-m.getLookback(), spending.Forever)
}
