package edge

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// raiseBlockers are the conditions under which no ceiling may rise.
var raiseBlockers = map[string]func(*regionFixture){
	"no telemetry": func(f *regionFixture) { f.setCeiling(f.lease.CeilingsKbps[0], true) },
	"no ledger":    func(f *regionFixture) { f.isLedgerDown = true },
	"freeze": func(f *regionFixture) {
		for _, e := range f.edges {
			e.SetFrozen(true)
		}
	},
}

// startHeldViewer returns a viewer at 2000 kbit/s whose lease permits 4500 kbit/s, after block has taken effect.
func startHeldViewer(t *testing.T, f *regionFixture, kind player.Kind, block func(*regionFixture)) *testViewer {
	t.Helper()
	f.setCeiling(2000, false)
	f.advance(clock.Second)
	v := f.join(kind)
	if kbps := v.play(0, 10); kbps != 2000 {
		t.Fatalf("the ceiling is %d kbit/s under a lease of 2000", kbps)
	}
	block(f)
	f.setCeiling(4500, f.lease.Hold)
	return v
}

func TestCeilingNeitherRisesNorFallsWhileItMayNotRise(t *testing.T) {
	for name, block := range raiseBlockers {
		for _, kind := range []player.Kind{player.Module, player.Standard} {
			v := startHeldViewer(t, newRegionFixture(newGatedDeployment()), kind, block)
			random := rand.New(rand.NewPCG(1, 1))
			for poll := range 100 {
				if kbps := v.play(random.IntN(2), 1); kbps != 2000 {
					t.Errorf("%s, kind %d: poll %d at a random edge got %d kbit/s, expected 2000", name, kind, poll, kbps)
					break
				}
			}
		}
	}
}

func TestSocketKeepsAHeldCeilingAtAShortReportInterval(t *testing.T) {
	for name, block := range raiseBlockers {
		deployment := roletest.NewDeployment()
		deployment.Player.ReportInterval = 500 * time.Millisecond
		v := startHeldViewer(t, newRegionFixture(deployment), player.Module, block)
		v.route = 1
		for second := range 60 {
			v.advance(clock.Second)
			if kbps := v.send(0, v.buildPoll()); kbps != 2000 {
				t.Errorf("%s: the ceiling is %d kbit/s after %d s, expected 2000", name, kbps, second)
				break
			}
		}
	}
}

func TestShortestDirectiveHoldKeepsAHeldCeiling(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Player.DirectiveHold = deployment.Player.ReportInterval + time.Second
	if kbps := startHeldViewer(t, newRegionFixture(deployment), player.Module, raiseBlockers["freeze"]).play(0, 20); kbps != 2000 {
		t.Errorf("the ceiling is %d kbit/s, expected 2000", kbps)
	}
}

func TestSecondTabKeepsTheHeldCeilingOfTheFirst(t *testing.T) {
	for name, block := range raiseBlockers {
		f := newRegionFixture(newGatedDeployment())
		f.setCeiling(2000, false)
		f.advance(clock.Second)
		first := f.join(player.Standard)
		second := *first
		first.play(0, 20)
		block(f)
		f.setCeiling(4500, f.lease.Hold)
		for round := range 20 {
			for index, tab := range []*testViewer{first, &second} {
				f.advance(clock.Second)
				p := tab.buildPoll()
				p.Measurement.Flags = 0
				if kbps := tab.send(0, p); kbps != 2000 {
					t.Fatalf("%s: tab %d has %d kbit/s in round %d, expected 2000", name, index, kbps, round)
				}
			}
		}
		if first.state.Tab == second.state.Tab {
			t.Errorf("%s: both tabs have the index %d", name, first.state.Tab)
		}
	}
}

func TestModuleThatConnectsAgainIsNoSecondTab(t *testing.T) {
	v := newRegionFixture(roletest.NewDeployment()).join(player.Module)
	for v.route = 1; v.route < 10; v.route++ {
		v.advance(clock.Second)
		opening := v.buildPoll()
		opening.IsOpening = true
		v.send(0, opening)
		v.play(0, 1)
	}
	if v.state.Tab != 0 {
		t.Errorf("the module has become tab %d", v.state.Tab)
	}
}

