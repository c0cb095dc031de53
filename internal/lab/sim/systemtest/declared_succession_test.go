package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// These are runs 1 and 2 of the proof in journal/declared-headroom.md. If both use over half of a headroom in one window, then the run that
// has the nodes of both exceeds it.
func TestIsolatedNodesAndTheirSuccessorsEachUseMostOfADeclaredHeadroom(t *testing.T) {
	t.Parallel()
	const headroom, faultAt, windowStart = 40, 30 * second, 75 * second
	admittingRoles := []config.Role{config.RoleEdge, config.RolePopAgent, config.RoleAggregator}
	for name, inject := range map[string]func(s *system){
		"the ledgers and controllers are unreachable": func(s *system) {
			s.Cluster.Partition(s.Cluster.ListProcesses(admittingRoles...), s.Cluster.ListProcesses())
		},
		"all other nodes are replaced": func(s *system) {
			for _, p := range s.Cluster.ListProcesses(admittingRoles...) {
				p.KillWithDisk(disk.New())()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newScenario(100 * time.Second)
			setIntegration(world, scenario.IntegrationCommercial)
			world.Topology.Regions = 1
			world.Audience.PeakViewers, world.Audience.MeanSession = 2000, 30*time.Second
			world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 3}
			s := startSystem(t, world, engine.Options{EditDeployment: func(d *config.Deployment) {
				for index := range d.Pops {
					d.Pops[index].Headroom = headroom
				}
			}})
			var arrivalCount int64
			s.OnRecord = append(s.OnRecord, func(r history.Record) {
				if offset := r.TimeMs - int64(windowStart); r.Type == history.TypeArrivals && r.Pop == "alpha-r01-1" && offset >= 0 && offset < 10_000 {
					arrivalCount += r.Count
				}
			})
			s.RunUntil(faultAt)
			inject(s)
			s.requirePromises()
			t.Logf("%d arrivals in the window", arrivalCount)
			if 2*arrivalCount <= headroom {
				t.Errorf("expected over half of the headroom of %d", headroom)
			}
		})
	}
}
