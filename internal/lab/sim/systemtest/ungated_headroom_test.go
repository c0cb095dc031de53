package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestOnlyStockPlayersExceedTheHeadroomOfAProviderWithoutAGate(t *testing.T) {
	t.Parallel()
	const viewerCount = 1500
	countExcessArrivals := func(shares scenario.PlayerShares) int64 {
		s := newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationBasic)
		s.Audience.PeakViewers = viewerCount
		s.Conditions.PlayerShares = shares
		s.Topology.Providers[1].CapacityRatio = 1
		s.Events = []scenario.Event{{Type: scenario.EventPopDown, Pops: "alpha-*", At: time.Minute}}
		return startSystem(t, s, engine.Options{}).requirePromises().UngatedExcessArrivals
	}
	if count := countExcessArrivals(scenario.PlayerShares{Module: 1}); count > 0 {
		t.Errorf("%d module players arrived beyond the headroom, expected none", count)
	}
	// No node is between such a player and the PoP. The excess is counted, and is at most the dead PoP's viewers.
	if count := countExcessArrivals(scenario.PlayerShares{Standard: 1}); count == 0 || count > viewerCount {
		t.Errorf("%d standard players arrived beyond the headroom, expected 1 to %d", count, viewerCount)
	}
}
