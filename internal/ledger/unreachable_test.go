package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
)

// TestUnreachableEdgeCannotOutspendItsBoundOnASilentPop sends all viewers of an unreachable edge to the silent PoP.
func TestUnreachableEdgeCannotOutspendItsBoundOnASilentPop(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.checkBoundsAtEachStep()
	w.runUntil(40)
	w.pops[roletest.AlphaPop].isSilent = true
	w.isCut[w.edges[0].name] = true
	w.runUntil(50)
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.edgeIndex != 0 {
			return w.followTarget(v)
		}
		_, rung := w.demandTopRung(v)
		return roletest.AlphaPop, rung
	}
	w.runUntil(300)
	w.requireWithinCap()
}

func TestDeadEdgeIsRefundedWhileAnUnusedPopIsSilent(t *testing.T) {
	for name, recovery := range map[string]func(w *world){
		"until the end": func(*world) {},
		"until a counter reset": func(w *world) {
			w.pops[roletest.PremiumPop].isSilent = false
			w.pops[roletest.PremiumPop].epoch = 1
		},
		"across a new leader": func(w *world) { w.stopLedger(w.findLeader()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := defaultOptions
			options.ledgerCount = 3
			w := newWorld(t, options)
			w.runUntil(200)
			w.pops[roletest.PremiumPop].isSilent = true
			w.edges[0].limiter = nil
			w.runUntil(450)
			recovery(w)
			w.runUntil(600)
			requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
		})
	}
}
