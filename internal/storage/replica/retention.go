package replica

import (
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

// pruneInterval is the time between two groups' checks for expired audit segments on one host.
const pruneInterval = 5 * clock.Second

// PruneAuditLogs deletes, in the background and one group at a time, the audit segments whose records are all older than
// retention. Call it at each tick. A retention of 0 keeps everything.
func (h *Host) PruneAuditLogs(retention clock.Millis) {
	if retention == 0 || h.failure != nil || len(h.groups) == 0 || h.uptime < h.nextPruneAt || !h.pruneTask.IsDone() {
		return
	}
	if err := h.pruneTask.Wait(); err != nil {
		h.env.Logger.Error("audit log not pruned", "error", err)
	}
	h.pruneTask = nil
	h.nextPruneAt = h.uptime + pruneInterval
	h.pruneCount++
	g := h.groups[h.pruneCount%len(h.groups)]
	if g.recovery != nil && !g.isRetired() || g.history.target.Index > 0 {
		return
	}
	log := g.audit.Log
	now := h.now
	span := g.log.getSpan()
	h.pruneTask = h.env.RunInBackground.Start(func() error { return log.ApplyRetention(now, retention, span) })
}

func (l *raftLog) getSpan() audit.Span { return audit.Span{Base: l.base.Index, Last: l.getLastIndex()} }

// ReadSpans returns the span of each group in the Raft store in dataDirectory, as far as the store is readable. The node
// may be running.
func ReadSpans(fileSystem vfs.FS, dataDirectory string) map[GroupID]audit.Span {
	s := newStore(fileSystem, dataDirectory)
	_ = s.readLogs() // A start uses the same valid prefix, and a backup has no store.
	spans := map[GroupID]audit.Span{}
	for id, log := range s.logs {
		spans[id] = log.getSpan()
	}
	return spans
}
