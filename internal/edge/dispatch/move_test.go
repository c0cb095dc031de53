package dispatch

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestEveryPolicyFailsOverOnOneReport(t *testing.T) {
	failed := buildPlaying(alpha, 15_000)
	failed.ErrorCount = 1
	for name, test := range map[string]struct {
		report   player.Report
		expected topology.PopID
	}{
		"healthy":                    {buildPlaying(alpha, 20_000), topology.NoPop},
		"no bytes for 0.5 s":         {buildDownloading(alpha, 500, 0), topology.NoPop},
		"no bytes for 1 s":           {buildDownloading(alpha, 1000, 0), bravo},
		"below the lowest rung":      {buildDownloading(alpha, 1000, 200), bravo},
		"failed request":             {failed, bravo},
		"stalled, with nothing else": {player.Report{Path: alpha, Flags: player.Stalled}, bravo},
	} {
		for _, policyName := range []string{policy.MPC, policy.Reactive, policy.Bandit} {
			if actual := newFixture(policyName).handle(&Session{}, test.report); actual.MoveTo != test.expected || actual.MoveRung > 1 {
				t.Errorf("%s, %s: proposal = %+v, expected MoveTo %d at rung 0 or 1", policyName, name, actual, test.expected)
			}
		}
	}
}

func TestPlannedMovesGrowWithTheGainAndNeverReverse(t *testing.T) {
	const sessionCount = 4000
	f := newFixture(policy.MPC)
	f.parameters.MoveRate = 0.2
	f.parameters.MinMoveGain = 0.1
	var moved *Session
	// Half of the draws propose bravo, and a report stands for 2 s.
	for cost, expectedCount := range map[uint32]float64{50: 0, 350: sessionCount * 0.05, 600: sessionCount * 0.1} {
		f.installPlan(&message.PopFigures{LossCost: cost})
		var movedCount float64
		for range sessionCount {
			if s := (&Session{}); f.handle(s, buildPlaying(alpha, 20_000)).MoveTo == bravo {
				moved = s
				movedCount++
			}
		}
		if math.Abs(movedCount-expectedCount) > 0.25*expectedCount {
			t.Fatalf("%g sessions moved for a cost of %d, expected about %g", movedCount, cost, expectedCount)
		}
	}
	f.request.Lease.Weights = []uint32{1000, 0, 0}
	f.request.Lease.Hints.PathCosts = []uint32{0, 9000, 0}
	f.advance(59 * clock.Second)
	if to := f.handle(moved, buildPlaying(bravo, 20_000)).MoveTo; to != topology.NoPop {
		t.Errorf("moved to %d after 59 s, expected no move", to)
	}
	f.advance(10 * clock.Second)
	if to := f.handle(moved, buildPlaying(bravo, 20_000)).MoveTo; to != alpha {
		t.Errorf("moved to %d after 69 s, expected alpha", to)
	}
}

func TestPlannedMoveStartsAtARungThatTheBufferCovers(t *testing.T) {
	for ageMs, expectedRung := range map[uint16]int{100: topRung, 2000: 4, 3200: 3} {
		f := newFixture(policy.MPC)
		f.request.Lease.Weights = []uint32{0, 1000, 0}
		f.request.Lease.Hints.PathCosts = []uint32{90_000, 0, 0}
		if actual := f.handle(&Session{}, buildDownloading(alpha, ageMs, 5500)); actual.MoveTo != bravo || actual.MoveRung != expectedRung {
			t.Errorf("with a request of %d ms: proposal = %+v, expected a move to bravo at rung %d", ageMs, actual, expectedRung)
		}
	}
}

// countImpairedReports lets badCount of 200 sessions of one ISP slow down tenfold, beside an intact ISP on the same PoP.
func countImpairedReports(badCount int) (impairedCounts [2]int) {
	f := newFixture(policy.MPC)
	sessions := make([]Session, 400)
	for round := range uint32(4) {
		for index := range sessions {
			isp := index % 2
			report := buildPlaying(alpha, 20_000+round)
			report.Cohort = topology.NewCohortID(0, isp, 0)
			report.HeldIssuedAt = f.now
			if round >= 2 && isp == 0 && index/2*badCount%200 < badCount {
				report.ThroughputKbps = 2000 + round
			}
			if f.Observe(f.now, &sessions[index], &report, true).Flags&telemetry.EventImpaired != 0 {
				impairedCounts[isp]++
			}
			f.advance(5)
		}
	}
	return impairedCounts
}

func TestLinkIsImpairedForItsISPOnlyAndNotByATenthOfItsSessions(t *testing.T) {
	if counts := countImpairedReports(200); counts[0] < 300 || counts[1] != 0 {
		t.Errorf("impaired reports by ISP: %v, expected at least 300 of the first and none of the second", counts)
	}
	if counts := countImpairedReports(20); counts != [2]int{} {
		t.Errorf("impaired reports by ISP with 10%% of slow sessions: %v, expected none", counts)
	}
}

