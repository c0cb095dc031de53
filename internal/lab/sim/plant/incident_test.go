package plant

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/edge/polling"
)

func TestEventsReachTheirFractionOfTheViewers(t *testing.T) {
	for event, isAffected := range map[string]func(viewer) bool{
		"type: pause, ramp: 2s":      func(v viewer) bool { return v.state == statePaused },
		`type: blackhole, pops: "*"`: func(v viewer) bool { return v.state == stateStalled },
		"type: steering_loss":        func(v viewer) bool { return v.holdUntilMs < 16_000 },
	} {
		f := runEventOnAudience(t, event)
		requireBetween(t, event, float64(sliceutil.CountMatches(f.audience.partitions[0].viewers, isAffected)), 260, 340)
	}
	requireBetween(t, "rejoins", float64(runEventOnAudience(t, "type: rejoin").tally.Joins.Count), 260, 340)
}

// runEventOnAudience applies event to 30% of 1,000 viewers for 10 s.
func runEventOnAudience(t *testing.T, event string) *fixture {
	f := newFixture(parseScenario(t, `
warmup: 0s
topology: {regions: 1}
audience: {peak_viewers: 1000, mean_session: 10000h}
events: [{at: 5s, cohorts: "*/*/*", fraction: 0.3, `+event+"}]"), 1)
	f.runUntil(15 * time.Second)
	f.Finish()
	return f
}

func TestSlowRequestsDelayTheFirstByte(t *testing.T) {
	f := newFieldViewer(t, "", `events: [{at: 2s, type: slow_requests, cohorts: "*/*/*", pops: "*", fraction: 1, delay: 700ms}]`)
	f.runUntil(2100 * time.Millisecond)
	requireEqual(t, "first byte", f.partition.downloads[f.viewer.download].firstByteMs, 2000+50+700)
}

func TestFrozenReportsOutliveTheirPop(t *testing.T) {
	f := newFieldViewer(t, "", `events: [{at: 3500ms, type: frozen_reports, pops: "*"}, {at: 5s, type: pop_down, pops: "*"}]`)
	reports, _ := f.collectPopReports(10)
	requireEqual(t, "capacity and load", [2]int64{reports[9].CapacityKbps, reports[9].LoadKbps}, [2]int64{450_000, 6000})
}

func TestModuleWithoutAnEdgeFailsOverOnlyToAnAdmissionGate(t *testing.T) {
	for integration, expectedPath := range map[string]uint16{"managed": 1, "commercial": 0} {
		f := newFieldViewer(t, "integrations: ["+integration+"]", `events:
  - {at: 2s, type: steering_loss, cohorts: "*/*/*", fraction: 1}
  - {at: 20s, type: pop_down, pops: "alpha-*"}`)
		f.hasHeadroom = true
		f.runUntil(28 * time.Second)
		if f.viewer.path != expectedPath || f.viewer.rung != 0 {
			t.Errorf("%s: path %d and rung %d, expected path %d and rung 0", integration, f.viewer.path, f.viewer.rung, expectedPath)
		}
	}
}

func TestGateRenewsAStandardPlayerThatStopsPolling(t *testing.T) {
	f := newFieldViewer(t, "integrations: [commercial], player_shares: {standard: 1}", `events: [{at: 5s, type: steering_loss, cohorts: "*/*/*", fraction: 1}]`)
	isRenewal := func(poll polling.Poll) bool { return poll.Source == polling.FromGate }
	f.runUntil(30 * time.Second)
	earlyCount := sliceutil.CountMatches(f.polls, isRenewal)
	f.runUntil(45 * time.Second)
	if count := sliceutil.CountMatches(f.polls, isRenewal); earlyCount != 0 || count == 0 {
		t.Errorf("%d renewals after 30 s and %d after 45 s, expected 0 and at least 1", earlyCount, count)
	}
}
