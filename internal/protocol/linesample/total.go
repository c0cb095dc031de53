package linesample

// Total sums the distinct lines of one Key. The zero value is empty.
type Total struct {
	lines, deliveries Sample
	// byteCount is the result of SumBytes, or 0 after a change.
	byteCount int64
}

// entryKind is the part of a Total that an entry belongs to.
type entryKind uint8

const (
	lineEntry entryKind = iota
	deliveryEntry
	// overlapEntry has no line, and sets hasOverlap.
	overlapEntry
)

func (t *Total) getSample(kind entryKind) *Sample {
	if kind == deliveryEntry {
		return &t.deliveries
	}
	return &t.lines
}

// holdsEntry reports whether an entry that has changed t is still a part of it.
func (t *Total) holdsEntry(kind entryKind, line Line) bool {
	return kind == overlapEntry || line.computePriority() >= t.getSample(kind).lines[0].computePriority()
}

// SumBytes returns the bytes of all distinct lines. That is exact for up to ExactCount lines, or as many deliveries without
// a common line. An overlap that no sampled line shows, which is about 1/ExactCount of the bytes, counts twice.
func (t *Total) SumBytes() int64 {
	switch {
	case t.byteCount != 0:
	case !t.lines.isFull():
		t.byteCount = t.lines.EstimateBytes()
	case t.lines.hasOverlap:
		t.byteCount = min(t.lines.EstimateBytes(), t.deliveries.EstimateBytes())
	default:
		t.byteCount = t.deliveries.EstimateBytes()
	}
	return t.byteCount
}
