package systemtest

import (
	"math"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
)

func (s *system) getLedger() *ledger.Ledger {
	return s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger)
}

// restoreAndResume follows the manual, and returns the time from the nodes' start until the ledger runs.
func (s *system) restoreAndResume(backups restoredrill.Backups, roles ...config.Role) clock.Millis {
	s.t.Helper()
	start, err := backups.Restore(s.Cluster, s.Cluster.ListProcesses(roles...))
	require.NoError(s.t, err)
	start()
	startedAt := s.Cluster.Now()
	s.RunUntil(startedAt + 3*second)
	if s.getLedger().GetHalt() == nil {
		s.t.Fatal("the restored ledger has not halted")
	}
	for s.getLedger().GetHalt() != nil && s.Cluster.Now() < clock.FromDuration(s.Scenario.Duration) {
		restoredrill.Resume(s.Cluster)
		s.RunUntil(s.Cluster.Now() + second)
	}
	return s.Cluster.Now() - startedAt
}

func TestHazard32RestoreSpendsNoMoneyTwice(t *testing.T) {
	const (
		windowSeconds = 600
		lossSecond    = 840
		restoreSecond = 860
	)
	replicaRoles := []config.Role{config.RoleLedger, config.RoleController}
	for name, test := range map[string]struct {
		backupAt                       clock.Millis
		restored, restarted, erased    []config.Role
		minSpendRatio, minBitrateRatio float64
	}{
		"backup from before the audience": {-5 * second, replicaRoles, nil, nil, 0.93, 0.9},
		"backup from this window":         {700 * second, replicaRoles[:1], nil, nil, 0.93, 0.9},
		"pop-agents lost":                 {-5 * second, replicaRoles[:1], nil, []config.Role{config.RolePopAgent}, 0.9, 0.9},
		"every node restarted":            {-5 * second, replicaRoles, config.Roles, nil, 0.7, 0},
		// No node has kept what the window has cost.
		"every disk lost": {-5 * second, replicaRoles, nil, config.Roles, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newScenario(2 * windowSeconds * time.Second)
			world.Audience.PeakViewers = 400
			world.Audience.MeanSession = 5 * time.Minute
			world.Budget = scenario.Budget{Window: windowSeconds * time.Second, CapRatio: 0.5}
			loss := restoredrill.NewLoss()
			s := startSystem(t, world, engine.Options{Sink: loss})
			var firstJoinAt clock.Millis
			s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
				for index, sent := range exchange.Reports {
					isJoin := sent.Path == topology.NoPop && exchange.Directives[index].MoveTo != topology.NoPop
					if isJoin && firstJoinAt == 0 && exchange.HandledAt > restoreSecond*second {
						firstJoinAt = exchange.HandledAt
					}
				}
			})
			replicas := s.Cluster.ListProcesses(test.restored...)
			s.RunUntil(test.backupAt)
			backups := restoredrill.BackUp(replicas)
			s.RunUntil(lossSecond * second)
			restart := cluster.InjectEach(replicas, (*cluster.Process).Kill)
			for _, p := range s.Cluster.ListProcesses() {
				if slices.Contains(test.erased, p.Role) {
					p.KillWithDisk(disk.New())()
				} else if slices.Contains(test.restarted, p.Role) {
					p.Kill()()
				}
			}
			s.RunUntil(restoreSecond * second)
			restart()
			haltDuration := s.restoreAndResume(backups, test.restored...)

			result, err := s.oracle.Finish()
			require.NoError(t, err)
			loss.SubtractFrom(result.Violations, test.backupAt)
			if result.Violations.Sum() != 0 {
				t.Error(result.FormatSummary())
			}
			spendRatio := result.Series[2*windowSeconds-1].SpendRatio
			bitrateRatio := findLowestBitrateRatio(result, lossSecond)
			joinDelay := firstJoinAt - restoreSecond*second
			t.Logf("halted for %d ms, first join after %d ms, bill %.3f of the cap, lowest bitrate %.3f of the earlier one", haltDuration, joinDelay, spendRatio, bitrateRatio)
			if spendRatio < test.minSpendRatio || bitrateRatio < test.minBitrateRatio {
				t.Errorf("expected at least %g of the cap and %g of the bitrate", test.minSpendRatio, test.minBitrateRatio)
			}
			haveEdgesSurvived := !slices.Contains(slices.Concat(test.restarted, test.erased), config.RoleEdge)
			if haveEdgesSurvived && (haltDuration > 10*second || joinDelay < 0 || joinDelay > 60*second) {
				t.Error("expected a halt of at most 10 s, and a join within 60 s")
			}
		})
	}
}

