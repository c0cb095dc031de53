package systemtest

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// The meters are five sessions late.
func TestShortSessionsJoinBehindLateMeters(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("late-meters.yaml", []byte(`
duration: 10m
warmup: 0s
conditions: {preset: field, disable_gates: true, integrations: [commercial], audio_kbps: 192, player_shares: {standard: 0.5, passive: 0.5}, meter_delay: 5m}
topology: {regions: 1, isps_per_region: 2}
audience: {peak_viewers: 150, mean_session: 60s, curve: [{at: 0s, fraction: 0.1}, {at: 1m, fraction: 1}]}
budget: {window: 1h, cap_ratio: 0.3}
cluster: {edges: 2, shards: 1}
`))
	require.NoError(t, err)
	require.InRange(t, "refused joins", startSystem(t, world, engine.Options{}).requirePromises().RefusedJoinRatio, 0, 0.005)
}

// One provider's meters are prompt, and the others' three sessions late. Each fall of the former's spend may be a failover to the latter.
func TestShortSessionsJoinBehindPromptAndLateMeters(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("mixed-meters.yaml", []byte(`
duration: 16m
warmup: 0s
conditions: {preset: field, disable_gates: true, integrations: [commercial, managed, commercial], segment_size_sigma: 0.37, player_shares: {module: 0.06, standard: 0.42, passive: 0.52}, meter_delay: 6m}
topology: {regions: 1, isps_per_region: 2}
audience: {peak_viewers: 200, mean_session: 2m, curve: [{at: 0s, fraction: 0.1}, {at: 1m, fraction: 1}]}
budget: {window: 15m, cap_ratio: 0.35}
cluster: {edges: 2, shards: 1}
`))
	require.NoError(t, err)
	result := startSystem(t, world, engine.Options{}).requirePromises()
	require.InRange(t, "refused joins", result.RefusedJoinRatio, 0, 0.02)
	require.InRange(t, "bill / cap", result.SpendRatio, 0.6, 1)
}

// The floors of the players and of the recent departures take 85% of the cap.
func TestLargeSegmentsKeepNoFloorsOfTheUsualDepartures(t *testing.T) {
	t.Parallel()
	world, err := scenario.Parse("short-sessions.yaml", []byte(`
duration: 6m
conditions: {preset: field, player_shares: {module: 0.15, standard: 0.35, passive: 0.5}, integrations: [commercial], meter_delay: 60s}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500, mean_session: 3m}
budget: {window: 1h, cap_ratio: 0.35}
`))
	require.NoError(t, err)
	require.InRange(t, "refused joins", startSystem(t, world, engine.Options{}).requirePromises().RefusedJoinRatio, 0, 0.005)
}
