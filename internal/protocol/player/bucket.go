package player

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/tokenbucket"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// TokenBucket bounds the media bytes of one session, retries included. It refills at the BucketKbps of the grant's
// current step, and holds at most GetBucketDepth of that rate.
type TokenBucket struct{ tokens tokenbucket.Bucket }

// NewTokenBucket returns the bucket of a session that joins, or that a gate sees for the first time. It holds the
// capacity of the lowest rung, whatever the ceiling is.
func NewTokenBucket(now clock.Millis, channel *topology.Channel) TokenBucket {
	bits := int64(channel.Renditions[0].BucketKbps) * int64(GetBucketDepth(channel))
	return TokenBucket{tokenbucket.Bucket{Bits: bits, RefilledAtMs: int64(now)}}
}

// Refill adds the tokens up to now. steps is the grant that has applied since the last call, so call it before each
// request and before the grant is replaced.
func (b *TokenBucket) Refill(now clock.Millis, channel *topology.Channel, steps [3]GrantStep) {
	var schedule [len(steps)]tokenbucket.Step
	for index, step := range steps {
		schedule[index] = tokenbucket.Step{Kbps: int64(step.BucketKbps), UntilMs: int64(step.Until)}
	}
	b.tokens.Refill(int64(now), int64(GetBucketDepth(channel)), schedule[:]...)
}

// SelectRung returns the highest rung up to maxRung whose largest segment the bucket can pay for. If there is none, ok
// is false and the request must wait for GetDelay.
func (b *TokenBucket) SelectRung(channel *topology.Channel, maxRung int) (rung int, ok bool) {
	for rung = maxRung; rung >= 0; rung-- {
		if computeSegmentBits(channel, rung) <= b.tokens.Bits {
			return rung, true
		}
	}
	return 0, false
}

// GetDelay returns the time until the bucket can pay for a segment of the lowest rung, if it refills at bucketKbps.
func (b *TokenBucket) GetDelay(channel *topology.Channel, bucketKbps uint32) clock.Millis {
	missingBits := max(0, computeSegmentBits(channel, 0)-b.tokens.Bits)
	return clock.Millis(numeric.DivideRoundingUp(missingBits, int64(bucketKbps)))
}

// GetByteCount returns the bytes that the bucket can pay for. It is negative after a response that was too large.
func (b *TokenBucket) GetByteCount() int64 { return b.tokens.Bits / 8 }

// TakeBytes removes the tokens of byteCount bytes that were sent, whether or not their request succeeded.
func (b *TokenBucket) TakeBytes(byteCount int64) { b.tokens.Bits -= 8 * byteCount }

func computeSegmentBits(channel *topology.Channel, rung int) int64 {
	return int64(channel.Renditions[rung].BandwidthKbps) * channel.Player.SegmentDuration.Milliseconds()
}
