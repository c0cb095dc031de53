package plant

import (
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// The states of an outcome.
const (
	outcomePending uint32 = iota
	outcomeCompleted
	outcomeFailed
)

// outcome is the state of a request to a node. The runner calls Complete or Fail at most once, from any goroutine and
// at any time, and must not use the request afterwards. Without a call within player.ReplyTimeout, the request fails.
type outcome struct {
	state  atomic.Uint32
	sentAt clock.Millis
}

// Complete says that the request holds the node's replies.
func (o *outcome) Complete() { o.state.Store(outcomeCompleted) }

// Fail says that the node refused the connection or answered with an error.
func (o *outcome) Fail() { o.state.Store(outcomeFailed) }

// resolve reports whether the request has ended by now, and if so, whether it was answered in time.
func (o *outcome) resolve(now clock.Millis) (hasEnded, isAnswered bool) {
	state := o.state.Load()
	isLate := now-o.sentAt > player.ReplyTimeout
	return state != outcomePending || isLate, state == outcomeCompleted && !isLate
}

// Batch is the messages that reach one edge in one step. If it fails, their players change to another edge.
type Batch struct {
	Edge topology.NodeID
	relay.Messages
	// RecordBytes is parallel to Records, and has the bytes of each line's segment, with its audio.
	RecordBytes []int32
	outcome

	partition *partition
	edgeIndex uint16
	// These are parallel to Reports, Joins and Polls.
	reportSenders, joinSenders, pollSenders []sender
}

// sender is the origin of a message, to which the reply returns.
type sender struct {
	session            uint64
	viewer             int32
	sentAtMs, sentStep int32
	// path is the player's when it sent the message.
	path uint16
	// edge indexes the edges of the region.
	edge uint16
}

func (p *partition) newSender(index int32) sender {
	s := &p.sessions[index]
	return sender{session: s.id, viewer: index, sentAtMs: int32(p.now), sentStep: p.step, path: p.viewers[index].path, edge: s.edge}
}

// hasLeft reports whether the session of from has ended.
func (p *partition) hasLeft(from *sender) bool { return p.sessions[from.viewer].id != from.session }

// spareBatches is a pool, so that the garbage collector frees the many batches that were pending during an overload.
var spareBatches = sync.Pool{New: func() any { return &Batch{} }}

// findBatch returns this step's batch for the edge at edgeIndex.
func (p *partition) findBatch(edgeIndex uint16) *Batch {
	if batch := p.outgoing[edgeIndex]; batch != nil {
		return batch
	}
	return p.openBatch(edgeIndex)
}

func (p *partition) openBatch(edgeIndex uint16) *Batch {
	b := spareBatches.Get().(*Batch)
	*b = Batch{
		Edge: p.world.Topology.Regions[p.region.ID].Edges[edgeIndex], partition: p, edgeIndex: edgeIndex, outcome: outcome{sentAt: p.now},
		Messages:    relay.Messages{Reports: b.Reports[:0], Directives: b.Directives[:0], Joins: b.Joins[:0], Polls: b.Polls[:0], Records: b.Records[:0]},
		RecordBytes: b.RecordBytes[:0], reportSenders: b.reportSenders[:0], joinSenders: b.joinSenders[:0], pollSenders: b.pollSenders[:0],
	}
	p.outgoing[edgeIndex] = b
	p.pendingBatches = append(p.pendingBatches, b)
	return b
}

// addReport returns a new, empty report of from.
func (b *Batch) addReport(from sender) *player.Report {
	b.reportSenders = append(b.reportSenders, from)
	b.Reports = append(b.Reports, player.Report{})
	return &b.Reports[len(b.Reports)-1]
}

// sendMessages fills this step's batches.
func (p *partition) sendMessages() {
	clear(p.outgoing)
	p.telemetry.update(p.region, p.getStepTime(), p.world.Scenario.Player.ReportInterval)
	due := p.reportTimers.takeDue(p.step)
	if p.hasConditions {
		// Delays scatter the report phases, which in the ideal world follow the order in memory.
		p.prefetchViewers(due)
	}
	for _, index := range due {
		if !p.rescheduleReport(index) || p.viewers[index].state == statePaused {
			continue
		}
		p.balanceRequest(index)
		if p.hasConditions {
			p.sendClientMessage(index)
		} else if !p.isCutFromEdges(index) {
			p.buildReport(index, p.findBatch(p.sessions[index].edge).addReport(p.newSender(index)))
		}
	}
	if p.hasConditions {
		p.deliverRequests()
		p.deliverLogLines()
		p.sendAdmissionChecks()
	}
	for _, batch := range p.outgoing {
		if batch != nil {
			batch.Directives = slices.Grow(batch.Directives, len(batch.Reports))[:len(batch.Reports)]
		}
	}
}

// resolveBatches handles each pending batch that has an outcome or has timed out.
func (p *partition) resolveBatches() {
	p.pendingBatches = slices.DeleteFunc(p.pendingBatches, func(batch *Batch) bool {
		hasEnded, isAnswered := batch.resolve(p.now)
		switch {
		case !hasEnded:
			return false
		case !isAnswered:
			p.failBatch(batch)
		case p.hasConditions:
			p.returnReplies(batch)
		default:
			for offset := range batch.reportSenders {
				if from := &batch.reportSenders[offset]; !p.hasLeft(from) {
					p.takeDirective(from, &batch.Directives[offset])
				}
			}
		}
		// The runner still owns a batch that has no outcome.
		if batch.state.Load() != outcomePending {
			spareBatches.Put(batch)
		}
		return true
	})
}

func (p *partition) failBatch(batch *Batch) {
	isRefused := p.now-batch.sentAt <= player.ReplyTimeout
	for _, senders := range [][]sender{batch.reportSenders, batch.joinSenders, batch.pollSenders} {
		for offset := range senders {
			if from := &senders[offset]; !p.hasLeft(from) {
				p.leaveEdge(from)
				if isRefused && p.isEdgeDown(from.edge) && !p.isEdgeDown(p.sessions[from.viewer].edge) {
					// The module's socket was reset, so this report has in fact opened a connection through the balancer.
					p.reportOnNewConnection(from.viewer)
				}
				p.endJoinRequest(from, isRefused)
			}
		}
	}
}
