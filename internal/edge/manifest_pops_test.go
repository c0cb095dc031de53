package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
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
// announced is the cost of the earlier EdgeStatus.ExposedKbps, as a multiple of the earlier floor.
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
	exposedRate := v.edges[0].GetTopology().Pops[v.state.Path].Price.RateAt(v.edges[0].statistics.lastExposedKbps[0])
	(&fixture{now: v.now, edge: v.edges[0]}).changeSettings(t, func(d *config.Deployment) {
		*d = *newGatedDeployment()
		edit(d)
	})
	sendPolls(pollCount)
	return float64(v.edges[0].limiter.GetStatus().FloorRate) / float64(before), float64(exposedRate) / float64(before)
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
		if factor, _ := computeFloorRise(t, false, pollCount, removeGate); factor < 10 {
			t.Errorf("%d polls after a listed PoP lost its gate, the floor has risen by a factor of %.1f, expected at least 10", pollCount, factor)
		}
	}
}

func TestAppendedPopWithoutAGateRaisesTheFloorOfAnMPDAsItsStatusSaid(t *testing.T) {
	if factor, announced := computeFloorRise(t, true, 10, appendUngatedPop); factor < 10 || factor != announced {
		t.Errorf("the floor has risen by a factor of %.1f, and the status announced %.1f", factor, announced)
	}
}

func TestStatusAnnouncesTheManifestOfEachPlayerBehindAGate(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard, player.Passive} {
		v := newRegionFixture(newGatedDeployment()).join(kind)
		v.advance(3 * clock.Second)
		s := &v.edges[0].statistics
		if kbps := s.lastExposedKbps[0] + s.lastGatedKbps[0]; (kbps > 0) != (kind != player.Module) {
			t.Errorf("the status announces %d kbit/s for a player of kind %v", kbps, kind)
		}
	}
}
