package fuzz

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Trigger is a moment at which a fault is most likely to do harm.
type Trigger string

// The triggers. All but TriggerWindowBoundary are a message that has been sent and not yet delivered.
const (
	TriggerWindowBoundary Trigger = "window boundary"
	TriggerLeaderChange   Trigger = "leader change"
	TriggerAppend         Trigger = "log append"
	TriggerBatch          Trigger = "batch in flight"
	TriggerCredit         Trigger = "slice or credit in flight"
	TriggerTokenGrant     Trigger = "token grant in flight"
	TriggerRecovery       Trigger = "recovery answer"
	TriggerSnapshot       Trigger = "snapshot"
)

var triggers = []Trigger{
	TriggerWindowBoundary, TriggerLeaderChange, TriggerLeaderChange, TriggerAppend, TriggerBatch, TriggerCredit,
	TriggerTokenGrant, TriggerRecovery, TriggerRecovery, TriggerSnapshot,
}

func (r *run) scheduleTrigger(fault Fault) {
	g := newGenerator(fault.seed, 2)
	if fault.Trigger == TriggerWindowBoundary {
		window := clock.FromDuration(r.plan.Scenario.Budget.Window)
		boundary := numeric.RoundUp(fault.At, window)
		r.cluster.Schedule(max(firstFaultAt, boundary-g.drawLogTime(5, 10*clock.Second)), func() { r.inject(fault, nil) })
		return
	}
	hasFired := false
	r.cluster.AddInterceptor(func(m *cluster.Message) {
		if hasFired || m.SentAt < fault.At || m.SentAt >= r.plan.HealedAt || !fault.Trigger.matches(m.Payload) {
			return
		}
		hasFired = true
		ends := []*cluster.Process{m.From, m.To}
		r.cluster.Schedule(m.SentAt+selectOne(g, 0, 0, g.drawLogTime(5, 1200)), func() { r.inject(fault, ends) })
	})
}

func (t Trigger) matches(payload proto.Message) bool {
	switch m := payload.(type) {
	case *message.Batch:
		return t == TriggerBatch
	case *message.SliceReply, *message.Credit:
		return t == TriggerCredit
	case *message.TokenGrants:
		return t == TriggerTokenGrant
	case *message.ReplicaBatch:
		return slices.ContainsFunc(m.Messages, t.matchesGroupMessage)
	default:
		return false
	}
}

func (t Trigger) matchesGroupMessage(m *message.GroupMessage) bool {
	switch t {
	case TriggerRecovery:
		return m.GetAnswer() != nil
	case TriggerSnapshot:
		return m.GetSegmentChunk() != nil || oracle.DecodeRaftMessage(m).GetType() == raftpb.MsgSnap
	case TriggerLeaderChange:
		return oracle.DecodeRaftMessage(m).GetType() == raftpb.MsgVoteResp
	case TriggerAppend:
		return len(oracle.DecodeRaftMessage(m).GetEntries()) > 0
	default:
		return false
	}
}
