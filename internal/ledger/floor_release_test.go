package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func (w *world) removeWaitingJoiners() {
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.path == topology.NoPop })
}

func TestSlowMeterOfAnyPopKeepsTheFloorsOfSilentPlayers(t *testing.T) {
	for _, pop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
		t.Run(fmt.Sprint("PoP ", pop), func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 620)
			options.window = 21 * time.Minute
			w := newWorld(t, options)
			w.propose = func(*viewer) (topology.PopID, int) { return pop, 0 }
			w.pops[pop].readingInterval = 7 * clock.Minute
			w.runUntil(850)
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
			w.addViewers(100)
			w.runUntil(2520)
			w.requireWithinCap()
		})
	}
}

func TestPausedPlayersDoNotContradictAConstantCounter(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.removeWaitingJoiners()
	w.viewers = w.viewers[:3]
	for _, v := range w.viewers {
		v.pollsWhilePaused, v.reportsPause = true, true
	}
	w.runUntil(600)
	var status message.NodeStatus
	w.findLeader().core.FillStatus(w.now, &status)
	if pops := slices.Concat(status.Ledger.DoubtfulMeterPops, status.Ledger.UnmeteredPops); len(pops) > 0 {
		t.Errorf("DoubtfulMeterPops is %v and UnmeteredPops is %v, expected none", status.Ledger.DoubtfulMeterPops, status.Ledger.UnmeteredPops)
	}
	requireWithin(t, "floors / cap", w.computeFloorShare(), 0, 0.2)
}
