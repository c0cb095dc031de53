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
