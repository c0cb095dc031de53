package plant

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// session is the protocol state of one player. Its own times are in scenario time.
type session struct {
	id              uint64
	held            player.Grant
	heldIssuedAt    clock.Millis
	heldIssuedClock player.ClockID
	// sentAtMs and takenAtMs are the times of the report and of the reply that gave heldIssuedAt.
	sentAtMs, takenAtMs int32
	reportStep          int32
	movedStep           int32
	cohort              topology.CohortID
	previousPath        uint16
	// edge indexes the edges of the region.
	edge uint16
	// isResent marks a join request that has been passed on to a second edge.
	isResent bool
	// isFlooding marks a player that reports too often, and ignores Directive.ReportAfterMs.
	isFlooding bool
	// isResuming marks a module that was idle, and downloads nothing until a directive names a path.
	isResuming bool
	// wasRefused marks a joiner that has been refused a path.
	wasRefused bool
	// heldEdge is the edge of the last directive that the player took.
	heldEdge uint16
}

func (p *partition) newSession(cohort uint16) session {
	deviceCount := len(p.world.Scenario.Topology.DeviceClasses)
	return session{
		id: max(1, p.audienceRandom.Uint64()), previousPath: noPath, edge: p.avoidFailedEdge(p.selectFirstEdge()),
		cohort: topology.NewCohortID(p.region.ID, int(cohort)/deviceCount, int(cohort)%deviceCount),
	}
}

func (p *partition) scheduleReport(index, step int32) {
	p.sessions[index].reportStep = p.reportTimers.schedule(step, index)
}

// rescheduleReport sets the next report of a viewer whose timer fired, and returns false if that timer is obsolete.
func (p *partition) rescheduleReport(index int32) bool {
	if p.sessions[index].reportStep != p.step {
		return false
	}
	p.scheduleReport(index, p.step+p.selectReportDelay(index))
	return true
}

// buildReport fills in report, which is empty, for the module at index.
func (p *partition) buildReport(index int32, report *player.Report) {
	s := &p.sessions[index]
	measuredAt := p.measure(index, report)
	if s.heldIssuedAt != 0 {
		report.Held = s.held
		report.HeldIssuedAt = s.heldIssuedAt
		report.HeldIssuedClock = s.heldIssuedClock
		report.ElapsedMs = int32(measuredAt) - s.takenAtMs
	}
	if s.isResuming {
		report.Flags |= player.Resuming
	}
	if p.hasConditions {
		report.Flags |= player.AcceptsPush
		report.MaxKbps = p.clients[index].state.MaxKbps
	} else {
		report.Flags |= player.NoBucket
	}
}

// measure sets the identity, the path and the measurements of report, and returns their time. It resets the error count
// of the viewer at index.
func (p *partition) measure(index int32, report *player.Report) clock.Millis {
	v := &p.viewers[index]
	s := &p.sessions[index]
	report.Session = s.id
	report.Cohort = s.cohort
	report.BitrateKbps = uint32(v.bitrateKbps)
	report.ThroughputKbps = v.throughputKbps
	report.ErrorCount = v.errorCount
	v.errorCount = 0
	report.Path = topology.NoPop
	if v.path != noPath {
		report.Path = p.region.Paths[v.path].Pop
	}
	flags := player.HasBuffer
	switch {
	case !v.hasStarted:
		flags |= player.Starting
	case v.emptyStep > p.step:
		report.BufferMs = uint32(v.emptyStep-p.step) * uint32(StepMs)
	default:
		flags |= player.Stalled
	}
	if v.bitrateKbps > 0 {
		flags |= player.HasBitrate
	}
	if v.throughputKbps > 0 {
		flags |= player.HasThroughput
	}
	if v.download != noDownload {
		flags |= player.HasRequest
		report.RequestAgeMs = uint16(p.step-v.requestStep) * uint16(StepMs)
		report.RequestBytes = uint32(p.computeSegmentBytes(index) - p.downloads[v.download].remainingBytes)
	}
	report.Flags = flags
	if p.hasConditions {
		p.measureClient(index, report)
	}
	if len(p.telemetry.active) > 0 {
		return p.telemetry.filter(index, v.cohort, report, p.now, p.reportRandom)
	}
	return p.now
}

