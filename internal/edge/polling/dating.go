package polling

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// DelayTolerance is the difference within which two delays count as the same.
	DelayTolerance clock.Millis = 500
	// confirmationGap is the least time between the arrivals of two records that confirm a delay.
	confirmationGap = 2 * DelayTolerance
	// setBackRecordCount is the length of a delayRun that proves a clock to have been set back.
	setBackRecordCount = 3
	// RelearnTimeout is the time without a record near the smallest delay after which that delay is forgotten.
	RelearnTimeout = clock.Minute
)

// playerClock dates CMCD events, whose timestamps are on a clock that may be wrong by any amount.
//
// A record's delay is its arrival time minus its timestamp: the clock's offset plus the time in transit and in queues.
// The smallest delay of a session stands for the offset. It is used only once a record that arrived at least
// confirmationGap later has had the same delay: a backlog arrives all at once, so it cannot confirm itself.
//
// A queue keeps the order of its records, and a resent backlog arrives at once. Only a clock that was set back repeats
// earlier timestamps at the pace at which they were made.
//
// A stream that is always late looks like a clock that is behind, so a delay counts as an offset only on such evidence.
type playerClock struct {
	smallestDelay clock.Millis
	// maxTransit is the part of smallestDelay that is not shown to be an offset.
	maxTransit clock.Millis
	// firstSeenAt and lastSeenAt are the first and last arrival of a record near smallestDelay, or 0.
	firstSeenAt, lastSeenAt clock.Millis
	newestTimestamp         clock.Millis
	repeated                delayRun
}

// delayRun counts consecutive records that have the same delay, and arrive at least confirmationGap apart.
type delayRun struct {
	delay, countedAt clock.Millis
	recordCount      int
}

func (r *delayRun) addRecord(now, delay clock.Millis) {
	if delay < r.delay-DelayTolerance || delay > r.delay+DelayTolerance {
		*r = delayRun{delay: delay}
	}
	if now-r.countedAt >= confirmationGap {
		r.countedAt = now
		r.recordCount++
	}
}

// dateRecord returns the time on the edge's clock at which a record that arrives now was made. It returns false while
// the smallest delay is unconfirmed. The record's token or state was issued at issuedAt.
func (c *playerClock) dateRecord(now, timestamp, issuedAt clock.Millis) (measuredAt clock.Millis, dated bool) {
	delay := now - timestamp
	// The player's clock counts as right unless it dates the record before its token, or an earlier record has shown its offset.
	var maxTransit clock.Millis
	if c.firstSeenAt != 0 {
		maxTransit = max(0, c.maxTransit+delay-c.smallestDelay)
	} else if timestamp >= issuedAt-DelayTolerance {
		maxTransit = max(0, delay)
	}
	if timestamp < c.newestTimestamp-DelayTolerance {
		c.repeated.addRecord(now, delay)
	} else {
		c.repeated = delayRun{}
		c.newestTimestamp = timestamp
	}
	switch {
	case c.repeated.recordCount >= setBackRecordCount:
		*c = playerClock{smallestDelay: delay, maxTransit: c.maxTransit, firstSeenAt: now - confirmationGap, lastSeenAt: now, newestTimestamp: timestamp}
	case delay < c.smallestDelay-DelayTolerance || now-c.lastSeenAt > RelearnTimeout:
		*c = playerClock{smallestDelay: delay, maxTransit: maxTransit, firstSeenAt: now, lastSeenAt: now, newestTimestamp: timestamp}
	case delay <= c.smallestDelay+DelayTolerance:
		c.smallestDelay = min(c.smallestDelay, delay)
		c.maxTransit = min(c.maxTransit, maxTransit)
		c.lastSeenAt = now
	}
	return timestamp + c.smallestDelay - max(c.maxTransit, DelayTolerance), c.lastSeenAt-c.firstSeenAt >= confirmationGap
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
