package spendlimit_test

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// transferSession adopts a peer's grant whose ceiling ends now, and echoes the edge's own.
func (f *fixture) transferSession(reducedLength clock.Millis) {
	s := &session{report: player.Report{Path: roletest.AlphaPop, BufferMs: 8000, Flags: player.HasBuffer | player.NoBucket, HeldIssuedAt: f.now - 10*clock.Second}}
	s.report.Held = player.Grant{
		Kbps: 4500, CeilingUntil: f.now, ReducedUntil: f.now + reducedLength, IdleUntil: f.now + clock.Minute, Clock: player.NewClockID(incarnation + 1),
	}
	for range 2 {
		f.exchange(s, roletest.AlphaPop, 0)
		f.advance(2 * clock.Second)
		// A report arrives between two refreshes of the limits.
		f.now++
	}
}

func (f *fixture) listLastAdoptions() []*message.Adoption {
	requests := roletest.Take[*message.AllowanceRequest](f.outbox)
	return requests[len(requests)-1].Payload.Adoptions
}

// After its first period, the issuer has charged only the reduced step of a grant, or else its floor.
func TestReleasedLastingRateIsIndependentOfTheAdoptersAllowance(t *testing.T) {
	for reducedLength, expectedKbps := range map[clock.Millis]int64{0: floorKbps, clock.Minute: 3000} {
		for _, allowanceKbps := range []int64{100_000, 0} {
			f := newFixture()
			f.grantKbps(allowanceKbps)
			// The floor of this session exceeds an allowance of 0, which leaves the adopter's periods empty.
			f.exchange(&session{report: player.Report{Path: roletest.AlphaPop}}, roletest.AlphaPop, 0)
			f.advance(clock.Minute)
			f.transferSession(reducedLength)
			adoptions := f.listLastAdoptions()
			if expected := standardPrice.RateAt(expectedKbps); len(adoptions) != 1 || money.Rate(adoptions[0].LastingRate) != expected {
				t.Errorf("with an allowance of %d kbit/s, the adoptions are %v, expected one with a LastingRate of %d", allowanceKbps, adoptions, expected)
			}
		}
	}
}

func TestPendingTransferFollowsAPriceCut(t *testing.T) {
	f := newFixture()
	f.reconfigure(nil, func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB *= 2
		}
	})
	f.grantKbps(100_000)
	f.advance(clock.Minute)
	f.transferSession(clock.Minute)
	f.reconfigure(nil)
	f.advance(clock.Second)
	adoption := f.listLastAdoptions()[0]
	for kbps, rate := range map[int64]int64{floorKbps: adoption.FloorRate, 3000: adoption.LastingRate, 4500: adoption.CeilingRate} {
		if expected := standardPrice.RateAt(kbps); money.Rate(rate) != expected {
			t.Errorf("the step of %d kbit/s is released at a rate of %d, expected %d", kbps, rate, expected)
		}
	}
}

// The cheapest PoP has no gate, so its floor has the reloads. The issuer may have reserved one without them.
func TestReleasedFloorIsTheLowestOfAnyPop(t *testing.T) {
	f := newFixture()
	f.reconfigure(nil, func(d *config.Deployment) {
		d.Encoding.ReloadKbps = 800
		for index := range d.Providers {
			if provider := &d.Providers[index]; provider.Tier == config.TierPremium {
				provider.PricePerGB = 0.99 * d.Providers[0].PricePerGB
			} else {
				provider.Gate = config.GateSelfRun
			}
		}
	})
	f.grantKbps(100_000)
	f.advance(clock.Minute)
	f.transferSession(clock.Minute)
	if rate, expected := money.Rate(f.listLastAdoptions()[0].FloorRate), standardPrice.RateAt(floorKbps); rate != expected {
		t.Errorf("the floor is released at a rate of %d, expected %d", rate, expected)
	}
}

func TestClosedLimiterCommitsOnlyItsChargesAndAuthorizesNothing(t *testing.T) {
	f, s := startSession(player.Module)
	f.ReleaseReserves(f.now)
	f.Close(f.now, slices.Values([]*spendlimit.SessionCharge{&s.charge}))
	requests := roletest.Take[*message.AllowanceRequest](f.outbox)
	final := requests[len(requests)-1].Payload
	if rate := spending.DecodeSchedule(final.Commitment).FinalRate(); !final.IsFinal || rate != f.GetStatus().FloorRate {
		t.Errorf("the last request has IsFinal = %t and floors of %d, expected true and %d", final.IsFinal, rate, f.GetStatus().FloorRate)
	}
	f.grantKbps(100_000)
	f.advance(2 * clock.Second)
	if f.exchange(&session{report: player.Report{Path: topology.NoPop}}, roletest.AlphaPop, 0) || f.AuthorizeOverhead(f.now, 0, 0, 1) != 0 {
		t.Error("a join or an overhead is authorized after the final request")
	}
	if count := len(roletest.Take[*message.AllowanceRequest](f.outbox)); count != 0 {
		t.Errorf("%d requests follow the final one, expected 0", count)
	}
}
