package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestFailoversToAProviderWithoutAGateStayWithinItsHeadroom(t *testing.T) {
	t.Parallel()
	countExcessArrivals := func(shares scenario.PlayerShares) int64 {
		s := newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationBasic)
		s.Conditions.PlayerShares = shares
		s.Topology.Providers[1].CapacityRatio = 1
		s.Events = []scenario.Event{{Type: scenario.EventPopDown, Pops: "alpha-*", At: time.Minute}}
		return startSystem(t, s, engine.Options{}).requirePromises().UngatedExcessArrivals
	}
	if count := countExcessArrivals(scenario.PlayerShares{Module: 1}); count > 0 {
		t.Errorf("%d module players arrived beyond the headroom, expected none", count)
	}
	var violation error
	if count := countExcessArrivals(scenario.PlayerShares{Standard: 1}); count > 0 {
		violation = fmt.Errorf("%d standard players arrived beyond the headroom, expected none", count)
	}
	require.ExpectedFailure(t, "ungated-failover", violation)
}
