package systemtest

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// This is the outage of TestGatedPlayersUnderFaults in test/promises. The cap pays 2,400 kbit/s for each of 1,000 viewers.
func TestAudienceTriplesWithoutControllersAndLedgers(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("tripled-audience.yaml", []byte(`
duration: 90s
warmup: 0s
conditions: {preset: field, integrations: [managed], player_shares: {module: 0.4, standard: 0.4, passive: 0.2}}
topology: {regions: 2, isps_per_region: 3}
audience: {peak_viewers: 1000, mean_session: 10m, curve: [{at: 0s, fraction: 0.35}, {at: 45s, fraction: 0.35}, {at: 47s, fraction: 1}]}
budget: {window: 30s, cap_ratio: 0.53}
cluster: {edges: 3, shards: 3}
`))
	require.NoError(t, err)
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(45*second, 0, (*cluster.Process).Kill, config.RoleController, config.RoleLedger)
	result := s.requirePromises()
	var violation error
	if result.RefusedJoinRatio > 0 {
		violation = fmt.Errorf("%.1f%% of the joins are refused, expected none", 100*result.RefusedJoinRatio)
	}
	require.ExpectedFailure(t, "few_seats_without_shards", `of the joins are refused`, violation)
}

// This is the window of TestHalfTimeAndOverloadNearTheCap in test/promises. The cap pays 3,200 kbit/s for each viewer.
func TestHalfTimeAfterARollingRestartSpendsMostOfTheCap(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("half-time.yaml", []byte(`
duration: 4m
warmup: 0s
conditions: {preset: field, disable_gates: true, integrations: [managed, commercial, managed], meter_delay: 20s, player_shares: {module: 1}, pauses_per_hour: 30}
ladder_kbps: [365, 730, 1100, 2000, 3000, 4500, 6000]
player: {segment_duration: 1s, max_buffer: 3s}
topology:
  regions: 2
  isps_per_region: 3
  device_classes: [{name: tv, share: 1, max_kbps: 6000, access_median_kbps: 100000}]
audience: {peak_viewers: 1000, mean_session: 10m, curve: [{at: 0s, fraction: 0.01}, {at: 20s, fraction: 0.01}, {at: 45s, fraction: 1}]}
budget: {window: 4m, cap_ratio: 0.71}
cluster: {edges: 3, shards: 3}
events:
  - {at: 50s, for: 13s, type: pause, cohorts: "*/*/*", fraction: 0.8}
  - {at: 140s, for: 30s, type: pause, cohorts: "*/*/*", fraction: 0.8}
`))
	require.NoError(t, err)
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(90 * second)
	s.restartInTurn(0, config.RoleEdge, config.RoleController)
	result := s.requirePromises()
	var violation error
	if result.SpendRatio < 0.85 {
		violation = fmt.Errorf("the bill is %.3f of the cap, expected at least 0.85", result.SpendRatio)
	}
	require.ExpectedFailure(t, "half_time_unspent_money", `the bill is 0\.[5-8]`, violation)
}
