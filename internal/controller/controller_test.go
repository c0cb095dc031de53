package controller

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller/planner"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

// escalatingPlanner raises every ceiling in every plan, whatever its input says.
type escalatingPlanner struct {
	ceilingKbps uint32
}

func (*escalatingPlanner) ListLinks() []*message.IspLinks { return nil }

func (p *escalatingPlanner) Plan(input planner.Input) planner.Output {
	p.ceilingKbps++
	var output planner.Output
	for range input.Leases {
		output.Leases = append(output.Leases, &message.Lease{
			Pops: []uint32{0}, Weights: []uint32{lease.TotalWeight}, CeilingsKbps: []uint32{p.ceilingKbps},
		})
	}
	return output
}

// fixture is a one-replica shard with scripted peers.
type fixture struct {
	t             *testing.T
	now           clock.Millis
	controller    *Controller
	outbox        *roletest.Outbox
	planner       escalatingPlanner
	reportCounts  []uint32
	positions     []*message.ShardPosition
	isUnreachable map[topology.NodeID]bool
	electedAt     clock.Millis
}

func newFixture(t *testing.T) *fixture {
	env, outbox := roletest.NewEnvironment("controller-1", 1)
	env.FileSystem = disk.New()
	env.DataDirectory = "data"
	if err := replica.Bootstrap(env.FileSystem, env.DataDirectory, env.Self, ListGroups(env.Settings.Topology)); err != nil {
		t.Fatal(err)
	}
	controller, err := New(env)
	require.NoError(t, err)
	f := &fixture{
		t: t, now: roletest.Start, controller: controller, outbox: outbox,
		reportCounts: []uint32{5, 5, 5, 5}, isUnreachable: map[topology.NodeID]bool{},
	}
	t.Cleanup(func() { f.controller.Close() })
	return f
}

// run returns the batches that were published during duration.
func (f *fixture) run(duration clock.Millis) []*message.Batch {
	for end := f.now + duration; f.now < end; f.now += role.TickInterval {
		nonce := &message.Nonce{Incarnation: 9, CreatedAtMs: int64(f.now)}
		f.controller.Receive(f.now, "edge-1", &message.EdgeHeartbeat{Nonce: nonce, Positions: f.positions})
		f.controller.Tick(f.now)
		if l := f.controller.leaders[0]; l != nil && f.electedAt == 0 {
			l.planner = &f.planner
			f.electedAt = f.now
		}
		f.answerRequests()
		if err := f.controller.Flush(f.now); err != nil {
			f.t.Fatal(err)
		}
	}
	var batches []*message.Batch
	for _, sent := range roletest.Take[*message.Batch](f.outbox) {
		batches = append(batches, sent.Payload)
	}
	return batches
}

func (f *fixture) answerRequests() {
	now := int64(f.now)
	for _, request := range roletest.Take[*message.SummaryRequest](f.outbox) {
		if !f.isUnreachable[request.To] {
			f.controller.Receive(f.now, request.To, &message.Summary{
				CreatedAtMs: now, OldestMs: now - 6000, NewestMs: now, CohortReportCounts: f.reportCounts,
			})
		}
	}
	for _, bid := range roletest.Take[*message.SpendBid](f.outbox) {
		if !f.isUnreachable[bid.To] {
			f.controller.Receive(f.now, bid.To, &message.SpendPrice{IssuedAtMs: now, OldestMs: now - 7000, TargetKbps: 4000})
		}
	}
}

// runToBatch returns the last batch of duration.
func (f *fixture) runToBatch(duration clock.Millis) *message.Batch {
	f.t.Helper()
	batches := f.run(duration)
	if len(batches) == 0 {
		f.t.Fatalf("no batch in %d ms", duration)
	}
	return batches[len(batches)-1]
}

func TestNewLeaderWaitsOutItsPredecessorsNonces(t *testing.T) {
	f := newFixture(t)
	batches := f.run(10 * clock.Second)
	if len(batches) < 5 {
		t.Fatalf("%d batches in 10 s", len(batches))
	}
	first := batches[0]
	if wait := clock.Millis(first.Nonce.CreatedAtMs) - f.electedAt; wait < lease.LeaderWait {
		t.Errorf("first batch issued %d ms after the election", wait)
	}
	if !first.BudgetConfirmed || first.Leases[0].Sequence != 1 {
		t.Errorf("first batch = %v, expected a confirmed budget and sequence 1", first)
	}
	if age := first.Nonce.CreatedAtMs - first.TelemetryOldestMs; age <= 7000 {
		t.Errorf("telemetry age = %d ms, expected that of the spend price, over 7000", age)
	}
}

