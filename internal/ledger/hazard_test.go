package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/ledger"
)

// defaultOptions is an audience whose cap binds between two rungs.
var defaultOptions = worldOptions{viewerCount: 400, window: 5 * time.Minute, capKbps: 3500}

// minSpendRatio is what a 5 min window spends at least.
const minSpendRatio = 0.94

func requireWithin(t testing.TB, name string, actual, lowest, highest float64) {
	t.Helper()
	t.Logf("%s is %.4f", name, actual)
	if actual < lowest || actual > highest {
		t.Errorf("%s is %.4f, expected %.4f to %.4f", name, actual, lowest, highest)
	}
}

func (w *world) killEdges() {
	for _, e := range w.edges {
		e.limiter = nil
	}
}

func TestHazard04IssuedDirectivesStayALiability(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(270)
	// The shard acknowledges a lower slice, but the edges' replies no longer reach the players.
	w.areRepliesLost = true
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	w.runUntil(273)
	committed := float64(w.getStatus(0).Committed)
	w.killEdges()
	w.runUntil(299)
	w.network = networkInstant
	w.runUntil(300)
	requireWithin(t, "bill / committed", w.bills[0]/committed, 0.95, 1)
}

func TestHazard05UnusedCreditCannotBeSpentLater(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(20)
	// The cut edge sells little of its credit, and the refunds go to the other edge.
	w.isCut[w.edges[0].name] = true
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.edgeIndex == 0 {
			return v.path, 0
		}
		return w.demandTopRung(v)
	}
	w.runUntil(100)
	w.propose = func(v *viewer) (topology.PopID, int) {
		_, rung := w.demandTopRung(v)
		return roletest.PremiumPop, rung
	}
	w.runUntil(300)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
}

func TestHazard06PremiumMovesNeedSeats(t *testing.T) {
	options := defaultOptions
	options.window = time.Minute
	options.capKbps = 1300
	w := newWorld(t, options)
	w.runUntil(20)
	w.isCut[w.ledgers[0].name] = true
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.PremiumPop, 0 }
	w.runUntil(60)
	w.killEdges()
	w.runUntil(480)
	w.requireWithinCap()
	premiumCount := 0
	for _, v := range w.viewers {
		if v.path == roletest.PremiumPop {
			premiumCount++
		}
	}
	// At four times the price, the lowest rung of all viewers would cost 1,460 kbit/s each.
	requireWithin(t, "share of viewers on the premium path", float64(premiumCount)/float64(len(w.viewers)), 0, 0.5)
}

func TestHazard08RetriesStayWithinCap(t *testing.T) {
	options := defaultOptions
	options.window = 2 * time.Minute
	options.capKbps = 3000
	options.edit = func(d *config.Deployment) { d.Player.RetryInterval = 500 * time.Millisecond }
	w := newWorld(t, options)
	w.runUntil(20)
	w.isCut[w.ledgers[0].name] = true
	w.network = networkFailing
	// At the lowest rung each viewer costs 1,460 kbit/s, so the cap has no room for this many joiners.
	w.addViewers(3 * options.viewerCount)
	w.runUntil(720)
	w.requireWithinCap()
	requireWithin(t, "spend ratio at the floor", w.computeSpendRatio(5), 0.45, 1)
}

