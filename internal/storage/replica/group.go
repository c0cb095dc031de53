package replica

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/durable"
)

// retirementDelay is how long a replica outside the membership and the placement runs after a leader's last message.
const retirementDelay = 2 * clock.Second

// group is this host's replica of one Raft group. Exactly one of recovery and raft is set. Its times are uptimes.
type group struct {
	host   *Host
	id     GroupID
	logger *slog.Logger
	log    *raftLog
	// membership is the one at log.commit.
	membership *message.Membership
	peers      map[topology.NodeID]*peer
	// names maps the Raft IDs of peers.
	names map[uint64]topology.NodeID
	// generation and round are described in incarnation.go.
	generation, round uint64
	// addressedUntil is when a replica that does not know that it is a member retires.
	addressedUntil clock.Millis
	// wasRetired is set from a tick of a retired replica until checkRetiredLog.
	wasRetired bool
	// leaderLoad is the value of SetLeaderLoad, or 0.
	leaderLoad int64
	// balanceFrom is the uptime until which PostponeBalancing keeps the leadership on this host.
	balanceFrom clock.Millis
	// unreachableCount is the value of SetUnreachableCount. isolatedSince is the uptime since which a member has a lower one, or 0.
	unreachableCount uint32
	isolatedSince    clock.Millis

	recovery *recovery
	raft     *raft.RawNode
	election election
	deferred []deferredResponse
	// storedCommit is the commit index that the store had at the start, or that the log had when a leader reported a conflict.
	storedCommit uint64
	// recoverySyncNumber is that of the store's sync that makes the result of the recovery durable.
	recoverySyncNumber uint64

	audit           *audit.Writer
	initialSnapshot []byte
	// loaded is set while the state machine is at or after log.base.
	loaded      bool
	appliedTerm uint64
	// blockEnds are the audit block boundaries that were applied after log.base.
	blockEnds        []audit.Position
	nextCompactionAt clock.Millis
	history          history
	// auditTask is the audit log's one background operation, or nil. continueAuditTask follows its success.
	auditTask         *durable.Task
	continueAuditTask func()
}

// peer is what a replica knows about another one.
type peer struct {
	generation uint64
	// probeIncarnation is that of the last probe that this replica answered.
	probeIncarnation uint64
	// The peer's Raft messages have had no long gap from responsiveSince to responsiveUntil.
	responsiveSince, responsiveUntil clock.Millis
	// unreachableCount is that of its last message.
	unreachableCount uint32
}

func newGroup(h *Host, id GroupID) *group {
	machine := h.newStateMachine(id)
	log := h.store.ensureLog(id)
	audited := audit.NewLog(h.env.FileSystem, h.env.DataDirectory, uint32(id))
	log.commitAudited(audited)
	g := &group{host: h, id: id, logger: h.env.Logger.With("group", id), log: log, membership: log.findMembership(log.commit),
		peers: map[topology.NodeID]*peer{}, names: map[uint64]topology.NodeID{}, recovery: &recovery{},
		generation: h.random.Uint64(), round: h.random.Uint64(), initialSnapshot: machine.Snapshot(),
		audit: audit.NewWriter(audited, machine, h.env.Logger)}
	g.history.completeIndex = log.base.Index
	g.storedCommit = log.commit
	g.registerMembers()
	if g.membership != nil {
		g.loadState()
	}
	return g
}

func (g *group) getDesiredMembers() []topology.NodeID { return g.host.placement[g.id] }

func (g *group) isDesired() bool { return slices.Contains(g.getDesiredMembers(), g.host.env.Self) }

func (g *group) getPeer(name topology.NodeID) *peer {
	if g.peers[name] == nil {
		g.peers[name] = &peer{}
		g.names[computeRaftID(name)] = name
	}
	return g.peers[name]
}

func (g *group) registerMembers() {
	for _, name := range listMembers(g.membership) {
		g.getPeer(name)
	}
}

// listContacts returns the other members, and then the other desired members.
func (g *group) listContacts() []topology.NodeID {
	return g.selectOthers(append(listMembers(g.membership), g.getDesiredMembers()...))
}

// selectOthers removes this node and repetitions from names.
func (g *group) selectOthers(names []topology.NodeID) []topology.NodeID {
	var others []topology.NodeID
	for _, name := range names {
		if name != g.host.env.Self && !slices.Contains(others, name) {
			others = append(others, name)
		}
	}
	return others
}

// isNonMember reports whether this node is neither a member nor a desired one.
func (g *group) isNonMember() bool {
	return !g.isDesired() && !slices.Contains(listMembers(g.membership), g.host.env.Self)
}

// isRetired reports whether the replica has no part in the group. It keeps its files, and answers requests.
func (g *group) isRetired() bool {
	return g.isNonMember() && !g.log.bootstrapping && g.host.uptime >= g.addressedUntil
}

func (g *group) send(to topology.NodeID, outgoing *message.GroupMessage) {
	outgoing.Group = uint32(g.id)
	outgoing.Generation = g.generation
	outgoing.Round = g.round
	outgoing.UnreachableCount = g.unreachableCount
	g.host.outbox.add(to, outgoing)
}

