package node_test

import (
	"fmt"
	"math"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/audit"
)

func TestDrainEmptiesAProviderUntilItExpires(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	tr.requireShare("viewers on alpha", 2*clock.Second, 0.3, 1, tr.isOn("alpha"))
	tr.addOverride(newDrain("alpha-*"), 110*clock.Second)
	tr.requireShare("arrivals on alpha", 100*clock.Second, 0, 0, func(_ player.Report, received player.Directive) bool {
		return tr.isOn("alpha")(player.Report{Path: received.MoveTo}, received)
	})
	tr.requireShare("viewers on alpha", 2*clock.Second, 0, 0, tr.isOn("alpha"))
	tr.runFor(45 * clock.Second)
	tr.requireShare("viewers on alpha", 2*clock.Second, 0.03, 1, tr.isOn("alpha"))
	if result := tr.finish(); result.StallRatio > 0.002 {
		t.Errorf("the stall ratio is %v", result.StallRatio)
	}
}

// BenchmarkLargeDrain drains a PoP that has over 300,000 viewers.
func BenchmarkLargeDrain(b *testing.B) {
	for b.Loop() {
		tr := startTrial(b, "duration: 150s\nwarmup: 20s\ntopology: {regions: 1}\naudience: {peak_viewers: 1150000}",
			engine.Options{WorkerCount: runtime.GOMAXPROCS(0)})
		isOnPop := tr.isOn("alpha-r01-1")
		share := tr.measureShare(2*clock.Second, isOnPop)
		startedAt := tr.Cluster.Now()
		tr.addOverride(newDrain("alpha-r01-1"), clock.Hour)
		for tr.measureShare(2*clock.Second, isOnPop) > share/100 {
			continue
		}
		b.ReportMetric(share*float64(tr.Scenario.Audience.PeakViewers), "drained-viewers")
		b.ReportMetric((tr.Cluster.Now() - startedAt).Seconds(), "seconds-to-99%")
		b.ReportMetric(tr.finish().StallRatio, "stall-ratio")
	}
}

func TestPinForbidAndLimitReachOnlyTheirCohorts(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	tr.addOverride(&message.Override{Kind: settings.KindPin, Cohorts: "r01/isp004/*", Pops: []string{"cobalt-r02-1"}}, clock.Hour)
	tr.addOverride(&message.Override{Kind: settings.KindForbid, Cohorts: "r02/isp001/*", Provider: "bravo"}, clock.Hour)
	tr.addOverride(&message.Override{Kind: settings.KindLimit, Cohorts: "*/isp002/tv", CeilingKbps: 1500}, clock.Hour)
	isIn := func(sent player.Report, part string) bool {
		return strings.Contains(tr.topology.FormatCohort(sent.Cohort), part)
	}
	isLimitedAndAbove := func(sent player.Report, received player.Directive) bool {
		return isIn(sent, "/isp002/tv") && received.Ceiling.Kbps > 1100
	}
	tr.requireShare("ceilings above the limit", 90*clock.Second, 0, 0, isLimitedAndAbove)
	tr.requireShare("viewers on an excluded PoP", 2*clock.Second, 0, 0, func(sent player.Report, received player.Directive) bool {
		return isIn(sent, "r01/isp004/") && sent.Path != topology.NoPop && !tr.isOn("cobalt-r02-1")(sent, received) ||
			isIn(sent, "r02/isp001/") && tr.isOn("bravo")(sent, received)
	})
	tr.requireShare("other viewers on bravo above the limit", 2*clock.Second, 0.15, 1, func(sent player.Report, received player.Directive) bool {
		return tr.isOn("bravo")(sent, received) && sent.BitrateKbps > 1500
	})
	tr.changeSettings(func(draft *settings.Draft) error { return draft.RemoveOverride(4) })
	tr.runFor(15 * clock.Second)
	tr.requireShare("ceilings above the undone limit", 2*clock.Second, 0.05, 1, isLimitedAndAbove)
	tr.finish()
}

