package status_test

import (
	"fmt"
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// measureBitrates returns the true mean bitrate of each arm, by whether it is steered, under a cap that pays for under half of the demand.
func measureBitrates(t *testing.T, conditions string, steering config.Steering) map[bool]float64 {
	s, err := scenario.Parse("cap.yaml", fmt.Appendf(nil, `{duration: 3m, warmup: 90s, conditions: %s, budget: {window: 1h, cap_ratio: 0.5},
topology: {regions: 1, isps_per_region: 2}, audience: {peak_viewers: 1000, curve: [{at: 0s, fraction: 0}, {at: 40s, fraction: 1}], expected_curve: [{at: 0s, fraction: 1}]}}`, conditions))
	require.NoError(t, err)
	simulation, err := engine.New(s, engine.Options{EditDeployment: func(d *config.Deployment) { d.Steering = steering }})
	require.NoError(t, err)
	defer simulation.Cluster.Close()
	ledger := simulation.Cluster.ListProcesses(config.RoleLedger)[0].GetNode()
	kbpsByArm, secondsByArm := map[bool]float64{}, map[bool]float64{}
	for now := clock.FromDuration(s.Warmup); now <= clock.FromDuration(s.Duration); now += clock.Second {
		simulation.RunUntil(now)
		simulation.Plant.VisitViewers(func(viewer plant.ViewerState) {
			isSteered := ledger.Settings().IsSteered(viewer.Session)
			kbpsByArm[isSteered] += float64(viewer.BitrateKbps)
			secondsByArm[isSteered]++
		})
	}
	for isSteered, seconds := range secondsByArm {
		kbpsByArm[isSteered] /= seconds
	}
	return kbpsByArm
}

// compareWithActiveMode returns an error unless a canary's steered arm has the bitrate that all viewers have in active mode.
func compareWithActiveMode(t *testing.T, conditions string) error {
	expectedKbps := measureBitrates(t, conditions, config.Steering{Mode: config.ModeActive})[true]
	kbpsByArm := measureBitrates(t, conditions, config.Steering{Mode: config.ModeCanary, CanaryShare: 0.2})
	if math.Abs(kbpsByArm[true]/expectedKbps-1) > 0.05 {
		return fmt.Errorf("%.0f kbit/s steered and %.0f unsteered, expected the former within 5%% of active mode's %.0f", kbpsByArm[true], kbpsByArm[false], expectedKbps)
	}
	return nil
}

func TestCanaryUnderABindingCapHasTheBitrateOfActiveMode(t *testing.T) {
	t.Parallel()
	require.NoError(t, compareWithActiveMode(t, "{preset: field}"))
	require.NoError(t, compareWithActiveMode(t, "{preset: field, player_shares: {standard: 1}, integrations: [managed]}"))
	require.ExpectedFailure(t, "canary-on-shared-playlists", `kbit/s steered`, compareWithActiveMode(t, "{preset: field, player_shares: {standard: 1}, disable_gates: true, shared_playlists: true}"))
}
