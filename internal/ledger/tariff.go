package ledger

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A request count is false if it exceeds one for each minResponseBytes by more than pendingRequestCount, which may await their bytes.
const (
	minResponseBytes    = 64
	pendingRequestCount = 1000
)

// maxDownloadLength is the time for which bytes can rise without a new request. popMeter.readings span it.
const maxDownloadLength = ratePeriod

// requestMargin covers the requests with which joiners fill their buffers, and those that are repeated.
const requestMargin = 1.1

// increment is the rise of a PoP's counters. Its cost is the difference of two rounded totals, so rounding errors do not accumulate.
type increment struct {
	fromBytes, untilBytes, fromRequests, untilRequests int64
	// fee is the highest of the increment's time. If it is 0, so are the requests.
	fee money.RequestPrice
	// isBound means that the meter gave no usable request count.
	isBound bool
}

func (i increment) computeCost(price money.Price) money.Micros {
	return computeCost(price, i.fromBytes, i.untilBytes) + i.fee.CostOf(i.untilRequests) - i.fee.CostOf(i.fromRequests)
}

// splitAt returns the parts of i before and after the counter value atBytes. It divides the requests as the bytes.
func (i increment) splitAt(atBytes int64) (earlier, later increment) {
	earlier, later = i, i
	earlier.untilBytes, later.fromBytes = atBytes, atBytes
	if atBytes < i.untilBytes {
		earlier.untilRequests -= int64(float64(i.untilRequests-i.fromRequests) * float64(i.untilBytes-atBytes) / float64(i.untilBytes-i.fromBytes))
	}
	later.fromRequests = earlier.untilRequests
	return earlier, later
}

// findIncrement returns the rise from previous, which is nil for a counter's start, to next in [from, until).
func (m *meter) findIncrement(id topology.PopID, from, until clock.Millis, previous, next *message.MeterReading) increment {
	i := increment{fromBytes: previous.GetCumulativeBytes(), untilBytes: next.CumulativeBytes, fee: m.terms.findHighestFee(id, from, until)}
	if i.fee == 0 {
		return i
	}
	i.fromRequests, i.untilRequests = previous.GetCumulativeRequests(), next.CumulativeRequests
	byteCount, requestCount := i.untilBytes-i.fromBytes, i.untilRequests-i.fromRequests
	isMissing := i.untilRequests == 0 || byteCount > 0 && m.pops[id].hasStuckRequestCount(previous, next) || i.fromRequests == 0 && i.fromBytes > 0
	if i.isBound = isMissing || requestCount < 0 || requestCount > byteCount/minResponseBytes+pendingRequestCount; i.isBound {
		if pop := &m.pops[id]; pop.stalledSince != 0 && previous == pop.getLastReading() {
			from = min(from, pop.stalledSince)
		}
		i.fromRequests, i.untilRequests = 0, m.boundRequestCount(id, from, until, byteCount, i.fee)
	}
	return i
}

// hasStuckRequestCount reports whether next repeats a request count that has stood still for longer than a download lasts.
func (p *popMeter) hasStuckRequestCount(previous, next *message.MeterReading) bool {
	isOldRepeat := func(reading *message.MeterReading) bool {
		return reading.GetCumulativeRequests() == next.CumulativeRequests && clock.Millis(next.MeteredAtMs-reading.GetMeteredAtMs()) >= maxDownloadLength
	}
	return isOldRepeat(previous) || slices.ContainsFunc(p.readings, isOldRepeat)
}

