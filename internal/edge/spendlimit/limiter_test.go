package spendlimit_test

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	incarnation               = 7
	standardPrice money.Price = 2000
	topRung                   = 5
	// floorKbps is the lowest rung, retried every 500 ms.
	floorKbps = 5 * 365
)

type session struct {
	charge spendlimit.SessionCharge
	report player.Report
	dither float32
}

type fixture struct {
	*spendlimit.SpendLimiter
	outbox     *roletest.Outbox
	now        clock.Millis
	version    int64
	idleLength clock.Millis
}

func newFixture() *fixture {
	env, outbox := roletest.NewEnvironment("edge-1", incarnation)
	f := &fixture{outbox: outbox, now: env.StartedAt}
	f.SpendLimiter = spendlimit.NewSpendLimiter(env)
	f.advance(clock.Second)
	return f
}

func (f *fixture) advance(duration clock.Millis) {
	for end := f.now + duration; f.now < end; f.Tick(f.now) {
		f.now += role.TickInterval
	}
}

func (f *fixture) grant(schedule spending.Schedule) *message.Allowance {
	f.version++
	allowance := &message.Allowance{Incarnation: incarnation, Version: f.version, RequestMs: int64(f.now), Schedule: schedule.Encode()}
	allowance.ValidUntilMs = int64(f.now + 20*clock.Minute)
	allowance.MeteredUntilMs = int64(f.now)
	allowance.AcknowledgedAtMs = int64(f.now)
	allowance.IdleLengthMs = int64(f.idleLength)
	// The meters show no spend of inactive sessions.
	for _, request := range roletest.Take[*message.AllowanceRequest](f.outbox) {
		allowance.ReleasedRate = request.Payload.CumulativeExpiredRate
	}
	f.Accept(f.now, allowance)
	return allowance
}

func (f *fixture) grantKbps(kbps int64) *message.Allowance {
	return f.grant(spending.NewConstant(standardPrice.RateAt(kbps)))
}

// exchange handles one report of s, whose player has a full buffer and takes the reply.
func (f *fixture) exchange(s *session, pop topology.PopID, rung int) bool {
	s.report.ElapsedMs = int32(f.now - s.report.HeldIssuedAt)
	s.report.Issuer = s.report.Held.Clock
	f.Observe(f.now, &s.charge, &s.report, s.report.HeldIssuedAt != 0)
	ceiling, ok := f.Authorize(f.now, &s.charge, &spendlimit.Proposal{Report: &s.report, Pop: pop, Rung: rung, Dither: s.dither})
	ceiling.Clock = player.NewClockID(incarnation)
	if ok {
		s.report.Path = pop
		s.report.HeldIssuedAt = f.now
	}
	if ceiling.Kbps != 0 {
		s.report.Held = ceiling
	}
	return ok
}

