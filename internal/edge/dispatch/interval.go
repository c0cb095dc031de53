package dispatch

import (
	"slices"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// minWitnessCount is the number of module players on a PoP from which they show its failure before any poll could.
const minWitnessCount = 50

// HasLongInterval reports whether the session's next report may take the long interval.
func (s *Session) HasLongInterval() bool { return s.isNextGapLong }

// GetStretchedTTL returns 0, or the longest TTL of an overload that the player may hold. A module keeps one until its next directive.
func (s *Session) GetStretchedTTL() clock.Millis {
	return clock.Millis(s.stretchedTTLSeconds) * clock.Second
}

// RecordReply notes that the player gets a reply to its last report, whose TTL replaces any earlier one.
func (d *Dispatcher) RecordReply(s *Session) { s.stretchedTTLSeconds = d.stretchedTTLSeconds }

// ExtendInterval follows a Decide that has found the session steady, if the player is told to use the long interval. It returns the
// time that replaces Proposal.ReviewAt.
func (d *Dispatcher) ExtendInterval(now clock.Millis, s *Session, r *Request) (reviewAt clock.Millis) {
	s.isNextGapLong = true
	d.countSession(s, r.Report.Kind, s.path, uint32(s.presence.kbps))
	return d.scheduleReview(&decision{Request: r, now: now, session: s, channel: &d.channels[r.Report.Channel]})
}

// getExtensionMs returns the time by which a gap between two reports may exceed the interval because it is a long one.
func (d *Dispatcher) getExtensionMs(isLong bool) float32 {
	if !isLong {
		return 0
	}
	return max(d.longIntervalMs-d.intervalMs, 0)
}

// getExpectedGapMs returns the expected time from the session's last report to its next one. A player may report less often than asked.
func (d *Dispatcher) getExpectedGapMs(s *Session) float32 {
	usualMs := max(d.intervalMs, float32(s.GetStretchedTTL()), float32(s.gapMs)-d.getExtensionMs(s.wasGapLong))
	return usualMs + d.getExtensionMs(s.isNextGapLong)
}

// isSteady reports whether the session plays without trouble, on a path whose failure other sessions would show.
func (d *Dispatcher) isSteady(c *decision) bool {
	s, report := c.session, c.Report
	isSessionSteady := c.Measured && report.ErrorCount == 0 && report.Flags&(player.Stalled|player.Starting) == 0 &&
		s.flags&(hasProgress|wasUnreachable) == hasProgress && s.sampleCount >= seedSampleCount && s.slowCount == 0 && s.deficitMs == 0 &&
		s.path == report.Path && s.movedAt.GetAge(c.now) >= plannedDwell
	return isSessionSteady && c.MayRaise() && !c.region.hasFailingPop && d.pops[report.Path].signal.GetAudience().GetModuleCount() >= minWitnessCount &&
		!slices.ContainsFunc(c.isp.links, func(peering link) bool { return peering.isImpaired(c.now) }) &&
		c.pathIndex >= 0 && d.settings.IsPopAllowed(c.now, report.Cohort, report.Path)
}
