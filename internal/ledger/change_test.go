package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
)

func TestRaisedCapTakesEffectAtOnce(t *testing.T) {
	options := defaultOptions
	options.capKbps = 2000
	w := newWorld(t, options)
	w.runUntil(150)
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars *= 1.5 })
	w.runUntil(300)
	requireWithin(t, "bitrate 15 s after the raise", w.computeMeanKbps(165, 175), 3500, 4200)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), minSpendRatio, 1)
}

func TestCapAboveLowestFigureTakesEffect(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	lowest := w.getStatus(0).LowestCap
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars = 1.03 * lowest.Dollars() })
	w.runUntil(100.5)
	if status := w.getStatus(0); !status.IsPending() {
		t.Errorf("status is %+v while the shard holds its old slice, expected a pending cap", status)
	}
	w.runUntil(106)
	if status := w.getStatus(0); status.IsPending() {
		t.Errorf("status is %+v after 6 s, expected an effective cap", status)
	}
	w.runUntil(600)
	w.requireWithinCap()
}

func TestCapBelowLowestFigureStaysPending(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(200)
	lowest := w.getStatus(0).LowestCap
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	w.runUntil(290)
	if status := w.getStatus(0); !status.IsPending() || status.LowestCap <= status.Cap {
		t.Errorf("status is %+v, expected a pending cap below the lowest figure", status)
	}
	w.runUntil(600)
	requireWithin(t, "bill / lowest figure", w.bills[0]/float64(lowest), 0, 1)
	require.ExpectedFailure(t, "lowest_cap_includes_sold_credit", `lowest figure is 0\.`, checkRange("bill / lowest figure", w.bills[0]/float64(lowest), 0.9, 1))
	requireWithin(t, "spend ratio of the next window", w.computeSpendRatio(1), minSpendRatio, 1)
}

func TestScheduledCapHoldsWithoutTheLedger(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(200)
	w.changeSettings(func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: (origin + 5*clock.Minute).Time(), CapDollars: d.Budget.CapDollars / 4}
	})
	w.runUntil(205)
	if status := w.getStatus(1); status.IsPending() {
		t.Fatalf("status is %+v, expected an effective cap", status)
	}
	w.isCut[w.ledgers[0].name] = true
	w.runUntil(1200)
	w.requireWithinCap()
	requireWithin(t, "bitrate before the change", w.computeMeanKbps(220, 280), 3000, 3500)
}

func TestPriceRiseIsALiabilityUntilEdgesKnowIt(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	w.isCut[w.edges[0].name] = true
	w.isCut[w.edges[1].name] = true
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 })
	w.runUntil(105)
	status := w.getStatus(0)
	w.stopLedger(w.ledgers[0])
	w.runUntil(300)
	requireWithin(t, "bill / committed", w.bills[0]/float64(status.Committed), 0.5, 1)
}

func TestPriceRiseIsPendingWhileTheCommitmentsExceedTheCap(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB *= 3 })
	w.runUntil(102)
	if status := w.getLedgerStatus(); !status.IsCapPending {
		t.Errorf("status is %v after the rise, expected IsCapPending; the cap is %d", status, w.getStatus(0).Cap)
	}
	w.runUntil(320)
	if status := w.getLedgerStatus(); status.IsCapPending {
		t.Errorf("status is %v in the next window, expected no IsCapPending", status)
	}
}

func TestPriceRiseLowersTheTargetBitrate(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 })
	w.runUntil(300)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), minSpendRatio, 1)
	requireWithin(t, "level", w.targetKbps, 2000, 2500)
}

func TestSpendMatchesTheInvoice(t *testing.T) {
	options := defaultOptions
	options.ledgerCount = 3
	w := newWorld(t, options)
	w.runUntil(295)
	w.stopLedger(w.findLeader())
	w.runUntil(300)
	alphaBytes := w.pops[0].byteCount
	w.runUntil(330)
	for _, l := range w.ledgers {
		if l.core == nil {
			continue
		}
		windows := l.core.ListSpend()
		spend := windows[slices.IndexFunc(windows, func(spend *message.WindowSpend) bool { return spend.Window == 0 })]
		micros := float64(spend.ProviderMicros[0] + spend.ProviderMicros[1])
		if spend.ProviderBytes[0] != alphaBytes || micros < w.bills[0] || micros > w.bills[0]+2 {
			t.Errorf("%s has %d bytes of alpha and %.0f micro-dollars, expected %d and %.1f",
				l.name, spend.ProviderBytes[0], micros, alphaBytes, w.bills[0])
		}
	}
}

func TestReplicasAndSnapshotsAgree(t *testing.T) {
	options := defaultOptions
	options.ledgerCount = 3
	w := newWorld(t, options)
	w.runUntil(40)
	w.startEdge(w.edges[0])
	w.runUntil(45.3)
	var snapshots [][]byte
	for _, l := range w.ledgers {
		w.stopLedger(l)
		replayed := ledger.NewState()
		restored := ledger.NewState()
		require.NoError(w.t, audit.NewLog(l.disk, "data", uint32(ledger.Group)).Replay(audit.Beginning, audit.End, replayed))
		require.NoError(w.t, restored.Restore(replayed.Snapshot()))
		snapshots = append(snapshots, replayed.Snapshot(), restored.Snapshot())
	}
	for index, snapshot := range snapshots {
		if len(snapshot) == 0 || !bytes.Equal(snapshot, snapshots[0]) {
			t.Errorf("snapshot %d has %d bytes and differs from the first, which has %d", index, len(snapshot), len(snapshots[0]))
		}
	}
}