func TestOverridesOutlastTheLedgerAndAnEdgeRestart(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	tr.addOverride(&message.Override{Kind: settings.KindLimit, Cohorts: settings.AllCohorts, CeilingKbps: 730}, clock.Hour)
	tr.addOverride(newDrain("alpha-r01-1"), clock.Hour)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger, config.RoleController), (*cluster.Process).Kill)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge), (*cluster.Process).CutPower)()
	tr.requireShare("directives that break an override", 60*clock.Second, 0, 0, func(_ player.Report, received player.Directive) bool {
		return received.Ceiling.Kbps > 730 || tr.isOn("alpha-r01-1")(player.Report{Path: received.MoveTo}, received)
	})
	tr.finish()
}

func TestFreezeNeedsNoQuorumAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+"events: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3}]", engine.Options{})
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	restartLedgers := cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	tr.call(edges[0], func(now clock.Millis, n *node.Node) error { return storeFreeze(n, newFreezeOrder(now, true, "test")) })
	tr.runFor(deliveryDuration)
	isSteering := func(sent player.Report, received player.Directive) bool {
		return isMove(sent, received) || sent.Held.Kbps != 0 && received.Ceiling.Kbps > sent.Held.Kbps
	}
	tr.requireShare("moves and raises", 20*clock.Second, 0, 0, isSteering)

	cluster.InjectEach(edges, (*cluster.Process).CutPower)()
	restartLedgers()
	tr.requireShare("moves and raises after a power loss", 20*clock.Second, 0, 0, isSteering)
	tr.requireShare("joins", 10*clock.Second, 0.001, 1, func(sent player.Report, received player.Directive) bool {
		return sent.Path == topology.NoPop && received.MoveTo != topology.NoPop
	})
	edges[0].KillWithDisk(disk.New())()
	tr.runFor(deliveryDuration)
	tr.requireShare("moves and raises after a disk loss", 10*clock.Second, 0, 0, isSteering)
	if freeze := tr.getStatus().Freeze; !freeze.IsFrozen || freeze.Author != "ana" {
		t.Errorf("the status shows %+v", freeze)
	}

	tr.call(tr.Cluster.ListProcesses(config.RoleLedger)[0], func(now clock.Millis, n *node.Node) error { return storeFreeze(n, newFreezeOrder(now, false, "test")) })
	tr.requireShare("moves after the freeze", 20*clock.Second, 0.002, 1, isMove)
	tr.finish()
}

func TestNamedEdgesOnEmptyDisksObeyAFreezeWithoutTheLedger(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+"budget: {cap_ratio: 3}\nevents: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3}]", engine.Options{})
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	tr.call(edges[0], func(now clock.Millis, n *node.Node) error { return storeFreeze(n, newFreezeOrder(now, true, "test")) })
	tr.runFor(deliveryDuration)
	cluster.InjectEach(edges, func(p *cluster.Process) func() { return p.KillWithDisk(disk.New()) })()
	tr.requireShare("moves", 30*clock.Second, 0, 0, isMove)
	for _, p := range edges {
		if !p.GetNode().GetFreeze().GetFrozen() {
			t.Errorf("%s is not frozen", p)
		}
	}
}

func TestFreezeOrdersWithoutALedgerAreAuditedOnce(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	restartLedgers := cluster.InjectEach(ledgers, (*cluster.Process).Kill)
	for _, isFrozen := range []bool{true, false} {
		// The second edge learns of each order from the first, before the operator's request arrives.
		orderedAt := tr.topology.Windows.Origin + tr.Cluster.Now()
		for _, edge := range edges {
			tr.call(edge, func(_ clock.Millis, n *node.Node) error {
				return storeFreeze(n, newFreezeOrder(orderedAt, isFrozen, fmt.Sprint("frozen ", isFrozen)))
			})
			tr.runFor(2 * clock.Second)
		}
	}
	restartLedgers()
	tr.runFor(10 * clock.Second)
	tr.Cluster.FindLeader(config.RoleLedger, 0).Kill()()
	tr.runFor(10 * clock.Second)
	require.NoError(t, tr.Cluster.Close())
	var replayed strings.Builder
	directory := archive.Directory{FileSystem: ledgers[0].GetDisk(), Path: cluster.DataDirectory}
	require.NoError(t, directory.Replay(&replayed, archive.Selection{From: audit.Beginning, Until: audit.End}))
	expected := []string{`"frozen":true,"author":"ana","reason":"frozen true"`, `"author":"ana","reason":"frozen false"`}
	if actual := regexp.MustCompile(`("frozen":true,)?"author":"ana","reason":"[^"]*"`).FindAllString(replayed.String(), -1); !slices.Equal(actual, expected) {
		t.Errorf("the audit log has the orders %q, expected %q", actual, expected)
	}
}

