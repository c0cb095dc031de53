package edge

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestSessionMovesOnlyWithinItsManifest(t *testing.T) {
	for _, mode := range []config.Mode{config.ModeActive, config.ModeShadow} {
		for _, flags := range []player.ReportFlags{0, player.Resuming} {
			deployment := roletest.NewDeployment()
			deployment.Steering.Mode = mode
			v := newRegionFixture(deployment).join(player.Module)
			first := v.state.Path
			for range 10 {
				v.advance(2 * clock.Second)
				p := v.buildPoll()
				p.ManifestPops.Add(first)
				p.Flags = flags
				p.Measurement = polling.Measurement{Path: first, ErrorCount: 4, HasState: true}
				if v.send(0, p); v.state.Path != first && v.state.Path != topology.NoPop {
					t.Fatalf("in mode %s with flags %b the path is %d, expected %d", mode, flags, v.state.Path, first)
				}
			}
		}
	}
}

func TestFrozenModuleThatResumesAfterErrorsGetsAnotherPop(t *testing.T) {
	v := newRegionFixture(roletest.NewDeployment()).join(player.Module)
	v.play(0, 2)
	v.edges[0].SetFrozen(true)
	v.advance(2 * clock.Second)
	polls := []polling.Poll{v.buildPoll()}
	polls[0].Flags = player.Resuming
	polls[0].Measurement.ErrorCount = 1
	v.edges[0].HandlePolls(v.now, polls)
	if p := &polls[0]; !p.IsUndirected || !p.IsAdmitted || p.State.Path == v.state.Path {
		t.Errorf("the reply %+v has path %d, expected an undirected admission to another", p.Reply, p.State.Path)
	}
}

// computeFloorRise returns the factor by which a standard player's floor rises after edit.
// Its manifest lists the earlier PoPs, and pollCount is the number of its polls after the change.
// announced is the rise that follows from the earlier EdgeStatus.Floors, as a multiple of the earlier floor.
func computeFloorRise(t *testing.T, mayBeDASH bool, pollCount int, edit func(*config.Deployment)) (factor, announced float64) {
	deployment := newGatedDeployment()
	v := newRegionFixture(deployment).join(player.Standard)
	sendPolls := func(count int) {
		for range count {
			v.advance(2 * clock.Second)
			p := v.buildPoll()
			p.MayBeDASH = mayBeDASH
			for id := range deployment.Pops {
				p.ManifestPops.Add(topology.PopID(id))
			}
			v.send(0, p)
		}
	}
	sendPolls(3)
	before := v.edges[0].limiter.GetStatus().FloorRate
	counts, previous := v.edges[0].statistics.lastFloors, spending.NewCostModel(v.edges[0].GetTopology())
	(&fixture{now: v.now, edge: v.edges[0]}).changeSettings(t, func(d *config.Deployment) {
		*d = *newGatedDeployment()
		edit(d)
	})
	sendPolls(pollCount)
	addedRate := previous.SumFloorRise(spending.NewCostModel(v.edges[0].GetTopology()), counts.Classes)
	return float64(v.edges[0].limiter.GetStatus().FloorRate) / float64(before), float64(addedRate) / float64(before)
}

func appendUngatedPop(d *config.Deployment) {
	d.Providers = append(d.Providers, config.Provider{Name: "delta", Tier: config.TierStandard, PricePerGB: d.Providers[0].PricePerGB})
	d.Pops = append(d.Pops, config.Pop{Name: "delta-1", Provider: "delta", Region: "north"})
	agent := &d.Nodes[len(d.Nodes)-1]
	agent.Pops = append(agent.Pops, "delta-1")
}

func TestAppendedPopWithoutAGateRaisesNoFloorOfAPlaylistThatLacksIt(t *testing.T) {
	for _, pollCount := range []int{0, 10} {
		if factor, announced := computeFloorRise(t, false, pollCount, appendUngatedPop); factor != 1 || announced != 0 {
			t.Errorf("after %d polls, the floor has risen by a factor of %.1f, and the status announced %.1f, expected 1 and 0", pollCount, factor, announced)
		}
		removeGate := func(d *config.Deployment) { d.Providers[1].Gate = "" }
		if factor, announced := computeFloorRise(t, false, pollCount, removeGate); factor < 10 || math.Abs(factor-1-announced) > 1e-9 {
			t.Errorf("%d polls after a listed PoP lost its gate, the floor has risen by a factor of %.1f, expected at least 10 and the announced %.1f",
				pollCount, factor, 1+announced)
		}
	}
}

func TestAppendedPopWithoutAGateRaisesTheFloorOfAnMPDAsItsStatusSaid(t *testing.T) {
	if factor, announced := computeFloorRise(t, true, 10, appendUngatedPop); factor < 10 || math.Abs(factor-1-announced) > 1e-9 {
		t.Errorf("the floor has risen by a factor of %.1f, and the status announced %.1f", factor, 1+announced)
	}
}

func TestStatusAnnouncesTheManifestOfEachPlayerBehindAGate(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard, player.Passive} {
		v := newRegionFixture(newGatedDeployment()).join(kind)
		v.advance(3 * clock.Second)
		before, ungated := spending.NewCostModel(v.edges[0].GetTopology()), newGatedDeployment()
		for index := range ungated.Providers {
			ungated.Providers[index].Gate = ""
		}
		if rate := before.SumFloorRise(spending.NewCostModel(topology.New(ungated)), v.edges[0].statistics.lastFloors.Classes); (rate > 0) != (kind != player.Module) {
			t.Errorf("the status announces a rise of %d for a player of kind %v", rate, kind)
		}
	}
}
