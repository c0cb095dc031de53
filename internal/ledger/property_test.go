package ledger_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/topology"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of TestWorstCasePlayersStayWithinCap")

// TestWorstCasePlayersStayWithinCap runs players that use every byte that their directives permit, a planner that
// ignores the price and moves them at random, and random faults.
func TestWorstCasePlayersStayWithinCap(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(t, seed)
			end := 4 * w.settings.Topology.Windows.Length.Seconds()
			for elapsed := 0.0; elapsed < end; w.runUntil(elapsed) {
				elapsed += 6 * w.random.Float64()
				// Half of the seeds spend undisturbed until the end of each window, where the cap is then tight.
				if seed%2 == 0 && w.findRemaining() > 15*clock.Second {
					w.healFaults()
					w.network, w.propose = networkNormal, w.followLevel
					continue
				}
				if w.random.IntN(3) == 0 {
					w.drawFault()
				}
				w.drawBehavior()
			}
			w.requireWithinCap()
			if len(w.bills) == 0 {
				t.Fatal("no viewer ever played")
			}
			t.Logf("highest bill: %.4f of the cap", slices.Max(w.bills)/w.bills[0]*w.computeSpendRatio(0))
		})
	}
}

func newRandomWorld(t *testing.T, seed uint64) *world {
	return newWorld(t, worldOptions{
		seed: seed, viewerCount: []int{3, 30, 100, 100}[seed/2%4], window: []time.Duration{30, 60, 120}[seed%3] * time.Second,
		capKbps: []float64{1500, 2500, 3000, 4000, 6000}[seed%5], ledgerCount: 3,
		edit: func(d *config.Deployment) {
			if seed%7 == 0 {
				d.Player.RetryInterval = time.Second
			}
		},
	})
}

func (w *world) findRemaining() clock.Millis {
	return w.settings.Topology.Windows.StartOf(w.getWindow()+1) - w.now
}

// drawBehavior changes what the audience, the network and the planner do.
func (w *world) drawBehavior() {
	w.network = network(max(0, w.random.IntN(2*int(networkCount))-int(networkCount)))
	if w.findRemaining() < 4*clock.Second {
		w.network = networkInstant
	}
	moveRatio, isErratic := []float64{0, 0, 0.05, 1}[w.random.IntN(4)], w.random.IntN(4) == 0
	w.propose = func(v *viewer) (topology.PopID, int) {
		path, rung := w.demandTopRung(v)
		if w.random.Float64() < moveRatio {
			path = topology.PopID(w.random.IntN(len(w.pops)))
		}
		if isErratic {
			rung = w.random.IntN(rung + 1)
		}
		return path, rung
	}
	if w.random.IntN(10) == 0 {
		count := w.random.IntN(len(w.viewers)/2 + 1)
		w.viewers = w.viewers[count:]
		w.addViewers(count + w.random.IntN(count+1))
	}
}

// drawFault toggles one fault.
func (w *world) drawFault() {
	e, l, pop := w.edges[w.random.IntN(len(w.edges))], w.ledgers[w.random.IntN(len(w.ledgers))], &w.pops[w.random.IntN(len(w.pops))]
	switch w.random.IntN(10) {
	case 0:
		if e.wallet == nil {
			e.skew = clock.Millis(w.random.Int64N(2*int64(clock.MaxSkew)+1)) - clock.MaxSkew
			w.startEdge(e)
		} else {
			e.wallet = nil
		}
	case 1:
		e.isPaused = !e.isPaused
	case 2:
		w.isCut[e.name] = !w.isCut[e.name]
	case 3:
		w.isCut[l.name] = !w.isCut[l.name]
	case 4:
		w.stopLedger(l)
		w.startLedger(l)
	case 5:
		pop.isSilent = !pop.isSilent
	case 6:
		pop.byteCount, pop.epoch = 0, pop.epoch+1
	case 7:
		w.lossRatio, w.maxDelay = 0.3*w.random.Float64(), clock.Millis(w.random.IntN(800))
	case 8:
		w.meterDelay = clock.Millis(w.random.IntN(2)*w.random.IntN(40)) * clock.Second
	default:
		w.healFaults()
	}
}

func (w *world) healFaults() {
	clear(w.isCut)
	w.lossRatio, w.maxDelay, w.meterDelay = 0, 0, 0
	for _, e := range w.edges {
		if e.isPaused = false; e.wallet == nil {
			w.startEdge(e)
		}
	}
	for id := range w.pops {
		w.pops[id].isSilent = false
	}
}
