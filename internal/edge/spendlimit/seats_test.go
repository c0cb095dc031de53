package spendlimit_test

import (
	"fmt"
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	manifestKbps   = 3000
	gatedFloorKbps = 365
)

func addGateToAlpha(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun }

func (f *fixture) newJoiner(kind player.Kind) *session {
	s := &session{report: player.Report{Kind: kind, Path: topology.NoPop, MaxKbps: manifestKbps}}
	f.swept = append(f.swept, s)
	return s
}

// proposeForOneMinute proposes p at each report of s.
func (f *fixture) proposeForOneMinute(s *session, p spendlimit.Proposal) {
	for range 30 {
		f.propose(s, p)
		f.advance(2 * clock.Second)
	}
}

func (f *fixture) expectAudience(t *testing.T, situation string, floorKbps, manifestKbps int64) {
	t.Helper()
	if a := f.request.Audience; money.Rate(a.FloorRate) != standardPrice.RateAt(floorKbps) || money.Rate(a.ManifestRate) != standardPrice.RateAt(manifestKbps) {
		t.Errorf("%s: the audience is %v, expected floors of %d kbit/s and manifests of %d", situation, a, floorKbps, manifestKbps)
	}
}

func TestStandardPlayerCountsWithItsManifestWhileItsPopHasNoGate(t *testing.T) {
	f := newSuppliedFixture(roletest.NewShard(), addGateToAlpha)
	s := f.newJoiner(player.Standard)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	f.expectAudience(t, "on a gated PoP", gatedFloorKbps, 0)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.BravoPop})
	f.expectAudience(t, "on an ungated PoP", 0, manifestKbps)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	f.expectAudience(t, "after it has left that", gatedFloorKbps, 0)
}

func TestPassivePlayerKeepsItsFirstPathways(t *testing.T) {
	for _, hasUngatedFallback := range []bool{false, true} {
		f := newSuppliedFixture(roletest.NewShard(), addGateToAlpha)
		s := f.newJoiner(player.Passive)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop, RequestsUngatedFallback: hasUngatedFallback})
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop, RequestsUngatedFallback: !hasUngatedFallback})
		if grant := s.report.Held; grant.CoversManifest != hasUngatedFallback {
			t.Errorf("the grant is %+v after the proposal has changed, expected CoversManifest = %t", grant, hasUngatedFallback)
		}
		f.expectAudience(t, "behind its gate", gatedFloorKbps, 0)
	}
}

func TestSeatsBelowAManifestAdmitOnlyAJoinerThatCannotLeaveTheGates(t *testing.T) {
	for _, kind := range []player.Kind{player.Passive, player.Standard} {
		for _, pop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
			for _, hasUngatedFallback := range []bool{false, true} {
				f := newFixture(addGateToAlpha)
				f.sell(newCredit(100_000), manifestKbps-1)
				s, expectedKbps := f.newJoiner(kind), uint32(0)
				if !hasUngatedFallback && pop == roletest.AlphaPop {
					s.report.Flags, expectedKbps = player.HasGatedPlaylist, 1100
				}
				f.proposeForOneMinute(s, spendlimit.Proposal{Pop: pop, Rung: 2, RequestsUngatedFallback: hasUngatedFallback, IsUrgent: true})
				if grant := s.report.Held; grant.Kbps != expectedKbps {
					t.Errorf("kind %d, PoP %d, hasUngatedFallback %t: the grant is %+v, expected %d kbit/s", kind, pop, hasUngatedFallback, grant, expectedKbps)
				}
			}
		}
	}
}

func TestJoinerIsNotChargedThePriceOfAnotherRegion(t *testing.T) {
	addCostlyRegion := func(d *config.Deployment) {
		d.Regions = append(d.Regions, config.Region{Name: "south", ShardCount: 1})
		d.Pops = append(d.Pops, config.Pop{Name: "alpha-2", Provider: "alpha", Region: "south", PricePerGB: 0.008})
	}
	start := func(seatKbps int64, edits ...func(*config.Deployment)) *fixture {
		f := newFixture(append(edits, addCostlyRegion)...)
		f.sell(spending.NoSpend, seatKbps)
		f.proposeForOneMinute(f.newJoiner(player.Standard), spendlimit.Proposal{Pop: roletest.AlphaPop})
		return f
	}
	start(manifestKbps).expectAudience(t, "without a gate", 0, manifestKbps)
	start(gatedFloorKbps, addGates).expectAudience(t, "behind a gate", gatedFloorKbps, 0)
}

// checkMoveToACostlierFallback returns an error unless a player without a gate is sent to a costlier standard PoP exactly if seats pay for that.
func checkMoveToACostlierFallback(edits ...func(*config.Deployment)) error {
	const costlyPop = roletest.PremiumPop + 1
	f := newFixture(edits...)
	f.sell(spending.NoSpend, 2*manifestKbps)
	s := f.newJoiner(player.Standard)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	f.reconfigure(append(edits, func(d *config.Deployment) {
		d.Pops = append(d.Pops, config.Pop{Name: "bravo-2", Provider: "bravo", Region: "north", PricePerGB: 0.008})
	})...)
	for _, seatKbps := range []int64{0, 100 * manifestKbps} {
		f.sell(spending.NoSpend, seatKbps)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: costlyPop})
		if (s.report.Path == costlyPop) != (seatKbps > 0) {
			return fmt.Errorf("with further seats of %d kbit/s, the session is on PoP %d", seatKbps, s.report.Path)
		}
	}
	return nil
}

func TestCostlierFallbackIsOfferedOnlyOnceItIsPaid(t *testing.T) {
	require.NoError(t, checkMoveToACostlierFallback(reserveWorstCase))
	require.NoError(t, checkMoveToACostlierFallback())
}

