package systemtest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func (s *system) commitDeploymentEdit(edit func(*config.Deployment)) {
	s.commitDraft(func(draft *settings.Draft) { edit(draft.Deployment) })
}

func (s *system) commitDraft(edit func(*settings.Draft)) {
	s.Cluster.FindLeader(config.RoleLedger, 0).Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
		leader := n.Core().(*ledger.Ledger)
		draft, err := settings.NewDraft(leader.GetHistory().GetCurrent(), now, "operator", "test")
		require.NoError(s.t, err)
		edit(draft)
		encoded, _, err := draft.Build()
		require.NoError(s.t, err)
		require.NoError(s.t, leader.ProposeSettings(now, encoded))
	}))
}

// sumReportedMicros returns the total of `steer spend`.
func (s *system) sumReportedMicros() (total int64) {
	for _, period := range s.getLedger().ListSpendPeriods(0, math.MaxInt64) {
		for _, micros := range period.ProviderMicros {
			total += micros
		}
	}
	return total
}

// billedSystem sums the plant's bill.
type billedSystem struct {
	*system
	billedMicros int64
}

func startBilledSystem(t *testing.T, duration time.Duration, viewerCount int, budget scenario.Budget) *billedSystem {
	world := newScenario(duration)
	world.Audience.PeakViewers, world.Budget = viewerCount, budget
	s := &billedSystem{system: startSystem(t, world, engine.Options{})}
	s.OnRecord = append(s.OnRecord, func(record history.Record) { s.billedMicros += record.Micros })
	return s
}

// runRestoreAt85Seconds kills the ledgers at 80 s, runs until 104 s, and returns the bill at 100 s.
func (s *billedSystem) runRestoreAt85Seconds(backups restoredrill.Backups) (billedMicros int64) {
	s.scheduleFault(80*second, 5*second, (*cluster.Process).Kill, config.RoleLedger)
	s.RunUntil(85 * second)
	s.restoreAndResume(backups, config.RoleLedger)
	s.RunUntil(100 * second)
	billedMicros = s.billedMicros
	s.RunUntil(104 * second)
	return billedMicros
}

func (s *system) freezeCounters(from clock.Millis) {
	frozenBytes := map[topology.PopID]int64{}
	s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
		if s.Cluster.Now() < from {
			frozenBytes[report.Pop] = report.CumulativeBytes
		}
		report.CumulativeBytes = frozenBytes[report.Pop]
		return true
	})
}

func (s *system) scalePrices(factor float64) {
	s.commitDeploymentEdit(func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB *= factor
		}
	})
}

func TestRestoreCountsTheWholeBill(t *testing.T) {
	const resetAt = 30 * second
	for name, test := range map[string]struct {
		// prepare runs after the backup.
		prepare func(*system)
		// priceFactor scales the plant's bill. minReportedShare is the part of the bill that is on the last counters.
		priceFactor, minReportedShare float64
	}{
		"after a rise of prices": {func(s *system) { s.scalePrices(2) }, 2, 0.9},
		"after a restart of the counters without a new epoch": {func(s *system) {
			bytesAtReset := map[topology.PopID]int64{}
			s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
				if s.Cluster.Now() < resetAt {
					bytesAtReset[report.Pop] = report.CumulativeBytes
				} else {
					report.CumulativeBytes -= bytesAtReset[report.Pop]
				}
				return true
			})
		}, 1, 0.5},
		"with stuck counters": {func(s *system) { s.freezeCounters(resetAt) }, 1, 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startBilledSystem(t, 110*time.Second, 400, scenario.Budget{Window: 10 * time.Minute, CapRatio: 1})
			s.RunUntil(-5 * second)
			backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
			test.prepare(s.system)
			expectedMicros := test.priceFactor * float64(s.runRestoreAt85Seconds(backups))
			status, _ := s.getLedger().GetWindowStatus(0)
			reportedMicros := s.sumReportedMicros()
			if float64(status.Spent) < expectedMicros || float64(reportedMicros) < test.minReportedShare*expectedMicros {
				t.Errorf("the ledger counts %d micro-dollars and reports %d, and the bill is %.0f", status.Spent, reportedMicros, expectedMicros)
			}
			s.requirePromises()
		})
	}
}

func TestRestoreCountsTheBytesOfCountersThatStickDuringTheHalt(t *testing.T) {
	t.Parallel()
	s := startBilledSystem(t, 130*time.Second, 200, scenario.Budget{Window: 10 * time.Minute, CapRatio: 1})
	s.freezeCounters(45 * second)
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
	s.scheduleFault(40*second, 60*second, (*cluster.Process).Kill, config.RoleLedger)
	s.RunUntil(100 * second)
	s.restoreAndResume(backups, config.RoleLedger)
	expectedMicros := s.billedMicros
	s.RunUntil(s.Cluster.Now() + 5*second)
	status, _ := s.getLedger().GetWindowStatus(0)
	if t.Logf("the ledger counts %d micro-dollars, and the bill is %d", status.Spent, expectedMicros); int64(status.Spent) < expectedMicros {
		t.Error("the ledger counts less than the bill")
	}
	s.requirePromises()
}

