package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// The library's election timer draws from crypto/rand, so only leaders are ticked, and followers use these timers.
const (
	heartbeatInterval clock.Millis = 100
	// leaderTimeout is the time without a message after which a follower grants pre-votes, and a leader considers a follower down.
	leaderTimeout clock.Millis = 300
	// electionTimeout is the time without a message after which the first successor campaigns. Each further one waits rankDelay more.
	electionTimeout clock.Millis = 400
	rankDelay       clock.Millis = 100
	// preVoteInterval is the shortest time between two unanswered pre-votes.
	preVoteInterval clock.Millis = 200
	// maxCandidacyBackoff is the largest multiple of electionTimeout that repeated candidacies wait for votes.
	maxCandidacyBackoff = 3
	// quorumCheckBeatCount is the number of heartbeats in which a leader must get responses from a quorum.
	quorumCheckBeatCount = 8

	// maxCaughtUpLag is the number of committed entries that a caught-up member may lack.
	maxCaughtUpLag = 4
)

// election is a replica's role and timers. Its times are uptimes.
type election struct {
	role   raft.StateType
	leader topology.NodeID
	// leaderExpiresAt is when a follower stops supporting its leader.
	leaderExpiresAt, campaignAt, leadingSince clock.Millis
	// candidacyCount is the number of terms in which this replica asked for votes since it last knew a leader.
	candidacyCount int
	// isReconfiguring is set while the leader changes the group's members.
	isReconfiguring bool
}

func (g *group) isLeader() bool { return g.election.role == raft.StateLeader }

func (g *group) drawDelay(minimum clock.Millis) clock.Millis {
	return minimum + clock.Millis(g.host.random.Int64N(int64(minimum)))
}

// computeElectionTimeout staggers the members by their order of preference, so that votes are rarely split.
func (g *group) computeElectionTimeout() clock.Millis {
	timeout := electionTimeout
	for _, member := range g.getDesiredMembers() {
		if member == g.host.env.Self {
			break
		}
		if member != g.election.leader {
			timeout += rankDelay
		}
	}
	return timeout
}

// scheduleFirstCampaign lets the preferred member campaign at once. Followers of a live leader ignore its pre-vote.
func (g *group) scheduleFirstCampaign() {
	if slices.Index(g.getDesiredMembers(), g.host.env.Self) != 0 {
		g.election.campaignAt = g.host.uptime + g.computeElectionTimeout()
	}
}

// deferCampaign gives the candidate that this replica supports time to win.
func (g *group) deferCampaign() {
	g.election.campaignAt = max(g.election.campaignAt, g.host.uptime+g.drawDelay(preVoteInterval))
}

func (g *group) observeRole(state *raft.SoftState) {
	e := &g.election
	uptime := g.host.uptime
	previousRole := e.role
	e.role = state.RaftState
	e.leader = g.names[state.Lead]
	switch {
	case e.role == raft.StateLeader:
		e.leadingSince = uptime
		e.candidacyCount = 0
		g.logger.Info("elected leader", "term", g.raft.BasicStatus().GetTerm())
	case e.role == raft.StateCandidate:
		e.candidacyCount = min(e.candidacyCount+1, maxCandidacyBackoff)
		e.campaignAt = uptime + g.drawDelay(electionTimeout*clock.Millis(e.candidacyCount))
	case previousRole == raft.StateLeader:
		e.campaignAt = uptime + g.drawDelay(electionTimeout)
		g.logger.Info("lost leadership")
	}
}

func (g *group) observeLeaderMessage(from topology.NodeID, incoming *raftpb.Message) {
	e := &g.election
	kind := incoming.GetType()
	if from == e.leader && (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && incoming.GetTerm() == g.log.term {
		e.leaderExpiresAt = g.host.uptime + leaderTimeout
		e.campaignAt = g.host.uptime + g.computeElectionTimeout()
		e.candidacyCount = 0
	}
}

func (g *group) recordResponse(sender *peer) {
	if g.host.uptime >= sender.responsiveUntil {
		sender.responsiveSince = g.host.uptime
	}
	sender.responsiveUntil = g.host.uptime + leaderTimeout
}

func (g *group) isResponsive(name topology.NodeID) bool {
	return name == g.host.env.Self || g.host.uptime < g.getPeer(name).responsiveUntil
}

func (g *group) tickFollower() {
	if g.election.leader != "" && g.host.uptime >= g.election.leaderExpiresAt {
		_ = g.raft.ForgetLeader() // It cannot fail.
		g.processReady("", 0)
	}
	if g.isSyncing() {
		// A candidate, which may be this replica, is still waiting for the vote.
		g.election.campaignAt = max(g.election.campaignAt, g.host.uptime+g.computeElectionTimeout()/2)
	}
	if g.host.uptime >= g.election.campaignAt && !g.host.resigning {
		g.campaign()
	}
}

func (g *group) campaign() {
	g.election.campaignAt = g.host.uptime + g.drawDelay(preVoteInterval)
	_ = g.raft.Campaign() // It cannot fail, and does nothing on a replica that is not a voter.
	g.processReady("", 0)
}

func (g *group) tickLeader() {
	g.raft.Tick()
	g.processReady("", 0)
	switch {
	case !g.isLeader():
	case g.host.resigning:
		g.transferToBestMember()
	case g.transferToPlacedVoter():
	default:
		g.election.isReconfiguring = g.reconcileMembership()
	}
}

// isCaughtUp reports whether the leader's follower is responsive, and has nearly all committed entries.
func (g *group) isCaughtUp(name topology.NodeID) bool {
	hasEntries := false
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if g.names[id] == name {
			hasEntries = progress.State == tracker.StateReplicate && progress.Match+maxCaughtUpLag >= g.log.commit
		}
	})
	return hasEntries && g.isResponsive(name)
}

func (g *group) canLead(name topology.NodeID) bool {
	return slices.Contains(g.membership.Voters, string(name)) && !g.host.peers[name].resigning && g.isCaughtUp(name)
}

func (g *group) transferToBestMember() {
	for _, name := range g.selectOthers(slices.Concat(g.getDesiredMembers(), listMembers(g.membership))) {
		if g.canLead(name) {
			g.transferLeadership(name)
			return
		}
	}
}

func (g *group) transferLeadership(to topology.NodeID) {
	if g.raft.BasicStatus().LeadTransferee == raft.None {
		g.logger.Info("transferring leadership", "to", to)
		g.raft.TransferLeader(computeRaftID(to))
		g.processReady("", 0)
	}
}
