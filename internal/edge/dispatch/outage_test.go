package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// signalFailure advances by duration while the pop-agents signal that pops are failing.
func (f *fixture) signalFailure(duration clock.Millis, pops ...topology.PopID) {
	for range duration / slotLength {
		for _, pop := range pops {
			f.RecordSignal(f.now, pop, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
		}
		f.advance(slotLength)
	}
}

// countMoves returns how many of 100 new sessions move after report.
func (f *fixture) countMoves(report player.Report) (count int) {
	for range 100 {
		if f.handle(&Session{}, report).MoveTo != topology.NoPop {
			count++
		}
	}
	return count
}

func TestFaultOfAllPathsMovesOnlyProbes(t *testing.T) {
	f := newFixture(policy.MPC)
	f.signalFailure(clock.Second, alpha, bravo, premium)
	if count := f.countMoves(buildDownloading(alpha, 1000, 0)); count != 2 {
		t.Errorf("%d sessions moved, expected one to each of the 2 other PoPs", count)
	}
}

func TestSessionThatAFailingPopServesAgainStays(t *testing.T) {
	f := newFixture(policy.MPC)
	f.signalFailure(10*clock.Second, alpha)
	if actual := f.handle(&Session{}, buildDownloading(alpha, 300, 20_000)); actual.MoveTo != topology.NoPop || actual.StayRung != topRung {
		t.Errorf("proposal = %+v, expected no move and rung %d", actual, topRung)
	}
}

func TestBufferOfAProbeIsNoProgressOfTheFailingPop(t *testing.T) {
	f := newFixture(policy.MPC)
	f.signalFailure(2*probeInterval, alpha)
	s := &Session{}
	if to := f.handle(s, buildPlaying(bravo, 20_000)).MoveTo; to != alpha {
		t.Fatalf("moved to %d, expected a probe of alpha", to)
	}
	f.advance(2 * clock.Second)
	f.handle(s, player.Report{Path: alpha, BufferMs: 6000, Flags: player.HasBuffer})
	f.advance(slotLength)
	if count := f.BuildObservation(f.now, alpha).GetProgressCount(); count != 0 {
		t.Errorf("ProgressCount = %g, expected 0", count)
	}
}

func TestSurgeOfJoinersSharesTheSpareBitrateOfAWindow(t *testing.T) {
	f := newFixture(policy.MPC)
	// The two standard PoPs have 800 kbit/s for each of 100 joiners per second.
	f.fakeTokens.spareKbps = 400_000
	var rungs []int
	for range 300 {
		rungs = append(rungs, f.handle(&Session{}, player.Report{Path: topology.NoPop}).MoveRung)
		f.advance(10)
	}
	if rungs[0] != topRung || rungs[299] != 1 {
		t.Errorf("the first joiner got rung %d and the last %d, expected %d and 1", rungs[0], rungs[299], topRung)
	}
}

func TestEscapeLeavesTheLastHeadroomToSessionsThatWouldStall(t *testing.T) {
	for rateKbps, isMoveExpected := range map[uint32]bool{1500: false, 500: true} {
		f := newFixture(policy.MPC)
		f.fakeTokens.spareKbps = 1e6
		s := &Session{}
		for index := range uint32(seedSampleCount) {
			f.handle(s, buildPlaying(alpha, 20_000+index))
			f.advance(2 * clock.Second)
		}
		f.fakeTokens.spareKbps = 1e5
		if hasMoved := f.handle(s, buildPlaying(alpha, rateKbps)).MoveTo != topology.NoPop; hasMoved != isMoveExpected {
			t.Errorf("moved = %t at %d kbit/s, expected %t", hasMoved, rateKbps, isMoveExpected)
		}
	}
}

func TestStandardPlayerReturnsToABannedPopIfItsOwnFails(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	f.fakeTokens.isExhausted[premium] = true
	s := &Session{}
	f.handle(s, buildPoll(bravo, 20_000))
	f.advance(2 * clock.Second)
	f.handle(s, buildPoll(alpha, 20_000))
	f.signalFailure(2*clock.Second, alpha)
	if to := f.handle(s, buildPoll(alpha, 20_000)).MoveTo; to != bravo {
		t.Errorf("moved to %d, expected bravo", to)
	}
}

func TestAFewFailoversDoNotFailAPopDuringALossOfTelemetry(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Measured = false
	sessions := make([]Session, 200)
	for index := range sessions {
		f.handle(&sessions[index], player.Report{Kind: player.Standard, Path: alpha})
	}
	f.advance(2 * clock.Second)
	for index := range 5 {
		f.handle(&sessions[index], player.Report{Kind: player.Standard, Path: bravo})
	}
	f.advance(slotLength)
	if f.pops[alpha].isFailing {
		t.Error("alpha counts as failing, although 195 of 200 sessions stay")
	}
}

func TestFallingEstimateIsNoProgressOfAFailingPop(t *testing.T) {
	f := newFixture(policy.MPC)
	f.fakeTokens.isExhausted = [3]bool{true, true, true}
	s := &Session{}
	for _, kbps := range []uint32{16_000, 16_000, 8000, 8000, 4000} {
		f.handle(s, buildPoll(alpha, kbps))
		f.signalFailure(2*clock.Second, alpha)
	}
	if count := f.BuildObservation(f.now, alpha).GetProgressCount(); count != 0 {
		t.Errorf("ProgressCount = %g, expected 0", count)
	}
}

func TestOverdueSegmentOnASaturatedPopIsNoEvidenceOfAFailure(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		view := popView{isSaturated: isSaturated}
		view.recordOutcome(&download{isOverdue: true}, &player.Report{Kind: player.Standard}, 1)
		if isCounted := view.current.FailingCount > 0; isCounted == isSaturated {
			t.Errorf("counted = %t with isSaturated = %t", isCounted, isSaturated)
		}
	}
}

