package status

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// popFixture is a fixture whose first PoP has 300 viewers.
type popFixture struct {
	*fixture
	report *message.PopStatus
	isDown bool
}

func newPopFixture(t *testing.T) *popFixture {
	f := &popFixture{fixture: newFixture(t), report: &message.PopStatus{CapacityKbps: 1_000_000, EstimatedCapacityKbps: 1_000_000}}
	for _, edge := range f.Settings.Topology.ListNodes(config.RoleEdge) {
		f.Statuses[edge].Edge = &message.EdgeStatus{}
	}
	counts := []*message.Headcount{{ViewerCount: 300, BitrateSumKbps: 300_000}}
	f.getFirstStatus(config.RoleEdge).Edge = &message.EdgeStatus{Regions: counts, Pops: counts}
	f.getFirstStatus(config.RolePopAgent).Pops = []*message.PopStatus{f.report}
	f.playSeconds(10)
	return f
}

func (f *popFixture) playSeconds(count int) (cluster *Cluster) {
	for range count {
		if !f.isDown {
			f.report.ReportedAtMs = int64(f.Now)
		}
		cluster = f.advanceSeconds(1)
	}
	return cluster
}

func (f *popFixture) drainPop(t *testing.T) {
	override, err := settings.NewOverride(f.Settings.Topology, &message.Override{
		Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{f.Settings.Topology.Pops[0].Name}, ExpiresAtMs: int64(f.Now + clock.Hour),
	})
	require.NoError(t, err)
	f.Settings.Overrides = append(f.Settings.Overrides, override)
}

func requireOpenSeverity(t *testing.T, cluster *Cluster, kind FindingKind, expected Severity) {
	t.Helper()
	var actual Severity
	if findings := listFindings(cluster, kind); len(findings) > 0 && findings[0].ResolvedAt.IsZero() {
		actual = findings[0].Severity
	}
	if actual != expected || expected != "" && cluster.Pops[0].Health == PopHealthy {
		t.Fatalf("%s has the severity %q, expected %q; the PoP is %s", kind, actual, expected, cluster.Pops[0].Health)
	}
}

func TestDrainDoesNotResolveAnOutage(t *testing.T) {
	f := newPopFixture(t)
	f.isDown = true
	f.playSeconds(20)
	f.drainPop(t)
	requireOpenSeverity(t, f.playSeconds(300), kindPopSilent, Critical)
	f.isDown = false
	requireOpenSeverity(t, f.playSeconds(1), kindPopSilent, "")

	t.Log("a PoP that stops while it is drained, as for maintenance, gets a notice")
	f.playSeconds(120)
	f.isDown = true
	requireOpenSeverity(t, f.playSeconds(20), kindPopSilent, Notice)
}

func TestUntestedEstimateDoesNotResolveABrownout(t *testing.T) {
	f := newPopFixture(t)
	f.report.EstimatedCapacityKbps = 200_000
	f.playSeconds(60)
	f.getFirstStatus(config.RolePopAgent).StartedAtMs = int64(f.Now)
	f.report.EstimatedCapacityKbps = 1_000_000
	requireOpenSeverity(t, f.playSeconds(30), kindPopUnderdelivers, Critical)
	f.drainPop(t)
	drained := f.playSeconds(300)
	requireOpenSeverity(t, drained, kindPopUnderdelivers, Critical)
	f.Settings.Overrides = nil
	if finding := listFindings(f.playSeconds(50), kindPopUnderdelivers)[0]; !finding.ResolvedAt.Equal(drained.Time) {
		t.Errorf("finding %+v, expected it resolved since %v", finding, drained.Time)
	}
}

func TestLostCapacityOutlastsARestartOfAllNodes(t *testing.T) {
	f := newPopFixture(t)
	f.getFirstStatus(config.RolePopAgent).CapacityPeaks = []*message.CapacityPeak{{Kbps: f.report.CapacityKbps, AtMs: int64(f.Now)}}
	f.report.CapacityKbps, f.report.EstimatedCapacityKbps = 150_000, 150_000
	f.playSeconds(20)
	saved := f.monitor.ListLostPeaks()
	f.monitor = Monitor{}
	f.monitor.MergeLostPeaks(saved)
	f.getFirstStatus(config.RolePopAgent).CapacityPeaks = nil
	requireOpenSeverity(t, f.playSeconds(60), kindPopCapacityLost, Critical)
}

func TestLoadOfADeclaredPopIsAbsent(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		f := newPopFixture(t)
		f.Settings.Topology.Pops[0].IsDeclared = isDeclared
		data, err := json.Marshal(f.playSeconds(1))
		require.NoError(t, err)
		if hasLoad := strings.Contains(string(data), `"load_kbps"`); hasLoad == isDeclared {
			t.Errorf("declared: %v, has load_kbps: %v", isDeclared, hasLoad)
		}
	}
}

