package supervised

import (
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/supervision"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/transport"
)

// offsetClock adds the launcher's offset to the system clock.
type offsetClock struct {
	host.Clock
	faults *atomic.Pointer[supervision.Faults]
	// readAt is the true time of the latest reading.
	readAt time.Time
}

func (c *offsetClock) Read(instant time.Time) (time.Duration, time.Time) {
	c.readAt = instant
	monotonic, systemTime := c.Clock.Read(instant)
	return monotonic, systemTime.Add(c.faults.Load().ClockOffset)
}

// partitionedTransport drops all messages to and from the peers that the launcher has blocked.
type partitionedTransport struct {
	host.Transport
	faults *atomic.Pointer[supervision.Faults]
}

func (t partitionedTransport) Send(to topology.NodeID, envelope link.Envelope) {
	if faults := t.faults.Load(); !faults.BlockedPeers[to] && !slices.Contains(faults.BlockedRecipients, to) {
		t.Transport.Send(to, envelope)
	}
}

func (t partitionedTransport) CompleteBatch(batch []transport.Delivery) []transport.Delivery {
	faults := t.faults.Load()
	batch = t.Transport.CompleteBatch(batch)
	return slices.DeleteFunc(batch, func(delivery transport.Delivery) bool {
		return faults.BlockedPeers[delivery.From] || slices.Contains(faults.BlockedSenders, delivery.From)
	})
}
