package spendlimit_test

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// reconfigure installs the test deployment after edits. s is the only session, or nil.
func (f *fixture) reconfigure(s *session, edits ...func(*config.Deployment)) {
	deployment := roletest.NewDeployment()
	for _, edit := range edits {
		edit(deployment)
	}
	var charges []*spendlimit.SessionCharge
	if s != nil {
		charges = append(charges, &s.charge)
	}
	f.Reconfigure(f.now, settings.NewInitial(deployment), slices.Values(charges))
}

// startSession returns a fixture with one session of kind on alpha, under the test deployment after edits.
func startSession(kind player.Kind, edits ...func(*config.Deployment)) (*fixture, *session) {
	f := newFixture()
	f.reconfigure(nil, edits...)
	f.grantKbps(1_000_000)
	f.advance(20 * clock.Second)
	s := newJoiner(kind)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	return f, s
}

func addGates(d *config.Deployment) {
	d.Providers[0].Gate = config.GateSelfRun
	d.Providers[1].Gate = config.GateSelfRun
}

func addCostlyRegion(d *config.Deployment) {
	d.Regions = append(d.Regions, config.Region{Name: "south", ShardCount: 1})
	d.Pops = append(d.Pops, config.Pop{Name: "alpha-2", Provider: "alpha", Region: "south", PricePerGB: 0.008})
}

func TestFloorOfASilentSessionFollowsTheCostsThatItCanReach(t *testing.T) {
	for name, test := range map[string]struct {
		edit         func(*config.Deployment)
		expectedKbps int64
	}{
		"price of an unused premium PoP": {func(d *config.Deployment) { d.Providers[2].PricePerGB *= 10 }, manifestFloorKbps},
		"price of a fallback":            {func(d *config.Deployment) { d.Providers[1].PricePerGB *= 3 }, 3 * manifestFloorKbps},
		"costlier PoP in another region": {addCostlyRegion, manifestFloorKbps},
		"costlier PoP in a neighbor": {func(d *config.Deployment) {
			addCostlyRegion(d)
			d.Regions[0].Neighbors = []string{"south"}
		}, 4 * manifestFloorKbps},
		"raised rung": {func(d *config.Deployment) { d.LadderKbps[4] = 3100 }, 3100 + spending.AssumedReloadKbps},
	} {
		f, s := startSession(player.Passive)
		f.reconfigure(s, test.edit)
		f.expectFloor(t, name, test.expectedKbps)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
		f.expectFloor(t, name+", after further reports", test.expectedKbps)
	}
}

func TestRollbackOfAPriceRiseRestoresAnIdleFloor(t *testing.T) {
	f, s := startSession(player.Passive)
	f.advance(clock.Minute)
	f.Sweep(f.now, &s.charge)
	f.reconfigure(s, func(d *config.Deployment) { d.Providers[1].PricePerGB *= 10 })
	f.reconfigure(s)
	f.expectFloor(t, "after the rollback", manifestFloorKbps)
}

func TestRemovalOfAGateChargesASilentSessionForItsManifest(t *testing.T) {
	f, s := startSession(player.Passive, addGates)
	f.expectFloor(t, "behind a gate", gatedFloorKbps)
	f.reconfigure(s)
	f.expectFloor(t, "without a gate", manifestFloorKbps)
}

func TestJoinerIsNotChargedThePriceOfAnotherRegion(t *testing.T) {
	f, _ := startSession(player.Standard, addCostlyRegion)
	f.expectFloor(t, "without a gate", manifestFloorKbps)
	f, _ = startSession(player.Standard, addCostlyRegion, addGates)
	f.expectFloor(t, "behind a gate", gatedFloorKbps)
}

func TestCostlierFallbackIsOfferedOnlyOnceItIsPaid(t *testing.T) {
	f, s := startSession(player.Standard)
	f.grantKbps(2 * manifestKbps)
	f.reconfigure(s, func(d *config.Deployment) {
		d.Pops = append(d.Pops, config.Pop{Name: "bravo-2", Provider: "bravo", Region: "north", PricePerGB: 0.008})
	})
	const costlyPop = roletest.PremiumPop + 1
	for _, allowedKbps := range []int64{2 * manifestKbps, 100 * manifestKbps} {
		f.grantKbps(allowedKbps)
		isOffered := f.IsPathPaid(player.Standard, roletest.AlphaPop, costlyPop)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: costlyPop})
		if isPaid := allowedKbps >= 4*manifestKbps; isOffered != isPaid || (s.report.Path == costlyPop) != isPaid {
			t.Errorf("with an allowance of %d kbit/s, the PoP is offered: %t, and the session is on PoP %d", allowedKbps, isOffered, s.report.Path)
		}
	}
}
