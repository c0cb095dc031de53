package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// checkReservedRatio runs up to untilSeconds after origin, and returns an error if the committed spend and the overhead exceed the cap.
func (w *world) checkReservedRatio(untilSeconds float64) error {
	var highestRatio float64
	for seconds := (w.now - origin).Seconds() + 1; seconds < untilSeconds; seconds++ {
		w.runUntil(seconds)
		status := w.getStatus(w.settings.Topology.Windows.WindowAt(w.now - clock.Second))
		highestRatio = max(highestRatio, float64(status.Committed+status.Overhead)/float64(status.Cap))
	}
	return checkRange("committed and overhead / cap", highestRatio, 0, 1.001)
}

func TestPlayersOfARemovedGateAreNoOverhead(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "overhead_counts_viewers_twice", `overhead / cap is 1\.`, changeAfterRestart(t, player.Standard, setGates("")).checkReservedRatio(77))
}
