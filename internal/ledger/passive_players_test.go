package ledger_test

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// newEmptyPassiveWorld has no viewers. Its joiners are passive, get the first PoP, and never report.
func newEmptyPassiveWorld(t *testing.T, arePopsSilent bool) *world {
	options := newUngatedOptions(player.Passive, 100, 8000)
	options.window = 4 * time.Minute
	options.arePopsSilent = arePopsSilent
	w := newWorld(t, options)
	w.viewers = nil
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.afterStep = func() {
		for _, v := range w.viewers {
			v.reachesNoEdge = v.path != topology.NoPop
		}
	}
	w.runUntil(10)
	return w
}

func (w *world) restartEdgesInTurn() {
	for _, e := range w.edges {
		w.runUntil((w.now - origin).Seconds() + 5)
		w.startEdge(e)
	}
}

// findLowestCountedShare runs from fromSecond to the end of the 240 s of window 0, and returns the lowest ratio of the counted spend to the bill.
func (w *world) findLowestCountedShare(fromSecond int) float64 {
	lowest := math.Inf(1)
	for second := fromSecond; second < 240; second++ {
		w.runUntil(float64(second))
		lowest = min(lowest, float64(w.getStatus(0).Spent)/w.sumBills(0, second-3))
	}
	return lowest
}

func TestPassivePlayersStayChargedOnAStuckCounterAfterTheModulesHaveLeft(t *testing.T) {
	t.Parallel()
	w := newEmptyPassiveWorld(t, false)
	w.addViewers(20)
	w.runUntil(30)
	w.afterStep, w.kinds = nil, []player.Kind{player.Module}
	w.propose = func(v *viewer) (topology.PopID, int) { return roletest.AlphaPop, len(v.getChannel(w).Ladder) - 1 }
	w.addViewers(80)
	w.runUntil(100)
	w.freezeCounter(roletest.AlphaPop)
	w.runUntil(160)
	w.viewers = w.viewers[:20]
	w.runUntil(715)
	requireWithin(t, "counted spend / bill", float64(w.getStatus(2).Spent)/w.sumBills(480, 712), 1, 2)
}

func TestLogsOfTheSessionsOfRestartedEdgesCountOnce(t *testing.T) {
	t.Parallel()
	w := newEmptyPassiveWorld(t, true)
	w.addViewers(60)
	w.runUntil(40)
	w.restartEdgesInTurn()
	w.runUntil(200)
	before := w.getStatus(0).Spent
	w.sendLogLine(roletest.AlphaPop, 1, w.bills[0])
	w.runUntil(205)
	requireWithin(t, "counted spend / that before the logs", float64(w.getStatus(0).Spent)/float64(before), 1, 1.1)
}

func TestPassivePlayersStayChargedWithoutARisingCounter(t *testing.T) {
	for name, test := range map[string]struct {
		viewerCount, fromSecond int
		maxShare                float64
		injectFault             func(*world)
	}{
		"updated in batches": {100, 30, 1.2, func(w *world) { w.batchCounters(60, 0) }},
		"stuck after restarts of the edges": {100, 75, 1.5, func(w *world) {
			w.runUntil(40)
			w.restartEdgesInTurn()
			w.runUntil(70)
			freezeMeter(w)
		}},
		"stuck under few players": {6, 45, 2, func(w *world) {
			w.runUntil(40)
			freezeMeter(w)
		}},
		"stuck under few players, and then reset": {6, 200, 1.3, func(w *world) {
			w.runUntil(40)
			freezeMeter(w)
			w.runUntil(100)
			w.restartLeader()
			w.runUntil(200)
			pop := &w.pops[roletest.AlphaPop]
			pop.epoch, pop.byteCount, pop.distortCounter = 1, 0, nil
		}},
		"silent on a retired PoP": {60, 101, 2, func(w *world) {
			silenceMeter(w)
			w.runUntil(40)
			w.restartEdgesInTurn()
			w.changeSettings(func(d *config.Deployment) { d.Pops[roletest.AlphaPop].Retired = true })
			w.runUntil(100)
			leader := w.findLeader().core
			require.NoError(w.t, leader.GetState().Restore(leader.GetState().Snapshot()))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newEmptyPassiveWorld(t, false)
			w.addViewers(test.viewerCount)
			test.injectFault(w)
			requireWithin(t, "counted spend / bill", w.findLowestCountedShare(test.fromSecond), 1, test.maxShare)
		})
	}
}
