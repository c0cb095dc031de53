package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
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

func TestEdgeWithAWrongClockSendsItsSessionsToAPeer(t *testing.T) {
	s := startSmallSystem(t)
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	s.Cluster.ScheduleFault(5*second, 0, func() func() { return cluster.BuildRestartWithOffset(clock.Minute)(edges[0]) })
	s.Cluster.ScheduleFault(8*second, 3*second, edges[1].Kill)
	s.RunUntil(20 * second)
	reportCounts := map[*cluster.Process]int{}
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) { reportCounts[exchange.Process] += len(exchange.Reports) })
	s.requirePromises()
	if 10*reportCounts[edges[0]] >= reportCounts[edges[1]] {
		t.Errorf("the edge with the wrong clock got %d reports, and its peer %d", reportCounts[edges[0]], reportCounts[edges[1]])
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

// runClockCorrection restarts each process with the offset that getOffset returns, corrects the system clocks at 10 s,
// and returns the time from then until the last exit.
func runClockCorrection(t *testing.T, latency clock.Millis, getOffset func(*cluster.Process) clock.Millis) clock.Millis {
	t.Helper()
	const correctedAt = 10 * second
	world := newScenario(32 * time.Second)
	world.Audience.PeakViewers = 500
	s := startSystem(t, world, engine.Options{})
	s.Cluster.SetLatency(latency, 5)
	for _, p := range s.Cluster.ListProcesses() {
		s.Cluster.ScheduleFault(5*second, correctedAt-5*second, func() func() { return cluster.BuildRestartWithOffset(getOffset(p))(p) })
	}
	s.oracle.ExpectRecovery(correctedAt)
	s.requirePromises()
	lastExitAt := correctedAt
	for _, exit := range s.Cluster.ListExits() {
		lastExitAt = max(lastExitAt, exit.At)
	}
	return lastExitAt - correctedAt
}

func TestSlewingOfASmallCommonClockErrorRestartsNoNode(t *testing.T) {
	t.Parallel()
	for _, offset := range []clock.Millis{112, 118} {
		delay := runClockCorrection(t, 10, func(p *cluster.Process) clock.Millis {
			if name := p.String(); name == "pop-agent-2" || name == "controller-3" {
				return 0
			}
			return offset
		})
		if delay != 0 {
			t.Errorf("offset %d ms: a node exited %d ms after the correction, expected no exit", offset, delay)
		}
	}
}

func TestNodesWithALargerClockErrorThanThePopAgentsRestartImmediately(t *testing.T) {
	t.Parallel()
	// The pop-agents slew the first error, and restart for the second.
	for _, agentOffset := range []clock.Millis{100, 160} {
		delay := runClockCorrection(t, 35, func(p *cluster.Process) clock.Millis {
			if p.Role == config.RolePopAgent {
				return agentOffset
			}
			return agentOffset + 110
		})
		if delay == 0 || delay > second/2 {
			t.Errorf("pop-agent offset %d ms: the last exit was %d ms after the correction, expected 1 to 500 ms", agentOffset, delay)
		}
	}
}

func TestNodeWaitsForItsProbesOfThePopAgentsBeforeItFollowsOtherPeers(t *testing.T) {
	s := startSmallSystem(t)
	s.Cluster.SetLatency(35, 0)
	// The aggregators reach only the controllers, which start with the wrong time that their own system clocks then get.
	s.scheduleFault(5*second, 0, (*cluster.Process).Kill, config.RoleEdge, config.RoleLedger)
	s.scheduleFault(9*second, 0, func(p *cluster.Process) func() { return p.StepClock(clock.Minute) }, config.RoleAggregator)
	s.scheduleFault(6*second, 0, cluster.BuildRestartWithOffset(clock.Minute), config.RoleController)
	s.RunUntil(12 * second)
	s.requireCorrectClocks(s.Cluster.ListProcesses(config.RoleAggregator))
}

func TestSlicesResumeSoonAfterAFastClockIsCorrected(t *testing.T) {
	s := startSmallSystem(t)
	s.scheduleFault(5*second, 4*second, cluster.BuildRestartWithOffset(7*second), config.Roles...)
	s.RunUntil(10 * second)
	sliceCount := 0
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if reply, _ := m.Payload.(*message.SliceReply); clock.Millis(reply.GetSlice().GetVersion()) >= s.Cluster.GetTopology().Windows.Origin+10*second {
			sliceCount++
		}
	})
	s.RunUntil(14 * second)
	if sliceCount == 0 {
		t.Error("no new slice was sent in the 5 s after the correction")
	}
}

func TestLeaderPlansTwicePerPeriodAfterAGapInTelemetry(t *testing.T) {
	s := startSmallSystem(t)
	s.scheduleFault(5*second, 4*second, (*cluster.Process).Kill, config.RoleEdge)
	target := s.Cluster.ListProcesses(config.RoleEdge)[0]
	batchCount := 0
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.Batch); isBatch && m.To == target && batch.Position.Shard == 0 {
			batchCount++
		}
	})
	countBatches := func(from, until clock.Millis) int {
		s.RunUntil(from)
		batchCount = 0
		s.RunUntil(until)
		return batchCount
	}
	if returning, steady := countBatches(9*second, 15*second), countBatches(15*second, 21*second); returning < 8 || steady != 6 {
		t.Errorf("%d batches in the 6 s after the edges' start and %d in the next 6 s, expected at least 8 and 6", returning, steady)
	}
}

func TestClusterFollowsACorrectionIfNoPopHasConfirmedItsClock(t *testing.T) {
	s := startSmallSystem(t)
	s.OnPopReport = append(s.OnPopReport, func(*telemetry.PopReport) bool { return s.Cluster.Now() < 4*second })
	s.scheduleFault(5*second, 5*second, cluster.BuildRestartWithOffset(clock.Minute), config.Roles...)
	s.RunUntil(13 * second)
	s.requireCorrectClocks(s.Cluster.ListProcesses())
}
