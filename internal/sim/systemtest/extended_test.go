//go:build extended

package systemtest

import (
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/sim/scenario"
)

func TestFiftyShardsCutOffFromTheLedgerStayWithinTheCap(t *testing.T) {
	t.Parallel()
	world := loadScenario(t, "budget-partition", 10_000)
	world.Topology.ISPsPerRegion = 5
	// The audience grows during the partition, so the last spend price that the shards heard is too low.
	world.Budget.CapRatio = 0.6
	world.Audience.Curve = scenario.Curve{{At: 140 * time.Second, Fraction: 0.5}, {At: 170 * time.Second, Fraction: 1}}
	s := startSystem(t, world, engine.Options{WorkerCount: runtime.GOMAXPROCS(0)})
	if shardCount := len(s.Cluster.GetTopology().Shards); shardCount != 50 {
		t.Fatalf("the deployment has %d shards, expected 50", shardCount)
	}
	if result := s.requirePromises(); result.SpendRatio < 0.8 {
		t.Errorf("the spend ratio is %.2f; the cap was not under pressure", result.SpendRatio)
	}
}

func TestEveryScenarioFileKeepsThePromises(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) < 9 {
		t.Fatalf("found the scenarios %v: %v", paths, err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := loadScenario(t, name, 10_000)
			world.Topology.ISPsPerRegion = 5
			startSystem(t, world, engine.Options{}).requirePromises()
		})
	}
}

func TestDeathOfALeaderAtPeakAddsAtMostTenPercentPlusNoiseToStalls(t *testing.T) {
	t.Parallel()
	// Two runs that differ in any way differ by a few stalled viewer-seconds, which is a ratio of about 1e-6 here.
	const seedCount, noise = 5, 1e-6
	var undisturbed, disturbed float64
	for seed := range uint64(seedCount) {
		measureStallRatio := func(killsLeader bool) float64 {
			// The largest region of the herd scenario. The leader dies as the PoP collapses, before it can react.
			world := loadScenario(t, "herd", 100_000)
			world.Seed, world.Topology.Regions, world.Duration = seed+1, 1, 3*time.Minute
			if killsLeader {
				world.Faults = []scenario.Fault{{
					At: world.Events[0].At + time.Duration(seed)*700*time.Millisecond, Type: scenario.FaultKill,
					Targets: []scenario.Target{{Role: config.RoleController, Leader: true}},
				}}
			}
			s := startSystem(t, world, engine.Options{WorkerCount: runtime.GOMAXPROCS(0)})
			getLongestGap := s.watchFreshBatches()
			result := s.requirePromises()
			if gap := getLongestGap(); gap > 3*second {
				t.Errorf("seed %d: a shard had no fresh batch for %d ms", world.Seed, gap)
			}
			t.Logf("seed %d, leader killed %t: stall ratio %.3g, longest gap %d ms", world.Seed, killsLeader, result.StallRatio, getLongestGap())
			return result.StallRatio
		}
		undisturbed, disturbed = undisturbed+measureStallRatio(false), disturbed+measureStallRatio(true)
	}
	if disturbed >= 1.1*undisturbed+seedCount*noise {
		t.Errorf("the leader's death raised the mean stall ratio from %.3g to %.3g", undisturbed/seedCount, disturbed/seedCount)
	}
}
