package dispatch

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestCeilingFollowsTheSessionsOwnReport(t *testing.T) {
	shortBuffer := buildPlaying(alpha, 5000)
	shortBuffer.BufferMs = 1500
	for name, test := range map[string]struct {
		report           player.Report
		minRung, maxRung int
	}{
		"healthy":                {buildPlaying(alpha, 20_000), topRung, topRung},
		"young request":          {buildDownloading(alpha, 100, 0), topRung, topRung},
		"short buffer":           {shortBuffer, 1, 2},
		"request near a timeout": {buildDownloading(alpha, 2800, 1800), 0, 1},
		"low latency":            {player.Report{Path: alpha, BitrateKbps: 365, BufferMs: 2000, Flags: player.HasBitrate | player.HasBuffer}, topRung, topRung},
	} {
		if rung := newFixture(policy.MPC).handle(&Session{}, test.report).StayRung; rung < test.minRung || rung > test.maxRung {
			t.Errorf("%s: rung %d, expected %d to %d", name, rung, test.minRung, test.maxRung)
		}
	}
}

func TestTargetAppliesWithHysteresisUntilItsTelemetryExpires(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Dither = 0.5
	s := &Session{}
	for _, step := range []struct {
		targetKbps   uint32
		expectedRung int
	}{{2510, 4}, {2490, 4}, {1700, 3}, {2510, 3}, {3500, 4}} {
		f.installPlan(&message.PopFigures{TargetKbps: step.targetKbps})
		if rung := f.handle(s, buildPlaying(alpha, 20_000)).StayRung; rung != step.expectedRung {
			t.Errorf("rung %d under a target of %d kbit/s, expected %d", rung, step.targetKbps, step.expectedRung)
		}
	}
	f.advance(telemetry.MaxAge)
	if rung := f.handle(s, buildPlaying(alpha, 20_000)).StayRung; rung != topRung {
		t.Errorf("rung %d under an expired plan, expected %d", rung, topRung)
	}
}

func TestLargerSegmentLowersTheTargetBeforeTheNextPlan(t *testing.T) {
	f := newFixture(policy.MPC)
	reportSegments := func(count int, sizeFactor float64) {
		report := buildPlaying(alpha, 40_000)
		report.Flags |= player.HasSegment
		report.SegmentBytes = uint32(sizeFactor * 4500 * 2000 / 8)
		report.SegmentDownloadMs = 200
		for range count {
			f.handle(&Session{}, report)
		}
	}
	reportSegments(1000, 1)
	f.advance(2 * clock.Second)
	f.RecordSignal(f.now, alpha, &message.PopSignal{CapacityKbps: 3.6e6, Audience: &message.PopAudience{ModuleCount: 1000}})
	f.installPlan(&message.PopFigures{TargetKbps: 4500, MeanKbps: 3400})
	f.TakeAlertedPops()
	reportSegments(30, 1.8)
	reportSegments(200, 1)
	f.advance(slotLength)
	f.request.Dither = 0.99
	rung := f.handle(&Session{}, buildPlaying(alpha, 40_000)).StayRung
	if alerted := f.TakeAlertedPops(); f.sizeFactor < 1.7 || rung >= topRung || !slices.Equal(alerted, []topology.PopID{alpha}) {
		t.Errorf("size factor %.2f, rung %d and alerts %v; expected 1.8, a cut and an alert for alpha", f.sizeFactor, rung, alerted)
	}
}

func TestCongestionLowersTheCeilingWithoutAPlanUntilTheSignalExpires(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Dither = 0.99
	f.RecordSignal(f.now, alpha, &message.PopSignal{
		State: message.PopState_POP_STATE_CONGESTED, CapacityKbps: 1.5e6, Audience: &message.PopAudience{ModuleCount: 1000},
	})
	f.advance(slotLength)
	lowered := f.handle(&Session{}, buildPlaying(alpha, 20_000)).StayRung
	f.advance(signalTimeout)
	if restored := f.handle(&Session{}, buildPlaying(alpha, 20_000)).StayRung; lowered != 2 || restored != topRung {
		t.Errorf("rungs %d and %d, expected 2 and %d", lowered, restored, topRung)
	}
}

