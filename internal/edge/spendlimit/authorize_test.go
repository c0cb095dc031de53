package spendlimit_test

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestNoGrantOutlastsTheCredit(t *testing.T) {
	f := newFixture()
	dropAt := f.now + 40*clock.Second
	f.sell(newCredit(100*10_000).EndAt(dropAt), 100*floorKbps)
	sessions := f.join(100)
	if meanKbps := f.play(sessions, topRung, 1); meanKbps < 4499 {
		t.Fatalf("the mean ceiling is %.0f kbit/s with ample credit, expected 4500", meanKbps)
	}
	for ; f.now < dropAt; f.play(sessions, topRung, 1) {
		for _, s := range sessions {
			if kbps := ladder[s.report.Held.RungAt(ladder, dropAt)]; kbps > floorKbps {
				t.Fatalf("a grant issued %d ms before the drop permits %d kbit/s after it", dropAt-f.now, kbps)
			}
		}
	}
}

// A player may keep any grant that it was sent. So each second's credit must pay for the costliest grant of each session, whatever
// the slice, the rungs and the paths do, and whichever replies are lost.
func TestCreditPaysForEveryGrantThatAPlayerMayHold(t *testing.T) {
	const sessionCount, secondCount = 20, 400
	pops := topology.New(roletest.NewDeployment()).Pops
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newSuppliedFixture(roletest.NewShard())
		start := f.now
		sessions := make([]*session, sessionCount)
		var excessRates [sessionCount][secondCount + 200]money.Rate
		for index := range sessions {
			sessions[index] = &session{dither: random.Float32(), report: player.Report{Path: topology.NoPop}}
		}
		f.swept = sessions
		var soldRate money.Rate
		for second := range secondCount {
			if second%30 == 0 {
				f.shard.Slice = newCredit(random.Int64N(sessionCount * 5000))
				f.isLedgerDown = second > 0 && random.IntN(4) == 0
			}
			for index, s := range sessions {
				f.advance(clock.Second / sessionCount)
				pop, before := s.report.Path, s.report
				if pop == topology.NoPop || random.IntN(20) == 0 {
					pop = topology.PopID(random.IntN(len(pops)))
				}
				if random.IntN(2) == 0 || !f.exchange(s, pop, random.IntN(len(ladder))) || s.report.Held == before.Held {
					continue
				}
				for later := second + 1; later < len(excessRates[index]); later++ {
					kbps := ladder[s.report.Held.RungAt(ladder, start+clock.Millis(later)*clock.Second)] - ladder[0]
					excessRates[index][later] = max(excessRates[index][later], pops[pop].Price.RateAt(int64(kbps)))
				}
				if random.IntN(10) == 0 {
					s.report = before
				}
			}
			var rate money.Rate
			for index := range sessions {
				rate += excessRates[index][second+1]
			}
			if boughtRate := f.bought.RateAt(f.now); rate > boughtRate {
				t.Fatalf("seed %d: the grants permit a rate of %d in second %d, and the edge has bought %d", seed, rate, second+1, boughtRate)
			}
			soldRate += rate
		}
		if soldRate < standardPrice.RateAt(secondCount*sessionCount*500) {
			t.Errorf("seed %d: the grants permit less than 500 kbit/s above the floor on average", seed)
		}
	}
}

func TestStepDownOfAPackedClientEndsWithinItsCredit(t *testing.T) {
	f := newFixture()
	paidUntil := f.now + 20*clock.Second
	f.sell(newCredit(500_000).EndAt(paidUntil), floorKbps)
	s := f.join(1)[0]
	s.report.Flags |= player.StepsDown
	f.advance(10 * clock.Second)
	f.exchange(s, s.report.Path, topRung)
	// The rungs of 3000 and 2000 kbit/s are above the floor, and each lasts a second.
	if held := s.report.Held; held.Kbps != 4500 || held.ReducedUntil+2*clock.Second > paidUntil {
		t.Errorf("the grant is %+v, expected 4500 kbit/s and a step-down that ends by %d", held, paidUntil)
	}
}

