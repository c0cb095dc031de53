package node

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// findLedGroup returns the newest leader's report on group, among those made under minVersion or later settings, or nil.
func (n *Node) findLedGroup(group settings.Group, minVersion uint64) (newest *message.LedGroup) {
	for _, id := range n.settings.Topology.ListNodes(group.Role) {
		reported := n.statuses[id]
		if n.now-clock.Millis(reported.GetCreatedAtMs()) > nodestatus.MaxAge || reported.GetSettingsVersion() < minVersion {
			continue
		}
		for _, led := range reported.GetLedGroups() {
			if led.Group == group.ID && led.Term > newest.GetTerm() {
				newest = led
			}
		}
	}
	return newest
}

// ListCommittedGroups returns, on a ledger, all Raft groups with their committed voters. A group whose leader has not
// reported has its desired ones.
func (n *Node) ListCommittedGroups() []settings.Group {
	groups := n.settings.ListGroups()
	for index, group := range groups {
		if led := n.findLedGroup(group, 0); led != nil {
			groups[index].Voters = nil
			for _, name := range led.Voters {
				groups[index].Voters = append(groups[index].Voters, topology.NodeID(name))
			}
		}
	}
	return groups
}

// hasCompletedMoves reports whether the settings list former hosts, and none of those can be a voter again. That needs the present
// settings on each voter, since a leader with an earlier placement would move its shard back.
func (n *Node) hasCompletedMoves() bool {
	formerHosts := n.settings.GetMessage().GetFormerHosts()
	if len(formerHosts) == 0 {
		return false
	}
	groups := n.settings.ListGroups()
	isOutdated := func(id topology.NodeID) bool { return n.statuses[id].GetSettingsDigest() != n.settings.GetDigest() }
	return !slices.ContainsFunc(formerHosts, func(hosts *message.FormerHosts) bool {
		group := groups[hosts.Shard]
		isUnplaced := func(name string) bool { return !slices.Contains(group.Voters, topology.NodeID(name)) }
		led := n.findLedGroup(group, n.settings.Version)
		return led == nil || slices.ContainsFunc(slices.Concat(led.Voters, led.OtherMembers), isUnplaced) || slices.ContainsFunc(group.Voters, isOutdated)
	})
}

// SetCopiedRecordsVersion tells a ledger's node that it has all minutes and incidents of the other ledgers of that settings
// version, or of none for 0. After the first call, no ledger's removal is complete until that is the present version.
func (n *Node) SetCopiedRecordsVersion(version uint64) { n.copiedRecordsVersion = &version }

// isLedgerCopyingRecords reports whether a running ledger may still need the records of a departing one.
func (n *Node) isLedgerCopyingRecords() bool {
	return slices.ContainsFunc(n.settings.Topology.ListNodes(config.RoleLedger), func(id topology.NodeID) bool {
		return n.statuses[id].GetLacksRecords() && n.now-clock.Millis(n.statuses[id].CreatedAtMs) <= nodestatus.MaxAge
	})
}

// completeRemovals lets the ledger's leader drop the former hosts, and revoke the departing nodes, that no group has as a member.
// Only the report of a leader that knows of the removal counts, since another could still add the node.
func (n *Node) completeRemovals() {
	if !n.status.GetLedger().GetLeading() || n.ledger.GetHalt() != nil || n.ledger.GetHistory().GetCurrentMessage().GetVersion() != n.settings.Version {
		return
	}
	var departed []string
	for _, node := range n.settings.ListDepartingNodes() {
		mayHaveNode := func(group settings.Group) bool {
			led := n.findLedGroup(group, n.settings.Version)
			return group.Role == node.Role && (led == nil || slices.Contains(led.Voters, node.Name) || slices.Contains(led.OtherMembers, node.Name))
		}
		if !slices.ContainsFunc(n.settings.ListGroups(), mayHaveNode) && (node.Role != config.RoleLedger || !n.isLedgerCopyingRecords()) {
			departed = append(departed, node.Name)
		}
	}
	completesMoves := n.hasCompletedMoves()
	if len(departed) == 0 && !completesMoves {
		return
	}
	next, err := n.settings.BuildCompletedRemoval(departed, completesMoves, n.now)
	if err == nil {
		err = n.ledger.ProposeSettings(n.now, next)
	}
	if err != nil {
		n.logger.Warn("completed removal not proposed", "nodes", departed, "error", err)
	}
}