// join offers count joiners, 20 per second, and returns those that got a floor reservation.
func (f *fixture) join(count int) (sessions []*session) {
	for index := range count {
		f.advance(role.TickInterval)
		s := &session{dither: float32(index) / float32(count), report: player.Report{Path: topology.NoPop, BufferMs: 8000, Flags: player.HasBuffer | player.NoBucket}}
		if f.exchange(s, roletest.AlphaPop, 0) {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

// play runs roundCount report intervals in which each session asks for rung, and returns the mean ceiling.
func (f *fixture) play(sessions []*session, rung, roundCount int) (meanKbps float64) {
	for range roundCount {
		f.advance(2 * clock.Second)
		for _, s := range sessions {
			f.exchange(s, s.report.Path, rung)
		}
	}
	for _, s := range sessions {
		meanKbps += float64(s.report.Held.Kbps) / float64(len(sessions))
	}
	return meanKbps
}

func TestPrepaidFloorReservationsAdmitJoinsWithoutALedger(t *testing.T) {
	f := newFixture()
	if count := len(f.join(1500)); count != 1000*365/floorKbps {
		t.Errorf("admitted %d joiners, expected the 200 without a token bucket that 1000 prepaid reservations pay for", count)
	}
	if f.IsConfirmed(f.now) {
		t.Error("the budget is confirmed without an allowance")
	}
}

func TestHazard07InactiveSessionsKeepTheirFloorReservationsWithoutTheLedger(t *testing.T) {
	f := newFixture()
	f.grantKbps(100 * floorKbps)
	f.advance(8 * clock.Second)
	sessions := f.join(400)
	// During the pause the sessions move to a peer, which has no floor reservations for them.
	f.now += 7 * clock.Minute
	for _, s := range sessions {
		if !f.Sweep(f.now, &s.charge) {
			t.Fatal("a session has not expired 7 min after its last grant")
		}
	}
	if count := len(f.join(400)); len(sessions) != 100 || count != 0 {
		t.Errorf("admitted %d joiners before the pause and %d after it, expected 100 and 0", len(sessions), count)
	}
	for range 20 {
		f.advance(clock.Second)
		f.grantKbps(100 * floorKbps)
	}
	if count := len(f.join(400)); count != 100 {
		t.Errorf("admitted %d joiners after the ledger answered, expected 100", count)
	}
}

func TestHazard10DelayedAllowanceIsIgnored(t *testing.T) {
	f := newFixture()
	older := f.grantKbps(100 * floorKbps)
	f.advance(10 * clock.Second)
	f.grantKbps(10 * floorKbps)
	f.Accept(f.now, older)
	f.Accept(f.now, &message.Allowance{Incarnation: incarnation + 1, Version: 100, Schedule: older.Schedule})
	if count := len(f.join(400)); count != 10 {
		t.Errorf("admitted %d joiners, expected the 10 floor reservations of the newest allowance", count)
	}
	requests := roletest.Take[*message.AllowanceRequest](f.outbox)
	if version := requests[len(requests)-1].Payload.Version; version != f.version {
		t.Errorf("acknowledged version %d, expected %d", version, f.version)
	}
}

func TestConfirmationAgesFromTheRequest(t *testing.T) {
	f := newFixture()
	requestedAt := f.now
	f.now += spending.ConfirmationTimeout
	f.Accept(f.now, &message.Allowance{Incarnation: incarnation, Version: 1, RequestMs: int64(requestedAt)})
	if !f.IsConfirmed(f.now) || f.IsConfirmed(f.now+1) {
		t.Errorf("the confirmation does not end %d ms after the request", spending.ConfirmationTimeout)
	}
}

func TestThrottleLowersAllSessionsEvenly(t *testing.T) {
	f := newFixture()
	f.grantKbps(200 * 10_000)
	sessions := f.join(200)
	if meanKbps := f.play(sessions, topRung, 3); math.Round(meanKbps) != 4500 {
		t.Fatalf("mean ceiling is %.0f kbit/s with ample money, expected 4500", meanKbps)
	}
	f.grantKbps(200 * 2500)
	meanKbps := f.play(sessions, topRung, 3)
	if meanKbps < 2400 || meanKbps > 2500 {
		t.Errorf("mean ceiling is %.0f kbit/s, expected just below 2500", meanKbps)
	}
	for _, s := range sessions {
		if held := s.report.Held; held.Kbps != 2000 && held.Kbps != 3000 || held.CeilingUntil < f.now+10*clock.Second-2*role.TickInterval {
			t.Fatalf("a session holds %+v at %d, expected 2000 or 3000 kbit/s for 10 s", held, f.now)
		}
	}
}

func TestLowerCeilingFreesMoneyOnlyOnceEchoed(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	sessions := f.join(1)
	f.play(sessions, topRung, 3)
	beforeLostReply := sessions[0].report
	f.play(sessions, 3, 1)
	sessions[0].report = beforeLostReply
	for _, expectedKbps := range []int64{4500, 2000} {
		f.play(sessions, 3, 1)
		if rate := f.GetStatus().Rate; rate != standardPrice.RateAt(expectedKbps) {
			t.Errorf("charged %d kbit/s, expected %d", int64(rate)/int64(standardPrice), expectedKbps)
		}
	}
}

func TestNoDirectiveOutlastsTheAllowance(t *testing.T) {
	f := newFixture()
	dropAt := f.now + 40*clock.Second
	f.grant(spending.Schedule{{End: dropAt, Rate: standardPrice.RateAt(100 * 10_000)}, {End: spending.Forever, Rate: standardPrice.RateAt(100 * floorKbps)}})
	sessions := f.join(100)
	ladder := topology.New(roletest.NewDeployment()).Channels[0].Ladder
	for f.now < dropAt {
		f.play(sessions, topRung, 1)
		for _, s := range sessions {
			if kbps := ladder[s.report.Held.RungAt(ladder, dropAt-spending.Guard)]; kbps > floorKbps {
				t.Fatalf("a directive issued %d ms before the drop permits %d kbit/s after it", dropAt-f.now, kbps)
			}
		}
	}
}

func TestNoDirectiveIsExtendedAboveTheLimit(t *testing.T) {
	f := newFixture()
	f.grantKbps(100 * 10_000)
	sessions := f.join(100)
	f.play(sessions, topRung, 3)
	paid := sessions[0].report.Held
	ladder := topology.New(roletest.NewDeployment()).Channels[0].Ladder
	f.grantKbps(100 * 2500)
	f.play(sessions, topRung, 1)
	for _, s := range sessions {
		// The lower ceilings are not echoed yet, so the players may still hold the higher ones.
		held := s.report.Held
		for at := f.now; at < f.now+3*clock.Minute; at += role.TickInterval {
			if kbps := ladder[held.RungAt(ladder, at)]; kbps > min(3000, max(floorKbps, ladder[paid.RungAt(ladder, at)])) {
				t.Fatalf("a session holds %+v, expected at most 3000 kbit/s and its earlier grant %+v", held, paid)
			}
		}
	}
}

func TestRaisesPayForFillingTheBuffer(t *testing.T) {
	const (
		allowedKbps  = 100 * 4700
		sessionCount = 100
	)
	f := newFixture()
	f.grantKbps(allowedKbps)
	sessions := f.join(sessionCount)
	f.play(sessions, 0, 10)
	for _, s := range sessions {
		s.report.BufferMs = 0
	}
	// The burst bucket holds 8 s of the unused allowance. Raises leave half a second of the allowance, and each fills 8 s.
	const maxKbit = 8*(allowedKbps-sessionCount*floorKbps) - allowedKbps/2
	fillKbit := (f.play(sessions, topRung, 1) - floorKbps) * sessionCount * 8
	if fillKbit < 0.75*maxKbit || fillKbit > maxKbit {
		t.Errorf("the raises cost %.0f kbit, expected just below %d", fillKbit, maxKbit)
	}
}

func TestDuplicateReportDoesNotMixTwoReplies(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	s := f.join(1)[0]
	f.play([]*session{s}, topRung, 3)
	f.advance(2 * clock.Second)
	duplicate := s.report
	if !f.exchange(s, roletest.PremiumPop, 0) {
		t.Fatal("the move was refused")
	}
	f.Observe(f.now, &s.charge, &duplicate, true)
	if ceiling, _ := f.Authorize(f.now, &s.charge, &spendlimit.Proposal{Report: &duplicate, Pop: roletest.AlphaPop, Rung: topRung}); ceiling.Kbps != 0 {
		t.Errorf("issued %+v at the standard price to a player that may be on the premium path", ceiling)
	}
}

func TestUnaskedFailoverIsRepriced(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	s := f.join(1)[0]
	f.play([]*session{s}, topRung, 3)
	s.report.Path = roletest.PremiumPop
	f.Observe(f.now, &s.charge, &s.report, true)
	if status := f.GetStatus(); status.Rate != standardPrice.RateAt(4*4500) || status.FloorRate != standardPrice.RateAt(4*floorKbps) {
		t.Errorf("status is %+v, expected the premium price for the ceiling and the floor reservation", status)
	}
	f.Release(f.now, &s.charge, &s.report)
	if status := f.GetStatus(); status.Rate != 0 || status.FloorRate != 0 {
		t.Errorf("status is %+v after the last session left, expected no cost", status)
	}
}

func TestReportPathDoesNotAllocate(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	s := f.join(1)[0]
	allocationCount := testing.AllocsPerRun(100, func() {
		f.now += 2 * clock.Second
		f.exchange(s, topology.PopID(f.now/6000%3), int(f.now/2000%6))
	})
	if allocationCount != 0 {
		t.Errorf("a report makes %v allocations, expected 0", allocationCount)
	}
}

func BenchmarkObserveAndAuthorize(b *testing.B) {
	f := newFixture()
	f.grantKbps(1e8)
	sessions := f.join(1000)
	for index := 0; b.Loop(); index++ {
		if index == len(sessions) {
			index = 0
			f.now += 2 * clock.Second
		}
		f.exchange(sessions[index], roletest.AlphaPop, topRung)
	}
}

func TestPremiumFloorReservationDoesNotPayForTheCeilingAfterAMove(t *testing.T) {
	f := newFixture()
	f.grantKbps(floorKbps)
	s := &session{report: player.Report{
		Path: roletest.PremiumPop, BufferMs: 8000, Flags: player.HasBuffer | player.NoBucket,
		Held: player.Grant{CeilingUntil: f.now, Kbps: 365}, HeldIssuedAt: f.now - clock.Second,
	}}
	// The adopted session's premium floor reservation exceeds the allowance, and costs more than topRung at standardPrice.
	if !f.exchange(s, roletest.AlphaPop, topRung) {
		t.Fatal("refused a move that lowers the cost")
	}
	if ceiling := s.report.Held; ceiling.Kbps > floorKbps || ceiling.CeilingUntil <= f.now {
		t.Errorf("issued %+v at %d, expected a hold and at most the allowance of %d kbit/s", ceiling, f.now, floorKbps)
	}
	f.play([]*session{s}, topRung, 1)
	if status := f.GetStatus(); status.Rate > status.Limit {
		t.Errorf("status after the echo is %+v, expected a Rate within Limit", status)
	}
}

// An edge above its limit gives a session a hold that only its floor reservation pays for. The session returns from a peer with a
// higher ceiling, which must not inherit that hold.
func TestHoldThatAFloorReservationPaidForDoesNotCoverAPeersCeiling(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	f.advance(5 * clock.Second)
	others := f.join(10)
	for range 6 {
		f.grantKbps(100_000)
		f.play(others, topRung, 1)
	}
	committedUntil := others[0].report.Held.CeilingUntil
	f.grantKbps(30_000)
	f.advance(3 * clock.Second)
	f.grantKbps(30_000)
	s := &session{report: player.Report{
		Path: roletest.AlphaPop, BufferMs: 8000, Flags: player.HasBuffer | player.NoBucket,
		Held: player.Grant{CeilingUntil: f.now, Kbps: 365}, HeldIssuedAt: f.now - clock.Second,
	}}
	f.exchange(s, roletest.AlphaPop, topRung)
	if held := s.report.Held; held.CeilingUntil <= committedUntil || held.Kbps > floorKbps {
		t.Fatalf("the first ceiling is %+v, expected one within the floor reservation that holds beyond %d", held, committedUntil)
	}
	for range 2 {
		f.advance(2 * clock.Second)
		f.grantKbps(30_000)
	}
	s.report.Path = roletest.BravoPop
	s.report.Held = player.Grant{CeilingUntil: f.now + 2500, Kbps: 6000}
	s.report.HeldIssuedAt = f.now - 2000
	f.exchange(s, roletest.BravoPop, topRung)
	if held := s.report.Held; held.Kbps > floorKbps && held.CeilingUntil > committedUntil {
		t.Errorf("the ceiling is %+v, expected a CeilingUntil of at most %d", held, committedUntil)
	}
}

func TestFloorsAndReducedStepsStayWithinTheLastingLimit(t *testing.T) {
	f := newFixture()
	limit := standardPrice.RateAt(50_000)
	f.grant(spending.NewConstant(10*limit).SwitchAt(f.now+5*clock.Minute, spending.NewConstant(limit)))
	f.play(f.join(20), topRung, 5)
	f.advance(clock.Second)
	requests := roletest.Take[*message.AllowanceRequest](f.outbox)
	if rate := money.Rate(requests[len(requests)-1].Payload.LastingRate); rate > limit || rate < limit.Scale(0.8) {
		t.Errorf("the lasting charges are %d, expected just below the limit of %d", rate, limit)
	}
}
