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
