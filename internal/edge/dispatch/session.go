package dispatch

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// suspectFailoverCount is the number of failovers in a row from which a session is suspect.
const suspectFailoverCount = 2

type sessionFlags uint8

const (
	// hasJustJoined is set from the join until the first measured report.
	hasJustJoined sessionFlags = 1 << iota
	// hasPath and hasPreviousPop mark those fields of Session as present.
	hasPath
	hasPreviousPop
	// hasFailedOver means that the player left its previous PoP unasked.
	hasFailedOver
	// isProbe marks a session that tests whether a failing PoP has recovered.
	isProbe
	// isFailingOver marks a session that already counts on its first fallback.
	isFailingOver
	// wasUnreachable means that the last report ended a gap in the session's reports.
	wasUnreachable
	// hasProgress means that the last report showed received bytes.
	hasProgress
)

// Session is the dispatcher's state for one session. The zero value is a new session.
type Session struct {
	reportedAt, measuredAt, movedAt clock.Stamp
	// segmentAt is when a report last showed a newly completed segment, which segmentKey identifies.
	segmentAt  clock.Stamp
	segmentKey uint32
	// bannedPops is a bit set of the PoPs, modulo 32, that a standard player may refuse. bannedAt is its last addition.
	bannedPops uint32
	bannedAt   clock.Stamp
	// usualKbps is the download rate on the current path without congestion, and rateKbps the recent one. 0 is unknown.
	usualKbps, rateKbps float32
	presence            presence
	// deficitMs is the inferred buffer that a player which reports none lacks.
	deficitMs uint16
	// unsampledMs is the reported viewer time since the last download sample.
	unsampledMs uint16
	// ratedMs is the viewer time for which the session has reported a usual rate, up to maxUnselectedMs.
	ratedMs uint16
	// gapMs is the time between the last two reports.
	gapMs             uint16
	path, previousPop topology.PopID
	// targetRung is 1 + the rung that the PoP's target last gave the session, or 0.
	targetRung uint8
	// playedRung is 1 + the rung that the session played when it first had to give one up for blocked failovers, or 0.
	playedRung uint8
	// minTargetRung is the lowest rung to which a PoP's target or a drain may cut the session.
	minTargetRung uint8
	// lacksGroup is LacksGroup of the last report.
	lacksGroup bool
	flags      sessionFlags
	// isKeyAverage is true if segmentKey is the player's own throughput estimate.
	isKeyAverage bool
	// idlesByChoice is true for a player that fetches its segments in bursts.
	idlesByChoice bool
	// sampleCount is the number of downloads behind usualKbps, up to seedSampleCount.
	sampleCount uint8
	// slowCount is the number of consecutive downloads that were far slower than usual.
	slowCount uint8
	// failoverCount is the number of urgent moves since the session last played untroubled for failoverMemory.
	failoverCount uint8
	// proposedKind is the kind of the move in the last proposal.
	proposedKind moveKind
	// wasPremiumRefused means that the last proposed move was to a premium PoP, and did not happen.
	wasPremiumRefused bool
	// wasGapLong and isNextGapLong mean that the player was given the long interval for its last report, and for its next one.
	wasGapLong, isNextGapLong bool
	// stretchedTTLSeconds is 0, or the longest TTL of an overload that the player may hold.
	stretchedTTLSeconds uint8
}

func (s *Session) setFlag(flag sessionFlags, isSet bool) {
	s.flags &^= flag
	if isSet {
		s.flags |= flag
	}
}

// isSuspect reports whether the session's trouble has followed it across paths. Its last mile is then at fault, or its
// reports are false, so they say nothing about a PoP.
func (s *Session) isSuspect() bool { return s.failoverCount >= suspectFailoverCount }

func (s *Session) banPop(now clock.Millis, pop topology.PopID) {
	if s.bannedAt.GetAge(now) > banDuration {
		s.bannedPops = 0
	}
	s.bannedPops |= 1 << (pop % 32)
	s.bannedAt = clock.NewStamp(now)
}

func (s *Session) isBanned(now clock.Millis, pop topology.PopID) bool {
	return s.bannedPops&(1<<(pop%32)) != 0 && s.bannedAt.GetAge(now) <= banDuration
}

// changePath resets what the session measured on the path that it leaves.
func (s *Session) changePath(now clock.Millis, from, to topology.PopID) {
	s.flags = s.flags&hasJustJoined | hasPath
	s.setFlag(hasPreviousPop, from != topology.NoPop)
	s.previousPop, s.wasPremiumRefused = from, false
	s.path = to
	s.movedAt = clock.NewStamp(now)
	s.segmentAt = 0
	s.slowCount = 0
}

// AdoptMove records that another edge moved the session at movedAt, unless s has that move or a later one.
func (s *Session) AdoptMove(now, movedAt clock.Millis, from, to topology.PopID) {
	isKnown := s.flags&hasPreviousPop != 0 && s.previousPop == from && s.path == to
	if !isKnown && now-movedAt < min(reversalDwell, s.movedAt.GetAge(now)) {
		s.changePath(movedAt, from, to)
	}
}
