package linesample

import "kiwara.example/steer/internal/protocol/message"

// Total sums the distinct lines of one Key. The zero value is empty.
type Total struct {
	lines, deliveries Sample
	// The unsent entries have changed their sample since the last message.
	unsentLines, unsentDeliveries []Line
}

// AddDelivery adds the lines of one request.
func (t *Total) AddDelivery(lines []Line) {
	var delivery Line
	for _, line := range lines {
		delivery.Hash += line.Hash
		delivery.ByteCount += line.ByteCount
	}
	if t.deliveries.AddLine(delivery) {
		t.unsentDeliveries = append(t.unsentDeliveries, delivery)
	}
	for index, line := range lines {
		// With the index, a line that is repeated inside the delivery is an overlap too.
		line.Delivery = uint32(delivery.Hash) + uint32(index)
		if t.lines.AddLine(line) {
			t.unsentLines = append(t.unsentLines, line)
		}
	}
}

// SumBytes returns the bytes of all distinct lines. That is exact for up to ExactCount lines, or as many deliveries without
// a common line. An overlap that no sampled line shows, which is about 1/ExactCount of the bytes, counts twice.
func (t *Total) SumBytes() int64 {
	switch {
	case len(t.lines.lines) <= ExactCount:
		return t.lines.EstimateBytes()
	case t.lines.hasOverlap:
		return min(t.lines.EstimateBytes(), t.deliveries.EstimateBytes())
	default:
		return t.deliveries.EstimateBytes()
	}
}

// TakeMessage returns the changes since the last message, or everything if isWhole. It returns nil if that is nothing.
func (t *Total) TakeMessage(key Key, isWhole bool) *message.LogSample {
	lines := t.unsentLines
	deliveries := t.unsentDeliveries
	t.unsentLines = nil
	t.unsentDeliveries = nil
	if isWhole || len(lines) > ExactCount {
		lines = t.lines.ListLines()
		deliveries = t.deliveries.ListLines()
	}
	if len(lines)+len(deliveries) == 0 {
		return nil
	}
	return &message.LogSample{
		Window: int64(key.Window), Pop: uint32(key.Pop), Lines: encodeLines(lines), Deliveries: encodeLines(deliveries), HasOverlap: t.lines.hasOverlap,
	}
}

// MergeMessage adds the content of another node's message.
func (t *Total) MergeMessage(received *message.LogSample) {
	t.lines.hasOverlap = t.lines.hasOverlap || received.HasOverlap
	t.lines.addEncoded(received.Lines)
	t.deliveries.addEncoded(received.Deliveries)
}

func encodeLines(lines []Line) *message.LogLines {
	encoded := &message.LogLines{}
	for _, line := range lines {
		encoded.Hashes = append(encoded.Hashes, line.Hash)
		encoded.ByteCounts = append(encoded.ByteCounts, line.ByteCount)
		encoded.Deliveries = append(encoded.Deliveries, line.Delivery)
	}
	return encoded
}

func (s *Sample) addEncoded(encoded *message.LogLines) {
	for index := range min(len(encoded.GetHashes()), len(encoded.GetByteCounts()), len(encoded.GetDeliveries())) {
		s.AddLine(Line{encoded.Hashes[index], encoded.ByteCounts[index], encoded.Deliveries[index]})
	}
}
