package dispatch

import (
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
)

const (
	// reserveSegments is the buffer that no download may use.
	reserveSegments = 0.65
	// bufferUncertaintySegments is how far an inferred buffer may be too long. A player that waits for each segment's
	// publication has up to one segment less than its maximum allows.
	bufferUncertaintySegments = 0.6
	// minDownloadSegments is the time that a download may take even with an empty buffer.
	minDownloadSegments = 0.32
	// safeBufferSegments is the buffer from which a longer one allows no higher rung.
	safeBufferSegments = 3
	// moveRateShare is the share of its download rate that a session is assumed to keep at worst on another path.
	moveRateShare = 0.5
	// failoverRungRatio bounds the first bitrate after a failover, relative to the lowest rung.
	failoverRungRatio   = 2
	maxFirstSegmentBits = 1e6
	// headroomDivisor bounds the share of a PoP's spare kbit/s that one join or escape takes, so that some are left for
	// the next.
	headroomDivisor = 12
)

// selectPathRung returns the session's ceiling on pop before its own buffer is considered.
func (d *Dispatcher) selectPathRung(c *decision, pop topology.PopID, leaseKbps uint32) int {
	t := d.settings.Topology
	ladder := c.channel.ladder
	view := &d.pops[pop]
	rung := SelectRung(ladder, min(leaseKbps, c.topKbps), c.Dither)
	if !c.isReversible && float32(c.now-c.region.blockedAt) <= d.intervalMs {
		// No planner makes headroom for the blocked sessions, so all others give up one rung of what they play.
		rung = max(min(rung, c.findPlayedRung())-1, 0)
	}
	if c.isReversible || view.signal.GetState() == message.PopState_POP_STATE_CONGESTED {
		rung = min(rung, max(d.selectTargetRung(c, pop, leaseKbps), int(c.session.minTargetRung)))
	}
	if !c.BudgetConfirmed && view.Price > t.LowestPrice && view.Premium && pop != c.Report.Path {
		// An arrival may cost what its lease would allow it on the cheapest path.
		cheapestKbps := min(lease.FindMaxCeiling(c.Lease), c.topKbps)
		rung = min(rung, ladder.FindRung(uint32(int64(t.LowestPrice.RateAt(int64(cheapestKbps)))/int64(view.Price))))
	}
	return rung
}

// updateMinTargetRung lets the PoPs' targets take one rung in total from a session whose cohort has no fresh data.
func (c *decision) updateMinTargetRung() {
	s := c.session
	switch held := &c.Report.Held; {
	case c.Fresh:
		s.minTargetRung = 0
	case c.HasPeerGrant && held.ForbidsRaise:
		// The peer may have taken that rung.
		s.minTargetRung = uint8(c.channel.ladder.FindRung(held.Kbps))
	case s.minTargetRung == 0:
		s.minTargetRung = uint8(max(c.channel.ladder.FindRung(held.Kbps)-1, 0))
	}
}

// findPlayedRung returns the rung that the session played before its region's failovers were blocked. Its bitrate alone would
// cost it another rung at each edge, and its target and usual rate alone can be far below that bitrate.
func (c *decision) findPlayedRung() int {
	s := c.session
	ladder := c.channel.ladder
	if s.playedRung == 0 {
		s.playedRung = uint8(ladder.FindRung(uint32(s.presence.kbps)) + 1)
	}
	rung := len(ladder) - 1
	if s.targetRung > 0 {
		rung = min(rung, int(s.targetRung)-1)
	}
	if s.usualKbps > 0 {
		rung = min(rung, ladder.FindRung(convertToKbps(policy.ReachShare*s.usualKbps)))
	}
	return max(rung, int(s.playedRung)-1)
}

// selectTargetRung returns the rung that the target of pop gives the session. The session keeps its last one while a
// target within the hysteresis would give that.
func (d *Dispatcher) selectTargetRung(c *decision, pop topology.PopID, leaseKbps uint32) int {
	ladder := c.channel.ladder
	targetKbps := c.plan.pops[pop].targetsKbps[d.pops[pop].getClass(c.Report.Kind, c.Report.LacksGroup)]
	rung := SelectRung(ladder, convertToKbps(targetKbps), c.Dither)
	lastRung := int(c.session.targetRung) - 1
	if lastRung < 0 && c.Report.Held.Kbps != 0 {
		// The session comes from another edge.
		lastRung = ladder.FindRung(c.Report.Held.Kbps)
	}
	// The hysteresis vanishes as the target nears the lease's ceiling, whose cuts have none and would ratchet it down.
	congestionRatio := float32(leaseKbps) / c.plan.pops[pop].targetsKbps[telemetry.ClassModule]
	margin := 1 + float32(d.parameters.Hysteresis)
	if leaseKbps < c.topKbps {
		margin = min(margin, max(congestionRatio, 1))
	}
	if lastRung > rung {
		rung = min(lastRung, SelectRung(ladder, convertToKbps(targetKbps*margin), c.Dither))
	} else if lastRung >= 0 && lastRung < rung {
		// A target never exceeds the top rung by the margin, so a rung that it reaches applies without hysteresis.
		rung = max(lastRung, ladder.FindRung(convertToKbps(targetKbps+1)), SelectRung(ladder, convertToKbps(targetKbps/margin), c.Dither))
	}
	if pop == c.Report.Path {
		c.session.targetRung = uint8(rung + 1)
	}
	return rung
}