func TestCutOffLedgerDoesNotClaimThatThereIsNoLeader(t *testing.T) {
	f := newFixture(t)
	shard := &message.ShardStatus{Leading: true}
	f.getFirstStatus(config.RoleController).Shards = []*message.ShardStatus{shard}
	for _, id := range f.Settings.Topology.ListNodes(config.RoleLedger) {
		f.isSilent[id] = id != f.Self
	}
	if !f.advanceSeconds(10).IsLedgerLeaderless() {
		t.Error("no finding although the other ledgers are silent and no budget is confirmed")
	}
	shard.BudgetConfirmed = true
	if f.advanceSeconds(1).IsLedgerLeaderless() {
		t.Error("a finding although a leader confirms a budget")
	}
	for id := range f.Statuses {
		f.isSilent[id] = id != f.Self
	}
	if f.advanceSeconds(10).IsLedgerLeaderless() {
		t.Error("a finding although the ledger hears from no node")
	}
}

func TestForecastExcludesUnconfirmedChargesUpToTheWindowBoundary(t *testing.T) {
	f := newFixture(t)
	windows := f.Settings.Topology.Windows
	window := windows.WindowAt(f.Now)
	f.Now = windows.StartOf(window+1) - 1500
	f.getFirstStatus(config.RoleLedger).Ledger = &message.LedgerStatus{
		Leading: true, Window: int64(window), RoundAtMs: int64(f.Now), SpentMicros: 10_000_000, EstimatedMicros: 3_000_000, ForecastMicros: 8_000_000,
	}
	views := []*Cluster{f.advanceSeconds(1)}
	// The leader's status of the new window has not arrived yet.
	f.isSilent[f.Settings.Topology.ListNodes(config.RoleLedger)[0]] = true
	for _, view := range append(views, f.advanceSeconds(1)) {
		isSpendUnknown := slices.ContainsFunc(listFindings(view, kindStatusUnknown), func(f Finding) bool { return f.Subject == "spend" })
		if budget := view.Budget; isSpendUnknown || budget.SpentDollars != 10 || budget.ForecastDollars != 8 || !budget.WindowStart.Equal(windows.StartOf(window).Time()) {
			t.Errorf("at %v: budget %+v, expected $10 spent and a forecast of $8", view.Time, budget)
		}
	}
}

func TestLedgerThatMissedAnOutageOfADrainedPopAdoptsItsSeverity(t *testing.T) {
	f := newPopFixture(t)
	f.isDown = true
	f.playSeconds(20)
	f.drainPop(t)
	peerFinding := listFindings(f.playSeconds(20), kindPopSilent)[0]
	f.monitor = Monitor{}
	cluster := f.playSeconds(20)
	requireOpenSeverity(t, cluster, kindPopSilent, Notice)
	peerFinding.UnconfirmedSince = cluster.Time
	f.monitor.RestoreFindings(cluster.Time, []Finding{peerFinding})
	requireOpenSeverity(t, f.playSeconds(60), kindPopSilent, Critical)
}

func TestJoinersThatWaitForMoneyNameTheUnmeteredPops(t *testing.T) {
	f := newFixture(t)
	f.getFirstStatus(config.RoleLedger).Ledger = &message.LedgerStatus{Leading: true, RoundAtMs: int64(f.Now), UnmeteredPops: []uint32{1}}
	f.getFirstStatus(config.RoleEdge).Edge = &message.EdgeStatus{WaitingCount: 100, HasUnpaidArrival: true}
	view := f.advanceSeconds(60)
	if findings := listFindings(view, kindJoinersWaiting); len(findings) != 1 || !strings.HasSuffix(findings[0].Text, view.Pops[1].Name) {
		t.Errorf("the findings are %+v, expected one that names %s", findings, view.Pops[1].Name)
	}
}

func TestBudgetHasTheLedgersCountsOfEnforcedAndManifestViewers(t *testing.T) {
	f := newFixture(t)
	f.getFirstStatus(config.RoleLedger).Ledger = &message.LedgerStatus{
		Leading: true, Window: int64(f.Settings.Topology.Windows.WindowAt(f.Now)), EnforcedViewerCount: 70, ManifestViewerCount: 30,
	}
	if budget := f.advanceSeconds(1).Budget; budget.EnforcedViewerCount != 70 || budget.ManifestViewerCount != 30 {
		t.Errorf("the budget is %+v, expected 70 enforced viewers and 30 with manifests", budget)
	}
}

