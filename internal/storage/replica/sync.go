package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxPendingSyncCount bounds the concurrent syncs of the store. They overlap so that, on a disk with a high latency,
	// an entry waits for one sync and not also for the one before it.
	maxPendingSyncCount = 16
	// syncTimeout fails a host whose disk hangs, because its logs cannot be compacted.
	syncTimeout = clock.Minute
	// syncSampleCount is the number of recent syncs that MeasureSyncDuration considers.
	syncSampleCount = 9
)

// deferredResponse is a vote or an acknowledgement that waits for the store's sync of that number.
type deferredResponse struct {
	syncNumber   uint64
	response     *raftpb.Message
	requester    topology.NodeID
	requestRound uint64
}

// getSyncNumber returns the number of the store's sync after which the group's log, as it is now, is durable.
func (g *group) getSyncNumber() uint64 {
	if g.log.dirty {
		return g.host.store.getNextSyncNumber()
	}
	return g.log.syncNumber
}

func (g *group) isSyncing() bool { return !g.host.store.isSynced(g.log.syncNumber) }

// releaseResponses delivers the responses whose writes are synced, and reports whether there were any.
func (g *group) releaseResponses() (hasReleased bool) {
	for len(g.deferred) > 0 && g.host.store.isSynced(g.deferred[0].syncNumber) {
		next := g.deferred[0]
		g.deferred = slices.Delete(g.deferred, 0, 1)
		hasReleased = true
		if next.response.GetTo() == computeRaftID(g.host.env.Self) {
			_ = g.raft.Step(next.response) // Step rejects only the response of a replica that has left the group.
			g.processReady("", 0)
		} else {
			g.sendRaft(next.response, next.requester, next.requestRound)
		}
	}
	return hasReleased
}

// saveLogs writes the changes of all groups as one frame, and starts its sync.
func (h *Host) saveLogs() error {
	if h.failure != nil {
		return h.failure
	}
	if err := h.collectSyncs(); err != nil || len(h.store.pending) == maxPendingSyncCount {
		return err
	}
	var updates []*message.LogUpdate
	for _, g := range h.groups {
		if g.log.dirty {
			g.log.syncNumber = h.store.getNextSyncNumber()
			updates = append(updates, g.log.takeUpdate())
		}
	}
	if len(updates) == 0 && !h.store.isRewriteDue() {
		return nil
	}
	if err := h.store.save(updates, h.env.RunInBackground, h.uptime); err != nil {
		return err
	}
	return h.collectSyncs()
}

// collectSyncs takes the results of the store's finished syncs, in the order of their writes.
func (h *Host) collectSyncs() error {
	for len(h.store.pending) > 0 && h.store.pending[0].task.IsDone() {
		h.syncDurations[h.store.syncedCount%syncSampleCount] = h.measurePendingSync()
		if err := h.store.finishSync(); err != nil {
			return err
		}
	}
	if h.measurePendingSync() > syncTimeout {
		return fmt.Errorf("a sync of %s has not finished in %v", h.store.path, syncTimeout.Duration())
	}
	return nil
}

func (h *Host) measurePendingSync() clock.Millis {
	if len(h.store.pending) == 0 {
		return 0
	}
	return h.uptime - h.store.pending[0].startedAt
}

// MeasureSyncDuration returns the median duration of the store's recent syncs, or the age of an unfinished one if that
// is more. Its resolution is one tick.
func (h *Host) MeasureSyncDuration() clock.Millis {
	sorted := h.syncDurations
	slices.Sort(sorted[:])
	return max(sorted[syncSampleCount/2], h.measurePendingSync())
}