func TestBlockedFailoversCostOtherSessionsOneRungWithoutFreshData(t *testing.T) {
	for name, s := range map[string]*Session{"outdated target": {targetRung: 1}, "slow link": {usualKbps: 3000, sampleCount: seedSampleCount}} {
		f := newFixture(policy.MPC)
		f.request.Fresh = false
		report := buildPlaying(bravo, 5000)
		ladder := f.channels[0].ladder
		for range 5 {
			f.regions[0].blockedAt = f.now
			rung := f.handle(s, report).StayRung
			if rung != topRung-1 {
				t.Fatalf("%s: rung %d after a report of %d kbit/s, expected %d", name, rung, report.BitrateKbps, topRung-1)
			}
			report.BitrateKbps = ladder[rung]
			f.advance(2 * clock.Second)
		}
	}
}

func TestImpairedLinkCutsNoStandardPlayerWithAFullBufferWithoutFreshData(t *testing.T) {
	for bufferMs, expectedRung := range map[uint32]int{7000: topRung, 1000: 0} {
		f := newFixture(policy.MPC)
		f.addGates()
		f.request.Fresh = false
		report := buildPlaying(alpha, 20_000)
		report.Kind, report.BufferMs = player.Standard, bufferMs
		peering := &f.getISP(0).links[f.pops[alpha].Provider]
		for range 100 {
			peering.addSample(f.now, 1, 1)
		}
		if rung := f.handle(&Session{}, report).StayRung; !peering.isImpaired(f.now) || rung != expectedRung {
			t.Errorf("rung %d with a buffer of %d ms and isImpaired = %t, expected %d and true", rung, bufferMs, peering.isImpaired(f.now), expectedRung)
		}
	}
}

func TestDeadPopCutsNoStayingSessionOfASilentCohort(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard} {
		f := newFixture(policy.MPC)
		f.addGates()
		f.signalFailure(clock.Second, alpha)
		// Another cohort keeps the region fresh.
		f.handle(&Session{}, buildPlaying(bravo, 20_000))
		f.request.Fresh, f.request.Measured = false, false
		if rung := f.handle(&Session{}, player.Report{Kind: kind, Path: alpha}).StayRung; rung != topRung {
			t.Errorf("kind %d: rung %d, expected %d", kind, rung, topRung)
		}
	}
}
