package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestModuleAtTheLowestRungMovesToACostlierPopWithoutTheLedgerOnlyIfItsOwnFails(t *testing.T) {
	for name, test := range map[string]struct {
		failingPops []topology.PopID
		expectedPop topology.PopID
	}{
		"no failure":         {nil, roletest.AlphaPop},
		"own PoP fails":      {[]topology.PopID{roletest.AlphaPop}, roletest.BravoPop},
		"only premium works": {[]topology.PopID{roletest.AlphaPop, roletest.BravoPop}, roletest.AlphaPop},
	} {
		deployment := roletest.NewDeployment()
		deployment.Providers[1].PricePerGB *= 1.1
		f := newRegionFixture(deployment)
		lowestKbps := f.edges[0].GetTopology().LowestKbps
		f.lease.Weights = []uint32{lease.TotalWeight, 0, 0}
		f.setCeiling(lowestKbps, false)
		f.advance(clock.Second)
		v := f.join(player.Module)
		v.play(0, 5)
		f.isLedgerDown = true
		v.play(0, 5)
		f.lease.Weights, f.failingPops = []uint32{0, lease.TotalWeight, 0}, test.failingPops
		f.setCeiling(lowestKbps, false)
		if kbps := v.play(0, 10); v.state.Path != test.expectedPop || kbps != lowestKbps {
			t.Errorf("%s: the module is on PoP %d at %d kbit/s, expected %d and %d", name, v.state.Path, kbps, test.expectedPop, lowestKbps)
		}
	}
}
