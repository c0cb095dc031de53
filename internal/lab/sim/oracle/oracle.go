package oracle

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Liveness is the kind of a failure to make progress, which no promise covers.
	Liveness checker.Kind = "liveness"
	// maxConfirmationAge is the promised 5 s, plus the skew of the link from the ledger to a controller.
	maxConfirmationAge = 5*clock.Second + clock.MaxSkew
)

// Oracle watches one simulation.
type Oracle struct {
	simulation *engine.Simulation
	topology   *topology.Topology
	result     checker.Result
	// finalChecks run once the history is complete.
	finalChecks []func()
	cohorts     map[topology.CohortID]*cohortState
	// cohortByName and cohortsByRegion, whose inner index is Topology.IndexInRegion, have the same values as cohorts.
	cohortByName    map[string]*cohortState
	cohortsByRegion [][]*cohortState
	sessions        map[edgeSession]knownSession
	// issueTimes has each directive that a player can still take.
	issueTimes  map[issueTime]issuance
	permissions map[topology.NodeID]*edgePermission
	grantors    map[edgePop]grantorSettings
	shards      []shardState
	budget      *budgetWatcher
	spend       *spendWatcher
}

type shardState struct {
	// newestEpoch is the highest epoch in which a batch was sent, first at publishedAt.
	newestEpoch uint64
	publishedAt clock.Millis
	// confirmations are the spend prices that reached a controller.
	confirmations []confirmation
}

type confirmation struct {
	sentAt, deliveredAt clock.Millis
}

// Attach starts to watch simulation, which must not have run yet.
func Attach(simulation *engine.Simulation) *Oracle {
	t := simulation.Cluster.GetTopology()
	o := &Oracle{
		simulation: simulation, topology: t, result: checker.Result{Violations: checker.Violations{}},
		cohorts: map[topology.CohortID]*cohortState{}, cohortByName: map[string]*cohortState{}, shards: make([]shardState, len(t.Shards)),
		sessions: map[edgeSession]knownSession{}, issueTimes: map[issueTime]issuance{}, grantors: map[edgePop]grantorSettings{},
		permissions: map[topology.NodeID]*edgePermission{},
	}
	for range t.Regions {
		o.cohortsByRegion = append(o.cohortsByRegion, make([]*cohortState, t.CohortsPerRegion()))
	}
	for _, shard := range t.Shards {
		for _, cohort := range shard.Cohorts {
			state := newCohortState(t.FormatCohort(cohort), simulation.Scenario.Events)
			state.hasNetworkDelay = simulation.Scenario.GetConditions().ControlRTT > 0
			o.cohorts[cohort] = state
			o.cohortByName[state.name] = state
			o.cohortsByRegion[cohort.Region()][t.IndexInRegion(cohort)] = state
		}
	}
	o.budget = watchBudget(o)
	simulation.Cluster.AddInterceptor(o.observeMessage)
	simulation.OnRecord = append(simulation.OnRecord, o.observeRecord)
	simulation.OnReply = append(simulation.OnReply, o.checkDirectives, o.checkRepliedMoves)
	o.spend = watchSpend(o)
	simulation.OnPushes = append(simulation.OnPushes, o.checkPushes)
	o.checkRaises()
	watchGroups(o)
	return o
}

// Finish is Simulation.Finish, with the oracle's violations added to the report.
func (o *Oracle) Finish() (*report.Report, error) {
	finished, err := o.simulation.Finish()
	if err != nil {
		return nil, err
	}
	for _, check := range o.finalChecks {
		check()
	}
	for kind, count := range o.result.Violations {
		finished.Violations[kind] += count
	}
	finished.ViolationExamples = append(finished.ViolationExamples, o.result.Examples...)
	return finished, nil
}

func (o *Oracle) observeMessage(m *cluster.Message) {
	switch payload := m.Payload.(type) {
	case *message.Batch:
		if shard := &o.shards[payload.Position.Shard]; payload.Position.Epoch > shard.newestEpoch {
			shard.newestEpoch = payload.Position.Epoch
			shard.publishedAt = m.SentAt
		}
	case *message.EventBatch:
		o.checkEventTimes(m.From, payload)
	case *message.TokenGrants:
		o.recordGrants(m, payload)
	case *message.SpendPrice:
		if shard := &o.shards[payload.Shard]; !m.IsLost {
			shard.confirmations = append(shard.confirmations, confirmation{m.SentAt, m.DeliverAt})
		}
	}
}

func (o *Oracle) observeRecord(record history.Record) {
	at := clock.Millis(record.TimeMs)
	switch record.Type {
	case history.TypeBatch:
		if shard := &o.shards[record.Shard]; record.Epoch < shard.newestEpoch && at > shard.publishedAt {
			o.result.AddViolation(checker.Fencing, "at %d ms, %s applied a batch of shard %d in epoch %d; epoch %d had sent one at %d ms",
				at, record.Edge, record.Shard, record.Epoch, shard.newestEpoch, shard.publishedAt)
		}
	case history.TypeApply:
		if record.TelemetryOldestMs != nil {
			o.checkDecisionFreshness(record)
		}
	case history.TypeAudit:
		isRecent := func(c confirmation) bool {
			return c.deliveredAt <= at+clock.MaxSkew && at-c.sentAt <= maxConfirmationAge
		}
		if !record.BudgetUnconfirmed && !slices.ContainsFunc(o.shards[record.Shard].confirmations, isRecent) {
			o.result.AddViolation(checker.Budget, "at %d ms, shard %d counted its budget as confirmed, with nothing from the ledger for %d ms",
				at, record.Shard, maxConfirmationAge)
		}
	}
}
