package ledger_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

func TestRepeatedEdgeKillsDoNotStarveTheCeilings(t *testing.T) {
	t.Parallel()
	lowestKbps, lowestSpendRatio := math.Inf(1), 1.0
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWorld(t, worldOptions{seed: seed, viewerCount: 400, window: 4 * time.Minute, capKbps: 2400})
			w.checkBoundsAtEachStep()
			for seconds := 20.0; seconds < 190; seconds += 24 {
				w.runUntil(seconds)
				edge := w.edges[w.random.IntN(len(w.edges))]
				edge.limiter = nil
				w.runUntil(seconds + 4)
				w.startEdge(edge)
			}
			w.runUntil(240)
			lowest, _ := w.findKbpsRange(20, 240)
			lowestKbps = min(lowestKbps, lowest)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
			lowestSpendRatio = min(lowestSpendRatio, w.computeSpendRatio(0))
		})
	}
	expectUnspentReserve(t, lowestSpendRatio, 0.95)
	require.ExpectedFailure(t, "repeated_kills_strand_credit", `lowest bitrate is (\d|1[01])\d\d\.`, checkRange("lowest bitrate", lowestKbps, 1200, 2400))
}
