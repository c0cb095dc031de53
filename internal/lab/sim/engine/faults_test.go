package engine

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func startSmallSimulation(t *testing.T, text string) *Simulation {
	s, err := scenario.Parse("test.yaml", []byte("duration: 30s\nwarmup: 0s\ntopology: {regions: 2, isps_per_region: 1}\naudience: {peak_viewers: 100}\n"+text))
	require.NoError(t, err)
	simulation, err := New(s, Options{})
	require.NoError(t, err)
	return simulation
}

func TestKilledLedgerLeaderCountsAsOneElection(t *testing.T) {
	for expected, text := range []string{"", "faults: [{at: 10s, type: kill, targets: [{role: ledger, leader: true}]}]"} {
		result, err := startSmallSimulation(t, text).Finish()
		require.NoError(t, err)
		if result.Elections.Ledger != expected || result.Elections.Shards != 0 {
			t.Errorf("%q: the elections are %+v, expected %d of the ledger", text, result.Elections, expected)
		}
	}
}

func TestShardWithoutQuorumLeavesTheOtherShardItsLeader(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/budget/shard-without-quorum.yaml")
	require.NoError(t, err)
	deployed := topology.New(spreadRoles(s).BuildDeployment(origin))
	for s.Seed = range uint64(20) {
		targets := s.SelectTargets(0, deployed, nil)
		for shard, hasQuorum := range []bool{false, true} {
			isAlive := func(id topology.NodeID) bool { return !slices.Contains(targets, id) }
			if killed := slices.DeleteFunc(slices.Clone(deployed.Shards[shard].Replicas), isAlive); (len(killed) <= 1) != hasQuorum {
				t.Fatalf("seed %d kills the replicas %v of shard %d, expected a quorum: %t", s.Seed, killed, shard, hasQuorum)
			}
		}
	}
}

func TestCommercialMeterHasTheScenariosDelay(t *testing.T) {
	simulation := startSmallSimulation(t, "conditions: {integrations: [commercial], meter_delay: 20s}")
	var firstBytesAt clock.Millis
	simulation.OnPopReport = append(simulation.OnPopReport, func(report *telemetry.PopReport) bool {
		if age := report.At - report.MeteredAt; age != 20*clock.Second {
			t.Errorf("a reading is %d ms old, expected 20 s", age)
		}
		if firstBytesAt == 0 && report.CumulativeBytes > 0 {
			firstBytesAt = simulation.Cluster.Now()
		}
		return true
	})
	_, err := simulation.Finish()
	require.NoError(t, err)
	if firstBytesAt < 20*clock.Second || firstBytesAt > 23*clock.Second {
		t.Errorf("the first bytes are metered at %d ms, expected 20 to 23 s", firstBytesAt)
	}
}
