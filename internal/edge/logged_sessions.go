package edge

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// OwnsLoggedSession implements polling.Core. The owner is the process that issued token, which has counted the session since its join.
// Once that is unreachable, the region's edges choose one by rendezvous hashing. The members of a pool do not know each other, so a
// region with a pool chooses none.
func (e *Edge) OwnsLoggedSession(now clock.Millis, token *playback.State) bool {
	if token.Ceiling.Clock == e.clocks.Own {
		return true
	}
	t := e.env.Settings.Topology
	edges := t.Regions[token.Cohort.Region()].Edges
	if now-e.env.StartedAt <= cutOffTimeout || !slices.Contains(edges, e.env.Self) || slices.ContainsFunc(edges, t.IsPool) {
		return false
	}
	computeRank := func(edge topology.NodeID) uint64 { return mixBits(token.Session ^ xxhash.Sum64String(string(edge))) }
	ownRank := computeRank(e.env.Self)
	return !slices.ContainsFunc(e.peers.peers, func(other peer) bool {
		return other.isReachable(now) &&
			(player.ClockID(other.report.Clock) == token.Ceiling.Clock || computeRank(other.id) > ownRank && slices.Contains(edges, other.id))
	})
}

// CountLoggedSession implements polling.Core. It leaves the budget alone, which has reserved the session as an unseen one.
func (e *Edge) CountLoggedSession(now clock.Millis, report *player.Report) {
	_, s := e.sessions.locate(report.Session)
	if !e.checkMeasurement(now, report) {
		return
	}
	e.observeMeasurement(now, report)
	s.reportedAt, s.channel = now, report.Channel
	s.playback.update(report, e.env.Settings.IsSteered(s.id))
}

// ReleaseLoggedSession implements polling.Core.
func (e *Edge) ReleaseLoggedSession(key uint64) {
	_, s := e.sessions.locate(key)
	e.dispatcher.RemoveSession(&s.dispatch)
	s.reportedAt = 0
}
