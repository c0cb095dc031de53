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
	"kiwara.example/steer/internal/runtime/clock"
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

// The next window's cap pays for about a quarter of the floors, and begins in an hour.
func TestLowCapOfTheNextWindowRefusesNoJoinerOfThisOne(t *testing.T) {
	options := newUngatedOptions(player.Module, 200, 5000)
	options.window = time.Hour
	options.edit = func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: (origin + clock.Hour).Time(), CapDollars: d.Budget.CapDollars / 50}
	}
	w := newWorld(t, options)
	w.runUntil(30)
	next := w.getStatus(1)
	requireWithin(t, "committed / cap of the next window", float64(next.Committed)/float64(next.Cap), 0.95, 1)
	requireWithin(t, "playing viewers", float64(w.countPlaying()), 50, 200)
	require.ExpectedFailure(t, "scheduled_cap_refuses_joiners", `playing viewers is [1-9]`, checkRange("playing viewers", float64(w.countPlaying()), 200, 200))
}

func TestLedgerOutageAtTheEndOfAWindowKeepsTheBitrate(t *testing.T) {
	w := newWorld(t, newFieldOptions(5*time.Minute, 3300))
	w.runUntil(275)
	w.isCut[w.ledgers[0].name] = true
	w.runUntil(300)
	lowestKbps, _ := w.findKbpsRange(275, 300)
	require.ExpectedFailure(t, "no_refunds_without_ledger", `earlier mean is 0\.`, checkRange("lowest bitrate / earlier mean", lowestKbps/w.computeMeanKbps(200, 270), 0.85, 2))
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
	require.ExpectedFailure(t, "unlisted_premium_pathway", `spend ratio is [12]\.`, checkRange("spend ratio", w.computeSpendRatio(1), 0, 1))
}

func TestRestoreKeepsTheManifestFloorsOfARestartedEdge(t *testing.T) {
	options := newUngatedOptions(player.Standard, 50, 5000)
	options.window = 10 * time.Minute
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
	checkManifestPromise(t, options, func(w *world) {
		w.restoreLedgerDuringPause()
		w.runUntil(610)
		w.countAdmitted()
		w.setPausedShare(0)
		w.runUntil(1200)
	}, func(w *world) { requireWithin(w.t, "spend ratio", w.computeSpendRatio(1), 0.5, 1) })
}

// The cap pays for the floors of both tabs for the whole window, and the edges follow the spend price.
func TestSecondTabsStayWithinAPacedCap(t *testing.T) {
	options := newFieldOptions(2*time.Minute, 1600)
	options.viewerCount, options.kinds = 100, []player.Kind{player.Standard}
	w := newWorld(t, options)
	w.sizeFactor = peakRatio
	w.runUntil(30)
	w.addSecondTabs()
	w.runUntil(120)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
}

// The same cap, of which the edges take all that they can before the tabs open.
func TestSecondTabsStayWithinATightCap(t *testing.T) {
	computeRatio := func(window time.Duration) float64 {
		options := newFieldOptions(window, 1600)
		options.viewerCount, options.kinds = 100, []player.Kind{player.Standard}
		w := newWorld(t, options)
		w.propose, w.sizeFactor = w.demandTopRung, peakRatio
		w.runUntil(window.Seconds() / 4)
		requireWithin(t, "playing viewers", float64(w.countPlaying()), 100, 100)
		w.addSecondTabs()
		w.runUntil(window.Seconds())
		return w.computeSpendRatio(0)
	}
	requireWithin(t, "spend ratio of 10 minutes", computeRatio(10*time.Minute), 0.9, 1)
	ratio := computeRatio(2 * time.Minute)
	requireWithin(t, "spend ratio of 2 minutes", ratio, 0.9, 1.05)
	require.ExpectedFailure(t, "second_tabs_are_stopped_late", `spend ratio is 1\.`, checkRange("spend ratio", ratio, 0, 1))
}

// Without the faults, the bitrate stays above 1,300 kbit/s. With the faults and a meter at each PoP, it stays above 1,400.
func TestBitrateRecoversFromEdgeFaultsWithAnUnmeteredPop(t *testing.T) {
	w := newWorld(t, newFieldOptions(3*time.Minute, 1600))
	w.pops[roletest.BravoPop].isSilent = true
	partitionEdge := func(fromSeconds, untilSeconds float64) {
		w.runUntil(fromSeconds)
		w.isCut[w.edges[1].name] = true
		w.runUntil(untilSeconds)
		clear(w.isCut)
	}
	partitionEdge(190, 197)
	w.runUntil(205)
	w.edges[0].limiter = nil
	w.runUntil(211)
	w.startEdge(w.edges[0])
	partitionEdge(220, 226)
	w.runUntil(360)
	w.requireWithinCap()
	requireWithin(t, "bitrate of the last 30 s", w.computeMeanKbps(330, 360), 1000, topKbps)
}
