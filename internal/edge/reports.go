package edge

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// prefetchCount is the number of reports whose session look-ups overlap.
	prefetchCount = 32
	// measurementFlags are the flags that make a report a measurement.
	measurementFlags = player.HasBitrate | player.HasBuffer | player.HasThroughput | player.HasRequest | player.HasAudio | player.Stalled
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
		directive.RedirectToPeer = true
		return
	}
	e.clocks.convertReport(report)
	if report.IsDeferred {
		if report.Path != topology.NoPop && hasFreshMeasurement(now, report) {
			e.forwardMeasurement(now, report, e.dispatcher.ObserveDeferred(now, &s.dispatch, report))
		}
		return
	}
	if report.Flags&player.Leaving != 0 {
		e.deleteSession(now, s)
		return
	}
	resumedPop := topology.NoPop
	if report.Flags&player.Resuming != 0 {
		// A resuming player is an arrival, so it needs a path and its admission token as a joiner does.
		resumedPop = report.Path
		report.Path = topology.NoPop
	}
	e.applyGroupCeiling(report, report.Path)
	e.noteArrival(now, s, report)
	isFresh := hasFreshMeasurement(now, report)
	e.recordProgress(now, s, report)
	s.reportedAt = now
	measured := isFresh && report.Path != topology.NoPop
	annotation := e.dispatcher.Observe(now, &s.dispatch, report, measured)
	if isFresh {
		e.forwardMeasurement(now, report, annotation)
	}
	s.playback.update(report, e.env.Settings.IsSteered(s.id))
	s.recordMeasurement(now, report, measured || report.Path == topology.NoPop)
	isGuarded := needsGuard(s, report)
	if isGuarded && report.Path != topology.NoPop && needsManifest(report) {
		e.selectManifest(now, e.prepareRequest(now, s, report, current, measured), report.Path)
		directive.MaxKbps = report.MaxKbps
	}
	if isGuarded {
		e.limiter.Observe(now, &s.charge, report, measured)
	} else {
		device := &e.env.Settings.Topology.Deployment.DeviceClasses[s.cohort.Device()]
		e.limiter.ObserveUnsteered(now, &s.charge, report, uint32(device.MaxKbps))
	}
	request := e.prepareRequest(now, s, report, current, measured)
	request.ResumedPop = resumedPop
	e.tokens.isJoining = report.Path == topology.NoPop
	proposal := e.dispatcher.Decide(now, &s.dispatch, request)
	if isGuarded {
		e.answerReport(now, s, request, e.overrule(now, s, request, proposal), directive)
		if proposal.IsSteady && e.allowsLongInterval(now, s, report, directive) {
			proposal.ReviewAt = e.grantLongInterval(now, s, request, directive)
		}
		if !isAbandoned(now, report) {
			e.recordDirective(now, s, report, directive, proposal.ReviewAt)
		}
	}
	e.recordTTL(now, s, report, directive)
	e.tokens.isJoining = false
	if report.Path == topology.NoPop && directive.MoveTo == topology.NoPop {
		e.counters.WaitingJoinCount++
	} else if report.Path == topology.NoPop {
		s.playback.path = directive.MoveTo
	}
	directive.RedirectToPeer = e.shouldRedirectSession(now, s.createdAt, report, directive.MoveTo)
	if directive.RedirectToPeer {
		e.limiter.Deactivate(now, &s.charge)
		e.dispatcher.RemoveSession(&s.dispatch)
	}
}

// forwardMeasurement gives the aggregators report, dated at the time since which its values have not changed.
func (e *Edge) forwardMeasurement(now clock.Millis, report *player.Report, annotation telemetry.Annotation) {
	report.ElapsedMs -= int32(report.UnchangedMs)
	if now-report.MeasuredAt() <= telemetry.MaxWindow {
		e.forwarder.Add(now, report, annotation)
	}
	report.ElapsedMs += int32(report.UnchangedMs)
}

// prepareRequest returns the scratch request, set to report and the lease that applies to it.
func (e *Edge) prepareRequest(now clock.Millis, s *session, report *player.Report, current *cohortLease, measured bool) *dispatch.Request {
	request := &e.request
	request.Report = report
	request.Measured = measured
	request.Lease = current.lease
	request.Dither = computeDither(s.id)
	request.Fresh = now <= current.freshUntil && !e.isFrozen
	request.BudgetConfirmed = current.budgetConfirmed && e.limiter.IsConfirmed(now)
	if !request.MayRaise() {
		request.Lease = e.leases.getHeldLease(now, current, report.Cohort.Region())
	}
	request.IsReview = false
	request.HasPeerGrant = report.Issuer != e.clocks.Own
	request.ResumedPop = topology.NoPop
	request.ManifestPops = nil
	if extended := e.extensions.find(s); extended != nil {
		request.ManifestPops = &extended.polling.ManifestPops
	}
	return request
}

