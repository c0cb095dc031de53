package link

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// PeerState is the newest header of a peer.
type PeerState struct {
	ID topology.NodeID
	// Header is nil, and ReceivedAt 0, if the peer has never answered.
	Header     *message.LinkHeader
	ReceivedAt clock.Millis
}

// ListPeers returns the peers that match filter, in ascending order of their names.
func (e *Endpoint) ListPeers(filter func(topology.NodeID) bool) (states []PeerState) {
	for id, p := range e.peers {
		if filter(id) {
			states = append(states, PeerState{id, p.lastHeader, p.receivedAt})
		}
	}
	slices.SortFunc(states, func(a, b PeerState) int { return cmp.Compare(a.ID, b.ID) })
	return states
}

// FindRecentHeader returns the newest header of id, or nil unless that peer is reachable.
func (e *Endpoint) FindRecentHeader(now clock.Millis, id topology.NodeID) *message.LinkHeader {
	if p := e.peers[id]; p != nil && p.isReachable(now) {
		return p.lastHeader
	}
	return nil
}

// DeletePeer forgets the link to id. A later message starts a new handshake.
func (e *Endpoint) DeletePeer(id topology.NodeID) { delete(e.peers, id) }
