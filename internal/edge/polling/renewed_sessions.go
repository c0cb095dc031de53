package polling

import (
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// announcementInterval is the least time between two announcements of one session to the peers.
	announcementInterval = Retention / 3
	// announcementLifetime is how long a peer accepts an announced session. It is at least as long as the sender does.
	announcementLifetime = Retention + announcementInterval
	// maxAnnouncementCount bounds the size of one message. A session that is left out is announced at its next request.
	maxAnnouncementCount = 50_000
)

// renewedSessions tracks the sessions that may play beyond their tokens. Their media URLs keep the first token, so without
// their edge, nothing else would tell them from sessions that have ended.
type renewedSessions struct {
	// unannounced has the keys that the peers are yet to get.
	unannounced []uint64
	// current and previous map the peers' keys to the time of their announcement. current began at rotatedAt.
	current, previous map[uint64]clock.Millis
	rotatedAt         clock.Millis
}

// announceSession follows a request that has extended the lifetime of state.
func (h *Handler) announceSession(now clock.Millis, state *playback.State) {
	s := h.core.FindSession(state.GetKey())
	if s != nil && now-s.announcedAt >= announcementInterval && len(h.renewed.unannounced) < maxAnnouncementCount {
		s.announcedAt = now
		h.renewed.unannounced = append(h.renewed.unannounced, state.GetKey())
	}
}

// TakeRenewedSessions returns the keys to pass to each peer's RecordRenewedSessions.
func (h *Handler) TakeRenewedSessions() []uint64 {
	keys := h.renewed.unannounced
	h.renewed.unannounced = nil
	return keys
}

// RecordRenewedSessions takes the result of a peer's TakeRenewedSessions.
func (h *Handler) RecordRenewedSessions(now clock.Millis, keys []uint64) {
	r := &h.renewed
	if r.current == nil || now-r.rotatedAt > announcementLifetime {
		r.current, r.previous, r.rotatedAt = map[uint64]clock.Millis{}, r.current, now
	}
	for _, key := range keys {
		r.current[key] = now
	}
}

// ApplyPeerRenewal extends the lifetime of state if a peer has recently done so.
func (h *Handler) ApplyPeerRenewal(now clock.Millis, state *playback.State) {
	key := state.GetKey()
	if announcedAt := max(h.renewed.current[key], h.renewed.previous[key]); announcedAt != 0 && now-announcedAt <= announcementLifetime {
		state.ExpiresAt = max(state.ExpiresAt, announcedAt+RenewedLifetime)
	}
}
