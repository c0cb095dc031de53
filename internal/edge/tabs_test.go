package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// startLastViewer returns a playing viewer at an edge that has no seats, and gets none while the returned function has not been called.
func startLastViewer(kind player.Kind) (v *testViewer, addSeats func()) {
	f := newRegionFixture(newGatedDeployment())
	v = f.join(kind)
	slice := f.shard.Slice
	f.shard.Slice, f.isSaleStopped = spending.NoSpend, true
	v.play(0, int(spending.PoolLength/(2*clock.Second))+1)
	return v, func() { f.shard.Slice, f.isSaleStopped = slice, false }
}

// testGate renews a session's grant at the first edge, as a gate does for a player that downloads.
type testGate struct {
	*regionFixture
	pop   topology.PopID
	state playback.State
	held  player.Grant
}

func (g *testGate) renew() *polling.Poll {
	e := g.edges[0]
	if !e.ForkState(g.now, &g.state, g.pop) {
		e.UpdateState(&g.state)
	}
	polls := []polling.Poll{{State: g.state, Source: polling.FromGate, Pathway: g.pop, GateGrant: g.held, Measurement: polling.Measurement{Path: topology.NoPop}}}
	e.HandlePolls(g.now, polls)
	g.state = polls[0].State
	return &polls[0]
}

func (v *testViewer) openOtherGate() *testGate {
	return &testGate{regionFixture: v.regionFixture, pop: roletest.AlphaPop + roletest.BravoPop - v.state.Path, state: v.state}
}

func TestTabAtASecondGateWaitsForASeat(t *testing.T) {
	for _, remedy := range []string{"new seats", "departure of the first tab", "failover of the first tab"} {
		first, addSeats := startLastViewer(player.Standard)
		gate := first.openOtherGate()
		first.play(0, 15)
		gate.renew()
		first.play(0, 2)
		if !gate.renew().MustAwaitSeat() {
			t.Fatalf("tab %d plays without a seat", gate.state.Tab)
		}
		switch remedy {
		case "new seats":
			addSeats()
			first.play(0, 2)
			gate.renew()
			first.play(0, 2)
		case "departure of the first tab":
			first.advance(8 * clock.Second)
		default:
			first.advance(2 * clock.Second)
			p := first.buildPoll()
			p.Pathway = gate.pop
			first.send(0, p)
		}
		if gate.renew(); gate.state.Ceiling.Kbps == 0 || (gate.state.Tab != 0) != (remedy == "new seats") {
			t.Errorf("after the %s, the gate has tab %d with %d kbit/s", remedy, gate.state.Tab, gate.state.Ceiling.Kbps)
		}
	}
}

func TestPassivePlayerThatReturnsToItsGateIsNotStopped(t *testing.T) {
	v, _ := startLastViewer(player.Passive)
	first := &testGate{regionFixture: v.regionFixture, pop: v.state.Path, state: v.state}
	v.advance(10 * clock.Second)
	first.renew()
	v.state = first.state
	second := v.openOtherGate()
	for _, gate := range []*testGate{second, first, second} {
		v.advance(20 * clock.Second)
		gate.renew()
	}
	if second.state.Tab == 0 {
		t.Fatal("the return was not taken for a second tab")
	}
	for range 12 {
		if v.advance(4 * clock.Second); second.renew().MustAwaitSeat() {
			t.Fatal("the token's only player was stopped")
		}
	}
	if second.state.Tab != 0 {
		t.Errorf("the player is still tab %d", second.state.Tab)
	}
}

func TestLaterOfTwoPassiveTabsIsStopped(t *testing.T) {
	for phase := clock.Second; phase < polling.GateRenewalInterval; phase += 4 * clock.Second {
		v, _ := startLastViewer(player.Passive)
		first := &testGate{regionFixture: v.regionFixture, pop: v.state.Path, state: v.state}
		v.advance(10 * clock.Second)
		first.renew()
		v.state = first.state
		second := v.openOtherGate()
		v.advance(phase)
		second.renew()
		var isStopped [2]bool
		for range 3 {
			v.advance(polling.GateRenewalInterval - phase)
			isStopped[0] = first.renew().MustAwaitSeat()
			v.advance(phase)
			isStopped[1] = second.renew().MustAwaitSeat()
		}
		if isStopped != [2]bool{false, true} {
			t.Errorf("with a phase of %d ms, isStopped = %v, expected only the second tab", phase, isStopped)
		}
	}
}

func TestSecondModuleWaitsForASeat(t *testing.T) {
	for _, hasSockets := range []bool{false, true} {
		for extraPollCount := range 2 {
			first, addSeats := startLastViewer(player.Module)
			second := *first
			second.source = polling.FromToken
			second.advance(clock.Second)
			second.send(0, second.buildPoll())
			second.play(0, extraPollCount)
			if hasSockets {
				first.route, second.route = 1, 2
			}
			listWaiting := func(roundCount int) (isWaiting [2]bool) {
				for range roundCount {
					for index, tab := range []*testViewer{first, &second} {
						tab.advance(clock.Second)
						polls := []polling.Poll{tab.buildPoll()}
						tab.edges[0].HandlePolls(tab.now, polls)
						tab.state, isWaiting[index] = polls[0].State, polls[0].MustAwaitSeat()
					}
				}
				return isWaiting
			}
			withoutSeats := listWaiting(10)
			addSeats()
			if withSeats := listWaiting(3); withoutSeats != [2]bool{false, true} || withSeats != [2]bool{} {
				t.Errorf("hasSockets %t: the tabs wait %v without seats and %v with them, expected only the second without", hasSockets, withoutSeats, withSeats)
			}
		}
	}
}

func TestGateOfAPollingTabTakesNoFurtherSeat(t *testing.T) {
	first := newRegionFixture(newGatedDeployment()).join(player.Standard)
	first.play(0, 3)
	second, gate := *first, first.openOtherGate()
	for range 15 {
		for index, tab := range []*testViewer{first, &second} {
			tab.advance(clock.Second)
			p := tab.buildPoll()
			if index == 1 {
				p.Pathway = gate.pop
			}
			tab.send(0, p)
		}
	}
	forked := map[bool]*testViewer{true: first, false: &second}[first.state.Tab != 0]
	gate.pop = forked.state.Path
	if gate.renew(); gate.state.Tab != forked.state.Tab || gate.state.Tab == 0 {
		t.Errorf("the gate renews tab %d, and its player polls as tab %d", gate.state.Tab, forked.state.Tab)
	}
}
