package topology

import "kiwara.example/steer/internal/runtime/clock"

const (
	// AgentTimeout is the time without an answer after which a pop-agent counts as unreachable.
	AgentTimeout = 3 * clock.Second
	// FenceDuration is how long the evidence of a newer process counts against an older one.
	FenceDuration = clock.Second
)

// NewestProcess tracks the youngest of the processes that answer under one pop-agent's name.
type NewestProcess struct {
	StartedAt, AnsweredAt clock.Millis
}

// Record notes that the process of startedAt answered at answeredAt, and reports whether no newer one did.
func (p *NewestProcess) Record(answeredAt, startedAt clock.Millis) bool {
	if startedAt < p.GetStartTime(answeredAt) {
		return false
	}
	p.StartedAt = startedAt
	p.AnsweredAt = max(p.AnsweredAt, answeredAt)
	return true
}

// GetStartTime returns when the newest process that has answered within FenceDuration started, or 0.
func (p *NewestProcess) GetStartTime(now clock.Millis) clock.Millis {
	if now-p.AnsweredAt > FenceDuration {
		return 0
	}
	return p.StartedAt
}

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
	a.id = agent
	a.reportedAt = reportedAt
	return true
}

// Select makes agent the active one, because it has inherited the PoP.
func (a *ActiveAgent) Select(agent NodeID) { a.id = agent }

// Is reports whether agent gave the last accepted answer for pop, or is its primary if there was none.
func (a *ActiveAgent) Is(pop *Pop, agent NodeID) bool {
	return agent == a.id || a.id == "" && agent == pop.Agent
}

// ShouldAsk reports whether a request for pop goes to agent. Both agents get one while the answers lack recent reports.
func (a *ActiveAgent) ShouldAsk(now clock.Millis, pop *Pop, agent NodeID) bool {
	return a.Is(pop, agent) || now-a.reportedAt > AgentTimeout
}

// HeadroomLease names the pop-agent process to which a node leases its share of a declared headroom. Any choice keeps
// the headroom promise. A change costs the share a takeover, so the nodes converge on the agent that holds the most.
type HeadroomLease struct {
	// Agent is empty before the first answer.
	Agent       NodeID
	Incarnation uint64
	// StartedAt is when the node first named Incarnation, and answeredAt the time of its last answer, which had priority.
	StartedAt, answeredAt clock.Millis
	priority              int64
}

// Accept considers an answer of agent, and reports whether its sender holds the lease.
func (l *HeadroomLease) Accept(now clock.Millis, pop *Pop, agent NodeID, incarnation uint64, priority int64) bool {
	isPreferred := priority > l.priority || priority == l.priority && agent == pop.Agent
	if agent != l.Agent && !isPreferred && now-l.answeredAt <= AgentTimeout {
		return false
	}
	if incarnation != l.Incarnation {
		l.StartedAt = now
	}
	l.Agent, l.Incarnation, l.answeredAt, l.priority = agent, incarnation, now, priority
	return true
}
