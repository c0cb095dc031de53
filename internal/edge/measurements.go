package edge

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
)

// HandleMeasurements takes reports whose sender cannot receive a directive, such as CMCD events and CDN log records.
// It forwards them, and keeps each known session's latest values for its next directive.
func (e *Edge) HandleMeasurements(now clock.Millis, reports []player.Report) {
	e.counters.ReportCount += uint64(len(reports))
	for index := range reports {
		report := &reports[index]
		if e.leases.findCohort(report.Cohort) == nil || !e.leases.isCandidate(report.Cohort, report.Path) {
			e.counters.RejectedReportCount++
			continue
		}
		if !isMeasured(now, report) {
			continue
		}
		e.forwarder.Add(now, report)
		if _, s := e.sessions.locate(report.Session); s != nil {
			e.report = *report
			e.takeMeasurement(now, &e.report, true)
			e.measurements[report.Session] = e.report
		}
	}
}

// takeMeasurement moves the session's kept measurement into the fields that report lacks, and reports whether report
// is then measured. A kept measurement of another path, or of over one report interval ago, is discarded.
func (e *Edge) takeMeasurement(now clock.Millis, report *player.Report, measured bool) bool {
	kept, found := e.measurements[report.Session]
	if !found {
		return measured
	}
	delete(e.measurements, report.Session)
	maxAge := clock.FromDuration(e.env.Settings.Topology.Deployment.Player.ReportInterval) + player.ReplyTimeout
	if kept.Path != report.Path || now-kept.MeasuredAt() > maxAge || !isMeasured(now, &kept) {
		return measured
	}
	if !measured {
		report.Flags, report.ErrorCount = report.Flags&^measurementFlags, 0
	}
	missing := kept.Flags &^ report.Flags & measurementFlags
	if report.Flags&player.HasBuffer != 0 {
		missing &^= player.Stalled
	}
	if missing == 0 && kept.ErrorCount == 0 {
		return measured
	}
	copyMeasurements(report, &kept, missing)
	if !measured || kept.MeasuredAt() < report.MeasuredAt() {
		report.ElapsedMs = int32(kept.MeasuredAt() - report.HeldIssuedAt)
	}
	return isMeasured(now, report)
}

func copyMeasurements(to, from *player.Report, flags player.ReportFlags) {
	if flags&player.HasBitrate != 0 {
		to.BitrateKbps = from.BitrateKbps
	}
	if flags&player.HasBuffer != 0 {
		to.BufferMs = from.BufferMs
	}
	if flags&player.HasThroughput != 0 {
		to.ThroughputKbps = from.ThroughputKbps
	}
	if flags&player.HasRequest != 0 {
		to.RequestAgeMs, to.RequestBytes = from.RequestAgeMs, from.RequestBytes
	}
	to.Flags |= flags
	to.ErrorCount = uint8(min(int(to.ErrorCount)+int(from.ErrorCount), math.MaxUint8))
}
