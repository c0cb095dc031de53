package systemtest

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// This is the audience of test/channels without expected_viewers: 32 standard players join, and then the 16 of another
// channel. The cap pays 1,600 kbit/s for each of the 48, and two of the three CDNs have no gate and a meter that is a minute late.
func TestLateJoinersAreAdmittedAfterAnUndeclaredAudience(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("undeclared-audience.yaml", []byte(`
duration: 80s
warmup: 0s
ladder_kbps: [300, 700, 1500, 3000]
conditions: {audio_kbps: 64, overhead_ratio: 0.03, player_shares: {standard: 1}, integrations: [managed, commercial, commercial], gated_providers: 1, meter_delay: 1m}
topology:
  regions: 1
  isps_per_region: 1
  reference_kbps: 1600
  providers:
    - {name: alpha, tier: standard, pops_per_region: 1, capacity_ratio: 5, price_per_gb: 1, rtt: 25ms}
    - {name: bravo, tier: standard, pops_per_region: 1, capacity_ratio: 5, price_per_gb: 1, rtt: 25ms}
    - {name: cobalt, tier: standard, pops_per_region: 1, capacity_ratio: 5, price_per_gb: 1, rtt: 25ms}
  device_classes: [{name: tv, share: 1, max_kbps: 8000, access_median_kbps: 50000}]
audience:
  peak_viewers: 48
  mean_session: 1000h
  curve: [{at: 0s, fraction: 0}, {at: 3s, fraction: 0}, {at: 18s, fraction: 0.667}, {at: 22s, fraction: 0.667}, {at: 38s, fraction: 1}]
budget: {window: 80s, cap_ratio: 1}
cluster: {edges: 2, shards: 1}
`))
	require.NoError(t, err)
	s := startSystem(t, world, engine.Options{})
	// As in a new cluster, the first joiners wait for the pop-agent's takeover, and are then admitted together.
	s.scheduleFault(0, 2*second, (*cluster.Process).Kill, config.RolePopAgent)
	s.RunUntil(2 * second)
	s.commitDeploymentEdit(func(d *config.Deployment) { d.Regions[0].ExpectedViewers = 0 })
	result := s.requirePromises()
	require.InRange(t, "waiting share", computeMean(result, 70, 80, getStallRatio), 0, 0)
}
