package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

var meterOptions = worldOptions{viewerCount: 100, window: 3 * time.Minute, capKbps: 2500, ledgerCount: 3}

func (w *world) restartLeader() {
	leader := w.findLeader()
	w.stopLedger(leader)
	w.startLedger(leader)
}

// sumReportedSpend returns the micro-dollars that steer spend shows for window.
func (w *world) sumReportedSpend(window topology.BudgetWindow) (micros float64) {
	start := w.settings.Topology.Windows.StartOf(window)
	for _, period := range w.findLeader().core.ListSpendPeriods(start, start+1) {
		for _, providerMicros := range period.ProviderMicros {
			micros += float64(providerMicros)
		}
	}
	return micros
}

func (w *world) freezeCounter(pop topology.PopID) {
	frozen := w.pops[pop].byteCount
	w.pops[pop].distortCounter = func(int64) int64 { return frozen }
}

func TestGapInReportsLeavesTheCapSpent(t *testing.T) {
	for name, setFault := range map[string]func(*world, bool){
		"players reach no edge": func(w *world, isActive bool) {
			for _, v := range w.viewers {
				v.reachesNoEdge = isActive
			}
		},
		"edges reach no ledger": func(w *world, isActive bool) {
			for _, e := range w.edges {
				w.isCut[e.name] = isActive
			}
		},
	} {
		for _, gapSeconds := range []float64{10, 20, 30, 60} {
			t.Run(fmt.Sprint(name, " for ", gapSeconds, " s"), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, meterOptions)
				w.runUntil(135)
				w.restartLeader()
				w.runUntil(155)
				setFault(w, true)
				w.runUntil(155 + gapSeconds)
				setFault(w, false)
				w.runUntil(370)
				requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
				requireWithin(t, "reported spend / bill", w.sumReportedSpend(1)/w.bills[1], 0.999, 1.001)
			})
		}
	}
}

func TestPauseAfterUnreachableEdgesLeavesTheCapSpent(t *testing.T) {
	for _, pauseSeconds := range []float64{90, 130} {
		options := meterOptions
		options.window = 4 * time.Minute
		w := newWorld(t, options)
		w.viewers = nil
		w.runUntil(40)
		w.addViewers(options.viewerCount)
		w.runUntil(43)
		w.isCut[w.edges[0].name], w.isCut[w.edges[1].name] = true, true
		w.runUntil(51)
		clear(w.isCut)
		w.runUntil(pauseSeconds)
		for _, v := range w.viewers[:90] {
			v.retryAt = w.now + 30*clock.Second
		}
		w.runUntil(240)
		requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
	}
}

// The counters stand still while the players stall.
func TestJoinersThatStallKeepTheCap(t *testing.T) {
	w := newWorld(t, meterOptions)
	w.viewers = nil
	w.runUntil(140)
	w.network = networkBlocked
	w.addViewers(meterOptions.viewerCount)
	w.runUntil(175)
	w.network = networkNormal
	w.runUntil(360)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.8, 1)
}

func TestCounterThatCatchesUpDatesTheSpend(t *testing.T) {
	w := newWorld(t, meterOptions)
	w.freezeCounter(0)
	w.runUntil(150)
	w.pops[0].distortCounter = nil
	w.runUntil(370)
	w.requireWithinCap()
	for window := range topology.BudgetWindow(2) {
		requireWithin(t, "reported spend / bill", w.sumReportedSpend(window)/w.bills[window], 0.999, 1.001)
	}
}

func TestChangeOfLeaderCarriesNoChargesIntoTheNextWindow(t *testing.T) {
	computeRatio := func(restartSeconds float64) float64 {
		options := meterOptions
		options.arePopsSilent = true
		w := newWorld(t, options)
		if restartSeconds != 0 {
			w.runUntil(restartSeconds)
			w.restartLeader()
		}
		w.runUntil(360)
		w.requireWithinCap()
		return w.computeSpendRatio(1)
	}
	expected := computeRatio(0)
	for _, restartSeconds := range []float64{165, 177, 181} {
		requireWithin(t, "spend / spend without a restart", computeRatio(restartSeconds)/expected, 0.92, 1.02)
	}
}

