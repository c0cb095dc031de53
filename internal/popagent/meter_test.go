package popagent

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/settings"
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

func TestDelayedUsageReportReachesTheLedgerAndConfirmsNoClock(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e6
	deployment.Pops[roletest.AlphaPop].Headroom = 100
	env, outbox := roletest.NewEnvironment("agent-1", 1)
	env.Settings = settings.NewInitial(deployment)
	agent := New(env)
	now := env.StartedAt + clock.Minute
	at := now - 6*clock.Second
	_, err := agent.HandlePopReport(now, telemetry.PopReport{Pop: roletest.AlphaPop, At: at, IsMeterOnly: true, MeteredAt: at, CumulativeBytes: 7})
	require.NoError(t, err)
	agent.Tick(now)
	sent := roletest.Take[*message.MeterReadings](outbox)
	if len(sent) != 1 || len(sent[0].Payload.Readings) != 1 || !sent[0].Payload.IsClockUnconfirmed || agent.isClockContradicted(now) {
		t.Errorf("the agent sent %v, expected one reading with an unconfirmed clock; contradicted: %t", sent, agent.isClockContradicted(now))
	}
}