// measureClient adds what differs under conditions. A standard player gives its estimate, not its last segment.
func (p *partition) measureClient(index int32, report *player.Report) {
	v := &p.viewers[index]
	c := &p.clients[index]
	report.BufferMs = c.misreport.distortBuffer(report.BufferMs, uint32(p.world.Scenario.Player.MaxBuffer.Milliseconds()))
	if v.kind == player.Standard && v.hasStarted {
		report.ThroughputKbps = max(1, uint32(v.estimateKbps))
	}
	report.ThroughputKbps = c.misreport.distortThroughput(report.ThroughputKbps)
	if v.kind == player.Module && report.ThroughputKbps > 0 {
		report.Flags |= player.HasSegment
		report.SegmentBytes = uint32(c.segmentBytes - p.audioBytes)
		report.SegmentDownloadMs = computeTransferMs(report.SegmentBytes, report.ThroughputKbps)
	}
}

// endJoinRequest follows the reply to a message, or its failure, and does nothing unless a joiner sent it. If canResend
// is set, the region's load balancer passes a request that an edge has refused or declined on to another edge. It does
// so once per report, in the next step.
func (p *partition) endJoinRequest(from *sender, canResend bool) {
	if from.path != noPath {
		return
	}
	p.recordRefusal(from.viewer)
	s := &p.sessions[from.viewer]
	isDeclined := canResend && s.edge != from.edge && p.viewers[from.viewer].path == noPath
	s.isResent = p.world.Scenario.Player.LoadBalancer && isDeclined && !s.isResent
	if s.isResent {
		p.scheduleReport(from.viewer, p.step+1)
	}
}

// isSuperseded reports whether the player has taken a later directive. Pushes have no report whose time could order them.
func (p *partition) isSuperseded(from *sender, directive *player.Directive) bool {
	s := &p.sessions[from.viewer]
	if p.hasConditions && p.clients[from.viewer].hasSocket && directive.Clock == s.heldIssuedClock {
		return directive.IssuedAt < s.heldIssuedAt
	}
	return from.sentAtMs < s.sentAtMs
}

func (p *partition) takeDirective(from *sender, directive *player.Directive) {
	if p.isSuperseded(from, directive) {
		return
	}
	index := from.viewer
	v := &p.viewers[index]
	s := &p.sessions[index]
	s.heldIssuedAt = directive.IssuedAt
	s.heldIssuedClock = directive.Clock
	s.heldEdge = from.edge
	s.sentAtMs = from.sentAtMs
	s.takenAtMs = int32(p.now)
	if directive.Ceiling.Kbps != 0 {
		if p.hasConditions {
			p.clients[index].mayDefer = directive.MayDefer && !s.isFlooding
			p.refillBucket(index)
		}
		if p.raises != nil && s.held.Kbps != 0 {
			defer p.recordRaise(index, p.findGrantedRung(index), directive)
		}
		s.held = directive.Ceiling
		if !p.hasConditions || p.clients[index].keepsGrant {
			v.ceilingKbps = s.held.Kbps
			v.holdUntilMs = int32(min(max(clock.Millis(from.sentAtMs)+s.held.CeilingUntil-directive.IssuedAt, math.MinInt32), math.MaxInt32))
		}
		if p.hasConditions && v.download != noDownload && v.ceilingKbps < uint32(v.bitrateKbps) {
			p.watches[v.download].isAboveCeiling = true
		}
	}
	path := p.region.findPath(directive.MoveTo)
	if p.hasConditions {
		p.clients[index].answeredStep = p.step
		p.passDirectiveToGate(index, path, directive)
	}
	switch {
	case path == noPath:
	case path != v.path:
		s.isResuming = false
		p.moveAsDirected(index, path)
		if p.hasConditions && p.clients[index].hasSocket && v.hasStarted {
			p.scheduleReport(index, p.step)
		}
	case s.isResuming:
		s.isResuming = false
		p.countArrival(index, true)
		p.scheduleRequest(index, p.step)
	}
	if directive.ReportAfterMs != 0 && !s.isFlooding {
		if step := from.sentStep + int32(directive.ReportAfterMs)/int32(StepMs); step > s.reportStep {
			p.scheduleReport(index, step)
		}
	}
	if directive.RedirectToPeer {
		p.leaveEdge(from)
		p.reportOnNewConnection(index)
	}
	p.endJoinRequest(from, true)
}

// passDirectiveToGate stands for a module's media requests, which carry its grant. target is the path that directive
// names, or noPath. The first grant also fixes the manifest.
func (p *partition) passDirectiveToGate(index int32, target uint16, directive *player.Directive) {
	if target == noPath {
		target = p.viewers[index].path
	}
	if target == noPath || directive.Ceiling.Kbps == 0 {
		return
	}
	if !p.clients[index].hasJoined {
		p.takeManifest(index, directive.MaxKbps)
	}
	p.storeGateGrant(index, p.region.Paths[target].Pop, directive.IssuedAt, directive.Ceiling)
}