// listOpenFindings returns the texts of the open findings of kind in the next status.
func (tr *trial) listOpenFindings(kind status.FindingKind) (texts []string) {
	for _, finding := range tr.getStatus().Findings {
		if finding.Kind == kind && finding.ResolvedAt.IsZero() {
			texts = append(texts, finding.Text)
		}
	}
	return texts
}

func TestPartialTelemetryLossRaisesAFindingForItsRegion(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"fraction: 0.3", "fraction: 0, delay: 3s"} {
		tr := startTrial(t, smallWorld+"events: [{at: 25s, for: 15s, type: telemetry_loss, cohorts: r01/*/*, "+loss+"}]", engine.Options{})
		for _, step := range []struct {
			at            clock.Millis
			expectedCount int
		}{{23 * clock.Second, 0}, {32 * clock.Second, 1}, {45 * clock.Second, 0}} {
			tr.RunUntil(step.at)
			texts := tr.listOpenFindings("telemetry_lost")
			if len(texts) != step.expectedCount || len(texts) > 0 && (!strings.Contains(texts[0], "of r01") || strings.Contains(texts[0], "r02")) {
				t.Errorf("%s: findings at %v are %q, expected %d about r01 alone", loss, step.at.Duration(), texts, step.expectedCount)
			}
		}
		require.NoError(t, tr.Cluster.Close())
	}
}

func TestShadowModeDecidesAndDirectsNoViewerWithItsOwnPath(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+"budget: {cap_ratio: 2}\nevents: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3}]",
		engine.Options{EditDeployment: func(d *config.Deployment) { d.Steering.Mode = config.ModeShadow }})
	tr.requireShare("directed viewers", 40*clock.Second, 0, 0, func(sent player.Report, received player.Directive) bool {
		return isMove(sent, received) || sent.Path != topology.NoPop && sent.Held.Kbps == 0 && received.Ceiling.Kbps != 0
	})
	view := tr.getStatus()
	if view.Shards[0].BatchNumber < 40 || view.Shards[0].TelemetryNewestAt.IsZero() {
		t.Errorf("the shard does not decide: %+v", view.Shards[0])
	}
	tr.editDeployment(func(d *config.Deployment) { d.Steering.Mode = config.ModeActive })
	tr.requireShare("moves in active mode", 10*clock.Second, 0.002, 1, isMove)
	tr.finish()
}

func TestCanaryMovesOnlyItsShareAndComparesWithTheRest(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld+"events: [{at: 30s, type: peering, cohorts: '*/isp001/*', pops: 'alpha-*', factor: 0.03}]", engine.Options{})
	tr.editDeployment(func(d *config.Deployment) { d.Steering = config.Steering{Mode: config.ModeCanary, CanaryShare: 0.3} })
	current := tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings()
	moveCounts := map[bool]int{}
	tr.observe = func(sent player.Report, received player.Directive) {
		if isMove(sent, received) {
			moveCounts[current.IsSteered(sent.Session)]++
		}
	}
	var comparison *status.Comparison
	for range 100 {
		comparison = tr.getStatus().Comparison
	}
	if moveCounts[false] != 0 || moveCounts[true] < 100 {
		t.Errorf("%d steered and %d unsteered sessions moved", moveCounts[true], moveCounts[false])
	}
	steered := comparison.Steered
	unsteered := comparison.Unsteered
	if share := steered.ViewerHours / (steered.ViewerHours + unsteered.ViewerHours); math.Abs(share-0.3) > 0.03 ||
		steered.StallRatio > unsteered.StallRatio/2 {
		t.Errorf("comparison %+v", comparison)
	}
	tr.finish()
}

