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

// A group's own disks cannot show that it has left their voters, so the ledgers and the controllers witness each other's. A group
// adds a voter only once a majority of the other role has the settings that list it. A replica that recovers together with
// other restarted ones waits, with no timeout, until such a majority has shown its settings. The two majorities intersect.

// settingsQuery is how a restarted ledger finds the voters that neither its disk nor its file names.
type settingsQuery struct {
	startedAt, sentAt clock.Millis
	// ledgers are those of latestVersion, including the departing ones.
	latestVersion uint64
	ledgers       []config.Node
}

// listAwaitedByController is a controller's replica.Host.SetWitnessCheck. Its stored settings may be as old as the logs beside them.
func (n *Node) listAwaitedByController(bool) []topology.NodeID {
	if n.fileLedgers == nil {
		return nil
	}
	return n.settings.Topology.ListNodes(config.RoleLedger)
}

// listAwaitedByLedger is a ledger's replica.Host.SetWitnessCheck.
func (n *Node) listAwaitedByLedger(hasEntries bool) []topology.NodeID {
	if !n.isRecovering() {
		return n.listAwaitedControllers(func(header *message.LinkHeader) bool { return header.SettingsVersion >= n.settings.Version })
	}
	// A log without entries starts a deployment. The operator has chosen the voters of a restore, which no other node knows before its commit.
	if !hasEntries || n.settings.GetGeneration() == n.settings.Version && n.ledger.GetHistory().GetCurrentMessage().GetVersion() < n.settings.Version {
		return nil
	}
	// The nodes beyond the majority get a short time to answer, in case a controller of it has an old disk.
	if n.query != nil && (n.query.startedAt == 0 || n.now-n.query.startedAt < ledgerTimeout) {
		if pending := n.listPendingNodes(); len(pending) > 0 {
			return pending
		}
	}
	return n.listAwaitedControllers(func(header *message.LinkHeader) bool { return !n.hasLaterSettings(header) })
}

// listAwaitedControllers returns nil if the settings of a majority satisfy isConfirming. A controller without settings adds nothing to
// that majority. If all others confirm, however, no later version is left to wait for.
func (n *Node) listAwaitedControllers(isConfirming func(*message.LinkHeader) bool) (awaited []topology.NodeID) {
	controllers := n.settings.Topology.ListNodes(config.RoleController)
	confirmingCount := 0
	for _, id := range controllers {
		switch header := n.links.FindRecentHeader(n.now, id); {
		case header != nil && header.SettingsVersion == 0 && n.isRecovering():
		case header != nil && n.isLoggedHistory(header.HistoryId) && isConfirming(header):
			confirmingCount++
		default:
			awaited = append(awaited, id)
		}
	}
	if 2*confirmingCount > len(controllers) {
		return nil
	}
	return awaited
}

// isLoggedHistory reports whether the ledger's log has historyID, or no settings yet.
func (n *Node) isLoggedHistory(historyID uint64) bool {
	logged := n.ledger.GetHistory().GetCurrent()
	return logged == nil || logged.GetRevision().HistoryId == historyID
}

// hasLaterSettings reports whether the ledger has yet to fetch the version that header names.
func (n *Node) hasLaterSettings(header *message.LinkHeader) bool {
	return n.query != nil && header.SettingsVersion > max(n.settings.Version, n.query.latestVersion)
}

// listPendingNodes returns the nodes of other roles that may have later settings than this ledger knows.
func (n *Node) listPendingNodes() (pending []topology.NodeID) {
	for _, node := range n.settings.Topology.Deployment.Nodes {
		header := n.links.FindRecentHeader(n.now, topology.NodeID(node.Name))
		if node.Role != config.RoleLedger && !node.IsPool && (header == nil || n.hasLaterSettings(header)) {
			pending = append(pending, topology.NodeID(node.Name))
		}
	}
	return pending
}

func (n *Node) advanceSettingsQuery() {
	if n.query == nil || n.now-n.query.sentAt < pollInterval || !n.replicas.IsCheckingSuccessors() {
		return
	}
	n.query.startedAt, n.query.sentAt = cmp.Or(n.query.startedAt, n.now), n.now
	for _, id := range n.listPendingNodes() {
		// A node without later settings answers only with the header of the link's handshake.
		n.Send(id, &message.SettingsRequest{Version: max(n.settings.Version, n.query.latestVersion), IsRecovery: true})
	}
}

// recordLaterLedgers takes a reply to advanceSettingsQuery. The ledger does not install it, since only its log decides the settings.
func (n *Node) recordLaterLedgers(encoded *message.Settings) {
	if n.query == nil || encoded.Version <= max(n.settings.Version, n.query.latestVersion) || !n.isLoggedHistory(encoded.GetRevision().GetHistoryId()) {
		return
	}
	if later, err := settings.Decode(encoded); err == nil {
		n.query.latestVersion = later.Version
		n.query.ledgers = selectLedgers(slices.Concat(later.Topology.Deployment.Nodes, later.ListDepartingNodes()))
		n.updatePeers()
	}
}
