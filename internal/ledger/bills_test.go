package ledger_test

import (
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

func (w *world) bill(pop topology.PopID, byteCount int64) {
	w.pops[pop].byteCount += byteCount
	micros := float64(byteCount) * float64(w.settings.Topology.Pops[pop].Price) / 1e9
	w.bills = addAt(w.bills, int(w.getWindow()), micros)
	w.billsBySecond = addAt(w.billsBySecond, int((w.now-origin)/clock.Second), micros)
}

func addAt(totals []float64, index int, amount float64) []float64 {
	totals = sliceutil.Extend(totals, index+1)
	totals[index] += amount
	return totals
}

func (w *world) readMeters() {
	t := w.settings.Topology
	for id := range w.pops {
		pop := &w.pops[id]
		pop.delayed = append(pop.delayed, &message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount, MeterEpoch: pop.epoch})
		if pop.distortCounter != nil {
			pop.delayed[len(pop.delayed)-1].CumulativeBytes = pop.distortCounter(pop.byteCount)
		}
		for ; len(pop.delayed) > 0 && clock.Millis(pop.delayed[0].MeteredAtMs) <= w.now-w.meterDelay-pop.extraDelay; pop.delayed = pop.delayed[1:] {
			readings := &message.MeterReadings{}
			if w.isMeterDelayHidden {
				pop.delayed[0].MeteredAtMs = int64(w.now)
			}
			if !pop.isSilent && (w.now-origin)%max(clock.Second, pop.readingInterval) == 0 {
				pop.delayed[0].CapacityKbps = pop.capacityKbps
				readings.Readings = pop.boundary.AppendReading(nil, t.Windows, pop.delayed[0])
			}
			w.sendToLedgers(t.Pops[id].Agent, readings)
		}
	}
}

func (w *world) countPlaying() (count int) {
	for _, v := range w.viewers {
		if v.path != topology.NoPop {
			count++
		}
	}
	return count
}

func (w *world) computeSpendRatio(window topology.BudgetWindow) float64 {
	limit, _ := w.settings.GetCap(window)
	return w.bills[window] / float64(limit)
}

func (w *world) requireWithinCap() {
	w.t.Helper()
	for window := range topology.BudgetWindow(len(w.bills)) {
		if ratio := w.computeSpendRatio(window); ratio > 1 {
			w.t.Fatalf("window %d billed %.4f of the cap", window, ratio)
		}
	}
}

// sumBills returns the bill of the seconds [from, until) after origin.
func (w *world) sumBills(from, until int) (micros float64) {
	for _, bill := range w.billsBySecond[from:min(until, len(w.billsBySecond))] {
		micros += bill
	}
	return micros
}

// computeMeanKbps returns the mean bitrate in the seconds [from, until), if all viewers use standard paths.
func (w *world) computeMeanKbps(from, until int) float64 {
	unitCost := money.Price(2000).RateAt(int64(len(w.viewers))).FractionalCostOver(clock.Millis(until-from) * clock.Second)
	return w.sumBills(from, until) / float64(unitCost)
}

// findKbpsRange returns the lowest and highest mean bitrate of any four seconds in [from, until).
func (w *world) findKbpsRange(from, until int) (lowest, highest float64) {
	var means []float64
	for second := from; second+4 <= until; second++ {
		means = append(means, w.computeMeanKbps(second, second+4))
	}
	return slices.Min(means), slices.Max(means)
}