func TestCutRefundsNothingAndCountsUntilTheEarlierGrantEnds(t *testing.T) {
	f := newFixture(addGates)
	f.sell(newCredit(100_000), 0)
	s := &session{report: player.Report{Kind: player.Standard, Path: roletest.AlphaPop}}
	f.swept = []*session{s}
	topKbps := int64(f.play(f.swept, topRung, 2))
	ceilingUntil := s.report.Held.CeilingUntil
	unsoldRate := f.GetUnsoldRate(ceilingUntil - 1)
	for f.play(f.swept, 0, 1); f.now < ceilingUntil; f.play(f.swept, 0, 1) {
		if rate := money.Rate(f.request.Audience.Pops[0].SoldRate + f.request.Audience.Pops[0].FloorRate); rate < standardPrice.RateAt(topKbps) || f.GetUnsoldRate(ceilingUntil-1) != unsoldRate {
			t.Fatalf("a rate of %d counts as sold, or the pool has changed, while a gate may serve %d kbit/s for %d ms", rate, topKbps, ceilingUntil-f.now)
		}
	}
	lowestKbps := int64(f.play(f.swept, 0, 70))
	if rate := money.Rate(f.request.Audience.Pops[0].SoldRate + f.request.Audience.Pops[0].FloorRate); topKbps != 4500 || rate != standardPrice.RateAt(lowestKbps) {
		t.Errorf("a rate of %d counts as sold after a cut from %d to %d kbit/s", rate, topKbps, lowestKbps)
	}
}

func (f *fixture) newAdoptedSession(kbps uint32) *session {
	held := player.Grant{Kbps: kbps, CeilingUntil: f.now + 8*clock.Second, ReducedUntil: f.now + 2*clock.Minute, IdleUntil: f.now + 10*clock.Minute, Clock: peerClock}
	return &session{report: player.Report{Path: roletest.AlphaPop, Held: held, HeldIssuedAt: f.now - 2*clock.Second}}
}

func TestAdoptedGrantNeedsNoCredit(t *testing.T) {
	f := newFixture()
	sessions := []*session{f.newAdoptedSession(4500)}
	if kbps := f.play(sessions, topRung, 15); kbps != 3000 {
		t.Errorf("the ceiling is %.0f kbit/s after 30 s, expected the reduced step of the peer's grant, 3000", kbps)
	}
	if kbps := f.play(sessions, topRung, 50); kbps != 365 {
		t.Errorf("the ceiling is %.0f kbit/s after the peer's grant has ended, expected 365", kbps)
	}
}

func TestRenewalOfAnAdoptedGrantBuysOnlyTheIncrease(t *testing.T) {
	for isUnpaid, expectedKbps := range map[bool]int64{false: 4500 - 3000, true: 4500 - 365} {
		f := newFixture()
		f.sell(newCredit(100_000), 0)
		s := f.newAdoptedSession(3000)
		s.report.Held.IsUnpaid = isUnpaid
		f.exchange(s, roletest.AlphaPop, topRung)
		if rate := standardPrice.RateAt(100_000) - f.GetUnsoldRate(f.now); rate != standardPrice.RateAt(expectedKbps) {
			t.Errorf("isUnpaid = %t: the raise from 3000 to %d kbit/s took a rate of %d, expected %d kbit/s", isUnpaid, s.report.Held.Kbps, rate, expectedKbps)
		}
	}
}

