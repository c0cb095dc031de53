package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

// expectUnspentReserve marks that spendRatio misses targetRatio, which a budget without reserves for unused credit reaches.
func expectUnspentReserve(t *testing.T, spendRatio, targetRatio float64) {
	t.Helper()
	require.ExpectedFailure(t, "reserves_leave_money_unspent", `spend ratio is 0\.9`, checkRange("spend ratio", spendRatio, targetRatio, 1))
}

func TestPacingSpendsTheCapEvenly(t *testing.T) {
	for window, minRatio := range map[time.Duration]float64{5 * time.Minute: 0.94, 10 * time.Minute: 0.94, time.Hour: minHourlySpendRatio} {
		t.Run(window.String(), func(t *testing.T) {
			t.Parallel()
			options := defaultOptions
			options.window = window
			w := newWorld(t, options)
			length := int(window.Seconds())
			w.runUntil(float64(2*length + 20))
			requireWithin(t, "spend ratio", w.computeSpendRatio(1), minRatio, 1)
			expectUnspentReserve(t, w.computeSpendRatio(1), max(0.98, 1-10/window.Seconds()))
			lowest, highest := w.findKbpsRange(length-20, 2*length+20)
			requireWithin(t, "highest / lowest bitrate", highest/lowest, 1, 1.06)
			t.Logf("spend ratio %.4f, bitrate %.0f to %.0f kbit/s", w.computeSpendRatio(1), lowest, highest)
		})
	}
}

func TestSmallAudiencesSpendMostOfTheCap(t *testing.T) {
	for _, viewerCount := range []int{1, 2, 5, 30} {
		t.Run(fmt.Sprint(viewerCount), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, worldOptions{viewerCount: viewerCount, window: 10 * time.Minute, capKbps: 3500})
			w.runUntil(5)
			if count := w.countPlaying(); count != viewerCount {
				t.Errorf("%d of %d viewers play after 5 s", count, viewerCount)
			}
			w.runUntil(1200)
			w.requireWithinCap()
			requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
			t.Logf("spend ratio %.4f", w.computeSpendRatio(1))
		})
	}
}

func TestLedgerPacesTheSpendWithoutBids(t *testing.T) {
	options := defaultOptions
	options.capKbps = 2500
	w := newWorld(t, options)
	w.omitsBids = true
	w.propose = w.demandTopRung
	w.runUntil(300)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.95, 1)
	lowest, _ := w.findKbpsRange(10, 280)
	requireWithin(t, "lowest bitrate", lowest, 1700, 2500)
}

func TestLateMetersCostOnlyTheirDelay(t *testing.T) {
	options := defaultOptions
	options.window = 20 * time.Minute
	w := newWorld(t, options)
	w.meterDelay = 3 * clock.Minute
	w.runUntil(2400)
	w.requireWithinCap()
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.95, 1)
	expectUnspentReserve(t, w.computeSpendRatio(1), 0.97)
}

func TestHalfTheAudienceEscapesToPremiumAtOnce(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.path == roletest.BravoPop {
			return w.followTarget(v)
		}
		return roletest.PremiumPop, 1
	}
	w.runUntil(102)
	countRemaining := func() float64 {
		return float64(len(slices.DeleteFunc(slices.Clone(w.viewers), func(v *viewer) bool { return v.path != roletest.AlphaPop })))
	}
	require.ExpectedFailure(t, "premium_evacuation_waits_for_seats", `report interval is [1-9]`, checkRange("viewers that have not moved after one report interval", countRemaining(), 0, 0))
	w.runUntil(106)
	requireWithin(t, "viewers that have not moved after three report intervals", countRemaining(), 0, 0)
}

func TestTargetLeavesAReserve(t *testing.T) {
	options := defaultOptions
	options.edit = func(d *config.Deployment) { d.Budget.TargetDollars = 0.8 * d.Budget.CapDollars }
	w := newWorld(t, options)
	w.runUntil(150)
	status := w.getStatus(0)
	requireWithin(t, "forecast / target", float64(status.Forecast)/float64(status.Target), 0.99, 1.01)
	w.runUntil(300)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.795, 0.805)
}
