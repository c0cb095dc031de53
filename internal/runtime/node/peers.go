package node

import (
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/vfs"
)

// peerSet is whom a node talks to. Besides the nodes of its settings, there are three kinds of outsiders:
//
//   - A departing controller or ledger replicates with the nodes of its role, and asks the ledgers for the settings.
//   - The ledgers of the deployment file may send settings from ledgerTimeout after the start, until a majority of the
//     stored settings' ledgers has shown the same version. All of those may have been replaced while the node was down.
//     A recovering ledger also waits for them, and copies their log, since they may have become voters meanwhile.
//     A ledger that the settings know as removed is no outsider, unless a settingsQuery finds it in later ones.
//   - A ledger of any name may send the settings of a later generation that the certificate authority has signed.
type peerSet struct {
	peers *topology.Topology
	// fileLedgers is nil once the settings are known to be current. They are outsiders while isDiscovering is set.
	fileLedgers   []config.Node
	isDiscovering bool
	// ledgerVersions holds the settings version in each ledger's last header, or 0 if that names another history.
	ledgerVersions map[topology.NodeID]uint64
	// query is set on a ledger while fileLedgers is.
	query *settingsQuery
}

// FindSelf returns the node of deployment that is named self, or the pool of which self is a member. A controller or ledger that the file has dropped is taken from
// the settings in dataDirectory, because its groups need it until its removal is complete.
func FindSelf(deployment *config.Deployment, self topology.NodeID, fileSystem vfs.FS, dataDirectory string) (config.Node, bool) {
	if index := slices.IndexFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == string(self.GetEntry()) }); index >= 0 {
		return deployment.Nodes[index], true
	}
	if stored, err := datadir.ReadSettings(fileSystem, dataDirectory); err == nil {
		if node := stored.FindReplicaNode(self); node != nil {
			return node.Node, true
		}
	}
	return config.Node{}, false
}

// GetPeers returns the topology whose FindPeer finds the nodes that may connect. The result changes only with them.
func (n *Node) GetPeers() *topology.Topology { return n.peers }

func selectLedgers(nodes []config.Node) []config.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node config.Node) bool { return node.Role != config.RoleLedger })
}

func (n *Node) initializePeers(file *config.Deployment) {
	n.fileLedgers = selectLedgers(file.Nodes)
	for _, ledger := range n.fileLedgers {
		if n.settings.IsRemovedLedger(ledger.Name) {
			n.logger.Warn("the deployment file lists a removed ledger, whose settings are ignored", "ledger", ledger.Name)
		}
	}
	n.ledgerVersions = map[topology.NodeID]uint64{}
	if n.ledger != nil {
		n.query = &settingsQuery{}
		n.replicas.SetWitnessCheck(n.listAwaitedByLedger)
	} else if n.replicas != nil {
		n.replicas.SetWitnessCheck(n.listAwaitedByController)
	}
	n.updatePeers()
}

// listPossibleLedgers returns the ledgers that may have been added since the node's settings.
func (n *Node) listPossibleLedgers() []config.Node {
	ledgers := slices.DeleteFunc(slices.Clone(n.fileLedgers), func(node config.Node) bool { return n.settings.IsRemovedLedger(node.Name) })
	if n.query != nil {
		return slices.Concat(n.query.ledgers, ledgers)
	}
	return ledgers
}

func (n *Node) updatePeers() {
	outsiders := slices.DeleteFunc(n.settings.ListDepartingNodes(), func(node config.Node) bool {
		return n.role != node.Role && n.role != config.RoleLedger
	})
	possibleLedgers := n.listPossibleLedgers()
	if n.isDiscovering {
		outsiders = append(outsiders, possibleLedgers...)
	}
	n.peers = n.settings.Topology.WithOutsiders(outsiders)
	if n.replicas == nil {
		return
	}
	roleNodes := slices.Clone(n.settings.Topology.ListNodes(n.role))
	for _, node := range slices.Concat(n.settings.ListDepartingNodes(), possibleLedgers) {
		if node.Role == n.role {
			roleNodes = append(roleNodes, topology.NodeID(node.Name))
		}
	}
	n.replicas.SetRoleNodes(roleNodes)
	if n.role == config.RoleController && n.fileLedgers == nil {
		n.replicas.SetPossibleVoters(n.settings.ListPossibleVoters())
		n.replicas.SetStableGroups(n.settings.ListStableShards())
	}
}

// updateDiscovery starts and ends the use of the file's ledgers.
func (n *Node) updateDiscovery() {
	if n.fileLedgers == nil {
		return
	}
	ledgers := n.settings.Topology.ListNodes(config.RoleLedger)
	agreeingCount := sliceutil.CountMatches(ledgers, func(id topology.NodeID) bool {
		return id == n.self || n.ledgerVersions[id] == n.settings.Version
	})
	if n.settings.Version != 0 && 2*agreeingCount > len(ledgers) && (n.ledger == nil || !n.isRecovering()) {
		n.fileLedgers, n.query = nil, nil
	}
	if isDiscovering := n.fileLedgers != nil && n.now-n.startedAt >= ledgerTimeout; isDiscovering != n.isDiscovering || n.fileLedgers == nil {
		n.isDiscovering = isDiscovering
		n.updatePeers()
	}
}

func (n *Node) areSettingsConfirmed() bool { return n.ledgerVersions != nil && n.fileLedgers == nil }

// requestLedgerVersions asks for the headers that a controller's recoveries and moves, and a pop-agent's roles, wait for. An
// idle link carries one only every 10 s.
func (n *Node) requestLedgerVersions() {
	if n.role != config.RoleController && n.role != config.RolePopAgent || n.fileLedgers == nil {
		return
	}
	for _, id := range n.settings.Topology.ListNodes(config.RoleLedger) {
		// The link's own handshake fetches the first header.
		if version, hasHeader := n.ledgerVersions[id]; hasHeader && version != n.settings.Version {
			n.links.RequestClock(n.now, id)
		}
	}
}

// authorizeSender returns the node named from, or nil if it may not send envelope.
func (n *Node) authorizeSender(from topology.NodeID, envelope link.Envelope) *topology.Node {
	if sender := n.settings.Topology.FindNode(from); sender != nil {
		if n.fileLedgers != nil && sender.Role == config.RoleLedger {
			n.ledgerVersions[from] = envelope.Header.GetSettingsVersion()
			if n.isForeign(envelope.Header) {
				n.ledgerVersions[from] = 0
			}
		}
		return sender
	}
	isAuthorized := false
	isFileLedger := n.isDiscovering && slices.ContainsFunc(n.listPossibleLedgers(), func(node config.Node) bool { return node.Name == string(from) })
	switch payload := envelope.Payload.(type) {
	case nil, *message.ReplicaBatch, *message.SettingsRequest:
		isAuthorized = n.settings.FindReplicaNode(from) != nil || isFileLedger && n.ledger != nil
	case *message.Settings:
		if n.settings.IsSupersededBy(payload, string(from), n.verifySignature) {
			return &topology.Node{Node: config.Node{Name: string(from), Role: config.RoleLedger}}
		}
		isAuthorized = isFileLedger
	}
	if !isAuthorized {
		return nil
	}
	return n.peers.FindPeer(from)
}
