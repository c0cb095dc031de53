package ledger_test

import (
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

func TestPassivePlayersOfADeadPopAreCountedOnce(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Passive, 100, 8000)
	options.window = 2 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(60)
	for _, v := range w.viewers {
		v.reachesNoEdge = true
		v.path = roletest.BravoPop
	}
	w.runUntil(355)
	status := w.getStatus(2)
	require.ExpectedFailure(t, "dead_pop_counted_twice", checkRange("estimated spend / bill", float64(status.Estimated)/w.bills[2], 0, 0.2))
}