func TestSocketThatOpensWithAnOldStateRestoresNoCeiling(t *testing.T) {
	for name, test := range map[string]struct {
		pollEdge, socketEdge int
		handshakeLength      clock.Millis
		isCeilingReported    bool
	}{"same edge": {0, 0, 100, false}, "slow handshake": {0, 1, 3000, false}, "reported ceiling": {0, 1, 100, true}} {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["no telemetry"])
		v.play(0, 1)
		opening := v.buildPoll()
		v.advance(100)
		stalled := v.buildPoll()
		stalled.Measurement.Flags |= player.Stalled
		stalled.Measurement.BufferMs, stalled.Measurement.ThroughputKbps = 0, 500
		loweredKbps := v.send(test.pollEdge, stalled)
		v.advance(test.handshakeLength)
		opening.IsOpening, opening.Route, opening.Flags, opening.ElapsedMs = true, 1, player.AcceptsPush, 0
		opening.Measurement.BitrateKbps = loweredKbps
		if test.isCeilingReported {
			opening.HeldLimitKbps = loweredKbps
		}
		if kbps := v.send(test.socketEdge, opening); loweredKbps == 2000 || kbps > loweredKbps {
			t.Errorf("%s: a stall took the ceiling from 2000 to %d kbit/s, and the socket to %d", name, loweredKbps, kbps)
		}
	}
}

func TestValuesOfAPlayerThatDownloadsNothingAreNotForwarded(t *testing.T) {
	for name, test := range map[string]struct {
		modify      func(p *polling.Poll, index uint32)
		isForwarded bool
	}{
		"changing estimate": {func(p *polling.Poll, index uint32) { p.Measurement.Flags, p.EstimateKbps = 0, 9000+index }, true},
		"repeated estimate": {func(p *polling.Poll, _ uint32) { p.Measurement.Flags, p.EstimateKbps = 0, 9000 }, false},
		"declared pause":    {func(p *polling.Poll, _ uint32) { p.Measurement.IsPaused = true }, false},
	} {
		v := newRegionFixture(roletest.NewDeployment()).join(player.Standard)
		// The last two polls go to an edge that has seen none.
		for index := range uint32(12) {
			v.advance(2 * clock.Second)
			p := v.buildPoll()
			p.Measurement.Path = topology.NoPop
			test.modify(&p, index)
			edgeIndex := int(index / 10)
			v.send(edgeIndex, p)
			v.edges[edgeIndex].forwarder.Tick(v.now + clock.Second/2)
			isForwarded := len(roletest.Take[*message.EventBatch](v.outboxes[edgeIndex])) > 0
			if expected := test.isForwarded && index != 10; index >= 7 && isForwarded != expected {
				t.Errorf("%s: poll %d was forwarded: %t, expected %t", name, index, isForwarded, expected)
			}
		}
	}
}

func TestFrozenJoinerStaysWithinItsDeviceClass(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.DeviceClasses[0].MaxKbps = 1100
	f := newRegionFixture(deployment)
	raiseBlockers["freeze"](f)
	if kbps := f.join(player.Module).state.Ceiling.Kbps; kbps != 1100 {
		t.Errorf("the joiner got %d kbit/s, expected the 1100 of its device class", kbps)
	}
}

func TestStartingEdgeDatesGrantsOnceItHasItsPeersClocks(t *testing.T) {
	f := newFixture(1)
	f.grantTokens(roletest.AlphaPop, 1)
	if f.edge.CanDateGrants(f.now) || !f.edge.CanDateGrants(f.now+clockProofTimeout) {
		t.Errorf("an edge without a peer's message must wait, for at most %d ms", clockProofTimeout)
	}
	f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{Clock: 7, ObservedClocks: []uint32{8}})
	if !f.edge.CanDateGrants(f.now) {
		t.Error("the edge still waits after the messages of a pop-agent and a peer")
	}
}

