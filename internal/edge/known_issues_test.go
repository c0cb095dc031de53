package edge

import (
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFirstGrantFallsByOneRungIfNoEdgeAnswers(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.setCeiling(4500, true)
	f.advance(15 * clock.Second)
	grant := f.join(player.Module).state.Ceiling
	ladder := f.edges[0].GetTopology().Channels[0].Ladder
	if rung := grant.RungAt(ladder, f.now+2*clock.Minute); rung < ladder.FindRung(grant.Kbps)-1 {
		t.Errorf("the ceiling fell from %d to %d kbit/s in 2 min, expected one rung", grant.Kbps, ladder[rung])
	}
}

func TestSessionThatNeverPlaysCountsAsOneArrival(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Standard)
	f.advance(5 * clock.Second)
	// The edge gets the same messages about a player whose log is late.
	if usedCount := f.edges[0].tokens.pops[v.state.Path].usedCount; usedCount != 1 {
		t.Errorf("a session without a player counts as %d arrivals, expected 1", usedCount)
	}
}

func TestEachPlayerOfASharedTokenIsPaidForUpToTheLimit(t *testing.T) {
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
	if rate := f.audiences[0].PaidRate; rate <= singleRate || rate > polling.MaxTabCount*singleRate {
		t.Errorf("the tabs have been sold %d grants, expected 2 to %d", rate/singleRate, polling.MaxTabCount)
	}
}

// The credit lasts only for ceilings, as under a tight cap, and then falls to what pays for 730 kbit/s.
func TestThrottleTakesAHeldCeilingWithoutAReducedStepToTheFundedRung(t *testing.T) {
	for _, name := range []string{"no telemetry", "freeze"} {
		f := newRegionFixture(roletest.NewDeployment())
		f.shard.Slice = spending.NoSpend
		// The first, ample credit expires.
		f.advance(3 * clock.Minute)
		fallAt := f.now + 40*clock.Second
		lowerRate := f.edges[0].GetTopology().Pops[roletest.AlphaPop].Price.RateAt(1100)
		advance := func(duration clock.Millis) {
			f.shard.Slice = spending.NewConstant(roletest.AmpleRate).SwitchAt(fallAt, spending.NewConstant(lowerRate)).EndAt(f.now + 11*clock.Second)
			f.advance(duration)
		}
		f.setCeiling(2000, false)
		advance(2 * clock.Second)
		v := f.join(player.Module)
		var ceilings []uint32
		for index := range 30 {
			if index == 10 {
				raiseBlockers[name](f)
			}
			advance(2 * clock.Second)
			ceilings = append(ceilings, v.send(0, v.buildPoll()))
		}
		if ceilings[10] != 2000 || ceilings[29] != 730 {
			t.Errorf("%s: the ceilings are %v, expected a fall from 2000 to 730 kbit/s", name, ceilings)
		}
	}
}
