package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestSpendOfAGapHasItsWindowAndPrice(t *testing.T) {
	for name, change := range map[string]func(*world){
		"steady audience":  func(*world) {},
		"growing audience": func(w *world) { w.addViewers(2 * len(w.viewers)) },
		"audience leaves":  func(w *world) { w.viewers = w.viewers[:len(w.viewers)/5] },
		"audience leaves, price rises, new leader": func(w *world) {
			w.viewers = w.viewers[:len(w.viewers)/5]
			w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 })
			w.runUntil(620)
			w.restartLeader()
		},
	} {
		for _, gapSeconds := range []float64{120, 480} {
			t.Run(fmt.Sprint(name, ", ", gapSeconds, " s on each side of a boundary"), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, worldOptions{viewerCount: 50, window: 10 * time.Minute, capKbps: 10_000})
				w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 2 }
				w.runUntil(600 - gapSeconds)
				w.pops[roletest.AlphaPop].isSilent = true
				w.runUntil(610)
				change(w)
				w.runUntil(600 + gapSeconds)
				w.pops[roletest.AlphaPop].isSilent = false
				w.runUntil(1210)
				for window := range topology.BudgetWindow(2) {
					requireWithin(t, fmt.Sprint("reported spend / bill of window ", window), w.sumReportedSpend(window)/w.bills[window], 0.98, 1.02)
				}
			})
		}
	}
}

func TestBaselineDividesThePassiveSpendOfLostReadings(t *testing.T) {
	t.Parallel()
	w := newEmptyPassiveWorld(t, false)
	w.addViewers(100)
	w.runUntil(120)
	pop := &w.pops[roletest.AlphaPop]
	pop.isSilent = true
	w.runUntil(240)
	baseline := &message.MeterReading{Pop: uint32(roletest.AlphaPop), MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount, MeterEpoch: pop.epoch}
	w.viewers = w.viewers[:20]
	w.runUntil(360)
	pop.isSilent = false
	w.beforeSend = func(payload proto.Message) {
		if readings, isReadings := payload.(*message.MeterReadings); isReadings {
			readings.WindowBaselines = []*message.MeterReading{baseline}
		}
	}
	w.runUntil(370)
	requireWithin(t, "reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.999, 1.001)
}

func TestBaselinesShowTheSpendBeforeTheFirstReading(t *testing.T) {
	t.Parallel()
	options := defaultOptions
	options.arePopsSilent = true
	w := newWorld(t, options)
	var baselines []*message.MeterReading
	for id, pop := range w.pops {
		baselines = append(baselines, &message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount, MeterEpoch: pop.epoch})
	}
	w.runUntil(40)
	for id := range w.pops {
		w.pops[id].isSilent = false
	}
	w.beforeSend = func(payload proto.Message) {
		if readings, isReadings := payload.(*message.MeterReadings); isReadings {
			readings.WindowBaselines = baselines
		}
	}
	w.runUntil(50)
	requireWithin(t, "reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.95, 1.001)
}

// No message shows when these players have left.
func TestPassiveSpendOfAGapIsDividedByTime(t *testing.T) {
	t.Parallel()
	w := newEmptyPassiveWorld(t, false)
	w.addViewers(100)
	w.runUntil(120)
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(240)
	w.viewers = w.viewers[:20]
	w.runUntil(360)
	w.pops[roletest.AlphaPop].isSilent = false
	w.runUntil(370)
	requireWithin(t, "reported spend / that of an even gap", w.sumReportedSpend(0)/(w.sumBills(0, 120)+w.sumBills(120, 360)/2), 0.98, 1.02)
	requireWithin(t, "reported spend / bill of both windows", (w.sumReportedSpend(0)+w.sumReportedSpend(1))/w.sumBills(0, 368), 0.99, 1.01)
}

func TestBacklogOfReadingsInOneMessageDatesTheSpend(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newUngatedOptions(player.Passive, 20, 20_000))
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(10)
	pop := &w.pops[roletest.AlphaPop]
	pop.isSilent = true
	backlog := &message.MeterReadings{}
	for second := 11; second <= 250; second++ {
		w.runUntil(float64(second))
		backlog.Readings = append(backlog.Readings, &message.MeterReading{MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount})
		w.setPausedShare(0.7 * float64((w.now-origin)/clock.Minute%2))
	}
	w.sendToLedgers(w.settings.Topology.Pops[roletest.AlphaPop].Agent, backlog)
	w.runUntil(260)
	for window := range topology.BudgetWindow(4) {
		requireWithin(t, "reported spend / bill", w.sumReportedSpend(window)/w.bills[window], 0.99, 1.01)
	}
}