func TestPollsThatGoToAPeerAreNoOutageOfThePlayer(t *testing.T) {
	v := newRegionFixture(newGatedDeployment()).join(player.Standard)
	v.play(0, 5)
	v.play(1, 1)
	kbps := v.play(0, 1)
	v.play(1, 4)
	if gatedKbps := v.edges[0].extensions.get(1).gate.kbps; gatedKbps != kbps {
		t.Errorf("the first edge has taken the gate from %d to %d kbit/s while the player polled the second", kbps, gatedKbps)
	}
}

func TestModuleKeepsAHeldCeilingWhileItReconnectsToRandomEdges(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
	random := rand.New(rand.NewPCG(1, 1))
	for route := uint32(1); route < 100; route++ {
		v.route = 0
		v.play(random.IntN(2), 1)
		v.route = route
		opening := v.buildPoll()
		opening.IsOpening = true
		if kbps := v.send(random.IntN(2), opening); kbps != 2000 {
			t.Fatalf("socket %d got %d kbit/s, expected 2000", route, kbps)
		}
		v.play(random.IntN(2), random.IntN(2))
	}
}

func TestCutThatWasPushedToAClosedSocketLimitsNoLaterGrantOfAPeer(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, func(*regionFixture) {})
	v.route = 1
	heldKbps := v.play(0, 5)
	issuer := v.edges[0]
	_, s := issuer.sessions.locate(v.state.GetKey())
	for deadline := v.now + 5*clock.Second; issuer.extensions.find(s).push.grant.Kbps == heldKbps; v.advance(100) {
		if v.now > deadline {
			t.Fatal("the edge pushed no cut to a silent socket")
		}
	}
	raiseBlockers["freeze"](v.regionFixture)
	v.route = 0
	v.send(1, v.buildPoll())
	v.route = 2
	opening := v.buildPoll()
	opening.IsOpening = true
	if kbps := v.send(0, opening); kbps != heldKbps {
		t.Errorf("the next socket got %d kbit/s, expected %d", kbps, heldKbps)
	}
}

func TestLossOfTheLedgerCutsNoSessionOnAPremiumPop(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.setOverride(t, &message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-1"}})
	if kbps := startHeldViewer(t, f, player.Module, raiseBlockers["no ledger"]).play(0, 10); kbps != 2000 {
		t.Errorf("the ceiling is %d kbit/s, expected 2000", kbps)
	}
}

func TestEdgeWithoutCreditCutsNoRecentGrantForAdoptions(t *testing.T) {
	checkSecondGrantOfAdoptions(t, -4*clock.Second, clock.Minute, 2000)
	checkSecondGrantOfAdoptions(t, 5*clock.Second, clock.Minute, 3000)
	checkSecondGrantOfAdoptions(t, 5*clock.Second, 5*clock.Second, 3000)
}

func checkSecondGrantOfAdoptions(t *testing.T, ceilingLifetime, reducedLifetime clock.Millis, expectedKbps uint32) {
	f := newFixture(1)
	f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{Clock: 7})
	f.advance(clock.Second)
	reports := make([]player.Report, 2000)
	for index := range reports {
		report := &reports[index]
		*report = f.buildPlayingReport(uint64(index))
		report.Held = player.Grant{Kbps: 3000, CeilingUntil: f.now + ceilingLifetime, ReducedUntil: f.now + reducedLifetime, IdleUntil: f.now + clock.Hour, Clock: 7}
		first := f.exchange(*report)
		report.HeldIssuedAt, report.ElapsedMs = first.IssuedAt, 500
		if first.Ceiling.Kbps != 0 {
			report.Held = first.Ceiling
		}
	}
	f.advance(clock.Second / 2)
	ladder := f.edge.GetTopology().Channels[0].Ladder
	for _, report := range reports {
		heldKbps := ladder[report.Held.RungAt(ladder, f.now)]
		if kbps := f.exchange(report).Ceiling.Kbps; heldKbps != expectedKbps || kbps != 0 && kbps != expectedKbps {
			t.Fatalf("the first grant permits %d kbit/s and the second %d, expected no cut from %d", heldKbps, kbps, expectedKbps)
		}
	}
}

