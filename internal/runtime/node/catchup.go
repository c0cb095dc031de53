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

// isSettingsSource reports whether the node takes settings from a peer of role. Edges do not pass a version among
// themselves while a ledger answers, which limits the spread of one that the ledger is about to supersede.
func (n *Node) isSettingsSource(role config.Role) bool {
	if role == config.RoleEdge && (n.hasReachedLedger || n.now-n.startedAt < ledgerTimeout) {
		return false
	}
	return role == config.RoleLedger || n.role == config.RoleEdge
}

// compareSettings notes the settings version of sender, and reports whether the core may receive the payload. An edge
// takes no admission tokens from a pop-agent that may know of an override that the edge lacks.
func (n *Node) compareSettings(sender *topology.Node, envelope link.Envelope) (isUsable bool) {
	n.hasReachedLedger = n.hasReachedLedger || sender.Role == config.RoleLedger && envelope.Payload != nil
	if !n.isSettingsSource(sender.Role) {
		return true
	}
	version := envelope.Header.GetSettingsVersion()
	if version > n.receivedVersion {
		n.newerPeer = topology.NodeID(sender.Name)
	}
	_, isGrant := envelope.Payload.(*message.TokenGrants)
	return !isGrant || version <= min(n.receivedVersion, n.settings.Version) && !n.hasForeignSettings(envelope.Header)
}

// hasForeignSettings reports whether the node's settings were made before those in header, although their version is no
// lower. They are then of another history, which the ledger will supersede.
func (n *Node) hasForeignSettings(header *message.LinkHeader) bool {
	version := header.GetSettingsVersion()
	return version != 0 && version <= n.settings.Version && header.GetSettingsChangedAtMs() > n.settings.GetMessage().GetChangedAtMs()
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
		n.Send(n.newerPeer, request)
	}
	n.newerPeer = ""
}

// answerSettingsRequest lets a ledger answer from its log, once its peers have confirmed that log and it has caught up.
func (n *Node) answerSettingsRequest(from topology.NodeID, request *message.SettingsRequest) {
	if n.getConfirmedVersion() <= request.Version {
		return
	}
	if n.ledger == nil || request.IsRecovery {
		n.Send(from, n.settings.GetMessage())
	} else if !n.isRecovering() && n.ledger.GetHistory().GetCurrentMessage().GetVersion() >= n.settings.Version {
		n.ledger.Receive(n.now, from, request)
	}
}

func (n *Node) receiveSettings(senderRole config.Role, received *message.Settings) {
	if !n.isSettingsSource(senderRole) {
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
// unreachable node, which may know only the ledgers' former addresses. After a restore the followers do so too, because
// that node may not know the leader's name.
func (n *Node) reconcileSettings() {
	if n.ledger == nil {
		return
	}
	n.ledger.ReconcileSettings(n.now, n.statuses)
	isSender := n.status.GetLedger().GetLeading() || n.ledger.GetHalt().GetSettings() != nil && !n.isRecovering()
	if !isSender || n.ledger.GetHistory().GetCurrent() == nil {
		return
	}
	for _, configured := range n.settings.Topology.Deployment.Nodes {
		if id := topology.NodeID(configured.Name); !configured.IsPool && n.now-clock.Millis(n.statuses[id].GetCreatedAtMs()) > nodestatus.MaxAge {
			n.links.SendWithoutHandshake(n.now, id, n.ledger.GetHistory().GetCurrentMessage())
		}
	}
}
