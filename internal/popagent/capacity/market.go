package capacity

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// updateInterval is the shortest time between two updates of the estimates.
	updateInterval clock.Millis = 200
	// reportTimeout is the age of a PoP's newest report at which it counts as unreported.
	reportTimeout = telemetry.MaxWindow
	// observationTimeout is the time without a message from an edge after which its observation is dropped.
	observationTimeout = clock.Second
	// adoptionTimeout is the time after that in which the peers of a lost edge begin to count its sessions.
	adoptionTimeout = 3 * clock.Second
	// maxBidAge bounds the age of the measurements behind a bid, so that a share is still usable on arrival.
	maxBidAge = telemetry.MaxWindow + 2*clock.Second
	// maxDistrustedRatio is the ratio of estimated to stated capacity below which the statement counts as false.
	maxDistrustedRatio = 0.5
	// deficitPriorCount shrinks the mean deficit of a few samples toward 0.
	deficitPriorCount = 3
)

// Market pools the measurements and bids of one PoP.
type Market struct {
	pop                   topology.PopID
	parameters            *policy.Parameters
	bidTimeout            clock.Millis
	audioKbps, lowestKbps float64
	// maxKbps is topology.Pop.MaxKbps without the protocol overhead, or +Inf.
	maxKbps float64
	// isDeclared is true if the deployment file states the PoP's capacity and headroom.
	isDeclared bool

	observations []edgeObservation
	bids         []shardBid
	// incompleteUntil ends the period in which observations may lack the sessions of an edge.
	incompleteUntil clock.Millis
	// lostProgressCount is the progress of a lost edge that had outweighed the other edges' failures. It counts until lostProgressUntil.
	lostProgressCount float32
	lostProgressUntil clock.Millis
	// reportedAt is the time of the newest report, which stands until advertisedUntil.
	reportedAt, advertisedUntil clock.Millis

	// statedKbps is the declared or reported capacity, or 0 while unknown.
	statedKbps                       float64
	reportedLoadKbps, backgroundKbps float64
	headroom                         float64
	filter                           capacityFilter
	health                           health
	// failingAt is the last time at which health.isFailing was true.
	failingAt clock.Millis

	// totals and signal are the results of the update at updatedAt.
	updatedAt clock.Millis
	totals    totals
	signal    *message.PopSignal
}

type edgeObservation struct {
	edge       uint64
	receivedAt clock.Millis
	*message.PopObservation
}

type shardBid struct {
	shard      topology.ShardID
	receivedAt clock.Millis
	*message.CapacityBid
}

// NewMarket returns a market with no measurements.
func NewMarket(s *settings.Settings, pop topology.PopID) *Market {
	m := &Market{pop: pop}
	m.Reconfigure(s)
	m.filter = capacityFilter{math.Log(m.parameters.CapacityPrior), initialVariance}
	return m
}

// Reconfigure installs updated settings.
func (m *Market) Reconfigure(updated *settings.Settings) {
	deployment := updated.Topology.Deployment
	m.parameters = policy.ResolveOrDefault(deployment.Policy)
	m.updatedAt = 0
	m.bidTimeout = 2*clock.FromDuration(deployment.Policy.Period) + clock.Second
	m.audioKbps = float64(updated.Topology.GetMainChannel().Encoding.AudioKbps)
	m.lowestKbps = float64(updated.Topology.GetMainChannel().Ladder[0])
	m.maxKbps = cmp.Or(updated.Topology.Pops[m.pop].MaxKbps, math.Inf(1)) / (1 + updated.Topology.GetMainChannel().Encoding.OverheadRatio)
	declared := &deployment.Pops[m.pop]
	m.isDeclared = declared.CapacityKbps > 0
	if m.isDeclared {
		m.statedKbps = float64(declared.CapacityKbps)
		m.headroom = m.countAdmissions(int64(declared.Headroom), int64(declared.HeadroomKbps))
	}
}

