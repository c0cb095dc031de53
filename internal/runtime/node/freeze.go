package node

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/datadir"
)

// maxSupersededCount bounds the earlier freeze orders that a node keeps for the audit log.
const maxSupersededCount = 7

// SetFreeze starts or ends the emergency freeze on this node, which passes it on, unless the node has a newer order.
// It needs no quorum. The change is in force at once, and survives a restart once GetLastWrite has succeeded.
// The order's time is on the sender's clock, so all nodes rank two orders alike, whichever arrives first.
func (n *Node) SetFreeze(order *message.Freeze) {
	wasFrozen := n.freeze.GetFrozen()
	orders := listFreezeOrders(n.freeze, order)
	last := len(orders) - 1
	n.freeze = proto.CloneOf(orders[last])
	n.freeze.Superseded = orders[max(0, last-maxSupersededCount):last]
	if n.freeze.Frozen != wasFrozen {
		n.logger.Warn("freeze changed", "frozen", n.freeze.Frozen, "author", n.freeze.Author, "reason", n.freeze.Reason)
	}
	n.applyFreeze()
	n.writeFile(datadir.FreezeFile, n.freeze)
	for _, member := range n.listMembers() {
		n.Send(member.ID, n.freeze)
	}
}

// GetFreeze returns the newest freeze order that the node knows of, or nil.
func (n *Node) GetFreeze() *message.Freeze { return n.freeze }

// mergeFreeze takes a newer order from a peer.
func (n *Node) mergeFreeze(received *message.Freeze) {
	if status.CompareFreezes(received, n.freeze) > 0 {
		n.SetFreeze(received)
	}
}

// relayFreeze sends the node's order to a peer whose header shows an earlier one. It precedes the answer to that peer's message, so an
// edge on an empty disk knows of a freeze before it has an admission token or a lease.
func (n *Node) relayFreeze(peer topology.NodeID, peerRole config.Role, header *message.LinkHeader) {
	if header.GetFreezeRank() < n.links.FreezeRank && message.IsAuthorized(n.freeze, n.role, peerRole) {
		n.Send(peer, n.freeze)
	}
}

func (n *Node) applyFreeze() {
	n.links.FreezeRank = status.RankFreeze(n.getConfirmedFreeze())
	if n.setFrozen != nil {
		n.setFrozen(n.freeze.GetFrozen())
	}
}

// listFreezeOrders returns the distinct orders in freezes and their Superseded lists, oldest first. An element may be nil.
func listFreezeOrders(freezes ...*message.Freeze) (orders []*message.Freeze) {
	for _, f := range freezes {
		if f != nil {
			order := proto.CloneOf(f)
			order.Superseded = nil
			orders = append(append(orders, f.Superseded...), order)
		}
	}
	slices.SortStableFunc(orders, status.CompareFreezes)
	return slices.CompactFunc(orders, func(a, b *message.Freeze) bool { return status.CompareFreezes(a, b) == 0 })
}

// auditFreezes makes a ledger record the orders that any node knows of. The edges may be the only ones that got an order.
func (n *Node) auditFreezes() {
	if n.ledger == nil {
		return
	}
	var freezes []*message.Freeze
	for _, configured := range n.ExpandPools(n.settings.Topology).Processes {
		freezes = append(freezes, n.statuses[topology.NodeID(configured.Name)].GetFreeze())
	}
	n.ledger.AuditFreezes(n.now, listFreezeOrders(freezes...))
}
