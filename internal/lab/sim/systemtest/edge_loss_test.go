package systemtest

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// edgeLossSeconds is the time from the first fault to the end of the scenario.
const edgeLossSeconds = 150

// newEdgeLossWorld returns the first 4 min of a one-hour window of the field world, with a cap that binds.
func newEdgeLossWorld() *scenario.Scenario {
	world := newScenario(4 * time.Minute)
	world.Conditions = scenario.NewFieldConditions()
	world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.7}
	world.Audience.PeakViewers = 2000
	world.Player.LoadBalancer = true
	return world
}

// runEdgeFault calls inject edgeLossSeconds before the end. refusedCount is the most joins that an edge then refuses for
// money in one report interval, which includes their retries.
func runEdgeFault(t *testing.T, world *scenario.Scenario, options engine.Options, inject func(*system)) (result *report.Report, refusedCount int64) {
	s := startSystem(t, world, options)
	s.RunUntil(clock.FromDuration(world.Duration) - edgeLossSeconds*second)
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		request, _ := m.Payload.(*message.CreditRequest)
		refusedCount = max(refusedCount, request.GetAudience().GetWaitingCount())
	})
	inject(s)
	return s.requirePromises(), refusedCount
}

// findLowestRatioToBaseline returns the lowest mean bitrate of any 10 s after the fault, relative to baseline.
func findLowestRatioToBaseline(result, baseline *report.Report) float64 {
	lowest := math.Inf(1)
	for from := len(result.Series) - edgeLossSeconds; from+10 <= len(result.Series); from++ {
		lowest = min(lowest, computeMean(result, from, from+10, getBitrate)/computeMean(baseline, from, from+10, getBitrate))
	}
	return lowest
}

func TestLossOfOneEdgeCostsUnderFivePercentOfTheBitrate(t *testing.T) {
	t.Parallel()
	baseline, _ := runEdgeFault(t, newEdgeLossWorld(), engine.Options{}, func(*system) {})
	for name, inject := range map[string]func(*system){
		"Kill":           func(s *system) { s.Cluster.FindProcess("edge-1").Kill() },
		"RollingRestart": func(s *system) { s.restartInTurn(0, config.RoleEdge) },
		"DuplicateName": func(s *system) {
			s.Cluster.FindProcess("edge-1").StartDuplicate(s.Cluster.ListProcesses(), true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, refusedCount := runEdgeFault(t, newEdgeLossWorld(), engine.Options{}, inject)
			ratio := findLowestRatioToBaseline(result, baseline)
			t.Logf("the lowest bitrate ratio is %.3f", ratio)
			if ratio < 0.95 || refusedCount > 1 {
				t.Errorf("the bitrate ratio is %.3f and %d joins were refused for money, expected at least 0.95 and at most 1", ratio, refusedCount)
			}
		})
	}
}

// Without a balancer, a rolling restart leaves nearly all sessions on the first edge. The shards miss most of them for a
// few seconds after its death.
func TestDeathOfTheEdgeWithAllSessionsDoesNotDisturbPacing(t *testing.T) {
	t.Parallel()
	listTargets := func(killsEdge bool) map[clock.Millis]float64 {
		world := newEdgeLossWorld()
		world.Player.LoadBalancer = false
		s := startSystem(t, world, engine.Options{})
		s.RunUntil(70 * second)
		s.restartInTurn(0, config.RoleEdge)
		s.RunUntil(95 * second)
		if killsEdge {
			s.Cluster.FindProcess("edge-1").Kill()
		}
		targetsKbps := map[clock.Millis]float64{}
		s.Cluster.AddInterceptor(func(m *cluster.Message) {
			if price, isPrice := m.Payload.(*message.SpendPrice); isPrice {
				targetsKbps[m.SentAt/second] = price.TargetKbps
			}
		})
		s.RunUntil(120 * second)
		return targetsKbps
	}
	expected := listTargets(false)
	actual := listTargets(true)
	for elapsed := clock.Millis(96); elapsed < 120; elapsed++ {
		if !(math.Abs(actual[elapsed]/expected[elapsed]-1) <= 0.05) {
			t.Errorf("the target at %d s is %.0f kbit/s, expected within 5%% of %.0f", elapsed, actual[elapsed], expected[elapsed])
		}
	}
}

