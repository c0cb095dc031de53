package replica

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
)

// maxChecksPerStep bounds the local segments that a catch-up reads in one call.
const maxChecksPerStep = 2

// history completes and repairs a replica's audit log from its peers. Both tasks walk the segments from the newest to
// the oldest, so the hash that each segment must end with is known before it is read or downloaded.
type history struct {
	// completeIndex is an index up to which the log was complete and synced at some time.
	completeIndex uint64
	// A catch-up has checked the segments from target down to cursor. Both are zero if none runs.
	target, cursor audit.Position
	// reached is the target of the last finished catch-up.
	reached audit.Position
	// progressUntil is the uptime until which the catch-up counts as making progress.
	progressUntil clock.Millis
	// scrubCursor is the end of the next segment that the background check reads.
	scrubCursor audit.Position
	download    *download
	// queuedAt orders the group's downloads among the host's. It is the start of the task, or its last failure.
	queuedAt clock.Millis
}

func (g *group) isCopyingHistory() bool {
	h := &g.history
	isWaitingForSlot := h.download != nil && !h.download.active && h.download.failureCount == 0
	return h.target.Index > 0 && (g.host.uptime < h.progressUntil || isWaitingForSlot || g.auditTask != nil)
}

func (g *group) recordProgress() { g.history.progressUntil = g.host.uptime + maxChunkTimeout }

// ensureHistory reports whether the audit log durably holds every retained record up to target. If not, it starts a
// catch-up from source, or from any peer if that is empty. The caller asks again later, or with a newer target if this
// one is pruned: no state can be loaded from it.
func (g *group) ensureHistory(target audit.Position, source topology.NodeID) bool {
	h := &g.history
	if target.Index == 0 {
		return true
	}
	if target != h.reached && target != h.target && !g.isCopyingHistory() && !g.isPruned(target.Index) {
		h.target = target
		h.cursor = target
		h.download = nil
		h.queuedAt = g.host.uptime
		g.recordProgress()
		if g.loaded {
			h.completeIndex = max(h.completeIndex, g.log.base.Index)
		}
		g.advanceCatchUp(source)
	}
	if target != h.reached {
		return false
	}
	h.reached = audit.Position{}
	return true
}

// advanceCatchUp moves the cursor over valid segments, and downloads the first that is not. It finishes at a valid
// segment within the part of the log that was complete before.
func (g *group) advanceCatchUp(source topology.NodeID) {
	h := &g.history
	if g.auditTask != nil {
		return
	}
	for range maxChecksPerStep {
		previous, ok, err := g.audit.CheckSegment(h.cursor)
		if !g.host.checkError(err) {
			return
		}
		if !ok {
			// The damage may extend to the previous segment, so the walk must not finish at this one.
			h.completeIndex = min(h.completeIndex, h.cursor.Index-1)
			g.startDownload(h.cursor, source)
			return
		}
		if previous.Index == 0 || h.cursor.Index <= h.completeIndex {
			g.syncAuditLog(previous.Index, h.target.Index, g.finishCatchUp)
			return
		}
		h.cursor = previous
		g.recordProgress()
	}
}

func (g *group) finishCatchUp() {
	h := &g.history
	*h = history{completeIndex: max(h.completeIndex, h.target.Index), reached: h.target}
	if g.recovery != nil {
		g.advanceRecovery()
	}
}

// scrubSegment checks one segment, and repairs it if it is damaged. Successive calls cycle through the log.
func (g *group) scrubSegment() {
	h := &g.history
	if g.raft == nil && !g.isRetired() || h.target.Index > 0 || g.auditTask != nil {
		return
	}
	if g.isRetired() {
		// The operator may have deleted the log.
		if !g.audit.HasSegments() {
			h.download = nil
			return
		}
		g.checkRetiredLog()
	}
	if h.download != nil {
		// If no peer has the segment, the newer ones must still be checked.
		if h.download.failureCount < len(g.peers) {
			return
		}
		h.download = nil
		h.scrubCursor = audit.Position{}
	}
	if h.scrubCursor.Index == 0 {
		h.scrubCursor = getAuditPosition(g.log.base)
		if len(g.blockEnds) > 0 {
			h.scrubCursor = g.blockEnds[len(g.blockEnds)-1]
		}
	}
	previous, ok, err := g.audit.CheckSegment(h.scrubCursor)
	if ok {
		h.scrubCursor = previous
	} else if g.host.checkError(err) {
		g.logger.Error("found a damaged audit segment", "path", g.audit.FindSegmentPath(h.scrubCursor.Index))
		h.queuedAt = g.host.uptime
		g.startDownload(h.scrubCursor, "")
	}
}

func (g *group) isCatchUpSuspended() bool { return g.history.target.Index > 0 && g.isRetired() }

func (g *group) tickHistory() {
	switch h := &g.history; {
	case g.auditTask != nil || g.isCatchUpSuspended():
	case h.download != nil:
		g.tickDownload()
	case h.target.Index > 0:
		g.advanceCatchUp("")
	}
}

// continueHistory follows a download from source.
func (g *group) continueHistory(source topology.NodeID) {
	if g.history.target.Index > 0 {
		g.advanceCatchUp(source)
	} else {
		// A run of damaged segments is repaired without the pauses of the background check.
		for range maxChecksPerStep {
			g.scrubSegment()
		}
	}
	switch {
	case g.recovery == nil:
	case !g.isRetired():
		g.advanceRecovery()
	case !g.loaded && g.membership != nil:
		g.loadState()
	}
}
