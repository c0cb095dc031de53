package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/audit"
)

// Raft compares logs by term and length, which is sound only within one history. A directory of an earlier bootstrap, or
// one from before a restore, holds another. So each probe and answer names the sender's last committed entry by its
// audit hash, and whichever replica has committed more checks that against its own history. An answer that conflicts is
// neither copied nor counted, and a quorum of such answers refutes the replica's log.

// ErrConflict means that the data directory holds committed records that a majority of its group does not have.
var ErrConflict = errors.New("the data directory holds another history than a majority of its group")

// computePosition returns the audit position of the entry at index, which is at or after the base.
func (l *raftLog) computePosition(index uint64) audit.Position {
	position := getAuditPosition(l.base)
	for position.Index < index {
		position = position.Extend(convertEntry(l.getEntry(position.Index + 1)))
	}
	return position
}

func (l *raftLog) computeCommitHash() []byte {
	position := l.computePosition(l.commit)
	return position.Hash[:]
}

// hasConflict reports whether this replica has committed an entry at index whose audit hash is not hash.
func (g *group) hasConflict(index uint64, hash []byte) bool {
	if index == 0 || index > g.log.commit || len(hash) == 0 {
		return false
	}
	other := audit.NewPosition(index, hash)
	if index >= g.log.base.Index {
		return g.log.computePosition(index) != other
	}
	own, found := g.audit.ReadPosition(index)
	return g.loaded && found && own != other
}

// hasPruned reports whether this replica has deleted the record at index, and so cannot check its hash.
func (g *group) hasPruned(index uint64) bool {
	return index < g.log.base.Index && g.isPruned(index)
}

// isPruned lists the log's directory, so a catch-up calls it only at its start and end.
func (g *group) isPruned(index uint64) bool {
	firstRetained, err := g.audit.ReadFirstRetained()
	return g.host.checkError(err) && index > 0 && index < firstRetained
}

func (g *group) isConflicting(answer *message.RecoveryAnswer) bool {
	return answer.HasConflict || g.hasConflict(answer.State.Commit, answer.CommitHash)
}

func isAcknowledgement(response *raftpb.Message) bool {
	return response.GetType() == raftpb.MsgAppResp && !response.GetReject()
}

// setAcknowledgedTerm puts the term of the acknowledged entry into LogTerm, which Raft uses only in a rejection.
func (g *group) setAcknowledgedTerm(response *raftpb.Message) {
	if term, err := g.log.Term(response.GetIndex()); err == nil && isAcknowledgement(response) {
		response.LogTerm = &term
	}
}

// verifyAcknowledgement reports whether Raft may see response. A follower acknowledges its commit index without a comparison,
// so one that has kept running in an abandoned history acknowledges an entry that its leader lacks. It is told to recover again.
// An earlier release sends no LogTerm.
func (g *group) verifyAcknowledgement(from topology.NodeID, response *raftpb.Message) bool {
	if !g.isLeader() || !isAcknowledgement(response) || response.GetTerm() != g.log.term || response.GetIndex() < g.log.base.Index {
		return true
	}
	if term, err := g.log.Term(response.GetIndex()); err == nil && (response.GetLogTerm() == 0 || response.GetLogTerm() == term) {
		return true
	}
	answer := g.describeLog()
	answer.HasConflict = true
	g.send(from, &message.GroupMessage{Body: &message.GroupMessage_Answer{Answer: answer}})
	return false
}

// screenAnswer reports whether the recovery may copy and count answer.
func (g *group) screenAnswer(from topology.NodeID, answer *message.RecoveryAnswer) (isUsable bool) {
	r := g.recovery
	hasConflict := g.isConflicting(answer)
	// A minority of the running voters may lack a committed entry, and a quorum cannot.
	lacksCommitted := answer.Recovered && answer.LastIndex < g.storedCommit
	if answer.Nonce == r.nonce && (hasConflict || lacksCommitted) {
		r.conflicts[from] = answer
		if g.resolveConflict() {
			return false
		}
	}
	switch {
	case hasConflict:
		return false
	case g.hasPruned(answer.State.Commit):
		r.isOutdated[from] = r.isOutdated[from] || answer.Nonce == r.nonce
		return false
	case answer.HasPruned && !g.hasTentativeCopy() || g.isSurvivor(answer):
		// Such a log may be foreign, or lack the halt of a restore. It is the group's if a quorum has one.
		r.unverified[from] = answer
		return len(r.unverified) >= computeQuorum(len(g.membership.GetVoters()))
	}
	return true
}

// hasTentativeCopy reports whether the replica started without committed entries, and no running peer has confirmed those that it
// has copied since. It then takes any answer that it would have taken first.
func (g *group) hasTentativeCopy() bool {
	for _, answer := range g.recovery.answers {
		if answer.Recovered && !answer.HasPruned {
			return false
		}
	}
	return g.storedCommit == 0
}

// resolveConflict reports whether a quorum of voters refutes this replica's log. The log is then set aside if it was
// only a copy, or if a running group has superseded it. Otherwise the host fails, and an operator decides.
func (g *group) resolveConflict() (isRefuted bool) {
	// Most voters of this replica's history may have been replaced in the group's.
	return g.resolveConflictAmong(convertNames(g.membership.GetVoters()), func(*message.RecoveryAnswer) bool { return true }) ||
		g.isDesired() && g.resolveConflictAmong(g.getDesiredMembers(), func(answer *message.RecoveryAnswer) bool { return answer.Recovered && g.isConflicting(answer) })
}

// resolveConflictAmong is resolveConflict for the answers of voters that isCounted accepts.
func (g *group) resolveConflictAmong(voters []topology.NodeID, isCounted func(*message.RecoveryAnswer) bool) (isRefuted bool) {
	var refuters []topology.NodeID
	var answers []*message.RecoveryAnswer
	isSuperseded := true
	for _, voter := range g.selectOthers(voters) {
		if answer := g.recovery.conflicts[voter]; answer != nil && isCounted(answer) {
			refuters = append(refuters, voter)
			answers = append(answers, answer)
			isSuperseded = isSuperseded && answer.Recovered && compareLogs(answer, g.describeLog()) > 0
		}
	}
	// A recovering voter with another history may have lost the very entry that a lagging voter lacks, so the two do not add up.
	conflictingCount := sliceutil.CountMatches(answers, g.isConflicting)
	recoveredCount := sliceutil.CountMatches(answers, (*message.RecoveryAnswer).GetRecovered)
	if max(conflictingCount, recoveredCount) < computeQuorum(len(voters)) {
		return false
	}
	if isSuperseded || g.storedCommit == 0 {
		g.host.checkError(g.audit.Abandon())
		g.discardLog()
	} else {
		g.host.checkError(fmt.Errorf("%s, group %d: %w (%v); move the directory away, and start the node on an empty one",
			g.host.env.DataDirectory, g.id, ErrConflict, refuters))
	}
	return true
}

// discardLog restarts the recovery as if the disk were empty.
func (g *group) discardLog() {
	g.log.replace(&message.LogBase{}, nil, 0)
	g.log.bootstrapping = false
	g.log.restoredAt = 0
	g.membership = nil
	g.loaded = false
	g.blockEnds = nil
	g.storedCommit = 0
	g.history = history{}
	g.recovery = &recovery{}
}