// answerReport fills directive, unless the player needs none.
func (e *Edge) answerReport(now clock.Millis, s *session, request *dispatch.Request, proposal dispatch.Proposal, directive *player.Directive) {
	if request.Report.Kind == player.Passive && request.Report.Path != topology.NoPop {
		proposal.MoveTo = topology.NoPop
	}
	if extended := e.extensions.find(s); extended != nil {
		e.limitByPush(now, &extended.push, request, &proposal)
		if e.isDirectiveRedundant(now, s, &extended.push, request, proposal) {
			return
		}
	}
	e.issueDirective(now, s, request, proposal, directive)
}

// issueDirective fills directive with what the guards permit of proposal.
func (e *Edge) issueDirective(now clock.Millis, s *session, request *dispatch.Request, proposal dispatch.Proposal, directive *player.Directive) {
	directive.MoveTo, directive.Ceiling = e.enforce(now, s, request, proposal)
	directive.Ceiling.Clock = e.clocks.Own
	directive.Ceiling.ForbidsRaise = directive.Ceiling.Kbps != 0 && !request.MayRaise()
	if directive.MoveTo != topology.NoPop {
		s.playback.directedPath = directive.MoveTo
		if needsManifest(request.Report) {
			directive.MaxKbps = request.Report.MaxKbps
		}
	}
}

// noteArrival accounts for a session that is on a path to which this edge did not send it.
func (e *Edge) noteArrival(now clock.Millis, s *session, report *player.Report) {
	if report.Path == s.playback.path && report.Kind == player.Standard {
		// No token covers a move that the player has refused.
		s.playback.directedPath = topology.NoPop
	}
	// Only a poll's state dates the last move. Since its last report here, a peer may have sent any other session away and back.
	mayHaveReturned := report.Flags&(player.AcceptsPush|player.NoBucket) != 0 && report.Issuer != e.clocks.Own && report.Held.Kbps != 0 &&
		report.HeldIssuedAt+player.MaxProvenError > s.reportedAt
	if mayHaveReturned && report.Path != topology.NoPop && report.Path == s.playback.path {
		s.arrival = e.tokens.newArrivalLimit(report.Path, min(report.Held.Kbps, s.arrival.getMaxKbps(now)))
	}
	if report.Path == topology.NoPop || report.Path == s.playback.path || s.playback.isMoveUnconfirmed(report) {
		return
	}
	ladder := e.getLadder(report)
	kbps := min(cmp.Or(report.Held.Kbps, uint32(report.MaxKbps), ladder[len(ladder)-1]), s.arrival.getMaxKbps(now))
	if report.HeldLimitKbps != 0 {
		kbps = min(kbps, uint32(report.HeldLimitKbps))
	}
	switch {
	case report.Path == s.playback.directedPath:
	case s.playback.path == topology.NoPop:
		// The session is new here, and another edge may just have moved it.
		s.arrival = e.tokens.newArrivalLimit(report.Path, kbps)
	case report.Kind == player.Module && report.HeldIssuedAt != 0 && now-report.MeasuredAt() > telemetry.AdmissionWindow:
		// A delayed report names a path that the session has left, or reached before any open admission window.
		return
	default:
		s.arrival = e.tokens.recordUndirectedArrival(report.Path, kbps)
		s.playback.directedPath = topology.NoPop
		e.statistics.moveCounts[[2]topology.PopID{s.playback.path, report.Path}]++
	}
	s.playback.path = report.Path
}

// openSession returns the session and lease of report, or nil if the edge cannot serve it. It normalizes report:
// a session keeps its first channel, and a path that the cohort may not use counts as none.
func (e *Edge) openSession(now clock.Millis, report *player.Report) (*session, *cohortLease) {
	current := e.leases.findCohort(report.Cohort)
	if current == nil || int(report.Channel) >= len(e.env.Settings.Topology.Channels) || report.Kind >= player.KindCount {
		return nil, nil
	}
	s := e.findOrCreateSession(now, report.Session, report.Cohort)
	if s == nil {
		return nil, nil
	}
	if s.reportedAt == 0 {
		s.channel = report.Channel
	}
	report.Channel = s.channel
	// A session changes its cohort if it is cast to a television, or admitted again from another network.
	s.cohort = report.Cohort
	if !e.leases.isCandidate(report.Cohort, report.Path) {
		report.Path = topology.NoPop
	}
	return s, current
}

// isAbandoned reports whether a module sent report so long ago that it will discard the reply. It may have a later grant from
// another edge, which its gate has to keep.
func isAbandoned(now clock.Millis, report *player.Report) bool {
	return report.Kind == player.Module && report.Flags&player.HasBuffer != 0 && report.HeldIssuedAt != 0 && now-report.MeasuredAt() > telemetry.MaxWindow
}

// hasFreshMeasurement reports whether report has a measurement that its echo dates within the telemetry window. The
// time of arrival proves nothing, since a report can queue for any time.
func hasFreshMeasurement(now clock.Millis, report *player.Report) bool {
	age := now - report.MeasuredAt()
	return report.HeldIssuedAt != 0 && age <= telemetry.MaxWindow &&
		age >= -clock.MaxSkew && (report.Flags&measurementFlags != 0 || report.ErrorCount > 0)
}
