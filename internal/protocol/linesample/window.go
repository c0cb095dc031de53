package linesample

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
)

// windowSamples has the totals of one budget window. An edge infers a line's PoP from its present settings and keys, so a
// repeat can arrive under another PoP. The line then counts only for the PoP of its first arrival.
type windowSamples struct {
	totals            map[topology.PopID]*keyedTotal
	lines, deliveries lineIndex
	// version is that of the window's last change.
	version uint64
	// repeats is the result of getRepeats for each PoP, or nil after a change.
	repeats map[topology.PopID]repeatSum
}

// repeatSum is the part of a PoP's Total that has arrived earlier under other PoPs.
type repeatSum struct {
	byteCount, lineCount int64
	// isSampled means that the PoP or one of those has more than ExactCount lines.
	isSampled bool
	// isRegrouped means that a line has arrived in different deliveries.
	isRegrouped bool
}

// getRepeats uses whole deliveries in the same cases as Total.SumBytes.
func (w *windowSamples) getRepeats(pop topology.PopID) repeatSum {
	if w.repeats == nil && len(w.lines.shared)+len(w.deliveries.shared) > 0 {
		w.repeats = w.sumRepeats(&w.lines, lineEntry)
		for pop, deliveries := range w.sumRepeats(&w.deliveries, deliveryEntry) {
			if deliveries.isSampled && !w.repeats[pop].isRegrouped && !w.totals[pop].lines.hasOverlap {
				w.repeats[pop] = deliveries
			}
		}
	}
	return w.repeats[pop]
}

// sumRepeats weights an entry by the higher threshold of two samples. Its priority is the same in both, so that is its
// chance to be in both.
func (w *windowSamples) sumRepeats(index *lineIndex, kind entryKind) map[topology.PopID]repeatSum {
	sums := map[topology.PopID]repeatSum{}
	for _, line := range index.shared {
		for _, repeated := range line.holders {
			total, sum := w.totals[repeated.pop], sums[repeated.pop]
			threshold := int64(math.MaxInt64)
			for _, earlier := range line.holders {
				if earlier.precedes(repeated) {
					other := w.totals[earlier.pop]
					threshold = min(threshold, other.getSample(kind).computeThreshold())
					sum.isSampled = sum.isSampled || total.lines.isFull() || other.lines.isFull()
					sum.isRegrouped = sum.isRegrouped || earlier.delivery != repeated.delivery
				}
			}
			if threshold < math.MaxInt64 {
				sum.byteCount += max(line.ByteCount, threshold, total.getSample(kind).computeThreshold())
				sum.lineCount += int64(max(1, line.LineCount))
				sums[repeated.pop] = sum
			}
		}
	}
	return sums
}
