package plant

import (
	"math"

	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	controlRTTSigma = 0.6
	// maxMessageDelaySteps is above the longest report interval that an edge can request.
	maxMessageDelaySteps = math.MaxUint16/int32(StepMs) + 1
)

// transit is a message on its way between a player and an edge.
type transit[T any] struct {
	sender
	body T
}

// controlNetwork delays each message between players and edges by half of a draw of control_rtt.
type controlNetwork struct {
	reports                                timerWheel[transit[player.Report]]
	directives                             timerWheel[transit[player.Directive]]
	joins, joinReplies, polls, pollReplies timerWheel[transit[polling.Poll]]
	viewersBySession                       map[uint64]int32
}

func newControlNetwork() controlNetwork {
	newPollWheel := newTimerWheel[transit[polling.Poll]]
	return controlNetwork{
		reports:    newTimerWheel[transit[player.Report]](maxMessageDelaySteps),
		directives: newTimerWheel[transit[player.Directive]](maxMessageDelaySteps),
		joins:      newPollWheel(maxMessageDelaySteps), joinReplies: newPollWheel(maxMessageDelaySteps),
		polls: newPollWheel(maxMessageDelaySteps), pollReplies: newPollWheel(maxMessageDelaySteps),
		viewersBySession: map[uint64]int32{},
	}
}

// drawArrivalStep returns the step at which a message that is sent now arrives. *lastStep is that of the previous
// message in the same direction, and is updated.
func (p *partition) drawArrivalStep(lastStep *int32) int32 {
	delaySteps := drawLogNormalSteps(p.reportRandom, p.conditions.ControlRTT/2, controlRTTSigma)
	*lastStep = max(*lastStep, p.step+min(delaySteps, maxMessageDelaySteps))
	return *lastStep
}

// sendClientMessage sends the periodic message of the player at index.
func (p *partition) sendClientMessage(index int32) {
	c := &p.clients[index]
	switch {
	case c.hasJoined && p.viewers[index].kind == player.Passive:
		p.sessions[index].reportStep = -1
	case p.isCutFromEdges(index):
		c.stopDeferring()
		p.resumeWithoutEdge(index)
	case c.hasSocket:
		p.sendSocketReport(index)
	case c.hasJoined:
		p.network.polls.schedule(p.drawArrivalStep(&c.uplinkStep), transit[polling.Poll]{p.newSender(index), p.buildPoll(index)})
	default:
		p.network.joins.schedule(p.drawArrivalStep(&c.uplinkStep), transit[polling.Poll]{p.newSender(index), polling.Poll{State: c.state}})
	}
}

// sendSocketReport defers the sample of the module at index, or sends it behind a deferred one.
func (p *partition) sendSocketReport(index int32) {
	c := &p.clients[index]
	message := transit[player.Report]{sender: p.newSender(index)}
	p.buildReport(index, &message.body)
	isDeferred := c.mayDefer && !c.deferred.IsDeferred && message.body.IsDeferrable()
	c.mayDefer = false
	if isDeferred {
		c.deferred = message.body
		c.deferred.IsDeferred = true
		return
	}
	step := p.drawArrivalStep(&c.uplinkStep)
	// A telemetry_loss event spares no sample that is sent during it.
	if c.deferred.IsDeferred && !p.telemetry.affects(p.viewers[index].cohort) {
		p.network.reports.schedule(step, transit[player.Report]{message.sender, c.deferred})
	}
	c.deferred.IsDeferred = false
	p.network.reports.schedule(step, message)
}

// deliverRequests puts the messages that reach an edge in this step into its batch.
func (p *partition) deliverRequests() {
	reports := p.network.reports.takeDue(p.step)
	for index := range reports {
		message := &reports[index]
		*p.findBatch(message.edge).addReport(message.sender) = message.body
	}
	for _, message := range p.network.joins.takeDue(p.step) {
		batch := p.findBatch(message.edge)
		batch.Joins = append(batch.Joins, message.body)
		batch.joinSenders = append(batch.joinSenders, message.sender)
	}
	for _, message := range p.network.polls.takeDue(p.step) {
		batch := p.findBatch(message.edge)
		batch.Polls = append(batch.Polls, message.body)
		batch.pollSenders = append(batch.pollSenders, message.sender)
	}
}

// returnReplies sends the replies of an answered batch back to the players.
func (p *partition) returnReplies(batch *Batch) {
	scheduleReplies(p, &p.network.directives, batch.reportSenders, batch.Directives)
	scheduleReplies(p, &p.network.joinReplies, batch.joinSenders, batch.Joins)
	scheduleReplies(p, &p.network.pollReplies, batch.pollSenders, batch.Polls)
}

func scheduleReplies[T any](p *partition, wheel *timerWheel[transit[T]], senders []sender, replies []T) {
	for offset := range senders {
		p.prefetchPlayer(senders[offset].viewer)
	}
	for offset := range senders {
		if from := &senders[offset]; !p.hasLeft(from) {
			wheel.schedule(p.drawArrivalStep(&p.clients[from.viewer].downlinkStep), transit[T]{*from, replies[offset]})
		}
	}
}

// deliverReplies lets the players take the replies and pushes that arrive in this step.
func (p *partition) deliverReplies() {
	takeReplies(p, &p.network.directives, p.takeSocketDirective)
	takeReplies(p, &p.network.joinReplies, p.takeJoinReply)
	takeReplies(p, &p.network.pollReplies, p.takePollReply)
}

func takeReplies[T any](p *partition, wheel *timerWheel[transit[T]], take func(*sender, *T)) {
	replies := wheel.takeDue(p.step)
	for index := range replies {
		p.prefetchPlayer(replies[index].viewer)
	}
	for index := range replies {
		reply := &replies[index]
		isLate := p.now-clock.Millis(reply.sentAtMs) > player.ReplyTimeout
		if !isLate && !p.hasLeft(&reply.sender) && !p.isCutFromEdges(reply.viewer) {
			take(&reply.sender, &reply.body)
		}
	}
}

// takeSocketDirective loses the directive of an edge that the player has left, since that closes the socket.
func (p *partition) takeSocketDirective(from *sender, directive *player.Directive) {
	if from.edge == p.sessions[from.viewer].edge && !p.isAborted(from) {
		p.takeDirective(from, directive)
	}
}

// sendPush sends push to its player, and returns false if that is not in this partition.
func (p *partition) sendPush(push *edge.Push) bool {
	index, isFound := p.network.viewersBySession[push.Session]
	if !isFound {
		return false
	}
	if s := &p.sessions[index]; s.heldIssuedClock == push.Directive.Clock {
		// The player dates the push, and so its deadline, from the report that it had answered last.
		from := p.newSender(index)
		from.edge = s.heldEdge
		from.sentAtMs = s.sentAtMs + int32(push.Directive.IssuedAt-s.heldIssuedAt)
		p.network.directives.schedule(p.drawArrivalStep(&p.clients[index].downlinkStep), transit[player.Directive]{from, push.Directive})
	}
	return true
}
