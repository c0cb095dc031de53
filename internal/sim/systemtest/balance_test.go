package systemtest

import (
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/sim/cluster"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/sim/scenario"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// newSplitScenario returns four equal regions of three shards each, on six aggregators.
func newSplitScenario(duration time.Duration) *scenario.Scenario {
	world := newScenario(duration)
	world.Topology.Regions, world.Topology.RegionSkew, world.Topology.ISPSkew = 4, 0, 0
	world.Cluster.Shards, world.Cluster.Aggregators = 12, 6
	return world
}

// watchEventLoad measures the events that reach the busiest aggregator in [from, until), relative to the mean.
func (s *system) watchEventLoad(from, until clock.Millis) (getHighestRatio func() float64) {
	byteCounts, totalCount := map[*cluster.Process]int{}, 0
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.EventBatch); isBatch && m.SentAt >= from && m.SentAt < until {
			byteCounts[m.To], totalCount = byteCounts[m.To]+len(batch.Events), totalCount+len(batch.Events)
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
	getLongestGap, getRatioBefore, getRatioAfter := s.watchFreshBatches(), s.watchEventLoad(38*second, 42*second), s.watchEventLoad(100*second, 180*second)
	earlyMoveCount, settingsVersion := 0, uint64(0)
	s.Cluster.Schedule(100*second, func() {
		earlyMoveCount, settingsVersion = s.Cluster.CountLogMessages()[moveText], s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings().Version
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
	if getRatioBefore() < 1.7 || getRatioAfter() > 1.3 || getLongestGap() > 1500 || lowestViewerCount < 0.95*250 {
		t.Error("expected from over 1.7 to under 1.3, with no gap over 1500 ms and at least 95% of a shard's 250 viewers in each summary")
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
	if s.requirePromises(); getLongestGap() > 3*second {
		t.Errorf("an edge had no fresh batch of a shard for %d ms", getLongestGap())
	}
}

func TestLeadershipsReturnToARestartedControllerWithoutALongGap(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSplitScenario(2*time.Minute), engine.Options{})
	restarted, getLongestGap := s.Cluster.ListProcesses(config.RoleController)[0], s.watchFreshBatches()
	s.Cluster.ScheduleFault(10*second, 5*second, restarted.Kill)
	var ledCount int
	s.Cluster.Schedule(119*second, func() { ledCount = restarted.GetHost().CountLedGroups() })
	s.requirePromises()
	if transferCount := s.Cluster.CountLogMessages()["controller: transferring leadership"]; ledCount != 4 || transferCount > 5 || getLongestGap() > 3*second {
		t.Errorf("the controller leads %d shards after %d transfers, with a gap of %d ms; expected 4 after at most 5, and 3000 ms",
			ledCount, transferCount, getLongestGap())
	}
}
