package polling

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
)

// UpdateState replaces state, which a gate has sent, with the session's newest one. It reports whether this edge has
// issued a directive for the session, and changes nothing at the edge.
func (h *Handler) UpdateState(state *playback.State) (isKnown bool) {
	state.ConvertTimes(h.core.GetClocks())
	s := h.core.FindSession(state.GetKey())
	if s == nil || s.issued.IssuedAt == 0 {
		return false
	}
	expiresAt := max(state.ExpiresAt, s.issued.ExpiresAt)
	if s.issued.IssuedAt >= state.IssuedAt {
		*state = s.issued
	}
	state.ExpiresAt = expiresAt
	return true
}

// ForkState gives state a tab of its own, and reports true, if the gate of pop has gone on serving the session while it
// was renewed on another PoP. Each gate has a token bucket, so the session then needs a grant and a seat for each.
func (h *Handler) ForkState(now clock.Millis, state *playback.State, pop topology.PopID) bool {
	state.ConvertTimes(h.core.GetClocks())
	s := h.core.FindSession(state.GetKey())
	interval := h.getInterval(state.Channel)
	return s != nil && s.isSecondGate(now, interval, state, pop) &&
		(h.moveToPollingTab(now, interval, state, pop) || h.moveToFreeTab(now, interval, state) != nil)
}

// isSecondGate takes the renewal of the gate of pop, which echoes state. Of two gates of a player that does not poll, the second
// is the one at which it arrived last, so that a tab without a seat is not the viewer's first.
func (s *Session) isSecondGate(now, interval clock.Millis, state *playback.State, pop topology.PopID) bool {
	tabs := &s.tabs
	if state.Path != pop {
		tabs.arrivalPop, tabs.hasArrival, tabs.contestedAt = pop, true, 0
	}
	// Of two gates that renew in turn, one is at least half an interval behind. The late log lines of a failover are not.
	isConcurrent := s.issued.Path != pop && now-s.issued.MovedAt >= MoveGrace &&
		s.issued.IssuedAt-state.IssuedAt >= GateRenewalInterval/2 && now-state.IssuedAt <= Retention
	switch {
	case !tabs.hasArrival || s.isPolling(now, interval):
		return isConcurrent
	case isConcurrent && s.issued.Path == tabs.arrivalPop:
		tabs.contestedAt = now
		return false
	default:
		return isConcurrent || pop == tabs.arrivalPop && now-tabs.contestedAt <= Retention
	}
}

// moveToPollingTab replaces state by that of a tab which polls this edge and plays on pop, and reports whether there is one.
func (h *Handler) moveToPollingTab(now, interval clock.Millis, state *playback.State, pop topology.PopID) bool {
	tab := *state
	for tab.Tab = range MaxTabCount {
		if other := h.core.FindSession(tab.GetKey()); other != nil && other.isPolling(now, interval) && other.issued.Path == pop {
			*state = other.issued
			return true
		}
	}
	return false
}
