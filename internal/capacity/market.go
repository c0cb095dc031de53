// Package capacity estimates one PoP's usable capacity and divides it among the shards that bid for it.
//
// A market keeps measurements for at most telemetry.MaxWindow. Only its decisions last longer: the capacity limit, the
// ceiling and their timers. None of them is relaxed without a new measurement.
package capacity

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/policy"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	// updateInterval is the shortest time between two clearings.
	updateInterval clock.Millis = 200
	// reportTimeout is the age at which a PoP's report is dropped.
	reportTimeout clock.Millis = 4500
	// observationTimeout is the silence of an edge after which its observation is dropped.
	observationTimeout = clock.Second
	// maxBidAge bounds the age of the measurements behind a bid, so that a share is still usable on arrival.
	maxBidAge = telemetry.MaxWindow + 2*clock.Second
)

// Market is the capacity market of one PoP.
type Market struct {
	pop        topology.PopID
	ladder     topology.Ladder
	parameters *policy.Parameters
	bidTimeout clock.Millis
	// congestionMemory is how long a congested PoP's reports stay in the shards' telemetry windows.
	congestionMemory clock.Millis
	// releaseDelay is how long a ceiling that makes headroom outlasts the need for it.
	releaseDelay clock.Millis

	// reports is in ascending order of time.
	reports      []telemetry.PopReport
	observations []edgeObservation
	bids         []shardBid

	limit                  capacityLimit
	headroom               headroomControl
	congestedAt, failingAt clock.Millis
	// demand, outcome and signal are the results of the clearing at updatedAt.
	updatedAt clock.Millis
	demand    demand
	outcome   outcome
	signal    *message.PopSignal
}

type edgeObservation struct {
	edge       topology.NodeID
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
	return m
}

// Reconfigure installs updated settings.
func (m *Market) Reconfigure(updated *settings.Settings) {
	deployment := updated.Topology.Deployment
	if !slices.Equal(m.ladder, updated.Topology.Ladder) {
		m.ladder, m.bids = updated.Topology.Ladder, nil
	}
	m.parameters, m.updatedAt = policy.ResolveOrDefault(deployment.Policy), 0
	m.bidTimeout = 2*clock.FromDuration(deployment.Policy.Period) + clock.Second
	m.congestionMemory = telemetry.GetWindowLength(&deployment.Player)
	m.releaseDelay = 2 * clock.FromDuration(deployment.Player.ReportInterval)
}

// RecordReport adds the PoP's own report, which is newer than the previous one.
func (m *Market) RecordReport(now clock.Millis, report telemetry.PopReport) {
	m.reports = append(m.reports, report)
	m.expireReports(now)
}

// RecordObservation replaces what the sessions of edge measured. observation may be nil.
func (m *Market) RecordObservation(now clock.Millis, edge topology.NodeID, observation *message.PopObservation) {
	index := slices.IndexFunc(m.observations, func(o edgeObservation) bool { return o.edge == edge })
	switch {
	case index >= 0:
		m.observations[index] = edgeObservation{edge, now, observation}
	case observation != nil:
		m.observations = append(m.observations, edgeObservation{edge, now, observation})
	}
}

// Clear records a shard's bid and returns its share, which results from the bids known at the last clearing.
func (m *Market) Clear(now clock.Millis, shard topology.ShardID, bid *message.CapacityBid) *message.CapacityShare {
	m.bids = slices.DeleteFunc(m.bids, func(b shardBid) bool { return b.shard == shard })
	if len(bid.MeanKbps) == len(m.ladder) {
		m.bids = append(m.bids, shardBid{shard, now, bid})
	}
	m.update(now)
	result := &m.outcome
	share := &message.CapacityShare{
		Pop: uint32(m.pop), OldestMs: m.signal.OldestMs, State: result.state, IsDistrusted: m.limit.isActive(), IsStandby: m.demand.standbyCount > 0,
		LevelKbps: float32(result.levelKbps), Pressure: float32(result.pressure), ArrivalLimit: float32(result.arrivalLimit),
		ArrivalShare: float32(m.computeArrivalShare(float64(bid.ArrivalsPerSecond))),
	}
	if share.State == message.PopState_POP_STATE_HEALTHY && now-m.congestedAt <= m.congestionMemory {
		share.State = message.PopState_POP_STATE_CONGESTED
	}
	if len(m.reports) > 0 {
		latest := m.reports[len(m.reports)-1]
		share.CapacityKbps, share.LoadKbps, share.Headroom = float32(latest.CapacityKbps), float32(latest.LoadKbps), float32(m.findLowestHeadroom())
	}
	return share
}

// computeArrivalShare divides the arrival limit in proportion to the requests, and any remainder equally.
func (m *Market) computeArrivalShare(requested float64) float64 {
	var total float64
	for _, bid := range m.bids {
		total += float64(bid.ArrivalsPerSecond)
	}
	if total > m.outcome.arrivalLimit {
		return m.outcome.arrivalLimit * requested / total
	}
	return requested + (m.outcome.arrivalLimit-total)/float64(max(len(m.bids), 1))
}

// GetSignal returns the current estimate of the PoP's state.
func (m *Market) GetSignal(now clock.Millis) *message.PopSignal {
	m.update(now)
	return m.signal
}

func (m *Market) expireReports(now clock.Millis) {
	m.reports = slices.DeleteFunc(m.reports, func(r telemetry.PopReport) bool { return now-r.At > reportTimeout })
}

// expire drops old inputs, and returns the time of the oldest measurement that remains, or 0.
func (m *Market) expire(now clock.Millis) int64 {
	m.expireReports(now)
	m.observations = slices.DeleteFunc(m.observations, func(o edgeObservation) bool {
		return o.PopObservation == nil || now-o.receivedAt > observationTimeout || o.OldestMs != 0 && now-clock.Millis(o.OldestMs) > maxBidAge
	})
	m.bids = slices.DeleteFunc(m.bids, func(b shardBid) bool {
		return now-b.receivedAt > m.bidTimeout || now-clock.Millis(b.OldestMs) > maxBidAge
	})
	var oldestMs int64
	include := func(measuredAtMs int64) {
		if measuredAtMs != 0 && (oldestMs == 0 || measuredAtMs < oldestMs) {
			oldestMs = measuredAtMs
		}
	}
	if len(m.reports) > 0 {
		// A report's load is the mean of the second before it.
		include(int64(m.reports[0].At - clock.Second))
	}
	for _, observation := range m.observations {
		include(observation.OldestMs)
	}
	for _, bid := range m.bids {
		include(bid.OldestMs)
	}
	return oldestMs
}

// mergeObservations returns the sum over all edges.
func (m *Market) mergeObservations() *message.PopObservation {
	merged := &message.PopObservation{}
	var bitrateViewers float32
	for _, observation := range m.observations {
		merged.ViewerCount += observation.ViewerCount
		merged.SampleCount += observation.SampleCount
		merged.FastCount += observation.FastCount
		merged.FailingCount += observation.FailingCount
		if observation.MeanKbps > 0 {
			bitrateViewers += observation.ViewerCount
			merged.MeanKbps += observation.ViewerCount * observation.MeanKbps
		}
	}
	if bitrateViewers > 0 {
		merged.MeanKbps /= bitrateViewers
	}
	return merged
}
