package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxClockDifference bounds the offset between the clocks of two processes that share a peer.
const maxClockDifference = 2 * clock.MaxSkew

// peer is an agent that shares PoPs with this one.
type peer struct {
	id topology.NodeID
	// outgoing mirrors this agent's PoPs to the peer, and incoming stores the peer's mirror.
	outgoing mirrorSender
	incoming mirrorStore
	// newest tracks the peer's processes that edges reach, and lackedEdgesAt is the last heartbeat of one that none does.
	newest        topology.NewestProcess
	lackedEdgesAt clock.Millis
	// settingsVersion is the highest that its heartbeats have had.
	settingsVersion uint64
	// heartbeat is the last one received, or nil.
	heartbeat *message.AgentHeartbeat
}

// findPeerID returns the other agent of pop, or "".
func (a *Agent) findPeerID(id topology.PopID) topology.NodeID {
	pop := &a.env.Settings.Topology.Pops[id]
	if pop.Agent == a.env.Self {
		return pop.StandbyAgent
	}
	return pop.Agent
}

// openPeer returns the state for id. It is never deleted, so a delayed copy of a mirror is recognized.
func (a *Agent) openPeer(id topology.NodeID) *peer {
	index := slices.IndexFunc(a.peers, func(other *peer) bool { return other.id == id })
	if index < 0 {
		index = len(a.peers)
		a.peers = append(a.peers, &peer{id: id, incoming: mirrorStore{senders: map[uint64]mirrorProgress{}}})
	}
	return a.peers[index]
}
