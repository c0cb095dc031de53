package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// checkRange returns an error unless actual is in [lowest, highest].
func checkRange(name string, actual, lowest, highest float64) error {
	if actual >= lowest && actual <= highest {
		return nil
	}
	return fmt.Errorf("%s is %.3f, expected %v to %v", name, actual, lowest, highest)
}

func TestLoweredCapIsInForceWithinFourSeconds(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	lowest := w.getStatus(0).LowestCap
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars = 1.03 * lowest.Dollars() })
	w.runUntil(104)
	status := w.getStatus(0)
	requireWithin(t, "committed / cap", float64(status.Committed)/float64(status.Cap), 0, 1)
}

func TestKilledEdgesLeaveTheirMoneyToJoiners(t *testing.T) {
	options := newFieldOptions(time.Hour, 5*peakFloorKbps)
	options.viewerCount = 100
	w := newWorld(t, options)
	w.runUntil(30)
	w.killEdges()
	w.runUntil(90)
	w.healFaults()
	w.runUntil(400)
	requireWithin(t, "viewers on a cap for 500 floors", w.countAdmitted(), 475, 500)
}

func TestLedgerOutageAtTheEndOfAWindowKeepsTheBitrate(t *testing.T) {
	w := newWorld(t, newFieldOptions(5*time.Minute, 3300))
	w.runUntil(275)
	w.isCut[w.ledgers[0].name] = true
	w.runUntil(300)
	lowestKbps, _ := w.findKbpsRange(275, 300)
	require.ExpectedFailure(t, "late_ledger_outage_bitrate", checkRange("lowest bitrate / earlier mean", lowestKbps/w.computeMeanKbps(200, 270), 0.85, 2))
}

func TestCastWithoutAGateStaysWithinTheCap(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Module, 100, 1500))
	w.runUntil(50)
	for _, v := range w.viewers[:50] {
		v.kind = player.Standard
	}
	w.runUntil(120)
	require.ExpectedFailure(t, "cast_without_gate", checkRange("spend ratio", w.computeSpendRatio(1), 0, 1))
}

func TestUnlistedPremiumPathwayStaysWithinTheCap(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Standard, 100, 4000))
	w.runUntil(50)
	for _, v := range w.viewers {
		if v.path != topology.NoPop {
			v.path = roletest.PremiumPop
		}
	}
	w.runUntil(120)
	require.ExpectedFailure(t, "unlisted_premium_pathway", checkRange("spend ratio", w.computeSpendRatio(1), 0, 1))
}

func TestRestoreKeepsTheManifestFloorsOfARestartedEdge(t *testing.T) {
	options := newUngatedOptions(player.Standard, 50, 5000)
	options.window = 10 * time.Minute
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
	committedRatio, _ := checkManifestPromise(t, options, func(w *world) {
		w.restoreLedgerDuringPause()
		w.runUntil(610)
		w.countAdmitted()
		w.setPausedShare(0)
		w.runUntil(1200)
	}, func(w *world) { requireWithin(w.t, "spend ratio", w.computeSpendRatio(1), 0.5, 1) })
	require.ExpectedFailure(t, "status_overstates_commitment", checkRange("committed / cap during the pause", committedRatio, 0, 1.001))
}
