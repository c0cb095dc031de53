package spendlimit_test

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const longIdleLength = 20 * clock.Minute

// playWithIdleLength proposes rung for s for 10 s, under terms with idleLength. The pool has credit, and only the seat of one joiner.
func (f *fixture) playWithIdleLength(s *session, rung int, idleLength clock.Millis) {
	for range 5 {
		seatKbps := int64(0)
		if s.report.Held.Kbps == 0 {
			seatKbps = gatedFloorKbps
		}
		f.idleLength = idleLength
		f.sell(newCredit(100_000), seatKbps)
		f.propose(s, spendlimit.Proposal{Pop: roletest.AlphaPop, Rung: rung})
		f.advance(2 * clock.Second)
	}
}

// resumeWithoutSeats reports whether s gets a grant after pauseLength.
func (f *fixture) resumeWithoutSeats(s *session, pauseLength clock.Millis) bool {
	f.advance(pauseLength)
	f.sell(newCredit(100_000), 0)
	if s.report.Kind == player.Module {
		s.report.Path = topology.NoPop
	}
	held := s.report.Held
	f.exchange(s, roletest.AlphaPop, 0)
	return s.report.Held != held
}

func TestNewestIdleTimeDecidesWhetherAResumptionNeedsASeat(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard} {
		for _, idleLength := range []clock.Millis{0, longIdleLength} {
			f := newFixture(addGates)
			s := f.newJoiner(kind)
			f.playWithIdleLength(s, 0, longIdleLength)
			f.playWithIdleLength(s, 0, idleLength)
			if hasResumed := f.resumeWithoutSeats(s, 3*clock.Minute); hasResumed != (idleLength > 0) {
				t.Errorf("kind %d, last idleLength %d ms: hasResumed = %t", kind, idleLength, hasResumed)
			}
		}
	}
}

func TestCreditOfAReducedStepKeepsNoSeat(t *testing.T) {
	f := newFixture(addGates)
	s := f.newJoiner(player.Module)
	f.playWithIdleLength(s, topRung, 0)
	if remaining := s.report.Held.ReducedUntil - f.now; remaining <= clock.Minute {
		t.Fatalf("the reduced step lasts %d ms, expected over a minute", remaining)
	}
	if f.resumeWithoutSeats(s, clock.Minute) {
		t.Error("the module has resumed without a seat after its idle time")
	}
}

func TestShorterIdleTimeOfAPeerReplacesTheEdgesOwn(t *testing.T) {
	f := newFixture(addGates)
	s := f.newJoiner(player.Module)
	f.playWithIdleLength(s, 0, longIdleLength)
	f.advance(clock.Minute)
	s.report.Held.Clock, s.report.Held.IdleUntil, s.report.HeldIssuedAt = peerClock, f.now+player.IdleTimeout, f.now
	if f.resumeWithoutSeats(s, clock.Minute) {
		t.Error("the module has resumed without a seat after the idle time of the peer's grant")
	}
}
