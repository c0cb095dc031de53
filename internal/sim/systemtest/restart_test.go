package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/sim/cluster"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/sim/plant"
	"kiwara.example/steer/internal/topology"
)

// restartGracefully sends p SIGTERM, and returns once its next incarnation is ready.
func (s *system) restartGracefully(p *cluster.Process) {
	previous, deadline := p.GetNode(), s.Cluster.Now()+30*second
	p.Terminate()()
	for n := previous; n == previous || n == nil || n.GetStatus() == nil || n.GetStatus().UnreadyReason != ""; n = p.GetNode() {
		if s.Cluster.Now() > deadline {
			s.t.Fatalf("%s is not ready 30 s after SIGTERM", p)
		}
		s.RunUntil(s.Cluster.Now() + plant.StepMs)
	}
}

func TestRollingRestartOfEdgesMakesNoJoinerWait(t *testing.T) {
	t.Parallel()
	world := newScenario(time.Minute)
	world.Warmup, world.Budget.Window, world.Topology.Regions = 10*time.Second, 10*time.Minute, 4
	world.Cluster.Edges, world.Cluster.Shards, world.Player.LoadBalancer = 4, 4, true
	world.Audience.PeakViewers, world.Audience.MeanSession = 20_000, 10*time.Minute
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(10 * second)
	joinCount, waitCount := 0, 0
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
		for index, report := range exchange.Reports {
			switch directive := exchange.Directives[index]; {
			case report.Path != topology.NoPop:
			case directive.MoveTo != topology.NoPop:
				joinCount++
			case !directive.UseSibling:
				waitCount++
			}
		}
	})
	for _, p := range s.Cluster.ListProcesses(config.RoleEdge) {
		s.restartGracefully(p)
		s.RunUntil(s.Cluster.Now() + 3*second)
	}
	// One joiner that waits a report interval adds about 4e-7.
	if result := s.requirePromises(); waitCount > 0 || joinCount < 1000 || result.StallRatio > 2e-6 {
		t.Errorf("%d joiners waited and %d joined, at a stall ratio of %.2g; expected 0, at least 1000 and at most 2e-6",
			waitCount, joinCount, result.StallRatio)
	}
}