func TestStuckCounterRefundsNothing(t *testing.T) {
	for name, addFault := range map[string]func(*world){
		"alone":                 func(*world) {},
		"with a new leader":     (*world).restartLeader,
		"with a cut-off ledger": func(w *world) { w.isCut[w.edges[0].name], w.isCut[w.edges[1].name] = true, true },
		"with a gap in reports": func(w *world) {
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, meterOptions)
			w.runUntil(30)
			addFault(w)
			w.runUntil(35)
			w.freezeCounter(0)
			w.runUntil(60)
			requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 57), 1, 2)
			clear(w.isCut)
			for _, v := range w.viewers {
				v.reachesNoEdge = false
			}
			w.runUntil(360)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.8, 1)
			requireWithin(t, "next spend ratio", w.computeSpendRatio(1), 0.8, 1)
			if doubtful := w.getLedgerStatus().DoubtfulMeterPops; len(doubtful) != 1 || doubtful[0] != 0 {
				t.Errorf("the doubtful meters are %v, expected only PoP 0", doubtful)
			}
		})
	}
}

func TestCounterThatResumesKeepsTheCap(t *testing.T) {
	for name, catchesUp := range map[string]bool{"with the bytes of the stall": true, "without them": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, meterOptions)
			w.runUntil(150)
			frozen := w.pops[0].byteCount
			w.freezeCounter(0)
			w.runUntil(240)
			lostBytes := w.pops[0].byteCount - frozen
			if catchesUp {
				lostBytes = 0
			}
			w.pops[0].distortCounter = func(byteCount int64) int64 { return byteCount - lostBytes }
			w.runUntil(360)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.85, 1)
			requireWithin(t, "next spend ratio", w.computeSpendRatio(1), 0.85, 1)
		})
	}
}

func TestJumpAboveTheCapacityIsBilledOnlyAsABacklog(t *testing.T) {
	const capacityKbps = 500_000
	w := newWorld(t, meterOptions)
	for id := range w.pops {
		w.pops[id].capacityKbps = capacityKbps
	}
	w.runUntil(30)
	// The first counter jumps by 4 min at the capacity. The second withholds 40 s of its bytes.
	w.pops[0].distortCounter = func(byteCount int64) int64 { return byteCount + capacityKbps*125*240 }
	w.freezeCounter(1)
	w.runUntil(70)
	w.pops[1].distortCounter = nil
	w.runUntil(190)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
	requireWithin(t, "reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.99, 1.001)
}

func TestLateReadingsKeepThePriceOfTheirTime(t *testing.T) {
	for _, factor := range []float64{0.5, 1.5} {
		t.Run(fmt.Sprint("price x ", factor), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, meterOptions)
			w.meterDelay = clock.Minute
			w.runUntil(90)
			w.changeSettings(func(d *config.Deployment) {
				for index := range d.Providers {
					d.Providers[index].PricePerGB *= factor
				}
			})
			w.runUntil(100)
			for _, l := range w.ledgers {
				// A snapshot has no prices but those of its settings.
				require.NoError(t, l.core.GetState().Restore(l.core.GetState().Snapshot()))
			}
			w.restartLeader()
			w.runUntil(250)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.8, 1)
			requireWithin(t, "reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.999, 1.001)
		})
	}
}

func TestChargesOfAnEdgeThatMissedAPriceRiseAreRaised(t *testing.T) {
	options := meterOptions
	options.arePopsSilent = true
	options.capKbps = 20_000
	w := newWorld(t, options)
	w.runUntil(20)
	for _, e := range w.edges {
		w.isCut[e.name] = true
	}
	w.changeSettings(func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB *= 2
		}
	})
	w.runUntil(100)
	clear(w.isCut)
	w.runUntil(110)
	requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 107), 1, 1.5)
}

func TestPassivePlayersThatFailOverToALateMeterStayCharged(t *testing.T) {
	t.Run("beside modules that stay", func(t *testing.T) { runPassiveFailover(t, 0) })
	t.Run("from a PoP that then sends nothing", func(t *testing.T) { runPassiveFailover(t, 1) })
}