func (g *group) receive(from topology.NodeID, received *message.GroupMessage) {
	g.observeGeneration(from, received.Generation)
	g.getPeer(from).unreachableCount = received.UnreachableCount
	switch body := received.Body.(type) {
	case *message.GroupMessage_Raft:
		g.checkRetiredLog()
		if g.raft != nil {
			g.stepRaft(from, received)
		} else {
			g.addressedUntil = g.host.uptime + retirementDelay
		}
	case *message.GroupMessage_Probe:
		g.answerProbe(from, body.Probe)
	case *message.GroupMessage_Answer:
		switch {
		case g.recovery != nil:
			g.acceptAnswer(from, body.Answer)
		case body.Answer.HasConflict && from == g.election.leader:
			g.logger.Warn("its leader has another history", "leader", from)
			g.storedCommit = g.log.commit
			g.restartRecovery()
		default:
			g.checkRemoval(body.Answer)
		}
	case *message.GroupMessage_SegmentRequest:
		g.serveSegment(from, body.SegmentRequest)
	case *message.GroupMessage_SegmentChunk:
		g.acceptChunk(from, body.SegmentChunk)
	}
}

func (g *group) tick(isBeat bool) {
	if g.isRetired() {
		g.wasRetired = true
		if isBeat {
			g.tickHistory()
		}
		return
	}
	g.checkRetiredLog()
	if isBeat {
		g.tickHistory()
		g.probeForRemoval()
	}
	switch {
	case g.recovery != nil:
		if isBeat {
			g.tickRecovery()
		}
	case !g.isLeader():
		g.tickFollower()
	case isBeat:
		g.tickLeader()
	}
}

// loadState resets the state machine to log.base, if the audit log holds it.
func (g *group) loadState() {
	loaded, err := g.audit.Load(getAuditPosition(g.log.base), g.initialSnapshot)
	g.loaded = g.host.checkError(err) && loaded
	g.appliedTerm = 0
	g.blockEnds = nil
}

// requireState is loadState after the checksums up to log.base were found valid.
func (g *group) requireState() {
	g.loadState()
	if !g.loaded {
		g.host.checkError(fmt.Errorf("%s does not match its hash chain; remove it, and the next start copies it from a peer",
			g.audit.FindSegmentPath(g.log.base.Index)))
	}
}

// applyCommitted applies the committed entries, and reports whether there were any. A recovering
// replica applies them too, because a peer may need the resulting audit records for its own recovery.
func (g *group) applyCommitted() (hasApplied bool) {
	for g.loaded && g.host.failure == nil && g.audit.GetPosition().Index < g.log.commit {
		entry := convertEntry(g.log.getEntry(g.audit.GetPosition().Index + 1))
		g.appliedTerm = entry.Term
		hasApplied = true
		if g.host.checkError(g.audit.Append(entry)) && entry.Index%audit.BlockLength == 0 {
			g.blockEnds = append(g.blockEnds, g.audit.GetPosition())
		}
	}
	return hasApplied
}

func (g *group) canCompact() bool {
	return g.raft != nil && g.auditTask == nil && len(g.blockEnds) >= 2 && g.host.uptime >= g.nextCompactionAt
}

// compact drops all but one to two blocks of applied entries. They serve followers that are slightly behind.
func (g *group) compact() {
	base := g.blockEnds[len(g.blockEnds)-2]
	g.nextCompactionAt = g.host.uptime + groupCompactionInterval
	g.syncAuditLog(g.log.base.Index, base.Index, func() {
		// A snapshot may have replaced the log meanwhile.
		if index := slices.Index(g.blockEnds, base); index >= 0 {
			g.log.compact(base)
			g.blockEnds = slices.Delete(g.blockEnds, 0, index+1)
		}
	})
}

// syncAuditLog calls next once the records after the index from, up to the index to, are durable.
func (g *group) syncAuditLog(from, to uint64, next func()) {
	log := g.audit.Log
	g.startAuditTask(func() error { return log.Sync(from, to) }, next)
}

// startAuditTask requires that no other task runs. A later Flush calls next.
func (g *group) startAuditTask(operation func() error, next func()) {
	g.auditTask = g.host.env.RunInBackground.Start(operation)
	g.continueAuditTask = next
}

// collectAuditTasks continues the work that waited for a finished task, and reports whether there was any.
func (g *group) collectAuditTasks() (hasContinued bool) {
	for g.auditTask != nil && g.auditTask.IsDone() && g.host.checkError(g.auditTask.Wait()) {
		g.auditTask = nil
		g.continueAuditTask()
		hasContinued = true
	}
	return hasContinued
}

func (g *group) buildStatus() Status {
	status := Status{Group: g.id, Leader: g.election.leader, Term: g.log.term,
		Recovering: g.recovery != nil || !g.host.store.isSynced(g.recoverySyncNumber),
		BaseIndex:  g.log.base.Index, CommitIndex: g.log.commit, LastIndex: g.log.getLastIndex(),
		Voters: g.membership.GetVoters(), Learners: g.membership.GetLearners(),
		Reconfiguring: !slices.Equal(g.membership.GetVoters(), buildMembership(g.getDesiredMembers()).Voters) ||
			len(g.membership.GetLearners())+len(g.membership.GetPreviousVoters()) > 0}
	if g.loaded {
		status.AppliedIndex = g.audit.GetPosition().Index
	}
	if g.history.download != nil {
		status.CopyingAuditIndex = g.history.download.target.Index
	}
	if g.recovery != nil {
		status.AwaitedPeers = g.listUnreachablePeers()
	}
	return status
}
