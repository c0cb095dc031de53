// Package playback signs and verifies the state of a playback session, which travels with the player so that any
// edge of the region can continue the session.
package playback

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// State is a session's identity and the last directive that an edge issued for it.
type State struct {
	Session   uint64
	ExpiresAt clock.Millis
	// IssuedAt is the time of the last directive, or 0 before the first.
	IssuedAt clock.Millis
	// PollDueAt is the earliest time at which a player that obeys the TTL sends this state back.
	PollDueAt clock.Millis
	// MovedAt is the time at which an edge spent an admission token on Path, or 0 if the player chose Path itself.
	MovedAt clock.Millis
	// Ceiling.Clock is the clock of all times in the state.
	Ceiling player.Grant
	Cohort  topology.CohortID
	// Path is the first pathway of the last reply, or topology.NoPop for a joiner.
	Path topology.PopID
	// PreviousPath is the path before the move at MovedAt.
	PreviousPath topology.PopID
	// PricedPath is the PoP at whose price the budget authorized Ceiling.
	PricedPath topology.PopID
	Channel    topology.ChannelID
	// MaxKbps is the top rung of the session's manifest or subscription, or 0 for the channel's.
	MaxKbps uint16
	Kind    player.Kind
	// Tab numbers the players that share one playback token. The first is 0.
	Tab uint8
	// LacksGroup means that the playback token names no ceiling group, so that no shared playlist limits the session under any later settings.
	LacksGroup bool
}

// NewState returns the state of a session that has no directive yet.
func NewState(session uint64, cohort topology.CohortID, expiresAt clock.Millis) State {
	return State{
		Session: session, Cohort: cohort, ExpiresAt: expiresAt, Kind: player.Standard,
		Path: topology.NoPop, PreviousPath: topology.NoPop, PricedPath: topology.NoPop,
	}
}

// GetKey returns the identifier under which an edge charges and directs the player. It is Session for the first tab.
func (s *State) GetKey() uint64 { return s.Session + uint64(s.Tab)*0x9e3779b97f4a7c15 }

// IsNewTab reports whether the state is that of a further player of its token which has had no grant, and so has no seat.
func (s *State) IsNewTab() bool { return s.Tab != 0 && s.Ceiling.Kbps == 0 }

// ConvertTimes rewrites the times of the directive as times on the clock clocks.Own. A directive from an unknown clock
// has then expired, and dates nothing.
func (s *State) ConvertTimes(clocks *player.Clocks) {
	if s.Ceiling.Clock == clocks.Own {
		return
	}
	for _, instant := range [...]*clock.Millis{&s.IssuedAt, &s.PollDueAt, &s.MovedAt} {
		*instant = clocks.Convert(*instant, s.Ceiling.Clock)
	}
	s.Ceiling = clocks.ConvertGrant(s.Ceiling)
}

// ApplyDirective updates the state of a session that is on path. The state's times are on the directive's clock.
func (s *State) ApplyDirective(path topology.PopID, directive *player.Directive) {
	s.IssuedAt = directive.IssuedAt
	if directive.MoveTo != topology.NoPop {
		s.Path = directive.MoveTo
		s.PreviousPath = path
		s.MovedAt = directive.IssuedAt
	} else if path != s.Path {
		s.Path = path
		s.PreviousPath = topology.NoPop
		s.MovedAt = 0
	}
	if directive.Ceiling.Kbps != 0 {
		s.Ceiling = directive.Ceiling
		s.PricedPath = s.Path
	}
	if directive.MaxKbps != 0 {
		s.MaxKbps = directive.MaxKbps
	}
}
