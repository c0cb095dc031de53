package edge

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// regionEdges is the longest recent list of a region's edges from any pop-agent. One that has just started knows fewer.
type regionEdges struct {
	clocks     []uint32
	receivedAt clock.Millis
}

func (e *Edge) recordLiveEdges(now clock.Millis, regions []*message.RegionEdges) {
	for _, listed := range regions {
		region := topology.RegionID(listed.Region)
		if known := e.liveEdges[region]; len(listed.Clocks) >= len(known.clocks) || now-known.receivedAt > cutOffTimeout {
			e.liveEdges[region] = regionEdges{listed.Clocks, now}
		}
	}
}

// OwnsLoggedSession implements polling.Core. The owner is the process that issued token, which has counted the session since its join.
// Once that is unreachable, or lacks the pop-agents that a peer has, the region's edges choose one by a hash. The members of a pool know
// each other only from the pop-agents.
func (e *Edge) OwnsLoggedSession(now clock.Millis, token *playback.State) bool {
	t := e.env.Settings.Topology
	edges := t.Regions[token.Cohort.Region()].Edges
	isIssuer := token.Ceiling.Clock == e.clocks.Own
	if slices.ContainsFunc(edges, t.IsPool) {
		live := e.liveEdges[token.Cohort.Region()].clocks
		_, isIssuerLive := slices.BinarySearch(live, uint32(token.Ceiling.Clock))
		return isIssuer || len(live) > 0 && !isIssuerLive && live[mixBits(token.Session)%uint64(len(live))] == uint32(e.clocks.Own)
	}
	hasTokens := e.peers.own.hasTokens
	isSuperior := func(other peer) bool {
		return other.isReachable(now) && other.report.HasTokens && slices.Contains(edges, other.id)
	}
	if !hasTokens && slices.ContainsFunc(e.peers.peers, isSuperior) {
		return false
	}
	if isIssuer || now-e.env.StartedAt <= cutOffTimeout || !slices.Contains(edges, e.env.Self) {
		return isIssuer
	}
	computeRank := func(edge topology.NodeID) uint64 { return mixBits(token.Session ^ xxhash.Sum64String(string(edge))) }
	ownRank := computeRank(e.env.Self)
	return !slices.ContainsFunc(e.peers.peers, func(other peer) bool {
		return other.isReachable(now) && (other.report.HasTokens || !hasTokens) &&
			(player.ClockID(other.report.Clock) == token.Ceiling.Clock || computeRank(other.id) > ownRank && slices.Contains(edges, other.id))
	})
}

// MayBeCutOff implements polling.Core.
func (e *Edge) MayBeCutOff(now clock.Millis) bool {
	return e.peers.isolatedSince != 0 || hasLasted(now, e.peers.worseSince)
}

// CountLoggedSession implements polling.Core. It leaves the budget alone, which has reserved the session as an unseen one.
func (e *Edge) CountLoggedSession(now clock.Millis, report *player.Report) {
	_, s := e.sessions.locate(report.Session)
	if !e.checkMeasurement(now, report) {
		return
	}
	e.observeMeasurement(now, report)
	e.recordProgress(now, s, report)
	s.reportedAt, s.channel = now, report.Channel
	s.playback.update(report, e.env.Settings.IsSteered(s.id))
}

// ReleaseLoggedSession implements polling.Core.
func (e *Edge) ReleaseLoggedSession(key uint64) {
	_, s := e.sessions.locate(key)
	e.dispatcher.RemoveSession(&s.dispatch)
	s.reportedAt = 0
}
