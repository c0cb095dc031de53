package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestCounterThatSticksDuringAGapInItsReadingsRefundsNothing(t *testing.T) {
	t.Parallel()
	options := defaultOptions
	options.window = 5 * time.Minute
	w := newWorld(t, options)
	w.runUntil(60)
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(80)
	w.freezeCounter(roletest.AlphaPop)
	w.runUntil(200)
	w.pops[roletest.AlphaPop].isSilent = false
	requireWithin(t, "counted spend / bill", w.findLowestCountedShare(200), 1, 1.5)
	w.pops[roletest.AlphaPop].distortCounter = nil
	w.runUntil(250)
	requireWithin(t, "counted spend / bill after the counter's rise", float64(w.getStatus(0).Spent)/w.sumBills(0, 247), 1, 1.05)
}

// delayCounter stops the counter of AlphaPop for secondCount readings. From then on it is that much behind.
func (w *world) delayCounter(secondCount int) {
	var values []int64
	w.pops[roletest.AlphaPop].distortCounter = func(byteCount int64) int64 {
		values = append(values, byteCount)
		return values[max(0, len(values)-1-secondCount)]
	}
}

// gapFaults each withhold the readings or the requests from the ledger's leader.
var gapFaults = map[string]func(w *world, isActive bool){
	"no readings": func(w *world, isActive bool) { w.pops[roletest.AlphaPop].isSilent = isActive },
	"no requests": func(w *world, isActive bool) {
		for _, e := range w.edges {
			w.isCut[e.name] = isActive
		}
	},
	"ledger cut off": func(w *world, isActive bool) { w.isCut[w.ledgers[0].name] = isActive },
	"ledger stopped": func(w *world, isActive bool) {
		if w.stopLedger(w.ledgers[0]); !isActive {
			w.startLedger(w.ledgers[0])
		}
	},
}

// newSteadyWorld returns a world at second 60 whose viewers play one rung on AlphaPop.
func newSteadyWorld(t *testing.T) *world {
	options := defaultOptions
	options.window = 5 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 2 }
	w.runUntil(60)
	return w
}

func TestGapWithATrueCounterIsRefunded(t *testing.T) {
	for gapName, setGap := range gapFaults {
		for name, change := range map[string]func(*world){
			"steady audience":    func(*world) {},
			"growing audience":   func(w *world) { w.addViewers(len(w.viewers) / 3) },
			"audience leaves":    func(w *world) { w.viewers = w.viewers[:len(w.viewers)/5] },
			"counter catches up": func(w *world) { w.delayCounter(20) },
		} {
			t.Run(gapName+", "+name, func(t *testing.T) {
				t.Parallel()
				w := newSteadyWorld(t)
				setGap(w, true)
				w.runUntil(90)
				change(w)
				w.runUntil(120)
				setGap(w, false)
				w.runUntil(140)
				w.pops[roletest.AlphaPop].distortCounter = nil
				w.runUntil(160)
				requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 157), 1, 1.05)
			})
		}
	}
}

func TestPeriodicCounterThatSticksRefundsNothing(t *testing.T) {
	t.Parallel()
	w := newSteadyWorld(t)
	w.pops[roletest.AlphaPop].readingInterval = clock.Minute
	w.runUntil(130)
	w.freezeCounter(roletest.AlphaPop)
	requireWithin(t, "counted spend / bill", w.findLowestCountedShare(150), 1, 1.5)
}

func TestPeriodicMeterRefundsOverstatedUse(t *testing.T) {
	t.Parallel()
	options := defaultOptions
	options.window = 20 * time.Minute
	w := newWorld(t, options)
	w.runUntil(10)
	for _, v := range w.viewers[:len(w.viewers)/3] {
		v.pollsWhilePaused = true
	}
	w.runUntil(120)
	for id := range w.pops {
		w.pops[id].readingInterval = clock.Minute
	}
	w.runUntil(900)
	for id := range w.pops {
		w.pops[id].readingInterval = 0
	}
	w.runUntil(920)
	requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 917), 1, 1.01)
}

func TestBatchedCounterRefundsSmallSegments(t *testing.T) {
	t.Parallel()
	options := defaultOptions
	options.window = 20 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 2 }
	w.sizeFactor = 0.93
	var shownBytes int64
	w.pops[roletest.AlphaPop].distortCounter = func(byteCount int64) int64 {
		if (w.now-origin)%(2*clock.Minute) <= clock.Second || w.now >= origin+18*clock.Minute {
			shownBytes = byteCount
		}
		return shownBytes
	}
	w.runUntil(1100)
	requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 1097), 1, 1.015)
}

// newPeriodicWorld returns a steady world at second 250 whose AlphaPop has sent one reading a minute since second 60.
func newPeriodicWorld(t *testing.T) *world {
	options := defaultOptions
	options.window = 20 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 2 }
	w.runUntil(60)
	w.pops[roletest.AlphaPop].readingInterval = clock.Minute
	w.runUntil(250)
	return w
}

// measureSettledShare returns the counted spend divided by the bill at second 620, after 20 s of current readings.
func (w *world) measureSettledShare() float64 {
	w.runUntil(600)
	w.pops[roletest.AlphaPop].readingInterval = 0
	w.runUntil(620)
	return float64(w.getStatus(0).Spent) / w.sumBills(0, 617)
}

func TestPeriodicMeterRefundsSmallSegments(t *testing.T) {
	t.Parallel()
	w := newPeriodicWorld(t)
	w.sizeFactor = 0.3
	w.runUntil(400)
	w.sizeFactor = 1
	requireWithin(t, "counted spend / bill", w.measureSettledShare(), 1, 1.01)
}

func TestPeriodicCounterThatRepeatsAValueRefundsNothing(t *testing.T) {
	t.Parallel()
	w := newPeriodicWorld(t)
	w.dropCounterBytes(400)
	requireWithin(t, "counted spend / bill", w.measureSettledShare(), 1, 1.3)
}

// dropCounterBytes stops the counter of AlphaPop until untilSeconds. It then rises without the bytes of that time.
func (w *world) dropCounterBytes(untilSeconds float64) {
	pop := &w.pops[roletest.AlphaPop]
	frozenBytes := pop.byteCount
	w.freezeCounter(roletest.AlphaPop)
	w.runUntil(untilSeconds)
	droppedBytes := pop.byteCount - frozenBytes
	pop.distortCounter = func(byteCount int64) int64 { return byteCount - droppedBytes }
}
