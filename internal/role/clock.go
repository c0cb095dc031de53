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

// needsClockReset reports whether a restart would anchor a different clock while the current one is out of step. The
// PoPs' clocks decide the bill, so they outrank a pop-agent's peers, and pop-agents outrank other peers.
func (n *Node) needsClockReset() bool {
	if systemError := n.clock.SystemError(); max(systemError, -systemError) <= clock.MaxSkew {
		return false
	}
	if agent, isAgent := n.core.(*popagent.Agent); isAgent && agent.IsOutOfStep(n.now) {
		return true
	}
	inStepCount, outOfStepCount := n.links.CountPeers(n.now, func(id topology.NodeID) bool {
		peer := n.settings.Topology.FindNode(id)
		return peer != nil && peer.Role == config.RolePopAgent
	})
	if inStepCount == outOfStepCount {
		status := n.GetClockStatus()
		inStepCount, outOfStepCount = status.InStepCount, status.OutOfStepCount
	}
	return outOfStepCount > inStepCount
}
