package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestEmptyDisksReserveAtMostTwiceThePrepaidSeats(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 400, 3000)
	options.edit = func(d *config.Deployment) { d.Budget.MediaURLLifetime = 10 * time.Minute }
	w := newWorld(t, options)
	w.viewers = nil
	e := w.edges[0]
	restartEdge := func(at float64, losesDisk bool) {
		w.runUntil(at - 5)
		e.limiter.ReleaseReserves(w.now)
		w.runUntil(at)
		if losesDisk {
			e.disk = disk.New()
		}
		w.startEdge(e)
	}
	w.runUntil(10)
	before := w.getStatus(30).LowestCap
	for index := range 6 {
		restartEdge(float64(20+15*index), true)
	}
	w.runUntil(300)
	seatRate := w.model.ComputePrepaidRate(e.name)
	addedCost := w.getStatus(30).LowestCap - before
	requireWithin(t, "added reservations / prepaid seats", float64(addedCost)/float64(seatRate.CostOver(clock.Minute+w.model.BucketDepth)), 0.65, 1.35)

	// The edge gets new seats once the media URLs of the unknown processes have expired.
	restartEdge(900, false)
	requireWithin(t, "prepaid allowance / prepaid seats", float64(e.limiter.GetStatus().FloorLimit)/float64(seatRate), 0.99, 1)
}

func TestIdlePopReleasesTheFloorsOfADeadEdge(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.killEdges()
	w.viewers = nil
	w.runUntil(840)
	status := w.getStatus(20)
	require.ExpectedFailure(t, "dead_edge_idle_pop", checkRange("floors / cap", float64(status.LowestCap)/float64(status.Cap), 0, 0.2))
}

func TestCounterThatRunsDownReleasesTheFloorsOfADeadEdge(t *testing.T) {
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

func TestStuckCounterKeepsTheFloorsOfADeadEdge(t *testing.T) {
	for _, stuckSeconds := range []float64{130, 140, 600} {
		for _, playerCount := range []int{60, 400} {
			t.Run(fmt.Sprint(playerCount, " players from ", stuckSeconds, " s"), func(t *testing.T) {
				t.Parallel()
				w := newFullWorld(t)
				w.killEdges()
				w.viewers = w.viewers[:playerCount]
				w.runUntil(stuckSeconds)
				w.freezeCounter(roletest.AlphaPop)
				w.runUntil(960)
				requireWithin(t, "floors / bill", float64(w.getStatus(20).LowestCap)/w.bills[7], 1, math.Inf(1))
			})
		}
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
