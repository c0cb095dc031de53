package node

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
)

// A bootstrap starts a history, and each restore of the ledger a generation of it. A node belongs to those of its settings, and
// names them in every header. Money and decisions pass only within one generation, so the log that a restore has superseded
// spends nothing through a node that has the restored settings.

// witnessRefreshAge is the age of a member's last witness at which it asks all of them for a header.
const witnessRefreshAge = clock.Second

type generationState struct {
	verifySignature func(data, signature []byte) bool
	// generationChangedAt is 0 unless this process has had another generation.
	generationChangedAt clock.Millis
	// witnessedAt is when a node of ledger.MemberWitnessRoles last named the generation of this member of a pool.
	witnessedAt clock.Millis
}

// isOtherHistory is false while the node's own history is unknown.
func (n *Node) isOtherHistory(historyID uint64) bool {
	return n.links.SettingsVersion != 0 && historyID != n.links.HistoryID
}

// isForeign reports whether header, which may be nil, names another history than the node's.
func (n *Node) isForeign(header *message.LinkHeader) bool {
	return header.GetSettingsVersion() != 0 && n.isOtherHistory(header.HistoryId)
}

// isOtherGeneration is false if either node has no settings yet.
func (n *Node) isOtherGeneration(header *message.LinkHeader) bool {
	return n.isForeign(header) || header.GetSettingsVersion() != 0 && n.links.SettingsVersion != 0 && header.Generation != n.links.Generation
}

// isOutvotedBy reports whether most of the reachable nodes that have settings name historyID, and no ledger names the node's own
// history. The node itself counts if it has a disk.
func (n *Node) isOutvotedBy(historyID uint64) bool {
	margin := 0
	if !n.self.IsMember() {
		margin--
	}
	for _, node := range n.settings.Topology.Deployment.Nodes {
		switch header := n.links.FindRecentHeader(n.now, topology.NodeID(node.Name)); {
		case header.GetSettingsVersion() == 0:
		case header.HistoryId == historyID:
			margin++
		case node.Role == config.RoleLedger && !n.isForeign(header):
			return false
		default:
			margin--
		}
	}
	return margin > 0
}

// isFenced reports whether the core must not receive the payload of envelope, from a node of senderRole.
func (n *Node) isFenced(senderRole config.Role, envelope link.Envelope) bool {
	header := envelope.Header
	switch envelope.Payload.(type) {
	case *message.TokenRequests, *message.AgentHeartbeat:
		// These name a settings version, and the edge would refuse the tokens.
		return n.isForeign(header)
	case *message.TokenGrants:
		// The pop-agent may know of an override that the edge lacks.
		return header.GetSettingsVersion() > min(n.receivedVersion, n.settings.Version) || n.isForeign(header)
	case *message.Batch, *message.Credit:
		return n.isOtherGeneration(header) || n.self.IsMember() && n.now-n.witnessedAt > ledger.MemberWitnessTimeout
	case *message.EdgeHeartbeat, *message.CreditRequest, *message.SliceRequest, *message.SliceReply, *message.SpendBid, *message.SpendPrice:
		return n.isOtherGeneration(header)
	case *message.ReplicaBatch:
		// The ledgers' own logs decide their generation.
		return senderRole == config.RoleController && n.isOtherGeneration(header)
	default:
		return false
	}
}

func (n *Node) noteWitness(senderRole config.Role, header *message.LinkHeader) {
	if n.self.IsMember() && slices.Contains(ledger.MemberWitnessRoles, senderRole) &&
		header.GetSettingsVersion() != 0 && n.settings.Version != 0 && !n.isOtherGeneration(header) {
		n.witnessedAt = n.now
	}
}

func (n *Node) requestWitnesses() {
	if !n.self.IsMember() || n.now-max(n.witnessedAt, n.startedAt) < witnessRefreshAge {
		return
	}
	for _, role := range ledger.MemberWitnessRoles {
		for _, id := range n.settings.Topology.ListNodes(role) {
			n.links.RequestClock(n.now, id)
		}
	}
}

// fillGenerationStatus tells a restored ledger which members the node may have confirmed the previous generation to.
func (n *Node) fillGenerationStatus(result *message.NodeStatus) {
	result.Generation, result.GenerationChangedAtMs = n.settings.GetGeneration(), int64(n.generationChangedAt)
	if n.generationChangedAt != 0 && slices.Contains(ledger.MemberWitnessRoles, n.role) {
		result.MembersKnownFromMs = int64(max(n.startedAt, n.memberDeletedAt))
		for _, member := range n.listMembers() {
			result.Members = append(result.Members, string(member.ID))
		}
	}
}