// The restarted edge gets no receipt from the restarted shards, so only the counters bound the spend of the halt.
func TestRestoreCountsNoCapacityOfADrainedPop(t *testing.T) {
	t.Parallel()
	s := startBilledSystem(t, 4*time.Minute, 200, scenario.Budget{Window: 10 * time.Minute, CapRatio: 1})
	s.RunUntil(5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
	s.commitDraft(func(draft *settings.Draft) {
		require.NoError(t, draft.AddOverride(&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{"alpha-*"}}, clock.Hour))
	})
	s.RunUntil(60 * second)
	cluster.InjectEach(append(s.Cluster.ListProcesses(config.RoleController), s.Cluster.ListProcesses(config.RoleEdge)[0]), (*cluster.Process).Kill)()
	s.restoreAndResume(backups, config.RoleLedger)
	expectedMicros := s.billedMicros
	s.RunUntil(s.Cluster.Now() + 5*second)
	status, _ := s.getLedger().GetWindowStatus(0)
	ratio := float64(status.Spent) / float64(expectedMicros)
	if t.Logf("the ledger counts %.3f of the bill", ratio); ratio < 1 || ratio > 1.3 {
		t.Error("expected 1 to 1.3")
	}
	s.requirePromises()
}

func TestRestoreOfABackupWithoutReadingsReportsTheClosedWindows(t *testing.T) {
	t.Parallel()
	s := startBilledSystem(t, 110*time.Second, 200, scenario.Budget{Window: 30 * time.Second, CapRatio: 1})
	s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
		if s.Cluster.Now() < -5*second {
			report.MeteredAt = 0
		}
		return true
	})
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
	expectedMicros := s.runRestoreAt85Seconds(backups)
	if reportedMicros := s.sumReportedMicros(); reportedMicros < expectedMicros || reportedMicros > s.billedMicros {
		t.Errorf("the ledger reports %d micro-dollars, expected %d to %d", reportedMicros, expectedMicros, s.billedMicros)
	}
	s.requirePromises()
}

func TestLedgerResumesAfterAnOutageWithoutPopReports(t *testing.T) {
	t.Parallel()
	world := newScenario(120 * time.Second)
	world.Audience.PeakViewers = 200
	s := startSystem(t, world, engine.Options{})
	s.OnPopReport = append(s.OnPopReport, func(*telemetry.PopReport) bool { return s.Cluster.Now() < 10*second })
	s.scheduleFault(90*second, 8*second, (*cluster.Process).Kill, config.RoleLedger)
	s.RunUntil(110 * second)
	if _, hasRound := s.getLedger().GetWindowStatus(0); !hasRound {
		t.Error("the ledger has built no round in the 12 s since its restart")
	}
	s.requirePromises()
}

func TestRestoreCountsSpendAboveTheCurrentCap(t *testing.T) {
	t.Parallel()
	s := startBilledSystem(t, 280*time.Second, 200, scenario.Budget{Window: 10 * time.Minute, CapRatio: 1})
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
	s.RunUntil(80 * second)
	s.commitDeploymentEdit(func(d *config.Deployment) { d.Budget.CapDollars /= 8 })
	s.scheduleFault(85*second, 5*second, (*cluster.Process).Kill, config.RoleLedger)
	s.RunUntil(86 * second)
	s.Cluster.ListProcesses(config.RoleEdge)[0].Kill()()
	s.RunUntil(90 * second)
	s.restoreAndResume(backups, config.RoleLedger)
	expectedMicros := s.billedMicros
	s.RunUntil(s.Cluster.Now() + 5*second)
	if status, _ := s.getLedger().GetWindowStatus(0); int64(status.Spent) < expectedMicros || status.Spent <= status.Cap {
		t.Errorf("the ledger counts %d micro-dollars under a cap of %d, and the bill is %d", status.Spent, status.Cap, expectedMicros)
	}
	require.NoError(t, s.Cluster.Close())
}

func TestRestoreCountsAPriceThatOnlyLostVersionsHad(t *testing.T) {
	t.Parallel()
	const cutAt = 60 * second
	s := startBilledSystem(t, 110*time.Second, 400, scenario.Budget{Window: 10 * time.Minute, CapRatio: 4})
	s.OnRecord = append(s.OnRecord, func(record history.Record) {
		if s.Cluster.Now() < cutAt {
			s.billedMicros += 3 * record.Micros
		}
	})
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
	s.scalePrices(4)
	s.RunUntil(cutAt)
	s.scalePrices(0.25)
	expectedMicros := s.runRestoreAt85Seconds(backups)
	status, _ := s.getLedger().GetWindowStatus(0)
	reportedMicros := s.sumReportedMicros()
	if int64(status.Spent) < expectedMicros || math.Abs(float64(reportedMicros)/float64(expectedMicros)-1) > 0.2 {
		t.Errorf("the ledger counts %d micro-dollars and reports %d, and the bill is %d", status.Spent, reportedMicros, expectedMicros)
	}
	s.requirePromises()
}

func TestRestoreKeepsThePassivePlayersThatALateMeterHasNotShown(t *testing.T) {
	for _, hasSharedPlaylists := range []bool{true, false} {
		t.Run(fmt.Sprint("shared playlists: ", hasSharedPlaylists), func(t *testing.T) {
			t.Parallel()
			world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 0.7)
			world.Budget.Window, world.Conditions.MeterDelay, world.Conditions.SharedPlaylists = 4*time.Minute, 3*time.Minute, hasSharedPlaylists
			world.Conditions.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
			s := &billedSystem{system: startSystem(t, world, engine.Options{})}
			s.OnRecord = append(s.OnRecord, func(record history.Record) { s.billedMicros += record.Micros })
			s.RunUntil(-5 * second)
			s.runRestoreAt85Seconds(restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger)))
			for at := 110 * second; at < 230*second; at += 20 * second {
				s.RunUntil(at)
				billedMicros := s.billedMicros
				s.RunUntil(at + 4*second)
				if status, _ := s.getLedger().GetWindowStatus(0); int64(status.Spent) < billedMicros {
					t.Errorf("at %v, the ledger counts %d micro-dollars, expected at least the bill of %d", at.Duration(), status.Spent, billedMicros)
				}
			}
		})
	}
}
