package ledger_test

import (
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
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

// An account of a8c4d8d has no manifest_rate, so all its floors wait for the URL lifetime.
func TestUpgradeReturnsTheFloorsOfTheOldEdgesModules(t *testing.T) {
	t.Parallel()
	countAdmittedLater := func(isUpgrade bool) float64 {
		w := newWorld(t, newUngatedOptions(player.Module, 50, 3000))
		w.runUntil(30)
		w.killEdges()
		w.runUntil(35)
		var snapshot message.LedgerSnapshot
		require.NoError(t, proto.Unmarshal(w.ledgers[0].core.GetState().Snapshot(), &snapshot))
		for _, account := range snapshot.Accounts {
			if isUpgrade {
				account.ManifestRate = nil
			}
		}
		require.NoError(t, w.ledgers[0].core.GetState().Restore(message.Encode(&snapshot)))
		w.healFaults()
		w.setPausedShare(1)
		w.runUntil(900)
		return w.countAdmitted() - 50
	}
	ratio := countAdmittedLater(true) / countAdmittedLater(false)
	require.ExpectedFailure(t, "upgrade_reserves_old_floors", checkRange("joiners / those after a restart of all edges", ratio, 0.95, 2))
}
