package edge

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// arrivalLength is the time from the use of an admission token to the end of the last window that has its arrival.
const arrivalLength = player.ReplyTimeout + telemetry.AdmissionWindow

// arrivalLimit keeps a session at the bitrate that its arrival counted for in a PoP's headroom_kbps, during its first
// admission window there. The zero value is no limit.
type arrivalLimit struct {
	kbps uint32
	// untilSecond is a Unix time in seconds, which keeps a session small.
	untilSecond uint32
}

// getMaxKbps returns the highest ceiling that the session may be given at now.
func (l arrivalLimit) getMaxKbps(now clock.Millis) uint32 {
	if now < clock.Millis(l.untilSecond)*clock.Second {
		return l.kbps
	}
	return math.MaxUint32
}

// newArrivalLimit returns the limit of a session that arrives at pop with a ceiling of kbps. It also serves a session
// that another edge may just have sent there.
func (t *tokenTable) newArrivalLimit(pop topology.PopID, kbps uint32) arrivalLimit {
	if t.pops[pop].hasGrant && !t.pops[pop].hasKbpsLimit {
		return arrivalLimit{}
	}
	return arrivalLimit{kbps: kbps, untilSecond: uint32((t.now+arrivalLength)/clock.Second) + 1}
}

// RecordPeerState implements polling.Core.
func (e *Edge) RecordPeerState(now clock.Millis, state *playback.State) {
	_, s := e.sessions.locate(state.GetKey())
	if state.PreviousPath != topology.NoPop && state.Path != topology.NoPop {
		s.dispatch.AdoptMove(now, min(now, state.MovedAt+player.MaxProvenError), state.PreviousPath, state.Path)
	}
	if state.IssuedAt > s.reportedAt {
		// This edge may only have assumed an arrival, so its limit must not undo a later raise by a peer.
		s.arrival.kbps = max(s.arrival.kbps, state.Ceiling.Kbps)
	}
	// Each edge that a state passes makes MovedAt earlier, by less than the time between two polls. An unknown clock leaves no time.
	isRecent := state.IssuedAt == 0 || now-state.MovedAt < 2*arrivalLength
	if !isRecent || state.Path == topology.NoPop || state.Ceiling.Kbps == 0 {
		return
	}
	e.tokens.now = now
	limit := e.tokens.newArrivalLimit(state.Path, min(state.Ceiling.Kbps, s.arrival.getMaxKbps(now)))
	if state.IssuedAt != 0 {
		limit.untilSecond = min(limit.untilSecond, uint32((state.MovedAt+2*arrivalLength)/clock.Second)+1)
	}
	limit.untilSecond = max(limit.untilSecond, s.arrival.untilSecond)
	if limit.kbps != 0 {
		s.arrival = limit
	}
}

// isCeilingEnforced reports whether the player of report, or the gate of pop, keeps it to its ceiling.
func (e *Edge) isCeilingEnforced(report *player.Report, pop topology.PopID) bool {
	return report.Kind == player.Module || e.env.Settings.Topology.Pops[pop].Gate != ""
}

// weighArrival returns the highest bitrate that the session of report may reach at pop, if the edge has a token for it.
// Where nothing enforces ceilingKbps, that is the top of its manifest, which only a new session can have lowered.
func (e *Edge) weighArrival(report *player.Report, pop topology.PopID, minKbps, ceilingKbps uint32) (kbps uint32, hasToken bool) {
	ladder := e.getLadder(report)
	if e.isCeilingEnforced(report, pop) {
		return e.tokens.limitArrivalKbps(pop, minKbps, ceilingKbps)
	}
	topKbps := e.getManifestTopKbps(report)
	if !needsManifest(report) {
		return e.tokens.limitArrivalKbps(pop, topKbps, topKbps)
	}
	kbps, hasToken = e.tokens.limitArrivalKbps(pop, ladder[0], topKbps)
	kbps = ladder[ladder.FindRung(kbps)]
	if hasToken {
		report.MaxKbps = uint16(kbps)
	}
	return kbps, hasToken
}

