package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

func TestFloorsOfADeadEdgeExpireOnAnIdlePop(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.killEdges()
	w.viewers = nil
	w.runUntil(840)
	status := w.getStatus(20)
	requireWithin(t, "floors / cap", float64(status.LowestCap)/float64(status.Cap), 0, 0.2)
}

func TestFloorsOfADeadEdgeExpireAsItsPlayersLeave(t *testing.T) {
	for _, fromSeconds := range []float64{130, 450} {
		t.Run(fmt.Sprint("from ", fromSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			w := newFullWorld(t)
			w.killEdges()
			for seconds := fromSeconds; len(w.viewers) > 0; seconds++ {
				w.runUntil(seconds)
				w.viewers = w.viewers[min(4, len(w.viewers)):]
			}
			w.runUntil(1080)
			requireWithin(t, "floors / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.2)
		})
	}
}

// newPassiveWorld has 100 passive players on the first PoP, which have stopped reporting.
func newPassiveWorld(t *testing.T) *world {
	options := newUngatedOptions(player.Passive, 100, 8000)
	options.window = 2 * time.Minute
	options.ledgerCount = 3
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(60)
	for _, v := range w.viewers {
		v.reachesNoEdge = true
	}
	return w
}

func TestPassivePlayersOfADeadPopAreCountedOnce(t *testing.T) {
	for name, addFault := range map[string]func(*world){
		"with a constant counter": func(*world) {},
		"without readings":        func(w *world) { w.pops[roletest.AlphaPop].isSilent = true },
		"that returns with a new counter": func(w *world) {
			w.runUntil(340)
			w.pops[roletest.AlphaPop].epoch++
			w.pops[roletest.AlphaPop].byteCount = 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPassiveWorld(t)
			floorCost := w.getStatus(20).LowestCap
			for _, v := range w.viewers {
				v.path = roletest.BravoPop
			}
			addFault(w)
			w.runUntil(355)
			status := w.getStatus(2)
			requireWithin(t, "estimated spend / bill", float64(status.Estimated)/w.bills[2], 0, 0.2)
			requireWithin(t, "counted spend / bill", float64(status.Spent)/w.sumBills(240, 352), 1, 1.25)
			requireWithin(t, "floors / floors before the failover", float64(w.getStatus(20).LowestCap)/float64(floorCost), 0.95, 1.05)
		})
	}
}

func TestSurplusOfAFallbackSurvivesAChangeOfLeader(t *testing.T) {
	t.Parallel()
	w := newPassiveWorld(t)
	for _, v := range w.viewers {
		v.path = roletest.BravoPop
	}
	w.runUntil(345)
	w.restartLeader()
	w.runUntil(355)
	// The edges' whole liabilities stand in for the charges of the seconds without a leader.
	requireWithin(t, "counted spend / bill", float64(w.getStatus(2).Spent)/w.sumBills(240, 352), 1, 1.6)
}

func TestPassivePlayersThatStayOnAStuckCounterStayCharged(t *testing.T) {
	for _, movedCount := range []int{0, 50} {
		t.Run(fmt.Sprint(movedCount, " fail over"), func(t *testing.T) {
			t.Parallel()
			w := newPassiveWorld(t)
			w.freezeCounter(roletest.AlphaPop)
			for _, v := range w.viewers[:movedCount] {
				v.path = roletest.BravoPop
			}
			w.runUntil(355)
			requireWithin(t, "counted spend / bill", float64(w.getStatus(2).Spent)/w.sumBills(240, 352), 1, 1.25)
		})
	}
}
