package ledger_test

import (
	"fmt"
	"testing"
	"time"
)

func TestRepeatedEdgeKillsDoNotStarveTheCeilings(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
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
			t.Logf("spend ratio %.4f, lowest bitrate %.0f kbit/s", w.computeSpendRatio(0), lowest)
			requireWithin(t, "lowest bitrate", lowest, 1200, 2400)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
		})
	}
}
