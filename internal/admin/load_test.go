//go:build browser || extended

package admin

import (
	"context"
	"io"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/loadtest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// startLoad plays a scenario on real processes, and returns once its audience is there. stop ends it, and requires
// that no promise was broken.
func startLoad(t *testing.T, scenarioText string) (o *operator, stop func() *loadtest.Result) {
	parsed, err := scenario.Parse("load.yaml", []byte(scenarioText))
	require.NoError(t, err)
	local, err := loadtest.NewLocal(loadtest.LocalOptions{
		Scenario: parsed, Binary: launchertest.BuildBinary(t), OutputDirectory: t.ArtifactDir(), Display: &loadtest.Display{Output: io.Discard},
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var result *loadtest.Result
	var playErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer local.Close()
		result, playErr = local.Complete(ctx)
	}()
	t.Cleanup(func() { <-done })
	o = &operator{t, local.Cluster, local.Deployment}
	o.waitForStatus("the audience is playing", func(c *status.Cluster) bool {
		return float64(c.Audience.ViewerCount) > 0.95*float64(parsed.Audience.PeakViewers) && c.Budget.TargetKbps > 0
	})
	return o, func() *loadtest.Result {
		cancel()
		<-done
		require.NoError(t, playErr)
		require.NoError(t, result.Err())
		return result
	}
}
