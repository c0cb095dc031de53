package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
)

// The allowances are lowest at the end of the first window, and pay for more in the second, where no ceiling may rise.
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
	require.ExpectedFailure(t, "ledger_outage_across_windows", violation)
}
