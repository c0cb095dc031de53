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

func TestReadingsOfADeclaredPopAreRepeatedForTheNextLeader(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e6
	deployment.Pops[roletest.AlphaPop].Headroom = 100
	env, outbox := roletest.NewEnvironment("agent-1", 1)
	env.Settings = settings.NewInitial(deployment)
	agent := New(env)
	now := env.StartedAt + clock.Second
	windows := env.Settings.Topology.Windows
	// The backlog has four readings in each of three windows, and two in the present one.
	start := windows.StartOf(windows.WindowAt(now) - 3)
	for index := range int64(14) {
		meteredAt := start + windows.Length*clock.Millis(index/4) + clock.Minute*clock.Millis(1+index%4)
		_, err := agent.HandlePopReport(now, telemetry.PopReport{Pop: roletest.AlphaPop, At: now, IsMeterOnly: true, MeteredAt: meteredAt, CumulativeBytes: index})
		require.NoError(t, err)
	}
	for _, test := range []struct {
		age      clock.Millis
		expected []int64
	}{
		{0, []int64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}},
		{20 * clock.Second, []int64{0, 3, 4, 7, 8, 11, 12, 13}},
		{10 * clock.Minute, []int64{11, 12, 13}},
	} {
		agent.Tick(now + test.age)
		var counters []int64
		for _, sent := range roletest.Take[*message.MeterReadings](outbox) {
			for _, reading := range sent.Payload.Readings {
				counters = append(counters, reading.CumulativeBytes)
			}
		}
		if !slices.Equal(counters, test.expected) {
			t.Errorf("%d ms after the post, the ledger gets the counters %v, expected %v", test.age, counters, test.expected)
		}
	}
}

func TestBacklogAboveOneMessageReachesTheLedger(t *testing.T) {
	const readingCount = 3 * maxPendingReadingCount
	f := newFixture(t)
	f.reportFor(3, 100)
	f.now += clock.Second
	for index := range clock.Millis(readingCount) {
		_, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{
			Pop: roletest.AlphaPop, At: f.now, IsMeterOnly: true, MeteredAt: f.now - readingCount + index, CumulativeBytes: int64(1 + index),
		})
		require.NoError(t, err)
	}
	f.agent.Tick(f.now + clock.Second)
	counters := map[int64]bool{0: true}
	for _, sent := range roletest.Take[*message.MeterReadings](f.outbox) {
		for _, reading := range sent.Payload.Readings {
			counters[reading.CumulativeBytes] = true
		}
	}
	if count := len(counters) - 1; count != readingCount {
		t.Errorf("the ledger gets %d readings, expected %d", count, readingCount)
	}
}
