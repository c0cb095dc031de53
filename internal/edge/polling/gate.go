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
	if s == nil || s.issued.Path == pop || now-s.issued.MovedAt < MoveGrace {
		return false
	}
	// Of two gates that renew in turn, one is at least half an interval behind. The late log lines of a failover are not.
	isConcurrent := s.issued.IssuedAt-state.IssuedAt >= GateRenewalInterval/2 && now-state.IssuedAt <= Retention
	return isConcurrent && h.moveToFreeTab(now, h.getInterval(state.Channel), state) != nil
}