// boundRequestCount returns the requests of id in [from, until), in which it has sent byteCount. The sessions that report make theirs
// at a known rate. The modeled sessions, and the bytes beyond all grants, count as the lowest rung, which has the most requests per byte.
func (m *meter) boundRequestCount(id topology.PopID, from, until clock.Millis, byteCount int64, fee money.RequestPrice) int64 {
	// The charges end at the checkpoint.
	lead := max(0, until-m.checkpoint)
	charged := m.pops[id].charges.sumFields(from-lead, until-lead)
	feeShare := m.computeMaxFeeShare(id, fee)
	// charged.cost includes the offset, which would feed this result back into itself.
	fees := cmp.Or(charged.fees, feeShare*charged.used) + feeShare*charged.modeled
	byteShare := money.Fractional(1 - numeric.DivideOrZero(cmp.Or(charged.fees, feeShare*charged.used), charged.used))
	unchargedCost := max(0, money.Fractional(m.model.Topology.Pops[id].Price.CostOf(byteCount))-byteShare*(charged.used+charged.modeled)-charged.unused)
	return int64(math.Ceil(float64(requestMargin*fees+unchargedCost*feeShare/(1-feeShare)) * 1e6 / float64(fee)))
}

// computeMaxFeeShare returns the highest part of a player's cost on id that is fees.
func (m *meter) computeMaxFeeShare(id topology.PopID, fee money.RequestPrice) (share money.Fractional) {
	t := m.model.Topology
	for index := range t.Channels {
		feeRate, byteRate := t.Channels[index].ComputeFeeRate(fee), t.Pops[id].Price.RateAt(int64(t.Channels[index].Renditions[0].BilledKbps))
		share = max(share, money.Fractional(feeRate)/money.Fractional(feeRate+byteRate))
	}
	return share
}

// computeHighestCost returns the cost of findIncrement at the highest price of its time.
func (m *meter) computeHighestCost(id topology.PopID, from, until clock.Millis, previous, next *message.MeterReading) money.Micros {
	return m.findIncrement(id, from, until, previous, next).computeCost(m.terms.findHighestPrice(id, from, until))
}

// computeLastCost returns the cost of the rise from previous to next at the price of the latter.
func (m *meter) computeLastCost(id topology.PopID, previous, next *message.MeterReading) money.Micros {
	until := clock.Millis(next.MeteredAtMs)
	price, _ := m.terms.findPriceAt(id, until)
	i := m.findIncrement(id, clock.Millis(previous.MeteredAtMs), until, previous, next)
	return price.CostOf(i.untilBytes-i.fromBytes) + i.fee.CostOf(i.untilRequests-i.fromRequests)
}

// measureRate is popMeter.measureRate for pop, which has the readings of id, with the fees.
func (m *meter) measureRate(id topology.PopID, pop *popMeter) (rate money.Rate, from, until clock.Millis) {
	if rate, from, until = pop.measureRate(m.model.Topology.Pops[id].Price); until > from {
		i := m.findIncrement(id, from, until, pop.readings[0], pop.getLastReading())
		rate += i.fee.RateAt(i.untilRequests-i.fromRequests, until-from)
	}
	return rate, from, until
}

// findHighestFee returns the highest fee of pop in [from, until), on any PoP's clock.
func (h termsHistory) findHighestFee(pop topology.PopID, from, until clock.Millis) (highest money.RequestPrice) {
	first, end := h.findRange(from-spending.Guard, until+spending.Guard)
	for index := first; index < len(h); index++ {
		// A PoP that the terms lack has its first fee.
		if int(pop) < len(h[index].fees) {
			if highest = max(highest, h[index].fees[pop]); index+1 >= end {
				break
			}
		}
	}
	return highest
}

// findTariffPeriod returns the price and the fee of pop at instant, and the time at which either changes.
func (h termsHistory) findTariffPeriod(pop topology.PopID, instant clock.Millis) (price money.Price, fee money.RequestPrice, until clock.Millis) {
	getFee := func(index int) money.RequestPrice {
		// A PoP that the terms lack has its first fee.
		for int(pop) >= len(h[index].fees) {
			index++
		}
		return h[index].fees[pop]
	}
	first, _ := h.findRange(instant, instant)
	price, fee = h.getPrice(first, pop), getFee(first)
	for index := first + 1; index < len(h); index++ {
		if h.getPrice(index, pop) != price || getFee(index) != fee {
			return price, fee, h[index].from
		}
	}
	return price, fee, spending.Forever
}