func TestFailoverLowersAHeldCeilingByOneRung(t *testing.T) {
	for _, name := range []string{"no telemetry", "no ledger"} {
		for _, kind := range []player.Kind{player.Module, player.Standard} {
			v := startHeldViewer(t, newRegionFixture(newGatedDeployment()), kind, raiseBlockers[name])
			v.play(0, 5)
			source := v.state.Path
			v.failingPops = []topology.PopID{source}
			ladder := v.edges[0].GetTopology().Channels[0].Ladder
			expectedKbps := ladder[ladder.FindRung(2000)-1]
			if kbps := v.play(0, 10); kbps != expectedKbps || v.state.Path == source {
				t.Errorf("%s, kind %d: %d kbit/s on PoP %d after the failure of PoP %d, expected %d", name, kind, kbps, v.state.Path, source, expectedKbps)
			}
		}
	}
}

func TestDrainWithoutTelemetryWaitsForTokensThatCostAtMostOneRung(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["no telemetry"])
	drainedPop := v.state.Path
	v.arrivalKbps = 730
	v.setOverride(t, &message.Override{Kind: settings.KindDrain, Pops: []string{v.edges[0].GetTopology().Pops[drainedPop].Name}})
	if kbps := v.play(0, 10); kbps != 2000 {
		t.Errorf("the ceiling is %d kbit/s with tokens for 730, expected 2000", kbps)
	}
	v.arrivalKbps = 1100
	if kbps := v.play(0, 10); kbps != 1100 || v.state.Path == drainedPop {
		t.Errorf("the ceiling is %d kbit/s on PoP %d with tokens for 1100, expected 1100 on another PoP than %d", kbps, v.state.Path, drainedPop)
	}
}

func TestFailoverWithLittleHeadroomLowersAHeldCeilingByOneRung(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["no telemetry"])
	v.failingPops = append(v.failingPops, v.state.Path)
	for _, tokenKbps := range []int64{730, 1100} {
		v.arrivalKbps = tokenKbps
		v.advance(2 * clock.Second)
		p := v.buildPoll()
		p.Measurement.ErrorCount = 2
		kbps := v.send(0, p)
		if hasMoved := v.state.Path != v.failingPops[0]; kbps < 1100 || hasMoved != (tokenKbps == 1100) {
			t.Errorf("tokens for %d kbit/s give a ceiling of %d, and hasMoved=%t; expected a move only at 1100", tokenKbps, kbps, hasMoved)
		}
	}
}

func TestFailoverToAPremiumGateIsPaidOnlyWhileTheCostMayRise(t *testing.T) {
	const premiumPop = 2
	blockers := maps.Clone(raiseBlockers)
	blockers["nothing"] = func(*regionFixture) {}
	for name, block := range blockers {
		v := startHeldViewer(t, newRegionFixture(newGatedDeployment()), player.Standard, block)
		v.play(0, 4)
		pathways := v.edges[0].ListPathways(v.now, &v.state, v.state.Path, true)
		if list := pathways.List(); list[len(list)-1] != premiumPop {
			t.Errorf("%s: the pathways are %v, expected the premium PoP last", name, list)
		}
		v.advance(2 * clock.Second)
		p := v.buildPoll()
		p.Pathway = premiumPop
		v.send(0, p)
		if isPaid := v.state.PricedPath == premiumPop; isPaid != (name == "nothing") {
			t.Errorf("with %s as the blocker of raises, isPaid=%t", name, isPaid)
		}
	}
}

func TestRepeatedLossesOfRepliesLowerAHeldCeilingByOneRung(t *testing.T) {
	for name, block := range raiseBlockers {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, block)
		for round := range 10 {
			v.advance(8 * clock.Second)
			if kbps := v.play(round%2, 6); kbps != 1100 {
				t.Errorf("%s: the ceiling is %d kbit/s after %d gaps of 10 s, expected 1100", name, kbps, round+1)
				break
			}
		}
	}
}
