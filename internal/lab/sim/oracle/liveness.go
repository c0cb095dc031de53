package oracle

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	// FreshDecisionTimeout is the time from the last fault's end until every cohort has a fresh decision.
	FreshDecisionTimeout = 5 * clock.Second
	// maxPipelineDelay covers the way from a report to its controller, the commit, and the way back to the edge.
	maxPipelineDelay = clock.Second
	// RecoveryTimeout is the time from the last fault's end until replicas, tokens and money are all back in use. A
	// restarted pop-agent takes 15 s of it.
	RecoveryTimeout = 22 * clock.Second
	// OfferTakeoverTime is how much longer a pop-agent takes under conditions, where it waits for offers to expire.
	OfferTakeoverTime = 10 * clock.Second
	// recoveryTime is when they are checked, which leaves the run a second to end.
	recoveryTime = RecoveryTimeout - clock.Second
	// maxTransferTime covers a leadership transfer's order, vote request, vote and first append, at 60 ms each.
	maxTransferTime clock.Millis = 250
)

// ExpectRecovery checks liveness after healedAt, when the last fault and the last event end. The scenario must last
// at least RecoveryTimeout longer, and under conditions also OfferTakeoverTime.
func (o *Oracle) ExpectRecovery(healedAt clock.Millis) {
	o.expectFreshDecisions(healedAt)
	o.ExpectJoins(healedAt)
	deadline := healedAt + recoveryTime
	if o.simulation.Scenario.Conditions == nil {
		o.expectTokens(deadline)
	} else {
		o.expectTokens(deadline + OfferTakeoverTime)
	}
	o.simulation.Cluster.Schedule(deadline, o.spend.checkRecordedSpend)
	o.budget.expectService(deadline)
	o.expectReadyProcesses(deadline)
}

// getDecisionTimeout adapts FreshDecisionTimeout, which includes two planning periods of 1 s, to a longer period.
func (o *Oracle) getDecisionTimeout() clock.Millis {
	return FreshDecisionTimeout + 2*max(0, clock.FromDuration(o.topology.Deployment.Policy.Period)-clock.Second)
}

// expectFreshDecisions checks that each edge applies a fresh lease of each cohort that reports after healedAt. A
// cohort whose first usable measurement is late gets one planning period and maxPipelineDelay from that.
func (o *Oracle) expectFreshDecisions(healedAt clock.Millis) {
	type edgeCohort struct{ edge, cohort string }
	isHold := map[edgeCohort]bool{}
	hasFreshLease := map[edgeCohort]bool{}
	c := o.simulation.Cluster
	o.simulation.OnRecord = append(o.simulation.OnRecord, func(record history.Record) {
		switch at := clock.Millis(record.TimeMs); {
		case record.Type == history.TypeApply:
			isHold[edgeCohort{record.Edge, record.Cohort}] = record.TelemetryOldestMs == nil
		case record.Type == history.TypeBatch && record.TelemetryOldestMs != nil && at >= healedAt:
			// The batch's apply records follow it.
			c.Schedule(at, func() {
				for _, cohort := range o.topology.Shards[record.Shard].Cohorts {
					key := edgeCohort{record.Edge, o.cohorts[cohort].name}
					if held, hasLease := isHold[key]; hasLease && !held {
						hasFreshLease[key] = true
					}
				}
			})
		}
	})
	reportInterval := clock.FromDuration(o.simulation.Scenario.Player.ReportInterval)
	watcher := &measurementWatcher{
		Oracle: o, healedAt: healedAt, from: healedAt + reportInterval,
		sentAt: map[uint64]clock.Millis{}, estimatesKbps: map[uint64]uint32{}, isMeasured: map[topology.CohortID]bool{},
	}
	watcher.onFirst = func(id topology.CohortID, sentAt clock.Millis) {
		deadline := healedAt + o.getDecisionTimeout()
		if o.simulation.Scenario.Conditions != nil || sentAt > healedAt+2*reportInterval {
			deadline = max(deadline, sentAt+clock.FromDuration(o.topology.Deployment.Policy.Period)+maxPipelineDelay)
		}
		c.Schedule(deadline+2*cluster.Quantum, func() {
			for _, edge := range o.topology.Regions[id.Region()].Edges {
				if name := o.cohorts[id].name; !hasFreshLease[edgeCohort{string(edge), name}] {
					o.result.AddViolation(Liveness, "at %d ms, %s has applied no fresh decision of %s in the %d ms since the last fault",
						c.Now(), edge, name, deadline-healedAt)
				}
			}
		})
	}
	o.simulation.OnRequest = append(o.simulation.OnRequest, watcher.observeRequest)
}

// expectReadyProcesses checks that every process runs at deadline, and that every replica has caught up and has a
// leader. Only a group in the middle of a planned leadership transfer may lack one.
func (o *Oracle) expectReadyProcesses(deadline clock.Millis) {
	type roleGroup struct {
		role  config.Role
		group replica.GroupID
	}
	c := o.simulation.Cluster
	isTransferring := map[roleGroup]bool{}
	c.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.ReplicaBatch); isBatch && m.SentAt >= deadline-maxTransferTime {
			for _, sent := range batch.Messages {
				if DecodeRaftMessage(sent).GetType() == raftpb.MsgTimeoutNow {
					isTransferring[roleGroup{m.From.Role, replica.GroupID(sent.Group)}] = true
				}
			}
		}
	})
	c.Schedule(deadline, func() {
		for _, p := range c.ListProcesses() {
			if p.GetNode() == nil {
				o.result.AddViolation(Liveness, "at %d ms, on %s, no process runs", deadline, p)
			}
			if p.GetHost() == nil {
				continue
			}
			statuses := p.GetHost().ListStatus()
			for index := range statuses {
				if status := &statuses[index]; isTransferring[roleGroup{p.Role, status.Group}] {
					status.Leader = cmp.Or(status.Leader, "the transferee")
				}
			}
			if reason := replica.FindUnreadyReason(statuses); reason != "" {
				o.result.AddViolation(Liveness, "at %d ms, on %s, %s", deadline, p, reason)
			}
		}
	})
}

// DecodeRaftMessage returns the Raft message in m, which is empty if m has none.
func DecodeRaftMessage(m *message.GroupMessage) *raftpb.Message {
	decoded := &raftpb.Message{}
	_ = proto.Unmarshal(m.GetRaft(), decoded) // The simulated network does not corrupt messages.
	return decoded
}
