package replica

import (
	"slices"

	"kiwara.example/steer/internal/audit"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

const (
	// chunkTimeout is how long a download waits for a chunk before it tries the next peer. It doubles with each
	// timeout in a row up to maxChunkTimeout, for slow links.
	chunkTimeout    clock.Millis = 400
	maxChunkTimeout clock.Millis = 1600
	// maxChecksPerStep bounds the local segments that a catch-up reads in one call.
	maxChecksPerStep = 2
)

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
}

// download fetches the segment that holds target.
type download struct {
	target    audit.Position
	source    topology.NodeID
	data      []byte
	timeout   clock.Millis
	expiresAt clock.Millis
}

func (g *group) isCopyingHistory() bool {
	return g.history.target.Index > 0 && g.host.uptime < g.history.progressUntil
}

// ensureHistory reports whether the audit log durably holds every retained record up to target. If not, it starts a
// catch-up from source, or from any peer if that is empty. The caller asks again later.
func (g *group) ensureHistory(target audit.Position, source topology.NodeID) bool {
	h := &g.history
	if target.Index == 0 {
		return true
	}
	if target != h.reached && target != h.target && !g.isCopyingHistory() {
		h.target, h.cursor, h.download, h.progressUntil = target, target, nil, g.host.uptime+maxChunkTimeout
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
			if g.host.checkError(g.audit.Sync(previous.Index, h.target.Index)) {
				*h = history{completeIndex: max(h.completeIndex, h.target.Index), reached: h.target}
			}
			return
		}
		h.cursor, h.progressUntil = previous, g.host.uptime+maxChunkTimeout
	}
}

// scrubSegment checks one segment, and repairs it if it is damaged. Successive calls cycle through the log.
func (g *group) scrubSegment() {
	h := &g.history
	if g.raft == nil || h.target.Index > 0 || g.isRetired() {
		return
	}
	if h.download != nil {
		// No peer has supplied the segment yet. Newer ones are checked meanwhile.
		if h.download.timeout < maxChunkTimeout {
			return
		}
		h.download, h.scrubCursor = nil, audit.Position{}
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
		g.startDownload(h.scrubCursor, "")
	}
}

func (g *group) tickHistory() {
	switch h := &g.history; {
	case h.download != nil && g.host.uptime >= h.download.expiresAt:
		h.download.timeout = min(2*h.download.timeout, maxChunkTimeout)
		g.restartDownload()
	case h.download == nil && h.target.Index > 0:
		g.advanceCatchUp("")
	}
}

func (g *group) startDownload(target audit.Position, source topology.NodeID) {
	g.history.download = &download{target: target, source: source, timeout: chunkTimeout}
	if source == "" {
		g.restartDownload()
	} else {
		g.requestChunk()
	}
}

// restartDownload turns to the next peer.
func (g *group) restartDownload() {
	d := g.history.download
	if peers := g.selectOthers(append(g.listContacts(), listSortedKeys(g.peers)...)); len(peers) > 0 {
		d.source, d.data = peers[(slices.Index(peers, d.source)+1)%len(peers)], nil
		g.requestChunk()
	}
}

func (g *group) requestChunk() {
	d := g.history.download
	d.expiresAt = g.host.uptime + d.timeout
	g.send(d.source, &message.GroupMessage{Body: &message.GroupMessage_SegmentRequest{
		SegmentRequest: &message.SegmentRequest{Index: d.target.Index, Offset: uint64(len(d.data))}}})
}

func (g *group) serveSegment(from topology.NodeID, request *message.SegmentRequest) {
	firstRetained, err := g.audit.ReadFirstRetained()
	if !g.host.checkError(err) {
		return
	}
	data, last, err := g.audit.ReadChunk(request.Index, int64(request.Offset), maxMessageSize)
	if g.host.checkError(err) {
		g.send(from, &message.GroupMessage{Body: &message.GroupMessage_SegmentChunk{SegmentChunk: &message.SegmentChunk{
			Index: request.Index, Offset: request.Offset, Data: data, Last: last, FirstRetainedIndex: firstRetained}}})
	}
}

func (g *group) acceptChunk(from topology.NodeID, chunk *message.SegmentChunk) {
	h := &g.history
	d := h.download
	if d == nil || from != d.source || chunk.Index != d.target.Index || chunk.Offset != uint64(len(d.data)) {
		return
	}
	d.data = append(d.data, chunk.Data...)
	if !chunk.Last {
		h.progressUntil = g.host.uptime + maxChunkTimeout
		g.requestChunk()
		return
	}
	if !g.finishDownload(chunk.FirstRetainedIndex) {
		// The next heartbeat turns to another peer.
		d.expiresAt = g.host.uptime
		return
	}
	h.download, h.progressUntil = nil, g.host.uptime+maxChunkTimeout
	if h.target.Index > 0 {
		g.advanceCatchUp(from)
	} else {
		// A run of damaged segments is repaired without the pauses of the background check.
		for range maxChecksPerStep {
			g.scrubSegment()
		}
	}
	if g.recovery != nil {
		g.advanceRecovery()
	}
}

// finishDownload installs the received segment, or follows the source's operator in pruning it.
func (g *group) finishDownload(sourceFirstRetained uint64) bool {
	h := &g.history
	needed := max(h.target.Index, g.log.base.Index)
	if h.download.target.Index < sourceFirstRetained && sourceFirstRetained <= needed {
		g.logger.Warn("skipping audit records that a peer has pruned", "first_retained_index", sourceFirstRetained)
		return g.host.checkError(g.audit.MarkPruned(sourceFirstRetained))
	}
	installed, err := g.audit.Install(h.download.target, h.download.data)
	if installed {
		g.logger.Info("copied an audit segment", "from", h.download.source, "index", h.download.target.Index)
	}
	return g.host.checkError(err) && installed
}
