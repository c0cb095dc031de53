//go:build extended

package promises

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
)

var runsLongTests = flag.Bool("long", false, "also run the tests that take over 5 minutes")

func skipUnlessLong(t *testing.T) {
	if !*runsLongTests {
		t.Skip("takes over 5 minutes; run it with -long")
	}
}

// period is an interval in which the fault of its name was active.
type period struct {
	Name           string
	StartMs, EndMs int64
	// ConfirmedUntilMs is 0, or the time until which the edges still act on fresh data and a confirmed budget.
	ConfirmedUntilMs int64
}

func (r *run) sleepUntil(ctx context.Context, timeMs int64) {
	sleepFor(ctx, timeMs-r.world.getTimeMs())
}

// recordPeriod calls wait, and appends its interval to each of lists.
func (r *run) recordPeriod(name string, wait func(), lists ...*[]period) {
	recorded := period{Name: name, StartMs: r.world.getTimeMs()}
	wait()
	recorded.EndMs = r.world.getTimeMs()
	r.t.Logf("%+v", recorded)
	r.world.update(func() {
		for _, list := range lists {
			*list = append(*list, recorded)
		}
	})
}

// isolateLedgers cuts the ledgers off from every other role until wait returns. They keep their quorum.
func (r *run) isolateLedgers(wait func()) {
	peers := r.listNames(config.RoleController, config.RoleEdge, config.RoleAggregator, config.RolePopAgent)
	for _, name := range r.listNames(config.RoleLedger) {
		r.setFaults(name, func() { r.blocked[name] = peers })
		defer r.setFaults(name, func() { delete(r.blocked, name) })
	}
	wait()
}

// The shards run without the ledger for a whole window, while the audience triples and leaders and edges die.
func TestShardsWithoutTheLedgerForAWholeWindow(t *testing.T) {
	t.Parallel()
	const windowMs = 120_000
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: windowMs, paidKbps: 1200, field: profile, run: func(ctx context.Context, r *run) {
		r.sleepUntil(ctx, windowMs-20_000)
		r.isolateLedgers(func() {
			r.recordPeriod("isolated ledgers", func() {
				r.startPlayers(ctx, earlyPhaseCount, phaseCount)
				for index, name := range r.listNames(config.RoleController) {
					sleepFor(ctx, 15_000)
					r.restartNodes([]string{name, edgeNames[index]}, func() { sleepFor(ctx, 4000) })
				}
				r.pauseNode(r.cluster.ListLeaders(config.RoleController)[0], func() { sleepFor(ctx, 20_000) })
				r.sleepUntil(ctx, 2*windowMs+5000)
			}, &r.world.record.Unconfirmed)
		})
		r.waitUntil("90% of the viewers play again", func() bool { return r.world.isPlayingAbove(-1) })
		r.sleepUntil(ctx, 2*windowMs+30_000)
	}})
	runChecks(t, r, "budget", "commitments", "durability", "fencing", "freshness", "gates", "overrides", "spend")
}

// The joiners arrive only after every confirmation and ceiling from before the outage has expired.
func TestViewersJoinLateInAnOutageOfControllersAndLedgers(t *testing.T) {
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: shortWindowMs, paidKbps: capKbps, field: profile, run: func(ctx context.Context, r *run) {
		r.waitForPlayback(3)
		r.stopControllersAndLedgers(func() {
			sleepFor(ctx, 15_000)
			lateMs := r.world.getTimeMs()
			r.startPlayers(ctx, earlyPhaseCount, phaseCount)
			r.waitForWorld("a viewer has joined 15 s into the outage", func() bool { return r.world.joinedMs > lateMs })
		})
	}})
	runChecks(t, r, "budget")
}

// Every node is down across a window's end and for longer than a reduced step. The ledgers and controllers then
// return from backups, while one node of three roles has a wrong clock.
func TestBlackoutAndRestoreUnderWrongClocks(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: 150_000, paidKbps: pacedCapKbps, field: profile, run: func(ctx context.Context, r *run) {
		r.startPlayers(ctx, earlyPhaseCount, phaseCount)
		r.waitForPlayback(1)
		r.restoreFromBackups(func() {
			sleepFor(ctx, 20_000)
			r.restartNodes(r.listNames(), func() {
				r.recordPeriod("all nodes down", func() { sleepFor(ctx, 155_000) }, &r.world.record.Blackouts)
				for name, offset := range map[string]time.Duration{"ledger-0": time.Hour, "controller-1": -5 * time.Second, "edge-2": 5 * time.Second} {
					r.setFaults(name, func() { r.offsets[name] = offset })
					r.clients.Go(func() {
						sleepFor(ctx, 15_000)
						r.setFaults(name, func() { delete(r.offsets, name) })
					})
				}
			})
		})
		sleepFor(ctx, maxRestoreRecoveryMs)
	}})
	runChecks(t, r, "arrivals", "budget", "commitments", "continuity", "durability", "fencing", "freshness", "gates", "overrides", "restore")
}

