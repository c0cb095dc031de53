package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

// A counter that rises is trusted, so one that lags or omits bytes bounds no bill. These tests require the finding that names its PoP,
// and that the ledger commits at most the cap.

// meterWatcher reads the leader's status after each second.
type meterWatcher struct {
	*world
	hasNamedAlphaPop      bool
	highestCommittedRatio float64
}

func (w *world) watchMeters() *meterWatcher {
	watcher := &meterWatcher{world: w}
	previous := w.afterStep
	w.afterStep = func() {
		if previous != nil {
			previous()
		}
		if w.now%clock.Second != 0 || w.findLeader() == nil {
			return
		}
		watcher.hasNamedAlphaPop = watcher.hasNamedAlphaPop || slices.Contains(w.getLedgerStatus().DoubtfulMeterPops, uint32(roletest.AlphaPop))
		if status, ok := w.findLeader().core.GetWindowStatus(w.settings.Topology.Windows.WindowAt(w.now - clock.Second)); ok {
			watcher.highestCommittedRatio = max(watcher.highestCommittedRatio, float64(status.Committed)/float64(status.Cap))
		}
	}
	return watcher
}

func (m *meterWatcher) checkFinding() error {
	if !m.hasNamedAlphaPop {
		return errors.New("no status has had AlphaPop in DoubtfulMeterPops")
	}
	return nil
}

func (m *meterWatcher) checkCommitted() error {
	return checkRange("highest committed / cap", m.highestCommittedRatio, 0, 1.001)
}

// requireLagBound is for a lag that the batches or a gap in the reports hide, so that it raises no finding.
func (m *meterWatcher) requireLagBound(lag clock.Millis) {
	for window := range topology.BudgetWindow(len(m.bills)) {
		requireWithin(m.t, "spend ratio", m.computeSpendRatio(window), 0, 1+float64(lag)/float64(m.model.Topology.Windows.Length))
	}
}

func TestMeterWithAHiddenLagIsDoubtful(t *testing.T) {
	shortOptions, replicatedOptions := defaultOptions, meterOptions
	shortOptions.window, replicatedOptions.window = 150*time.Second, 5*time.Minute
	for name, test := range map[string]struct {
		options        worldOptions
		restartSeconds []float64
		endSeconds     float64
	}{
		"hourly window":     {options: hourlyOptions, endSeconds: 3600},
		"short windows":     {options: shortOptions, endSeconds: 600},
		"changes of leader": {replicatedOptions, []float64{100, 150, 170}, 300},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, test.options).watchMeters()
			w.delayMeters(clock.Minute, true)
			for _, seconds := range test.restartSeconds {
				w.runUntil(seconds)
				w.restartLeader()
			}
			w.runUntil(test.endSeconds)
			require.NoError(t, errors.Join(w.checkFinding(), w.checkCommitted()))
		})
	}
}

func TestBatchedCounterWithAHiddenLagExceedsTheCapByAtMostThatLag(t *testing.T) {
	t.Parallel()
	var excess error
	for _, period := range []clock.Millis{15, 60, 100} {
		for _, phase := range []clock.Millis{0, 35} {
			w := newWorld(t, meterOptions).watchMeters()
			w.delayMeters(20*clock.Second, true)
			w.batchCounters(period, phase)
			w.runUntil(540)
			w.requireLagBound(20 * clock.Second)
			excess = errors.Join(excess, w.checkCommitted())
		}
	}
	require.NoError(t, excess)
}

func TestCounterThatFallsBehindDuringAGapIsDoubtful(t *testing.T) {
	for gapName, setGap := range gapFaults {
		for name, injectFault := range map[string]func(*world){
			"same leader": func(*world) {},
			"new leader":  (*world).restartLeader,
			"reset": func(w *world) {
				pop := &w.pops[roletest.AlphaPop]
				pop.epoch, pop.byteCount, pop.distortCounter = 1, 0, nil
			},
		} {
			for _, lagSeconds := range []int{30, 60, 1000} {
				t.Run(fmt.Sprint(gapName, ", ", name, ", lagSeconds ", lagSeconds), func(t *testing.T) {
					t.Parallel()
					w := newSteadyWorld(t).watchMeters()
					setGap(w.world, true)
					w.runUntil(70)
					w.delayCounter(lagSeconds)
					w.runUntil(120)
					setGap(w.world, false)
					w.runUntil(140)
					injectFault(w.world)
					countedShare := w.findLowestCountedShare(150)
					w.runUntil(280)
					require.NoError(t, w.checkCommitted())
					if gapName == "no requests" && (lagSeconds == 30 || lagSeconds == 1000 && name == "reset") {
						w.runUntil(360)
						w.requireLagBound(30 * clock.Second)
					} else {
						require.NoError(t, w.checkFinding())
					}
					if lagSeconds == 1000 {
						requireWithin(t, "counted spend / bill behind a counter that stands still", countedShare, 1, 2.5)
					}
				})
			}
		}
	}
}

func TestCounterThatOmitsBytesIsDoubtful(t *testing.T) {
	for name, test := range map[string]struct {
		newWorld    func(*testing.T) *world
		injectFault func(*world)
	}{
		"under passive players": {func(t *testing.T) *world { return newEmptyPassiveWorld(t, false) }, func(w *world) {
			w.addViewers(100)
			w.runUntil(100)
			w.pops[roletest.AlphaPop].isSilent = true
			w.delayCounter(30)
			w.runUntil(150)
			w.pops[roletest.AlphaPop].isSilent = false
			w.runUntil(240)
		}},
		"between two periodic readings": {newPeriodicWorld, func(w *world) {
			w.dropCounterBytes(290)
			w.runUntil(620)
		}},
		"in a second gap": {newSteadyWorld, func(w *world) {
			pop := &w.pops[roletest.AlphaPop]
			pop.isSilent = true
			w.runUntil(120)
			pop.isSilent = false
			w.runUntil(125)
			pop.isSilent = true
			w.dropCounterBytes(165)
			w.runUntil(185)
			pop.isSilent = false
			w.runUntil(240)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := test.newWorld(t).watchMeters()
			test.injectFault(w.world)
			require.NoError(t, errors.Join(w.checkFinding(), w.checkCommitted()))
		})
	}
}

func TestTrueMeterIsNotDoubtful(t *testing.T) {
	for name, injectFault := range map[string]func(*world){
		"late":     func(w *world) { w.meterDelay = clock.Minute },
		"periodic": func(w *world) { w.pops[roletest.AlphaPop].readingInterval = clock.Minute },
		"batched":  func(w *world) { w.batchCounters(60, 35) },
		"of a PoP that fails and recovers": func(w *world) {
			w.network = networkBlocked
			w.runUntil(66)
			w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 2 }
			w.runUntil(70)
			w.network = networkNormal
			w.runUntil(150)
			w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 2 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSteadyWorld(t).watchMeters()
			injectFault(w.world)
			w.runUntil(300)
			if w.hasNamedAlphaPop {
				t.Error("a status has had AlphaPop in DoubtfulMeterPops")
			}
		})
	}
}
