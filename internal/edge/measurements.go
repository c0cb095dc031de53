package edge

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// HandleMeasurements forwards reports whose sender cannot receive a directive, such as the CDN log records of a session
// that does not poll this edge. The caller dates them on this edge's clock, and limits each session to one per
// report interval.
func (e *Edge) HandleMeasurements(now clock.Millis, reports []player.Report) {
	e.tokens.now = now
	e.counters.ReportCount += uint64(len(reports))
	for index := range reports {
		report := &reports[index]
		if e.leases.findCohort(report.Cohort) == nil || !e.leases.isCandidate(report.Cohort, report.Path) ||
			int(report.Channel) >= len(e.env.Settings.Topology.Channels) {
			e.counters.RejectedReportCount++
		} else if report.Path != topology.NoPop && hasFreshMeasurement(now, report) {
			e.applyGroupCeiling(report, report.Path)
			history := &dispatch.Session{}
			if _, s := e.sessions.locate(report.Session); s != nil {
				history = &s.dispatch
				e.noteArrival(now, s, report)
			}
			e.forwardMeasurement(now, report, e.dispatcher.Observe(now, history, report, true))
		}
	}
}
