package edge

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestDASHPlayerKeepsAFallbackWithoutHeadroom(t *testing.T) {
	for mayBeDASH, expected := range map[bool][]topology.PopID{false: {roletest.AlphaPop}, true: {roletest.AlphaPop, roletest.BravoPop}} {
		f := newFixture(1)
		f.changeSettings(t, func(d *config.Deployment) { d.Providers[1].Gate = config.GateSelfRun })
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.Kind = player.Standard
		state.Path = roletest.AlphaPop
		polls := []polling.Poll{{State: state, Pathway: state.Path, MayBeDASH: mayBeDASH, Measurement: polling.Measurement{Path: topology.NoPop}}}
		f.edge.HandlePolls(f.now, polls)
		if actual := polls[0].Pathways.List(); !slices.Equal(actual, expected) {
			t.Errorf("with MayBeDASH %t, pathways are %v, expected %v", mayBeDASH, actual, expected)
		}
	}
}
