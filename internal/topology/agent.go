package topology

import "kiwara.example/steer/internal/clock"

// ActiveAgent is a node's view of which of a PoP's two pop-agents admits its viewers. It affects only efficiency: the
// agents keep the headroom promise whichever of them a node asks.
type ActiveAgent struct {
	// id is empty before the first answer.
	id         NodeID
	reportedAt clock.Millis
}

// Accept reports whether an answer of agent, whose newest report of the PoP has the time reportedAt, is to be used. An
// agent that is cut off from the PoP goes on answering from older reports.
func (a *ActiveAgent) Accept(agent NodeID, reportedAt clock.Millis) bool {
	if a.id != "" && agent != a.id && reportedAt <= a.reportedAt {
		return false
	}
	a.id, a.reportedAt = agent, reportedAt
	return true
}

// Is reports whether agent gave the last accepted answer for pop, or is its primary if there was none.
func (a *ActiveAgent) Is(pop *Pop, agent NodeID) bool {
	return agent == a.id || a.id == "" && agent == pop.Agent
}

// ShouldAsk reports whether a request for pop goes to agent. Both agents get one while the answers lack recent reports.
func (a *ActiveAgent) ShouldAsk(now clock.Millis, pop *Pop, agent NodeID) bool {
	const maxReportAge = 3 * clock.Second
	return a.Is(pop, agent) || now-a.reportedAt > maxReportAge
}
