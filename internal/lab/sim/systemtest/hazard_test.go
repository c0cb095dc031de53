package systemtest

import (
	"maps"
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestHazard03LeaderWhoseClockJumpsDoesNotBlockItsSuccessors(t *testing.T) {
	for _, role := range []config.Role{config.RoleController, config.RoleLedger} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newScenario(time.Minute), engine.Options{})
			getLongestGap := s.watchFreshBatches()
			s.RunUntil(10 * second)
			leader := s.Cluster.FindLeader(role, 0)
			leader.StepClock(clock.Hour)
			// It issues for 5 s with the wrong time of day, and then restarts with it.
			s.Cluster.ScheduleFault(15*second, second, leader.Kill)
			result := s.requirePromises()
			if gap := getLongestGap(); gap > 3*second {
				t.Errorf("a shard had no fresh batch for %d ms", gap)
			}
			if before, after := computeMean(result, 5, 10, getBitrate), computeMean(result, 30, 45, getBitrate); after < 0.9*before {
				t.Errorf("the bitrate fell from %.0f to %.0f kbit/s", before, after)
			}
		})
	}
}

func TestHazard03LedgersWhoseClocksAllJumpDoNotBlockLaterRounds(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newScenario(45*time.Second), engine.Options{})
	s.scheduleFault(10*second, 10*second, cluster.BuildRestartWithOffset(clock.Hour), config.RoleLedger)
	s.oracle.ExpectRecovery(20 * second)
	s.requirePromises()
}

func TestHazard07ResumedEdgeDoesNotSpendItsExpiredCredit(t *testing.T) {
	t.Parallel()
	world := newScenario(2 * time.Minute)
	world.Budget.CapRatio = 0.4
	// The audience doubles while the edge, which cannot reach the ledger, is back in service.
	world.Audience.Curve = scenario.Curve{{At: 40 * time.Second, Fraction: 0.5}, {At: 60 * time.Second, Fraction: 1}}
	s := startSystem(t, world, engine.Options{})
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	ledgers := s.Cluster.ListProcesses(config.RoleLedger)
	s.Cluster.ScheduleFault(20*second, 20*second, edges[0].Pause)
	s.Cluster.ScheduleFault(40*second, 0, func() func() { return s.Cluster.Partition(edges, ledgers) })
	resumedJoinCount := 0
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
		for index, report := range exchange.Reports {
			if exchange.Process == edges[0] && exchange.SentAt > 40*second && report.Path == topology.NoPop && exchange.Directives[index].MoveTo != topology.NoPop {
				resumedJoinCount++
			}
		}
	})
	if result := s.requirePromises(); resumedJoinCount < 500 || result.SpendRatio < 0.6 {
		t.Errorf("the resumed edge admitted %d viewers, and the spend ratio is %.2f; the cap was not under pressure", resumedJoinCount, result.SpendRatio)
	}
}

func TestHazard11SilentProviderLocksNoMoney(t *testing.T) {
	t.Parallel()
	world := newScenario(4 * time.Minute)
	world.Budget.CapRatio = 0.6
	world.Events = []scenario.Event{{At: 30 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-*"}}
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(230 * second)
	status, _ := s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger).GetWindowStatus(0)
	if share := float64(status.Estimated) / float64(status.Cap); !(share > 0 && share < 0.1) {
		t.Errorf("estimates for the silent PoPs take %.3f of the cap, expected above 0 and below 0.1", share)
	}
	if result := s.requirePromises(); result.SpendRatio < 0.8 {
		t.Errorf("the spend ratio is %.2f, expected at least 0.8", result.SpendRatio)
	}
}

func TestHazard12DeathOfAnEdgeKeepsTheCeilings(t *testing.T) {
	t.Parallel()
	measureBitrate := func(killsEdge bool) (lowestKbps float64) {
		world := newScenario(2 * time.Minute)
		world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.7}
		s := startSystem(t, world, engine.Options{})
		if killsEdge {
			s.Cluster.ScheduleFault(40*second, 0, s.Cluster.ListProcesses(config.RoleEdge)[0].Kill)
		}
		result := s.requirePromises()
		lowestKbps = math.Inf(1)
		for _, sample := range result.Series[40:] {
			lowestKbps = min(lowestKbps, sample.MeanBitrateKbps)
		}
		return lowestKbps
	}
	if undisturbed, disturbed := measureBitrate(false), measureBitrate(true); disturbed < 0.9*undisturbed {
		t.Errorf("the lowest mean bitrate is %.0f kbit/s after the edge's death, and %.0f without it", disturbed, undisturbed)
	}
}

