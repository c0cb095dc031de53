package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// runLedgerLossAfterDip stops the ledger after the standard PoPs' sessions have asked for the lowest rung for dipSeconds. It returns
// the lowest ceiling on the premium PoP a minute later. The cap pays for about 1.8 times everyone's top rung.
func runLedgerLossAfterDip(t *testing.T, dipSeconds float64) (lowestKbps float64) {
	options := newFieldOptions(10*time.Minute, 2.5*topKbps)
	options.kinds = []player.Kind{player.Module}
	w := newWorld(t, options)
	isDemandLow := false
	w.propose = func(v *viewer) (topology.PopID, int) {
		path, rung := w.demandTopRung(v)
		switch {
		case v.id%10 == 0:
			path = roletest.PremiumPop
		case isDemandLow:
			rung = 0
		}
		if v.path != topology.NoPop && !w.edges[v.edgeIndex].limiter.IsConfirmed(w.now) {
			rung = min(rung, v.held.RungAfterReply(v.getChannel(w).Ladder, w.now))
		}
		return path, rung
	}
	w.runUntil(60 - dipSeconds)
	isDemandLow = true
	w.runUntil(60)
	isDemandLow = false
	w.stopLedger(w.ledgers[0])
	w.runUntil(120)
	w.requireWithinCap()
	lowestKbps = topKbps
	for _, v := range w.viewers {
		if v.id%10 == 0 {
			lowestKbps = min(lowestKbps, float64(v.ceiling.Kbps))
		}
	}
	return lowestKbps
}

func TestLedgerLossAfterADipInDemandCostsAtMostOneRung(t *testing.T) {
	t.Parallel()
	const secondRungKbps = 3000
	requireWithin(t, "lowest premium ceiling without a dip", runLedgerLossAfterDip(t, 0), topKbps, topKbps)
	requireWithin(t, "lowest premium ceiling", runLedgerLossAfterDip(t, 10), secondRungKbps, topKbps)
}
