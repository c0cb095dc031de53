package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestStartupTimeCountsOnlyAStartThatTheEdgeSaw(t *testing.T) {
	for name, c := range map[string]struct {
		// edit changes the first of two playing reports, which follow the join after 2 s and 4 s.
		edit                      func(*player.Report)
		expectedCount, expectedMs float64
	}{
		"playing":         {func(*player.Report) {}, 1, 1000},
		"still starting":  {func(r *player.Report) { r.Flags |= player.Starting }, 1, 3000},
		"at another edge": {func(r *player.Report) { r.Held.Clock = peerClock }, 0, 0},
		"without a state": {func(r *player.Report) { r.Flags = player.HasThroughput }, 0, 0},
	} {
		f := newFixtureWithPeer()
		f.exchange(player.Report{Session: 1, Path: topology.NoPop, Flags: player.Starting})
		for _, edit := range []func(*player.Report){c.edit, func(*player.Report) {}} {
			f.advance(2 * clock.Second)
			report := f.buildPlayingReport(1)
			edit(&report)
			f.exchange(report)
		}
		totals := f.sumExperience()
		if totals[experience.StartCount] != c.expectedCount || totals[experience.StartupMs] != c.expectedMs {
			t.Errorf("%s: totals %v, expected %v starts in %v ms", name, totals, c.expectedCount, c.expectedMs)
		}
	}
}

// sumExperience returns the totals of the edge's current experience.PartInterval.
func (f *fixture) sumExperience() (totals experience.Totals) {
	for _, cell := range f.edge.experience.cells.Cells {
		totals.AddScaled(&cell.Totals, 1)
	}
	return totals
}

func TestWaitOfARefusedJoinerCountsOnceAtAnyNumberOfEdges(t *testing.T) {
	const waitSeconds = 6
	for _, edgeCount := range []int{1, 2, 3, waitSeconds} {
		var fixtures []*fixture
		for range edgeCount {
			f := newFixture(1)
			// The sweep starts with an edge's first session.
			f.exchange(player.Report{Session: 2, Flags: player.Leaving})
			fixtures = append(fixtures, f)
		}
		for second := range waitSeconds + 2 {
			for index, f := range fixtures {
				if state := playback.NewState(1, 0, 0); second < waitSeconds && second%edgeCount == index {
					if _, isAdmitted := f.edge.Join(f.now, &state); isAdmitted {
						t.Fatal("an edge without admission tokens admitted a joiner")
					}
				}
				f.advance(player.JoinRetryDelay)
			}
		}
		var stalledSeconds float64
		for _, f := range fixtures {
			stalledSeconds += f.sumExperience()[experience.StalledSeconds]
		}
		if stalledSeconds != waitSeconds {
			t.Errorf("%d edges count %v stalled seconds, expected %d", edgeCount, stalledSeconds, waitSeconds)
		}
	}
}

func TestSlowStartCountsAsStalledAtAnEdgeThatDidNotAdmitTheSession(t *testing.T) {
	f := newFixtureWithPeer()
	for range 3 {
		report := f.buildEchoOf(peerClock)
		report.Flags = player.HasBuffer | player.Starting
		f.exchange(report)
		f.advance(2 * clock.Second)
	}
	if totals := f.sumExperience(); totals[experience.StalledSeconds] < 3 || totals[experience.ViewerSeconds] != totals[experience.StalledSeconds] {
		t.Errorf("totals %v after 6 s without playback, expected only stalled seconds, and at least 3", totals)
	}
}

func TestPassivePlayerWithoutABitrateHasAShareOfTheSpend(t *testing.T) {
	a := newLoggedAudience(t, 0)
	a.play(6 * clock.Second)
	totals := (&fixture{edge: a.edges[0]}).sumExperience()
	lowestKbps := float64(a.edges[0].GetTopology().LowestKbps)
	if seconds := totals[experience.ViewerSeconds]; seconds == 0 || totals.SumKilobits() < lowestKbps*seconds || totals[experience.Cost] == 0 {
		t.Errorf("totals %v, expected viewer time with a cost, and at least %v kbit/s", totals, lowestKbps)
	}
}

// BenchmarkSweep measures the visit that each of 250,000 playing sessions gets once a second.
func BenchmarkSweep(b *testing.B) {
	const sessionCount = 250_000
	f := newFixture(1)
	f.grantMoney()
	directives := make([]player.Directive, 1)
	for id := range uint64(sessionCount) {
		f.edge.HandleReports(f.now, []player.Report{f.buildPlayingReport(id)}, directives)
	}
	for b.Loop() {
		for range sweepTickCount {
			f.edge.experience.passSeconds = 1
			f.edge.sweepSessions(f.now)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/sessionCount, "ns/session")
}
