package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// A stopping agent sends a snapshot of each PoP's state to the PoP's other agent, where its successor claims it. The
// successor then continues as if one process had been paused, so no admission window has to pass first. That is safe
// because:
//
//   - The sender admits nobody from the snapshot on.
//   - One peer incarnation stores a snapshot, once, and gives it to one claimant incarnation. No disk is involved, so
//     an old or copied one cannot bring a snapshot back.
//   - A report that a third process took is a gap for the claimant, as for any agent.

const (
	// snapshotTimeout is how long a stopping agent waits for its receipts.
	snapshotTimeout = clock.Second
	// claimTimeout is how long after its start an agent takes a snapshot. It cannot have admitted anyone by then.
	claimTimeout = 3 * clock.Second
	// maxClockDifference bounds the offset between the clocks of a snapshot's sender and its claimant, which share a peer.
	maxClockDifference = 2 * clock.MaxSkew
)

// peer is an agent that shares PoPs with this one.
type peer struct {
	id topology.NodeID
	// isClaimAnswered is set by its reply to this agent's claim.
	isClaimAnswered bool
	// outgoing is this agent's snapshot, until the peer has it.
	outgoing *message.AgentSnapshot
	// stored is the peer's newest snapshot, and claimant the incarnation that it belongs to, or 0.
	stored   *message.AgentSnapshot
	claimant uint64
	// newest tracks the peer's processes that edges reach, and lackedEdgesAt is the last heartbeat of one that none does.
	newest        topology.NewestProcess
	lackedEdgesAt clock.Millis
	// settingsVersion is the highest that its heartbeats have had.
	settingsVersion uint64
	// heartbeat is the last one received, or nil.
	heartbeat *message.AgentHeartbeat
}

type receivedReport struct {
	receivedAt clock.Millis
	report     telemetry.PopReport
}

// findPeerID returns the other agent of pop, or "".
func (a *Agent) findPeerID(id topology.PopID) topology.NodeID {
	pop := &a.env.Settings.Topology.Pops[id]
	if pop.Agent == a.env.Self {
		return pop.StandbyAgent
	}
	return pop.Agent
}

// openPeer returns the state for id. It is never deleted, so a delayed copy of a claimed snapshot is recognized.
func (a *Agent) openPeer(id topology.NodeID) *peer {
	index := slices.IndexFunc(a.peers, func(other *peer) bool { return other.id == id })
	if index < 0 {
		index = len(a.peers)
		a.peers = append(a.peers, &peer{id: id})
	}
	return a.peers[index]
}

// HandOver stops admission for good, and sends a snapshot of each PoP that has another agent.
func (a *Agent) HandOver(now clock.Millis) (isDone bool) {
	if a.stoppedAt == 0 {
		a.stoppedAt = now
		for index := range a.pops {
			id := topology.PopID(index)
			if p := a.findActivePop(now, id); p != nil && !p.isAwaitingPeer && a.findPeerID(id) != "" {
				other := a.openPeer(a.findPeerID(id))
				if other.outgoing == nil {
					other.outgoing = &message.AgentSnapshot{StoppedAtMs: int64(now)}
				}
				other.outgoing.Pops = append(other.outgoing.Pops, p.encode(id))
			}
		}
	}
	isDone = true
	for _, other := range a.peers {
		if other.outgoing != nil {
			a.env.Send(other.id, other.outgoing)
			isDone = false
		}
	}
	return isDone || now-a.stoppedAt >= snapshotTimeout
}

func (a *Agent) storeSnapshot(from *peer, snapshot *message.AgentSnapshot) {
	if snapshot.PeerIncarnation == a.env.Incarnation && snapshot.StoppedAtMs > from.stored.GetStoppedAtMs() {
		from.stored = snapshot
		from.claimant = 0
	}
	a.env.Send(from.id, &message.AgentReceipt{PeerIncarnation: a.env.Incarnation, StoppedAtMs: from.stored.GetStoppedAtMs()})
}

// recordReceipt binds the snapshot to the first peer incarnation that answers.
func (a *Agent) recordReceipt(from *peer, receipt *message.AgentReceipt) {
	switch snapshot := from.outgoing; {
	case snapshot == nil:
	case snapshot.PeerIncarnation == 0:
		from.outgoing = &message.AgentSnapshot{PeerIncarnation: receipt.PeerIncarnation, StoppedAtMs: snapshot.StoppedAtMs, Pops: snapshot.Pops}
		a.env.Send(from.id, from.outgoing)
	case receipt.StoppedAtMs == snapshot.StoppedAtMs:
		from.outgoing = nil
	}
}

func (a *Agent) mayClaim(now clock.Millis) bool {
	return a.stoppedAt == 0 && now-a.env.StartedAt < claimTimeout
}

func (a *Agent) sendClaims(now clock.Millis) {
	if !a.mayClaim(now) {
		return
	}
	for _, other := range a.peers {
		if !other.isClaimAnswered {
			a.env.Send(other.id, &message.AgentClaim{Incarnation: a.env.Incarnation})
		}
	}
}

func (a *Agent) answerClaim(now clock.Millis, from *peer, claim *message.AgentClaim) {
	if from.claimant == 0 {
		from.claimant = claim.Incarnation
	}
	reply := &message.AgentClaimReply{Incarnation: claim.Incarnation}
	// After maxBacklogAge the successor has a gap anyway, and the market's decisions are out of date.
	if from.claimant == claim.Incarnation && now-clock.Millis(from.stored.GetStoppedAtMs()) <= maxBacklogAge {
		reply.Pops = from.stored.GetPops()
	}
	// The claimant keeps the restored adverts only if its role is confirmed.
	a.sendHeartbeat(now, from)
	a.env.Send(from.id, reply)
}

// restoreSnapshot installs a predecessor's state, and applies the reports that have arrived meanwhile to it.
func (a *Agent) restoreSnapshot(now clock.Millis, from *peer, reply *message.AgentClaimReply) {
	if reply.Incarnation != a.env.Incarnation || from.isClaimAnswered || !a.mayClaim(now) {
		return
	}
	from.isClaimAnswered = true
	for _, encoded := range reply.Pops {
		id := topology.PopID(encoded.Pop)
		if p := a.findPop(id); p != nil && p.canRestore(encoded) {
			p.restore(encoded)
			p.reconfigure(now, id, a.env.Settings)
			for _, early := range p.earlyReports {
				a.recordAdvert(early.receivedAt, p, early.report)
			}
		}
	}
	if len(reply.Pops) > 0 {
		a.env.Logger.Info("admission state restored", "peer", from.id, "pop_count", len(reply.Pops))
	}
}

// canRestore reports whether p may continue from encoded. It may not if it has told the PoP that an offer has no
// acknowledgement, and the predecessor has granted from that offer.
func (p *popState) canRestore(encoded *message.PopHandover) bool {
	isContradicted := func(answer *message.AdvertAcknowledgement) bool {
		return slices.Contains(p.earlyOffersAt, clock.Millis(answer.ReportAtMs))
	}
	return !p.isRestored && encoded.Adverts != nil && encoded.IsDeclared == p.isDeclared &&
		!slices.ContainsFunc(encoded.Adverts.Acknowledgements, isContradicted)
}
