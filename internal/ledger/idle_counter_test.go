package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// newPremiumWorld has 400 modules, of which premiumCount play premiumRung on PremiumPop, all at edge 0. It has run for 150 s.
// They return to a standard PoP once they report to edge 1.
func newPremiumWorld(t *testing.T, premiumCount, premiumRung int, capKbps float64) *world {
	options := newUngatedOptions(player.Module, 400, capKbps)
	options.window = 4 * time.Minute
	w := newWorld(t, options)
	for _, v := range w.viewers[:premiumCount] {
		v.edgeIndex = 0
	}
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.id <= uint64(premiumCount) && v.edgeIndex == 0 {
			return roletest.PremiumPop, premiumRung
		}
		_, rung := w.followTarget(v)
		return topology.PopID(v.id % 2), rung
	}
	w.runUntil(150)
	return w
}

func TestIdlePremiumPopKeepsLittleOfADeadEdgesCredit(t *testing.T) {
	for _, premiumCount := range []int{1, 20} {
		t.Run(fmt.Sprint("premiumCount=", premiumCount), func(t *testing.T) {
			t.Parallel()
			w := newPremiumWorld(t, premiumCount, 1, 2400)
			w.edges[0].limiter = nil
			w.runUntil(230)
			requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.06)
			w.runUntil(240)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.85, 1)
		})
	}
}

// The edge renews the ceilings of the PoP's sessions from its pool, and no reading or report shows their bytes.
func TestStuckPremiumCounterKeepsTheCreditOfACutOffEdge(t *testing.T) {
	for _, premiumCount := range []int{10, 40} {
		for _, stuckSeconds := range []float64{150, 160, 170} {
			t.Run(fmt.Sprintf("premiumCount=%d/stuckSeconds=%v", premiumCount, stuckSeconds), func(t *testing.T) {
				t.Parallel()
				w := newPremiumWorld(t, premiumCount, 3, 12_000)
				w.isCut[w.edges[0].name], w.sizeFactor = true, peakRatio
				w.runUntil(stuckSeconds)
				w.freezeCounter(roletest.PremiumPop)
				w.runUntil(185)
				w.restartLeader()
				w.runUntil(230)
				requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.3)
				w.runUntil(240)
				w.requireWithinCap()
			})
		}
	}
}
