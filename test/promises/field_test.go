//go:build extended

package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	minRestoreSpendRatio = 0.85
	// Under lowestHalfTimeSpendRatio, more money is unspent than the known issue half_time_unspent_money explains.
	lowestHalfTimeSpendRatio = 0.5
	// pacedCapKbps is half of the highest rung's billed bitrate, so that pacing has room in both directions.
	pacedCapKbps = 3200
)

var (
	allPlayerKinds = []playerKind{modulePlayer, modulePlayer, standardPlayer, standardPlayer, passivePlayer}
	allProviders   = []string{"alpha", "bravo", "cobalt"}
	fieldChecks    = []string{"arrivals", "budget", "commitments", "durability", "fencing", "freshness", "overrides", "settings", "stops"}
)

func TestGatedPlayersUnderFaults(t *testing.T) {
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders, MeterDelaysMs: map[string]int64{"bravo": 2000}}
	r := recordRun(t, workload{windowMs: shortWindowMs, paidKbps: capKbps, field: profile, run: runAllFaults})
	runChecks(t, r, slices.Concat(fieldChecks, []string{"gates", "liveness"})...)
	checkRecovery(t, r)
}

// One provider has a gate. Another has none, a late meter, and a PoP with a declared headroom. A player without
// the module then has three times the floor, so the cap pays for fewer of them.
func TestPartlyGatedPlayersUnderFaults(t *testing.T) {
	t.Parallel()
	kinds := []playerKind{modulePlayer, modulePlayer, modulePlayer, standardPlayer, passivePlayer}
	profile := &fieldProfile{PlayerKinds: kinds, GatedProviders: allProviders[:1], MeterDelaysMs: map[string]int64{"bravo": 20_000}}
	r := recordRun(t, workload{windowMs: shortWindowMs, paidKbps: pacedCapKbps, field: profile, run: runAllFaults})
	runChecks(t, r, slices.Concat(fieldChecks, []string{"gates", "liveness"})...)
	t.Run("TargetRecovery", func(t *testing.T) { checkRecovery(t, r) })
}

func TestRestoreAndRollingRestartNearTheCap(t *testing.T) {
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: longWindowMs, paidKbps: pacedCapKbps, field: profile, run: runRestoreAndRestarts})
	runChecks(t, r, slices.Concat(fieldChecks, []string{"gates", "restore"})...)
	t.Run("TargetSpend", func(t *testing.T) { checkBillIsNearCap(t, r, minRestoreSpendRatio) })
}

func runRestoreAndRestarts(ctx context.Context, r *run) {
	r.startPlayers(ctx, earlyPhaseCount, phaseCount)
	r.waitForPlayback(1)
	// A ledger that forgot the spend since its backup would spend a third of the cap again.
	r.restoreFromBackups(func() { sleepFor(ctx, longWindowMs/3) })
	r.raisePrice(ctx)
	r.startOperator(ctx)
	r.restartInTurn(ctx)
	sleepFor(ctx, longWindowMs-r.world.getTimeMs())
}

// No PoP has a gate, so only the players' own rules hold the promises. Each node has one processor.
func TestHalfTimeAndOverloadNearTheCap(t *testing.T) {
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: []playerKind{modulePlayer}, MeterDelaysMs: map[string]int64{"bravo": 20_000}}
	r := recordRun(t, workload{
		windowMs: longWindowMs, paidKbps: pacedCapKbps, field: profile, environment: []string{"GOMAXPROCS=1"}, run: runOverloadAndHalfTime,
	})
	runChecks(t, r, slices.Concat(fieldChecks, []string{"overload"})...)
	t.Run("TargetSpend", func(t *testing.T) { checkBillIsNearCap(t, r, lowestHalfTimeSpendRatio) })
}

func runOverloadAndHalfTime(ctx context.Context, r *run) {
	w := r.world
	r.startPlayers(ctx, earlyPhaseCount, phaseCount)
	r.waitForPlayback(1)
	r.drainDuringShortPause(ctx)
	r.startOperator(ctx)
	r.overloadEdges(ctx, 2, 20_000)
	r.restartInTurn(ctx, config.RoleEdge, config.RoleController)
	sleepFor(ctx, longWindowMs-100_000-w.getTimeMs())
	w.runHalfTime(ctx, longWindowMs-70_000)
	sleepFor(ctx, longWindowMs-w.getTimeMs())
}

// startFieldPops starts the gates, the reporters, the log shipper and the sampling of commitments.
func (r *run) startFieldPops(ctx context.Context) {
	r.startGates(ctx)
	popClient := r.newHTTPClient(pki.Pop)
	for pop := range pops {
		r.startWorker(&r.clients, func(random *rand.Rand) { r.world.runOfferingPop(ctx, popClient, pop, random) })
	}
	logClient := r.newHTTPClient(pki.LogStream)
	r.clients.Go(func() { r.world.runLogShipper(ctx, logClient) })
	r.clients.Go(func() { r.world.sampleCommitments(ctx) })
}

// startPlayers starts the players of the phases from firstPhase until endPhase.
func (r *run) startPlayers(ctx context.Context, firstPhase, endPhase int64) {
	if r.world.record.Field == nil {
		r.startPackedPlayers(ctx, &r.clients, firstPhase, endPhase)
		return
	}
	backend := r.newHTTPClient(pki.Backend)
	for range r.world.audienceCount / phaseCount * int(endPhase-firstPhase) {
		r.startWorker(&r.clients, func(random *rand.Rand) { r.world.runFieldViewer(ctx, backend, random) })
	}
}
