package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// setOverride installs settings whose only override is definition, for all cohorts.
func (f *regionFixture) setOverride(t *testing.T, definition *message.Override) {
	encoded, err := f.edges[0].env.Settings.BuildFirstVersion(f.now)
	require.NoError(t, err)
	definition.Cohorts = settings.AllCohorts
	definition.ExpiresAtMs = int64(f.now + clock.Hour)
	encoded.Overrides = []*message.Override{definition}
	updated, err := settings.Decode(encoded)
	require.NoError(t, err)
	for _, e := range f.edges {
		e.Reconfigure(f.now, updated)
	}
}

func (f *regionFixture) holdLease(pop topology.PopID, kbps uint32, limit message.Limit) {
	f.lease = &message.Lease{
		Sequence: f.lease.Sequence + 1, Hold: true, Pops: []uint32{uint32(pop)}, Weights: []uint32{lease.TotalWeight},
		CeilingsKbps: []uint32{kbps}, Explanation: &message.Explanation{Limit: limit},
	}
	f.advance(clock.Second)
}

func TestJoinerOfAHeldLeaseGetsTheCheapestTierThatTheOverridesAllow(t *testing.T) {
	for name, test := range map[string]struct {
		leasedPop, expectedPop topology.PopID
		override               *message.Override
	}{
		"drain of the leased PoP": {roletest.AlphaPop, roletest.BravoPop, &message.Override{Kind: settings.KindDrain, Pops: []string{"alpha-1"}}},
		"end of a premium pin":    {roletest.PremiumPop, roletest.AlphaPop, &message.Override{Kind: settings.KindDrain, Pops: []string{"bravo-1"}}},
		"premium pin":             {roletest.AlphaPop, roletest.PremiumPop, &message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-1"}}},
	} {
		for _, isFrozen := range []bool{false, true} {
			f := newRegionFixture(roletest.NewDeployment())
			f.edges[0].SetFrozen(isFrozen)
			f.setOverride(t, test.override)
			f.holdLease(test.leasedPop, 2000, message.Limit_LIMIT_BUDGET)
			if state := f.join(player.Module).state; state.Path != test.expectedPop || !isFrozen && state.Ceiling.Kbps > 2000 {
				t.Errorf("%s, frozen %t: PoP %d at %d kbit/s, expected PoP %d within the held ceiling", name, isFrozen, state.Path, state.Ceiling.Kbps, test.expectedPop)
			}
		}
	}
}

func TestPremiumPinMovesNoPlayingSessionOfAHeldLease(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["no telemetry"])
	v.setOverride(t, &message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-1"}})
	if v.play(0, 20); v.state.Path == roletest.PremiumPop {
		t.Error("the session moved to the premium PoP without fresh telemetry")
	}
	resuming := v.buildPoll()
	resuming.Flags = player.Resuming
	v.advance(2 * clock.Second)
	if kbps := v.send(0, resuming); v.state.Path != roletest.PremiumPop || 4*kbps > 2000 {
		t.Errorf("the session resumed on PoP %d at %d kbit/s, expected the premium PoP at the cost of 2000 kbit/s", v.state.Path, kbps)
	}
}

func TestManifestOfAHeldLeaseFollowsThePresentLimit(t *testing.T) {
	for limitKbps, expectedKbps := range map[uint32]uint16{1100: 1100, 9000: 4500} {
		f := newRegionFixture(roletest.NewDeployment())
		f.setOverride(t, &message.Override{Kind: settings.KindLimit, CeilingKbps: limitKbps})
		f.holdLease(roletest.AlphaPop, 365, message.Limit_LIMIT_OVERRIDE)
		if kbps := f.join(player.Passive).state.MaxKbps; kbps != expectedKbps {
			t.Errorf("the manifest ends at %d kbit/s under a limit of %d, expected %d", kbps, limitKbps, expectedKbps)
		}
	}
}

func TestPlayerThatTakesNoCeilingMovesToNoCostlierPopWithoutALedger(t *testing.T) {
	for _, isLedgerDown := range []bool{false, true} {
		f := newRegionFixture(roletest.NewDeployment())
		v := f.join(player.Standard)
		v.play(0, 5)
		f.isLedgerDown = isLedgerDown
		f.setOverride(t, &message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-1"}})
		if v.play(0, 20); (v.state.Path == roletest.PremiumPop) == isLedgerDown {
			t.Errorf("isLedgerDown = %t: the player is on PoP %d after a pin to the premium PoP", isLedgerDown, v.state.Path)
		}
	}
}

func TestStandardPlayerLeavesAFailingPopOfTheOnlyProvider(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.BravoPop].Provider = "alpha"
	deployment.Pops[roletest.PremiumPop].Retired = true
	v := newRegionFixture(deployment).join(player.Standard)
	v.play(0, 5)
	failingPop := v.state.Path
	v.failingPops = []topology.PopID{failingPop}
	for range 5 {
		v.advance(2 * clock.Second)
		p := v.buildPoll()
		p.Measurement.Flags = 0
		v.send(0, p)
	}
	if v.state.Path == failingPop {
		t.Error("the replies still name the failing PoP first")
	}
}

// countJoins returns how many of 100 passive joiners are sent to pop.
func (f *regionFixture) countJoins(pop topology.PopID) (count int) {
	for range 100 {
		state := playback.NewState(uint64(f.now)*100+f.edges[0].counters.JoinCount, 0, f.now+clock.Hour)
		state.Kind = player.Passive
		f.edges[0].Join(f.now, &state)
		if state.Path == pop {
			count++
		}
	}
	return count
}

// newBanFixture returns a region whose lease was planned during a failure of AlphaPop.
func newBanFixture(isHold bool) *regionFixture {
	f := newRegionFixture(roletest.NewDeployment())
	f.lease.Weights = []uint32{0, lease.TotalWeight, 0}
	f.setCeiling(4500, isHold)
	f.lease.Hints = &message.DispatchHints{PathCosts: []uint32{2 * lease.CostScale, 0, 0}}
	return f
}

func TestBanEndsWithItsEvidenceIfNothingIsMeasured(t *testing.T) {
	f := newBanFixture(true)
	f.failingPops = []topology.PopID{roletest.AlphaPop}
	f.advance(clock.Minute)
	if count := f.countJoins(roletest.AlphaPop); count != 0 {
		t.Errorf("%d joiners were sent to a PoP with fresh evidence of a failure", count)
	}
	f.failingPops, f.unknownPops = nil, f.failingPops
	f.advance(2 * clock.Second)
	if count := f.countJoins(roletest.AlphaPop); count < 20 {
		t.Errorf("%d of 100 joiners were sent to the PoP after that evidence had expired, expected at least 20", count)
	}
}

func TestHeldLeaseKeepsItsBansOnlyWhileTheyAreRecent(t *testing.T) {
	f := newBanFixture(true)
	f.advance(banLifetime - 2*clock.Second)
	before := f.countJoins(roletest.AlphaPop)
	f.advance(4 * clock.Second)
	if after := f.countJoins(roletest.AlphaPop); before != 0 || after < 20 {
		t.Errorf("the PoP got %d and then %d of 100 joiners, expected 0 and at least 20", before, after)
	}
}

func TestOneJoinerIn30SecondsTestsAPopOfUnknownStateIfOthersAreMeasured(t *testing.T) {
	f := newBanFixture(false)
	f.unknownPops = []topology.PopID{roletest.AlphaPop}
	f.countJoins(roletest.AlphaPop)
	probeCount := 0
	for range 20 {
		f.advance(5 * clock.Second)
		probeCount += f.countJoins(roletest.AlphaPop)
	}
	if probeCount != 3 {
		t.Errorf("%d joiners were sent to the PoP in 100 s, expected 3", probeCount)
	}
}

func TestManifestFollowsTheLimitOfItsChannel(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.setOverride(t, &message.Override{Kind: settings.KindLimit, CeilingKbps: 730, Channel: f.edges[0].GetTopology().Channels[0].Name})
	if kbps := f.join(player.Passive).state.MaxKbps; kbps != 730 {
		t.Errorf("the manifest ends at %d kbit/s under a limit of 730", kbps)
	}
}

func TestJoinerAvoidsALeasedPopThatHasLeftItsRegion(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Regions = append(deployment.Regions, config.Region{Name: "south"})
	deployment.Pops[roletest.BravoPop].Region = "south"
	for index := range 2 {
		deployment.Nodes[index].Regions = []string{"north", "south"}
	}
	deployment.ApplyDefaults()
	f := newRegionFixture(deployment)
	f.holdLease(roletest.BravoPop, 2000, message.Limit_LIMIT_BUDGET)
	if path := f.join(player.Module).state.Path; path != roletest.AlphaPop {
		t.Errorf("the joiner got PoP %d, expected %d", path, roletest.AlphaPop)
	}
}
