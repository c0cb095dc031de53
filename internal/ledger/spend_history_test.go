package ledger

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestThirteenMonthsOfSpendSurviveASnapshot(t *testing.T) {
	deployment, err := config.Load("../config/testdata/deployment.yaml")
	require.NoError(t, err)
	deployment.Budget.Window = 30 * time.Minute
	initial := settings.NewInitial(deployment)
	first, err := initial.BuildFirstVersion(0)
	require.NoError(t, err)
	state := NewState()
	state.applySettings(first)
	const (
		day           = 24 * clock.Hour
		windowsPerDay = 48
		dayCount      = 500
	)
	for dayIndex := range int64(dayCount) {
		meter := &message.MeterState{KeepsHistory: true}
		for index := range int64(windowsPerDay) {
			meter.Windows = append(meter.Windows, &message.WindowSpend{
				Window: dayIndex*windowsPerDay + index, ProviderBytes: []int64{0, 1000}, ProviderMicros: []int64{0, 2},
			})
		}
		state.applyMeter(meter)
	}
	restored := NewState()
	require.NoError(t, restored.Restore(state.Snapshot()))
	for _, c := range []struct{ firstDay, endDay, expectedDayCount clock.Millis }{{dayCount - 397, dayCount, 397}, {200, 231, 31}, {0, 50, 0}} {
		var micros int64
		for _, period := range restored.spendHistory.listPeriods(initial.Topology.Windows, restored.meter.Windows, c.firstDay*day, c.endDay*day) {
			micros += period.ProviderMicros[1]
		}
		if expected := int64(c.expectedDayCount) * windowsPerDay * 2; micros != expected {
			t.Errorf("%+v: %d micro-dollars, expected %d", c, micros, expected)
		}
	}
	t.Logf("the snapshot has %d bytes", len(state.Snapshot()))
}
