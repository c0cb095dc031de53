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
	maxQueuedReadingCount = 32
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
	model                          *spending.CostModel
	checkpoint, previousCheckpoint clock.Millis
	pops                           []popMeter
	// edges is in ascending order of key.
	edges   []*edgeMeter
	windows []*message.WindowSpend
	// firstChangedWindow is the oldest window that differs from the committed summary.
	firstChangedWindow topology.BudgetWindow
}

type popMeter struct {
	// readings are the newest applied readings that span ratePeriod. They share a counter.
	readings []*message.MeterReading
	queue    []*message.MeterReading
	charges  estimates
	// lag has been subtracted from the times of readings and queue.
	lag clock.Millis
	// advancedAt is the checkpoint at which a reading was last applied.
	advancedAt clock.Millis
	// implausibleAt is the checkpoint at which a reading was last found implausible, or 0.
	implausibleAt clock.Millis
}

// getMeteredAt returns the time of the last applied reading, or 0.
func (p *popMeter) getMeteredAt() clock.Millis {
	if len(p.readings) == 0 {
		return 0
	}
	return clock.Millis(p.readings[len(p.readings)-1].MeteredAtMs)
}

// measureRate returns the mean spend rate of the readings, and their period, which is empty if there are under two.
func (p *popMeter) measureRate(price money.Price) (rate money.Rate, from, until clock.Millis) {
	if len(p.readings) < 2 {
		return 0, p.getMeteredAt(), p.getMeteredAt()
	}
	first := p.readings[0]
	last := p.readings[len(p.readings)-1]
	kbps := 8 * float64(last.CumulativeBytes-first.CumulativeBytes) / float64(last.MeteredAtMs-first.MeteredAtMs)
	return price.RateAt(1).Scale(kbps), clock.Millis(first.MeteredAtMs), clock.Millis(last.MeteredAtMs)
}

// measureReadingGap returns the time for which the PoP has delivered no new reading.
func (p *popMeter) measureReadingGap(checkpoint clock.Millis) clock.Millis {
	return max(0, checkpoint-max(p.advancedAt, p.getMeteredAt()))
}

type edgeMeter struct {
	accountKey
	// baseline is the request whose charges were last added to the PoPs. They replace the estimates since attributedFrom.
	baseline       *message.AllowanceRequest
	attributedFrom clock.Millis
	// recentRequests reach back to the checkpoint.
	recentRequests []*message.AllowanceRequest
	// unattributed is the liability during the times that the charges do not cover.
	unattributed estimates
}

func newMeter(model *spending.CostModel, committed *message.MeterState) *meter {
	m := &meter{checkpoint: clock.Millis(committed.CheckpointMs), firstChangedWindow: math.MaxInt64}
	m.reconfigure(model)
	for pop, encoded := range committed.Pops {
		m.pops[pop].lag = clock.Millis(encoded.LagMs)
		if encoded.Reading != nil {
			m.pops[pop].readings = []*message.MeterReading{encoded.Reading}
		}
		until := m.checkpoint + checkpointDelay + clock.Second
		m.pops[pop].charges = estimates{}.add(estimate{until: until, cost: money.Fractional(encoded.EstimateMicros)})
	}
	for _, encoded := range committed.Edges {
		edge := m.openEdge(accountKey{edge: topology.NodeID(encoded.Edge)})
		edge.unattributed = edge.unattributed.add(estimate{until: clock.Millis(encoded.UntilMs), cost: money.Fractional(encoded.Micros)})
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
	for id := range m.pops {
		pop := &m.pops[id]
		from := max(m.getWindowStart(), pop.getMeteredAt()) - m.getLookback()
		encoded.Pops[id] = &message.PopMeter{LagMs: int64(pop.lag), EstimateMicros: int64(pop.charges.sumOverlapping(from, spending.Forever).RoundUp())}
		if len(pop.readings) > 0 {
			encoded.Pops[id].Reading = pop.readings[len(pop.readings)-1]
		}
	}
	for _, edge := range m.edges {
		if count := len(edge.unattributed); count > 0 {
			encoded.Edges = append(encoded.Edges, &message.EdgeEstimate{
				Edge: string(edge.edge), UntilMs: int64(edge.unattributed[count-1].until),
				Micros: int64(edge.unattributed.sumOverlapping(0, spending.Forever).RoundUp()),
			})
		}
	}
	index, _ := searchWindows(m.windows, m.firstChangedWindow)
	encoded.Windows = m.windows[index:]
	return encoded
}

func (m *meter) reconfigure(model *spending.CostModel) {
	m.model = model
	m.pops = sliceutil.Extend(m.pops, len(model.Topology.Pops))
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
		// An incarnation without an allowance has had no liability of its own.
		if request.Version != 0 {
			edge.attributedFrom = sentAt + spending.Guard
		}
		return
	}
	for index, pop := range request.Pops {
		charged := request.ChargedMicros[index]
		if position, found := slices.BinarySearch(baseline.Pops, pop); found {
			charged -= baseline.ChargedMicros[position]
		}
		if int(pop) < len(m.pops) {
			m.pops[pop].charges = m.pops[pop].charges.add(estimate{from: clock.Millis(baseline.SentAtMs), until: sentAt, cost: money.Fractional(charged)})
		}
	}
}

