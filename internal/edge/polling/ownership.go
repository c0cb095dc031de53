package polling

import (
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// Ownership says why an edge uses the lines of a session in a replicated log.
type Ownership uint8

// The kinds of ownership.
const (
	// NotOwned means that the edge ignores those lines.
	NotOwned Ownership = iota
	// OwnedByPolls means that the player asks this edge for its directives.
	OwnedByPolls
	// OwnedByLog means that nothing but its log shows the player, and that Core.OwnsLoggedSession holds.
	OwnedByLog
	// OwnedByGate means that a gate renews the grant of a passive player here.
	OwnedByGate
	// OwnedTentatively means that another edge may own the session too: a gate renews the grant here for a player that polls, or
	// this edge may be cut off.
	OwnedTentatively
)

// FindOwnerships sets ownerships[i] to the ownership of records[i], of which it reads only the state and the path. It changes no session.
func (h *Handler) FindOwnerships(now clock.Millis, records []Record, ownerships []Ownership) {
	h.findSessions(records)
	mayBeCutOff := h.core.MayBeCutOff(now)
	for index := range records {
		if ownerships[index] = h.findOwnership(now, &records[index]); mayBeCutOff && ownerships[index] != NotOwned {
			ownerships[index] = OwnedTentatively
		}
	}
}

func (h *Handler) findOwnership(now clock.Millis, record *Record) Ownership {
	switch s := record.session; {
	case s != nil && s.isPolling(now, h.getInterval(record.State.Channel)):
		return OwnedByPolls
	case h.isShownOnlyByLog(record):
		if h.core.OwnsLoggedSession(now, &record.State) {
			return OwnedByLog
		}
		return NotOwned
	case s == nil || !s.isRenewedByGate(now):
		return NotOwned
	case record.State.Kind == player.Passive:
		return OwnedByGate
	default:
		return OwnedTentatively
	}
}
