package dispatch

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// tokenRetryInterval is the time after which a session that must move asks again for an admission token.
const tokenRetryInterval clock.Millis = 200

// harmlessOutageShare is the share of a player's buffer for which its last mile may be down without a cut.
const harmlessOutageShare = 1.0 / 3

// IsPopFailing reports whether the sessions of pop are being moved off it.
func (d *Dispatcher) IsPopFailing(pop topology.PopID) bool { return d.pops[pop].isFailing }

// TakeAlertedPops returns the PoPs that have started to fail, or whose target has fallen far, since the last call. The
// edge reviews their sessions.
func (d *Dispatcher) TakeAlertedPops() (alerted []topology.PopID) {
	for _, pop := range d.usedPops {
		if d.pops[pop].isAlerted {
			alerted = append(alerted, pop)
			d.pops[pop].isAlerted = false
		}
	}
	return alerted
}

// getUnreachableAge returns the time without a report from which the session's last mile is assumed to be down for long
// enough to endanger its buffer.
func (d *Dispatcher) getUnreachableAge(c *decision) clock.Millis {
	overdueMs := float32(d.parameters.UnreachableIntervals) * max(d.getExpectedGapMs(c.session), float32(clock.Second))
	return clock.Millis(max(overdueMs, harmlessOutageShare*c.channel.requestBufferMs))
}

// isCutWhenOverdue reports whether an overdue report lowers the session's ceiling. A module that polls would not learn of the
// cut, and its next grant would need money for steps that it still holds.
func (c *decision) isCutWhenOverdue() bool {
	return c.Report.Kind == player.Standard || c.Report.Kind == player.Module && c.Report.Flags&player.AcceptsPush != 0
}

// scheduleReview returns the time at which the session's next report is overdue, or 0 if that has passed.
func (d *Dispatcher) scheduleReview(c *decision) clock.Millis {
	if remaining := d.getUnreachableAge(c) - c.session.reportedAt.GetAge(c.now); remaining > 0 && c.Measured {
		return c.now + remaining
	}
	return 0
}
