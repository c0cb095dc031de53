package node_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/runtime/clock"
)

// observeLedger returns the view of process after one more second.
func (tr *trial) observeLedger(process *cluster.Process) *status.Cluster {
	tr.runFor(clock.Second)
	return tr.monitor.Observe(process.GetNode().GetStatusSnapshot())
}

func findOpenFinding(view *status.Cluster, kind status.FindingKind) *status.Finding {
	if index := slices.IndexFunc(view.Findings, func(f status.Finding) bool { return f.Kind == kind && f.ResolvedAt.IsZero() }); index >= 0 {
		return &view.Findings[index]
	}
	return nil
}

const capacityLoss = "events: [{at: 22s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}]\n"

func TestPartitionedLedgersShowNoOldFigureAsLive(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+capacityLoss+"faults: [{at: 30s, for: 30s, type: partition, targets: [{role: ledger, count: all}]}]", engine.Options{})
	ledger := tr.Cluster.ListProcesses(config.RoleLedger)[0]
	tr.RunUntil(27 * clock.Second)
	before := tr.observeLedger(ledger)
	tr.RunUntil(55 * clock.Second)
	view := tr.observeLedger(ledger)
	data, err := json.Marshal(view)
	require.NoError(t, err)
	for _, member := range []string{"stall_ratio", "moves_per_second", "load_kbps", "batch_number"} {
		if bytes.Contains(data, []byte(`"`+member+`"`)) {
			t.Errorf("the status has %s, which is unknown", member)
		}
	}
	if budget := view.Budget; budget.Coverage.IsCurrent() && budget.SpentDollars < 1.5*before.Budget.SpentDollars {
		t.Errorf("spend went from %+v to %+v, expected it to rise or be stale", before.Budget, budget)
	}
	lost := findOpenFinding(view, "pop_capacity_lost")
	if lost == nil || lost.UnconfirmedSince.IsZero() || findOpenFinding(view, "status_unknown") == nil || findOpenFinding(view, "shard_leaderless") != nil {
		t.Errorf("findings during the partition: %+v", view.Findings)
	}
	if sample := tr.monitor.GetTimeline()[1]; sample.ViewerCount != nil {
		t.Errorf("the timeline has %d viewers, expected a gap", *sample.ViewerCount)
	}
	tr.RunUntil(70 * clock.Second)
	view = tr.observeLedger(ledger)
	if view.Audience.Coverage.State != status.CoverageLive || view.Budget.Coverage.State != status.CoverageLive || findOpenFinding(view, "status_unknown") != nil {
		t.Errorf("after the partition: audience %+v, budget %+v, findings %+v", view.Audience, view.Budget, view.Findings)
	}
}

func TestSpendIsStaleWithoutALedgerQuorum(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	cluster.InjectEach(ledgers[1:], (*cluster.Process).Kill)
	tr.runFor(10 * clock.Second)
	view := tr.observeLedger(ledgers[0])
	if coverage := view.Budget.Coverage; coverage.State != status.CoverageStale || view.Time.Sub(coverage.AsOf) < 10*time.Second ||
		view.Audience.Coverage.State != status.CoverageLive {
		t.Errorf("at %v: budget %+v, audience %+v", view.Time, view.Budget, view.Audience)
	}
}

func TestCommitmentsAreNotCurrentBeforeANewLeadersFirstRound(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	// Each kill has another phase relative to the statuses.
	for range 5 {
		tr.runFor(clock.Second / 5)
		leader := tr.observeLedger(ledgers[0]).Budget.Leader
		index := slices.IndexFunc(ledgers, func(p *cluster.Process) bool { return string(p.ID) == leader })
		restart := ledgers[index].Kill()
		var budget status.Budget
		for range 6 {
			tr.runFor(clock.Second)
			for _, ledger := range slices.Concat(ledgers[:index], ledgers[index+1:]) {
				if budget = tr.monitor.Observe(ledger.GetNode().GetStatusSnapshot()).Budget; budget.Coverage.IsCurrent() && budget.CommittedDollars < budget.SpentDollars {
					t.Fatalf("committed_dollars is below spent_dollars in %+v", budget)
				}
			}
		}
		if !budget.Coverage.IsCurrent() || budget.Leader == leader {
			t.Fatalf("6 s after the kill of %s, the budget is %+v, expected a current one from another leader", leader, budget)
		}
		restart()
		tr.runFor(3 * clock.Second)
	}
}

func TestLostCapacityIsReportedAfterRestarts(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+capacityLoss, engine.Options{})
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	tr.runFor(5 * clock.Second)
	for _, restarted := range [][]*cluster.Process{ledgers, tr.Cluster.ListProcesses(config.RolePopAgent), ledgers[:1]} {
		cluster.InjectEach(restarted, (*cluster.Process).Kill)()
		tr.monitor = status.Monitor{}
		tr.runFor(10 * clock.Second)
		if view := tr.observeLedger(ledgers[0]); findOpenFinding(view, "pop_capacity_lost") == nil {
			t.Fatalf("findings after a restart of %v: %+v", restarted, view.Findings)
		}
	}
}
