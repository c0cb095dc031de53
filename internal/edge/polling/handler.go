// Package polling is the part of an edge's core that serves players whose state travels in a signed playback.State. It
// turns joins, steering polls, CMCD events and CDN log lines into reports, and directives into new states.
package polling

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// Core is the rest of the edge's core.
type Core interface {
	HandleReports(now clock.Millis, reports []player.Report, directives []player.Directive)
	HandleMeasurements(now clock.Millis, reports []player.Report)
	// OwnsLoggedSession reports whether this is the one edge that counts the passive player of token from its log lines.
	OwnsLoggedSession(now clock.Millis, token *playback.State) bool
	// MayBeCutOff reports whether another edge may have taken over the sessions of this one.
	MayBeCutOff(now clock.Millis) bool
	// CountLoggedSession takes a report of such an open session, which has a path and may have no measurement.
	CountLoggedSession(now clock.Millis, report *player.Report)
	// ReleaseLoggedSession stops counting an open session that another edge now owns.
	ReleaseLoggedSession(key uint64)
	// FindSession returns the session with the given key, or nil.
	FindSession(key uint64) *Session
	// OpenSession creates the session if necessary. It returns nil if the edge cannot serve it.
	OpenSession(now clock.Millis, key uint64, cohort topology.CohortID) *Session
	// ListPathways returns first and the session's fallbacks. mayBeDASH is that of Poll.
	ListPathways(now clock.Millis, state *playback.State, first topology.PopID, mayBeDASH bool) player.Pathways
	// RepeatMove spends another admission token for the last move of state, and reports false if there is none.
	RepeatMove(now clock.Millis, state *playback.State) bool
	// RecordPeerState takes the state of an open session from another edge, which may just have admitted or moved it.
	RecordPeerState(now clock.Millis, state *playback.State)
	// IsPathAllowed reports whether the overrides permit the path of state.
	IsPathAllowed(now clock.Millis, state *playback.State) bool
	// AuthorizeOverhead charges kbps of manifests on pop, and returns the time until which that is paid for, or 0.
	AuthorizeOverhead(now clock.Millis, channel topology.ChannelID, pop topology.PopID, kbps uint16) (until clock.Millis)
	IsBudgetConfirmed(now clock.Millis) bool
	GetClocks() *player.Clocks
	GetTopology() *topology.Topology
}

// Handler holds the scratch values of the request being handled.
type Handler struct {
	core      Core
	report    [1]player.Report
	directive [1]player.Directive
	// prefetched keeps the compiler from removing the loads of HandleRecords.
	prefetched clock.Millis
	renewed    renewedSessions
}

// NewHandler returns the handler of core.
func NewHandler(core Core) *Handler { return &Handler{core: core} }

// Join admits a session before its player's first request. state is from playback.NewState, and gets the first
// directive. If its Path is set, the viewer is already playing there and is no arrival. isAdmitted is false if the viewer
// must wait.
func (h *Handler) Join(now clock.Millis, state *playback.State) (pathways player.Pathways, isAdmitted bool) {
	state.ConvertTimes(h.core.GetClocks())
	h.startReport(state, state.Path).Flags = player.Starting
	h.core.HandleReports(now, h.report[:], h.directive[:])
	state.ApplyDirective(state.Path, &h.directive[0])
	state.PollDueAt = now
	return h.core.ListPathways(now, state, state.Path, false), state.Path != topology.NoPop
}

// startReport returns the scratch report, set to that of a player on path that holds state and has measured nothing.
func (h *Handler) startReport(state *playback.State, path topology.PopID) *player.Report {
	h.report[0] = player.Report{
		Session: state.GetKey(), Cohort: state.Cohort, Channel: state.Channel, MaxKbps: state.MaxKbps, Kind: state.Kind, LacksGroup: state.LacksGroup,
		Path: path, Held: state.Ceiling, HeldIssuedAt: state.IssuedAt, HeldIssuedClock: state.Ceiling.Clock,
	}
	return &h.report[0]
}

// getInterval returns the report interval of channel, rounded up to the whole seconds of a TTL.
func (h *Handler) getInterval(channel topology.ChannelID) clock.Millis {
	return numeric.RoundUp(clock.FromDuration(h.core.GetTopology().Channels[channel].Player.ReportInterval), clock.Second)
}