func TestWorstCaseReservesAManifestOnTheCostliestFallback(t *testing.T) {
	measureFloorRate := func(pop topology.PopID, edits ...func(*config.Deployment)) int64 {
		f := newSuppliedFixture(roletest.NewShard(), append(edits, reserveWorstCase, func(d *config.Deployment) { d.Providers[1].PricePerGB *= 4 })...)
		f.proposeForOneMinute(f.newJoiner(player.Standard), spendlimit.Proposal{Pop: pop})
		return f.request.Audience.FloorRate
	}
	expected := measureFloorRate(roletest.BravoPop)
	if ungated, gated := measureFloorRate(roletest.AlphaPop), measureFloorRate(roletest.AlphaPop, addGateToAlpha); expected == 0 || ungated != expected || gated != expected {
		t.Errorf("the floor is %d without a gate and %d behind one, expected %d", ungated, gated, expected)
	}
}

func TestBurstBeyondTheForecastGetsTheShareOfTheExpectedAudience(t *testing.T) {
	shard := roletest.NewShard()
	viewerRate := standardPrice.RateAt(10 * manifestKbps)
	shard.Terms.ViewerRate, shard.Terms.UnforecastShare, shard.SeatLimit = int64(viewerRate), 0.9, 25*viewerRate
	f := newSuppliedFixture(shard)
	f.advance(20 * clock.Second)
	firstKbps := f.ComputeViewerKbps(0, roletest.AlphaPop)
	for range 20 {
		f.exchange(f.newJoiner(player.Standard), roletest.AlphaPop, 0)
	}
	if kbps := f.ComputeViewerKbps(0, roletest.AlphaPop); firstKbps < 2*manifestKbps || math.Round(kbps) != manifestKbps {
		t.Errorf("the first joiner gets %.0f kbit/s and the 21st %.0f, expected at least %d and then %d", firstKbps, kbps, 2*manifestKbps, manifestKbps)
	}
}

// The ledger's forecast already has all of these joiners, and the cap pays for their whole manifests.
func TestBurstOfJoinersGetsTheManifestsOfASlowArrival(t *testing.T) {
	const viewerCount = 48
	for _, joinInterval := range []clock.Millis{clock.Second, 0} {
		shard := roletest.NewShard()
		viewerRate := standardPrice.RateAt(2 * manifestKbps)
		shard.Terms.ViewerRate, shard.SeatLimit = int64(viewerRate), viewerCount*viewerRate
		f := newSuppliedFixture(shard)
		f.advance(20 * clock.Second)
		for index := range viewerCount {
			f.advance(joinInterval)
			s := f.newJoiner(player.Standard)
			s.report.MaxKbps = uint16(f.LimitManifestKbps(f.now, &s.report, roletest.AlphaPop, manifestKbps))
			if isAdmitted := f.exchange(s, roletest.AlphaPop, 0); !isAdmitted || s.report.MaxKbps != manifestKbps {
				t.Fatalf("at an interval of %d ms, joiner %d has a manifest of %d kbit/s, and isAdmitted = %t", joinInterval, index, s.report.MaxKbps, isAdmitted)
			}
		}
	}
}

func TestFailoverToAGatedPremiumPopWaitsForSeats(t *testing.T) {
	f := newFixture(addGates)
	f.sell(spending.NoSpend, gatedFloorKbps)
	s := f.newJoiner(player.Standard)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	for _, seatKbps := range []int64{0, 100 * gatedFloorKbps} {
		f.sell(spending.NoSpend, seatKbps)
		s.report.Path, s.report.AwaitsPayment = roletest.PremiumPop, true
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.PremiumPop})
		f.expectAudience(t, fmt.Sprint("with further seats of ", seatKbps, " kbit/s"), min(4*gatedFloorKbps, gatedFloorKbps+seatKbps), 0)
	}
}

func TestStoppedEdgeHoldsNoSeats(t *testing.T) {
	f := newSuppliedFixture(roletest.NewShard())
	f.join(10)
	f.advance(2 * clock.Second)
	if rate := f.shard.GetState().Holdings.Audience.SeatRate; rate == 0 {
		t.Fatal("the running edge holds no seats")
	}
	f.Close(f.now)
	f.advance(spending.MaxRequestAge + clock.Second)
	if rate, count := f.shard.GetState().Holdings.Audience.SeatRate, len(f.join(10)); rate != 0 || count != 0 {
		t.Errorf("the stopped edge holds seats at a rate of %d and admits %d joiners, expected none", rate, count)
	}
}

func TestStoppedEdgeHoldsNoCredit(t *testing.T) {
	f := newSuppliedFixture(roletest.NewShard())
	f.play(f.join(10), topRung, 3)
	if rate := f.shard.GetState().Holdings.PoolRate; rate == 0 {
		t.Fatal("the running edge holds no credit")
	}
	f.Close(f.now)
	f.advance(spending.MaxRequestAge + clock.Second)
	if rate := f.shard.GetState().Holdings.PoolRate; rate != 0 {
		t.Errorf("the stopped edge holds credit at a rate of %d, expected none", rate)
	}
}

func TestFloorsFollowAPriceCutBeforeTheirNextReports(t *testing.T) {
	f := newSuppliedFixture(roletest.NewShard())
	f.play(f.join(10), 0, 3)
	f.advance(clock.Second / 10)
	expected := f.request.Audience.FloorRate / 10
	f.reconfigure(func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB /= 10
		}
	})
	f.advance(5 * clock.Second / 2)
	if rate := f.request.Audience.FloorRate; rate == 0 || rate != expected {
		t.Errorf("the floors cost %d after a cut to a tenth, expected %d", rate, expected)
	}
}
