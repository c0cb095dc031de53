package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// startTelemetryLossSystem returns a system whose players stop measuring at lossStart.
func startTelemetryLossSystem(t *testing.T, lossStart time.Duration) *system {
	t.Helper()
	t.Parallel()
	world := newScenario(time.Minute)
	world.Audience.PeakViewers = 500
	world.Budget.Window = time.Hour
	world.Events = []scenario.Event{{At: lossStart, Type: scenario.EventTelemetryLoss, Cohorts: "*/*/*", Fraction: 1}}
	return startSystem(t, world, engine.Options{})
}

// The ceilings run out while the cluster is down, and look valid on its new clock.
func TestClusterThatRestartsWithASlowClockRestoresNoCeiling(t *testing.T) {
	s := startTelemetryLossSystem(t, 5*time.Second)
	s.scheduleFault(22*second, 0, func(p *cluster.Process) func() { return p.StepClock(-14 * second) }, config.Roles...)
	s.scheduleFault(22*second, 14*second, (*cluster.Process).Kill, config.Roles...)
	s.requirePromises()
}

// A ceiling's request is slow, no reply arrives for 8 s, and the next one is slow too.
func TestCeilingThatExpiresInFlightIsNotRestored(t *testing.T) {
	s := startTelemetryLossSystem(t, 5*time.Second)
	s.OnRequest = append(s.OnRequest, func(exchange *engine.Exchange) {
		switch {
		case exchange.SentAt < 22*second:
			exchange.RequestDelay = 800
		case exchange.SentAt < 30*second:
			exchange.RequestDelay = clock.Minute
		default:
			exchange.ReplyDelay = 800
		}
	})
	s.requirePromises()
}

func TestDelayedEchoOfAFastClockDatesNoMeasurement(t *testing.T) {
	s := startSmallSystem(t)
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	s.Cluster.ScheduleFault(5*second, 0, func() func() { return cluster.BuildRestartWithOffset(12 * second)(edges[0]) })
	s.OnRequest = append(s.OnRequest, func(exchange *engine.Exchange) {
		if exchange.Process == edges[1] && exchange.SentAt >= 5*second {
			exchange.RequestDelay = 12 * second
		}
	})
	s.requirePromises()
}

// The last record names its telemetry's time on a clock that was 12 s ahead, and no aggregator offers a newer summary.
func TestLeaderDoesNotRenewTheLeasesOfAPredecessorWithAFastClock(t *testing.T) {
	s := startTelemetryLossSystem(t, 20*time.Second)
	s.scheduleFault(4*second, 16*second, cluster.BuildRestartWithOffset(12*second), config.Roles...)
	s.scheduleFault(20*second, 9*second, (*cluster.Process).Kill, config.Roles...)
	s.scheduleFault(20*second, 0, (*cluster.Process).Kill, config.RoleAggregator)
	s.requirePromises()
}

// A peer proves the clock of an edge's predecessor, so the sessions that return keep their ceilings.
func TestEdgeRestartWithoutTelemetryKeepsTheCeilings(t *testing.T) {
	for witness, edgeCount := range map[config.Role]int{config.RoleEdge: 1, config.RolePopAgent: 2} {
		t.Run(string(witness), func(t *testing.T) {
			s := startTelemetryLossSystem(t, 20*time.Second)
			if witness != config.RolePopAgent {
				s.scheduleFault(40*second, 0, (*cluster.Process).Kill, config.RolePopAgent)
			}
			s.Cluster.ScheduleFault(40*second, 100, func() func() {
				return cluster.InjectEach(s.Cluster.ListProcesses(config.RoleEdge)[:edgeCount], (*cluster.Process).Kill)
			})
			result := s.requirePromises()
			if before, after := computeMean(result, 35, 40, getBitrate), computeMean(result, 55, 60, getBitrate); after < 0.9*before {
				t.Errorf("the mean bitrate fell from %.0f to %.0f kbit/s", before, after)
			}
		})
	}
}

func TestRestartOfAllNodesWithoutTelemetryKeepsTheCeilings(t *testing.T) {
	s := startTelemetryLossSystem(t, 20*time.Second)
	s.scheduleFault(40*second, second, (*cluster.Process).Kill, config.Roles...)
	result := s.requirePromises()
	if before, after := computeMean(result, 35, 40, getBitrate), computeMean(result, 55, 60, getBitrate); after < 0.9*before {
		t.Errorf("the mean bitrate fell from %.0f to %.0f kbit/s", before, after)
	}
}

// The edges' limits fall a little below the cost of their ceilings, which cannot rise again without a controller.
func TestFallingCreditLowersStaleCeilingsOnlyAsFarAsNeeded(t *testing.T) {
	t.Parallel()
	world := newScenario(70 * time.Second)
	world.Budget.Window = 6 * time.Minute
	world.Budget.CapRatio = 0.8
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(40*second, 0, (*cluster.Process).Kill, config.RoleLedger, config.RoleController)
	result := s.requirePromises()
	if before, after := computeMean(result, 35, 40, getBitrate), computeMean(result, 65, 70, getBitrate); after < 0.8*before {
		t.Errorf("the mean bitrate fell from %.0f to %.0f kbit/s", before, after)
	}
}

// The slice falls at a window's end although the ledger renews it, and stale ceilings cannot rise afterwards.
func TestStaleCeilingsOutlastTheEndOfABudgetWindow(t *testing.T) {
	t.Parallel()
	world := newScenario(140 * time.Second)
	world.Budget.Window = 2 * time.Minute
	world.Budget.CapRatio = 0.8
	world.Events = []scenario.Event{{At: 70 * time.Second, Type: scenario.EventTelemetryLoss, Cohorts: "*/*/*", Fraction: 1}}
	result := startSystem(t, world, engine.Options{}).requirePromises()
	if before, after := computeMean(result, 65, 70, getBitrate), computeMean(result, 135, 140, getBitrate); after < 0.75*before {
		t.Errorf("the mean bitrate fell from %.0f to %.0f kbit/s, expected at least 75%% to remain", before, after)
	}
}