func TestTargetLowersACeilingByOneRungUntilItsCohortHasFreshData(t *testing.T) {
	for name, lowerTarget := range map[string]func(*fixture){
		"plan of a fresh region": func(f *fixture) {
			f.installPlan(&message.PopFigures{TargetKbps: 200})
			f.regions[0].freshAt = f.now
		},
		"congestion": func(f *fixture) {
			f.RecordSignal(f.now, alpha, &message.PopSignal{
				State: message.PopState_POP_STATE_CONGESTED, CapacityKbps: 1e5, Audience: &message.PopAudience{ModuleCount: 1000},
			})
			f.advance(slotLength)
		},
	} {
		f := newFixture(policy.MPC)
		s := &Session{}
		report := buildPlaying(alpha, 20_000)
		rung := topRung
		// Failovers are also blocked at the first report.
		f.regions[0].blockedAt = f.now + clock.Second
		for index, expectedRung := range []int{topRung - 1, topRung - 1, topRung - 1, topRung - 1, 0} {
			f.request.HasPeerGrant = index == 2
			if f.request.HasPeerGrant {
				s = &Session{}
			}
			f.advance(2 * clock.Second)
			lowerTarget(f)
			f.request.Fresh = expectedRung == 0
			report.BitrateKbps = f.channels[0].ladder[rung]
			report.Held = player.Grant{Kbps: report.BitrateKbps, ForbidsRaise: index > 0}
			if rung = f.handle(s, report).StayRung; rung != expectedRung {
				t.Errorf("%s: rung %d for report %d, expected %d", name, rung, index, expectedRung)
			}
		}
	}
}

func TestStandardPlayerIsCutWhenItsPollIsOverdue(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	f.fakeTokens.isExhausted = [3]bool{true, true, true}
	s := &Session{}
	var proposal Proposal
	for _, kbps := range []uint32{20_000, 21_000} {
		f.advance(2 * clock.Second)
		proposal = f.handle(s, buildPoll(alpha, kbps))
	}
	if proposal.StayRung != topRung {
		t.Errorf("rung = %d while the polls arrive, expected %d", proposal.StayRung, topRung)
	}
	f.request.IsReview = true
	if review := f.Decide(proposal.ReviewAt, s, &f.request); review.StayRung != 0 || review.ReviewAt != 0 {
		t.Errorf("review after a missed poll = %+v, expected rung 0 and no further review", review)
	}
}

func TestJoinerTakesOnlyAPartOfTheSpareBitrate(t *testing.T) {
	f := newFixture(policy.MPC)
	f.fakeTokens.spareKbps = headroomDivisor * 1200
	if rung := f.handle(&Session{}, player.Report{Path: topology.NoPop}).MoveRung; rung != 2 {
		t.Errorf("joined at rung %d, expected 2", rung)
	}
}

func TestHysteresisHoldsNoSessionBelowARungThatTheTargetReaches(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Dither = 0.95
	s := &Session{}
	f.installPlan(&message.PopFigures{TargetKbps: 3000})
	f.handle(s, buildPlaying(alpha, 20_000))
	f.installPlan(&message.PopFigures{TargetKbps: 4500})
	if rung := f.handle(s, buildPlaying(alpha, 20_000)).StayRung; rung != topRung {
		t.Errorf("rung = %d, expected %d", rung, topRung)
	}
}

func TestSlowSampleExpiresWithoutAFurtherOne(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	f.fakeTokens.isExhausted = [3]bool{true, true, true}
	s := &Session{}
	// Some players ignore a download that is too small or too fast, and repeat their last estimate.
	rung := f.handle(s, buildPoll(alpha, 1000)).StayRung
	if rung > 1 {
		t.Fatalf("rung = %d after a slow sample, expected at most 1", rung)
	}
	for range 7 {
		f.advance(2 * clock.Second)
		rung = f.handle(s, buildPoll(alpha, 1000)).StayRung
	}
	if rung != topRung {
		t.Errorf("rung = %d after 14 s without a new sample, expected %d", rung, topRung)
	}
}

func TestQueueingOfOthersLowersAStandardPlayerBeforeItsOwnRateFalls(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	f.fakeTokens.isExhausted = [3]bool{true, true, true}
	modules := make([]Session, 30)
	s := &Session{}
	var rungs []int
	for round, moduleKbps := range []uint32{20_000, 20_001, 20_002, 20_003, 20_004, 2500} {
		for index := range modules {
			f.handle(&modules[index], buildPlaying(alpha, moduleKbps))
		}
		f.advance(slotLength)
		rungs = append(rungs, f.handle(s, buildPoll(alpha, 20_000+uint32(round))).StayRung)
		f.advance(2*clock.Second - slotLength)
	}
	if rungs[4] != topRung || rungs[5] >= topRung {
		t.Errorf("rungs = %v, expected %d until the last, which is lower", rungs, topRung)
	}
}

func TestMissedPollDoesNotCutALongBuffer(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	f.channels[0].requestBufferMs = 24_000
	if waitMs := f.handle(&Session{}, buildPoll(alpha, 20_000)).ReviewAt - f.now; waitMs != 8*clock.Second {
		t.Errorf("the review is due after %d ms, expected 8000", waitMs)
	}
}
