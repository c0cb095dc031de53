package capacity

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// Encode returns what a successor's market cannot learn from the next reports and observations.
func (m *Market) Encode() *message.MarketState {
	state := &message.MarketState{
		LimitKbps: m.limit.kbps, CutAtMs: int64(m.limit.cutAt), ProbedSeconds: m.limit.probedSeconds,
		ReserveShare: m.headroom.reserveShare, CeilingKbps: m.headroom.ceilingKbps, ReleaseAtMs: int64(m.headroom.releaseAt),
		CongestedAtMs: int64(m.congestedAt), FailingAtMs: int64(m.failingAt),
	}
	for _, bid := range m.bids {
		state.Bids = append(state.Bids, &message.ShardBid{Shard: uint32(bid.shard), ReceivedAtMs: int64(bid.receivedAt), Bid: bid.CapacityBid})
	}
	return state
}

// Restore continues from a predecessor's state. A bid that this market has already received stays.
func (m *Market) Restore(state *message.MarketState) {
	m.limit = capacityLimit{state.GetLimitKbps(), clock.Millis(state.GetCutAtMs()), state.GetProbedSeconds()}
	m.headroom = headroomControl{state.GetReserveShare(), state.GetCeilingKbps(), clock.Millis(state.GetReleaseAtMs())}
	m.congestedAt = max(m.congestedAt, clock.Millis(state.GetCongestedAtMs()))
	m.failingAt = max(m.failingAt, clock.Millis(state.GetFailingAtMs()))
	for _, encoded := range state.GetBids() {
		shard := topology.ShardID(encoded.Shard)
		if len(encoded.Bid.GetMeanKbps()) == len(m.ladder) && !slices.ContainsFunc(m.bids, func(b shardBid) bool { return b.shard == shard }) {
			m.bids = append(m.bids, shardBid{shard, clock.Millis(encoded.ReceivedAtMs), encoded.Bid})
		}
	}
	m.updatedAt = 0
}
