package edge

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// getLongInterval returns the report interval of a steady session. journal/fewer-messages.md has its gain and its cost.
func (e *Edge) getLongInterval() clock.Millis {
	return clock.FromDuration(e.env.Settings.Topology.Deployment.Player.GetLongReportInterval())
}

// getHeldInterval returns the interval at which the player of s may be reporting, which can be longer than the edge's present one.
func (e *Edge) getHeldInterval(s *session) clock.Millis {
	return max(e.getReportInterval(), s.dispatch.GetStretchedTTL())
}

// recordTTL follows each decision on report. Only a module with a socket gets no reply without a grant.
func (e *Edge) recordTTL(now clock.Millis, s *session, report *player.Report, directive *player.Directive) {
	if report.Flags&player.AcceptsPush == 0 || directive.Ceiling.Kbps != 0 {
		e.dispatcher.RecordReply(&s.dispatch)
	}
	if ttl := s.dispatch.GetStretchedTTL(); ttl != 0 && !s.charge.IsWandering(now) {
		s.charge.ExpectReport(now, ttl)
	}
}

// allowsLongInterval excludes a session whose reports go to any edge, since each of those counts it for one interval, and one whose
// ceiling a shortage of credit has shortened.
func (e *Edge) allowsLongInterval(now clock.Millis, s *session, report *player.Report, directive *player.Directive) bool {
	interval := e.getLongInterval()
	// A module would double the stretched TTL of an overload.
	mayDefer := report.Flags&(player.AcceptsPush|player.NoBucket) == player.AcceptsPush && e.getReportInterval() == e.getUsualInterval()
	return (report.Kind == player.Standard || mayDefer) && interval > e.getReportInterval() && directive.MoveTo == topology.NoPop &&
		directive.Ceiling.CeilingUntil-now >= 2*interval && !s.charge.IsWandering(now) && !e.peers.handover.isDraining
}

// grantLongInterval returns the time at which the next report is overdue.
func (e *Edge) grantLongInterval(now clock.Millis, s *session, request *dispatch.Request, directive *player.Directive) (reviewAt clock.Millis) {
	interval := e.getLongInterval()
	if request.Report.Kind == player.Standard {
		directive.ReportAfterMs = uint16(interval)
	} else {
		directive.MayDefer = true
	}
	s.charge.ExpectReport(now, interval)
	h := &e.peers.handover
	h.reportsDueAt = max(h.reportsDueAt, now+interval)
	return e.dispatcher.ExtendInterval(now, &s.dispatch, request)
}
