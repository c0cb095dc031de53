package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFirstGrantFallsByOneRungIfNoEdgeAnswers(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.setCeiling(4500, true)
	f.advance(15 * clock.Second)
	grant := f.join(player.Module).state.Ceiling
	ladder := f.edges[0].GetTopology().Channels[0].Ladder
	var violation error
	if rung := grant.RungAt(ladder, f.now+20*clock.Second); rung < ladder.FindRung(grant.Kbps)-1 {
		violation = fmt.Errorf("the ceiling fell from %d to %d kbit/s in 20 s", grant.Kbps, ladder[rung])
	}
	require.ExpectedFailure(t, "grant-without-a-reduced-step", violation)
}

func TestSessionThatNeverPlaysTakesNoHeadroom(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Standard)
	f.advance(5 * clock.Second)
	var violation error
	if usedCount := f.edges[0].tokens.pops[v.state.Path].usedCount; usedCount > 0 {
		violation = fmt.Errorf("a session without a player counts as %d arrival", usedCount)
	}
	require.ExpectedFailure(t, "unused-sessions", violation)
}

func TestSharedTokenIsPaidOnce(t *testing.T) {
	f := newRegionFixture(newGatedDeployment())
	first := f.join(player.Standard)
	first.play(0, 3)
	f.advance(2 * clock.Second)
	singleRate := f.audiences[0].PaidRate
	tabs := make([]testViewer, 2*polling.MaxTabCount)
	for index := range tabs {
		tabs[index] = *first
	}
	for range 30 {
		for index := range tabs {
			f.advance(50)
			tabs[index].send(0, tabs[index].buildPoll())
		}
	}
	rate := f.audiences[0].PaidRate
	if rate > polling.MaxTabCount*singleRate {
		t.Errorf("the tabs have been sold %d grants, expected at most %d", rate/singleRate, polling.MaxTabCount)
	}
	var violation error
	if rate > singleRate {
		violation = fmt.Errorf("one token has been sold %d grants", rate/singleRate)
	}
	require.ExpectedFailure(t, "shared-token", violation)
}

func TestFailoverWithLittleHeadroomLowersAHeldCeilingByOneRung(t *testing.T) {
	v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["no telemetry"])
	v.arrivalKbps = 730
	v.failingPops = append(v.failingPops, v.state.Path)
	v.advance(2 * clock.Second)
	p := v.buildPoll()
	p.Measurement.ErrorCount = 2
	var violation error
	if kbps := v.send(0, p); kbps < 1100 && v.state.Path != v.failingPops[0] {
		violation = fmt.Errorf("the ceiling fell from 2000 to %d kbit/s", kbps)
	}
	require.ExpectedFailure(t, "failover-without-headroom", violation)
}
