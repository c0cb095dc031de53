package node

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
)

// ledgerTimeout is how long after its start an edge that has reached no ledger waits before it takes a peer's settings.
const ledgerTimeout = 2 * clock.Second

// settingsPoll is how a node finds newer settings. It asks the ledgers in turn. An edge also asks a peer whose link
// headers show a newer version, so that it obeys the overrides after the loss of its disk while no ledger answers.
type settingsPoll struct {
	// pollCount selects the ledger to ask.
	pollCount uint64
	// newerPeer is the peer to ask next, or empty.
	newerPeer topology.NodeID
	// receivedVersion is the newest version that the node has stored, installed or rejected.
	receivedVersion  uint64
	hasReachedLedger bool
}

// isSettingsSource reports whether the node takes settings of historyID and generation from a peer of role. Edges do not pass a version
// among themselves while a ledger answers, which limits the spread of one that the ledger is about to supersede. The other roles
// ask a controller, and only to leave a history or a generation.
func (n *Node) isSettingsSource(role config.Role, historyID, generation uint64) bool {
	switch {
	case role == config.RoleLedger:
		return true
	case n.role == config.RoleLedger || n.role != config.RoleEdge && role != config.RoleController:
		return false
	case n.isOtherHistory(historyID):
		return n.now-n.startedAt >= ledgerTimeout && n.isOutvotedBy(historyID)
	case n.role != config.RoleEdge:
		return n.links.SettingsVersion != 0 && generation > n.links.Generation
	default:
		return role != config.RoleEdge || !n.hasReachedLedger && n.now-n.startedAt >= ledgerTimeout
	}
}

// noteSettings selects sender for the next poll if it has settings that the node should take.
func (n *Node) noteSettings(sender *topology.Node, envelope link.Envelope) {
	header := envelope.Header
	n.hasReachedLedger = n.hasReachedLedger || sender.Role == config.RoleLedger && envelope.Payload != nil
	n.noteWitness(sender.Role, header)
	// A ledger supersedes another history with a higher version.
	isCandidate := header.GetSettingsVersion() > n.receivedVersion || n.isForeign(header) && sender.Role != config.RoleLedger
	if isCandidate && n.isSettingsSource(sender.Role, header.HistoryId, header.Generation) {
		n.newerPeer = topology.NodeID(sender.Name)
	}
}

func (n *Node) pollSettings() {
	ledgers := n.settings.Topology.ListNodes(config.RoleLedger)
	n.pollCount++
	request := &message.SettingsRequest{Version: n.getConfirmedVersion()}
	target := ledgers[n.pollCount%uint64(len(ledgers))]
	if target != n.self {
		n.Send(target, request)
	}
	if n.newerPeer != "" && n.newerPeer != target {
		if n.isForeign(n.links.FindRecentHeader(n.now, n.newerPeer)) {
			// The versions of two histories are unrelated.
			request = &message.SettingsRequest{}
		}
		n.Send(n.newerPeer, request)
	}
	n.newerPeer = ""
}

// answerSettingsRequest lets a ledger answer from its log, once its peers have confirmed that log and it has caught up.
func (n *Node) answerSettingsRequest(from topology.NodeID, request *message.SettingsRequest) {
	switch {
	case n.setAside != nil && request.UnconfirmedDigest == n.setAside.GetDigest():
		n.Send(from, n.setAside.GetMessage())
	case n.getConfirmedVersion() <= request.Version:
	case n.ledger == nil || request.IsRecovery:
		n.Send(from, n.settings.GetMessage())
	case !n.isRecovering() && n.ledger.GetHistory().GetCurrentMessage().GetVersion() >= n.settings.Version:
		n.ledger.Receive(n.now, from, request)
	}
}

func (n *Node) receiveSettings(senderRole config.Role, received *message.Settings) {
	historyID := received.GetRevision().GetHistoryId()
	if !n.isSettingsSource(senderRole, historyID, received.GetGeneration().GetNumber()) {
		return
	}
	if senderRole != config.RoleLedger && n.isOtherHistory(historyID) {
		n.receivedVersion = 0
		n.replaceSettings(received)
		return
	}
	// A peer sends only confirmed settings, but may lag.
	if senderRole == config.RoleLedger || received.GetVersion() > n.settings.Version {
		n.confirmSettings(received)
	}
	n.installSettings(received)
}

// installLoggedSettings gives a ledger the settings in its own log. A log that may be foreign must have recovered first.
func (n *Node) installLoggedSettings() {
	if n.ledger != nil && (n.unstoredIdentity == nil || !n.isRecovering()) {
		n.receiveSettings(config.RoleLedger, n.ledger.GetHistory().GetCurrentMessage())
	}
}

// reconcileSettings gives the ledger's leader and every node the same settings. The leader also sends them to each
// unreachable node, which may know only the ledgers' former addresses. After a restore the other replicas do so too, because
// that node may not know the leader's name, and a recovery may be waiting for it.
func (n *Node) reconcileSettings() {
	if n.ledger == nil {
		return
	}
	n.ledger.ReconcileSettings(n.now, n.statuses)
	isSender := n.status.GetLedger().GetLeading() || n.ledger.GetHalt().GetSettings() != nil
	if !isSender || n.ledger.GetHistory().GetCurrent() == nil {
		return
	}
	for _, configured := range n.settings.Topology.Deployment.Nodes {
		if id := topology.NodeID(configured.Name); !configured.IsPool && n.now-clock.Millis(n.statuses[id].GetCreatedAtMs()) > nodestatus.MaxAge {
			n.links.SendWithoutHandshake(n.now, id, n.ledger.GetHistory().GetCurrentMessage())
		}
	}
}
