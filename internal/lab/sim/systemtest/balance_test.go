package systemtest

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// newSplitScenario returns four equal regions of three shards each, on six aggregators.
func newSplitScenario(duration time.Duration) *scenario.Scenario {
	world := newScenario(duration)
	world.Topology.Regions = 4
	world.Topology.RegionSkew = 0
	world.Topology.ISPSkew = 0
	world.Cluster.Shards = 12
	world.Cluster.Aggregators = 6
	return world
}

// watchEventLoad measures the events that reach the busiest aggregator in [from, until), relative to the mean.
func (s *system) watchEventLoad(from, until clock.Millis) (getHighestRatio func() float64) {
	byteCounts := map[*cluster.Process]int{}
	totalCount := 0
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.EventBatch); isBatch && m.SentAt >= from && m.SentAt < until {
			byteCounts[m.To] += len(batch.Events)
			totalCount += len(batch.Events)
		}
	})
	return func() float64 {
		return float64(slices.Max(slices.Collect(maps.Values(byteCounts)))*s.Scenario.Cluster.Aggregators) / float64(totalCount)
	}
}

func TestAggregatorsFollowASurgeWithoutAGapOrFlapping(t *testing.T) {
	t.Parallel()
	const moveText = "controller: moving to another aggregator"
	world := newSplitScenario(3 * time.Minute)
	world.Audience.PeakViewers = 3000
	// The surge hits the shards of one aggregator.
	planned := topology.New(world.BuildDeployment(time.Unix(0, 0)))
	for _, shard := range planned.Shards {
		if slices.Contains(shard.Aggregators, "aggregator-1") {
			cohorts := path.Dir(planned.FormatCohort(shard.Cohorts[0])) + "/*"
			world.Events = append(world.Events, scenario.Event{At: 30 * time.Second, Ramp: 5 * time.Second, Type: scenario.EventSurge, Cohorts: cohorts, Factor: new(3.0)})
		}
	}
	s := startSystem(t, world, engine.Options{})
	getLongestGap := s.watchFreshBatches()
	getRatioBefore := s.watchEventLoad(38*second, 42*second)
	getRatioAfter := s.watchEventLoad(100*second, 180*second)
	earlyMoveCount := 0
	settingsVersion := uint64(0)
	s.Cluster.Schedule(100*second, func() {
		earlyMoveCount = s.Cluster.CountLogMessages()[moveText]
		settingsVersion = s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings().Version
	})
	// A summary from an aggregator whose window is not full would lack viewers.
	lowestViewerCount := float32(3000)
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if summary, isSummary := m.Payload.(*message.Summary); isSummary && m.SentAt > 10*second {
			var total telemetry.Totals
			telemetry.ForEachCell(summary, func(cell telemetry.Cell) { total.Add(&cell.Totals) })
			lowestViewerCount = min(lowestViewerCount, total.Viewers)
		}
	})
	s.requirePromises()
	t.Logf("the busiest aggregator went from %.2f to %.2f times the mean in %d moves; longest gap %d ms; least viewers %.0f",
		getRatioBefore(), getRatioAfter(), earlyMoveCount, getLongestGap(), lowestViewerCount)
	if getRatioBefore() < 1.5 || getRatioAfter() > 1.3 || getLongestGap() > 1500 || lowestViewerCount < 0.95*250 {
		t.Error("expected from over 1.5 to under 1.3, with no gap over 1500 ms and at least 95% of a shard's 250 viewers in each summary")
	}
	if lateMoveCount := s.Cluster.CountLogMessages()[moveText] - earlyMoveCount; lateMoveCount > 0 {
		t.Errorf("%d moves under a steady load", lateMoveCount)
	}
	if settingsVersion != 1 {
		t.Errorf("the settings have version %d, expected 1", settingsVersion)
	}
}

func TestShardsSurviveTheLossOfTheirAggregatorsInTurn(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSplitScenario(2*time.Minute), engine.Options{})
	getLongestGap := s.watchFreshBatches()
	for index, name := range s.Cluster.GetTopology().Shards[0].Aggregators {
		s.Cluster.ScheduleFault(10*second+clock.Millis(index)*30*second, 0, s.Cluster.FindProcess(name).Kill)
	}
	// The shard's new aggregators must outlast its leader and the ledger.
	s.Cluster.ScheduleFault(80*second, 0, func() func() { return s.Cluster.FindLeader(config.RoleController, 0).Kill() })
	s.Cluster.ScheduleFault(80*second, 0, func() func() { return s.Cluster.FindLeader(config.RoleLedger, 0).Kill() })
	s.requirePromises()
	if getLongestGap() > 3*second {
		t.Errorf("an edge had no fresh batch of a shard for %d ms", getLongestGap())
	}
}

