package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const second = clock.Second

// newScenario returns 5,000 viewers in two regions, with two edges that both serve both.
func newScenario(duration time.Duration) *scenario.Scenario {
	s := scenario.Default()
	s.Duration = duration
	s.Warmup = 0
	s.Budget.Window = duration
	s.Topology.Regions = 2
	s.Topology.ISPsPerRegion = 3
	s.Audience.PeakViewers = 5000
	s.Cluster = scenario.Cluster{Edges: 2, Shards: 2}
	return s
}

func loadScenario(t testing.TB, name string, viewerCount int) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	s.Audience.PeakViewers = viewerCount
	return s
}

// system is a simulation with an oracle.
type system struct {
	*engine.Simulation
	t      *testing.T
	oracle *oracle.Oracle
}

func startSystem(t *testing.T, s *scenario.Scenario, options engine.Options) *system {
	t.Helper()
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	simulation, err := engine.New(s, options)
	require.NoError(t, err)
	watcher := oracle.Attach(simulation)
	watcher.ExpectNoBannedGateRaises()
	return &system{simulation, t, watcher}
}

// requirePromises runs the rest of the scenario, and fails the test on any violation.
func (s *system) requirePromises() *report.Report {
	s.t.Helper()
	result, err := s.oracle.Finish()
	require.NoError(s.t, err)
	if result.Violations.Sum() > 0 {
		s.t.Fatal(result.FormatSummary())
	}
	if count := result.UngatedExcessArrivals; count > 0 && !s.hasUngatedStockPlayers() {
		s.t.Fatalf("ungated_excess_arrivals = %d, expected 0", count)
	}
	return result
}

// hasUngatedStockPlayers reports whether the scenario has players whose failovers nothing limits.
func (s *system) hasUngatedStockPlayers() bool {
	return s.Scenario.GetConditions().PlayerShares.Module < 1 &&
		slices.ContainsFunc(s.Cluster.GetTopology().Pops, func(pop topology.Pop) bool { return pop.Gate != config.GateSelfRun })
}

// scheduleFault applies inject to all processes of roles from the time at, for duration or, if that is 0, for ever.
func (s *system) scheduleFault(at, duration clock.Millis, inject func(*cluster.Process) func(), roles ...config.Role) {
	s.Cluster.ScheduleFault(at, duration, func() func() { return cluster.InjectEach(s.Cluster.ListProcesses(roles...), inject) })
}

// watchFreshBatches measures the longest time for which an edge goes without a shard's batch that has telemetry.
func (s *system) watchFreshBatches() (getLongestGap func() clock.Millis) {
	type edgeShard struct {
		edge  string
		shard uint32
	}
	var longestGap clock.Millis
	lastTimesMs := map[edgeShard]int64{}
	s.OnRecord = append(s.OnRecord, func(record history.Record) {
		if record.Type != history.TypeBatch || record.TelemetryOldestMs == nil {
			return
		}
		key := edgeShard{record.Edge, record.Shard}
		if lastMs, found := lastTimesMs[key]; found {
			longestGap = max(longestGap, clock.Millis(record.TimeMs-lastMs))
		}
		lastTimesMs[key] = record.TimeMs
	})
	return func() clock.Millis {
		if len(lastTimesMs) == 0 {
			s.t.Fatal("no edge applied a batch with telemetry")
		}
		for _, lastMs := range lastTimesMs {
			longestGap = max(longestGap, s.Cluster.Now()-clock.Millis(lastMs))
		}
		return longestGap
	}
}

// computeMean averages field over the scenario seconds [from, until).
func computeMean(result *report.Report, from, until int, field func(report.Sample) float64) float64 {
	sum := 0.0
	for _, sample := range result.Series[from:until] {
		sum += field(sample)
	}
	return sum / float64(until-from)
}

func getStallRatio(sample report.Sample) float64 { return sample.StallRatio }
func getBitrate(sample report.Sample) float64    { return sample.MeanBitrateKbps }
