package dispatch

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	// plannedDwell is how long a session stays on a path before a planned move.
	plannedDwell = 10 * clock.Second
	// rescueDwell is how long a session stays on a healthy PoP before a rescue, since its last mile may be at fault.
	rescueDwell = 3 * clock.Second
	// rescueMemory is how long after a rescue a second one counts as a repetition.
	rescueMemory = 20 * clock.Second
	// maxRescueCount bounds the backoff of repeated rescues.
	maxRescueCount = suspectRescueCount + 5
	// reversalDwell is how long a session does not return to its previous path.
	reversalDwell = 65 * clock.Second
	// probeDuration is how long a session serves as a probe before a replacement is requested.
	probeDuration = 3 * clock.Minute
	// drainPeriod is the time over which sessions leave a path that the operator has excluded.
	drainPeriod = 10 * clock.Second
	// drainTurnIntervals is the length of a session's turn in report intervals, which allows for late reports.
	drainTurnIntervals = 1.25
)

// decision is the context of one call of Decide.
type decision struct {
	*Request
	now     clock.Millis
	session *Session
	// pathIndex is the position of the current path in the lease, or -1.
	pathIndex int
	forecast  forecast
	// upgradeProvider is the target of a moveUpgrade.
	upgradeProvider int
	// isReversible is false while the region has no fresh lease, since a lowered ceiling can then not rise again.
	isReversible bool
}

// Decide returns the proposal for one report.
func (d *Dispatcher) Decide(now clock.Millis, s *Session, r *Request) Proposal {
	report, region := r.Report, r.Report.Cohort.Region()
	if r.Fresh {
		d.freshAt[region] = now
	}
	c := decision{Request: r, now: now, session: s, pathIndex: -1}
	c.isReversible = r.Fresh || float32(now-d.freshAt[region]) <= d.model.intervalMs
	if report.Path == topology.NoPop {
		return d.proposeMove(&c, 0, d.selectPath(&c, moveJoin), moveJoin)
	}
	c.pathIndex = slices.Index(r.Lease.Pops, uint32(report.Path))
	if r.Measured {
		c.forecast = d.model.predictDownload(report)
		s.recordErrors(now, report.ErrorCount)
	}
	stayRung := d.selectStayRung(&c)
	kind := d.selectMoveKind(&c)
	if kind == moveNone {
		return Proposal{StayRung: stayRung, MoveTo: topology.NoPop}
	}
	return d.proposeMove(&c, stayRung, d.selectPath(&c, kind), kind)
}

func (s *Session) recordErrors(now clock.Millis, count uint8) {
	if s.errorCount > 0 && s.failedAt.getAge(now) > telemetry.MaxWindow {
		s.errorCount = 0
	}
	if count > 0 {
		s.errorCount, s.failedAt = uint8(min(int(s.errorCount)+int(count), math.MaxUint8)), newStamp(now)
	}
}

func (d *Dispatcher) proposeMove(c *decision, stayRung, targetIndex int, kind moveKind) Proposal {
	if targetIndex < 0 {
		if kind == moveRescue && d.pops[c.Report.Path].isFailing() {
			d.strandedAt[c.Report.Cohort.Region()] = c.now
		}
		return Proposal{StayRung: stayRung, MoveTo: topology.NoPop}
	}
	c.session.proposedKind = kind
	return Proposal{StayRung: stayRung, MoveTo: topology.PopID(c.Lease.Pops[targetIndex]), MoveRung: d.selectMoveRung(c, targetIndex, kind)}
}

