package plant

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
)

// buildPoll returns the steering request of a standard player, or of a module without a socket.
func (p *partition) buildPoll(index int32) polling.Poll {
	v := &p.viewers[index]
	c := &p.clients[index]
	var r player.Report
	measuredAt := p.measure(index, &r)
	poll := polling.Poll{State: c.state, Source: polling.FromReload, Pathway: r.Path, Measurement: polling.Measurement{Path: topology.NoPop}}
	if v.kind == player.Module {
		poll.Measurement = polling.Measurement{
			Path: r.Path, Flags: r.Flags, HasState: r.Flags != 0, BitrateKbps: r.BitrateKbps, ThroughputKbps: r.ThroughputKbps,
			BufferMs: r.BufferMs, RequestAgeMs: uint32(r.RequestAgeMs), RequestBytes: r.RequestBytes,
			SegmentDownloadMs: uint32(r.SegmentDownloadMs), SegmentBytes: r.SegmentBytes, ErrorCount: uint32(r.ErrorCount),
		}
		poll.ElapsedMs = uint32(int32(p.now) - p.sessions[index].takenAtMs)
	} else {
		poll.EstimateKbps = r.ThroughputKbps
		poll.EchoedEstimate = c.echoedEstimate
	}
	if age := p.now - measuredAt; age > 0 {
		poll.Measurement.At = c.state.PollDueAt - age
	}
	if p.sessions[index].isResuming {
		poll.Flags = player.Resuming
	}
	return poll
}

// takeJoinReply handles the answer of the session API. Its load balancer sends a retry to another edge.
func (p *partition) takeJoinReply(from *sender, reply *polling.Poll) {
	switch {
	case p.clients[from.viewer].hasJoined:
	case reply.IsAdmitted:
		p.takeManifest(from.viewer, reply.State.MaxKbps)
		p.takeState(from, reply)
	default:
		p.leaveEdge(from)
		p.endJoinRequest(from, false)
	}
}

func (p *partition) takePollReply(from *sender, reply *polling.Poll) {
	if reply.UsePeer {
		p.leaveEdge(from)
	}
	switch {
	case reply.Outcome == polling.Expired:
	case reply.Source == polling.FromGate:
		p.takeRenewal(from, reply)
	case p.isAborted(from):
	default:
		if !p.sessions[from.viewer].isFlooding {
			// A player repeats a failed poll after its last TTL too.
			steps := min(int32(reply.TTL/StepMs), maxMessageDelaySteps)
			p.clients[from.viewer].extraReportSteps = steps - p.reportSteps
			p.scheduleReport(from.viewer, p.step+steps)
		}
		p.takeState(from, reply)
	}
}

// takeState applies the state and the pathways of reply to the player.
func (p *partition) takeState(from *sender, reply *polling.Poll) {
	v := &p.viewers[from.viewer]
	c := &p.clients[from.viewer]
	c.answeredStep = p.step
	c.state = reply.State
	c.echoedEstimate = reply.EchoedEstimate
	c.pathways = reply.Pathways
	p.storeGateGrant(from.viewer, c.state.Path, c.state.IssuedAt, c.state.Ceiling)
	if v.kind == player.Module {
		directive := player.Directive{IssuedAt: reply.RepliedAt, Ceiling: c.state.Ceiling, Clock: c.state.Ceiling.Clock, MoveTo: topology.NoPop}
		// A poll from before the resumption has taken no admission token.
		if reply.IsAdmitted && (!p.sessions[from.viewer].isResuming || reply.Flags&player.Resuming != 0) {
			directive.MoveTo = c.state.Path
		}
		p.takeDirective(from, &directive)
		return
	}
	switch path := p.selectPathway(c); {
	case path == noPath || path == v.path:
	case path != from.path && p.region.Paths[path].Pop == c.pathways.List()[0]:
		p.moveAsDirected(from.viewer, path)
	default:
		p.moveUnasked(from.viewer, path)
	}
}
