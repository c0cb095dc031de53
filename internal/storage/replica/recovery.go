package replica

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// probeRoundTimeout is how long a probe round's answers are kept without progress. The peer with the newest log may have died.
const probeRoundTimeout = clock.Second

// recovery is the state of a replica between its start and its first vote. The replica probes its peers in probe rounds.
// It finishes when no answer has a newer log than its own, and each set of voters that may be in use is covered:
//
//   - by n - quorum + 1 other voters that have finished their own recovery. They intersect every quorum that
//     counted this replica.
//   - or by all other voters, each with the same incarnation in two consecutive probe rounds. So there was one instant at
//     which all of them ran, and at any instant only a minority has lost its disk. former_members.go checks that they are
//     still the voters.
type recovery struct {
	nonce     uint64
	expiresAt clock.Millis
	// answers belong to the current probe round, and previousAnswers to the one before it.
	answers, previousAnswers map[topology.NodeID]*message.RecoveryAnswer
	// conflicts and unverified are the probe round's answers that matter only if a quorum gives them (conflict.go).
	conflicts, unverified map[topology.NodeID]*message.RecoveryAnswer
	// isOutdated marks the peers that have answered in this probe round with a log that ends among the pruned records.
	isOutdated map[topology.NodeID]bool
	// source is the peer that was asked for its entries in this probe round.
	source topology.NodeID
	// copied is a newer log. It replaces the replica's own once the audit log holds its base.
	copied *message.RecoveryAnswer
	// restoredAt is that of a restored log that the replica has had, even if it has since copied a voter's continuation of it.
	restoredAt clock.Millis
}

func (g *group) describeLog() *message.RecoveryAnswer {
	lastIndex := g.log.getLastIndex()
	return &message.RecoveryAnswer{Incarnation: g.host.env.Incarnation, Recovered: g.recovery == nil,
		State: g.log.buildState(), LastIndex: lastIndex, LastTerm: g.log.getTerm(lastIndex)}
}

func (g *group) answerProbe(from topology.NodeID, probe *message.RecoveryProbe) {
	g.recordProbe(from, probe.Incarnation)
	answer := g.describeLog()
	answer.Nonce = probe.Nonce
	answer.Membership = g.membership
	answer.CommitHash = g.log.computeCommitHash()
	answer.HasConflict = g.hasConflict(probe.Commit, probe.CommitHash)
	answer.HasPruned = g.hasPruned(probe.Commit)
	if probe.IncludeEntries {
		answer.Entries = g.log.encodeEntries(g.log.base.Index + 1)
	}
	g.send(from, &message.GroupMessage{Body: &message.GroupMessage_Answer{Answer: answer}})
}

