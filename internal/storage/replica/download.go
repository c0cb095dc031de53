package replica

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/durable"
)

const (
	// Chunks share their links with heartbeats, so a host has at most 1 MiB of them in flight.
	maxActiveDownloadCount = 8
	chunkSize              = 128 << 10
	// A download waits minChunkTimeout for a chunk, and as much longer after each failure, for slow links.
	minChunkTimeout clock.Millis = 400
	maxChunkTimeout clock.Millis = 1600
	// maxAttemptCount is the number of unanswered requests after which a peer counts as lacking a pruned segment.
	maxAttemptCount = 3
)

// download fetches the segment that holds target from one peer after another.
type download struct {
	target audit.Position
	source topology.NodeID
	data   []byte
	// active is set while a request is outstanding.
	active       bool
	expiresAt    clock.Millis
	failureCount int
	// attemptCounts holds each peer's failures. It is maxAttemptCount for a peer that has answered without the segment.
	attemptCounts map[topology.NodeID]int
	// isPrunedByPeer is set once a peer has answered that its log starts after the segment.
	isPrunedByPeer bool
}

// startDownload prefers source, unless it is empty.
func (g *group) startDownload(target audit.Position, source topology.NodeID) {
	g.history.download = &download{target: target, source: source, attemptCounts: map[topology.NodeID]int{}}
	if source == "" {
		g.selectNextSource()
	}
	g.host.activateDownloads()
}

func (g *group) selectNextSource() {
	d := g.history.download
	if peers := g.listSources(); len(peers) > 0 {
		d.source = peers[(slices.Index(peers, d.source)+1)%len(peers)]
	}
}

func (g *group) listSources() []topology.NodeID {
	return g.selectOthers(append(g.listContacts(), listSortedKeys(g.peers)...))
}

// activateDownloads gives the free slots to the groups that have waited longest.
func (h *Host) activateDownloads() {
	for {
		var next *group
		activeCount := 0
		for _, g := range h.groups {
			switch d := g.history.download; {
			case d == nil || d.source == "" || g.isCatchUpSuspended():
			case d.active:
				activeCount++
			case next == nil || g.history.queuedAt < next.history.queuedAt:
				next = g
			}
		}
		if next == nil || activeCount >= maxActiveDownloadCount {
			return
		}
		if next.history.download.failureCount == 0 {
			next.recordProgress()
		}
		next.requestChunk()
	}
}

func (g *group) requestChunk() {
	d := g.history.download
	d.active = true
	d.expiresAt = g.host.uptime + min(minChunkTimeout*clock.Millis(1+d.failureCount), maxChunkTimeout)
	g.send(d.source, &message.GroupMessage{Body: &message.GroupMessage_SegmentRequest{
		SegmentRequest: &message.SegmentRequest{Index: d.target.Index, Offset: uint64(len(d.data))}}})
}

func (g *group) tickDownload() {
	if d := g.history.download; d.source == "" || d.active && g.host.uptime >= d.expiresAt {
		d.active = false
		d.data = nil
		d.failureCount++
		d.attemptCounts[d.source]++
		g.history.queuedAt = g.host.uptime
		g.selectNextSource()
		g.skipPrunedSegment()
	}
}

// skipPrunedSegment ends a catch-up at a segment that a peer has pruned, once no other peer has supplied it. The log then
// starts after it. Earlier segments stay on the disk until the replica's own pruning reaches them. A repair never skips, and
// neither does the download of the segment from which the state is loaded.
func (g *group) skipPrunedSegment() {
	h := &g.history
	d := h.download
	if !d.isPrunedByPeer || d.target.Index >= h.target.Index {
		return
	}
	// The remaining attempts are bounded, and a newer target would repeat them.
	g.recordProgress()
	if !slices.ContainsFunc(g.listSources(), func(name topology.NodeID) bool { return d.attemptCounts[name] < maxAttemptCount }) {
		g.logger.Warn("skipping audit records that the peers have pruned", "first_retained_index", d.target.Index+1)
		g.continueAfterDownload(g.audit.MarkPruned(d.target.Index + 1))
	}
}

func (g *group) serveSegment(from topology.NodeID, request *message.SegmentRequest) {
	firstRetained, err := g.audit.ReadFirstRetained()
	if !g.host.checkError(err) {
		return
	}
	data, last, err := g.audit.ReadChunk(request.Index, int64(request.Offset), chunkSize)
	if durable.IsUnreadable(err) {
		// The requester asks another peer, and the background check repairs this copy.
		return
	}
	if g.host.checkError(err) {
		g.send(from, &message.GroupMessage{Body: &message.GroupMessage_SegmentChunk{SegmentChunk: &message.SegmentChunk{
			Index: request.Index, Offset: request.Offset, Data: data, Last: last, FirstRetainedIndex: firstRetained}}})
	}
}

func (g *group) acceptChunk(from topology.NodeID, chunk *message.SegmentChunk) {
	d := g.history.download
	if d == nil || !d.active || from != d.source || chunk.Index != d.target.Index || chunk.Offset != uint64(len(d.data)) || g.auditTask != nil {
		return
	}
	d.data = append(d.data, chunk.Data...)
	if chunk.Last {
		g.finishDownload(chunk.FirstRetainedIndex)
	} else {
		g.recordProgress()
		g.requestChunk()
	}
}

// finishDownload installs the received segment, or continues with the next peer.
func (g *group) finishDownload(sourceFirstRetained uint64) {
	d := g.history.download
	replacement := g.audit.NewReplacement(d.target, d.data)
	if replacement == nil {
		d.expiresAt = g.host.uptime
		d.attemptCounts[d.source] = maxAttemptCount
		d.isPrunedByPeer = d.isPrunedByPeer || d.target.Index < sourceFirstRetained
		return
	}
	g.startAuditTask(replacement.Stage, func() {
		// A catch-up may have superseded a repair meanwhile.
		if g.history.download == d {
			g.logger.Info("copied an audit segment", "from", d.source, "index", d.target.Index)
			g.continueAfterDownload(g.audit.Install(replacement))
		}
	})
}

// continueAfterDownload ends the download, unless err from its last step fails the host.
func (g *group) continueAfterDownload(err error) {
	if source := g.history.download.source; g.host.checkError(err) {
		g.history.download = nil
		g.recordProgress()
		g.continueHistory(source)
	}
}
