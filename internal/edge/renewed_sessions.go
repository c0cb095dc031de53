package edge

import (
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
)

// MayLackRenewal reports whether the edge's predecessor may have extended the lifetime of state, which only its peers would know.
func (e *Edge) MayLackRenewal(now clock.Millis, state *playback.State) bool {
	return state.ExpiresAt < e.env.StartedAt && now-e.env.StartedAt <= polling.Retention
}
