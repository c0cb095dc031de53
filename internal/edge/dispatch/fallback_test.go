package dispatch

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
)

func TestFallbacksStartWithAnotherProviderAndAreNeverPremium(t *testing.T) {
	const (
		premiumPop     = 2
		secondAlphaPop = 3
	)
	deployment := roletest.NewDeployment()
	deployment.Pops = append(deployment.Pops, config.Pop{Name: "alpha-2", Provider: "alpha", Region: "north"})
	env, _ := roletest.NewEnvironment("edge-1", 1)
	env.Settings = settings.NewInitial(deployment)
	lease := &message.Lease{Pops: []uint32{premiumPop, uint32(roletest.AlphaPop), secondAlphaPop}}
	for first, expected := range map[topology.PopID][]topology.PopID{
		roletest.AlphaPop: {roletest.AlphaPop, roletest.BravoPop, secondAlphaPop},
		premiumPop:        {premiumPop, roletest.AlphaPop, roletest.BravoPop, secondAlphaPop},
	} {
		pathways := New(env, nil).ListFallbacks(roletest.Start, 0, 0, lease, first, true)
		if !slices.Equal(pathways.List(), expected) {
			t.Errorf("pathways are %v, expected %v", pathways.List(), expected)
		}
	}
}

func TestFirstFallbacksSpreadByCapacityAndAvoidAFailingPop(t *testing.T) {
	f := newFixture(policy.MPC)
	f.RecordSignal(f.now, bravo, &message.PopSignal{CapacityKbps: 1e7})
	for state, expectedCount := range map[message.PopState]float64{message.PopState_POP_STATE_HEALTHY: 3000, message.PopState_POP_STATE_FAILING: 0} {
		f.RecordSignal(f.now, alpha, &message.PopSignal{State: state, CapacityKbps: 3e7})
		var count float64
		for session := range uint64(4000) {
			if pathways := f.ListFallbacks(f.now, session, 0, nil, premium, true); pathways.List()[1] == alpha {
				count++
			}
		}
		if math.Abs(count-expectedCount) > 0.04*expectedCount {
			t.Errorf("%v: %g of 4000 sessions fall back to alpha, expected about %g", state, count, expectedCount)
		}
	}
}

func TestGateWithoutHeadroomIsAFallbackOnlyOfAFailingPop(t *testing.T) {
	f := newFixture(policy.MPC)
	f.addGates()
	expectPathways := func(expected ...topology.PopID) {
		t.Helper()
		if pathways := f.RemoveClosedGates(f.ListFallbacks(f.now, 0, 0, nil, alpha, true)); !slices.Equal(pathways.List(), expected) {
			t.Errorf("pathways are %v, expected %v", pathways.List(), expected)
		}
	}
	expectPathways(alpha, bravo)
	f.fakeTokens.lacksHeadroom[bravo] = true
	expectPathways(alpha)
	f.RecordSignal(f.now, alpha, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
	expectPathways(alpha, bravo)
}

func TestStandardPlayerFailsOverToAPopThatItMayHaveBanned(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	s.banPop(f.now, bravo)
	report := player.Report{Kind: player.Standard, Path: alpha, ErrorCount: 2}
	if to := f.handle(s, report).MoveTo; to != bravo {
		t.Errorf("moved to %d, expected the only other standard PoP", to)
	}
}

func TestStandardPlayerStartsOnAPremiumPopIfTheOthersHaveNoHeadroom(t *testing.T) {
	for _, hasGates := range []bool{false, true} {
		f := newFixture(policy.MPC)
		if hasGates {
			f.addGates()
		}
		f.fakeTokens.isExhausted = [3]bool{alpha: true, bravo: true}
		if to := f.handle(&Session{}, buildPoll(topology.NoPop, 20_000)).MoveTo; to != premium {
			t.Errorf("with gates %t, the joiner starts on PoP %d, expected %d", hasGates, to, premium)
		}
	}
}

func TestThirdPathwayIsInANeighboringRegion(t *testing.T) {
	const (
		remoteAlphaPop = 3
		secondBravoPop = 5
	)
	deployment := roletest.NewDeployment()
	deployment.Regions = []config.Region{{Name: "north", Neighbors: []string{"south"}}, {Name: "south"}}
	deployment.Pops = append(deployment.Pops, config.Pop{Name: "alpha-south", Provider: "alpha", Region: "south"},
		config.Pop{Name: "alpha-2", Provider: "alpha", Region: "north"}, config.Pop{Name: "bravo-2", Provider: "bravo", Region: "north"})
	deployment.ApplyDefaults()
	env, _ := roletest.NewEnvironment("edge-1", 1)
	env.Settings = settings.NewInitial(deployment)
	d := New(env, nil)
	for session := range uint64(100) {
		pathways := d.ListFallbacks(roletest.Start, session, 0, nil, roletest.AlphaPop, true)
		if list := pathways.List(); list[2] != remoteAlphaPop || min(list[1], list[3]) != roletest.BravoPop || max(list[1], list[3]) != secondBravoPop {
			t.Fatalf("pathways are %v, expected the remote PoP %d between the local ones of bravo", list, remoteAlphaPop)
		}
	}
}

func TestPremiumFallbackNeedsAGateAndPrecedesAFailingPop(t *testing.T) {
	f := newFixture(policy.MPC)
	expectPathways := func(expected ...topology.PopID) {
		t.Helper()
		if pathways := f.AddPremiumFallback(f.now, 0, 0, f.ListFallbacks(f.now, 0, 0, nil, alpha, true)); !slices.Equal(pathways.List(), expected) {
			t.Errorf("pathways are %v, expected %v", pathways.List(), expected)
		}
	}
	expectPathways(alpha, bravo)
	f.addGates()
	expectPathways(alpha, bravo, premium)
	f.RecordSignal(f.now, bravo, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
	expectPathways(alpha, premium, bravo)
	f.RecordSignal(f.now, premium, &message.PopSignal{State: message.PopState_POP_STATE_FAILING})
	expectPathways(alpha, bravo)
}
