package popagent

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// A stopping agent deposits each PoP's state with the PoP's other agent, and its successor claims it there. The
// successor then continues as if one process had been paused, so no admission window has to pass first. That is safe
// because:
//
//   - The depositor admits nobody from the deposit on.
//   - One keeper incarnation stores a deposit, once, and gives it to one claimant incarnation. No disk is involved, so
//     an old or copied one cannot bring a deposit back.
//   - A report that a third process took is a gap for the claimant, as for any agent.

const (
	// depositTimeout is how long a stopping agent waits for its receipts.
	depositTimeout = clock.Second
	// claimTimeout is how long after its start an agent takes a deposit. It cannot have admitted anyone by then.
	claimTimeout = 3 * clock.Second
	// maxClockDifference bounds the offset between the clocks of a depositor and a claimant, which share a keeper.
	maxClockDifference = 2 * clock.MaxSkew
)

// partner is an agent that shares PoPs with this one.
type partner struct {
	id topology.NodeID
	// isClaimAnswered is set by its reply to this agent's claim.
	isClaimAnswered bool
	// outgoing is this agent's deposit with the partner, until the partner has it.
	outgoing *message.AgentDeposit
	// kept is the partner's newest deposit, and claimant the incarnation that it belongs to, or 0.
	kept     *message.AgentDeposit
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

// openPartner returns the state for id. It is never deleted, so a delayed copy of a claimed deposit is recognized.
func (a *Agent) openPartner(id topology.NodeID) *partner {
	index := slices.IndexFunc(a.partners, func(other *partner) bool { return other.id == id })
	if index < 0 {
		index, a.partners = len(a.partners), append(a.partners, &partner{id: id})
	}
	return a.partners[index]
}

// HandOver stops admission for good, and deposits the state of each PoP that has another agent.
func (a *Agent) HandOver(now clock.Millis) (isDone bool) {
	if a.stoppedAt == 0 {
		a.stoppedAt = now
		for index := range a.pops {
			id := topology.PopID(index)
			if p := a.findActivePop(id); p != nil && a.findPartnerID(id) != "" {
				keeper := a.openPartner(a.findPartnerID(id))
				if keeper.outgoing == nil {
					keeper.outgoing = &message.AgentDeposit{StoppedAtMs: int64(now)}
				}
				keeper.outgoing.Pops = append(keeper.outgoing.Pops, p.encode(id))
			}
		}
	}
	isDone = true
	for _, keeper := range a.partners {
		if keeper.outgoing != nil {
			a.env.Send(keeper.id, keeper.outgoing)
			isDone = false
		}
	}
	return isDone || now-a.stoppedAt >= depositTimeout
}

func (a *Agent) keepDeposit(from *partner, deposit *message.AgentDeposit) {
	if deposit.KeeperIncarnation == a.env.Incarnation && deposit.StoppedAtMs > from.kept.GetStoppedAtMs() {
		from.kept, from.claimant = deposit, 0
	}
	a.env.Send(from.id, &message.AgentReceipt{KeeperIncarnation: a.env.Incarnation, StoppedAtMs: from.kept.GetStoppedAtMs()})
}

// recordReceipt binds the deposit to the first keeper incarnation that answers.
func (a *Agent) recordReceipt(from *partner, receipt *message.AgentReceipt) {
	switch deposit := from.outgoing; {
	case deposit == nil:
	case deposit.KeeperIncarnation == 0:
		from.outgoing = &message.AgentDeposit{KeeperIncarnation: receipt.KeeperIncarnation, StoppedAtMs: deposit.StoppedAtMs, Pops: deposit.Pops}
		a.env.Send(from.id, from.outgoing)
	case receipt.StoppedAtMs == deposit.StoppedAtMs:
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
	for _, keeper := range a.partners {
		if !keeper.isClaimAnswered {
			a.env.Send(keeper.id, &message.AgentClaim{Incarnation: a.env.Incarnation})
		}
	}
}

func (a *Agent) answerClaim(now clock.Millis, from *partner, claim *message.AgentClaim) {
	if from.claimant == 0 {
		from.claimant = claim.Incarnation
	}
	reply := &message.AgentInheritance{Incarnation: claim.Incarnation}
	// After maxBacklogAge the successor has a gap anyway, and the market's decisions are out of date.
	if from.claimant == claim.Incarnation && now-clock.Millis(from.kept.GetStoppedAtMs()) <= maxBacklogAge {
		reply.Pops = from.kept.GetPops()
	}
	a.env.Send(from.id, reply)
}

// inherit installs a predecessor's state, and applies the reports that have arrived meanwhile to it.
func (a *Agent) inherit(now clock.Millis, from *partner, inheritance *message.AgentInheritance) {
	if inheritance.Incarnation != a.env.Incarnation || from.isClaimAnswered || !a.mayClaim(now) {
		return
	}
	from.isClaimAnswered = true
	for _, encoded := range inheritance.Pops {
		id := topology.PopID(encoded.Pop)
		if p := a.findPop(id); p != nil && !p.hasInherited {
			p.restore(encoded)
			for _, early := range p.earlyReports {
				a.recordAdvert(early.receivedAt, p, early.report)
			}
		}
	}
	if len(inheritance.Pops) > 0 {
		a.env.Logger.Info("admission state inherited", "keeper", from.id, "pop_count", len(inheritance.Pops))
	}
}