func TestCapAndTopologyChangesTakeEffect(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	before := tr.getStatus()
	tr.changeSettings(func(draft *settings.Draft) error { draft.SetCap(before.Budget.CapDollars/2, nil, false); return nil })
	tr.runFor(20 * clock.Second)
	if after := tr.getStatus(); after.Audience.MeanBitrateKbps > 0.7*before.Audience.MeanBitrateKbps || after.Budget.IsCapPending {
		t.Errorf("with half the cap: %+v and %+v; before: %+v", after.Audience, after.Budget, before.Audience)
	}
	tr.changeSettings(func(draft *settings.Draft) error { draft.SetCap(before.Budget.SpentDollars, nil, false); return nil })
	if budget := tr.getStatus().Budget; !budget.IsCapPending || budget.LowestCapDollars <= budget.SpentDollars {
		t.Errorf("with a cap below the spend: %+v", budget)
	}
	tr.editDeployment(func(d *config.Deployment) {
		d.Budget.CapDollars = before.Budget.CapDollars
		d.Providers[1].PricePerGB = 0.0025
		d.Pops[1].Retired = true
		d.ISPs = append(d.ISPs, "added")
		d.LadderKbps = slices.Delete(d.LadderKbps, 6, 8)
		d.Pops = append(d.Pops, config.Pop{Name: "added", Provider: "alpha", Region: "r01"})
		agent := &d.Nodes[slices.IndexFunc(d.Nodes, func(n config.Node) bool { return n.Role == config.RolePopAgent })]
		agent.Pops = append(agent.Pops, "added")
	})
	tr.requireShare("ceilings above the new ladder", 80*clock.Second, 0, 0, func(_ player.Report, received player.Directive) bool {
		return received.Ceiling.Kbps > 4500
	})
	if after := tr.getStatus(); after.Pops[1].ViewerCount != 0 || after.Audience.MeanBitrateKbps < 0.75*before.Audience.MeanBitrateKbps {
		t.Errorf("with the cap restored: %+v; the retired PoP has %d viewers", after.Audience, after.Pops[1].ViewerCount)
	}
	tr.finish()
}

func TestEachWindowSpendsUpToItsOwnCap(t *testing.T) {
	t.Parallel()
	const window = 2 * clock.Minute
	tr := startTrial(t, strings.Replace(smallWorld, "3m", "6m", 1)+"budget: {window: 2m, cap_ratio: 0.6}", engine.Options{})
	initialCap := tr.topology.Deployment.Budget.CapDollars
	billedMicros := make([]int64, 4)
	tr.OnRecord = append(tr.OnRecord, func(record history.Record) {
		if record.Type == history.TypeBill {
			billedMicros[record.TimeMs/int64(window)] += record.Micros
		}
	})
	tr.changeSettings(func(draft *settings.Draft) error { draft.SetCap(initialCap/2, nil, true); return nil })
	tr.RunUntil(2*window + 5*clock.Second)
	tr.changeSettings(func(draft *settings.Draft) error { draft.SetCap(1.3*initialCap, nil, false); return nil })
	tr.finish()
	for index, factor := range []float64{0.5, 1.3} {
		if ratio := float64(billedMicros[index+1]) / 1e6 / (factor * initialCap); ratio < 0.88 || ratio > 1 {
			t.Errorf("window %d billed %v of its cap", index+1, ratio)
		}
	}
}

func TestPinReturnsViewersToThePathThatTheyJustLeft(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	for _, kind := range []string{settings.KindPin, settings.KindForbid, settings.KindPin} {
		tr.runFor(3 * clock.Second)
		tr.addOverride(&message.Override{Kind: kind, Cohorts: "r01/isp004/*", Pops: []string{"cobalt-r01-1"}}, 35*clock.Second)
		tr.runFor(28 * clock.Second)
	}
	tr.requireShare("pinned viewers elsewhere", 2*clock.Second, 0, 0, func(sent player.Report, received player.Directive) bool {
		return strings.HasPrefix(tr.topology.FormatCohort(sent.Cohort), "r01/isp004/") && sent.Path != topology.NoPop && !tr.isOn("cobalt")(sent, received)
	})
	tr.finish()
}

