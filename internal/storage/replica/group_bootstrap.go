package replica

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// A group that SetGroups lists for the first time may be new, or the host may have started from an outdated placement.
// So each host that sees it appear only proposes its initial state, and recovery decides: a log that exists anywhere
// wins, and otherwise one proposal does. Non-members propose too, because members that start after the change cannot
// tell a new group from a lost disk.

func (l *raftLog) proposeBootstrap(members []topology.NodeID) {
	l.initialize(members)
	l.bootstrapping = true
}

// compareBootstrapVoters makes all bootstrapping replicas of a group agree on the members that sort first.
func compareBootstrapVoters(a, b *message.RecoveryAnswer) int {
	if !a.State.Bootstrapping {
		return 0
	}
	return slices.Compare(getInitialVoters(b), getInitialVoters(a))
}

// canBootstrap reports whether every host has answered, and none has the group with other members.
func (g *group) canBootstrap() bool {
	return !g.isNonMember() && !slices.ContainsFunc(g.selectOthers(g.host.listHosts()), func(name topology.NodeID) bool {
		voters := getInitialVoters(g.recovery.answers[name])
		return !g.recovery.hasAnswer(name) || (voters != nil && !slices.Equal(voters, g.membership.Voters))
	})
}

// withdrawBootstrap drops a non-member's proposal if answer shows that the group exists, and reports whether it did.
func (g *group) withdrawBootstrap(answer *message.RecoveryAnswer) bool {
	if !g.log.bootstrapping || !g.isNonMember() || answer.State.Bootstrapping || getInitialVoters(answer) == nil {
		return false
	}
	g.discardLog()
	return true
}

// selectAwaitedVoters returns the voters that must answer a recovery. That is all of them, unless no answer has shown an
// entry: such a group cannot commit the removal of a dead voter, so it starts without those that no longer host any
// group, if the others are a quorum.
func (g *group) selectAwaitedVoters(voters []topology.NodeID) []topology.NodeID {
	if g.log.getLastIndex() > 0 {
		return voters
	}
	hosts := g.host.listHosts()
	remaining := slices.DeleteFunc(slices.Clone(voters), func(name topology.NodeID) bool { return !slices.Contains(hosts, name) })
	if len(remaining) < computeQuorum(len(voters)) {
		return voters
	}
	return remaining
}
