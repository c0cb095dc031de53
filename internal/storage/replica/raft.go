package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

const (
	maxInflightMessages = 64
	maxInflightSize     = 2 << 20
	maxUncommittedSize  = 2 * MaxProposalSize
	// maxProbeEntries lets a new leader's first entry commit in one round trip, also at a follower that lacks one more.
	maxProbeEntries = 2
)

// startRaft lets the replica vote and acknowledge.
func (g *group) startRaft() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        computeRaftID(g.host.env.Self),
		Storage:                   g.log,
		Applied:                   g.log.commit,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckBeatCount,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		MaxSizePerMsg:             maxMessageSize,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightSize,
		MaxUncommittedEntriesSize: maxUncommittedSize,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{},
	})
	if g.host.checkError(err) {
		g.raft = rawNode
		g.recovery = nil
		g.scheduleFirstCampaign()
	}
}

// stepRaft passes a peer's message to Raft.
func (g *group) stepRaft(from topology.NodeID, received *message.GroupMessage) {
	incoming := decode(received.GetRaft(), &raftpb.Message{})
	if incoming.GetFrom() != computeRaftID(from) {
		return
	}
	g.recordResponse(g.getPeer(from))
	switch incoming.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgVoteResp:
		if !g.isCurrentRound(received) || !g.verifyAcknowledgement(from, incoming) {
			return
		}
	case raftpb.MsgSnap:
		if !g.prepareSnapshot(from, incoming) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.host.resigning {
			return
		}
	}
	// Step rejects only responses of non-members, and proposals.
	_ = g.raft.Step(incoming)
	g.processReady(from, received.Round)
	g.observeLeaderMessage(from, incoming)
}

// prepareSnapshot reports whether Raft may see a MsgSnap. It may not before the audit log durably holds the history
// up to the snapshot; the leader repeats the message at each heartbeat.
func (g *group) prepareSnapshot(from topology.NodeID, incoming *raftpb.Message) bool {
	if incoming.GetTerm() < g.log.term {
		return false
	}
	base := decode(incoming.Snapshot.Data, &message.LogBase{})
	if base.Index > g.log.commit && !g.ensureHistory(getAuditPosition(base), from) {
		return false
	}
	// Raft refuses a snapshot that predates the receiver's addition. Applying that addition later is idempotent.
	if self := g.host.env.Self; !slices.Contains(listMembers(base.Membership), self) {
		configuration := incoming.Snapshot.Metadata.ConfState
		configuration.Learners = append(configuration.Learners, computeRaftID(self))
	}
	return true
}

// processReady moves Raft's output to the log and the outbox, right after the input that caused it. Messages to
// requester echo requestRound.
func (g *group) processReady(requester topology.NodeID, requestRound uint64) {
	for g.raft.HasReady() {
		ready := g.raft.Ready()
		if !raft.IsEmptySnap(ready.Snapshot) {
			g.installSnapshot(decode(ready.Snapshot.Data, &message.LogBase{}))
		}
		if len(ready.Entries) > 0 {
			g.log.appendEntries(ready.Entries)
		}
		if ready.SoftState != nil {
			g.observeRole(ready.SoftState)
		}
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			g.log.dirty = g.log.dirty || ready.MustSync
			g.log.term = state.GetTerm()
			g.log.vote = state.GetVote()
			g.log.commit = state.GetCommit()
		}
		for _, entry := range ready.CommittedEntries {
			if isMembershipEntry(entry) {
				g.applyMembershipEntry(entry)
			}
		}
		for _, outgoing := range ready.Messages {
			if raft.IsLocalMsgTarget(outgoing.GetTo()) {
				g.routeResponses(outgoing.Responses, requester, requestRound)
			} else {
				g.sendRaft(outgoing, requester, requestRound)
			}
		}
	}
}

// routeResponses tells Raft at once that its storage, the in-memory log, has the entries. Votes and acknowledgements wait
// for the sync, also the replica's own.
func (g *group) routeResponses(responses []*raftpb.Message, requester topology.NodeID, requestRound uint64) {
	for _, response := range responses {
		if raft.IsLocalMsgTarget(response.GetFrom()) {
			_ = g.raft.Step(response) // It cannot fail.
		} else {
			g.setAcknowledgedTerm(response)
			g.deferred = append(g.deferred, deferredResponse{g.getSyncNumber(), response, requester, requestRound})
		}
	}
}

func (g *group) installSnapshot(base *message.LogBase) {
	g.logger.Info("installing a snapshot", "index", base.Index)
	g.replaceLog(base, nil, base.Index)
}

// replaceLog installs a log whose base the audit log holds.
func (g *group) replaceLog(base *message.LogBase, entries []*raftpb.Entry, commit uint64) {
	g.log.replace(base, entries, commit)
	g.membership = g.log.findMembership(commit)
	g.registerMembers()
	g.requireState()
}

func (g *group) sendRaft(outgoing *raftpb.Message, requester topology.NodeID, requestRound uint64) {
	to, ok := g.names[outgoing.GetTo()]
	if !ok {
		return
	}
	switch outgoing.GetType() {
	case raftpb.MsgApp:
		// Raft repeats a probe for each heartbeat response, of which a resumed follower sends hundreds at once. An empty
		// probe finds the matching index too, and the backlog then follows once, within the in-flight limits.
		if len(outgoing.Entries) > maxProbeEntries && g.isProbing(outgoing.GetTo()) {
			outgoing.Entries = nil
		}
	case raftpb.MsgSnap:
		// Raft then repeats the snapshot after the next heartbeat response, unless the follower has accepted it.
		g.raft.ReportSnapshot(outgoing.GetTo(), raft.SnapshotFailure)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !outgoing.GetReject() {
			g.deferCampaign()
		}
	}
	wrapped := &message.GroupMessage{Body: &message.GroupMessage_Raft{Raft: message.Encode(outgoing)}}
	if to == requester {
		wrapped.EchoedRound = requestRound
	}
	g.send(to, wrapped)
}

// isProbing reports whether the leader does not know yet where the log of the follower with id matches its own.
func (g *group) isProbing(id uint64) (isProbing bool) {
	g.raft.WithProgress(func(follower uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || follower == id && progress.State == tracker.StateProbe
	})
	return isProbing
}

// raftLogger drops the library's diagnostics, which name nodes by number, and turns its assertions into
// invariantErrors.
type raftLogger struct{}

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(arguments ...any)                 { l.Panic(arguments...) }
func (l raftLogger) Fatalf(format string, arguments ...any) { l.Panicf(format, arguments...) }
func (l raftLogger) Panic(arguments ...any)                 { l.Panicf("%s", fmt.Sprint(arguments...)) }

func (raftLogger) Panicf(format string, arguments ...any) {
	panic(invariantError{fmt.Errorf(format, arguments...)})
}
