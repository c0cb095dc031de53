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
	for index := range reports {
		if report := &reports[index]; e.checkMeasurement(now, report) && report.Path != topology.NoPop && hasFreshMeasurement(now, report) {
			e.observeMeasurement(now, report)
		}
	}
}

// checkMeasurement counts report, and reports whether the edge serves its cohort, path and channel.
func (e *Edge) checkMeasurement(now clock.Millis, report *player.Report) bool {
	e.tokens.now = now
	e.counters.ReportCount++
	isServed := e.leases.findCohort(report.Cohort) != nil && e.leases.isCandidate(report.Cohort, report.Path) &&
		int(report.Channel) < len(e.env.Settings.Topology.Channels)
	if !isServed {
		e.counters.RejectedReportCount++
	}
	return isServed
}

// observeMeasurement adds the session of report to the load of its path, and forwards any fresh measurement.
func (e *Edge) observeMeasurement(now clock.Millis, report *player.Report) {
	e.applyGroupCeiling(report, report.Path)
	history := &dispatch.Session{}
	if _, s := e.sessions.locate(report.Session); s != nil {
		history = &s.dispatch
		e.noteArrival(now, s, report)
	}
	isFresh := hasFreshMeasurement(now, report)
	if annotation := e.dispatcher.Observe(now, history, report, isFresh); isFresh {
		e.forwardMeasurement(now, report, annotation)
	}
}
