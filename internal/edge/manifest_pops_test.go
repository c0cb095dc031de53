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
