package systemtest

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// The meters are five sessions late. With a delay of 20 s, the same audience has 0.6% of its joins refused.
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
	result := startSystem(t, world, engine.Options{}).requirePromises()
	var violation error
	if result.RefusedJoinRatio > 0.02 {
		violation = fmt.Errorf("%.1f%% of the joins are refused, expected at most 2%%", 100*result.RefusedJoinRatio)
	}
	require.ExpectedFailure(t, "late_meters_lock_out_short_sessions", `of the joins are refused`, violation)
}
