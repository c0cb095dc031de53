//go:build extended

package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

const (
	longWindowMs = 240_000
	// The reserves at the end of such a window and the faults leave about 10% of the cap. checkAccounts detects a smaller undercount.
	minSpendRatio = 0.85
)

func TestBillStaysJustWithinTheCapUnderFaults(t *testing.T) {
	t.Parallel()
	r := recordRun(t, workload{windowMs: longWindowMs, paidKbps: capKbps, run: spendOneWindow})
	runChecks(t, r, "budget", "headroom", "freshness", "fencing", "durability", "settings")
	t.Run("TargetSpend", func(t *testing.T) { checkBillIsNearCap(t, r, minSpendRatio) })
}

func checkBillIsNearCap(t *testing.T, r *record, minRatio float64) {
	require.InRange(t, "the first window's bill / cap", computeBills(r)[0]/r.Writes[0].CapDollars, minRatio, 1)
}

// spendOneWindow injects faults into each role for as long as the money that they leave reserved can still be spent in the
// window, which is until marginMs before its end.
func spendOneWindow(ctx context.Context, r *run) {
	w := r.world
	r.startPlayers(ctx, earlyPhaseCount, phaseCount)
	r.waitForPlayback(1)
	var injectors sync.WaitGroup
	for _, stream := range []struct {
		role                config.Role
		meanGapMs, marginMs int64
	}{
		{config.RoleController, 9000, 0}, {config.RoleAggregator, 15_000, 0}, {config.RoleLedger, 9000, 20_000},
		{config.RoleEdge, 12_000, 50_000}, {config.RolePopAgent, 20_000, 50_000},
	} {
		r.startWorker(&injectors, func(random *rand.Rand) {
			ctx, cancel := context.WithDeadline(ctx, w.origin.Add(time.Duration(longWindowMs-stream.marginMs)*time.Millisecond))
			defer cancel()
			r.runFaults(ctx, stream.role, []faultKind{killKeepingDisk, pause, killEmptyingDisk, partition}, stream.meanGapMs, random)
		})
	}
	injectors.Wait()
	sleepFor(ctx, longWindowMs-w.getTimeMs())
	r.waitUntilReady(ctx)
}
