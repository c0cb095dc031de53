package dispatch

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/topology"
)

// stamp is the low 32 bits of a time, or 0 for never.
type stamp uint32

func newStamp(now clock.Millis) stamp { return max(stamp(now), 1) }

// getAge returns the time since s, or a very long time if s is 0.
func (s stamp) getAge(now clock.Millis) clock.Millis {
	if s == 0 {
		return math.MaxUint32
	}
	return clock.Millis(newStamp(now) - s)
}

// suspectRescueCount is the number of rescues in a row from which a session is suspect.
const suspectRescueCount = 2

type sessionFlags uint8

const (
	// hasJustJoined is set from the join until the first measured report.
	hasJustJoined sessionFlags = 1 << iota
	// hasPreviousPop marks Session.previousPop as present.
	hasPreviousPop
	// isProbe marks the session that keeps a fallback PoP in standby.
	isProbe
	// isUpgraded marks a session that was moved because it is slow.
	isUpgraded
)

// Session is the dispatcher's state for one session. The zero value is a new session.
type Session struct {
	reportedAt, measuredAt, movedAt, failedAt stamp
	previousPop                               topology.PopID
	// errorCount counts errors on the current path that were each within telemetry.MaxWindow of the next.
	errorCount uint8
	flags      sessionFlags
	// slowCount is the number of consecutive reports in which the path limited the bitrate.
	slowCount uint8
	// rescueCount is the number of rescues since the session last played untroubled for rescueMemory.
	rescueCount uint8
	// proposedKind is the kind of the move in the last proposal.
	proposedKind moveKind
}

// isSuspect reports whether the session's trouble has followed it across paths. Its last mile is then at fault, or its
// reports are false, so they say nothing about a PoP.
func (s *Session) isSuspect() bool { return s.rescueCount >= suspectRescueCount }
