package providercheck

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

func TestLogIsTheMeterIfItArrivesWithinLogDelay(t *testing.T) {
	const actualDelay = 70 * time.Second
	for logDelay, expected := range map[time.Duration]Verdict{0: Failed, time.Minute: Failed, 2 * time.Minute: Passed} {
		synctest.Test(t, func(t *testing.T) {
			getStatus := func(context.Context) (*status.Cluster, error) {
				return &status.Cluster{Pops: []status.Pop{{Group: status.Group{Name: "alpha-1"}, LoggedAt: time.Now().Add(-actualDelay)}}}, nil
			}
			c := &popCheck{
				Options: &Options{UsageTimeout: 4 * time.Minute, GetStatus: getStatus}, provider: &config.Provider{LogDelay: logDelay},
				pop: &config.Pop{Name: "alpha-1", CapacityKbps: 1000}, resultByPart: map[Part]Result{}, lastRequestAt: time.Now(),
			}
			require.NoError(t, waitForUsage(t.Context(), []*popCheck{c}, &status.Cluster{}))
			if c.resultByPart[Log].Verdict != Passed || c.resultByPart[Meter].Verdict != expected {
				t.Errorf("log_delay %v: results %+v, expected the log to pass and the meter to be %q", logDelay, c.resultByPart, expected)
			}
		})
	}
}
