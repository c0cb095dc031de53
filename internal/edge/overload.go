package edge

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// reportSchedule spreads the work of an overloaded edge evenly over sessions and over time. Each session has one due
// time per interval, at a phase that its identifier selects. A player that obeys ReportAfterMs reports at those times,
// and of any other only the first report after each is handled. The schedule keeps no state per session.
type reportSchedule struct {
	// interval is 0 while the edge is not overloaded.
	interval clock.Millis
	// originAt is a due time of the phase 0.
	originAt clock.Millis
}

// setInterval keeps the present position in the cycle, so that no session gains or loses a due time.
func (s *reportSchedule) setInterval(now, interval clock.Millis) {
	var position clock.Millis
	if s.interval != 0 {
		position = s.getPosition(now) * interval / s.interval
	}
	s.interval = interval
	s.originAt = now - position
}

// getPosition returns the time since the last due time of the phase 0.
func (s *reportSchedule) getPosition(now clock.Millis) clock.Millis {
	return (now - s.originAt) % s.interval
}

// computeDueAge returns the time since the last due time of session. position is the result of getPosition.
func (s *reportSchedule) computeDueAge(position clock.Millis, session uint64) clock.Millis {
	// The low bits of the hash are independent of the session's dither.
	age := position + clock.Millis(uint64(uint32(mixBits(session)))*uint64(s.interval)>>32)
	if age >= s.interval {
		return age - s.interval
	}
	return age
}

// isEarly reports whether report may be skipped: it echoes a recent reply of this edge, its session has not been due
// since, and it has nothing that a later report would not repeat.
func (e *Edge) isEarly(now, dueAge clock.Millis, report *player.Report) bool {
	replyAge := now - report.HeldIssuedAt
	return report.HeldIssuedClock == e.clocks.Own && replyAge <= dueAge && replyAge < e.schedule.interval*3/4 &&
		report.Path != topology.NoPop && report.ErrorCount == 0 && report.Flags&player.Leaving == 0
}

// SetOverloadInterval makes the edge handle about one report per session and interval, which is at least the
// deployment's report interval. 0 ends the overload.
func (e *Edge) SetOverloadInterval(now, interval clock.Millis) {
	e.schedule.setInterval(now, interval)
	e.dispatcher.SetReportInterval(e.getReportInterval())
}

// getUsualInterval returns the report interval without an overload.
func (e *Edge) getUsualInterval() clock.Millis {
	return clock.FromDuration(e.env.Settings.Topology.Deployment.Player.ReportInterval)
}

// getReportInterval returns the expected time between two handled reports of a session.
func (e *Edge) getReportInterval() clock.Millis {
	return max(e.schedule.interval, e.getUsualInterval())
}

// shedReports answers the early reports with an empty directive, and handles the others. A single report is always
// handled, because its HTTP request has already cost far more than that.
func (e *Edge) shedReports(now clock.Millis, reports []player.Report, directives []player.Directive) {
	schedule := &e.schedule
	due := &e.dueReports
	position := schedule.getPosition(now)
	usualInterval := e.getUsualInterval()
	h := &e.peers.handover
	isRedirecting := h.redirectingSince != 0
	if !isRedirecting {
		// A steering manifest rounds the delay up to whole seconds.
		h.reportsDueAt = max(h.reportsDueAt, now+numeric.RoundUp(schedule.interval, clock.Second))
	}
	for index := range reports {
		report := &reports[index]
		dueAge := schedule.computeDueAge(position, report.Session)
		isSkipped := len(reports) > 1 && e.isEarly(now, dueAge, report)
		delay := schedule.interval - dueAge
		if !isSkipped && delay < schedule.interval/4 {
			// A report shortly before its due time counts for that time, so the next one is due a whole interval later.
			delay = schedule.interval
		}
		e.resetDirective(now, &directives[index])
		if schedule.interval > usualInterval {
			directives[index].ReportAfterMs = uint16(max(delay, usualInterval))
		}
		if isSkipped {
			e.counters.SkippedReportCount++
			directives[index].RedirectToPeer = isRedirecting
			continue
		}
		due.reports[due.count] = *report
		due.indices[due.count] = index
		due.count++
		if due.count == prefetchCount {
			e.handleDueReports(now, directives)
		}
	}
	e.handleDueReports(now, directives)
}

// dueReports collects the reports that shedReports does not skip, so that their look-ups still overlap.
type dueReports struct {
	reports    [prefetchCount]player.Report
	directives [prefetchCount]player.Directive
	// indices holds the position of each report in its batch.
	indices [prefetchCount]int
	count   int
}

func (e *Edge) handleDueReports(now clock.Millis, directives []player.Directive) {
	due := &e.dueReports
	e.handleChunk(now, due.reports[:due.count], due.directives[:])
	for offset, index := range due.indices[:due.count] {
		due.directives[offset].ReportAfterMs = max(due.directives[offset].ReportAfterMs, directives[index].ReportAfterMs)
		directives[index] = due.directives[offset]
	}
	due.count = 0
}
