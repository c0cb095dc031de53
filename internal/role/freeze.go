package role

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// maxSupersededCount bounds the earlier freeze orders that a node keeps for the audit log.
const maxSupersededCount = 7

// SetFreeze starts or ends the emergency freeze on this node, which passes it on. It needs no quorum. After an
// error the change is in force, but will not survive a restart. orderedAt is on the sender's clock, so that a node
// with a wrong clock does not rank the order above later ones.
func (n *Node) SetFreeze(orderedAt clock.Millis, isFrozen bool, author, reason string) error {
	if current := n.freeze; current.GetChangedAtMs() == int64(orderedAt) && current.GetFrozen() == isFrozen && current.GetReason() == reason {
		// A peer has passed this order on before it arrived here.
		return n.writeFile(freezeFile, current)
	}
	changedAt := max(int64(orderedAt), n.freeze.GetChangedAtMs()+1)
	return n.replaceFreeze(&message.Freeze{ChangedAtMs: changedAt, Frozen: isFrozen, Author: author, Reason: reason})
}

// GetFreeze returns the newest freeze order that the node knows of, or nil.
func (n *Node) GetFreeze() *message.Freeze { return n.freeze }

// mergeFreeze takes a newer order from a peer. One from the far future is ignored, since no later order could win.
func (n *Node) mergeFreeze(received *message.Freeze) {
	if received.ChangedAtMs > n.freeze.GetChangedAtMs() && clock.Millis(received.ChangedAtMs) < n.now+clock.Hour {
		_ = n.replaceFreeze(received) // writeFile has logged the error
	}
}

func (n *Node) replaceFreeze(next *message.Freeze) error {
	if next.Frozen != n.freeze.GetFrozen() {
		n.logger.Warn("freeze changed", "frozen", next.Frozen, "author", next.Author, "reason", next.Reason)
	}
	orders := listFreezeOrders(n.freeze, next)
	last := len(orders) - 1
	n.freeze = proto.CloneOf(orders[last])
	n.freeze.Superseded = orders[max(0, last-maxSupersededCount):last]
	n.applyFreeze()
	return n.writeFile(freezeFile, n.freeze)
}

func (n *Node) applyFreeze() {
	if core, isEdge := n.core.(*edge.Edge); isEdge {
		core.SetFrozen(n.freeze.GetFrozen())
	}
}

// listFreezeOrders returns the distinct orders in freezes and their Superseded lists, oldest first. An element may be nil.
func listFreezeOrders(freezes ...*message.Freeze) (orders []*message.Freeze) {
	for _, f := range freezes {
		if f != nil {
			orders = append(append(orders, f.Superseded...), &message.Freeze{ChangedAtMs: f.ChangedAtMs, Frozen: f.Frozen, Author: f.Author, Reason: f.Reason})
		}
	}
	slices.SortStableFunc(orders, func(a, b *message.Freeze) int { return cmp.Compare(a.ChangedAtMs, b.ChangedAtMs) })
	return slices.CompactFunc(orders, func(a, b *message.Freeze) bool { return a.ChangedAtMs == b.ChangedAtMs })
}

// auditFreezes makes a ledger record the orders that any node knows of. The edges may be the only ones that got an order.
func (n *Node) auditFreezes() {
	core, isLedger := n.core.(*ledger.Ledger)
	if !isLedger {
		return
	}
	var freezes []*message.Freeze
	for _, configured := range n.settings.Topology.Deployment.Nodes {
		freezes = append(freezes, n.statuses[topology.NodeID(configured.Name)].GetFreeze())
	}
	core.AuditFreezes(n.now, listFreezeOrders(freezes...))
}
