package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// These players reach no edge and play on, and their meter is slow or fails.

func TestPeriodicMeterKeepsTheFloorsOfSilentPlayers(t *testing.T) {
	for _, intervalSeconds := range []float64{60, 180, 300, 420} {
		for _, offsetSeconds := range []float64{10, intervalSeconds / 2, intervalSeconds - 22} {
			t.Run(fmt.Sprint("interval ", intervalSeconds, " s, offset ", offsetSeconds, " s"), func(t *testing.T) {
				t.Parallel()
				options := newUngatedOptions(player.Module, 60, 620)
				options.window = 3 * time.Minute
				w := newWorld(t, options)
				w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
				w.runUntil(intervalSeconds)
				w.pops[roletest.AlphaPop].readingInterval = clock.Millis(intervalSeconds) * clock.Second
				w.runUntil(intervalSeconds + offsetSeconds)
				for _, v := range w.viewers {
					v.reachesNoEdge = true
				}
				w.addViewers(100)
				w.runUntil(3*intervalSeconds + 400)
				w.requireWithinCap()
			})
		}
	}
}

func TestSlowMeterOfAnyPopKeepsTheFloorsOfSilentPlayers(t *testing.T) {
	for _, pop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
		t.Run(fmt.Sprint("PoP ", pop), func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 620)
			options.window = 21 * time.Minute
			w := newWorld(t, options)
			w.propose = func(*viewer) (topology.PopID, int) { return pop, 0 }
			w.pops[pop].readingInterval = 7 * clock.Minute
			w.runUntil(850)
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
			w.addViewers(100)
			w.runUntil(2520)
			w.requireWithinCap()
		})
	}
}

func TestSlowMeterKeepsTheFloorsOfItsOwnRegion(t *testing.T) {
	for _, offsetSeconds := range []float64{10, 150, 278} {
		t.Run(fmt.Sprint("offset ", offsetSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			w := newSlowRegionWorld(t)
			w.addViewersAtEdge(55, 1)
			w.runUntil(600 + offsetSeconds)
			for _, v := range w.viewers[10:] {
				v.reachesNoEdge = true
			}
			w.addViewersAtEdge(100, 0)
			w.runUntil(1800)
			w.requireWithinCap()
		})
	}
}

func TestSilentPlayersOfRestartedEdgesKeepTheirFloors(t *testing.T) {
	for name, injectFault := range map[string]func(w *world){
		"new leader":    func(w *world) { w.stopLedger(w.findLeader()) },
		"stopped meter": func(w *world) { w.pops[roletest.AlphaPop].isSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 620)
			options.window, options.ledgerCount = 2*time.Minute, 3
			w := newWorld(t, options)
			w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
			w.runUntil(60)
			w.pops[roletest.AlphaPop].readingInterval = clock.Minute
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
			w.killEdges()
			w.healFaults()
			w.addViewers(70)
			w.runUntil(490)
			injectFault(w)
			w.runUntil(840)
			ratio := max(w.computeSpendRatio(4), w.computeSpendRatio(5), w.computeSpendRatio(6))
			requireWithin(t, "highest spend ratio", ratio, 0, 1)
		})
	}
}

// runSilentPlayers cuts the players of a full world off from the edges, offers their money to joiners on another PoP, and returns
// the highest spend ratio. The meter of those players stops at stopSeconds.
func runSilentPlayers(w *world, stopSeconds float64, stopMeter func(*world)) (highestRatio float64) {
	for _, v := range w.viewers {
		v.reachesNoEdge = v.path == roletest.AlphaPop
	}
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	w.runUntil(stopSeconds)
	stopMeter(w)
	w.runUntil(1080)
	for window := range topology.BudgetWindow(len(w.bills)) {
		highestRatio = max(highestRatio, w.computeSpendRatio(window))
	}
	return highestRatio
}

func silenceMeter(w *world) { w.pops[roletest.AlphaPop].isSilent = true }

func freezeMeter(w *world) { w.freezeCounter(roletest.AlphaPop) }

// freezeMeterWithReporter lets one player report again, which contradicts the counter.
func freezeMeterWithReporter(w *world) {
	freezeMeter(w)
	reporter := w.viewers[slices.IndexFunc(w.viewers, func(v *viewer) bool { return v.reachesNoEdge })]
	reporter.reachesNoEdge = false
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v == reporter {
			return roletest.AlphaPop, 0
		}
		return roletest.BravoPop, 0
	}
}

func dropLedgerReplies(w *world) {
	w.afterStep = func() {
		w.packets = slices.DeleteFunc(w.packets, func(p packet) bool { return p.from == w.ledgers[0].name })
	}
	w.runUntil(310)
	w.afterStep = nil
}

func TestSilentPlayersKeepTheirFloorsWithoutAMeter(t *testing.T) {
	for name, test := range map[string]struct {
		arePopsSilent bool
		stopSeconds   float64
		stopMeter     func(*world)
	}{
		"silent from 130 s":          {false, 130, silenceMeter},
		"silent from 300 s":          {false, 300, silenceMeter},
		"stuck from 130 s":           {false, 130, freezeMeterWithReporter},
		"stuck from 300 s":           {false, 300, freezeMeterWithReporter},
		"never any reading":          {true, 130, silenceMeter},
		"lost replies of the ledger": {false, 300, dropLedgerReplies},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newEditedFullWorld(t, test.arePopsSilent, nil)
			requireWithin(t, "highest spend ratio", runSilentPlayers(w, test.stopSeconds, test.stopMeter), 0, 1)
		})
	}
}

// A counter that stands still, on a PoP whose players do not report, is all that an idle PoP shows too.
func TestStuckCounterHidesAtMostTheFloorsOfSilentPlayers(t *testing.T) {
	for name, test := range map[string]struct {
		// The counter is also stuck for reportedSeconds before the players fall silent.
		reportedSeconds, stopSeconds float64
		stopMeter                    func(*world)
	}{
		"as they fall silent":      {0, 130, freezeMeter},
		"later":                    {0, 300, freezeMeter},
		"later, with a new leader": {0, 300, func(w *world) { freezeMeter(w); w.runUntil(330); w.restartLeader() }},
		"earlier":                  {70, 200, func(*world) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, reservesWorstCase := range []bool{false, true} {
				w := newEditedFullWorld(t, false, func(d *config.Deployment) { d.Budget.ReservesWorstCase = reservesWorstCase })
				if test.reportedSeconds > 0 {
					freezeMeter(w)
					w.runUntil(130 + test.reportedSeconds)
				}
				maxRatio := 1.5
				if reservesWorstCase {
					maxRatio = 1
				}
				requireWithin(t, "highest spend ratio", runSilentPlayers(w, test.stopSeconds, test.stopMeter), 0, maxRatio)
			}
		})
	}
}

func TestSilentPlayersKeepTheirFloorsHoweverLongAMeterIsMissing(t *testing.T) {
	for gate, minSeconds := range map[config.Gate]float64{config.GateEdgeCompute: 130, "": 1680} {
		t.Run(fmt.Sprintf("gate %q", gate), func(t *testing.T) {
			t.Parallel()
			w := newEditedFullWorld(t, true, func(d *config.Deployment) { d.Providers[0].Gate = gate })
			require.NoError(t, checkRange("highest spend ratio", runSilentPlayers(w, minSeconds, silenceMeter), 0, 1))
		})
	}
}