// selectMoveKind returns the most urgent reason for the session to change path.
func (d *Dispatcher) selectMoveKind(c *decision) moveKind {
	s, report := c.session, c.Report
	if d.needsRescue(c) {
		// Rescues that do not help spend tokens that others need, so they back off exponentially.
		if !s.isSuspect() || d.pops[report.Path].isFailing() || s.movedAt.getAge(c.now) >= rescueDwell<<(s.rescueCount-suspectRescueCount) {
			return moveRescue
		}
	} else if s.rescueCount > 0 && s.movedAt.getAge(c.now) > rescueMemory {
		s.rescueCount = 0
	}
	if c.pathIndex < 0 || !d.settings.IsPopAllowed(c.now, report.Cohort, report.Path) {
		// Each session has its turn once per period. A random draw would leave a few on the path for minutes.
		if (c.now+clock.Millis(c.Dither*float32(drainPeriod)))%drainPeriod < clock.Millis(drainTurnIntervals*d.model.intervalMs) {
			return moveDrain
		}
		return moveNone
	}
	tactics, dwell := c.Lease.Tactics, s.movedAt.getAge(c.now)
	if !c.Fresh || dwell < plannedDwell || s.flags&isProbe != 0 && dwell < probeDuration {
		return moveNone
	}
	if view := &d.pops[report.Path]; s.flags&isProbe != 0 && c.isStandby(report.Path) && !view.hasSeveralSessions() {
		// The probe stays until its replacement reports, so that the PoP never advertises the headroom of an empty one.
		view.replacementRequestedAt = cmp.Or(view.replacementRequestedAt, c.now)
		return moveNone
	}
	if rates := tactics.GetDeparturePpm(); c.pathIndex < len(rates) && rates[c.pathIndex] > 0 && !d.isOnFastestProvider(c) &&
		d.drawUniform() < float32(rates[c.pathIndex])*d.model.intervalMs/1e9 {
		if d.isLastOnSurplusStandby(c) && s.flags&isProbe == 0 {
			// An empty PoP advertises little headroom, and one such advert binds for a whole window.
			s.flags, s.movedAt = s.flags|isProbe, newStamp(c.now)
			return moveNone
		}
		return movePlanned
	}
	if !d.isPredictive || !c.Measured || c.forecast.rateKbps == 0 {
		return moveNone
	}
	if d.findProbeTarget(c) >= 0 {
		return moveProbe
	}
	return d.selectMoveOfSlowSession(c, dwell)
}

// needsRescue reports whether the session must leave now. Only a move abandons the request in flight.
func (d *Dispatcher) needsRescue(c *decision) bool {
	s, report := c.session, c.Report
	if !d.isPredictive {
		return float64(s.errorCount) >= math.Round(d.parameters.FailoverErrors)
	}
	view := &d.pops[report.Path]
	if view.isFailing() {
		return true
	}
	if !c.Measured || view.isHealthy() && s.movedAt.getAge(c.now) < rescueDwell && c.forecast.rateKbps > minRateKbps {
		return false
	}
	if s.errorCount >= 2 && report.ErrorCount > 0 {
		return true
	}
	if d.parameters.RescueLead < 0 {
		return false
	}
	if !isRequestSampled(report) && report.Flags&player.Stalled != 0 {
		return report.ErrorCount > 0 || c.forecast.rateKbps < d.model.lowestKbps
	}
	bufferMs, readyMs := float32(report.BufferMs), c.forecast.readyMs
	if readyMs+float32(d.parameters.RescueMargin)*d.model.segmentMs <= bufferMs || readyMs <= d.model.predictReadyAfterMove(c.forecast.rateKbps) {
		return false
	}
	return !view.isHealthy() || d.isImpaired(c, report.Path) || bufferMs <= d.model.intervalMs+float32(d.parameters.RescueLead)*d.model.segmentMs
}

// isLastOnSurplusStandby reports whether the session is this edge's only one on a standard PoP that is being emptied.
func (d *Dispatcher) isLastOnSurplusStandby(c *decision) bool {
	pop := c.Report.Path
	return c.isStandby(pop) && !d.settings.Topology.Pops[pop].Premium && !d.pops[pop].hasSeveralSessions()
}

// findProbeTarget returns the lease index of a standby PoP that needs a new probe and would take this session, or -1. A
// probe plays the lowest rung, so the slowest sessions qualify first, and one more rung with each report interval.
func (d *Dispatcher) findProbeTarget(c *decision) int {
	for _, pop := range c.Lease.Tactics.GetStandbyPops() {
		if int(pop) >= len(d.pops) || topology.PopID(pop) == c.Report.Path {
			continue
		}
		vacantAt := cmp.Or(d.pops[pop].replacementRequestedAt, d.pops[pop].probeAt)
		vacantIntervals := int(float32(c.now-vacantAt)/d.model.intervalMs) - 2
		if vacantIntervals >= 0 && d.ladder.FindRung(uint32(player.SafetyFactor*c.forecast.rateKbps)) <= vacantIntervals {
			return slices.Index(c.Lease.Pops, pop)
		}
	}
	return -1
}
