package spendlimit_test

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// sumReleasedFloors returns the floors of the adoptions in the newest request.
func (f *fixture) sumReleasedFloors() (rate int64) {
	requests := roletest.Take[*message.AllowanceRequest](f.outbox)
	for _, adoption := range requests[len(requests)-1].Payload.Adoptions {
		rate += adoption.FloorRate
	}
	return rate
}

// adoptSession lets a session with the grant held of another edge report twice, and returns it.
func (f *fixture) adoptSession(held player.Grant, flags player.ReportFlags) *session {
	held.Clock = player.NewClockID(incarnation + 2)
	if flags&player.StepsDown != 0 {
		// A packed client echoes only the ceiling, whose time the next edge converts.
		held = player.Grant{Kbps: held.Kbps, CeilingUntil: held.CeilingUntil - player.MaxProvenError, Clock: held.Clock}
	}
	s := &session{report: player.Report{Path: roletest.AlphaPop, Held: held, HeldIssuedAt: f.now - clock.Second, Flags: flags}}
	f.play([]*session{s}, 0, 2)
	f.advance(clock.Second)
	return s
}

func TestAdoptionReleasesNothingThatItsIssuerHadNotReported(t *testing.T) {
	for _, flags := range []player.ReportFlags{0, player.NoBucket | player.StepsDown} {
		for _, reachesLedger := range []bool{false, true} {
			second, third := newFixture(), newFixture()
			second.grantKbps(100_000)
			s := second.adoptSession(player.Grant{Kbps: 365, CeilingUntil: second.now + 8*clock.Second}, flags)
			if reachesLedger {
				second.grantKbps(100_000)
			}
			second.play([]*session{s}, 0, 1)
			third.advance(second.now - third.now)
			third.grantKbps(100_000)
			third.adoptSession(s.report.Held, flags)
			if rate := third.sumReleasedFloors(); (rate > 0) != reachesLedger {
				t.Errorf("with flags %d and reachesLedger = %t, the third edge releases a floor rate of %d", flags, reachesLedger, rate)
			}
		}
	}
}

func TestStepDownOfAPackedClientEndsWithinItsCharge(t *testing.T) {
	f := newFixture()
	f.grantKbps(50_000)
	s := f.join(40)[0]
	s.report.Flags |= player.StepsDown
	f.exchange(s, s.report.Path, 0)
	f.advance(3 * clock.Minute)
	paidUntil := f.now + 12*clock.Second
	f.grant(spending.NewConstant(standardPrice.RateAt(500_000)).SwitchAt(paidUntil, spending.NewConstant(standardPrice.RateAt(50_000))))
	f.advance(2 * clock.Second)
	f.exchange(s, s.report.Path, topRung)
	// The rungs of 3000 and 2000 kbit/s are above the floor, and each lasts a second.
	if held := s.report.Held; held.Kbps != 4500 || held.CeilingUntil+2*clock.Second > paidUntil-spending.Guard {
		t.Errorf("the grant is %+v, expected 4500 kbit/s and a step-down that ends by %d", held, paidUntil-spending.Guard)
	}
}