func TestRestoreWithinAnHourlyWindowKeepsTheBitrate(t *testing.T) {
	t.Parallel()
	const lossSecond = 120
	world := newScenario(330 * time.Second)
	world.Audience.PeakViewers = 400
	world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.5}
	s := startSystem(t, world, engine.Options{})
	replicas := s.Cluster.ListProcesses(config.RoleLedger, config.RoleController)
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(replicas)
	s.scheduleFault(lossSecond*second, 60*second, (*cluster.Process).Kill, config.RoleLedger, config.RoleController)
	s.RunUntil((lossSecond + 60) * second)
	s.restoreAndResume(backups, config.RoleLedger, config.RoleController)
	result, err := s.oracle.Finish()
	require.NoError(t, err)
	bitrateRatio := findLowestBitrateRatio(result, lossSecond)
	t.Logf("lowest bitrate %.3f of the earlier one", bitrateRatio)
	if bitrateRatio < 0.9 {
		t.Error("expected at least 0.9")
	}
}

func TestRestoreAfterAnEdgeRestartAndAMeterGapKeepsTheRestOfTheCap(t *testing.T) {
	const (
		lossSecond = 120
		endSecond  = 360
	)
	for name, addGap := range map[string]func(*scenario.Scenario){
		"silent PoP": func(world *scenario.Scenario) {
			world.Events = []scenario.Event{{Type: scenario.EventPopDown, At: time.Minute, For: time.Hour, Pops: "alpha-r02-2"}}
		},
		"commercial CDNs": func(world *scenario.Scenario) { setIntegration(world, scenario.IntegrationCommercial) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newScenario(endSecond * time.Second)
			world.Audience.PeakViewers = 400
			world.Audience.MeanSession = 5 * time.Minute
			world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.5}
			addGap(world)
			s := startSystem(t, world, engine.Options{})
			s.RunUntil(-5 * second)
			backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
			s.scheduleFault(lossSecond*second, 20*second, (*cluster.Process).Kill, config.RoleLedger)
			s.RunUntil((lossSecond + 1) * second)
			s.Cluster.ListProcesses(config.RoleEdge)[0].Kill()()
			s.RunUntil((lossSecond + 20) * second)
			s.restoreAndResume(backups, config.RoleLedger)
			s.RunUntil(endSecond * second)
			budget := new(status.Monitor).Observe(s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().GetStatusSnapshot()).Budget
			result, err := s.oracle.Finish()
			require.NoError(t, err)
			bitrateRatio := computeMean(result, endSecond-20, endSecond, getBitrate) / computeMean(result, lossSecond-60, lossSecond, getBitrate)
			last := result.Series[endSecond-1]
			recordedRatio := budget.SpentDollars / budget.CapDollars
			t.Logf("%.0f viewers at %.3f of the earlier bitrate; %.3f of the cap is billed, and %.3f recorded", last.Viewers, bitrateRatio, last.SpendRatio, recordedRatio)
			if last.Viewers < 380 || bitrateRatio < 0.9 || recordedRatio < last.SpendRatio {
				t.Error("expected at least 380 viewers, 0.9 of the bitrate, and a recorded spend that covers the bill")
			}
		})
	}
}

// findLowestBitrateRatio compares the worst 10 s of the 200 s after lossSecond with the minute before it.
func findLowestBitrateRatio(result *report.Report, lossSecond int) float64 {
	lowestKbps := math.Inf(1)
	for from := lossSecond; from < lossSecond+200; from += 10 {
		lowestKbps = min(lowestKbps, computeMean(result, from, from+10, getBitrate))
	}
	return lowestKbps / computeMean(result, lossSecond-60, lossSecond, getBitrate)
}
