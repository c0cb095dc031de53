package spendlimit

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// expirySlotCount exceeds the seconds of the longest period.
	expirySlotCount = 256
	// An expiryWheel's schedule has steps of fineStepSeconds for coarseStepSeconds, and then of coarseStepSeconds.
	fineStepSeconds   = 4
	coarseStepSeconds = 16
)

// expiryWheel is a sum of rates that each end at a whole second. A rate may be negative.
type expiryWheel struct {
	// slots holds the rate that ends at each second after second, modulo expirySlotCount.
	slots              [expirySlotCount]money.Rate
	second, lastSecond int64
	total              money.Rate
}

// addCharge adds rate until at least until on any PoP's clock. A negative rate undoes an earlier call.
func (w *expiryWheel) addCharge(rate money.Rate, until clock.Millis) {
	w.add(rate, int64(numeric.DivideRoundingUp(until+spending.Guard, clock.Second)))
}

// addCredit subtracts rate until at most until.
func (w *expiryWheel) addCredit(rate money.Rate, until clock.Millis) {
	w.add(-rate, int64(until/clock.Second))
}

func (w *expiryWheel) add(rate money.Rate, endSecond int64) {
	if endSecond > w.second && rate != 0 {
		w.slots[endSecond%expirySlotCount] += rate
		w.total += rate
		w.lastSecond = max(w.lastSecond, endSecond)
	}
}

// advance drops the rates that have ended at now.
func (w *expiryWheel) advance(now clock.Millis) {
	second := int64(now / clock.Second)
	for w.second < min(second, w.lastSecond) {
		w.second++
		w.total -= w.slots[w.second%expirySlotCount]
		w.slots[w.second%expirySlotCount] = 0
	}
	w.second = max(w.second, second)
}

// appendSchedule appends an upper bound of the sum, with few steps, to the empty schedule buffer.
func (w *expiryWheel) appendSchedule(buffer spending.Schedule) spending.Schedule {
	rate := w.total
	highest := rate
	for second := w.second + 1; second <= w.lastSecond || highest != 0; second++ {
		rate -= w.slots[second%expirySlotCount]
		isFineEnd := second%fineStepSeconds == 0 && second-w.second <= coarseStepSeconds
		if isFineEnd || second%coarseStepSeconds == 0 {
			buffer = buffer.AppendStep(clock.Millis(second)*clock.Second, highest)
			highest = rate
		}
		highest = max(highest, rate)
	}
	return buffer.AppendStep(spending.Forever, 0)
}
