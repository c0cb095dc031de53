package httpapi

import (
	"net/http"
	"testing"

	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func (e *scriptedEdge) RecordLateLines(now clock.Millis, provider int, delivery *latelog.Sample) {
	e.lateLogs.AddDelivery(now, provider, delivery)
}

func (f *fixture) joinPassive() *viewer {
	v := f.join()
	state, _ := f.server.tokens.Verify([]byte(v.token))
	state.Kind = player.Passive
	v.token = string(f.server.tokens.AppendSigned(nil, &state))
	return v
}

func TestLateLinesOfPassivePlayersAreSampledAndDecideNothing(t *testing.T) {
	f := newFixture(t)
	standard, passive := f.join(), f.joinPassive()
	body := standard.buildLogLine("cdn-a", http.StatusOK, "") + passive.buildLogLine("cdn-a", http.StatusBadGateway, "") + passive.buildLogLine("cdn-a", http.StatusOK, "bs")
	loggedAt, reportCount := *f.now, len(f.edge.reports)
	*f.now += clock.Minute
	expectEqual(t, "result", f.postLog("", body), logResult{Stale: 3})
	expectEqual(t, "reports and measurements", len(f.edge.reports)+len(f.edge.measurements), reportCount)
	samples := f.edge.lateLogs.ListSamples(*f.now - *f.now%latelog.Window + latelog.Window)
	if len(samples) != 1 || len(samples[0].Sessions) != 1 {
		t.Fatalf("samples %v, expected one session", samples)
	}
	if session := samples[0].Sessions[0]; !session.HasError || !session.HasStall || clock.Millis(session.LastAtMs) != loggedAt {
		t.Errorf("session %v, expected an error and a stall at %d", session, loggedAt)
	}
}

func TestLateLineHasAStateOnlyIfItsCMCDHasAKey(t *testing.T) {
	// nginx joins the query parameter and the four headers with commas.
	for cmcd, expected := range map[string]bool{"": false, ",,,,": false, ",bl=3000,,,": true, "br=600": true} {
		v := newFixture(t).joinPassive()
		line := v.buildLogLine("cdn-a", http.StatusOK, cmcd)
		*v.now += clock.Minute
		v.postLog("", line)
		samples := v.edge.lateLogs.ListSamples(*v.now - *v.now%latelog.Window + latelog.Window)
		expectEqual(t, "HasState with CMCD "+cmcd, samples[0].Sessions[0].HasState, expected)
	}
}
