package dispatch

import (
	"kiwara.example/steer/internal/lease"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// irreversibleArrivalDivisor divides the bitrate of a session that is rescued while its ceiling cannot rise again.
	irreversibleArrivalDivisor = 3
	// safeBufferSegments is the buffer from which a longer one allows no higher rung.
	safeBufferSegments = 3
	// moveRateShare is the share of its download rate that a session is assumed to keep at worst on another path.
	moveRateShare = 0.3
)

// selectPathRung returns the session's ceiling on pop before its own buffer is considered.
func (d *Dispatcher) selectPathRung(c *decision, pop topology.PopID, leaseKbps uint32) int {
	cohort, t := c.Report.Cohort, d.settings.Topology
	topRung := d.topRungs[cohort.Device()]
	if view := &d.pops[pop]; d.isPredictive && view.ceilingKbps != 0 && (c.isReversible || !view.isHealthy()) {
		leaseKbps = min(leaseKbps, view.ceilingKbps)
	}
	rung := min(SelectRung(d.ladder, leaseKbps, c.Dither), topRung)
	if !c.isReversible && float32(c.now-d.strandedAt[cohort.Region()]) <= d.model.intervalMs {
		// No planner makes headroom for the stranded sessions, so all others give up one rung.
		rung = max(rung-1, 0)
	}
	if price := t.Pops[pop].Price; !c.BudgetConfirmed && price > t.LowestPrice && t.Pops[pop].Premium {
		// The session may cost what its lease would allow it on the cheapest path.
		cheapestKbps := min(lease.FindMaxCeiling(c.Lease), d.ladder[topRung])
		rung = min(rung, d.ladder.FindRung(uint32(int64(t.LowestPrice.RateAt(int64(cheapestKbps)))/int64(price))))
	}
	return rung
}

// selectStayRung returns the ceiling on the current path. A session with a short buffer gets a rung whose download
// takes only a part of that buffer.
func (d *Dispatcher) selectStayRung(c *decision) int {
	var leaseKbps uint32
	if c.pathIndex >= 0 {
		leaseKbps = c.Lease.CeilingsKbps[c.pathIndex]
	} else {
		leaseKbps = lease.FindMaxCeiling(c.Lease)
	}
	rung := d.selectPathRung(c, c.Report.Path, leaseKbps)
	if !d.isPredictive || !c.Measured || c.Report.Flags&player.HasBuffer == 0 {
		return rung
	}
	f, m := &c.forecast, &d.model
	if !c.isReversible && (f.nextBufferMs > m.requestBufferMs/2 || c.Report.Flags&player.Starting != 0) {
		return rung
	}
	if f.rateKbps == 0 {
		if f.nextBufferMs < m.requestBufferMs/2 {
			return min(rung, d.joinRung)
		}
		return rung
	}
	bufferShare := min(f.nextBufferMs/min(m.requestBufferMs, safeBufferSegments*m.segmentMs), 1)
	if safeKbps := f.rateKbps * float32(d.parameters.BufferSpend) * bufferShare; safeKbps < float32(d.ladder[rung]) {
		return d.ladder.FindRung(uint32(safeKbps))
	}
	return rung
}

// selectMoveRung returns the first ceiling on the lease's path at targetIndex.
func (d *Dispatcher) selectMoveRung(c *decision, targetIndex int, kind moveKind) int {
	rung := d.selectPathRung(c, topology.PopID(c.Lease.Pops[targetIndex]), c.Lease.CeilingsKbps[targetIndex])
	switch {
	case kind == moveRescue && !c.isReversible:
		return min(rung, d.ladder.FindRung(max(c.Report.BitrateKbps, c.Report.Held.Kbps)/irreversibleArrivalDivisor))
	case kind == moveRescue || kind == moveProbe:
		return 0
	case kind == moveJoin && c.isReversible:
		return min(rung, d.joinRung)
	case c.isReversible && c.Measured && c.Report.ErrorCount > 0:
		// The session's rate predates the failed request, which has drained its buffer.
		return 0
	case c.isReversible && c.forecast.rateKbps > 0 && c.Report.Flags&player.HasBuffer != 0:
		// The move abandons the request in flight, so the first segment must arrive within the present buffer.
		affordableKbps := moveRateShare * c.forecast.rateKbps * (float32(c.Report.BufferMs) - moveDelayMs) / d.model.segmentMs
		return min(rung, d.ladder.FindRung(uint32(max(affordableKbps, 0))))
	default:
		return rung
	}
}
