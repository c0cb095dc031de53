package role

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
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

// minResetError is the smallest error of the steady clock that a restart corrects. Slewing removes a smaller one.
const minResetError = clock.MaxSkew / 10

// needsClockReset reports whether a restart would anchor a better clock. The PoPs' clocks decide the bill, so they
// outrank a pop-agent's peers, and pop-agents outrank other peers.
func (n *Node) needsClockReset() bool {
	systemError := n.clock.SystemError()
	magnitude := max(systemError, -systemError)
	if magnitude < minResetError {
		return false
	}
	if agent, isAgent := n.core.(*popagent.Agent); isAgent && agent.WouldBeInStep(n.now, systemError) {
		return true
	}
	isAnyPeer := func(topology.NodeID) bool { return true }
	for _, filter := range []func(topology.NodeID) bool{n.isPopAgent, isAnyPeer} {
		// Latency leaves an offset near MaxSkew unproven either way, so a link can be unusable with no peer out of step.
		if gainedCount := n.links.CountGainedPeers(n.now, systemError, clock.MaxSkew, filter); gainedCount != 0 {
			return gainedCount > 0
		}
		if inStepCount, outOfStepCount := n.links.CountPeers(n.now, filter); magnitude > clock.MaxSkew && outOfStepCount > inStepCount {
			return true
		}
	}
	// Two nodes that are each over half the limit from the others would find their link unusable only when they need it.
	return magnitude >= clock.MaxSkew/4 && n.links.CountGainedPeers(n.now, systemError, clock.MaxSkew/2, isAnyPeer) > 0
}

func (n *Node) isPopAgent(id topology.NodeID) bool {
	peer := n.settings.Topology.FindNode(id)
	return peer != nil && peer.Role == config.RolePopAgent
}
