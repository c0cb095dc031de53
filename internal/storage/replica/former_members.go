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

// SetAwaitedLedgers lists the ledgers until their majority has confirmed the settings, which may otherwise lack any number of voters.
func (h *Host) SetAwaitedLedgers(names []topology.NodeID) { h.awaitedLedgers = names }

// SetPossibleVoters lists, by group, every node of any placement that the group has had. nil means that they are unknown.
func (h *Host) SetPossibleVoters(names [][]topology.NodeID) { h.possibleVoters = names }

// listPossibleSuccessors returns the nodes to ask whether the group has left the voters of this replica's log, or nil
// unless the recovery depends on that.
func (g *group) listPossibleSuccessors() []topology.NodeID {
	isRecovering := func(voter topology.NodeID) bool {
		answer := cmp.Or(g.recovery.answers[voter], g.recovery.previousAnswers[voter])
		return answer != nil && !answer.Recovered
	}
	// The operator chose the voters of a restored log.
	if g.recovery.restoredAt != 0 || !slices.ContainsFunc(slices.Concat(g.listVoterSets()...), isRecovering) {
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

// listAwaitedLedgers returns the value of SetAwaitedLedgers if the recovery depends on listPossibleSuccessors.
func (g *group) listAwaitedLedgers() []topology.NodeID {
	if len(g.listPossibleSuccessors()) == 0 {
		return nil
	}
	return g.host.awaitedLedgers
}

// hasReachedSuccessors reports whether every possible voter has answered. A node that the operator has removed counts like any
// other, because it votes until the group has committed its removal. Fewer than a quorum of voterCount may have another history,
// or have left a group that has no entry, and so could not commit that.
func (g *group) hasReachedSuccessors(voterCount int) bool {
	awaited := g.listAwaitedSuccessors()
	isRequired := func(name topology.NodeID) bool {
		return g.recovery.conflicts[name] == nil && (g.log.getLastIndex() > 0 || slices.Contains(g.host.listHosts(), name))
	}
	return len(g.listAwaitedLedgers()) == 0 && len(awaited) < computeQuorum(voterCount) && !slices.ContainsFunc(awaited, isRequired)
}
