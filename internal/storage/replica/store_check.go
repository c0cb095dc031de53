package replica

import (
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// storeCheckInterval is the time between two checks of the Raft store's checksums.
const storeCheckInterval = 2 * clock.Second

// storeCheck finds damage in the store's file while the logs in memory can still replace it. A start drops every frame
// after a damaged one, so damage that stayed would add up over the replicas.
type storeCheck struct {
	task *durable.Task
	// rewriteCount is the store's at the start of task. After a rewrite, the result concerns another file.
	rewriteCount int
	// nextAt is an uptime.
	nextAt clock.Millis
}

// checkStore takes the result of the last check, and starts the next one when it is due.
func (h *Host) checkStore() {
	c := &h.storeCheck
	if !c.task.IsDone() {
		return
	}
	if err := c.task.Wait(); err != nil && c.rewriteCount == h.store.rewriteCount {
		h.env.Logger.Error("rewriting a damaged Raft store", "error", err)
		h.store.isDamaged = true
	}
	c.task = nil
	if h.uptime >= c.nextAt && !h.store.isDamaged && !h.store.isRewriting() {
		s := h.store
		size := s.size
		*c = storeCheck{h.env.RunInBackground.Start(func() error { return durable.CheckFrames(s.fileSystem, s.path, size) }), s.rewriteCount, h.uptime + storeCheckInterval}
	}
}
