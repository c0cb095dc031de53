package polling

import (
	"kiwara.example/steer/internal/config/topology"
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
	// forkedAt is the time at which a tab took the session's key.
	forkedAt clock.Millis
	// contestedAt is the time at which an earlier gate than that of arrivalPop was found to serve the session too, or 0.
	contestedAt clock.Millis
	// newcomer is the last player that started from the playback token beside another.
	newcomer newcomer
	// route is that of the last WebSocket report.
	route uint32
	// arrivalPop is the last PoP whose gate renewed a state that named another, if hasArrival is set.
	arrivalPop    topology.PopID
	hasArrival    bool
	evidenceCount uint8
	// isLaterTab means that the tab which took the key was the newcomer of its earlier session.
	isLaterTab bool
}

// newcomer identifies a player by the time of its last reply, which it echoes, and by the route of its WebSocket.
type newcomer struct {
	repliedAt clock.Millis
	route     uint32
}

// isFromNewcomer reports whether p is from the later of the session's players.
func (s *Session) isFromNewcomer(p *Poll) bool {
	last := &s.tabs.newcomer
	if p.Source == FromToken {
		return s.polledAt != 0
	}
	return last.repliedAt != 0 && (p.State.IssuedAt == last.repliedAt || p.Flags&player.AcceptsPush != 0 && p.Route == last.route)
}

// isFromAnotherTab reports whether p, whose state this edge issued, proves that the session has a second player. Of two that
// take turns, it names the newcomer, since the other has the seat.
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
	s.tabs.evidenceCount = min(s.tabs.evidenceCount+1, minForkEvidence)
	if s.tabs.evidenceCount < minForkEvidence || now-s.tabs.newcomer.repliedAt <= 3*interval && !s.isFromNewcomer(p) {
		return false
	}
	s.tabs.evidenceCount = 0
	return true
}

// moveToFreeTab gives state a key that no player or gate renews, and no grant, since one grant serves one tab. It
// returns nil if every key is in use.
func (h *Handler) moveToFreeTab(now, interval clock.Millis, state *playback.State) *Session {
	fork := *state
	fork.Ceiling = player.Grant{Clock: state.Ceiling.Clock}
	for fork.Tab = 1; fork.Tab < MaxTabCount; fork.Tab++ {
		if other := h.core.FindSession(fork.GetKey()); other == nil || !other.isPolling(now, interval) && !other.isRenewedByGate(now) {
			*state = fork
			s := h.openSession(now, state)
			if s != nil {
				s.tabs.forkedAt = now
			}
			return s
		}
	}
	return nil
}

// compareWithFirstTab handles a poll of a tab that has no seat, whose session is s. It returns the session to continue with.
//
// One player that changes its PoP or its connection often can look like two. So a tab is stopped only if the first one has been
// seen since the fork, and it takes the first one's key and seat once that has left, or plays at the same gate.
func (h *Handler) compareWithFirstTab(now, interval clock.Millis, p *Poll, s *Session) *Session {
	first := h.core.FindSession(p.State.Session)
	if first == nil || first.issued.IssuedAt == 0 || s.tabs.forkedAt == now {
		return s
	}
	// A gate renews under the first tab's key whichever tab plays there, so a poll and a renewal on one PoP can be of one player.
	isGate, isElsewhere := p.Source == FromGate, first.issued.Path != p.Pathway
	isPolled := first.isPolling(now, interval)
	if isPolled && (!isGate || isElsewhere) || !isPolled && first.isRenewedByGate(now) && (isGate || isElsewhere) {
		p.isSeatTaken = first.polledAt > s.tabs.forkedAt && (isGate || s.tabs.isLaterTab) || isGate && first.renewedAt > s.tabs.forkedAt
		first.lastUsedAt = now
		return s
	}
	first.issued.ExpiresAt = max(first.issued.ExpiresAt, p.State.ExpiresAt)
	p.State = first.issued
	p.issuer = p.State.Ceiling.Clock
	p.HeldLimitKbps = 1
	return h.openSession(now, &p.State)
}

// MustAwaitSeat reports whether the player of an answered poll has to stop its downloads until it gets a grant.
func (p *Poll) MustAwaitSeat() bool { return p.isSeatTaken && p.State.IsNewTab() }
