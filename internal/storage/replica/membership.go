package replica

import (
	"hash/fnv"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// reconfigurationDelay gives a new leader time to receive the newest placement before it acts on its own.
const reconfigurationDelay = 2 * clock.Second

// computeRaftID derives an odd ID that is below the library's reserved ones.
func computeRaftID(name topology.NodeID) uint64 {
	digest := fnv.New64a()
	digest.Write([]byte(name))
	return digest.Sum64()>>1 | 1
}

func convertNames(names []string) []topology.NodeID {
	converted := make([]topology.NodeID, len(names))
	for index, name := range names {
		converted[index] = topology.NodeID(name)
	}
	return converted
}

func listMembers(membership *message.Membership) []topology.NodeID {
	return convertNames(slices.Concat(membership.GetVoters(), membership.GetLearners()))
}

func buildMembership(voters []topology.NodeID) *message.Membership {
	membership := &message.Membership{}
	for _, voter := range voters {
		membership.Voters = insertName(membership.Voters, voter)
	}
	return membership
}

func insertName(sorted []string, name topology.NodeID) []string {
	index, _ := slices.BinarySearch(sorted, string(name))
	return slices.Insert(slices.Clone(sorted), index, string(name))
}

func removeName(names []string, name topology.NodeID) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other == string(name) })
}

func buildConfState(membership *message.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, name := range convertNames(membership.GetVoters()) {
		state.Voters = append(state.Voters, computeRaftID(name))
	}
	for _, name := range convertNames(membership.GetLearners()) {
		state.Learners = append(state.Learners, computeRaftID(name))
	}
	return raftpb.EnsureConfState(state)
}

func isMembershipEntry(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

// decodeMembershipEntry returns an entry's change, and the membership that results from it.
func decodeMembershipEntry(entry *raftpb.Entry) (*raftpb.ConfChange, *message.Membership) {
	change := decode(entry.Data, &raftpb.ConfChange{})
	return change, decode(change.Context, &message.Membership{})
}

func (g *group) applyMembershipEntry(entry *raftpb.Entry) {
	var change *raftpb.ConfChange
	change, g.membership = decodeMembershipEntry(entry)
	// The commit index is synced too, so that a restart does not wait for members that are gone.
	g.log.dirty = true
	g.registerMembers()
	g.raft.ApplyConfChange(change)
	g.logger.Info("changed membership", "voters", g.membership.Voters, "learners", g.membership.Learners)
}

// reconcileMembership takes the leader's next step toward the desired members, and reports whether there is one. A new
// member is a learner until it has caught up, and a voter leaves only after its successor votes.
func (g *group) reconcileMembership() bool {
	desired := g.getDesiredMembers()
	current := g.membership
	if len(desired) == 0 || g.host.uptime < g.election.leadingSince+reconfigurationDelay ||
		g.appliedTerm != g.log.term || len(g.log.listPendingMemberships()) > 0 {
		return true
	}
	if len(current.PreviousVoters) > 0 {
		return g.proposeMembership(raftpb.ConfChangeUpdateNode, g.host.env.Self, current.Voters, current.Learners)
	}
	if len(current.Voters) > len(desired) && g.removeSurplusVoter() {
		return true
	}
	for _, learner := range convertNames(current.Learners) {
		if !slices.Contains(desired, learner) {
			return g.proposeMembership(raftpb.ConfChangeRemoveNode, learner, current.Voters, removeName(current.Learners, learner))
		}
		if g.isCaughtUp(learner) {
			return g.proposeMembership(raftpb.ConfChangeAddNode, learner, insertName(current.Voters, learner),
				removeName(current.Learners, learner))
		}
	}
	for _, name := range desired {
		if !slices.Contains(current.Voters, string(name)) && !slices.Contains(current.Learners, string(name)) {
			// An unconfirmed placement may name a host that no recovery waits for.
			return len(g.host.listAwaitedWitnesses(true)) == 0 &&
				g.proposeMembership(raftpb.ConfChangeAddLearnerNode, name, current.Voters, insertName(current.Learners, name))
		}
	}
	return false
}

// removeSurplusVoter removes a voter that is not desired, an unresponsive one first, if a responsive quorum remains.
// If only the leader is left to remove, it transfers its leadership.
func (g *group) removeSurplusVoter() bool {
	voters := convertNames(g.membership.Voters)
	var surplus topology.NodeID
	for _, voter := range g.selectOthers(voters) {
		if !slices.Contains(g.getDesiredMembers(), voter) && (surplus == "" || !g.isResponsive(voter)) {
			surplus = voter
		}
	}
	if surplus == "" {
		g.transferToBestMember()
		return false
	}
	remaining := removeName(g.membership.Voters, surplus)
	responsive := slices.DeleteFunc(convertNames(remaining), func(name topology.NodeID) bool { return !g.isResponsive(name) })
	return len(responsive) >= computeQuorum(len(remaining)) &&
		g.proposeMembership(raftpb.ConfChangeRemoveNode, surplus, remaining, g.membership.Learners)
}

func computeQuorum(voterCount int) int { return voterCount/2 + 1 }

// proposeMembership reports whether Raft accepted the change of subject, which results in voters and learners.
func (g *group) proposeMembership(changeType raftpb.ConfChangeType, subject topology.NodeID, voters, learners []string) bool {
	next := &message.Membership{Voters: voters, Learners: learners}
	if !slices.Equal(voters, g.membership.Voters) {
		next.PreviousVoters = g.membership.Voters
	}
	err := g.raft.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(computeRaftID(subject)), Context: message.Encode(next)})
	g.processReady("", 0)
	return err == nil
}
