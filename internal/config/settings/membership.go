package settings

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// The deployment says where replicas should be. A Raft group follows it later, and needs its old voters until then. So a
// removed controller or ledger stays in the settings as a departing node, until a version of steer's own drops it.

// maxRemovedLedgerCount bounds the names of removed ledgers that a version keeps.
const maxRemovedLedgerCount = 1024

// Group is a Raft group.
type Group struct {
	Role config.Role
	// ID is a shard's, or 0 for the ledger.
	ID     uint32
	Voters []topology.NodeID
}

func (g Group) String() string {
	if g.Role == config.RoleLedger {
		return "the ledger"
	}
	return fmt.Sprintf("shard %d", g.ID)
}

// ListGroups returns all Raft groups, with their desired voters.
func (s *Settings) ListGroups() (groups []Group) {
	for id, shard := range s.Topology.Shards {
		groups = append(groups, Group{config.RoleController, uint32(id), shard.Replicas})
	}
	return append(groups, Group{config.RoleLedger, 0, s.Topology.ListNodes(config.RoleLedger)})
}

// ListDepartingNodes returns the removed controllers and ledgers that may still be members of a group.
func (s *Settings) ListDepartingNodes() (nodes []config.Node) {
	for _, node := range s.encoded.GetDepartingNodes() {
		nodes = append(nodes, config.Node{Name: node.Name, Role: config.Role(node.Role), Address: node.Address, AdminAddress: node.AdminAddress})
	}
	return nodes
}

// FindReplicaNode returns the controller or ledger named id, which may be departing, or nil.
func (s *Settings) FindReplicaNode(id topology.NodeID) *topology.Node {
	if node := s.Topology.WithOutsiders(s.ListDepartingNodes()).FindPeer(id); node != nil && isReplicated(node.Role) {
		return node
	}
	return nil
}

// IsRemovedLedger reports whether a ledger named name has left the deployment, and has not been added again.
func (s *Settings) IsRemovedLedger(name string) bool {
	return slices.Contains(s.encoded.GetRemovedLedgers(), name)
}

// listRemovedLedgers returns those of the base and the ones whose removal the draft completes, less the draft's ledgers.
func (d *Draft) listRemovedLedgers() []string {
	names := slices.Clone(d.base.encoded.GetRemovedLedgers())
	for _, node := range slices.Concat(d.base.ListDepartingNodes(), d.base.Topology.Deployment.Nodes) {
		if node.Role == config.RoleLedger && slices.Contains(d.departedNames, node.Name) {
			names = append(names, node.Name)
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(d.Deployment.Nodes, func(node config.Node) bool { return node.Name == name && node.Role == config.RoleLedger })
	})
	return names[max(0, len(names)-maxRemovedLedgerCount):]
}

// ListPossibleVoters returns, by shard, the controllers on which s has placed it, or an earlier version whose moves are not complete.
func (s *Settings) ListPossibleVoters() [][]topology.NodeID {
	voters := make([][]topology.NodeID, len(s.Topology.Shards))
	for id, shard := range s.Topology.Shards {
		voters[id] = slices.Clone(shard.Replicas)
	}
	for _, hosts := range s.encoded.GetFormerHosts() {
		for _, name := range hosts.Names {
			if int(hosts.Shard) < len(voters) {
				voters[hosts.Shard] = append(voters[hosts.Shard], topology.NodeID(name))
			}
		}
	}
	return voters
}

// listFormerHosts returns the possible voters of the base that the placement of next lacks. It follows addDepartingNodes.
func (d *Draft) listFormerHosts(next *topology.Topology) (former []*message.FormerHosts) {
	if d.completesMoves {
		return nil
	}
	for id, voters := range d.base.ListPossibleVoters() {
		hosts := &message.FormerHosts{Shard: uint32(id)}
		for _, voter := range voters {
			isDeparting := slices.ContainsFunc(d.next.DepartingNodes, func(node *message.DepartingNode) bool { return node.Name == string(voter) })
			if !slices.Contains(next.Shards[id].Replicas, voter) && (isDeparting || next.FindNode(voter) != nil) {
				hosts.Names = append(hosts.Names, string(voter))
			}
		}
		if len(hosts.Names) > 0 {
			hosts.KeptNames = d.base.listKeptHosts(hosts.Shard, next.Shards[id].Replicas)
			former = append(former, hosts)
		}
	}
	return former
}

