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
	"kiwara.example/steer/internal/runtime/clock"
)

// The slices are lowest at the end of the first window, and pay for more in the second, where no ceiling may rise.
func TestLedgerOutageAcrossWindowsKeepsTheBitrate(t *testing.T) {
	t.Parallel()
	world := loadScenario(t, "field/budget-partition", 500)
	world.Topology.Regions = 2
	world.Topology.ISPsPerRegion = 3
	world.Cluster.Edges = 2
	world.Cluster.Shards = 2
	world.Duration = 480 * time.Second
	world.Events = nil
	world.Faults = nil
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(130*second, 300*second, (*cluster.Process).Kill, config.RoleLedger)
	s.oracle.ExpectRecovery(430 * second)
	result := s.requirePromises()
	before := computeMean(result, 60, 130, getBitrate)
	if after := computeMean(result, 460, 480, getBitrate); after < 0.85*before {
		t.Errorf("the bitrate is %.0f kbit/s after the outage, expected at least 85%% of %.0f", after, before)
	}
	var violation error
	if during := computeMean(result, 320, 430, getBitrate); during < 0.85*before {
		violation = fmt.Errorf("the bitrate is %.0f kbit/s in the second window of the outage, expected at least 85%% of %.0f", during, before)
	}
	require.ExpectedFailure(t, "no_refunds_without_ledger", `the bitrate is [1-9]`, violation)
}

// The ledger's last target bitrate rests on bids from before the aggregators' pause, so it becomes too old for a plan before the
// budget counts as unconfirmed. The longer pause also turns all leases into holds.
func TestLossOfTheLedgerKeepsTheCeilingsOnAPremiumPop(t *testing.T) {
	for _, pauseDuration := range []clock.Millis{5 * second, 9 * second} {
		t.Run(fmt.Sprintf("pause=%dms", pauseDuration), func(t *testing.T) {
			t.Parallel()
			world := newScenario(80 * time.Second)
			world.Audience.PeakViewers = 300
			world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 100}
			var standardPops []string
			for index := range world.Topology.Providers {
				provider := &world.Topology.Providers[index]
				provider.CapacityRatio *= 20
				if provider.Tier != config.TierPremium {
					standardPops = append(standardPops, provider.Name+"-*")
				}
			}
			world.Events = []scenario.Event{{Type: scenario.EventTelemetryLoss, Cohorts: "*/*/mobile", Fraction: 1, At: 30 * time.Second, For: time.Hour}}
			s := startSystem(t, world, engine.Options{})
			s.scheduleDrain(second, clock.Hour, standardPops...)
			s.scheduleFault(60*second-pauseDuration, pauseDuration, (*cluster.Process).Pause, config.RoleAggregator)
			s.scheduleFault(60*second, 0, (*cluster.Process).Kill, config.RoleLedger)
			s.oracle.ExpectHeldCeilings()
			result := s.requirePromises()
			before, after := computeMean(result, 45, 60, getBitrate), computeMean(result, 70, 80, getBitrate)
			if after < 0.9*before {
				t.Errorf("the bitrate is %.0f kbit/s without the ledger, expected at least 90%% of %.0f", after, before)
			}
		})
	}
}

func TestLedgerLeaderThatReachesOnlyItsFollowersHandsOver(t *testing.T) {
	t.Parallel()
	world := loadScenario(t, "isolated-ledger-leader", 2000)
	world.Duration = 150 * time.Second
	world.Faults[0].For = 70 * time.Second
	world.Cluster.Edges = 6
	if result := startSystem(t, world, engine.Options{}).requirePromises(); result.Elections.Ledger != 1 || result.RefusedJoinRatio > 0 {
		t.Errorf("expected one election of the ledger and no refused join:\n%s", result.FormatSummary())
	}
}
