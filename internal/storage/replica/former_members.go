package replica

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
)

// The voters of an outdated log may all answer, and none know that the group has moved on: one missed its removal, and the
// others have lost their disks since. A quorum of the present voters has kept its disks, so one of them has answered once
// fewer than a quorum of all the role's nodes are silent. A recovery that counts a recovering voter waits for that.

// SetRoleNodes lists all nodes that may be members of a group, including those outside the placement.
func (h *Host) SetRoleNodes(names []topology.NodeID) { h.roleNodes = names }

// listPossibleSuccessors returns the nodes to ask whether the group has left the voters of this replica's log, or nil
// unless the recovery depends on that.
func (g *group) listPossibleSuccessors() []topology.NodeID {
	isRecovering := func(voter topology.NodeID) bool {
		answer := cmp.Or(g.recovery.answers[voter], g.recovery.previousAnswers[voter])
		return answer != nil && !answer.Recovered
	}
	// The operator chose the voters of a restored log.
	if g.log.getLastIndex() == 0 || g.recovery.restoredAt != 0 || !slices.ContainsFunc(slices.Concat(g.listVoterSets()...), isRecovering) {
		return nil
	}
	return g.selectOthers(g.host.roleNodes)
}

// hasReachedSuccessors reports whether the silent ones among listPossibleSuccessors are too few for a quorum of voterCount.
func (g *group) hasReachedSuccessors(voterCount int) bool {
	nodes := g.listPossibleSuccessors()
	return len(nodes)-sliceutil.CountMatches(nodes, g.recovery.hasAnswer) < computeQuorum(voterCount)
}
