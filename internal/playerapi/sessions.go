package playerapi

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/playback"
)

const (
	// generationLength is the shortest time for which the table remembers a silent session.
	generationLength = 30 * clock.Second
	// maxGenerationSize bounds the table, which anonymous sessions could otherwise fill without limit.
	maxGenerationSize = 2 << 20
	// burstLength is the number of reports that a session may send ahead of its rate.
	burstLength = 2
)

// session is what an edge remembers of a session between requests. Losing it costs at most one measurement.
type session struct {
	// The fields up to hasPlayed are all that a log record uses. They share two cache lines.

	// polledAt is the time of the last steering request here, or 0.
	polledAt clock.Millis
	// pending holds the measurements that arrived since the last report.
	pending measurement
	// nextReportAt is the theoretical arrival time of the rate limit.
	nextReportAt clock.Millis
	createdAt    clock.Millis
	hasPlayed    bool
	// issued is the newest state that this edge issued or saw. Its IssuedAt is 0 if there is none.
	issued playback.State
	// echoed is the state that the player sent in its last steering request, and so is known to hold.
	echoed      playback.State
	permit      permit
	playerClock playerClock
}

// isPolling reports whether the player asks this edge for its directives.
func (s *session) isPolling(now, interval clock.Millis) bool { return now-s.polledAt <= 3*interval }

// takeReportSlot reports whether the session may give the core a report now. The limit is a little over one report per
// interval, which bounds the weight of a session's values in its cohort.
func (s *session) takeReportSlot(now, interval, burst clock.Millis) bool {
	spacing := interval * 7 / 8
	if s.nextReportAt-now > burst*spacing {
		return false
	}
	s.nextReportAt = max(s.nextReportAt, now) + spacing
	return true
}

// sessionTable forgets silent sessions without a sweep: a session that is not used for a whole generation is dropped
// with that generation's map.
type sessionTable struct {
	current, previous map[uint64]*session
	rotateAt          clock.Millis
}

// find returns the session with id, or nil.
func (t *sessionTable) find(now clock.Millis, id uint64) *session {
	if now >= t.rotateAt {
		if t.previous = t.current; now >= t.rotateAt+generationLength {
			t.previous = nil
		}
		t.current, t.rotateAt = map[uint64]*session{}, now+generationLength
	}
	found := t.current[id]
	if found == nil {
		if found = t.previous[id]; found != nil {
			t.current[id] = found
		}
	}
	return found
}

// findOrCreate returns the session with id, or nil if the table is full.
func (t *sessionTable) findOrCreate(now clock.Millis, id uint64) *session {
	found := t.find(now, id)
	if found == nil && len(t.current) < maxGenerationSize {
		found = &session{createdAt: now}
		t.current[id] = found
	}
	return found
}