func TestFailoversOfStandardPlayersRevealADeadPop(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	sessions := make([]Session, 20)
	for index := range sessions {
		f.handle(&sessions[index], buildPoll(alpha, 20_000))
	}
	f.advance(2 * clock.Second)
	for index := range 10 {
		f.handle(&sessions[index], buildPoll(bravo, 10_000))
	}
	f.advance(slotLength)
	if rung := f.handle(&sessions[10], buildPoll(alpha, 20_000)).StayRung; rung != 0 || !slices.Contains(f.TakeAlertedPops(), alpha) {
		t.Fatalf("a remaining session has rung %d, expected 0 and an alert for alpha", rung)
	}
	f.advance(slotLength)
	if count := f.BuildObservation(f.now, bravo).Audience.GatedCount; count != 11 {
		t.Errorf("bravo counts %g sessions, expected the 10 that arrived and the one that will", count)
	}
}

func TestFailingPopGetsOneProbePerInterval(t *testing.T) {
	f := newFixture(policy.MPC)
	probeCount := 0
	for range 3*probeInterval/slotLength + 2 {
		f.RecordSignal(f.now, alpha, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
		f.advance(slotLength)
		if proposal := f.handle(&Session{}, buildPlaying(bravo, 20_000)); proposal.MoveTo == alpha && proposal.MoveRung == 0 {
			probeCount++
		}
	}
	if probeCount != 3 {
		t.Errorf("%d probes, expected 3", probeCount)
	}
}

func TestAudienceCountsEachSessionOnceUntilItExpires(t *testing.T) {
	f := newFixture(policy.MPC)
	module := &Session{}
	f.handle(&Session{}, player.Report{Kind: player.Passive, Path: alpha})
	for range 3 {
		f.handle(module, buildPlaying(alpha, 20_000))
	}
	for _, step := range []struct {
		duration      clock.Millis
		expectedCount float64
	}{{clock.Second, 2}, {30 * clock.Second, 1}, {5 * clock.Minute, 0}} {
		f.advance(step.duration)
		if count := telemetry.CountViewers(f.BuildObservation(f.now, alpha).GetAudience()); count != step.expectedCount {
			t.Errorf("%g sessions after %d ms more, expected %g", count, step.duration, step.expectedCount)
		}
	}
}

func TestFailoversThatHelpDoNotBackOff(t *testing.T) {
	f := newFixture(policy.MPC)
	f.fakeTokens.isExhausted[premium] = true
	s := &Session{}
	path := alpha
	for round := range 8 {
		for index := range uint32(6) {
			f.advance(2 * clock.Second)
			f.handle(s, buildPlaying(path, 20_000+index))
		}
		f.advance(2 * clock.Second)
		path = f.handle(s, buildDownloading(path, 1000, 0)).MoveTo
		if path == topology.NoPop {
			t.Fatalf("no move after failure %d", round+1)
		}
	}
}

func TestStalledPlayerDoesNotResumeOnItsLastPath(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.ResumedPop = alpha
	for flags, expected := range map[player.ReportFlags]topology.PopID{player.Resuming: alpha, player.Resuming | player.Stalled: bravo} {
		if to := f.handle(&Session{}, player.Report{Path: topology.NoPop, Flags: flags}).MoveTo; to != expected {
			t.Errorf("flags %b: resumed on PoP %d, expected %d", flags, to, expected)
		}
	}
}

func TestConstantThroughputWithABufferOutweighsAFewFailovers(t *testing.T) {
	f := newFixture(policy.MPC)
	sessions := make([]Session, 200)
	for round := range 4 {
		for index := range sessions {
			report := buildPoll(alpha, 20_000)
			report.BufferMs = 6000
			report.Flags |= player.HasBuffer
			if round == 3 && index < 10 {
				report.Path = bravo
			}
			f.handle(&sessions[index], report)
		}
		if round < 3 {
			f.advance(2 * clock.Second)
		}
	}
	f.advance(slotLength)
	if f.pops[alpha].isFailing {
		t.Error("alpha counts as failing, although 190 of 200 sessions keep their buffer")
	}
}

func TestRefusedRequestsCutALongBackoffShort(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	path := alpha
	for s.failoverCount < maxFailoverCount {
		f.advance(2 * clock.Second)
		if to := f.handle(s, buildDownloading(path, 2800, 0)).MoveTo; to != topology.NoPop {
			path = to
			s.failoverCount = maxFailoverCount
		}
	}
	for range plannedDwell/(2*clock.Second) + 1 {
		f.advance(2 * clock.Second)
		report := buildPlaying(path, 20_000)
		report.ErrorCount = 3
		if f.handle(s, report).MoveTo != topology.NoPop {
			return
		}
	}
	t.Errorf("no move within %d ms", plannedDwell)
}

func TestFailoverTriesAFailingPathIfNoOtherWorks(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	f.handle(s, buildPlaying(alpha, 20_000))
	f.advance(2 * clock.Second)
	for index := range f.pops {
		f.pops[index].isFailing = true
	}
	if f.handle(s, buildDownloading(alpha, 1000, 0)).MoveTo == topology.NoPop {
		t.Error("the session stayed on its failing path")
	}
}

func TestSessionThatHasJustJoinedAtAnotherEdgeGetsNoPlannedMove(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Lease.Weights = []uint32{0, 1000, 0}
	f.request.Lease.Hints.PathCosts = []uint32{90_000, 0, 0}
	for flags, expected := range map[player.ReportFlags]topology.PopID{0: bravo, player.RecentlyDirected: topology.NoPop} {
		report := player.Report{Kind: player.Standard, Path: alpha, Flags: flags}
		if to := f.handle(&Session{}, report).MoveTo; to != expected {
			t.Errorf("moved to %d with the flags %#x, expected %d", to, flags, expected)
		}
	}
}