func TestCohortWithoutReportsIsHeld(t *testing.T) {
	f := newFixture(t)
	before := f.runToBatch(6 * clock.Second).Leases
	f.reportCounts = []uint32{0, 5, 5, 5}
	after := f.runToBatch(5 * clock.Second).Leases
	if !after[0].Hold || after[0].Sequence != before[0].Sequence+1 || lease.IsUpgrade(before[0], after[0]) {
		t.Errorf("stale cohort went from %v to %v, expected one hold", before[0], after[0])
	}
	if after[1].Hold || !lease.IsUpgrade(before[1], after[1]) {
		t.Errorf("reporting cohort went from %v to %v, expected an upgrade", before[1], after[1])
	}
}

func TestShardWithoutTheLedgerRefusesUpgrades(t *testing.T) {
	f := newFixture(t)
	f.run(6 * clock.Second)
	f.isUnreachable["ledger-1"] = true
	before := f.runToBatch(confirmationTimeout + clock.Second)
	after := f.runToBatch(5 * clock.Second)
	if after.BudgetConfirmed || after.Leases[0].Sequence != before.Leases[0].Sequence {
		t.Errorf("lease went from %v to %v with the budget confirmed = %t", before.Leases[0], after.Leases[0], after.BudgetConfirmed)
	}
}

func TestSecondaryAggregatorTakesOverAndLostTelemetryEndsInHolds(t *testing.T) {
	f := newFixture(t)
	f.run(6 * clock.Second)
	aggregators := f.controller.env.Settings.Topology.Shards[0].Aggregators
	f.isUnreachable[aggregators[0]] = true
	if batch := f.runToBatch(20 * clock.Second); batch.Leases[0].Hold {
		t.Error("leases are held although the standby answers")
	}
	f.isUnreachable[aggregators[1]] = true
	if batch := f.runToBatch(2 * clock.Second); batch.Leases[0].Hold {
		t.Error("leases are held although their telemetry is still fresh")
	}
	if batch := f.runToBatch(6 * clock.Second); !batch.Leases[0].Hold || batch.TelemetryOldestMs != 0 {
		t.Errorf("batch = %v, expected holds with no telemetry", batch)
	}
}

func TestShardHaltsWhenAnEdgeIsAheadOfItsLog(t *testing.T) {
	f := newFixture(t)
	f.positions = []*message.ShardPosition{{Epoch: 1, BatchNumber: 40}}
	if batches := f.run(10 * clock.Second); len(batches) != 0 || f.controller.machines[0].state.HaltReason() == "" {
		t.Errorf("%d batches issued, halt reason %q", len(batches), f.controller.machines[0].state.HaltReason())
	}
}

func TestMalformedLeasesAreDiscarded(t *testing.T) {
	indexed := topology.New(roletest.NewDeployment())
	for name, malformed := range map[string]*message.Lease{
		"no path":      {},
		"wrong sum":    {Pops: []uint32{0}, Weights: []uint32{999}, CeilingsKbps: []uint32{730}},
		"unknown PoP":  {Pops: []uint32{1 << 16}, Weights: []uint32{1000}, CeilingsKbps: []uint32{730}},
		"repeated PoP": {Pops: []uint32{1, 1}, Weights: []uint32{500, 500}, CeilingsKbps: []uint32{730, 730}},
		"no ceiling":   {Pops: []uint32{0}, Weights: []uint32{1000}},
	} {
		if completeLease(indexed, malformed) {
			t.Errorf("%s: lease accepted", name)
		}
	}
}

func TestNoBatchIsProposedBehindAPendingOne(t *testing.T) {
	f := newFixture(t)
	before := f.runToBatch(5 * clock.Second).Position.BatchNumber
	// Without a Flush, nothing commits.
	for end := f.now + 10*clock.Second; f.now < end; f.now += role.TickInterval {
		f.controller.Receive(f.now, "edge-1", &message.EdgeHeartbeat{Nonce: &message.Nonce{Incarnation: 9, CreatedAtMs: int64(f.now)}})
		f.controller.Tick(f.now)
		f.answerRequests()
	}
	if after := f.runToBatch(role.TickInterval).Position.BatchNumber; after != before+1 {
		t.Errorf("batch %d follows batch %d", after, before)
	}
}

func TestNewLeaderWithoutASummaryHoldsItsPredecessorsLeases(t *testing.T) {
	f := newFixture(t)
	f.run(6 * clock.Second)
	l := f.controller.leaders[0]
	if record := l.buildRecord(f.now, nil); record.TelemetryOldestMs == 0 || len(record.Changes) != 0 {
		t.Fatalf("record = %v, expected a renewal in the leader's own term", record)
	}
	// The telemetry looks as fresh to a successor, but its time is on another clock.
	l.term++
	if record := l.buildRecord(f.now, nil); record.TelemetryOldestMs != 0 || len(record.Changes) != len(f.reportCounts) {
		t.Errorf("record = %v, expected %d holds with no telemetry", record, len(f.reportCounts))
	}
}