// selectStayRung returns the ceiling on the current path. A session with a short buffer gets a rung whose download
// takes only a part of that buffer.
func (d *Dispatcher) selectStayRung(c *decision) int {
	report := c.Report
	view := &d.pops[report.Path]
	rung := d.selectPathRung(c, report.Path, c.getLeaseKbps(c.pathIndex))
	f := &c.forecast
	m := c.channel
	isBufferShort := f.nextBufferMs < m.requestBufferMs/2
	switch {
	case !c.Fresh && !c.Measured:
		// The session's buffer and rate are inferred from old data, and its cohort could not undo a cut.
		return rung
	case report.Kind != player.Module && c.isp.links[view.Provider].isImpaired(c.now) && (c.isReversible || isBufferShort):
		return 0
	case view.getClass(report.Kind, report.LacksGroup) == telemetry.ClassFixed && (report.Kind == player.Passive || !view.isFailing):
		return rung
	case report.Flags&player.Starting != 0 && (f.rateKbps == 0 || !c.isReversible), !c.isReversible && !isBufferShort:
		return rung
	case !c.Fresh && c.isPathFailing:
		// No rung plays on this path, and the session would keep a cut on the next.
		return rung
	case c.isPathFailing || c.isStalling() || c.IsReview && c.isCutWhenOverdue() && c.session.reportedAt.GetAge(c.now) >= d.getUnreachableAge(c):
		// The next request follows a timeout or an outage of the last mile, with almost no buffer.
		return 0
	case f.rateKbps == 0 && isBufferShort:
		return min(rung, c.findFailoverRung())
	case f.isLate && report.RequestAgeMs >= minSampleAgeMs:
		rung = min(rung, c.findFailoverRung())
	case f.rateKbps == 0:
		return rung
	}
	fullSegments := d.parameters.ModuleDownloadSegments
	usualShare := d.parameters.ModuleUsualShare
	uncertaintyMs := float32(0)
	if report.Flags&player.HasBuffer == 0 {
		fullSegments = d.parameters.OtherDownloadSegments
		usualShare = d.parameters.OtherUsualShare
		uncertaintyMs = bufferUncertaintySegments * m.segmentMs
	}
	if c.isReversible {
		// A rung that only an unusually fast download supports costs two switches, and risks a stall when the rate returns to
		// usualKbps.
		usualKbps := convertToKbps(float32(usualShare) * c.session.usualKbps)
		if c.session.sampleCount < seedSampleCount {
			// The session's previous edge knew its rate better.
			usualKbps = max(usualKbps, min(report.Held.Kbps, uint32(c.session.presence.kbps)))
		}
		rung = min(rung, m.ladder.FindRung(usualKbps))
	}
	reserveMs := min(reserveSegments*m.segmentMs, m.requestBufferMs/2)
	fullness := min(max(f.nextBufferMs-reserveMs, 0)/(min(m.requestBufferMs, safeBufferSegments*m.segmentMs)-reserveMs), 1)
	downloadSegments := float32(fullSegments) * fullness * (1 - float32(d.parameters.BufferCurvature)*(1-fullness))
	downloadMs := max(min(downloadSegments*m.segmentMs, f.nextBufferMs-reserveMs-uncertaintyMs), minDownloadSegments*m.segmentMs)
	return min(rung, m.findRung(f.rateKbps*downloadMs))
}

func (c *decision) findFailoverRung() int {
	return c.channel.ladder.FindRung(failoverRungRatio * c.channel.ladder[0])
}

// selectMoveRung returns the first ceiling on the lease's path at targetIndex.
func (d *Dispatcher) selectMoveRung(c *decision, targetIndex int, kind moveKind) int {
	report := c.Report
	m := c.channel
	target := topology.PopID(c.Lease.Pops[targetIndex])
	rung := d.selectPathRung(c, target, c.Lease.CeilingsKbps[targetIndex])
	// competitorCount sessions share what is left of the target's headroom in kbit/s.
	competitorCount := float32(1)
	switch {
	case kind == moveJoin:
		competitorCount = headroomDivisor
		if d.tokens.GetSpareKbps(target) >= 0 {
			rung = min(rung, m.ladder.FindRung(c.region.surge.computeJoinKbps()))
		}
		// A small first segment starts playback sooner. Headroom in kbit/s would hold the session there for a whole window.
		if c.isReversible && report.Kind != player.Passive && report.Flags&player.Resuming == 0 && d.tokens.GetSpareKbps(target) < 0 {
			rung = min(rung, m.findRung(maxFirstSegmentBits))
		}
	case kind == moveFailover && (!c.isReversible || !c.Fresh):
		// The ceiling cannot rise again, so it falls by only one rung.
		rung = min(rung, max(m.ladder.FindRung(max(report.BitrateKbps, report.Held.Kbps))-1, 0))
	case kind == moveProbe:
		rung = 0
	case kind == moveFailover || c.isReversible && c.Measured && report.ErrorCount > 0:
		rung = min(rung, c.findFailoverRung())
		if source := &d.pops[report.Path]; source.isFailing {
			competitorCount += source.countViewers() + d.pops[target].signal.GetAudience().GetFailoverCount()
		}
	case c.isReversible && c.forecast.rateKbps > 0:
		// The move restarts the request in flight, so the first segment must arrive within the present buffer.
		rateKbps := c.forecast.rateKbps
		if kind == moveEscape {
			rateKbps = max(rateKbps, moveRateShare*c.session.usualKbps)
			competitorCount = headroomDivisor
		}
		rung = min(rung, m.findRung(moveRateShare*rateKbps*(c.forecast.bufferMs-reserveSegments*m.segmentMs)))
	}
	if spareKbps := d.tokens.GetSpareKbps(target); spareKbps >= 0 && competitorCount > 1 {
		rung = min(rung, m.ladder.FindRung(convertToKbps(float32(spareKbps)/competitorCount)))
	}
	return rung
}
