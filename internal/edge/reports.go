package edge

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	// prefetchCount is the number of reports whose session look-ups overlap.
	prefetchCount = 32
	// measurementFlags are the flags that make a report a measurement.
	measurementFlags = player.HasBitrate | player.HasBuffer | player.HasThroughput | player.HasRequest | player.Stalled
)

// HandleReports writes the reply to reports[i] into directives[i]. The caller must deliver each one.
func (e *Edge) HandleReports(now clock.Millis, reports []player.Report, directives []player.Directive) {
	e.tokens.now = now
	e.counters.ReportCount += uint64(len(reports))
	if e.schedule.interval != 0 {
		e.shedReports(now, reports, directives)
		return
	}
	for chunk := range slices.Chunk(reports, prefetchCount) {
		e.handleChunk(now, chunk, directives)
		directives = directives[len(chunk):]
	}
}

// handleChunk handles at most prefetchCount reports.
func (e *Edge) handleChunk(now clock.Millis, chunk []player.Report, directives []player.Directive) {
	var ids [prefetchCount]uint64
	for index := range chunk {
		ids[index] = chunk[index].Session
	}
	e.sessions.prefetch(ids[:len(chunk)])
	e.sessions.prefetched += e.leases.prefetch(chunk)
	for index := range chunk {
		e.report = chunk[index]
		e.handleReport(now, &e.report, &directives[index])
	}
}

func (e *Edge) resetDirective(now clock.Millis, directive *player.Directive) {
	*directive = player.Directive{IssuedAt: now, Clock: e.clocks.Own, MoveTo: topology.NoPop}
}

// handleReport fills directive and e.request in place, because a copy of fields that were just written stalls.
func (e *Edge) handleReport(now clock.Millis, report *player.Report, directive *player.Directive) {
	e.resetDirective(now, directive)
	s, current := e.openSession(now, report)
	if s == nil {
		e.counters.RejectedReportCount++
		directive.UseSibling = true
		return
	}
	if report.Flags&player.Leaving != 0 {
		e.wallet.Release(now, &s.holding)
		e.deleteSession(s)
		return
	}
	e.clocks.convertReport(report)
	isFresh := hasFreshMeasurement(now, report)
	s.reportedAt = now
	measured := isFresh && report.Path != topology.NoPop
	annotation := e.dispatcher.Observe(now, &s.dispatch, report, measured)
	if isFresh {
		e.forwarder.Add(now, report, annotation)
	}
	s.playback.update(report, e.env.Settings.IsSteered(s.id))
	s.recordMeasurement(now, report, measured || report.Path == topology.NoPop)
	isGuarded := needsGuard(s, report)
	if isGuarded {
		e.wallet.Observe(now, &s.holding, report, measured)
	} else {
		device := &e.env.Settings.Topology.Deployment.DeviceClasses[s.cohort.Device()]
		e.wallet.ObserveUnsteered(now, &s.holding, report, measured, uint32(device.MaxKbps))
	}
	request := &e.request
	request.Report, request.Measured, request.Lease, request.Dither = report, measured, current.lease, computeDither(s.id)
	request.Fresh = now <= current.freshUntil
	request.BudgetConfirmed = current.budgetConfirmed && e.wallet.IsConfirmed(now)
	proposal := e.dispatcher.Decide(now, &s.dispatch, request)
	if isGuarded {
		directive.MoveTo, directive.Ceiling = e.enforce(now, s, request, e.overrule(now, s, request, proposal))
		directive.Ceiling.Clock = e.clocks.Own
		e.wallet.CountReport(current.wasFresh && !e.request.Fresh)
	}
	isWaiting := report.Path == topology.NoPop && directive.MoveTo == topology.NoPop
	if isWaiting {
		e.counters.WaitingJoinCount++
	} else if report.Path == topology.NoPop {
		s.playback.path = directive.MoveTo
	}
	directive.UseSibling = e.siblings.shouldRedirect(now, s.createdAt, isWaiting) || isWaiting && e.shouldRedirectJoiners(now)
}

// openSession returns the session and lease of report, or nil if the edge cannot serve it. It normalizes report:
// a session keeps its first cohort, and a path that the cohort may not use counts as none.
func (e *Edge) openSession(now clock.Millis, report *player.Report) (*session, *cohortLease) {
	current := e.leases.findCohort(report.Cohort)
	if current == nil {
		return nil, nil
	}
	s := e.sessions.findOrCreate(report.Session)
	switch {
	case s == nil:
		return nil, nil
	case s.reportedAt == 0:
		s.createdAt, s.reportedAt, s.cohort = now, now, report.Cohort
		e.siblings.handover.sessionCounts[s.cohort.Region()]++
	case s.cohort != report.Cohort:
		if report.Cohort, current = s.cohort, e.leases.findCohort(s.cohort); current == nil {
			return nil, nil
		}
	}
	if !e.leases.isCandidate(report.Cohort, report.Path) {
		report.Path = topology.NoPop
	}
	return s, current
}

// hasFreshMeasurement reports whether report has a measurement that its echo dates within the telemetry window. The
// time of arrival proves nothing, since a report can queue for any time.
func hasFreshMeasurement(now clock.Millis, report *player.Report) bool {
	age := now - report.MeasuredAt()
	return report.HeldIssuedAt != 0 && age <= telemetry.MaxWindow &&
		age >= -clock.MaxSkew && (report.Flags&measurementFlags != 0 || report.ErrorCount > 0)
}
