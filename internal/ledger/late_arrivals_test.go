package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// computeSpendRatioAfterPause pauses 100 gated players under a cap for 500 floors, and offers joiners at edge 0, which is cut off for 5 s if
// isCut is set and then killed if isKilled is set. otherJoinerCount viewers then join at edge 1. Later joiners fill the cap, and the paused
// players resume within their idle time.
func computeSpendRatioAfterPause(t *testing.T, isCut, isKilled bool, otherJoinerCount int) float64 {
	options := newUngatedOptions(player.Standard, 100, 5*peakFloorKbps)
	options.window, options.edit = 2*time.Minute, addEncodingAndGates
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(60)
	w.setPausedShare(1)
	w.runUntil(90)
	w.isCut[w.edges[0].name] = isCut
	w.addViewersAtEdge(100, 0)
	w.runUntil(95)
	w.removeWaitingJoiners()
	if isKilled {
		w.edges[0].limiter = nil
	}
	w.healFaults()
	w.addViewersAtEdge(otherJoinerCount, 1)
	w.runUntil(205)
	w.addViewers(600)
	w.runUntil(230)
	w.removeWaitingJoiners()
	w.killEdges()
	w.setPausedShare(0)
	w.sizeFactor = peakRatio
	w.runUntil(360)
	return w.computeSpendRatio(2)
}

func TestJoinersOfACutOffEdgeReleaseNoFloorsOfPausedPlayers(t *testing.T) {
	t.Parallel()
	requireWithin(t, "spend ratio without a partition", computeSpendRatioAfterPause(t, false, false, 0), 0.9, 1)
	requireWithin(t, "spend ratio after a partition", computeSpendRatioAfterPause(t, true, false, 0), 0.9, 1)
	requireWithin(t, "spend ratio after a kill", computeSpendRatioAfterPause(t, true, true, 0), 0.9, 1)
	requireWithin(t, "spend ratio after a partition with other joiners", computeSpendRatioAfterPause(t, true, false, 60), 0.9, 1)
}
