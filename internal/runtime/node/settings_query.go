package node

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// settingsQuery is how a ledger finds the voters that neither its disk nor its file names. Before it recovers together with
// other restarted ledgers, it asks the nodes of the other roles for later settings, and waits up to ledgerTimeout for them.
type settingsQuery struct {
	startedAt, sentAt clock.Millis
	// versions holds the settings version in each node's last header.
	versions map[topology.NodeID]uint64
	// ledgers are those of latestVersion, including the departing ones, which currentLedgers lacks.
	latestVersion  uint64
	ledgers        []config.Node
	currentLedgers []topology.NodeID
}

// listPendingNodes returns the nodes of other roles that may have later settings than this ledger knows.
func (n *Node) listPendingNodes() (pending []topology.NodeID) {
	for _, node := range n.settings.Topology.Deployment.Nodes {
		version, hasHeader := n.query.versions[topology.NodeID(node.Name)]
		if node.Role != config.RoleLedger && !node.IsPool && (!hasHeader || version > max(n.settings.Version, n.query.latestVersion)) {
			pending = append(pending, topology.NodeID(node.Name))
		}
	}
	return pending
}

func (n *Node) advanceSettingsQuery() {
	if n.query == nil || !n.replicas.IsCheckingSuccessors() {
		return
	}
	n.query.startedAt = cmp.Or(n.query.startedAt, n.now)
	pending := n.listPendingNodes()
	if n.now-n.query.sentAt >= pollInterval {
		n.query.sentAt = n.now
		for _, id := range pending {
			// A node without later settings answers only with the header of the link's handshake.
			n.Send(id, &message.SettingsRequest{Version: max(n.settings.Version, n.query.latestVersion), IsRecovery: true})
		}
	}
	if n.now-n.query.startedAt >= ledgerTimeout {
		pending = nil
	}
	n.replicas.SetQueriedNodes(pending)
}

// recordLaterLedgers takes a reply to advanceSettingsQuery. The ledger does not install it, since only its log decides the settings.
func (n *Node) recordLaterLedgers(encoded *message.Settings) {
	if n.query == nil || encoded.Version <= max(n.settings.Version, n.query.latestVersion) {
		return
	}
	later, err := settings.Decode(encoded)
	if err != nil || n.getConfirmedVersion() != 0 && later.GetRevision().HistoryId != n.settings.GetRevision().HistoryId {
		return
	}
	n.query.latestVersion = later.Version
	n.query.ledgers = selectLedgers(slices.Concat(later.Topology.Deployment.Nodes, later.ListDepartingNodes()))
	n.query.currentLedgers = later.Topology.ListNodes(config.RoleLedger)
	n.updatePeers()
}

// selectRemovedLedgers returns those of names that the query's settings lack, while those are later than the node's.
func (n *Node) selectRemovedLedgers(names []topology.NodeID) []topology.NodeID {
	if n.query == nil || n.query.latestVersion <= n.settings.Version {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(names), func(id topology.NodeID) bool { return slices.Contains(n.query.currentLedgers, id) })
}