func TestDuplicateReportDoesNotMixTwoReplies(t *testing.T) {
	f := newFixture()
	f.sell(newCredit(100_000), 100_000)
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

func TestUnaskedFailoverBuysTheDifferenceAndLeavingRefundsNothing(t *testing.T) {
	f := newFixture()
	f.sell(newCredit(100_000), 100_000)
	s := f.join(1)[0]
	f.play([]*session{s}, topRung, 3)
	s.report.Path = roletest.PremiumPop
	f.play([]*session{s}, topRung, 1)
	expectedRate := standardPrice.RateAt(100_000 - 4*(4500-floorKbps))
	f.advance(2 * clock.Second)
	if floorRate := money.Rate(f.request.Audience.FloorRate); f.GetUnsoldRate(f.now) != expectedRate || floorRate != standardPrice.RateAt(4*floorKbps) {
		t.Errorf("the pool has %d and the floor is %d, expected the premium price for the ceiling and the floor", f.GetUnsoldRate(f.now), floorRate)
	}
	f.Deactivate(f.now, &s.charge)
	f.advance(2 * clock.Second)
	if audience := f.request.Audience; f.GetUnsoldRate(f.now) != expectedRate || audience.ViewerCount != 0 || audience.RequestedRate != 0 {
		t.Errorf("after the last session left, the pool has %d, expected %d, and the audience is %v", f.GetUnsoldRate(f.now), expectedRate, audience)
	}
}

func (f *fixture) newSessionAtTheFloor(pop topology.PopID) *session {
	return &session{report: player.Report{
		Path: pop, BufferMs: 8000, Flags: player.HasBuffer | player.NoBucket,
		Held: player.Grant{CeilingUntil: f.now, Kbps: 365, Clock: peerClock}, HeldIssuedAt: f.now - clock.Second,
	}}
}

func TestPremiumFloorDoesNotPayForTheCeilingAfterAMove(t *testing.T) {
	f := newFixture()
	// The premium floor costs more than topRung at standardPrice.
	s := f.newSessionAtTheFloor(roletest.PremiumPop)
	if !f.exchange(s, roletest.AlphaPop, topRung) {
		t.Fatal("refused a move that lowers the cost")
	}
	for range 2 {
		if ceiling := s.report.Held; ceiling.Kbps > floorKbps || ceiling.CeilingUntil <= f.now {
			t.Errorf("issued %+v at %d without credit, expected a hold and at most %d kbit/s", ceiling, f.now, floorKbps)
		}
		f.play([]*session{s}, topRung, 1)
	}
}

// An edge without credit gives a session a hold that only its floor pays for. The session returns from a peer with a higher
// ceiling, which must not inherit that hold.
func TestHoldThatAFloorPaidForDoesNotCoverAPeersCeiling(t *testing.T) {
	f := newFixture()
	f.sell(spending.NoSpend, 0)
	s := f.newSessionAtTheFloor(roletest.AlphaPop)
	f.exchange(s, roletest.AlphaPop, topRung)
	f.advance(4 * clock.Second)
	paidUntil := f.now + 3*clock.Second
	if held := s.report.Held; held.CeilingUntil <= paidUntil || held.Kbps > floorKbps {
		t.Fatalf("the first ceiling is %+v, expected one within the floor that holds beyond %d", held, paidUntil)
	}
	s.report.Path = roletest.BravoPop
	s.report.Held = player.Grant{CeilingUntil: paidUntil - player.MaxProvenError, Kbps: 6000, Clock: peerClock}
	s.report.HeldIssuedAt = f.now - 2000
	f.exchange(s, roletest.BravoPop, topRung)
	if held := s.report.Held; ladder[held.RungAt(ladder, paidUntil)] > floorKbps {
		t.Errorf("the ceiling is %+v, expected only the floor from %d on", held, paidUntil)
	}
}

// The pool has no credit for the reduced step of one session in the first 100 s, and enough for all sessions after that.
func TestSessionWithoutAReducedStepDoesNotStopTheRenewalsOfOthers(t *testing.T) {
	f := newFixture()
	f.sell(newCredit(100_000).EndAt(f.now+30*clock.Second).SwitchAt(f.now+100*clock.Second, newCredit(100_000)), 0)
	var sessions []*session
	for range 20 {
		sessions = append(sessions, f.newAdoptedSession(4500))
	}
	sessions[0].report.Held.ReducedUntil = sessions[0].report.Held.CeilingUntil
	f.play(sessions, topRung, 2)
	if length := sessions[1].report.Held.ReducedUntil - f.now; length != 140*clock.Second {
		t.Errorf("the renewed reduced step lasts %d ms, expected 140 s", length)
	}
}
