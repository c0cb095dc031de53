package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
)

// The audience is constant, so its joiners only replace departures.
func TestMembersJoinInAnOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Warmup, world.Budget.Window = 5*time.Minute, 2*time.Minute, time.Hour
	world.Audience.MeanSession, world.Conditions.SegmentSizeSigma = 10*time.Minute, 0
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(120*second, 0, (*cluster.Process).Kill, config.RoleLedger)
	var violation error
	if ratio := s.requirePromises().RefusedJoinRatio; ratio > 0.005 {
		violation = fmt.Errorf("%.0f%% of the joins are refused, expected at most 0.5%%", 100*ratio)
	}
	require.ExpectedFailure(t, "groups_leave_few_seats_without_ledger", `of the joins are refused`, violation)
}

// checkGroupsAreCut runs an audience with shares on PoPs that cannot carry its top rung, and returns an error if no group is cut.
func checkGroupsAreCut(t *testing.T, shares scenario.PlayerShares) error {
	world := newGroupScenario(shares, 30)
	world.Duration, world.Budget.Window = 2*time.Minute, time.Hour
	for index := range world.Topology.Providers {
		world.Topology.Providers[index].CapacityRatio = 0.2
	}
	s := startSystem(t, world, engine.Options{})
	topKbps := uint32(world.Topology.DeviceClasses[0].MaxKbps)
	lowestKbps := topKbps
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		batch, _ := m.Payload.(*message.Batch)
		for _, decision := range batch.GetGroups().GetDecisions() {
			lowestKbps = min(lowestKbps, group.GetCeiling(decision, 0))
		}
	})
	s.requirePromises()
	if lowestKbps == topKbps {
		return fmt.Errorf("every group keeps %d kbit/s, expected a cut", topKbps)
	}
	return nil
}

// No measurement of the passive players reaches the shard.
func TestDeclaredCapacityCutsGroups(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkGroupsAreCut(t, scenario.PlayerShares{Standard: 1}))
	require.ExpectedFailure(t, "capacity_ignored_without_cmcd", `every group keeps`, checkGroupsAreCut(t, scenario.PlayerShares{Passive: 1}))
}