// RecordObservation replaces what the sessions of the edge incarnation measured. observation may be nil.
func (m *Market) RecordObservation(now clock.Millis, edge uint64, observation *message.PopObservation) {
	index := slices.IndexFunc(m.observations, func(o edgeObservation) bool { return o.edge == edge })
	switch {
	case index >= 0:
		m.observations[index] = edgeObservation{edge, now, observation}
	case observation != nil:
		// The other edges reach a new grantor, or return from a gap, within observationTimeout of the first.
		if len(m.observations) == 0 || m.incompleteUntil > now+observationTimeout {
			m.incompleteUntil = now + observationTimeout
		}
		m.observations = append(m.observations, edgeObservation{edge, now, observation})
	}
}

// Clear records a shard's bid and returns the PoP's totals.
func (m *Market) Clear(now clock.Millis, shard topology.ShardID, bid *message.CapacityBid) *message.CapacityShare {
	m.bids = slices.DeleteFunc(m.bids, func(b shardBid) bool { return b.shard == shard })
	if len(bid.ReachViewers) == topology.GridSize {
		m.bids = append(m.bids, shardBid{shard, now, bid})
	}
	m.update(now)
	samples := &m.totals.samples
	share := &message.CapacityShare{
		Pop: uint32(m.pop), OldestMs: m.signal.OldestMs, State: m.signal.State, FailedAtMs: int64(m.failingAt),
		CapacityKbps: m.signal.CapacityKbps, CapacityDeviation: float32(math.Sqrt(m.filter.variance)),
		IsDistrusted: m.filter.logRatio < math.Log(maxDistrustedRatio), Headroom: float32(m.headroom), IsDeclared: m.isDeclared, StatedKbps: float32(m.statedKbps),
		Audience: m.totals.audience, SizeFactor: float32(m.totals.sizeFactor), Delay: float32(m.measureDelay()),
		Deficit: samples.DeficitSum / (samples.ModuleCount + deficitPriorCount),
	}
	if m.health.failedProbeCount == 0 {
		share.ProbedAtMs = int64(m.health.probedAt)
	}
	if len(m.bids) > 0 {
		share.ReachViewers = make([]float32, topology.GridSize)
	}
	for _, other := range m.bids {
		share.OldestMs = selectOlder(share.OldestMs, other.OldestMs)
		for index, viewers := range other.ReachViewers {
			share.ReachViewers[index] += viewers
		}
	}
	return share
}

// GetSignal returns the current estimate of the PoP's state.
func (m *Market) GetSignal(now clock.Millis) *message.PopSignal {
	m.update(now)
	return m.signal
}

// expire drops old inputs, and returns the time of the oldest report or observation that remains, or 0.
func (m *Market) expire(now clock.Millis) (oldestMs int64) {
	var hasLostEdge bool
	var lostProgressCount, failingCount float32
	for _, o := range m.observations {
		if o.PopObservation != nil && now-o.receivedAt > observationTimeout {
			hasLostEdge, lostProgressCount = true, lostProgressCount+o.ProgressCount
		} else {
			failingCount += o.GetFailingCount()
		}
	}
	if hasLostEdge {
		m.incompleteUntil = now + adoptionTimeout
		m.lostProgressCount, m.lostProgressUntil = min(lostProgressCount, failingCount), m.incompleteUntil
	}
	m.observations = slices.DeleteFunc(m.observations, func(o edgeObservation) bool {
		return o.PopObservation == nil || now-o.receivedAt > observationTimeout || o.OldestMs != 0 && now-clock.Millis(o.OldestMs) > maxBidAge
	})
	m.bids = slices.DeleteFunc(m.bids, func(b shardBid) bool {
		return now-b.receivedAt > m.bidTimeout || now-clock.Millis(b.OldestMs) > maxBidAge
	})
	if now-m.reportedAt <= reportTimeout {
		// A report's load is the mean of the second before it.
		oldestMs = int64(m.reportedAt - clock.Second)
	}
	for _, observation := range m.observations {
		oldestMs = selectOlder(oldestMs, observation.OldestMs)
	}
	return oldestMs
}

// selectOlder returns the earlier of two times, of which 0 means none.
func selectOlder(aMs, bMs int64) int64 {
	if aMs == 0 || bMs == 0 {
		return aMs + bMs
	}
	return min(aMs, bMs)
}
