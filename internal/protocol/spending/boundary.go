package spending

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// MaxReadingCount bounds the readings that a pop-agent or the ledger queues. It holds several of the largest posts.
const MaxReadingCount = 4096

// BoundaryReadings keeps one PoP's meter readings on both sides of the latest budget window boundary. A pop-agent
// repeats them, so that a ledger that was unreachable at the boundary can still divide the bytes between the windows.
type BoundaryReadings struct {
	before, after, latest *message.MeterReading
}

// AppendReading records reading, and appends to pending the readings that the pop-agent must send.
func (b *BoundaryReadings) AppendReading(pending []*message.MeterReading, windows topology.BudgetWindows, reading *message.MeterReading) []*message.MeterReading {
	if b.latest != nil && reading.MeteredAtMs > b.latest.MeteredAtMs &&
		windows.WindowAt(clock.Millis(reading.MeteredAtMs)-1) > windows.WindowAt(clock.Millis(b.latest.MeteredAtMs)-1) {
		b.before = b.latest
		b.after = reading
	} else if b.before != nil {
		pending = append(pending, b.before, b.after)
	}
	b.latest = reading
	return append(pending, reading)
}