func TestHazard19JoinersLeaveAnEdgeThatIsCutOffFromThePopAgents(t *testing.T) {
	t.Parallel()
	world := newScenario(time.Minute)
	world.Audience.MeanSession = 3 * time.Minute
	s := startSystem(t, world, engine.Options{})
	s.Cluster.ScheduleFault(10*second, 0, func() func() {
		return s.Cluster.Partition(s.Cluster.ListProcesses(config.RoleEdge)[:1], s.Cluster.ListProcesses(config.RolePopAgent))
	})
	// Without a redirect, half of the joiners wait, which is 8% of the audience after 30 s.
	if stallRatio := computeMean(s.requirePromises(), 40, 60, getStallRatio); stallRatio > 0.01 {
		t.Errorf("%.1f%% of the viewers are stalled", 100*stallRatio)
	}
}

func TestHazard25RollbackOfEveryReplicaHaltsWithAnAlarm(t *testing.T) {
	t.Parallel()
	world := newScenario(2 * time.Minute)
	world.Budget.CapRatio = 0.5
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(10 * second)
	oldDisks := map[*cluster.Process]*disk.Disk{}
	for _, p := range s.Cluster.ListProcesses() {
		oldDisks[p] = p.GetDisk().Copy()
	}
	s.scheduleFault(40*second, second, func(p *cluster.Process) func() { return p.KillWithDisk(oldDisks[p]) }, config.RoleController, config.RoleLedger)
	lateCount := 0
	s.OnRecord = append(s.OnRecord, func(record history.Record) {
		if (record.Type == history.TypeBatch || record.Type == history.TypeAudit) && record.TimeMs > 41_000 {
			lateCount++
		}
	})
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if _, isSlice := m.Payload.(*message.SliceReply); isSlice && m.SentAt > 41*second {
			lateCount++
		}
	})
	result, err := s.oracle.Finish()
	require.NoError(t, err)
	// The loss of a majority of disks loses decisions, and the checker says so. Nothing else may break.
	if lostCount := result.Violations[checker.Durability]; lostCount == 0 || result.Violations.Sum() != lostCount {
		t.Errorf("violations are %q, expected only durability", result.Violations)
	}
	if lateCount > 0 {
		t.Errorf("%d decisions, batches and slices followed the rollback", lateCount)
	}
	messages := s.Cluster.CountLogMessages()
	for _, alarm := range []string{"controller: shard is deposed or rolled back", "ledger: ledger halted after a rollback"} {
		if messages[alarm] == 0 {
			t.Errorf("no node logged %q", alarm)
		}
	}
}

func TestHazard15StaleCohortIsNotUpgradedWithItsNeighbors(t *testing.T) {
	t.Parallel()
	world := newScenario(90 * time.Second)
	// Most of the audience leaves while one cohort has no telemetry, which frees money for the rest.
	world.Budget.CapRatio = 0.3
	world.Audience.Curve = scenario.Curve{{At: 40 * time.Second, Fraction: 1}, {At: 45 * time.Second, Fraction: 0.3}}
	const (
		stale    = "r01/isp001/tv"
		neighbor = "r01/isp002/tv"
	)
	world.Events = []scenario.Event{{At: 20 * time.Second, Type: scenario.EventTelemetryLoss, Cohorts: stale, Fraction: 1}}
	s := startSystem(t, world, engine.Options{})
	ceilingsKbps := map[string]uint32{}
	s.OnRecord = append(s.OnRecord, func(record history.Record) {
		if record.Type == history.TypeApply {
			ceilingsKbps[record.Cohort] = record.CeilingKbps
		}
	})
	s.RunUntil(35 * second)
	before := maps.Clone(ceilingsKbps)
	s.RunUntil(65 * second)
	if ceilingsKbps[stale] > before[stale] || ceilingsKbps[neighbor] <= before[neighbor] {
		t.Errorf("the stale cohort went from %d to %d kbit/s, and its neighbor from %d to %d",
			before[stale], ceilingsKbps[stale], before[neighbor], ceilingsKbps[neighbor])
	}
	s.requirePromises()
}
