package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/role"
	"kiwara.example/steer/internal/sim/cluster"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/sim/plant"
	"kiwara.example/steer/internal/topology"
)

// restartEdge does what the host does on SIGTERM, and returns once the next incarnation takes sessions.
func (s *system) restartEdge(p *cluster.Process) {
	waitForRedirection := func(expected bool, prepare func(*edge.Edge, clock.Millis)) {
		deadline, isRedirecting := s.Cluster.Now()+10*second, !expected
		for isRedirecting != expected {
			if s.Cluster.Now() > deadline {
				s.t.Fatalf("NeedsSibling of %s is not %t after 10 s", p, expected)
			}
			p.Submit(cluster.CallFunc(func(now clock.Millis, n *role.Node) {
				core := n.Core().(*edge.Edge)
				prepare(core, now)
				isRedirecting = core.NeedsSibling(now)
			}))
			s.RunUntil(s.Cluster.Now() + plant.StepMs)
		}
	}
	waitForRedirection(true, (*edge.Edge).Drain)
	s.RunUntil(s.Cluster.Now() + 5*second/2)
	start := p.Kill()
	s.RunUntil(s.Cluster.Now() + cluster.RestartDelay)
	start()
	waitForRedirection(false, func(*edge.Edge, clock.Millis) {})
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
		s.restartEdge(p)
		s.RunUntil(s.Cluster.Now() + 3*second)
	}
	// One joiner that waits a report interval adds about 4e-7.
	if result := s.requirePromises(); waitCount > 0 || joinCount < 1000 || result.StallRatio > 2e-6 {
		t.Errorf("%d joiners waited and %d joined, at a stall ratio of %.2g; expected 0, at least 1000 and at most 2e-6",
			waitCount, joinCount, result.StallRatio)
	}
}
