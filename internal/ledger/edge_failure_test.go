package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// countAdmitted offers far more joiners than the cap pays for, and returns the audience 20 s later.
func (w *world) countAdmitted() float64 {
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.addViewers(8 * len(w.viewers))
	w.runUntil((w.now - origin).Seconds() + 20)
	return float64(w.countPlaying())
}

func TestJoinersGetTheMoneyOfDeadEdges(t *testing.T) {
	// The cap pays for 500 floors. An edge's margin for arrivals is not returned.
	for name, test := range map[string]struct {
		minCount float64
		runFault func(w *world)
	}{
		"one edge": {450, func(w *world) { w.edges[0].limiter = nil }},
		"one edge and the ledger's leader": {450, func(w *world) {
			w.edges[0].limiter = nil
			w.runUntil(34)
			w.stopLedger(w.findLeader())
		}},
		"all edges for a minute": {350, func(w *world) {
			w.killEdges()
			w.runUntil(90)
			w.healFaults()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newFieldOptions(time.Hour, 5*peakFloorKbps)
			options.viewerCount = 100
			options.ledgerCount = 3
			w := newWorld(t, options)
			w.runUntil(30)
			test.runFault(w)
			w.runUntil(400)
			requireWithin(t, "viewers", w.countAdmitted(), test.minCount, 500)
		})
	}
}

// The edge is cut off and not dead. It loses its audience to its peer, and both are then offered joiners and the sessions.
func TestCutOffEdgeDoesNotReuseTheMoneyOfAdoptedSessions(t *testing.T) {
	for _, kinds := range [][]player.Kind{{player.Module}, allKinds} {
		options := newFieldOptions(4*time.Minute, 3300)
		options.viewerCount = 100
		options.kinds = kinds
		w := newWorld(t, options)
		w.checkBoundsAtEachStep()
		w.runUntil(30)
		w.isCut[w.edges[0].name] = true
		for _, v := range w.viewers {
			v.edgeIndex = 1
		}
		w.runUntil(40)
		for _, v := range w.viewers[:30] {
			v.edgeIndex = 0
		}
		w.propose = w.demandTopRung
		w.sizeFactor = peakRatio
		w.addViewers(300)
		w.runUntil(480)
		w.requireWithinCap()
		requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.85, 1)
	}
}

func TestHazard29TwoTabsWithOneGrantAreChargedTwice(t *testing.T) {
	options := newFieldOptions(2*time.Minute, 3300)
	options.viewerCount = 100
	options.kinds = []player.Kind{player.Standard}
	w := newWorld(t, options)
	w.propose = w.demandTopRung
	w.sizeFactor = peakRatio
	w.runUntil(30)
	w.addSecondTabs()
	w.runUntil(35)
	w.checkBoundsAtEachStep()
	w.runUntil(240)
	w.requireWithinCap()
}

func TestRestoreKeepsTheFloorsOfARestartedEdgesPausedPlayers(t *testing.T) {
	options := newFieldOptions(10*time.Minute, 4*peakFloorKbps)
	options.viewerCount = 30
	options.kinds = []player.Kind{player.Standard}
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.restoreLedgerDuringPause()
	w.runUntil(600)
	w.countAdmitted()
	w.killEdges()
	w.setPausedShare(0)
	w.sizeFactor = peakRatio
	w.runUntil(1200)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.7, 1)
}

func TestRestoreKeepsTheFloorsOfPausedPlayersBesideALaterAudience(t *testing.T) {
	options := newFieldOptions(10*time.Minute, 4*peakFloorKbps)
	options.viewerCount = 30
	options.kinds = []player.Kind{player.Standard}
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	restored := w.ledgers[0]
	oldDisk := restored.disk.CopyAfterPowerLoss(0)
	w.runUntil(30)
	w.setPausedShare(1)
	w.addViewers(60)
	w.runUntil(90)
	w.stopLedger(restored)
	restored.disk = oldDisk
	w.startLedger(restored)
	w.runUntil(100)
	w.killEdges()
	w.healFaults()
	w.runUntil(260)
	require.NoError(t, w.proposeResume(restored.core))
	w.runUntil(600)
	w.countAdmitted()
	w.killEdges()
	w.setPausedShare(0)
	w.sizeFactor = peakRatio
	w.runUntil(1200)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.6, 1)
}

func TestRestoreAfterAGracefulStopOfAllEdgesAdmitsJoiners(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Module, 50, 3000))
	w.runUntil(20)
	w.restoreLedgerDuringPause()
	w.runUntil(250)
	requireWithin(t, "viewers on a cap for 410 floors", w.countAdmitted(), 150, 410)
}

// restoreLedgerDuringPause pauses all players, rolls the ledger back, restarts the edges, and resumes the ledger at 200 s.
func (w *world) restoreLedgerDuringPause() {
	restored := w.ledgers[0]
	oldDisk := restored.disk.CopyAfterPowerLoss(0)
	w.runUntil(30)
	w.setPausedShare(1)
	w.stopLedger(restored)
	restored.disk = oldDisk
	w.startLedger(restored)
	w.runUntil(40)
	w.killEdges()
	w.healFaults()
	w.runUntil(200)
	require.NoError(w.t, w.proposeResume(restored.core))
}
