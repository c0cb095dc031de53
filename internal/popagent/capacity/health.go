package capacity

import (
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// recoveryDelay is the time without failing requests after which the viewers' progress ends a failure.
	recoveryDelay = 2 * clock.Second
	// minRecoveryCount is the progress that ends a failure: one completed download.
	minRecoveryCount = 0.3
	// maxRecoveryFailingShare is the ratio of failing requests to progress up to which a PoP has recovered.
	maxRecoveryFailingShare = 0.5
	// minFailedProbeCount is the number of consecutive probes whose failure is evidence.
	minFailedProbeCount = 3
	// probeRecoveryDelay replaces recoveryDelay for a probe's success. A probe may miss a fault that viewers have, so it
	// exceeds the 30 s in which an edge tests a failing PoP with a session.
	probeRecoveryDelay = 35 * clock.Second
	// failureMemory is the time without evidence after which a failure is forgotten.
	failureMemory = 2 * clock.Minute
)

// health decides whether a PoP has failed, from its viewers' requests and the agent's probes. Viewers outrank probes, which
// take another route and ask for another file.
//
//	          failure                  15 s without one
//	healthy ----------> failing <-------------------------> unknown
//	   ^                   |          another failure          |
//	   +-------------------+-----------------------------------+
//	     a download, a probe after 35 s, or nothing for 2 minutes
type health struct {
	// isFailing is set in the states failing and unknown.
	isFailing bool
	// failureSeenAt and progressSeenAt are the times of the last evidence of a failure, and of the viewers' last downloads.
	failureSeenAt, progressSeenAt clock.Millis
	// probedAt is when the newest probe was sent, and failedProbeCount the number of failures since the last success.
	probedAt         clock.Millis
	failedProbeCount int
}

// RecordProbe adds the result of a probe that was sent at sentAt.
func (m *Market) RecordProbe(now, sentAt clock.Millis, isSuccess bool) {
	h := &m.health
	if isSuccess || sentAt-h.probedAt > telemetry.MaxAge {
		h.failedProbeCount = 0
	}
	if !isSuccess {
		h.failedProbeCount++
	}
	h.probedAt = sentAt
	// A standby gets no other input.
	m.update(now)
}

func (h *health) update(now clock.Millis, samples *telemetry.Samples) {
	hasProgress := samples.ProgressCount >= minRecoveryCount && samples.FailingCount <= maxRecoveryFailingShare*samples.ProgressCount
	if hasProgress {
		h.progressSeenAt = now
	}
	isProbed := now-h.probedAt <= telemetry.MaxWindow
	if now-h.probedAt > telemetry.MaxAge {
		h.failedProbeCount = 0
	}
	doViewersFail := samples.IsFailing() || h.isFailing && !hasProgress && samples.FailingCount > 0
	doProbesFail := isProbed && h.failedProbeCount >= minFailedProbeCount && now-h.progressSeenAt > telemetry.MaxWindow
	switch age := now - h.failureSeenAt; {
	case doViewersFail || doProbesFail:
		h.isFailing = true
		h.failureSeenAt = now
	case hasProgress && age > recoveryDelay, isProbed && h.failedProbeCount == 0 && age > probeRecoveryDelay, age > failureMemory:
		h.isFailing = false
	}
}

func (h *health) isEvidenceExpired(now clock.Millis) bool {
	return now-h.failureSeenAt > telemetry.MaxAge
}
