package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFrozenCeilingSurvivesAnEdgeThatMissedItsPeersStart(t *testing.T) {
	playAtBothEdges := func(isAnnounced bool, elapsed clock.Millis) error {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
		missing, env := v.edges[0], v.edges[1].env
		env.Incarnation += 10
		started := New(env, nil)
		started.SetFrozen(true)
		started.Receive(v.now, missing.env.Self, &message.EdgeHealth{Clock: uint32(missing.clocks.Own)})
		if isAnnounced {
			missing.Receive(v.now, env.Self, &message.EdgeHealth{Clock: uint32(started.clocks.Own)})
		}
		v.edges[1] = started
		for _, edgeIndex := range []int{1, 0} {
			v.now += elapsed
			if kbps := v.send(edgeIndex, v.buildPoll()); kbps < 1100 {
				return fmt.Errorf("the ceiling at edge %d is %d kbit/s, expected at most one rung below 2000", edgeIndex, kbps)
			}
		}
		return nil
	}
	require.NoError(t, playAtBothEdges(true, 0))
	require.NoError(t, playAtBothEdges(false, 1))
	require.ExpectedFailure(t, "missed-start-lowers-ceilings", `at edge 0 is 365 kbit/s`, playAtBothEdges(false, 0))
}

// rebootEdges replaces all edges by processes that know no earlier clock. Their own is behind by the length of the outage.
func (f *regionFixture) rebootEdges() {
	f.restartFrozenEdges(clock.Hour)
	f.advance(2 * clock.Second)
}

func TestModuleKeepsTheStepThatItHasReachedAcrossAReboot(t *testing.T) {
	for _, hasCredit := range []bool{true, false} {
		for outageLength, expectedKbps := range map[clock.Millis]uint32{0: 2000, 30_000: 1100, 140_000: 365} {
			v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
			v.isSaleStopped = !hasCredit
			v.rebootEdges()
			p := v.buildPoll()
			p.ElapsedMs += uint32(outageLength)
			firstKbps := v.send(0, p)
			if isPaid := !v.state.Ceiling.IsUnpaid; !hasCredit && expectedKbps != 365 && isPaid {
				t.Errorf("after %d ms, a grant that no credit has renewed counts as paid", outageLength)
			}
			v.isSaleStopped = false
			if kbps := v.play(0, 10); firstKbps != expectedKbps || kbps != expectedKbps {
				t.Errorf("hasCredit %t: %d and then %d kbit/s after %d ms, expected %d", hasCredit, firstKbps, kbps, outageLength, expectedKbps)
			}
		}
	}
}

func TestGateKeepsTheStepThatItHasReachedAcrossAReboot(t *testing.T) {
	for _, kind := range []player.Kind{player.Standard, player.Passive} {
		for expectedKbps, held := range map[uint32]player.Grant{
			2000: {Kbps: 2000, CeilingUntil: 9000, ReducedUntil: 100_000}, 1100: {Kbps: 2000, ReducedUntil: 100_000}, 365: {Kbps: 2000},
		} {
			v := startHeldViewer(t, newRegionFixture(newGatedDeployment()), kind, raiseBlockers["freeze"])
			gate := &testGate{regionFixture: v.regionFixture, pop: v.state.Path, state: v.state, held: held}
			v.rebootEdges()
			state := &gate.state
			if kind == player.Standard {
				state = &v.state
				for range 10 {
					v.play(0, 1)
					if pushes := v.edges[0].TakeGatePushes(); len(pushes) != 0 {
						t.Fatalf("the edge pushed %+v before the gate had dated its grant", pushes)
					}
				}
			}
			gate.renew()
			if kind == player.Standard {
				v.play(0, 3)
			}
			if grant := state.Ceiling; grant.Kbps != expectedKbps || grant.IsUnpaid {
				t.Errorf("kind %d: the grant is %+v, expected a paid one of %d kbit/s", kind, grant, expectedKbps)
			}
		}
	}
}

func TestGateWithoutStepsGetsANewFloorAcrossAReboot(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(newGatedDeployment()), player.Passive, raiseBlockers["freeze"])
	gate := v.openOtherGate()
	v.rebootEdges()
	if !gate.renew().HasDirective || gate.state.Ceiling.Kbps != 365 {
		t.Errorf("the grant after a failover is %+v, expected a new one of 365 kbit/s", gate.state.Ceiling)
	}
}
