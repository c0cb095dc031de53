package status_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

var (
	seedCount  = flag.Int("seeds", 1, "the number of simulations of each comparison test")
	conditions = flag.String("conditions", "{preset: field}", "the conditions of those simulations")
)

const (
	comparisonCount = 200
	providerOutage  = `[{at: 40s, for: 50s, type: pop_down, pops: "alpha-*"}]`
	peeringOutage   = `[{at: 40s, for: 50s, type: peering, cohorts: "*/*/*", pops: "alpha-*", factor: 0.03}]`
)

// simulateSeeds runs seedCount simulations in parallel. For each, newVisitor returns the function that follows every second, and a
// function that follows the run, of which one runs at a time.
func simulateSeeds(t *testing.T, events string, steering config.Steering, newVisitor func(*engine.Simulation) (visit, finish func())) {
	var mutex sync.Mutex
	t.Run("seeds", func(t *testing.T) {
		for seed := 1; seed <= *seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s, err := scenario.Parse("comparison.yaml", fmt.Appendf(nil, `{seed: %d, duration: 2m, warmup: 20s, conditions: %s, events: %s,
topology: {regions: 1, isps_per_region: 4}, audience: {peak_viewers: 2000, mean_session: 10m}}`, seed, *conditions, events))
				require.NoError(t, err)
				simulation, err := engine.New(s, engine.Options{EditDeployment: func(d *config.Deployment) { d.Steering = steering }})
				require.NoError(t, err)
				defer simulation.Cluster.Close()
				visit, finish := newVisitor(simulation)
				for now := clock.FromDuration(s.Warmup); now <= clock.FromDuration(s.Duration); now += clock.Second {
					simulation.RunUntil(now)
					visit()
				}
				mutex.Lock()
				defer mutex.Unlock()
				finish()
			})
		}
	})
}

// All sessions are steered, and a hash divides them into arms anew for each comparison.
func TestFewIntervalsOfEqualArmsExcludeZero(t *testing.T) {
	t.Parallel()
	shares := []float64{0.5, 0.05}
	type key struct {
		share  float64
		figure status.FigureName
	}
	for name, events := range map[string]string{"steady": "[]", "outage": providerOutage} {
		counts, excludingCounts := map[key]int{}, map[key]int{}
		simulateSeeds(t, events, config.Steering{Mode: config.ModeActive}, func(simulation *engine.Simulation) (visit, finish func()) {
			arms := make([][2]experience.Arm, len(shares)*max(1, comparisonCount / *seedCount))
			return func() { divideSessions(simulation, arms, shares) }, func() {
				for index := range arms {
					for _, figure := range status.CompareArms(&arms[index][0], &arms[index][1]) {
						k := key{shares[index%len(shares)], figure.Name}
						counts[k]++
						if figure.Conclusion != status.ConclusionNone {
							excludingCounts[k]++
						}
					}
				}
			}
		})
		for k, count := range counts {
			t.Logf("%s, share %v, %s: %d of %d intervals exclude 0", name, k.share, k.figure, excludingCounts[k], count)
			// A valid interval passes these limits in under 1 of 2,000 trials. A few stalled sessions allow no conclusion at all.
			ratio := float64(excludingCounts[k]) / float64(count)
			if ratio > 0.11 || ratio < 0.01 && k.figure != status.FigureStallRatio {
				t.Errorf("%s, share %v, %s: %.1f%% of the intervals exclude 0, expected about 5%%", name, k.share, k.figure, 100*ratio)
			}
		}
	}
}

// divideSessions adds one second of the edges' sessions to each pair of arms.
func divideSessions(simulation *engine.Simulation, arms [][2]experience.Arm, shares []float64) {
	t := simulation.Cluster.GetTopology()
	now := simulation.Cluster.ListProcesses(config.RoleLedger)[0].GetNode().GetStatusSnapshot().Now
	for _, process := range simulation.Cluster.ListProcesses(config.RoleEdge) {
		sessions, _ := node.GetCore[*edge.Edge](process.GetNode()).SampleSessions(now)
		for _, session := range sessions {
			random := rand.NewPCG(session.ID, 1)
			for index := range arms {
				arm := &arms[index][1]
				if float64(random.Uint64()) < shares[index%len(shares)]*math.MaxUint64 {
					arm = &arms[index][0]
				}
				arm.AddSession(&session, t.Pops[session.Pop].Price)
			}
		}
	}
}

func TestIntervalCoversTheTrueGainOfAnOutage(t *testing.T) {
	t.Parallel()
	for name, events := range map[string]string{"provider": providerOutage, "peering": peeringOutage} {
		var coveredCount, concludedCount int
		simulateSeeds(t, events, config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5}, func(simulation *engine.Simulation) (visit, finish func()) {
			ledger := simulation.Cluster.ListProcesses(config.RoleLedger)[0].GetNode()
			var monitor status.Monitor
			var comparison *status.Comparison
			viewerSeconds, stalledSeconds := map[bool]float64{}, map[bool]float64{}
			visit = func() {
				comparison = monitor.Observe(ledger.GetStatusSnapshot()).Comparison
				simulation.Plant.VisitViewers(func(viewer plant.ViewerState) {
					// The figure is about the players that report stalls. Of the simulated ones, only modules do.
					if viewer.Kind != player.Module {
						return
					}
					isSteered := ledger.Settings().IsSteered(viewer.Session)
					viewerSeconds[isSteered]++
					if viewer.IsStalled {
						stalledSeconds[isSteered]++
					}
				})
			}
			return visit, func() {
				steered, unsteered := stalledSeconds[true]/viewerSeconds[true], stalledSeconds[false]/viewerSeconds[false]
				figure := comparison.Figures[0]
				t.Logf("%s: true %.4f%% - %.4f%% = %.4f%%; %s - %s = %s of %s sessions; %s", name, 100*steered, 100*unsteered, 100*(steered-unsteered),
					figure.FormatInterval(figure.Steered.Interval), figure.FormatInterval(figure.Unsteered.Interval), figure.FormatInterval(figure.Difference),
					figure.Steered.FormatSample(), figure.FormatConclusion())
				if figure.Difference != nil && figure.Difference.Low <= steered-unsteered && steered-unsteered <= figure.Difference.High {
					coveredCount++
				}
				if figure.Conclusion == status.ConclusionLower {
					concludedCount++
				}
			}
		})
		t.Logf("%s: of %d intervals, %d cover the true gain, and %d conclude that there is one", name, *seedCount, coveredCount, concludedCount)
		if float64(coveredCount) < 0.9*float64(*seedCount) || concludedCount == 0 {
			t.Errorf("%s: expected at least 90%% to cover the true gain, and a conclusion", name)
		}
	}
}
