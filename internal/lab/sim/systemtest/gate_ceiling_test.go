package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// A brownout makes the edges push cuts to the gates. The player's next poll brings another edge the state from before the cut.
func TestPeersRaiseNoCeilingAtAGateDuringABan(t *testing.T) {
	t.Parallel()
	for _, ban := range []string{"stale", "frozen", "no ledger"} {
		t.Run(ban, func(t *testing.T) {
			t.Parallel()
			world := newScenario(90 * time.Second)
			world.Topology.Regions = 1
			world.Cluster.Edges = 3
			world.Audience.PeakViewers = 1000
			world.Budget.Window = time.Hour
			world.Conditions = scenario.NewFieldConditions()
			world.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.2, Standard: 0.6, Passive: 0.2}
			world.Conditions.PollingModuleShare = 1
			world.Conditions.Integrations = []scenario.Integration{scenario.IntegrationManaged}
			world.Events = []scenario.Event{{Type: scenario.EventPopCapacity, Pops: "alpha-*", Factor: new(0.3), At: 42 * time.Second, For: 15 * time.Second}}
			if ban == "stale" {
				world.Events = append(world.Events, scenario.Event{Type: scenario.EventTelemetryLoss, Cohorts: "*/isp001/*", Fraction: 1, At: 30 * time.Second, For: time.Hour})
			}
			s := startSystem(t, world, engine.Options{})
			s.Plant.BalanceRequests()
			switch ban {
			case "frozen":
				s.scheduleFreeze(48 * second)
			case "no ledger":
				s.scheduleFault(43*second, 0, (*cluster.Process).Pause, config.RoleLedger)
			}
			s.requirePromises()
		})
	}
}
