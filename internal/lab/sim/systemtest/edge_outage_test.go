package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
)

// The partition outlasts the time after which the controllers even out their leaderships.
func TestLeaderThatReachesNoEdgeHandsOver(t *testing.T) {
	t.Parallel()
	world := newScenario(100 * time.Second)
	world.Audience.PeakViewers = 500
	world.Cluster.Shards = 4
	world.Cluster.Controllers = 3
	s := startSystem(t, world, engine.Options{})
	s.Cluster.ScheduleFault(10*second, 0, func() func() {
		return s.Cluster.Partition([]*cluster.Process{s.Cluster.FindLeader(config.RoleController, 0)}, s.Cluster.ListProcesses(config.RoleEdge))
	})
	getLongestGap := s.watchFreshBatches()
	s.requirePromises()
	if gap := getLongestGap(); gap > 6*second {
		t.Errorf("a shard had no fresh batch for %d ms", gap)
	}
}
