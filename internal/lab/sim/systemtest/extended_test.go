//go:build extended

package systemtest

import (
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestFiftyShardsCutOffFromTheLedgerStayWithinTheCap(t *testing.T) {
	t.Parallel()
	world := loadScenario(t, "budget-partition", 10_000)
	world.Topology.ISPsPerRegion = 5
	// The audience grows during the partition, so the last spend price that the shards received is too low.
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
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	if err != nil || len(paths) < 9 {
		t.Fatalf("found the scenarios %v: %v", paths, err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := loadScenario(t, name, 10_000)
			if world.Conditions != nil && name != "demo" {
				t.Skip("the scenario has its own audience, and is judged with study matrix")
			}
			world.Topology.ISPsPerRegion = 5
			startSystem(t, world, engine.Options{}).requirePromises()
		})
	}
}
