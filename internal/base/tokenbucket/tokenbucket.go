// Package tokenbucket is the token bucket that bounds a session's bytes. The gate enforces it, and the simulator and the
// budget's tests model it, with this one implementation.
package tokenbucket

// Bucket is a token bucket whose rate follows a schedule. Its times are milliseconds on any one clock.
type Bucket struct {
	// Bits is negative after a charge that exceeded it.
	Bits         int64
	RefilledAtMs int64
}

// Step is the refill rate until UntilMs. The last step of a schedule never ends.
type Step struct{ Kbps, UntilMs int64 }

// Refill adds the tokens up to nowMs, and returns the rate that applies then. The bucket holds at most depthMs of its
// current rate, so a higher rate adds no tokens at once, and a lower one discards those above its capacity. steps is the
// schedule that has applied since the last call.
func (b *Bucket) Refill(nowMs, depthMs int64, steps ...Step) (kbps int64) {
	for _, step := range steps {
		kbps = step.Kbps
		if nowMs < step.UntilMs {
			break
		}
		if step.UntilMs >= b.RefilledAtMs {
			b.addTokens(step.UntilMs, depthMs, kbps)
		}
	}
	b.addTokens(max(nowMs, b.RefilledAtMs), depthMs, kbps)
	return kbps
}

func (b *Bucket) addTokens(untilMs, depthMs, kbps int64) {
	b.Bits = min(b.Bits+kbps*(untilMs-b.RefilledAtMs), kbps*depthMs)
	b.RefilledAtMs = untilMs
}

// Take removes bits if the bucket has them.
func (b *Bucket) Take(bits int64) bool {
	if bits > b.Bits {
		return false
	}
	b.Bits -= bits
	return true
}
