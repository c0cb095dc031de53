package edge

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	peerClock        player.ClockID = 101
	predecessorClock player.ClockID = 102
	unknownClock     player.ClockID = 103

	heldKbps   = 2000
	lowestKbps = 365
)

// newFixtureWithPeer returns an edge that has money, no lease, and a peer that has observed its predecessor.
func newFixtureWithPeer() *fixture {
	f := newFixture(1)
	f.grantMoney()
	f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{Clock: uint32(peerClock), ObservedClocks: []uint32{uint32(predecessorClock)}})
	return f
}

// buildEchoOf returns a report whose times are on the clock id, and look recent on the edge's.
func (f *fixture) buildEchoOf(id player.ClockID) player.Report {
	report := f.buildPlayingReport(uint64(id))
	report.HeldIssuedClock = id
	report.Held.Clock = id
	return report
}

// An unknown clock may be fast, so that the report has queued for any time, or the edge's own may be slow.
func TestOnlyAnEchoOfAProvenClockDatesAMeasurementAndKeepsACeiling(t *testing.T) {
	f := newFixtureWithPeer()
	for id, isProven := range map[player.ClockID]bool{f.edge.clocks.Own: true, peerClock: true, predecessorClock: true, unknownClock: false, 0: false} {
		directive := f.exchange(f.buildEchoOf(id))
		if isKept := directive.Ceiling.Kbps == heldKbps; isKept != isProven || f.edge.request.Measured != isProven || directive.Ceiling.Kbps > heldKbps {
			t.Errorf("clock %d: ceiling %d kbit/s, measured %t; expected proven = %t", id, directive.Ceiling.Kbps, f.edge.request.Measured, isProven)
		}
		if directive.Clock != f.edge.clocks.Own || directive.Ceiling.Clock != directive.Clock {
			t.Errorf("the directive %+v does not name the edge's clock %d", directive, f.edge.clocks.Own)
		}
	}
}

func TestCeilingOfAnUnknownClockStaysExpiredBesideAnEchoOfThisEdge(t *testing.T) {
	f := newFixtureWithPeer()
	report := f.buildPlayingReport(1)
	report.Held.Clock = unknownClock
	if directive := f.exchange(report); directive.Ceiling.Kbps > lowestKbps || !f.edge.request.Measured {
		t.Errorf("ceiling %d kbit/s, measured %t; expected at most %d and true", directive.Ceiling.Kbps, f.edge.request.Measured, lowestKbps)
	}
}

func TestProofOfAClockExpires(t *testing.T) {
	f := newFixtureWithPeer()
	f.advance(player.ProofLifetime + role.TickInterval)
	f.exchange(f.buildEchoOf(peerClock))
	if f.edge.request.Measured {
		t.Error("dated a measurement by a clock that may have drifted beyond player.MaxProvenError")
	}
}

// A third link would add to the error.
func TestEdgePassesOnOnlyTheClocksThatItHasObservedItself(t *testing.T) {
	f := newFixtureWithPeer()
	*f.outbox = roletest.Outbox{}
	f.advance(role.TickInterval)
	sent := roletest.Take[*message.EdgeHealth](f.outbox)
	if len(sent) != 1 || len(sent[0].Payload.ObservedClocks) != 1 || sent[0].Payload.ObservedClocks[0] != uint32(peerClock) {
		t.Errorf("sent %v to a new peer, expected one report with the observed clock %d", sent, peerClock)
	}
}

// The player sent the earlier request 900 ms before the edge answered it, and takes this reply 900 ms from now.
func TestCeilingThatExpiresWhileTheReplyIsInFlightIsNotRestored(t *testing.T) {
	f := newFixtureWithPeer()
	report := f.buildPlayingReport(1)
	report.Held.CeilingUntil = f.now + 1700
	if directive := f.exchange(report); directive.Ceiling.Kbps >= heldKbps {
		t.Errorf("the ceiling is %d kbit/s with no lease, and the player will have stepped down from it", directive.Ceiling.Kbps)
	}
}

func TestEdgeWithoutMoneyLeavesAnAdoptedCeilingThatIsAboutToStepDown(t *testing.T) {
	f := newFixture(1)
	report := f.buildPlayingReport(1)
	report.Held.Kbps = 4500
	report.Held.CeilingUntil = f.now + 1700
	report.Held.ReducedUntil = f.now + clock.Minute
	for session := range uint64(1000) {
		f.exchange(f.buildPlayingReport(session + 2))
	}
	if directive := f.exchange(report); directive.Ceiling.Kbps != 0 && directive.Ceiling.Kbps < 3000 {
		t.Errorf("the ceiling of %d kbit/s was replaced by %d", report.Held.Kbps, directive.Ceiling.Kbps)
	}
}
