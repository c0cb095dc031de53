package oracle

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// meterCommitLength is how much of its work a ledger leader may lose.
const meterCommitLength = 14 * clock.Second

// readingLog has the readings of one PoP that the ledger must have applied. It divides the bytes between two of them by time, so
// its figures are exact only from one to another.
type readingLog struct {
	delivered []deliveredReading
	// sent has all readings. If one is false, the ledger's figures for the PoP are estimates.
	sent []*message.MeterReading
	// newestMs is the latest time in sent.
	newestMs int64
}

type deliveredReading struct {
	// second is the scenario second of the reading.
	second      int
	deliveredAt clock.Millis
}

// dropSince drops the readings that were delivered at or after instant.
func (l *readingLog) dropSince(instant clock.Millis) {
	l.delivered = slices.DeleteFunc(l.delivered, func(r deliveredReading) bool { return r.deliveredAt >= instant })
}

// dropNewest drops the last reading, which waits for the next one if the edges' grants do not explain it.
func (l *readingLog) dropNewest() {
	newest, _ := l.findNeighbors(math.MaxInt32)
	l.delivered = slices.DeleteFunc(l.delivered, func(r deliveredReading) bool { return r.second == newest })
}

// isTruthful reports whether every reading has shown the bytes that pop had billed at its time.
func (l *readingLog) isTruthful(b *bill, pop topology.PopID) bool {
	totals := []int64{0}
	for _, micros := range b.initialMicros {
		totals = append(totals, totals[len(totals)-1]+micros[pop])
	}
	return !slices.ContainsFunc(l.sent, func(reading *message.MeterReading) bool {
		second := int(max(0, clock.Millis(reading.MeteredAtMs)-b.initial.Windows.Origin) / clock.Second)
		micros := int64(computeReadingCost(&b.initial.Pops[pop], reading))
		return reading.MeterEpoch != l.sent[0].MeterEpoch || second+1 < len(totals) && (micros < totals[second] || micros > totals[second+1])
	})
}

func computeReadingCost(pop *topology.Pop, reading *message.MeterReading) money.Micros {
	return pop.Price.CostOf(reading.CumulativeBytes) + pop.RequestPrice.CostOf(reading.CumulativeRequests)
}

// findNeighbors returns the scenario seconds that enclose second and the nearest readings on both of its sides.
func (l *readingLog) findNeighbors(second int) (before, after int) {
	before, after = math.MinInt32, math.MaxInt32
	for _, reading := range l.delivered {
		if reading.second < second {
			before = max(before, reading.second)
		} else {
			after = min(after, reading.second+1)
		}
	}
	return before, after
}
