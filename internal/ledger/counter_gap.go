package ledger

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// A counter lacks the bytes before its first reading, those before a reset, and those of a stall that ends without its backlog. The log
// lines of such a gap add to the counter, where any others overlap with it. A PoP whose log is its meter has nothing but gaps.

// maxGapCount limits the gaps of one PoP and window. The lines of an older one count as overlapping.
const maxGapCount = 16

// pendingGap is the interval of a reading that may leave a gap. Its parts have the PoP's spend before that reading.
type pendingGap struct {
	id    topology.PopID
	parts []*message.CounterGap
}

// beginGap precedes a reading of id at until. Only the first and the last window of the interval can have other readings.
func (m *meter) beginGap(id topology.PopID, from, until clock.Millis) pendingGap {
	windows := m.model.Topology.Windows
	first, last := windows.WindowAt(from), windows.WindowAt(until-1)
	if from == 0 {
		first = last
	}
	gap := pendingGap{id: id}
	for _, window := range slices.Compact([]topology.BudgetWindow{first, last}) {
		total := findPopSpend(m.findWindow(window), id)
		gap.parts = append(gap.parts, &message.CounterGap{
			FromMs: int64(max(from, windows.StartOf(window))), UntilMs: int64(min(until, windows.StartOf(window+1))), BoundMicros: total.GetBoundMicros(),
			MeteredBytes: total.GetMeteredBytes(), MeteredMicros: total.GetMeteredMicros(), MeteredRequests: total.GetMeteredRequests(),
		})
	}
	return gap
}

// recordGap follows the reading, and keeps what it has added for the gap. isEstimated is that of message.CounterGap.
func (m *meter) recordGap(pending pendingGap, isEstimated bool) {
	for _, gap := range pending.parts {
		window := m.model.Topology.Windows.WindowAt(clock.Millis(gap.FromMs))
		total := m.openPopSpend(window, pending.id)
		if total == nil {
			continue
		}
		if last := len(total.Gaps) - 1; last >= 0 {
			gap.FromMs = min(gap.UntilMs, max(gap.FromMs, total.Gaps[last].UntilMs))
		}
		gap.BoundMicros, gap.MeteredMicros = total.BoundMicros-gap.BoundMicros, total.MeteredMicros-gap.MeteredMicros
		gap.MeteredBytes, gap.MeteredRequests = total.MeteredBytes-gap.MeteredBytes, total.MeteredRequests-gap.MeteredRequests
		if resumedAtMs := int64(m.resumedAt); gap.FromMs < resumedAtMs && resumedAtMs < gap.UntilMs && gap.MeteredBytes == 0 {
			total.Gaps = append(total.Gaps, &message.CounterGap{FromMs: gap.FromMs, UntilMs: resumedAtMs, IsEstimated: true})
			gap.FromMs = resumedAtMs
		}
		gap.IsEstimated = isEstimated || gap.FromMs < int64(m.resumedAt)
		if last := len(total.Gaps) - 1; last >= 0 && canExtendGap(total.Gaps[last], gap) {
			total.Gaps[last].UntilMs = gap.UntilMs
		} else {
			total.Gaps = append(total.Gaps[max(0, len(total.Gaps)+1-maxGapCount):], gap)
		}
		m.fillGaps(linesample.Key{Window: window, Pop: pending.id})
	}
}

// canExtendGap reports whether only lines count for both gaps, and next follows previous.
func canExtendGap(previous, next *message.CounterGap) bool {
	return previous.UntilMs == next.FromMs && previous.IsEstimated == next.IsEstimated && previous.BoundMicros == previous.MeteredMicros &&
		next.BoundMicros == 0 && next.MeteredBytes == 0
}

// fillGaps raises the spend of each gap of key to its lines.
func (m *meter) fillGaps(key linesample.Key) {
	for _, gap := range findPopSpend(m.findWindow(key.Window), key.Pop).GetGaps() {
		earlier, later := m.sumLogsUntil(key, clock.Millis(gap.FromMs)), m.sumLogsUntil(key, clock.Millis(gap.UntilMs))
		added := &message.PopSpend{
			Pop: uint32(key.Pop), MeteredBytes: later.LoggedBytes - earlier.LoggedBytes - gap.MeteredBytes,
			MeteredMicros:   max(0, later.LoggedMicros-earlier.LoggedMicros-gap.MeteredMicros),
			MeteredRequests: max(0, later.LoggedRequests-earlier.LoggedRequests-gap.MeteredRequests),
		}
		if added.MeteredBytes <= 0 {
			continue
		}
		m.addPopSpend(key.Window, added)
		gap.MeteredBytes, gap.MeteredRequests = gap.MeteredBytes+added.MeteredBytes, gap.MeteredRequests+added.MeteredRequests
		gap.MeteredMicros += added.MeteredMicros
		rise := money.Micros(max(0, gap.MeteredMicros-gap.BoundMicros))
		if gap.IsEstimated {
			m.replaceUnattributed(key.Window, rise)
		}
		m.addBound(key.Window, key.Pop, rise)
		gap.BoundMicros += int64(rise)
	}
}
