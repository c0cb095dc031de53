package popagent

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestReportsWithOneTimeKeepAllTheirReadings(t *testing.T) {
	f := newFixture(t)
	f.reportFor(3, 100)
	f.now += clock.Second
	for _, second := range []clock.Millis{0, 2, 1, 1} {
		_, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{
			Pop: roletest.AlphaPop, At: f.now, IsMeterOnly: true, MeteredAt: f.now - (3-second)*clock.Second, CumulativeBytes: int64(second),
		})
		require.NoError(t, err)
	}
	f.agent.Tick(f.now)
	sent := roletest.Take[*message.MeterReadings](f.outbox)
	var counters []int64
	for _, reading := range sent[len(sent)-1].Payload.Readings {
		counters = append(counters, reading.CumulativeBytes)
	}
	if expected := []int64{0, 2, 1}; !slices.Equal(counters, expected) {
		t.Errorf("the ledger gets the counters %v, expected %v", counters, expected)
	}
}
