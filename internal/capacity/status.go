package capacity

import "kiwara.example/steer/internal/message"

// FillStatus adds the outcome of the last clearing to a status that has the PoP's reported capacity.
func (m *Market) FillStatus(result *message.PopStatus) {
	result.EstimatedCapacityKbps, result.LevelKbps = int64(m.limit.apply(float64(result.CapacityKbps))), m.outcome.levelKbps
	result.Failing = m.outcome.state == message.PopState_POP_STATE_FAILING
}
