package polling

import (
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// MaxTabCount is the number of players that can have their own grant under one playback token.
	MaxTabCount = 16
	// minForkEvidence is the number of superseded states in quick succession that prove a second player. One player
	// sends such a state only if its requests overtake each other.
	minForkEvidence = 3
)

// tabDetector recognizes several players under one session key. Each of them echoes the reply to its own last request,
// which the edge has since superseded with a reply to another, or has a connection of its own.
type tabDetector struct {
	evidenceAt clock.Millis
	// route is that of the last WebSocket report.
	route         uint32
	evidenceCount uint8
}

// isFromAnotherTab reports whether p, whose state this edge issued, proves that the session has a second player.
func (s *Session) isFromAnotherTab(now, interval clock.Millis, p *Poll) bool {
	isEvidence := p.State.IssuedAt < s.polledAt && p.State.IssuedAt != s.echoed.IssuedAt
	if p.Flags&player.AcceptsPush != 0 {
		// A player that connects again never returns to its previous socket.
		isEvidence = p.Route != s.tabs.route && !p.IsOpening
	}
	if !isEvidence {
		return false
	}
	if now-s.tabs.evidenceAt > 2*interval {
		s.tabs.evidenceCount = 0
	}
	s.tabs.evidenceAt = now
	s.tabs.evidenceCount = (s.tabs.evidenceCount + 1) % minForkEvidence
	return s.tabs.evidenceCount == 0
}

// moveToFreeTab gives state a key that no player or gate renews, and no grant, since one grant serves one tab. It
// returns nil if every key is in use.
func (h *Handler) moveToFreeTab(now, interval clock.Millis, state *playback.State) *Session {
	fork := *state
	fork.Ceiling = player.Grant{Clock: state.Ceiling.Clock}
	for fork.Tab = 1; fork.Tab < MaxTabCount; fork.Tab++ {
		if other := h.core.FindSession(fork.GetKey()); other == nil || !other.isPolling(now, interval) && !other.isRenewedByGate(now) {
			*state = fork
			return h.openSession(now, state)
		}
	}
	return nil
}
