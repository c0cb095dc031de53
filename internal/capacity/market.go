// Package capacity estimates one PoP's usable capacity and divides it among the shards that bid for it.
package capacity

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// Market is the capacity market of one PoP.
type Market struct{ pop topology.PopID }

// NewMarket returns a market with no measurements.
func NewMarket(_ *settings.Settings, pop topology.PopID) *Market { return &Market{pop: pop} }

// RecordReport adds the PoP's own report.
func (m *Market) RecordReport(clock.Millis, telemetry.PopReport) {}

// RecordObservation adds what an edge's sessions measured. observation may be nil.
func (m *Market) RecordObservation(clock.Millis, topology.NodeID, *message.PopObservation) {}

// Clear records a shard's bid and returns its share.
func (m *Market) Clear(now clock.Millis, _ topology.ShardID, _ *message.CapacityBid) *message.CapacityShare {
	return &message.CapacityShare{Pop: uint32(m.pop), OldestMs: int64(now)}
}

// GetSignal returns the current estimate of the PoP's state.
func (m *Market) GetSignal(clock.Millis) *message.PopSignal { return &message.PopSignal{} }

// Reconfigure installs updated settings.
func (m *Market) Reconfigure(*settings.Settings) {}
