package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func (s *system) scheduleFreeze(at clock.Millis) {
	order := &message.Freeze{ChangedAtMs: int64(s.Cluster.GetTopology().Windows.Origin + at), Frozen: true}
	s.scheduleFault(at, 0, func(p *cluster.Process) func() {
		p.Submit(cluster.CallFunc(func(_ clock.Millis, n *node.Node) { n.SetFreeze(order) }))
		return func() {}
	}, config.RoleEdge)
}

func TestCeilingsHoldWithoutTelemetryAndInAFreezeWhileEachRequestGoesToARandomEdge(t *testing.T) {
	for _, isFrozen := range []bool{false, true} {
		for _, viewerCount := range []int{60, 600} {
			t.Run(fmt.Sprintf("frozen=%t,viewers=%d", isFrozen, viewerCount), func(t *testing.T) {
				t.Parallel()
				world := newScenario(2 * time.Minute)
				world.Topology.Regions = 1
				world.Cluster.Edges = 3
				world.Audience.PeakViewers = viewerCount
				world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 100}
				world.Conditions = scenario.NewFieldConditions()
				world.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.5, Standard: 0.5}
				world.Conditions.PollingModuleShare = 1
				world.Conditions.Integrations = []scenario.Integration{scenario.IntegrationManaged}
				world.Conditions.AccessOutagesPerHour = 0
				for index := range world.Topology.Providers {
					world.Topology.Providers[index].CapacityRatio *= 10
				}
				if !isFrozen {
					world.Events = []scenario.Event{{Type: scenario.EventTelemetryLoss, Cohorts: "*/*/*", Fraction: 1, At: 30 * time.Second, For: time.Hour}}
				}
				s := startSystem(t, world, engine.Options{})
				s.Plant.BalanceRequests()
				if isFrozen {
					s.scheduleFreeze(30 * second)
				}
				s.oracle.ExpectHeldCeilings()
				s.oracle.ExpectJoins(0)
				s.requirePromises()
			})
		}
	}
}

func (s *system) scheduleDrain(at, duration clock.Millis, pops ...string) {
	s.Cluster.Schedule(at, func() {
		s.Cluster.FindLeader(config.RoleLedger, 0).Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
			leader := n.Core().(*ledger.Ledger)
			draft, err := settings.NewDraft(leader.GetHistory().GetCurrent(), now, "test", "maintenance")
			require.NoError(s.t, err)
			require.NoError(s.t, draft.AddOverride(&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: pops}, duration))
			encoded, _, err := draft.Build()
			require.NoError(s.t, err)
			require.NoError(s.t, leader.ProposeSettings(now, encoded))
		}))
	})
}

func TestCohortThatWasHeldDuringADrainJoinsTheDrainedPopsLater(t *testing.T) {
	t.Parallel()
	world := newScenario(70 * time.Second)
	world.Audience.PeakViewers = 1000
	world.Audience.MeanSession = 3 * time.Minute
	world.Budget.CapRatio = 10
	world.Events = []scenario.Event{{Type: scenario.EventTelemetryLoss, Cohorts: "*/*/*", Fraction: 1, At: 10 * time.Second, For: time.Hour}}
	s := startSystem(t, world, engine.Options{})
	s.scheduleDrain(second, 30*second, "alpha-*")
	s.scheduleDrain(40*second, clock.Hour, "bravo-*")
	s.oracle.ExpectJoins(0)
	s.requirePromises()
}

func TestMoveCostsAStaleCohortOneRungWhileItsNeighborsAreFresh(t *testing.T) {
	for _, cause := range []string{"failure", "drain"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			world := newScenario(70 * time.Second)
			world.Topology.Regions = 1
			world.Audience.PeakViewers = 600
			world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 100}
			for index := range world.Topology.Providers {
				world.Topology.Providers[index].CapacityRatio *= 10
			}
			world.Conditions = scenario.NewFieldConditions()
			world.Conditions.PlayerShares = scenario.PlayerShares{Module: 1}
			// These PoPs have no headroom_kbps.
			world.Conditions.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
			world.Events = []scenario.Event{{Type: scenario.EventTelemetryLoss, Cohorts: "*/isp002/*", Fraction: 1, At: 20 * time.Second, For: time.Hour}}
			if cause == "failure" {
				world.Events = append(world.Events, scenario.Event{Type: scenario.EventPopDown, Pops: "alpha-r01-1", At: 45 * time.Second, For: time.Hour})
			}
			s := startSystem(t, world, engine.Options{})
			if cause == "drain" {
				s.scheduleDrain(45*second, clock.Hour, "alpha-r01-1")
			}
			s.oracle.ExpectExplainedFalls()
			s.requirePromises()
		})
	}
}
