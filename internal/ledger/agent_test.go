package ledger_test

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// admissionWindow is the length of the windows of the headroom promise.
const admissionWindow = 10 * clock.Second

// agentContacts models an edge's exchanges with the pop-agents. It implements escrow.Admission.
type agentContacts struct {
	world *world
	// answeredAt is the time, on the edge's clock, of the newest request that each agent answered.
	answeredAt map[topology.NodeID]clock.Millis
}

func (c *agentContacts) GetAnsweredAt(agent topology.NodeID) clock.Millis { return c.answeredAt[agent] }

func (c *agentContacts) GetMaxHeadroom(pop topology.PopID) (headroom int64, requestedAt clock.Millis) {
	return int64(c.world.headroom), c.answeredAt[c.world.settings.Topology.Pops[pop].Agent]
}

func (w *world) contactAgents(e *testEdge) {
	for _, pop := range w.settings.Topology.Pops {
		if w.isCut[e.name] == w.isCut[pop.Agent] {
			e.contacts.answeredAt[pop.Agent] = w.now + e.skew
		}
	}
}

func (w *world) listSilences(agent topology.NodeID) (silences []*message.EdgeSilence) {
	for _, e := range w.edges {
		silences = append(silences, &message.EdgeSilence{Edge: string(e.name), LastRequestMs: int64(e.contacts.answeredAt[agent]), UntilMs: int64(w.now)})
	}
	return silences
}

// hasHeadroom reports whether one more viewer may arrive at pop.
func (w *world) hasHeadroom(pop topology.PopID) bool {
	arrivals := w.pops[pop].arrivalTimes
	return !w.enforcesHeadroom || len(arrivals) < w.headroom || w.now-arrivals[len(arrivals)-w.headroom] >= admissionWindow
}