// recordReading queues reading for the next advance.
func (m *meter) recordReading(reading *message.MeterReading) {
	pop := &m.pops[reading.Pop]
	reading = backdateReading(reading, pop.lag)
	index, found := slices.BinarySearchFunc(pop.queue, reading, func(a, b *message.MeterReading) int {
		return cmp.Compare(a.MeteredAtMs, b.MeteredAtMs)
	})
	if !found && clock.Millis(reading.MeteredAtMs) > pop.getMeteredAt() && len(pop.queue) < maxQueuedReadingCount {
		pop.queue = slices.Insert(pop.queue, index, reading)
	}
}

// advance moves the checkpoint forward.
func (m *meter) advance(checkpoint clock.Millis, open accounts) {
	m.previousCheckpoint = m.checkpoint
	m.checkpoint = checkpoint
	keepFrom := m.getWindowStart() - m.getLookback()
	from := max(m.previousCheckpoint, keepFrom)
	for _, a := range open {
		edge := m.openEdge(a.accountKey)
		edge.unattributed = edge.unattributed.add(estimate{from, checkpoint, a.getOwnLiability().Integrate(from, checkpoint)})
		edge.unattributed = edge.unattributed.dropWithin(edge.attributedFrom, clock.Millis(edge.baseline.GetSentAtMs())-spending.Guard)
	}
	coarseUntil := checkpoint - m.getLookback() - ratePeriod
	for id := range m.pops {
		m.applyReadings(topology.PopID(id))
		pop := &m.pops[id]
		// The charges of a late meter's time are compared with its readings, also in the next window. Any meter may turn out late.
		_, readFrom, _ := pop.measureRate(0)
		dropUntil := max(min(keepFrom, checkpoint-spending.MaxMeterWait), min(readFrom, checkpoint-lagCount*lagStep)-m.getLookback())
		pop.charges = pop.charges.prune(dropUntil, checkpoint-fineEstimateLength)
	}
	m.edges = slices.DeleteFunc(m.edges, func(edge *edgeMeter) bool {
		if len(edge.unattributed) > 0 {
			edge.unattributed = edge.unattributed.prune(max(keepFrom, m.findMeteredAt(edge.edge)-m.getLookback()), coarseUntil)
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
	if start := m.model.Topology.Windows.StartOf(window); m.checkpoint > start {
		for id := range m.pops {
			if meteredAt := m.pops[id].getMeteredAt(); meteredAt < m.checkpoint {
				estimated += m.pops[id].charges.sumOverlapping(max(start, meteredAt)-m.getLookback(), spending.Forever)
			}
		}
		for _, edge := range m.edges {
			if len(edge.unattributed) == 0 {
				continue
			}
			if meteredAt := m.findMeteredAt(edge.edge); meteredAt < m.checkpoint {
				estimated += edge.unattributed.sumOverlapping(max(start, meteredAt)-m.getLookback(), spending.Forever)
			}
		}
	}
	if index, found := searchWindows(m.windows, window); found {
		logged, charged := m.computeLoggedSpend(window)
		estimated = max(0, estimated-charged)
		return money.Fractional(m.windows[index].BoundMicros) + logged + estimated, estimated
	}
	return estimated, estimated
}
