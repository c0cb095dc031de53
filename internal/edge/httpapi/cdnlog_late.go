package httpapi

import (
	"bytes"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// sampleLine adds the line of a player that nothing but its log shows: a passive one on a PoP without a gate.
func (b *logBatch) sampleLine(state *playback.State, pop *topology.Pop, request *cdnlog.Request) {
	if state.Kind != player.Passive || pop.Gate != "" {
		return
	}
	if b.samples == nil {
		b.samples = make([]latelog.Sample, len(b.catalog.topology.Deployment.Providers))
	}
	b.samples[pop.Provider].AddLine(state.Session, func() latelog.Line {
		m, _ := b.convertLine(state, request)
		// A log that joins CMCD's headers has their separators even if all are absent.
		return latelog.Line{
			At: request.At, ByteCount: request.ByteCount, HasError: m.ErrorCount > 0,
			HasState: len(bytes.Trim(request.CMCD, ", ")) > 0, IsStalled: m.Flags&player.Stalled != 0,
		}
	})
}

// publishSamples follows only a batch that is acknowledged, because the sender repeats any other.
func (b *logBatch) publishSamples() {
	for provider := range b.samples {
		if sample := &b.samples[provider]; !sample.IsEmpty() {
			sample.IsReplicated = b.source == polling.FromReplicatedLog
			b.server.options.Do(func(now clock.Millis, edge Edge) { edge.RecordLateLines(now, provider, sample) })
		}
	}
}
