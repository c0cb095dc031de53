package ledger_test

import (
	"os"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// The snapshot is that of release 977fe45 in the world below, after 300 s of its window.
func TestUpgradeCarriesOverTheWindowsSpend(t *testing.T) {
	const storedSpendRatio = 43_842.0 / 90_000
	snapshot, err := os.ReadFile("testdata/version-1.snapshot")
	require.NoError(t, err)
	options := worldOptions{window: 10 * time.Minute, viewerCount: 200, capKbps: 3000, seed: 1, ledgerCount: 1}
	w := newWorld(t, options)
	w.viewers = nil
	w.runUntil(305)
	w.stopLedger(w.ledgers[0])
	w.startLedger(w.ledgers[0])
	require.NoError(t, w.ledgers[0].core.GetState().Restore(snapshot))
	for _, edge := range w.edges {
		w.startEdge(edge)
	}
	w.addViewers(options.viewerCount)
	w.runUntil(600)
	requireWithin(t, "spend ratio", storedSpendRatio+w.computeSpendRatio(0), 0.9, 1)
}