// runPassiveFailover moves the passive players from the first PoP to the second, and steers the modules to modulePop.
func runPassiveFailover(t *testing.T, modulePop topology.PopID) {
	options := meterOptions
	options.capKbps = 3500
	options.viewerCount = 8
	options.kinds = []player.Kind{player.Passive, player.Module}
	options.edit = func(d *config.Deployment) { d.Budget.MediaURLLifetime = time.Hour }
	w := newWorld(t, options)
	w.pops[1].extraDelay = 100 * clock.Second
	w.propose = func(v *viewer) (topology.PopID, int) {
		_, rung := w.followTarget(v)
		if v.kind == player.Module && w.now >= origin+58*clock.Second {
			return modulePop, rung
		}
		return 0, rung
	}
	w.runUntil(20)
	for _, v := range w.viewers {
		v.reachesNoEdge = v.kind == player.Passive
	}
	w.runUntil(60)
	for _, v := range w.viewers {
		if v.kind == player.Passive {
			v.path = 1
		}
	}
	for second := 61; second < 180; second++ {
		w.runUntil(float64(second))
		if second == 110 {
			w.restartLeader()
		}
		if second < 110 || second > 120 {
			if spent, billed := float64(w.getStatus(0).Spent), w.sumBills(0, second-3); spent < billed {
				t.Fatalf("at %d s the ledger counts %.0f micro-dollars, and the bill was %.0f", second, spent, billed)
			}
		}
	}
	w.runUntil(180)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.7, 1)
}

func TestClosedWindowKeepsItsScheduledCap(t *testing.T) {
	options := meterOptions
	options.window = time.Minute
	options.capKbps = 1500
	options.edit = func(d *config.Deployment) {
		d.Budget.Schedule = []config.ScheduledCap{
			{From: (origin + clock.Minute).Time(), CapDollars: 3 * d.Budget.CapDollars}, {From: (origin + 2*clock.Minute).Time(), CapDollars: d.Budget.CapDollars},
		}
	}
	w := newWorld(t, options)
	w.runUntil(130)
	w.requireWithinCap()
	w.changeSettings(func(d *config.Deployment) { d.Budget.TrimSchedule((origin + 2*clock.Minute).Time()) })
	w.runUntil(135)
	if excess := w.getLedgerStatus().ExcessMicros; excess != 0 {
		t.Errorf("the excess is %d micro-dollars, expected 0", excess)
	}
}

// batchCounters updates the counters only at phaseSeconds of each periodSeconds.
func (w *world) batchCounters(periodSeconds, phaseSeconds clock.Millis) {
	for id := range w.pops {
		var shownBytes int64
		w.pops[id].distortCounter = func(byteCount int64) int64 {
			if (w.now-origin-phaseSeconds*clock.Second)%(periodSeconds*clock.Second) == 0 {
				shownBytes = byteCount
			}
			return shownBytes
		}
	}
}

func TestCounterThatIsUpdatedInBatchesKeepsTheCap(t *testing.T) {
	for _, period := range []clock.Millis{15, 60, 100} {
		for _, phase := range []clock.Millis{0, 35} {
			t.Run(fmt.Sprintf("every %d s from %d s", period, phase), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, meterOptions)
				w.batchCounters(period, phase)
				w.runUntil(540)
				for window := range topology.BudgetWindow(3) {
					requireWithin(t, "spend ratio", w.computeSpendRatio(window), 0.8, 1)
				}
			})
		}
	}
}

func TestCounterThatWrapsKeepsTheCap(t *testing.T) {
	const bytesPerSecond = 50 * 2500 * 125
	for _, wrapSeconds := range []float64{0.9, 2.5, 10} {
		t.Run(fmt.Sprint("every ", wrapSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, meterOptions)
			w.pops[0].distortCounter = func(byteCount int64) int64 { return byteCount % int64(wrapSeconds*bytesPerSecond) }
			w.runUntil(370)
			for window := range topology.BudgetWindow(2) {
				requireWithin(t, "spend ratio", w.computeSpendRatio(window), 0.5, 1)
			}
			if wrapSeconds < 1 {
				// Nothing shows how often the counter has wrapped between two readings.
				requireWithin(t, "reported spend / bill", w.sumReportedSpend(1)/w.bills[1], 0, 1.001)
				if pops := w.getLedgerStatus().DoubtfulMeterPops; !slices.Contains(pops, 0) {
					t.Errorf("DoubtfulMeterPops is %v, expected PoP 0", pops)
				}
			}
		})
	}
}
