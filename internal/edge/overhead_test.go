package edge

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestEdgePaysForTheManifestsOfAModuleWithoutAGate(t *testing.T) {
	ladder := roletest.NewDeployment().LadderKbps
	for name, c := range map[string]struct {
		deployment   *config.Deployment
		kind         player.Kind
		reportedKbps uint32
		expectedKbps int
	}{
		"without a gate":     {roletest.NewDeployment(), player.Module, 200, 300},
		"above the ladder":   {roletest.NewDeployment(), player.Module, math.MaxUint32, ladder[len(ladder)-1]},
		"behind a gate":      {newGatedDeployment(), player.Module, 200, 0},
		"without the module": {roletest.NewDeployment(), player.Standard, 200, 0},
	} {
		v := newRegionFixture(c.deployment).join(c.kind)
		chargeCount := 0
		for range 60 {
			v.advance(2 * clock.Second)
			polls := []polling.Poll{v.buildPoll()}
			p := &polls[0]
			p.OverheadKbps = c.reportedKbps
			v.edges[0].HandlePolls(v.now, polls)
			v.state, v.source = p.State, polling.FromReload
			if int(p.PaidOverheadKbps) != c.expectedKbps || c.expectedKbps > 0 && p.PaidOverheadUntil < v.now+2*p.TTL {
				t.Fatalf("%s: %d kbit/s are paid for %d ms, expected %d for two intervals", name, p.PaidOverheadKbps, p.PaidOverheadUntil-v.now, c.expectedKbps)
			}
			if p.HasNewOverhead {
				chargeCount++
			}
		}
		if chargeCount > 4 {
			t.Errorf("%s: %d charges in 120 s, expected at most 4", name, chargeCount)
		}
	}
}