// The window is hourly, so that the money is not gone in any of the three faults.
func TestCeilingsHoldWithoutTelemetryQuorumOrLedger(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	profile := &fieldProfile{PlayerKinds: []playerKind{modulePlayer}, GatedProviders: allProviders[:1]}
	r := recordRun(t, workload{windowMs: hourMs, paidKbps: pacedCapKbps, field: profile, run: func(ctx context.Context, r *run) {
		w := r.world
		r.startPlayers(ctx, earlyPhaseCount, phaseCount)
		r.waitForPlayback(1)
		r.sleepUntil(ctx, 70_000)
		w.update(func() { copy(w.delaysMs[:], slices.Repeat([]int64{absentDelayMs}, cohortCount)) })
		sleepFor(ctx, maxTelemetryAgeMs)
		r.recordPeriod("no telemetry, and a dead edge", func() {
			r.restartNodes(edgeNames[:1], func() { sleepFor(ctx, 10_000) })
			sleepFor(ctx, 15_000)
		}, &w.record.Holds)
		w.endIncidents()
		sleepFor(ctx, 20_000)
		r.restartNodes(r.listNames(config.RoleController)[:2], func() {
			r.recordPeriod("no quorum of any shard", func() { sleepFor(ctx, 110_000) }, &w.record.Holds)
		})
		sleepFor(ctx, 25_000)
		r.isolateLedgers(func() {
			r.recordPeriod("isolated ledgers", func() { sleepFor(ctx, 45_000) }, &w.record.Holds, &w.record.Unconfirmed)
		})
		w.update(func() {
			for index := 1; index < len(w.record.Holds); index++ {
				w.record.Holds[index].ConfirmedUntilMs = w.record.Holds[index].StartMs + 5000
			}
		})
	}})
	runChecks(t, r, "arrivals", "durability", "fencing", "freshness", "gates", "holds", "overrides")
}

// Short sessions of players without the module leave unannounced, on PoPs without a gate whose URLs last for hours.
func TestStockPlayersComeAndGoWithoutGates(t *testing.T) {
	skipUnlessLong(t)
	t.Parallel()
	const windowMs = 300_000
	profile := &fieldProfile{
		PlayerKinds: []playerKind{standardPlayer, passivePlayer, passivePlayer}, MeterDelaysMs: map[string]int64{"bravo": 20_000},
		MeanSessionMs: 90_000, MediaURLLifetimeMs: 3 * hourMs,
	}
	r := recordRun(t, workload{windowMs: windowMs, paidKbps: pacedCapKbps, field: profile, run: func(ctx context.Context, r *run) {
		r.startPlayers(ctx, earlyPhaseCount, phaseCount)
		for _, role := range []config.Role{config.RoleLedger, config.RoleController, config.RoleEdge} {
			sleepFor(ctx, 60_000)
			for _, name := range r.listNames(role) {
				r.restartNodes([]string{name}, func() { sleepFor(ctx, 4000) })
				r.waitUntil(name+" is ready again", func() bool { return r.isReady(ctx, name) })
			}
		}
		r.sleepUntil(ctx, windowMs+5000)
	}})
	runChecks(t, r, "budget", "durability", "fencing", "joins", "overrides")
}

// The ledgers stop within seconds of the first meter reading, and miss two window boundaries.
func TestSpendOfALedgerOutageSoonAfterTheFirstReading(t *testing.T) {
	t.Parallel()
	r := recordRun(t, workload{windowMs: shortWindowMs, paidKbps: capKbps, run: func(ctx context.Context, r *run) {
		sleepFor(ctx, 3000)
		r.restartNodes(r.listNames(config.RoleLedger), func() { r.sleepUntil(ctx, 2*shortWindowMs) })
		r.sleepUntil(ctx, 4*shortWindowMs+5000)
	}})
	runChecks(t, r, "spend")
}
