package polling

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/promise"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// GateRenewalInterval is the time between a gate's requests for the grant of a player that does not poll.
	GateRenewalInterval clock.Millis = promise.GateRenewalIntervalMs
	// Retention is how long an edge remembers a session after its last request or record.
	Retention = GateRenewalInterval * 3 / 2
	// BurstLength is the number of reports that a session may send ahead of its rate.
	BurstLength = 2
)

// Session is what an edge remembers of a session between requests. Losing it costs at most one measurement. The zero
// value is a new session.
type Session struct {
	// The fields up to hasPlayed are all that most log records use. They share two cache lines.

	// polledAt is the time of the player's last steering request here, or 0.
	polledAt clock.Millis
	// pending holds the measurements that arrived since the last report.
	pending Measurement
	// nextReportAt is the theoretical arrival time of the rate limit.
	nextReportAt clock.Millis
	// firstUsedAt and lastUsedAt are the times of the first and the last request or record.
	firstUsedAt, lastUsedAt clock.Millis
	hasPlayed               bool
	tabs                    tabDetector
	// isLogged means that this edge counts the session from its log lines; see Core.OwnsLoggedSession.
	isLogged bool
	// audioMeasuredAt is the time of the newest record of the audio track since the last report, or 0.
	audioMeasuredAt clock.Millis
	// renewedAt is the time of a gate's last request here, or 0.
	renewedAt clock.Millis
	// announcedAt is the time at which the session was last queued for TakeRenewedSessions, or 0.
	announcedAt clock.Millis
	// issued is the newest state that this edge issued or saw. Its IssuedAt is 0 if there is none.
	issued playback.State
	// echoed is the state that the player sent in its last steering request, and so is known to hold.
	echoed      playback.State
	playerClock playerClock
	estimate    estimateHistory
	overhead    overheadGrant
	// ManifestPops is that of the player's last poll.
	ManifestPops player.PopSet
}

// IsExpired reports whether the edge may forget the session.
func (s *Session) IsExpired(now clock.Millis) bool { return now-s.lastUsedAt > Retention }

// ApplyPush records a directive that the edge issued unasked, for a session on path.
func (s *Session) ApplyPush(path topology.PopID, directive *player.Directive) {
	if s.issued.IssuedAt != 0 {
		s.issued.ApplyDirective(path, directive)
	}
}

func (h *Handler) openSession(now clock.Millis, state *playback.State) *Session {
	s := h.core.OpenSession(now, state.GetKey(), state.Cohort)
	if s == nil {
		return nil
	}
	if s.firstUsedAt == 0 {
		s.firstUsedAt = now
	}
	s.lastUsedAt = now
	return s
}

// isPolling reports whether the player asks this edge for its directives.
func (s *Session) isPolling(now, interval clock.Millis) bool { return now-s.polledAt <= 3*interval }

// takeReportSlot reports whether the session may give the core a report now. The limit is a little over one report per
// interval, which bounds the work that one session can cause.
func (s *Session) takeReportSlot(now, interval, burst clock.Millis) bool {
	spacing := interval * 7 / 8
	if s.nextReportAt-now > burst*spacing {
		return false
	}
	s.nextReportAt = max(s.nextReportAt, now) + spacing
	return true
}
