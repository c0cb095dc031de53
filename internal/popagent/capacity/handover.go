package capacity

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Encode returns what a successor's market cannot learn from the next reports and observations.
func (m *Market) Encode() *message.MarketState {
	state := &message.MarketState{
		FailingAtMs: int64(m.failingAt), IsFailing: m.health.isFailing, FailureSeenAtMs: int64(m.health.failureSeenAt),
		StatedKbps: m.statedKbps, LogRatio: m.filter.logRatio, Variance: m.filter.variance,
	}
	for _, bid := range m.bids {
		state.Bids = append(state.Bids, &message.ShardBid{Shard: uint32(bid.shard), ReceivedAtMs: int64(bid.receivedAt), Bid: bid.CapacityBid})
	}
	return state
}

// Restore continues from a predecessor's state. A bid that this market has already received stays.
func (m *Market) Restore(state *message.MarketState) {
	if state.GetStatedKbps() > 0 {
		m.filter = capacityFilter{state.LogRatio, state.Variance}
		if !m.isDeclared {
			m.statedKbps = state.StatedKbps
		}
	}
	m.health.isFailing = m.health.isFailing || state.GetIsFailing()
	m.failingAt = max(m.failingAt, clock.Millis(state.GetFailingAtMs()))
	m.health.failureSeenAt = max(m.health.failureSeenAt, clock.Millis(state.GetFailureSeenAtMs()))
	for _, encoded := range state.GetBids() {
		shard := topology.ShardID(encoded.Shard)
		hasBid := slices.ContainsFunc(m.bids, func(b shardBid) bool { return b.shard == shard })
		if len(encoded.Bid.GetReachViewers()) == topology.GridSize && !hasBid {
			m.bids = append(m.bids, shardBid{shard, clock.Millis(encoded.ReceivedAtMs), encoded.Bid})
		}
	}
	m.updatedAt = 0
}
