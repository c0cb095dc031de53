package popagent

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	witnessProbeInterval clock.Millis = 500
	witnessTimeout       clock.Millis = 1500
	// maxVerdictAge is the age of a mirror up to which a verdict on its term counts. A witness remembers one for twice as long.
	maxVerdictAge = 30 * clock.Second
)

// witnessClient finds a third agent that answers.
type witnessClient struct {
	id                               topology.NodeID
	incarnation                      uint64
	selectedAt, probedAt, answeredAt clock.Millis
}

func (c *witnessClient) isReachable(now clock.Millis) bool {
	return c.incarnation != 0 && now-c.answeredAt <= witnessTimeout
}

// listWitnesses returns the agents that may decide between this one and peerID. None shares only the peer's site, whose loss
// would leave this agent without a verdict. Those of a third site also let the peer inherit after the loss of this one's.
func (a *Agent) listWitnesses(peerID topology.NodeID) []topology.NodeID {
	t := a.env.Settings.Topology
	self, other := t.FindNode(a.env.Self), t.FindNode(peerID)
	if self == nil || other == nil {
		return nil
	}
	var inOwnSite, inThirdSite []topology.NodeID
	for _, id := range t.ListNodes(config.RolePopAgent) {
		switch site := t.FindNode(id).Site; {
		case id == a.env.Self || id == peerID:
		case site == self.Site:
			inOwnSite = append(inOwnSite, id)
		case site != other.Site:
			inThirdSite = append(inThirdSite, id)
		}
	}
	if len(inThirdSite) > 0 {
		return inThirdSite
	}
	return inOwnSite
}

// probeWitness tests the witness of the mirrors to other, and selects the next one if it does not answer.
func (a *Agent) probeWitness(now clock.Millis, other *peer) {
	c := &other.outgoing.witness
	if now-c.probedAt < witnessProbeInterval {
		return
	}
	candidates := a.listWitnesses(other.id)
	if index := slices.Index(candidates, c.id); index < 0 || now-max(c.answeredAt, c.selectedAt) > witnessTimeout {
		*c = witnessClient{selectedAt: now}
		if len(candidates) > 0 {
			c.id = candidates[(index+1)%len(candidates)]
		}
	}
	c.probedAt = now
	if c.id != "" {
		a.env.Send(c.id, &message.WitnessQuery{})
	}
}

// claimTerm begins with a round trip. An agent that only sends could otherwise win a term without learning of it.
func (a *Agent) claimTerm(term *message.MirrorTerm) {
	a.env.Send(topology.NodeID(term.Witness), &message.WitnessQuery{Term: term})
}

func (a *Agent) recordWitnessReply(now clock.Millis, from topology.NodeID, reply *message.WitnessReply) {
	for _, other := range a.peers {
		c := &other.outgoing.witness
		isOwn, isPeers := isSameTerm(reply.Term, other.outgoing.term), isSameTerm(reply.Term, other.incoming.mirror.GetTerm())
		switch {
		case reply.Term == nil && c.id == from:
			c.incarnation, c.answeredAt = reply.Incarnation, now
		case reply.Winner == 0:
			if isOwn && other.outgoing.claimedAt != 0 || isPeers && a.shouldClaim(now, other) {
				a.env.Send(from, &message.WitnessQuery{Term: reply.Term, Claimant: a.env.Incarnation})
			}
		case isOwn:
			a.recordOwnVerdict(now, other, reply.Winner)
		case isPeers:
			a.recordPeerVerdict(now, other, reply.Winner)
		}
	}
}

type termID struct{ grantorIncarnation, number uint64 }

func getTermID(term *message.MirrorTerm) termID {
	return termID{term.GetGrantorIncarnation(), term.GetNumber()}
}

func isSameTerm(a, b *message.MirrorTerm) bool { return a != nil && getTermID(a) == getTermID(b) }

// verdictTable is the state of a witness. It needs no disk, because a term names one process.
type verdictTable map[termID]verdict

type verdict struct {
	winner    uint64
	decidedAt clock.Millis
}

// answerWitnessQuery gives each term to its first claimant.
func (a *Agent) answerWitnessQuery(now clock.Millis, from topology.NodeID, query *message.WitnessQuery) {
	if query.Term != nil && query.Term.WitnessIncarnation != a.env.Incarnation {
		return
	}
	id := getTermID(query.Term)
	if a.verdicts[id].winner == 0 && query.Claimant != 0 {
		a.verdicts[id] = verdict{query.Claimant, now}
	}
	a.env.Send(from, &message.WitnessReply{Incarnation: a.env.Incarnation, Term: query.Term, Winner: a.verdicts[id].winner})
}

func (t verdictTable) deleteExpired(now clock.Millis) {
	maps.DeleteFunc(t, func(_ termID, v verdict) bool { return now-v.decidedAt > 2*maxVerdictAge })
}