func TestLossOfAllEdgesForTwoMinutesCostsAtMostOneRung(t *testing.T) {
	t.Parallel()
	ladder := newEdgeLossWorld().LadderKbps
	oneRungRatio := 1.0
	for rung := 1; rung < len(ladder); rung++ {
		oneRungRatio = min(oneRungRatio, float64(ladder[rung-1])/float64(ladder[rung]))
	}
	for name, test := range map[string]struct {
		window, duration time.Duration
		mode             config.Mode
		minRatio         float64
	}{
		"InsideAWindow": {time.Hour, 4 * time.Minute, config.ModeActive, oneRungRatio},
		"AcrossWindows": {10 * time.Minute, 11*time.Minute + 30*time.Second, config.ModeActive, oneRungRatio},
		"Shadow":        {time.Hour, 4 * time.Minute, config.ModeShadow, 0.98},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newEdgeLossWorld()
			world.Budget.Window = test.window
			world.Duration = test.duration
			if test.mode == config.ModeShadow {
				world.Budget.CapRatio = 3
				world.Audience.MeanSession = 1000 * time.Hour
				// On congested PoPs, runs without a fault differ by more than minRatio allows.
				for index := range world.Topology.Providers {
					world.Topology.Providers[index].CapacityRatio *= 3
				}
			}
			options := engine.Options{EditDeployment: func(d *config.Deployment) { d.Steering.Mode = test.mode }}
			baseline, _ := runEdgeFault(t, world, options, func(*system) {})
			result, _ := runEdgeFault(t, world, options, func(s *system) {
				s.scheduleFault(s.Cluster.Now(), 120*second, (*cluster.Process).Kill, config.RoleEdge)
			})
			ratio := findLowestRatioToBaseline(result, baseline)
			t.Logf("the lowest bitrate ratio is %.3f", ratio)
			if ratio < test.minRatio {
				t.Errorf("the bitrate ratio is %.3f, expected at least %.3f", ratio, test.minRatio)
			}
		})
	}
}

// On congested PoPs, two more viewers change the bitrate of 10 s by 3% without any fault, so this test judges the directives.
func TestShadowModeLimitsOnlyArrivalsAfterALossOfAllEdges(t *testing.T) {
	t.Parallel()
	world := newEdgeLossWorld()
	world.Budget.CapRatio = 3
	world.Audience.MeanSession = 1000 * time.Hour
	options := engine.Options{EditDeployment: func(d *config.Deployment) { d.Steering.Mode = config.ModeShadow }}
	var grantCount int
	arrivalTimes := map[uint64]clock.Millis{}
	runEdgeFault(t, world, options, func(s *system) {
		s.scheduleFault(s.Cluster.Now(), 120*second, (*cluster.Process).Kill, config.RoleEdge)
		current := s.Cluster.FindProcess("edge-1").GetNode().Settings().Topology
		s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
			for index, directive := range exchange.Directives {
				sent := &exchange.Reports[index]
				ladder := current.Channels[sent.Channel].Ladder
				topKbps := ladder[ladder.FindRung(uint32(current.Deployment.DeviceClasses[sent.Cohort.Device()].MaxKbps))]
				isPlaying := sent.Path != topology.NoPop && sent.Flags&player.Resuming == 0
				if !isPlaying {
					arrivalTimes[sent.Session] = directive.IssuedAt
				}
				// Under headroom_kbps, an arrival keeps the ceiling that it was counted at for one admission window.
				isNew := directive.IssuedAt-arrivalTimes[sent.Session] <= 12*second
				isCut := directive.Ceiling.Kbps != 0 && directive.Ceiling.Kbps < topKbps && !isNew
				hasExpired := isPlaying && sent.Held.Kbps != 0 && sent.Held.CeilingUntil < directive.IssuedAt
				if isCut || hasExpired || isPlaying && directive.MoveTo != topology.NoPop {
					t.Fatalf("%+v answers %+v, expected no move and a lasting ceiling of %d kbit/s", directive, *sent, topKbps)
				}
				if directive.Ceiling.Kbps != 0 {
					grantCount++
				}
			}
		})
	})
	// Only the sessions that have joined or resumed through an edge hold a ceiling.
	if grantCount < 500 {
		t.Errorf("%d grants after the outage, expected at least 500", grantCount)
	}
}
