package ledger_test

import (
	"fmt"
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
	require.ExpectedFailure(t, "lowered_cap_delay", checkRange("committed / cap", float64(status.Committed)/float64(status.Cap), 0, 1))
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
	require.ExpectedFailure(t, "killed_edge_reservation", checkRange("viewers on a cap for 500 floors", w.countAdmitted(), 475, 500))
}

func TestLedgerOutageAtTheEndOfAWindowKeepsTheBitrate(t *testing.T) {
	w := newWorld(t, newFieldOptions(5*time.Minute, 3300))
	w.runUntil(275)
	w.isCut[w.ledgers[0].name] = true
	w.runUntil(300)
	lowestKbps, _ := w.findKbpsRange(275, 300)
	require.ExpectedFailure(t, "late_ledger_outage_bitrate", checkRange("lowest bitrate / earlier mean", lowestKbps/w.computeMeanKbps(200, 270), 0.85, 2))
}

func TestSessionsThatOutlastTheHorizonFitAScheduledCap(t *testing.T) {
	options := newUngatedOptions(player.Module, 50, 5000)
	options.edit = func(d *config.Deployment) {
		// The entry comes within 7 days of the allowances only after the audience has joined.
		d.Budget.Schedule = []config.ScheduledCap{{From: (origin + 7*24*clock.Hour + 6*clock.Minute).Time(), CapDollars: d.Budget.CapDollars / 50}}
	}
	w := newWorld(t, options)
	w.runUntil(480)
	status := w.getStatus(8 * 24 * 60)
	require.ExpectedFailure(t, "endless_session_in_scheduled_cap", checkRange("floors / scheduled cap", float64(status.LowestCap)/float64(status.Cap), 0, 1))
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

// runRestoreWithPausedManifests returns the spend ratio of the window in which players without a gate resume after a restore.
// Each edge restarts on the result of selectDisk, where old is a copy from before the audience.
func runRestoreWithPausedManifests(t *testing.T, selectDisk func(current, old *disk.Disk) *disk.Disk) (spendRatio float64) {
	options := newUngatedOptions(player.Standard, 50, 5000)
	options.window = 10 * time.Minute
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
	w := newWorld(t, options)
	oldDisks := []*disk.Disk{w.edges[0].disk.Copy(), w.edges[1].disk.Copy()}
	w.afterStep = func() {
		if w.now == origin+39*clock.Second {
			for index, e := range w.edges {
				e.disk = selectDisk(e.disk, oldDisks[index])
			}
		}
	}
	w.restoreLedgerDuringPause()
	w.runUntil(610)
	w.countAdmitted()
	w.setPausedShare(0)
	w.runUntil(1200)
	return w.computeSpendRatio(1)
}

func TestRestoreKeepsTheManifestFloorsOfARestartedEdge(t *testing.T) {
	requireWithin(t, "spend ratio", runRestoreWithPausedManifests(t, func(current, _ *disk.Disk) *disk.Disk { return current }), 0.5, 1)
	requireWithin(t, "spend ratio with empty disks", runRestoreWithPausedManifests(t, func(_, _ *disk.Disk) *disk.Disk { return disk.New() }), 0.5, 1)
}

func TestRestoreKeepsTheManifestFloorsIfAllEdgesHaveOldDisks(t *testing.T) {
	spendRatio := runRestoreWithPausedManifests(t, func(_, old *disk.Disk) *disk.Disk { return old })
	require.ExpectedFailure(t, "paused_manifests_after_restore", checkRange("spend ratio", spendRatio, 0, 1))
}
