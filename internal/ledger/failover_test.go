package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// newFallbackWorld has a cap of 200 viewers at 3,000 kbit/s on AlphaPop, on which all join. Its fallback is BravoPop.
func newFallbackWorld(t *testing.T, edit func(*config.Deployment)) *world {
	options := newUngatedOptions(player.Standard, 200, 3000)
	options.window = 5 * time.Minute
	options.edit = func(d *config.Deployment) {
		d.Regions[0].ExpectedViewers = 200
		edit(d)
	}
	w := newWorld(t, options)
	w.propose = func(v *viewer) (topology.PopID, int) {
		path, rung := w.followTarget(v)
		if v.path == topology.NoPop {
			path = roletest.AlphaPop
		}
		return path, rung
	}
	return w
}

// failOverToBravo moves each player without a directive.
func (w *world) failOverToBravo() {
	w.removeWaitingJoiners()
	for _, v := range w.viewers {
		v.path = roletest.BravoPop
	}
}

func TestFailoverToACostlierUngatedPopStaysWithinTheCap(t *testing.T) {
	for _, gate := range []config.Gate{"", config.GateSelfRun} {
		for _, isWorstCase := range []bool{false, true} {
			for _, surgeCount := range []int{0, 1400} {
				t.Run(fmt.Sprintf("gate=%s,isWorstCase=%t,surgeCount=%d", gate, isWorstCase, surgeCount), func(t *testing.T) {
					t.Parallel()
					w := newFallbackWorld(t, func(d *config.Deployment) {
						d.Providers[0].Gate, d.Providers[1].PricePerGB, d.Budget.ReservesWorstCase = gate, 0.005, isWorstCase
					})
					w.runUntil(40)
					if !isWorstCase {
						requireWithin(t, "admitted viewers", float64(w.countPlaying()), 200, 200)
					}
					w.addViewers(surgeCount)
					w.runUntil(100)
					w.failOverToBravo()
					w.runUntil(600)
					w.requireWithinCap()
					if !isWorstCase {
						requireWithin(t, "bill / cap on the fallback", w.computeSpendRatio(1), 0.8, 1)
					}
				})
			}
		}
	}
}

func TestCapIsPendingWhileGatedManifestsExceedItOnAFallback(t *testing.T) {
	t.Parallel()
	w := newFallbackWorld(t, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun })
	w.runUntil(30)
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	for _, seconds := range []float64{200, 400} {
		w.runUntil(seconds)
		if status := w.getLedgerStatus(); !status.IsCapPending {
			t.Fatalf("at %v s, the status is %v, expected IsCapPending", seconds, status)
		}
	}
	w.runUntil(600)
	requireWithin(t, "bill / cap behind the gate", w.computeSpendRatio(1), 0.8, 1)
	w.viewers = slices.Delete(w.viewers, 0, 120)
	w.runUntil(1500)
	if status := w.getLedgerStatus(); status.IsCapPending {
		t.Fatalf("after the departures, the status is %v, expected no IsCapPending", status)
	}
}

func TestFailoverAfterACapCutStaysWithinTheCap(t *testing.T) {
	t.Parallel()
	w := newFallbackWorld(t, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun })
	w.runUntil(30)
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	w.runUntil(150)
	w.failOverToBravo()
	w.runUntil(300)
	require.ExpectedFailure(t, "cap_cut_below_gated_manifests", `spend ratio is 1\.[0-5]`, checkRange("spend ratio", w.computeSpendRatio(0), 0, 1))
}
