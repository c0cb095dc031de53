package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

func TestPriceChangeAndItsRollbackLeaveTheAudienceUnchanged(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard} {
		for _, factor := range []float64{0.1, 10} {
			t.Run(fmt.Sprint(kind, "/", factor), func(t *testing.T) {
				t.Parallel()
				options := newUngatedOptions(kind, 60, 6000)
				options.window = time.Hour
				w := newWorld(t, options)
				w.runUntil(90)
				expected := w.computeFloorShare()
				for _, stepFactor := range []float64{factor, 1 / factor} {
					w.changeSettings(func(d *config.Deployment) {
						for index := range d.Providers {
							d.Providers[index].PricePerGB *= stepFactor
						}
					})
					w.runUntil((w.now - origin).Seconds() + 10)
				}
				w.runUntil(300)
				requireWithin(t, "reserve after the rollback / before", w.computeFloorShare()/expected, 0.95, 1.2)
			})
		}
	}
}

// BravoPop is the only PoP of a region without viewers.
func TestPriceRiseRaisesOnlyTheSilentFloorsOfItsRegion(t *testing.T) {
	for name, test := range map[string]struct {
		pop            int
		expectedFactor float64
	}{"own region": {int(roletest.AlphaPop), 2}, "other region": {int(roletest.BravoPop), 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 6000)
			options.window = time.Hour
			options.edit = moveBravoToOwnRegion
			w := newWorld(t, options)
			w.propose = proposeLowestRung
			w.runUntil(60)
			w.viewers = w.viewers[:10]
			w.runUntil(150)
			before := w.computeFloorShare()
			w.changeSettings(func(d *config.Deployment) { d.Providers[w.model.Topology.Pops[test.pop].Provider].PricePerGB *= 2 })
			w.runUntil(200)
			requireWithin(t, "reserve after the rise / before", w.computeFloorShare()/before, 0.99*test.expectedFactor, 1.05*test.expectedFactor)
		})
	}
}
