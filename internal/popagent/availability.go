package popagent

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// heartbeatInterval is the period of AgentHeartbeat messages. Two of them and a renewal fit well within leaseDuration.
const heartbeatInterval clock.Millis = 250

// The reasons for which an agent answers no report. Each wraps telemetry.ErrAgentUnavailable.
var (
	errStopping    = fmt.Errorf("%w: it is stopping", telemetry.ErrAgentUnavailable)
	errFenced      = fmt.Errorf("%w: a newer process with the same name serves the edges", telemetry.ErrAgentUnavailable)
	errInherited   = fmt.Errorf("%w: its peer may have taken over", telemetry.ErrAgentUnavailable)
	errUnreachable = fmt.Errorf("%w: no edge reaches it", telemetry.ErrAgentUnavailable)
)

func (a *Agent) mayGrant(now clock.Millis) bool { return a.stoppedAt == 0 && now >= a.fencedUntil }

// fenceIfReplaced stops admission for as long as edges name a newer process of this agent's name. The PoPs'
// reports go to that process or to the standby meanwhile, so this one needs a takeover afterwards.
func (a *Agent) fenceIfReplaced(now, newestStartedAt clock.Millis) {
	if newestStartedAt <= a.env.StartedAt {
		return
	}
	if now >= a.fencedUntil {
		a.env.Logger.Error("a newer process has this pop-agent's name; stop one of them", "newer_started_at", newestStartedAt.Time())
	}
	a.fencedUntil = now + topology.FenceDuration
	for _, p := range a.pops {
		if p != nil && !p.isDeclared {
			p.tokens.adverts.reset()
		}
	}
}

// isReachedByEdges reports whether an edge has recently confirmed a reply.
func (a *Agent) isReachedByEdges(now clock.Millis) bool {
	return now-a.confirmedRequestAt <= topology.AgentTimeout
}

// shouldFailOver reports whether pop is better served by its other agent. That is not so if the edges reach neither, as
// when all edges are down: a change of agent would only delay admission after their return.
func (a *Agent) shouldFailOver(now clock.Millis, pop topology.PopID) bool {
	id := a.findPeerID(pop)
	if id == "" || a.isReachedByEdges(now) || now-a.env.StartedAt <= topology.AgentTimeout {
		return false
	}
	return now-a.openPeer(id).lackedEdgesAt > topology.AgentTimeout
}

// failoverTimeout is the time within which a PoP leaves an agent that answers with errors.
const failoverTimeout = 8 * clock.Second

// shouldLeaveToHeir reports whether an error is to make the PoP of report name the agent that has won a term from this one,
// or keep it there, for as long as that one may admit and cannot hand it back.
func (a *Agent) shouldLeaveToHeir(now clock.Millis, report telemetry.PopReport) bool {
	id := a.findPeerID(report.Pop)
	if id == "" || a.pops[report.Pop].isHeld(now) {
		return false
	}
	other := a.openPeer(id)
	if mirror := other.incoming.mirror; now-clock.Millis(mirror.GetSentAtMs()) <= mirrorLifetime && !slices.Contains(mirror.AdmittingPops, uint32(report.Pop)) {
		return false
	}
	lostAt := other.outgoing.lostAt
	if report.UseStandby == a.isStandby(report.Pop) {
		return lostAt != 0 && now-lostAt <= failoverTimeout
	}
	return lostAt != 0 && report.UseStandby && !other.isDown(now)
}

// isDown reports whether neither this agent nor its edges hear from p. An agent that lacks the witness too may itself be cut off.
func (p *peer) isDown(now clock.Millis) bool {
	heardAt := max(clock.Millis(p.incoming.mirror.GetSentAtMs()), p.newest.AnsweredAt, p.outgoing.lostAt)
	return now-heardAt > topology.AgentTimeout && p.outgoing.witness.isReachable(now)
}

func (a *Agent) sendHeartbeats(now clock.Millis) {
	if now-a.heartbeatSentAt < heartbeatInterval {
		return
	}
	a.heartbeatSentAt = now
	for _, other := range a.peers {
		a.sendHeartbeat(now, other)
	}
}

func (a *Agent) sendHeartbeat(now clock.Millis, to *peer) {
	a.env.Send(to.id, &message.AgentHeartbeat{
		IsReachedByEdges: a.isReachedByEdges(now), Pops: a.listLeases(to.id), SettingsVersion: a.env.Settings.Version,
		StandbyPops: a.listStandbyPops(to.id),
	})
}

// listLeases returns the leases of the PoPs that the agent shares with peerID.
func (a *Agent) listLeases(peerID topology.NodeID) (pops []*message.PopLeases) {
	for index, p := range a.pops {
		if p == nil || !p.isDeclared || a.findPeerID(topology.PopID(index)) != peerID {
			continue
		}
		listed := &message.PopLeases{Pop: uint32(index)}
		for _, lease := range p.leases {
			listed.Leases = append(listed.Leases, lease.encode())
		}
		pops = append(pops, listed)
	}
	return pops
}

func (a *Agent) recordHeartbeat(now clock.Millis, from *peer, heartbeat *message.AgentHeartbeat) {
	if heartbeat.SettingsVersion > from.settingsVersion {
		from.settingsVersion = heartbeat.SettingsVersion
		a.hasUnstoredPeerVersion = true
	}
	from.heartbeat = heartbeat
	a.updateAwaitedPeers(now)
	if !heartbeat.IsReachedByEdges {
		from.lackedEdgesAt = now
	}
	for _, listed := range heartbeat.Pops {
		p := a.findPop(topology.PopID(listed.Pop))
		if p == nil {
			continue
		}
		p.leases.recordPeerLeases(decodeLeases(listed.Leases))
	}
}

// relayNewestPeers records the processes that one edge reaches, and returns the newest that any edge does. Each node
// connects to one process of a name, so an edge that reaches the older learns of the newer only from a third node.
func (a *Agent) relayNewestPeers(now clock.Millis, reached []*message.AgentProcess) (newest []*message.AgentProcess) {
	for _, other := range a.peers {
		for _, process := range reached {
			if topology.NodeID(process.Agent) == other.id {
				other.newest.Record(clock.Millis(process.AnsweredAtMs), clock.Millis(process.StartMs))
			}
		}
		if startedAt := other.newest.GetStartTime(now); startedAt != 0 {
			newest = append(newest, &message.AgentProcess{Agent: string(other.id), StartMs: int64(startedAt), AnsweredAtMs: int64(other.newest.AnsweredAt)})
		}
	}
	return newest
}
