package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// newFieldWorkload returns a scenario like the field workloads of test/promises, whose cap pays for paidKbps per viewer.
// Its tests have the variants whose result on real processes depends on the timing.
func newFieldWorkload(duration, window time.Duration, paidKbps float64) *scenario.Scenario {
	s := newScenario(duration)
	s.Cluster.Edges = 3
	s.Audience.PeakViewers = 1000
	s.Audience.MeanSession = 150 * time.Second
	s.Budget = scenario.Budget{Window: window, CapRatio: paidKbps / float64(s.Topology.ReferenceKbps)}
	s.Conditions = scenario.NewFieldConditions()
	s.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.4, Standard: 0.4, Passive: 0.2}
	s.Conditions.Integrations = []scenario.Integration{scenario.IntegrationManaged}
	for index := range s.Topology.Providers {
		s.Topology.Providers[index].CapacityRatio *= 10
	}
	return s
}

func TestShortSessionsSpendMostOfTheCap(t *testing.T) {
	t.Parallel()
	s := newFieldWorkload(4*time.Minute, 4*time.Minute, 3200)
	if ratio := startSystem(t, s, engine.Options{}).requirePromises().SpendRatio; ratio < 0.85 {
		t.Errorf("spend_ratio = %.3f, expected at least 0.85", ratio)
	}
}

func TestViewersPlayTwoMinutesAfterEdgeKillsInOneMinuteWindows(t *testing.T) {
	t.Parallel()
	for name, integrations := range map[string][]scenario.Integration{
		"gated":        {scenario.IntegrationManaged},
		"partly gated": {scenario.IntegrationManaged, scenario.IntegrationBasic, scenario.IntegrationBasic},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newFieldWorkload(230*time.Second, time.Minute, 2400)
			world.Conditions.Integrations = integrations
			s := startSystem(t, world, engine.Options{})
			for index, edge := range s.Cluster.ListProcesses(config.RoleEdge) {
				s.Cluster.ScheduleFault(clock.Millis(50+15*index)*second, 5*second, edge.Kill)
			}
			s.scheduleFault(105*second, 5*second, (*cluster.Process).Kill, config.RoleEdge)
			secondMinute := s.requirePromises().Series[170:]
			if !slices.ContainsFunc(secondMinute, func(sample report.Sample) bool {
				return sample.Viewers >= 0.9*float64(world.Audience.PeakViewers) && sample.MeanBitrateKbps > float64(world.LadderKbps[1])
			}) {
				t.Error("expected that 90% of the viewers play above rung 1 at some time in the second minute after the last restart")
			}
		})
	}
}

// Pacing still corrects its overshoot then, so the reference is a run without the restarts, and not the earlier bitrate.
func TestRollingRestartOfEdgesSoonAfterASurgeKeepsTheBitrate(t *testing.T) {
	t.Parallel()
	runSurge := func(hasRestarts bool) []report.Sample {
		world := newFieldWorkload(150*time.Second, time.Hour, 3200)
		world.Audience.Curve = scenario.Curve{{At: 20 * time.Second, Fraction: 0.05}, {At: 50 * time.Second, Fraction: 1}}
		s := startSystem(t, world, engine.Options{})
		if hasRestarts {
			s.RunUntil(100 * second)
			s.restartInTurn(0, config.RoleEdge)
		}
		return s.requirePromises().Series
	}
	reference, restarted := runSurge(false), runSurge(true)
	for start := 100; start+10 <= len(reference); start++ {
		var referenceKbps, restartedKbps float64
		for index := start; index < start+10; index++ {
			referenceKbps += reference[index].MeanBitrateKbps
			restartedKbps += restarted[index].MeanBitrateKbps
		}
		if ratio := restartedKbps / referenceKbps; ratio < 0.95 {
			t.Errorf("the bitrate in the 10 s from %d s is %.3f of that without restarts, expected at least 0.95", start, ratio)
		}
	}
}

func TestRenewalsAndRaisesKeepTheReducedStep(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newFieldWorkload(2*time.Minute, time.Hour, 3200), engine.Options{})
	// The credit of a cluster that starts is short.
	s.RunUntil(30 * second)
	var raiseCount int
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
		for index, directive := range exchange.Directives {
			held, grant := exchange.Reports[index].Held, directive.Ceiling
			// The reduced step of rung 1 is the floor.
			if int(min(held.Kbps, grant.Kbps)) <= s.Scenario.LadderKbps[1] || held.ReducedUntil < directive.IssuedAt+clock.Minute {
				continue
			}
			if grant.ReducedUntil < held.ReducedUntil {
				t.Fatalf("%+v replaces %+v, expected a reduced step that lasts as long", grant, held)
			}
			if grant.Kbps > held.Kbps {
				raiseCount++
			}
		}
	})
	s.requirePromises()
	if raiseCount == 0 {
		t.Error("no grant with a reduced step was raised")
	}
}