func TestStatusNamesTheCauseOfAnIncident(t *testing.T) {
	for _, incident := range []struct{ text, kind, expected string }{
		{"events: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3}]", "pop_capacity_lost", "alpha-r01-1 reports 30%"},
		{"events: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3, silent: true}]", "pop_underdelivers", "alpha-r01-1"},
		{"events: [{at: 30s, type: pop_down, pops: bravo-r02-*}]", "pop_silent", "bravo-r02-1, bravo-r02-2, bravo-r02-3"},
		{"events: [{at: 30s, type: peering, cohorts: r01/isp001/*, pops: alpha-*, factor: 0.1}]", "peering", "r01/isp001"},
		{"events: [{at: 30s, type: access, cohorts: r01/isp002/*, factor: 0.08}]", "last_mile", "r01/isp002"},
		{"events: [{at: 30s, type: telemetry_loss, cohorts: r02/*/*, fraction: 1}]", "telemetry_stale", "(r02)"},
		{"faults: [{at: 30s, for: 1m, type: kill, targets: [{role: controller, count: 2}]}]", "shard_leaderless", "(r01)"},
	} {
		t.Run(incident.kind, func(t *testing.T) {
			t.Parallel()
			tr := startTrial(t, strings.Replace(smallWorld, "3m", "70s", 1)+incident.text, engine.Options{})
			view := tr.getStatus()
			if len(view.Findings) > 0 || math.Abs(float64(view.Audience.ViewerCount-viewerCount)) > 0.02*viewerCount {
				t.Errorf("before the incident: findings %+v, audience %+v", view.Findings, view.Audience)
			}
			for range 45 {
				view = tr.getStatus()
			}
			if !slices.ContainsFunc(view.Findings, func(f status.Finding) bool {
				return string(f.Kind) == incident.kind && strings.Contains(f.Text, incident.expected)
			}) {
				t.Errorf("findings %+v, expected one that names %q", view.Findings, incident.expected)
			}
			tr.finish()
		})
	}
}

func TestRestartOfAllPopAgentsShowsNoUnderdeliveringPop(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, `
duration: 200s
warmup: 20s
topology: {regions: 2, isps_per_region: 4}
audience: {peak_viewers: 2000, mean_session: 10m}
conditions: {preset: field}
budget: {window: 3m}
`, engine.Options{})
	tr.RunUntil(60 * clock.Second)
	tr.Cluster.Schedule(70*clock.Second, cluster.InjectEach(tr.Cluster.ListProcesses(config.RolePopAgent), (*cluster.Process).Kill))
	for range 20 {
		for _, finding := range tr.getStatus().Findings {
			if finding.Kind == "pop_underdelivers" && finding.Severity == status.Critical {
				t.Fatalf("at %d ms: %s", tr.Cluster.Now(), finding.Text)
			}
		}
	}
}

func TestOrderThatAnEdgeStoredUnderAWrongClockDoesNotUndoALaterFreeze(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	orderFreeze := func(targets []*cluster.Process, isFrozen bool) {
		orderedAt := tr.topology.Windows.Origin + tr.Cluster.Now()
		for _, target := range targets {
			tr.call(target, func(_ clock.Millis, n *node.Node) error {
				return storeFreeze(n, newFreezeOrder(orderedAt, isFrozen, "test"))
			})
		}
	}
	correctClock := edges[0].StepClock(30 * clock.Minute)
	edges[0].Kill()()
	tr.runFor(deliveryDuration)
	orderFreeze(edges, false)
	restart := edges[0].Kill()
	correctClock()
	orderFreeze(edges[1:], true)
	restart()
	tr.runFor(deliveryDuration)
	for _, edge := range edges {
		if !edge.GetNode().GetFreeze().GetFrozen() {
			t.Errorf("%s is not frozen", edge)
		}
	}
}
