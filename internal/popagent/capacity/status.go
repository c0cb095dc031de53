package capacity

import "kiwara.example/steer/internal/protocol/message"

// FillStatus adds the market's estimates, and the highest target bitrate that a shard has planned, to result.
func (m *Market) FillStatus(result *message.PopStatus) {
	result.EstimatedCapacityKbps = int64(m.estimateCapacityKbps())
	result.AvailableKbps = int64(m.getAvailableKbps())
	result.Failing = m.health.isFailing
	result.FailingCount = m.totals.samples.FailingCount
	if m.health.isFailing {
		result.FailingCount += float32(m.health.failedProbeCount)
	}
	result.ProgressCount = m.totals.samples.ProgressCount
	for _, bid := range m.bids {
		result.TargetKbps = max(result.TargetKbps, float64(bid.TargetKbps))
	}
}
