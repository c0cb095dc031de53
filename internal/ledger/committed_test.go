package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestCommittedSpendStaysWithinTheCapAfterAllEdgesRestart(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.killEdges()
	w.runUntil(155)
	w.healFaults()
	var highestRatio float64
	for seconds := 156.0; seconds < 240; seconds++ {
		w.runUntil(seconds)
		status := w.getStatus(1)
		highestRatio = max(highestRatio, float64(status.Committed)/float64(status.Cap))
	}
	w.runUntil(360)
	w.requireWithinCap()
	require.ExpectedFailure(t, "committed_counts_floors_twice", checkRange("committed / cap", highestRatio, 0, 1.001))
}