func TestHazard09MeterGapsLoseNoBytes(t *testing.T) {
	gaps := map[string]func(w *world){
		"silent across the boundary": func(w *world) {
			w.pops[0].isSilent = true
			w.runUntil(340)
			w.pops[0].isSilent = false
		},
		"counter reset while silent": func(w *world) {
			w.runUntil(310)
			w.pops[0].isSilent = true
			w.runUntil(340)
			w.pops[0].isSilent = false
			w.pops[0].byteCount = 0
		},
		"new counter that has passed the old one": func(w *world) {
			w.runUntil(310)
			w.pops[0].isSilent = true
			w.runUntil(340)
			w.pops[0].isSilent = false
			w.pops[0].epoch = 1
			w.pops[0].byteCount -= w.pops[0].byteCount / 12
		},
		"ledger cut off across the boundary": func(w *world) {
			w.isCut[w.ledgers[0].name] = true
			w.runUntil(340)
			clear(w.isCut)
		},
		"edge and PoP both silent": func(w *world) {
			w.pops[0].isSilent = true
			w.isCut[w.edges[0].name] = true
		},
		"ledger restarted during the silence": func(w *world) {
			w.pops[0].isSilent = true
			w.runUntil(335)
			w.stopLedger(w.ledgers[0])
			w.startLedger(w.ledgers[0])
		},
	}
	for name, runGap := range gaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, defaultOptions)
			w.runUntil(240)
			runGap(w)
			w.runUntil(400)
			// The last round's checkpoint is 2 s old.
			requireWithin(t, "spent / billed", float64(w.getStatus(1).Spent)/w.sumBills(300, 398), 0.999, 1.35)
			w.runUntil(600)
			w.requireWithinCap()
			if w.isCut[w.edges[0].name] {
				// That edge can buy nothing for its half of the viewers. The others cannot spend more than the top rung.
				requireWithin(t, "bitrate", w.computeMeanKbps(400, 600), (365+topKbps)/2, topKbps)
				return
			}
			requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.85, 1)
		})
	}
}

func TestHazard11SilentProviderLocksOnlyItsCharges(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(60)
	w.pops[roletest.AlphaPop].isSilent = true
	w.propose = func(v *viewer) (topology.PopID, int) {
		_, rung := w.followTarget(v)
		return roletest.BravoPop, rung
	}
	w.runUntil(200)
	status := w.getStatus(0)
	lockedShare := float64(status.Estimated) / float64(status.Cap)
	requireWithin(t, "estimated / cap", lockedShare, 0.001, 0.03)
	requireWithin(t, "bitrate during the silence", w.computeMeanKbps(100, 200), 3250*(1-lockedShare), 3500)
}

func TestHazard12AdoptedSessionsKeepTheirCeilings(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(100)
	w.edges[0].limiter = nil
	w.runUntil(300)
	lowest, _ := w.findKbpsRange(100, 300)
	requireWithin(t, "lowest bitrate after the edge's death", lowest, 3150, 3500)
	w.requireWithinCap()
}

// rollBackLedgers returns a world at 80 s whose ledger has lost 30 s of its log, and has halted.
func rollBackLedgers(t *testing.T) *world {
	options := defaultOptions
	options.ledgerCount = 3
	w := newWorld(t, options)
	w.runUntil(30)
	var oldDisks []*disk.Disk
	for _, l := range w.ledgers {
		oldDisks = append(oldDisks, l.disk.CopyAfterPowerLoss(0))
	}
	w.runUntil(60)
	for index, l := range w.ledgers {
		w.stopLedger(l)
		l.disk = oldDisks[index]
		w.startLedger(l)
	}
	w.runUntil(80)
	for _, l := range w.ledgers {
		if l.core.GetHalt() == nil {
			t.Fatalf("%s has not halted", l.name)
		}
	}
	if w.edges[0].limiter.IsConfirmed(w.now) {
		t.Fatal("a halted ledger confirmed an edge's budget")
	}
	return w
}

func (w *world) proposeResume(leader *ledger.Ledger) error {
	return leader.ProposeResume(w.now, "operator", "restored")
}

func TestResumeIsRefusedWhileAnEdgesReceiptIsUnknown(t *testing.T) {
	w := rollBackLedgers(t)
	w.edges[0].limiter = nil
	w.runUntil(85)
	if w.proposeResume(w.findLeader().core) == nil {
		t.Fatal("the ledger accepted a resume while an edge may hold a later receipt")
	}
}

func TestHazard25RolledBackLedgerHalts(t *testing.T) {
	w := rollBackLedgers(t)
	require.NoError(w.t, w.proposeResume(w.findLeader().core))
	w.runUntil(900)
	w.requireWithinCap()
	requireWithin(t, "spend ratio of the window after the resume", w.computeSpendRatio(2), minSpendRatio, 1)
}