func TestLeadershipsReturnToARestartedControllerWithoutALongGap(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSplitScenario(2*time.Minute), engine.Options{})
	restarted := s.Cluster.ListProcesses(config.RoleController)[0]
	getLongestGap := s.watchFreshBatches()
	s.Cluster.ScheduleFault(10*second, 5*second, restarted.Kill)
	var ledCount int
	s.Cluster.Schedule(119*second, func() { ledCount = restarted.GetHost().CountLedGroups() })
	s.requirePromises()
	if transferCount := s.Cluster.CountLogMessages()["controller: transferring leadership"]; ledCount != 4 || transferCount > 5 || getLongestGap() > 3*second {
		t.Errorf("the controller leads %d shards after %d transfers, with a gap of %d ms; expected 4 after at most 5, and 3000 ms",
			ledCount, transferCount, getLongestGap())
	}
}

func TestNoLeadershipIsTransferredWhileTelemetryReturns(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSplitScenario(65*time.Second), engine.Options{})
	// The controller is due to get its leaderships back at 45 s.
	s.Cluster.ScheduleFault(10*second, 5*second, s.Cluster.ListProcesses(config.RoleController)[0].Kill)
	s.scheduleFault(41*second, 3*second, (*cluster.Process).Kill, config.RoleEdge)
	countTransfersUntil := func(at clock.Millis) int {
		s.RunUntil(at)
		return s.Cluster.CountLogMessages()["controller: transferring leadership"]
	}
	before := countTransfersUntil(43 * second)
	during := countTransfersUntil(48 * second)
	after := countTransfersUntil(60 * second)
	if during != before || after == during {
		t.Errorf("%d transfers from 43 to 48 s and %d from 48 to 60 s, expected 0 and at least 1", during-before, after-during)
	}
}

// scheduleChange commits, at the time at, a version of the settings with change applied.
func (s *system) scheduleChange(at clock.Millis, change func(*config.Deployment)) {
	s.Cluster.Schedule(at, func() {
		s.Cluster.FindLeader(config.RoleLedger, 0).Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
			draft, err := settings.NewDraft(n.Settings(), now, "test", "change of the deployment")
			require.NoError(s.t, err)
			change(draft.Deployment)
			encoded, _, err := draft.Build()
			require.NoError(s.t, err)
			require.NoError(s.t, n.Core().(*ledger.Ledger).ProposeSettings(now, encoded))
		}))
	})
}

func (s *system) scheduleNodeChange(at clock.Millis, change func([]config.Node) []config.Node) {
	s.scheduleChange(at, func(d *config.Deployment) { d.Nodes = change(d.Nodes) })
}

func TestAddedAggregatorTakesItsShareAndRemovedOneIsReplaced(t *testing.T) {
	t.Parallel()
	world := newSplitScenario(100 * time.Second)
	world.Cluster.Aggregators = 2
	s := startSystem(t, world, engine.Options{})
	added := config.Node{Name: "aggregator-3", Role: config.RoleAggregator, Site: "site-c"}
	s.scheduleNodeChange(5*second, func(nodes []config.Node) []config.Node { return append(nodes, added) })
	s.Cluster.Schedule(7*second, func() {
		s.Cluster.AddProcess(added, s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings().Topology.Deployment)
	})
	s.scheduleNodeChange(50*second, func(nodes []config.Node) []config.Node {
		return slices.DeleteFunc(nodes, func(node config.Node) bool { return node.Name == "aggregator-1" })
	})
	// Only the replacements of aggregator-1 remain after this.
	s.Cluster.ScheduleFault(65*second, 0, s.Cluster.FindProcess("aggregator-2").Kill)
	getLongestGap := s.watchFreshBatches()
	getHighestShare := s.watchEventLoad(40*second, 50*second)
	// The ratio is relative to the mean of the first two aggregators.
	s.requirePromises()
	if getHighestShare() > 0.8 || getLongestGap() > 1500 {
		t.Errorf("the busiest aggregator has %.2f of its former load and the longest gap is %d ms, expected at most 0.8 and 1500 ms",
			getHighestShare(), getLongestGap())
	}
}