// AwaitsTokens reports whether a joiner of cohort has just lacked an admission token that a pop-agent can still grant.
func (e *Edge) AwaitsTokens(now clock.Millis, cohort topology.CohortID) bool {
	return slices.ContainsFunc(e.env.Settings.Topology.Regions[cohort.Region()].Pops, func(pop topology.PopID) bool {
		return e.tokens.pops[pop].shortageAt == now && e.tokens.GetSpareCount(pop) > 0 && !e.tokens.HasToken(pop)
	})
}

// IsPathAllowed implements polling.Core.
func (e *Edge) IsPathAllowed(now clock.Millis, state *playback.State) bool {
	return state.Path != topology.NoPop && e.env.Settings.IsPopAllowed(now, state.Cohort, state.Path)
}

// RepeatMove implements polling.Core.
func (e *Edge) RepeatMove(now clock.Millis, state *playback.State) bool {
	_, s := e.sessions.locate(state.GetKey())
	if s == nil || !e.leases.isCandidate(state.Cohort, state.Path) || !e.IsPathAllowed(now, state) {
		return false
	}
	pops := e.env.Settings.Topology.Pops
	report := player.Report{Cohort: state.Cohort, Kind: state.Kind, Channel: state.Channel, MaxKbps: state.MaxKbps}
	to, from := &pops[state.Path], &pops[state.PreviousPath]
	if (to.Price > from.Price || to.RequestPrice > from.RequestPrice || to.Premium && !from.Premium) && !e.prepareRequest(now, s, &report, e.leases.findCohort(state.Cohort), false).MayRaise() {
		return false
	}
	kbps := state.Ceiling.Kbps
	if !e.isCeilingEnforced(&report, state.Path) {
		kbps = e.getManifestTopKbps(&report)
	}
	e.tokens.now = now
	_, hasToken := e.tokens.limitArrivalKbps(state.Path, kbps, kbps)
	if hasToken {
		s.arrival = e.tokens.spend(state.Path, kbps)
	}
	return hasToken
}

func (e *Edge) getManifestTopKbps(report *player.Report) uint32 {
	ladder := e.getLadder(report)
	return cmp.Or(uint32(report.MaxKbps), ladder[len(ladder)-1])
}

// limitArrivalKbps returns the highest ceiling up to kbps with which the edge can send a session to pop. It reports
// false if that is below minKbps. The pop-agent learns of any shortage.
func (t *tokenTable) limitArrivalKbps(pop topology.PopID, minKbps, kbps uint32) (uint32, bool) {
	t.pops[pop].arrivalKbps = int64(kbps)
	maxKbps := t.GetMaxArrivalKbps(pop)
	if maxKbps < minKbps {
		t.RecordShortage(pop)
		return 0, false
	}
	t.unspentCount++
	return min(kbps, maxKbps), true
}

// spend uses a token of pop for a session whose ceiling is kbps, which limitArrivalKbps has permitted.
func (t *tokenTable) spend(pop topology.PopID, kbps uint32) arrivalLimit {
	tokens := &t.pops[pop]
	t.unspentCount--
	t.spentAt = t.now
	tokens.usedCount++
	if t.isJoining {
		tokens.joiners.removeOne()
	}
	tokens.usedKbps += int64(kbps)
	tokens.spareCount = max(tokens.spareCount-1, 0)
	tokens.spareKbps = max(tokens.spareKbps-int64(kbps), 0)
	tokens.recentDemandCount++
	tokens.recentDemandKbps += int64(kbps)
	return t.newArrivalLimit(pop, kbps)
}

// recordUndirectedArrival counts a session that failed over to pop, or resumed there, with no token and a ceiling of
// kbps. An admission gate has already counted it.
func (t *tokenTable) recordUndirectedArrival(pop topology.PopID, kbps uint32) arrivalLimit {
	if t.topology.Pops[pop].Gate != config.GateSelfRun {
		t.pops[pop].undirectedCount++
		t.pops[pop].undirectedKbps += int64(kbps)
	}
	return t.newArrivalLimit(pop, kbps)
}

// fillStatus says why joiners may be waiting. Only money refuses an arrival for which the edge has a token.
func (t *tokenTable) fillStatus(now clock.Millis, result *message.EdgeStatus) {
	if t.unspentCount > 0 {
		t.unpaidAt = now
	}
	t.unspentCount = 0
	result.HasRecentArrival = now-t.spentAt <= nodestatus.MaxAge
	result.HasUnpaidArrival = now-t.unpaidAt <= nodestatus.MaxAge
}
