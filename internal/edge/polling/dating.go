package polling

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// MinTransit is assumed for the fastest event of a player whose clock is right.
	MinTransit clock.Millis = 500
	// maxTrustedOffset is how far a player's clock may seem to be ahead, and still count as right.
	maxTrustedOffset = telemetry.MaxWindow
	// stepConfirmationDelay separates a clock that was set from a batch of resent events that were made before an earlier step.
	stepConfirmationDelay = clock.Second
)

// playerClock dates CMCD events, whose timestamps are on a clock that may be wrong by any amount. An event is made after its
// token is issued and before it arrives, so each one bounds the clock's offset from both sides. Bounds that exclude the
// earlier ones show that the clock was set, which happened after the last event on the former clock was made.
type playerClock struct {
	// The clock is ahead by minOffset to maxOffset, if lastMeasuredAt is not 0.
	minOffset, maxOffset clock.Millis
	lastMeasuredAt       clock.Millis
	// steppedAt is 0, or when the first event on a clock that was set arrived. stepOffset then bounds the offset from above.
	steppedAt, stepOffset clock.Millis
}

// dateRecord returns the time on the edge's clock at which a record that arrives now was made. Unless the bounds allow a right
// clock, that is the earliest possible time. The record's token was issued at issuedAt.
func (c *playerClock) dateRecord(now, timestamp, issuedAt clock.Millis) (measuredAt clock.Millis) {
	minOffset, maxOffset := timestamp-now, timestamp-min(now, issuedAt-clock.MaxSkew)
	switch {
	case c.lastMeasuredAt == 0:
	case minOffset > c.maxOffset || maxOffset < c.minOffset:
		c.steppedAt, c.stepOffset = now, timestamp-c.lastMeasuredAt
	default:
		minOffset, maxOffset = max(minOffset, c.minOffset), min(maxOffset, c.maxOffset)
		if c.steppedAt != 0 && now-c.steppedAt >= stepConfirmationDelay && c.stepOffset >= minOffset {
			maxOffset = min(maxOffset, c.stepOffset)
		}
	}
	c.minOffset, c.maxOffset = minOffset, maxOffset
	measuredAt = timestamp - maxOffset
	if minOffset <= maxTrustedOffset {
		measuredAt = timestamp - min(maxOffset, max(minOffset+MinTransit, 0))
	}
	c.lastMeasuredAt = max(c.lastMeasuredAt, measuredAt)
	return measuredAt
}

// estimateHistory dates a player's throughput estimate, which it repeats in each poll until its next download.
type estimateHistory struct {
	// changedAt is when the estimate became value. seenAt is the time of the last poll. Before the first estimate, only a
	// starting player's poll counts.
	changedAt, seenAt clock.Millis
	value             uint32
}

// recordPoll returns the time in ms from the last change of the estimate of p to p.Measurement.At.
func (h *estimateHistory) recordPoll(p *Poll) (unchangedMs uint16) {
	if p.Source == FromGate {
		// A gate does not know the player's estimate.
		return 0
	}
	at := p.Measurement.At
	value := cmp.Or(p.EstimateDigest, p.EstimateKbps)
	if value != 0 && value != h.value {
		h.value = value
		if p.EchoedEstimate != 0 && p.EchoedEstimate != value {
			// A peer may have answered the last poll.
			h.seenAt = max(h.seenAt, p.State.IssuedAt)
		}
		// The estimate changed after that poll, and describes a path only since the player's arrival there.
		h.changedAt = min(at, max(h.seenAt, p.State.MovedAt)+p.TTL)
	}
	p.EchoedEstimate = cmp.Or(value, p.EchoedEstimate)
	if h.value != 0 || p.Source != FromReload {
		h.seenAt = p.RepliedAt
	}
	return uint16(min(max(at-h.changedAt, 0), math.MaxUint16))
}