// compareLogs orders logs as a Raft vote does. The last entry of a restored log, and the members of a bootstrapping one,
// did not come from a leader, so such a log yields to that of a running replica, and to an equally long regular one.
func compareLogs(a, b *message.RecoveryAnswer) int {
	aRestoredAt := a.State.RestoredAtMs
	bRestoredAt := b.State.RestoredAtMs
	return cmp.Or(
		compareBools(a.Recovered && bRestoredAt != 0, b.Recovered && aRestoredAt != 0),
		cmp.Compare(a.LastTerm, b.LastTerm),
		cmp.Compare(a.LastIndex, b.LastIndex),
		compareBools(getInitialVoters(a) != nil, getInitialVoters(b) != nil),
		compareBools(aRestoredAt == 0, bRestoredAt == 0),
		cmp.Compare(aRestoredAt, bRestoredAt),
		compareBools(!a.State.Bootstrapping, !b.State.Bootstrapping),
		compareBootstrapVoters(a, b))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func getInitialVoters(answer *message.RecoveryAnswer) []string {
	return answer.GetState().GetBase().GetMembership().GetVoters()
}

// listVoterSets returns each set of voters in which a leader or candidate may have counted this replica. A later
// set is found by copying a log from an earlier one.
func (g *group) listVoterSets() [][]topology.NodeID {
	var sets [][]topology.NodeID
	for _, membership := range append(g.log.listPendingMemberships(), g.membership) {
		for _, voters := range [][]string{membership.GetVoters(), membership.GetPreviousVoters()} {
			if len(voters) > 0 {
				sets = append(sets, convertNames(voters))
			}
		}
	}
	return sets
}

// listProbeTargets includes every peer that has written to this replica: a new member may know no other.
func (g *group) listProbeTargets() []topology.NodeID {
	targets := slices.Concat(g.listContacts(), slices.Concat(g.listVoterSets()...), listSortedKeys(g.peers), g.listPossibleSuccessors())
	if g.log.bootstrapping {
		targets = append(targets, g.host.listHosts()...)
	}
	return g.selectOthers(targets)
}

func (g *group) listUnreachablePeers() []topology.NodeID {
	awaited := slices.Concat(g.listContacts(), g.listAwaitedSuccessors(), g.listAwaitedWitnesses())
	return slices.DeleteFunc(g.selectOthers(awaited), func(name topology.NodeID) bool {
		return g.recovery.answers[name] != nil || g.recovery.previousAnswers[name] != nil
	})
}

func (g *group) tickRecovery() {
	if g.host.uptime >= g.recovery.expiresAt && !g.isCopyingHistory() {
		g.startProbeRound()
	} else {
		g.sendProbes()
	}
	g.advanceRecovery()
}

func (g *group) startProbeRound() {
	*g.recovery = recovery{nonce: g.host.random.Uint64(), expiresAt: g.host.uptime + probeRoundTimeout, copied: g.recovery.copied,
		restoredAt: max(g.recovery.restoredAt, g.log.restoredAt), isOutdated: map[topology.NodeID]bool{},
		answers: map[topology.NodeID]*message.RecoveryAnswer{}, previousAnswers: g.recovery.answers,
		conflicts: map[topology.NodeID]*message.RecoveryAnswer{}, unverified: map[topology.NodeID]*message.RecoveryAnswer{}}
	g.sendProbes()
}

func (g *group) sendProbes() {
	for _, target := range g.listProbeTargets() {
		if !g.recovery.hasAnswer(target) {
			g.sendProbe(target, g.recovery.nonce, false)
		}
	}
}

func (g *group) sendProbe(to topology.NodeID, nonce uint64, includeEntries bool) {
	g.send(to, &message.GroupMessage{Body: &message.GroupMessage_Probe{Probe: &message.RecoveryProbe{
		Incarnation: g.host.env.Incarnation, Nonce: nonce, IncludeEntries: includeEntries,
		Commit: g.log.commit, CommitHash: g.log.computeCommitHash()}}})
}

func (g *group) acceptAnswer(from topology.NodeID, answer *message.RecoveryAnswer) {
	r := g.recovery
	if r.answers == nil || answer.GetState().GetBase() == nil || g.withdrawBootstrap(answer) || !g.screenAnswer(from, answer) {
		return
	}
	if answer.Nonce == r.nonce {
		r.answers[from] = answer
	}
	// Any newer log is safe to adopt, so a large one that outlasted its probe round is not wasted.
	hasAllEntries := answer.State.Base.Index+uint64(len(answer.Entries)) == answer.LastIndex
	if hasAllEntries && compareLogs(answer, cmp.Or(r.copied, g.describeLog())) > 0 {
		r.copied = answer
		r.source = from
	}
	g.advanceRecovery()
}

// advanceRecovery takes each step that the answers allow.
func (g *group) advanceRecovery() {
	r := g.recovery
	if base := r.copied.GetState().GetBase().GetIndex(); base > 0 && base != g.history.target.Index && g.isPruned(base) {
		// A later probe round finds a log with a newer base.
		r.copied = nil
	}
	if r.copied != nil {
		// The replica keeps its own entries until then, because they may be the only other copy.
		if !g.ensureHistory(getAuditPosition(r.copied.State.Base), r.source) {
			return
		}
		hadHistory := g.log.commit > 0
		g.adoptLog(r.copied)
		r.copied = nil
		r.source = ""
		if !hadHistory && g.log.commit > 0 {
			// The answers so far were compared with an empty history, which conflicts with none.
			g.startProbeRound()
		}
	}
	if source := g.findNewerLog(); source != "" {
		if r.source == "" {
			r.source = source
			g.sendProbe(source, r.nonce, true)
		}
		return
	}
	if !g.loaded && g.membership != nil && g.ensureHistory(getAuditPosition(g.log.base), "") {
		g.requireState()
	}
	if !g.loaded || g.log.bootstrapping && !g.canBootstrap() {
		return
	}
	if g.isCovered(r.hasStableAnswer) {
		g.finishRecovery()
	} else if g.isCovered(r.hasAnswer) {
		g.startProbeRound()
	}
}

// findNewerLog returns the peer with the newest log, if that is newer than this replica's.
func (g *group) findNewerLog() (source topology.NodeID) {
	newest := g.describeLog()
	for _, name := range listSortedKeys(g.recovery.answers) {
		if answer := g.recovery.answers[name]; compareLogs(answer, newest) > 0 {
			source = name
			newest = answer
		}
	}
	return source
}

func (g *group) adoptLog(copied *message.RecoveryAnswer) {
	g.logger.Info("copied a newer log", "last_index", copied.LastIndex, "own_last_index", g.log.getLastIndex())
	entries, err := decodeEntries(copied.Entries)
	if !g.host.checkError(err) {
		return
	}
	g.log.term = max(g.log.term, copied.State.Term)
	g.log.bootstrapping = copied.State.Bootstrapping
	g.log.restoredAt = clock.Millis(copied.State.RestoredAtMs)
	g.log.continuedRestoreAt = max(g.log.continuedRestoreAt, clock.Millis(copied.State.ContinuedRestoreMs))
	g.replaceLog(copied.State.Base, entries, copied.State.Commit)
}

func (r *recovery) hasAnswer(name topology.NodeID) bool { return r.answers[name] != nil }

func (r *recovery) hasRecoveredAnswer(name topology.NodeID) bool {
	return r.answers[name].GetRecovered()
}

func (r *recovery) hasStableAnswer(name topology.NodeID) bool {
	return r.hasAnswer(name) && r.answers[name].Incarnation == r.previousAnswers[name].GetIncarnation()
}

// isCovered applies the rule in the comment on recovery, with isPresent as the test for the all-voters case.
func (g *group) isCovered(isPresent func(topology.NodeID) bool) bool {
	// An old disk may name only voters that were removed and erased since, so the desired members must answer too.
	desired := g.getDesiredMembers()
	unreachableCount := len(g.selectOthers(desired)) - sliceutil.CountMatches(g.selectOthers(desired), g.recovery.hasAnswer)
	hasReachedPlacement := unreachableCount <= len(desired)/2
	for _, voters := range g.listVoterSets() {
		others := g.selectOthers(g.selectAwaitedVoters(voters))
		hasRecoveredPeers := sliceutil.CountMatches(others, g.recovery.hasRecoveredAnswer) >= computeWitnessCount(len(voters))
		hasAllPeers := hasReachedPlacement && sliceutil.CountMatches(others, isPresent) == len(others) && g.hasReachedSuccessors(len(voters))
		if !hasRecoveredPeers && !hasAllPeers {
			return false
		}
	}
	return true
}

// computeWitnessCount returns the size of the smallest set that intersects every quorum.
func computeWitnessCount(voterCount int) int { return voterCount - computeQuorum(voterCount) + 1 }

// restartRecovery stops Raft until the replica has recovered again.
func (g *group) restartRecovery() {
	g.raft = nil
	g.deferred = nil
	g.election = election{}
	g.recovery = &recovery{}
}

// finishRecovery gives up the replica's vote in every term that a peer has seen, and starts Raft.
func (g *group) finishRecovery() {
	isFirst := true
	for _, answer := range g.recovery.answers {
		g.log.term = max(g.log.term, answer.State.Term)
		isFirst = isFirst && !answer.Recovered
		if g.log.restoredAt != 0 {
			g.log.continuedRestoreAt = max(g.log.continuedRestoreAt, clock.Millis(answer.State.ContinuedRestoreMs))
		}
	}
	// If every disk was rolled back, a later term may have been used. A disk from that abandoned history must not
	// outrank the new one, so the first replica to recover skips to the Unix time in seconds.
	if isFirst && g.log.term > 0 {
		g.log.term = max(g.log.term, uint64(g.host.now/clock.Second))
		g.logger.Info("recovered first after a stop of the whole group")
	}
	g.log.vote = computeRaftID(g.host.env.Self)
	g.log.bootstrapping = false
	g.log.restoredAt = 0
	g.log.dirty = true
	g.recoverySyncNumber = g.getSyncNumber()
	g.logger.Info("finished recovery", "term", g.log.term, "last_index", g.log.getLastIndex())
	g.startRaft()
}
