package plant

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// ReturnAddress names one message of a player, for a runner that gives each player its own connection. It exists only
// under conditions. Its methods are called between CollectReports and MeasureDemand.
type ReturnAddress struct {
	partition *partition
	sender
}

// ReturnAddresses is parallel to the messages of a Batch.
type ReturnAddresses struct{ Reports, Joins, Polls []ReturnAddress }

// Split completes b with no reply, because the runner answers each message by itself. The messages stay valid until
// MeasureDemand.
func (b *Batch) Split() ReturnAddresses {
	takeAddresses := func(senders *[]sender) []ReturnAddress {
		addresses := make([]ReturnAddress, len(*senders))
		for index, from := range *senders {
			addresses[index] = ReturnAddress{b.partition, from}
		}
		*senders = (*senders)[:0]
		return addresses
	}
	defer b.Complete()
	return ReturnAddresses{takeAddresses(&b.reportSenders), takeAddresses(&b.joinSenders), takeAddresses(&b.pollSenders)}
}

// HasLeft reports whether the session has ended.
func (a ReturnAddress) HasLeft() bool { return a.partition.hasLeft(&a.sender) }

// GetSentAt returns the scenario time from which the deadline of the message's reply counts.
func (a ReturnAddress) GetSentAt() clock.Millis { return clock.Millis(a.sentAtMs) }

// SendDirective sends a directive that the edge issued delay after it had handled the report.
func (a ReturnAddress) SendDirective(directive player.Directive, delay clock.Millis) {
	a.sentAtMs += int32(delay)
	scheduleReplies(a.partition, &a.partition.network.directives, []sender{a.sender}, []player.Directive{directive})
}

// SendJoinReply sends the answer of the session API.
func (a ReturnAddress) SendJoinReply(reply *polling.Poll) {
	scheduleReplies(a.partition, &a.partition.network.joinReplies, []sender{a.sender}, []polling.Poll{*reply})
}

// SendPollReply sends the answer to a poll.
func (a ReturnAddress) SendPollReply(reply *polling.Poll) {
	scheduleReplies(a.partition, &a.partition.network.pollReplies, []sender{a.sender}, []polling.Poll{*reply})
}

// Fail makes the player change to another edge.
func (a ReturnAddress) Fail() {
	if p := a.partition; !a.HasLeft() {
		p.leaveEdge(&a.sender)
		p.endJoinRequest(&a.sender, p.now-clock.Millis(a.sentAtMs) <= player.ReplyTimeout)
	}
}

// ReportAtOnce makes a module report in the next step, as it does on a new WebSocket.
func (a ReturnAddress) ReportAtOnce() {
	if p := a.partition; !a.HasLeft() {
		p.scheduleReport(a.viewer, p.step+1)
	}
}

// SetReportInterval makes a module report once per interval from its last report on. An edge answers only some of a WebSocket's
// reports, so the TTL of a directive lasts until the next one.
func (a ReturnAddress) SetReportInterval(interval clock.Millis) {
	if p := a.partition; !a.HasLeft() {
		c, s := &p.clients[a.viewer], &p.sessions[a.viewer]
		extraSteps := min(int32(interval/StepMs), maxMessageDelaySteps) - p.reportSteps
		if extraSteps != c.extraReportSteps && !s.isFlooding {
			p.scheduleReport(a.viewer, min(max(p.step+1, s.reportStep+extraSteps-c.extraReportSteps), p.step+maxMessageDelaySteps))
		}
		c.extraReportSteps = extraSteps
	}
}

// InitialPlayer is a viewer of time 0 that has a connection to Edge.
type InitialPlayer struct {
	ReturnAddress
	Edge      topology.NodeID
	State     playback.State
	HasSocket bool
}

// ListInitialPlayers is called before the first step.
func (a *Audience) ListInitialPlayers() (players []InitialPlayer) {
	for _, p := range a.partitions {
		edges := p.world.Topology.Regions[p.region.ID].Edges
		for index := range int32(len(p.clients)) {
			if c := &p.clients[index]; c.state.Kind != player.Passive {
				players = append(players, InitialPlayer{ReturnAddress{p, p.newSender(index)}, edges[p.sessions[index].edge], c.state, c.hasSocket})
			}
		}
	}
	return players
}

// ListSessions returns the sessions whose path is pop.
func (a *Audience) ListSessions(pop topology.PopID) (sessions []uint64) {
	for _, user := range a.pathsByPop[pop] {
		for index := range user.partition.viewers {
			if int(user.partition.viewers[index].path) == user.path {
				sessions = append(sessions, user.partition.sessions[index].id)
			}
		}
	}
	return sessions
}

// reportGateRequest tells the world's OnGateRequest of the request that the viewer at index makes now.
func (p *partition) reportGateRequest(index int32) {
	if path := &p.region.Paths[p.viewers[index].path]; path.gate == config.GateSelfRun && p.reachesGate(index) {
		for _, push := range p.world.OnGateRequest(path.Pop, &p.clients[index].state) {
			p.storeGateGrant(index, push.Pop, push.IssuedAt, push.Grant)
		}
	}
}

// ListRegions returns the regions of the players.
func (a *Audience) ListRegions() (regions []topology.RegionID) {
	for _, p := range a.partitions {
		regions = append(regions, p.region.ID)
	}
	return slices.Compact(regions)
}
