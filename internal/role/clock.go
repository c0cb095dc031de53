package role

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/topology"
)

// ClockStatus describes how the node's steady clock compares with other clocks.
type ClockStatus struct {
	// SystemError is the system clock minus the steady clock.
	SystemError                 clock.Millis
	InStepCount, OutOfStepCount int
}

// GetClockStatus compares the node's clock with its system clock and its recently heard peers.
func (n *Node) GetClockStatus() ClockStatus {
	status := ClockStatus{SystemError: n.clock.SystemError()}
	status.InStepCount, status.OutOfStepCount = n.links.CountPeers(n.now, func(topology.NodeID) bool { return true })
	return status
}

const (
	// minResetError is the smallest error of the steady clock that a restart corrects. Slewing removes a smaller one.
	minResetError = clock.MaxSkew / 10
	// maxAgentError is how far a pop-agent's clock can be ahead while its PoPs' timestamps stay plausible.
	maxAgentError = clock.Second
	// probedAgentCount is the number of pop-agents with which a node compares its two clocks.
	probedAgentCount = 3
	// announcementTime is how long a pop-agent sends a ClockCorrection before it exits. It covers a handshake.
	announcementTime = clock.MaxSkew
)

// clockCheck is the state of the comparison of the node's two clocks.
type clockCheck struct {
	// firstAgentIndex selects the pop-agents to probe, modulo their number.
	firstAgentIndex uint64
	// probedError is the system clock's error at probedAt, when the node last probed them.
	probedAt, probedError clock.Millis
	// steppedAt is when the node last probed them because its system clock had stepped.
	steppedAt clock.Millis
	// announcedAt is when a pop-agent sent its first ClockCorrection, or 0.
	announcedAt clock.Millis
}

// checkClock makes the node restart if that would anchor a better clock. A pop-agent whose PoPs prefer its system
// clock first tells all nodes, so that those with the same error restart with it instead of after it.
func (n *Node) checkClock() {
	n.probePopAgents()
	agent, isAgent := n.core.(*popagent.Agent)
	systemError := n.clock.SystemError()
	if n.announcedAt == 0 && isAgent && systemError.Abs() >= minResetError && agent.PrefersStep(n.now, systemError) {
		n.announcedAt = n.now
	}
	switch {
	case n.announcedAt != 0 && n.now-n.announcedAt < announcementTime:
		// It is repeated at each tick, because a link that has just healed drops messages until it has proven its offset.
		correction := &message.ClockCorrection{StepMs: int64(systemError)}
		for _, peer := range n.settings.Topology.Deployment.Nodes {
			if id := topology.NodeID(peer.Name); id != n.self {
				n.Send(id, correction)
			}
		}
	case n.announcedAt != 0 || n.needsClockReset():
		n.restartErr = ErrClockReset
	case isAgent && systemError.Abs() > clock.MaxSkew && agent.IsClockUnconfirmed(n.now):
		// Its steady clock is only an older reading of the system clock, and must not keep other nodes from restarting.
		// It announces nothing, so they follow only a majority of the pop-agents.
		n.restartErr = ErrClockReset
	}
}

// followClockCorrection makes the node restart if its system clock agrees with the sender's next steady clock.
func (n *Node) followClockCorrection(from topology.NodeID, correction *message.ClockCorrection) {
	systemError, isSender := n.clock.SystemError(), func(id topology.NodeID) bool { return id == from }
	if n.announcedAt == 0 && systemError.Abs() >= clock.MaxSkew/2 && n.links.PrefersStep(n.now, systemError-clock.Millis(correction.StepMs), isSender) {
		n.restartErr = ErrClockReset
	}
}

// probePopAgents measures the clocks of some pop-agents while the node's two clocks disagree. Aggregators and
// followers exchange no other messages with them.
func (n *Node) probePopAgents() {
	systemError := n.clock.SystemError()
	hasStepped := (systemError - n.probedError).Abs() > clock.MaxSkew/2
	if n.role == config.RolePopAgent || systemError.Abs() <= clock.MaxSkew/2 || !hasStepped && n.now-n.probedAt < pollInterval {
		return
	}
	if n.probedAt, n.probedError = n.now, systemError; hasStepped {
		n.steppedAt = n.now
	}
	agents := n.settings.Topology.ListNodes(config.RolePopAgent)
	for index := range uint64(min(probedAgentCount, len(agents))) {
		n.links.SendProbe(n.now, agents[(n.firstAgentIndex+index)%uint64(len(agents))])
	}
}

// needsClockReset reports whether a restart would anchor a better clock. The PoPs' clocks decide the bill, so
// pop-agents outrank other peers. They prevent a restart only beyond maxAgentError.
func (n *Node) needsClockReset() bool {
	systemError := n.clock.SystemError()
	magnitude := systemError.Abs()
	if magnitude < minResetError {
		return false
	}
	isAgent, isAnyPeer := n.buildRoleFilter(config.RolePopAgent), func(topology.NodeID) bool { return true }
	// Peers that share the error must not postpone the restart until after their own.
	if magnitude > clock.MaxSkew/2 && n.links.PrefersStep(n.now, systemError, isAgent) {
		return true
	}
	// The other peers must not decide before the pop-agents have had a round trip to answer the probes.
	if inStepCount, outOfStepCount := n.links.CountPeers(n.now, isAgent); inStepCount+outOfStepCount == 0 && n.now-n.steppedAt < clock.MaxSkew {
		return false
	}
	for rank, filter := range []func(topology.NodeID) bool{isAgent, isAnyPeer} {
		// Latency leaves an offset near MaxSkew unproven either way, so a link can be unusable with no peer out of step.
		gainedCount, mayPrevent := n.links.CountGainedPeers(n.now, systemError, clock.MaxSkew, filter), rank > 0 || magnitude > maxAgentError
		if gainedCount > 0 || gainedCount < 0 && mayPrevent {
			return gainedCount > 0
		}
		if inStepCount, outOfStepCount := n.links.CountPeers(n.now, filter); magnitude > clock.MaxSkew && outOfStepCount > inStepCount {
			return true
		}
	}
	// Two nodes that are each over half the limit from the others would find their link unusable only when they need it.
	// Below that, jitter and slewing can change the result at any time, and a late restart costs more than the error.
	return magnitude >= clock.MaxSkew/2 && n.links.CountGainedPeers(n.now, systemError, clock.MaxSkew/2, isAnyPeer) > 0
}

// updateEdgeClockStatus tells an edge whether a sibling may have a better clock. Nobody else can date the reports that
// echo a wrong one.
func (n *Node) updateEdgeClockStatus() {
	if core, isEdge := n.core.(*edge.Edge); isEdge {
		status := n.GetClockStatus()
		_, outOfStepEdgeCount := n.links.CountPeers(n.now, n.buildRoleFilter(config.RoleEdge))
		core.SetWrongClock(outOfStepEdgeCount > 0 && status.OutOfStepCount > status.InStepCount)
	}
}

func (n *Node) buildRoleFilter(role config.Role) func(topology.NodeID) bool {
	return func(id topology.NodeID) bool {
		peer := n.settings.Topology.FindNode(id)
		return peer != nil && peer.Role == role
	}
}
