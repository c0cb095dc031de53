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

// addEntry reports whether the entry has changed t.
func (t *Total) addEntry(kind entryKind, line Line) (isChanged bool) {
	switch kind {
	case lineEntry:
		isChanged = t.lines.AddLine(line)
	case deliveryEntry:
		isChanged = t.deliveries.AddLine(line)
	case overlapEntry:
		isChanged = !t.lines.hasOverlap
		t.lines.hasOverlap = true
	}
	if isChanged {
		t.byteCount = 0
	}
	return isChanged
}

// holdsEntry reports whether an entry that has changed t is still a part of it.
func (t *Total) holdsEntry(kind entryKind, line Line) bool {
	sample := &t.lines
	if kind == deliveryEntry {
		sample = &t.deliveries
	}
	return kind == overlapEntry || line.computePriority() >= sample.lines[0].computePriority()
}

// SumBytes returns the bytes of all distinct lines. That is exact for up to ExactCount lines, or as many deliveries without
// a common line. An overlap that no sampled line shows, which is about 1/ExactCount of the bytes, counts twice.
func (t *Total) SumBytes() int64 {
	switch {
	case t.byteCount != 0:
	case len(t.lines.lines) <= ExactCount:
		t.byteCount = t.lines.EstimateBytes()
	case t.lines.hasOverlap:
		t.byteCount = min(t.lines.EstimateBytes(), t.deliveries.EstimateBytes())
	default:
		t.byteCount = t.deliveries.EstimateBytes()
	}
	return t.byteCount
}
