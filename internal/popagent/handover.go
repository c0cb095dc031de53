package popagent

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// A stopping agent sends a snapshot of each PoP's state to the PoP's other agent, where its successor claims it. The
// successor then continues as if one process had been paused, so no admission window has to pass first. That is safe
// because:
//
//   - The sender admits nobody from the snapshot on.
//   - One partner incarnation stores a snapshot, once, and gives it to one claimant incarnation. No disk is involved, so
//     an old or copied one cannot bring a snapshot back.
//   - A report that a third process took is a gap for the claimant, as for any agent.

const (
	// snapshotTimeout is how long a stopping agent waits for its receipts.
	snapshotTimeout = clock.Second
	// claimTimeout is how long after its start an agent takes a snapshot. It cannot have admitted anyone by then.
	claimTimeout = 3 * clock.Second
	// maxClockDifference bounds the offset between the clocks of a snapshot's sender and its claimant, which share a partner.
	maxClockDifference = 2 * clock.MaxSkew
)

// partner is an agent that shares PoPs with this one.
type partner struct {
	id topology.NodeID
	// isClaimAnswered is set by its reply to this agent's claim.
	isClaimAnswered bool
	// outgoing is this agent's snapshot, until the partner has it.
	outgoing *message.AgentSnapshot
	// stored is the partner's newest snapshot, and claimant the incarnation that it belongs to, or 0.
	stored   *message.AgentSnapshot
	claimant uint64
}

type receivedReport struct {
	receivedAt clock.Millis
	report     telemetry.PopReport
}

// findPartnerID returns the other agent of pop, or "".
func (a *Agent) findPartnerID(id topology.PopID) topology.NodeID {
	pop := &a.env.Settings.Topology.Pops[id]
	if pop.Agent == a.env.Self {
		return pop.StandbyAgent
	}
	return pop.Agent
}

// openPartner returns the state for id. It is never deleted, so a delayed copy of a claimed snapshot is recognized.
func (a *Agent) openPartner(id topology.NodeID) *partner {
	index := slices.IndexFunc(a.partners, func(other *partner) bool { return other.id == id })
	if index < 0 {
		index, a.partners = len(a.partners), append(a.partners, &partner{id: id})
	}
	return a.partners[index]
}

// HandOver stops admission for good, and sends a snapshot of each PoP that has another agent.
func (a *Agent) HandOver(now clock.Millis) (isDone bool) {
	if a.stoppedAt == 0 {
		a.stoppedAt = now
		for index := range a.pops {
			id := topology.PopID(index)
			if p := a.findActivePop(id); p != nil && a.findPartnerID(id) != "" {
				other := a.openPartner(a.findPartnerID(id))
				if other.outgoing == nil {
					other.outgoing = &message.AgentSnapshot{StoppedAtMs: int64(now)}
				}
				other.outgoing.Pops = append(other.outgoing.Pops, p.encode(id))
			}
		}
	}
	isDone = true
	for _, other := range a.partners {
		if other.outgoing != nil {
			a.env.Send(other.id, other.outgoing)
			isDone = false
		}
	}
	return isDone || now-a.stoppedAt >= snapshotTimeout
}

func (a *Agent) storeSnapshot(from *partner, snapshot *message.AgentSnapshot) {
	if snapshot.PartnerIncarnation == a.env.Incarnation && snapshot.StoppedAtMs > from.stored.GetStoppedAtMs() {
		from.stored, from.claimant = snapshot, 0
	}
	a.env.Send(from.id, &message.AgentReceipt{PartnerIncarnation: a.env.Incarnation, StoppedAtMs: from.stored.GetStoppedAtMs()})
}

// recordReceipt binds the snapshot to the first partner incarnation that answers.
func (a *Agent) recordReceipt(from *partner, receipt *message.AgentReceipt) {
	switch snapshot := from.outgoing; {
	case snapshot == nil:
	case snapshot.PartnerIncarnation == 0:
		from.outgoing = &message.AgentSnapshot{PartnerIncarnation: receipt.PartnerIncarnation, StoppedAtMs: snapshot.StoppedAtMs, Pops: snapshot.Pops}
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
	for _, other := range a.partners {
		if !other.isClaimAnswered {
			a.env.Send(other.id, &message.AgentClaim{Incarnation: a.env.Incarnation})
		}
	}
}

func (a *Agent) answerClaim(now clock.Millis, from *partner, claim *message.AgentClaim) {
	if from.claimant == 0 {
		from.claimant = claim.Incarnation
	}
	reply := &message.AgentClaimReply{Incarnation: claim.Incarnation}
	// After maxBacklogAge the successor has a gap anyway, and the market's decisions are out of date.
	if from.claimant == claim.Incarnation && now-clock.Millis(from.stored.GetStoppedAtMs()) <= maxBacklogAge {
		reply.Pops = from.stored.GetPops()
	}
	a.env.Send(from.id, reply)
}

// restoreSnapshot installs a predecessor's state, and applies the reports that have arrived meanwhile to it.
func (a *Agent) restoreSnapshot(now clock.Millis, from *partner, reply *message.AgentClaimReply) {
	if reply.Incarnation != a.env.Incarnation || from.isClaimAnswered || !a.mayClaim(now) {
		return
	}
	from.isClaimAnswered = true
	for _, encoded := range reply.Pops {
		id := topology.PopID(encoded.Pop)
		if p := a.findPop(id); p != nil && !p.isRestored {
			p.restore(encoded)
			for _, early := range p.earlyReports {
				a.recordAdvert(early.receivedAt, p, early.report)
			}
		}
	}
	if len(reply.Pops) > 0 {
		a.env.Logger.Info("admission state restored", "partner", from.id, "pop_count", len(reply.Pops))
	}
}