// listKeptHosts returns FormerHosts.KeptNames for the version after s, which places shard on next.
func (s *Settings) listKeptHosts(shard uint32, next []topology.NodeID) (kept []string) {
	previous := s.Topology.Shards[shard].Replicas
	former := s.encoded.GetFormerHosts()
	index := slices.IndexFunc(former, func(hosts *message.FormerHosts) bool { return hosts.Shard == shard })
	for _, id := range previous {
		if slices.Contains(next, id) && (index < 0 || slices.Contains(former[index].KeptNames, string(id))) {
			kept = append(kept, string(id))
		}
	}
	if 2*len(kept) <= max(len(previous), len(next)) {
		return nil
	}
	return kept
}

// ListStableShards returns the shards with former hosts of which a majority has never moved.
func (s *Settings) ListStableShards() (shards []uint32) {
	for _, hosts := range s.encoded.GetFormerHosts() {
		if len(hosts.KeptNames) > 0 {
			shards = append(shards, hosts.Shard)
		}
	}
	return shards
}

func isReplicated(role config.Role) bool {
	return role == config.RoleController || role == config.RoleLedger
}

// addDepartingNodes lists the replicated nodes of the base, departing or not, that the draft lacks.
func (d *Draft) addDepartingNodes() error {
	d.next.DepartingNodes = nil
	for _, node := range slices.Concat(d.base.ListDepartingNodes(), d.base.Topology.Deployment.Nodes) {
		switch index := slices.IndexFunc(d.Deployment.Nodes, func(other config.Node) bool { return other.Name == node.Name }); {
		case !isReplicated(node.Role) || slices.Contains(d.departedNames, node.Name):
		case index < 0:
			d.next.DepartingNodes = append(d.next.DepartingNodes,
				&message.DepartingNode{Name: node.Name, Role: string(node.Role), Address: node.Address, AdminAddress: node.AdminAddress})
		case d.Deployment.Nodes[index].Role != node.Role:
			return fmt.Errorf("%s cannot change its role while its removal as a %s is pending", node.Name, node.Role)
		}
	}
	return nil
}

// BuildCompletedRemoval returns the version that follows s, and no longer has the departing nodes of names. With completesMoves,
// it has no former hosts either.
func (s *Settings) BuildCompletedRemoval(names []string, completesMoves bool, now clock.Millis) (*message.Settings, error) {
	draft, err := NewDraft(s, now, systemAuthor, "the Raft groups have committed a removal")
	if err != nil {
		return nil, err
	}
	draft.departedNames = names
	draft.completesMoves = completesMoves
	draft.next.Revision = s.GetRevision()
	draft.next.EquivalentVersion = cmp.Or(s.encoded.GetEquivalentVersion(), s.Version)
	for _, name := range names {
		draft.next.Changes = append(draft.next.Changes, "removal of "+name+" completed")
	}
	if completesMoves {
		draft.next.Changes = append(draft.next.Changes, "moves of shards completed")
	}
	encoded, _, err := draft.Build()
	return encoded, err
}

// IsEquivalentTo reports whether s is version, or follows it only by completed removals.
func (s *Settings) IsEquivalentTo(version uint64) bool {
	return cmp.Or(s.encoded.GetEquivalentVersion(), s.Version) <= version && version <= s.Version
}

// RequireQuorums returns an error if next removes a voter of one of groups, and keeps no majority of them.
func (s *Settings) RequireQuorums(next *Settings, groups []Group) error {
	for _, group := range groups {
		remaining := slices.DeleteFunc(slices.Clone(group.Voters), func(id topology.NodeID) bool { return next.Topology.FindNode(id) == nil })
		isRemoved := func(id topology.NodeID) bool {
			return s.Topology.FindNode(id) != nil && !slices.Contains(remaining, id)
		}
		if 2*len(remaining) <= len(group.Voters) && slices.ContainsFunc(group.Voters, isRemoved) {
			return fmt.Errorf("the change keeps %d of the %d replicas of %s %v, which is no majority; "+
				"add or replace nodes one at a time, and wait until each removal is complete", len(remaining), len(group.Voters), group, group.Voters)
		}
	}
	return nil
}
