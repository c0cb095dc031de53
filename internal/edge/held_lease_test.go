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

func TestJoinersProbeAFailingPopOnceIn5Minutes(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.lease.Weights = []uint32{lease.TotalWeight, 0, 0}
	f.setCeiling(4500, true)
	f.failingPops = []topology.PopID{roletest.AlphaPop}
	probeCount := 0
	for range 80 {
		f.advance(5 * clock.Second)
		if f.join(player.Passive).state.Path == roletest.AlphaPop {
			probeCount++
		}
	}
	if probeCount != 1 {
		t.Errorf("%d joiners were sent to the failing PoP in 400 s, expected 1", probeCount)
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
