package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/sim/cluster"
	"kiwara.example/steer/internal/sim/engine"
)

func startSmallSystem(t *testing.T) *system {
	t.Helper()
	t.Parallel()
	world := newScenario(30 * time.Second)
	world.Audience.PeakViewers = 500
	return startSystem(t, world, engine.Options{})
}

func (s *system) requireCorrectClocks(processes []*cluster.Process) {
	s.t.Helper()
	for _, p := range processes {
		if clockError := p.GetClockError(); p.GetNode() == nil || clockError != 0 {
			s.t.Errorf("at %d ms, %s is down or has a clock error of %d ms", s.Cluster.Now(), p, clockError)
		}
	}
}

func TestAllRolesRestartTogetherWithThePopAgentsOnceACommonClockErrorIsCorrected(t *testing.T) {
	s := startSmallSystem(t)
	s.scheduleFault(5*second, 5*second, cluster.BuildRestartWithOffset(clock.Minute), config.Roles...)
	s.RunUntil(10*second + cluster.RestartDelay + second/2)
	s.requireCorrectClocks(s.Cluster.ListProcesses())
}

func TestCorrectionOfThePopAgentsClocksRestartsNoOtherNode(t *testing.T) {
	s := startSmallSystem(t)
	s.scheduleFault(5*second, 0, cluster.BuildRestartWithOffset(clock.Minute), config.Roles...)
	s.scheduleFault(10*second, 0, func(p *cluster.Process) func() { return p.StepClock(-clock.Minute) }, config.RolePopAgent)
	s.RunUntil(20 * second)
	s.requireCorrectClocks(s.Cluster.ListProcesses(config.RolePopAgent))
	for _, exit := range s.Cluster.ListExits() {
		if exit.Process.Role != config.RolePopAgent {
			t.Errorf("at %d ms, %s exited, although its system clock is still wrong", exit.At, exit.Process)
		}
	}
}

func TestPopAgentsWithASmallOffsetDoNotPreventTheCorrectionOfAnEdge(t *testing.T) {
	s := startSmallSystem(t)
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	s.scheduleFault(5*second, 0, cluster.BuildRestartWithOffset(350), config.RolePopAgent)
	s.Cluster.ScheduleFault(6*second, 4*second, func() func() { return cluster.BuildRestartWithOffset(350)(edges[0]) })
	s.RunUntil(12 * second)
	s.requireCorrectClocks(edges)
}

func TestEdgeWithAWrongClockSendsItsSessionsToASibling(t *testing.T) {
	s := startSmallSystem(t)
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	s.Cluster.ScheduleFault(5*second, 0, func() func() { return cluster.BuildRestartWithOffset(clock.Minute)(edges[0]) })
	s.Cluster.ScheduleFault(8*second, 3*second, edges[1].Kill)
	s.RunUntil(20 * second)
	reportCounts := map[*cluster.Process]int{}
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) { reportCounts[exchange.Process] += len(exchange.Reports) })
	s.requirePromises()
	if 10*reportCounts[edges[0]] >= reportCounts[edges[1]] {
		t.Errorf("the edge with the wrong clock got %d reports, and its sibling %d", reportCounts[edges[0]], reportCounts[edges[1]])
	}
}

func TestMajorityWithACommonClockErrorUnderOneSecondRecovers(t *testing.T) {
	t.Parallel()
	for _, offset := range []clock.Millis{240, 400, 800} {
		world := newScenario(32 * time.Second)
		world.Audience.PeakViewers = 500
		s := startSystem(t, world, engine.Options{})
		s.Cluster.SetLatency(35, 0)
		// The other two ledgers need this one's answer to recover, and its clock is right.
		spared := s.Cluster.ListProcesses(config.RoleLedger)[0]
		majority := slices.DeleteFunc(s.Cluster.ListProcesses(), func(p *cluster.Process) bool { return p == spared })
		s.Cluster.ScheduleFault(5*second, 5*second, func() func() { return cluster.InjectEach(majority, cluster.BuildRestartWithOffset(offset)) })
		s.oracle.ExpectRecovery(10 * second)
		s.requirePromises()
	}
}