func TestLoweredDeclarationIsNoLossOfCapacity(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		f := newPopFixture(t)
		f.Settings.Topology.Pops[0].IsDeclared = isDeclared
		agent := f.getFirstStatus(config.RolePopAgent)
		agent.CapacityPeaks = MergeCapacityPeaks(f.Now, []*message.NodeStatus{agent})
		f.report.CapacityKbps /= 10
		if findings := listFindings(f.playSeconds(10), kindPopCapacityLost); (len(findings) == 0) != isDeclared {
			t.Errorf("declared: %v, findings: %+v", isDeclared, findings)
		}
	}
}

func TestLossOfThePopAgentsConfirmsNoSuspicion(t *testing.T) {
	f := newPopFixture(t)
	f.report.EstimatedCapacityKbps = 400_000
	f.playSeconds(2)
	agent := f.Settings.Topology.ListNodes(config.RolePopAgent)[0]
	for second := range 90 {
		if f.isSilent[agent] = second < 40; second == 40 {
			f.Statuses[agent].StartedAtMs = int64(f.Now)
		} else if second == 45 {
			f.report.EstimatedCapacityKbps = 1_000_000
		}
		if findings := listFindings(f.playSeconds(1), kindPopUnderdelivers); len(findings) > 0 && !findings[0].IsSuspected {
			t.Fatalf("after %d s: finding %+v, expected at most a suspicion", second, findings[0])
		}
	}
}

func TestFindingAboutReportsListsEachPop(t *testing.T) {
	f := newFixture(t)
	agent := f.getFirstStatus(config.RolePopAgent)
	for id := range f.Settings.Topology.Pops {
		agent.Pops = append(agent.Pops, &message.PopStatus{Pop: uint32(id), ReportedAtMs: int64(f.Now), AdvertProblem: "reports are late"})
	}
	if members := listFindings(f.advanceSeconds(1), kindPopReportsUnusable)[0].Members; len(members) != len(agent.Pops) {
		t.Errorf("members %+v, expected %d PoPs", members, len(agent.Pops))
	}
}

func TestBriefGapInTheReportsIsNoOutage(t *testing.T) {
	f := newPopFixture(t)
	f.isDown = true
	requireOpenSeverity(t, f.playSeconds(5), kindPopSilent, "")
	requireOpenSeverity(t, f.playSeconds(2), kindPopSilent, Critical)
}

func TestViewersOfAKilledEdgeCountOnce(t *testing.T) {
	f := newPopFixture(t)
	edges := f.Settings.Topology.ListNodes(config.RoleEdge)
	killed, peer := f.Statuses[edges[0]], f.Statuses[edges[1]]
	killed.Edge.Steered = killed.Edge.Regions[0]
	f.playSeconds(1)
	killedAtMs := killed.CreatedAtMs
	for second := range 6 {
		f.Now += clock.Second
		if peer.CreatedAtMs = int64(f.Now); second > 0 {
			peer.Edge = killed.Edge
		}
		cluster := f.monitor.Observe(f.Snapshot)
		if cluster.Audience.ViewerCount != 300 || cluster.Regions[0].ViewerCount != 300 {
			t.Errorf("%d ms after the kill, the audience is %+v, expected 300 viewers", int64(f.Now)-killedAtMs, cluster.Audience)
		}
	}
}

func TestCapThatPaysForTheCommitmentsIsNotPending(t *testing.T) {
	f := newFixture(t)
	window := f.Settings.Topology.Windows.WindowAt(f.Now)
	limit, _ := f.Settings.GetCap(window)
	f.getFirstStatus(config.RoleLedger).Ledger = &message.LedgerStatus{Leading: true, Window: int64(window), IsCapPending: true, CommittedMicros: int64(limit / 2)}
	if findings := listFindings(f.advanceSeconds(1), kindCapPending); len(findings) > 0 {
		t.Errorf("the findings are %+v, expected none", findings)
	}
}

func TestArrivalsThatAGateHoldsAreNoFailureOfItsPop(t *testing.T) {
	for _, advertProblem := range []string{"", "a new pop-agent is taking over"} {
		f := newPopFixture(t)
		f.Settings.Topology.Pops[0].Gate = config.GateSelfRun
		f.report.AdvertProblem, f.report.FailingCount, f.report.ProgressCount = advertProblem, 3, 15
		if findings := listFindings(f.playSeconds(40), kindPopFailing); (len(findings) == 0) != (advertProblem != "") {
			t.Errorf("with the problem %q, the findings are %+v, expected one only without a problem", advertProblem, findings)
		}
	}
}
