package linesample

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// threshold has the priorities up to which the two samples of a Total ignore an entry. They only rise.
//
// Of the lines of hundreds of edges, a ledger takes few. So its receipts state its thresholds, and a sender leaves out the entries
// that it would ignore. The message repeats them, and a ledger whose own are lower, as after a restart, refuses it. Its samples are
// therefore the same as if it had been sent everything.
type threshold struct{ lines, deliveries float64 }

func (t threshold) excludes(c *change) bool {
	switch c.kind {
	case lineEntry:
		return t.lines > 0 && c.line.computePriority() <= t.lines
	case deliveryEntry:
		return t.deliveries > 0 && c.line.computePriority() <= t.deliveries
	default:
		return false
	}
}

// DecodeKey returns the key of sample.
func DecodeKey(sample *message.LogSample) Key {
	return Key{Window: topology.BudgetWindow(sample.Window), Pop: topology.PopID(sample.Pop)}
}

func (t threshold) newSample(key Key) *message.LogSample {
	return &message.LogSample{Window: int64(key.Window), Pop: uint32(key.Pop), LineThreshold: t.lines, DeliveryThreshold: t.deliveries}
}

func (s *Set) findThreshold(key Key) threshold {
	if w := s.windows[key.Window]; w != nil && w.totals[key.Pop] != nil {
		total := w.totals[key.Pop]
		return threshold{total.lines.findLowestPriority(), total.deliveries.findLowestPriority()}
	}
	return threshold{}
}

// NeedsOmittedEntries reports whether the sender of changes has left out entries that s may take. s must then not merge them.
func (s *Set) NeedsOmittedEntries(changes *message.LogChanges) bool {
	for _, sample := range changes.Samples {
		key := DecodeKey(sample)
		if own := s.findThreshold(key); !s.isDeleted(key.Window) && (sample.LineThreshold > own.lines || sample.DeliveryThreshold > own.deliveries) {
			return true
		}
	}
	return false
}
