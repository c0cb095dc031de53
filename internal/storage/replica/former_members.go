package replica

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// The voters of an outdated log may all answer, and none know that the group has moved on: one missed the move, and the
// others have lost their disks since. A single node may then be the only one that knows of the move. So a recovery that
// counts a recovering voter waits for every possible voter.

// SetRoleNodes lists all nodes that may be members of a group, including those outside the placement.
func (h *Host) SetRoleNodes(names []topology.NodeID) { h.roleNodes = names }

// SetWitnessCheck installs listAwaited, which returns the nodes of other roles that have yet to confirm the host's settings. Until
// they have, those may lack any number of voters, so no group adds a member or counts a recovering voter.
func (h *Host) SetWitnessCheck(listAwaited func(hasEntries bool) []topology.NodeID) {
	h.listAwaitedWitnesses = listAwaited
}

// IsCheckingSuccessors reports whether a recovery with entries depends on SetWitnessCheck.
func (h *Host) IsCheckingSuccessors() bool {
	return slices.ContainsFunc(h.groups, func(g *group) bool { return g.recovery != nil && g.log.getLastIndex() > 0 && g.mayHaveSuccessors() })
}

// SetPossibleVoters lists, by group, every node of any placement that the group has had. nil means that they are unknown.
func (h *Host) SetPossibleVoters(names [][]topology.NodeID) { h.possibleVoters = names }

// SetStableGroups lists the groups whose placements all share a majority, so that their former hosts have never been a quorum.
func (h *Host) SetStableGroups(ids []uint32) { h.stableGroups = ids }

// mayHaveSuccessors reports whether the recovery depends on whether the group has left the voters of this replica's log.
func (g *group) mayHaveSuccessors() bool {
	isRecovering := func(voter topology.NodeID) bool {
		answer := cmp.Or(g.recovery.answers[voter], g.recovery.previousAnswers[voter])
		return answer != nil && !answer.Recovered
	}
	voters := slices.Concat(g.listVoterSets()...)
	// A sole voter counts only itself.
	countsRecoveringVoter := slices.ContainsFunc(voters, isRecovering) || len(voters) > 0 && len(g.selectOthers(voters)) == 0
	// The operator chose the voters of a restored log.
	return g.recovery.restoredAt == 0 && countsRecoveringVoter
}

// listPossibleSuccessors returns the nodes to ask for a later log, or nil unless mayHaveSuccessors.
func (g *group) listPossibleSuccessors() []topology.NodeID {
	if !g.mayHaveSuccessors() {
		return nil
	}
	return g.selectOthers(g.host.roleNodes)
}

// listAwaitedSuccessors returns those of listPossibleSuccessors that may be voters, and have not answered.
func (g *group) listAwaitedSuccessors() []topology.NodeID {
	return slices.DeleteFunc(g.listPossibleSuccessors(), func(name topology.NodeID) bool {
		isExcluded := int(g.id) < len(g.host.possibleVoters) && !slices.Contains(g.host.possibleVoters[g.id], name)
		return isExcluded || g.recovery.hasAnswer(name) || g.recovery.isOutdated[name]
	})
}

// listAwaitedWitnesses returns the result of SetWitnessCheck if the recovery depends on listPossibleSuccessors.
func (g *group) listAwaitedWitnesses() []topology.NodeID {
	if !g.mayHaveSuccessors() {
		return nil
	}
	return g.host.listAwaitedWitnesses(g.log.getLastIndex() > 0)
}

// hasReachedSuccessors reports whether every possible voter has answered. A node that the operator has removed counts like any
// other, because it votes until the group has committed its removal. Fewer than a quorum of voterCount may have another history,
// or have left a group that has no entry, and so could not commit that. Any number may have left such a group if it is stable.
func (g *group) hasReachedSuccessors(voterCount int) bool {
	awaited := g.listAwaitedSuccessors()
	hasLeftEmptyGroup := func(name topology.NodeID) bool {
		return g.log.getLastIndex() == 0 && !slices.Contains(g.host.listHosts(), name)
	}
	if slices.Contains(g.host.stableGroups, uint32(g.id)) {
		awaited = slices.DeleteFunc(awaited, hasLeftEmptyGroup)
	}
	isRequired := func(name topology.NodeID) bool { return g.recovery.conflicts[name] == nil && !hasLeftEmptyGroup(name) }
	return len(g.listAwaitedWitnesses()) == 0 && len(awaited) < computeQuorum(voterCount) && !slices.ContainsFunc(awaited, isRequired)
}
