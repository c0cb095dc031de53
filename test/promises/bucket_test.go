//go:build extended

package promises

// grantStep is an element of X-GRANT.
type grantStep struct {
	Kbps       int   `json:"kbps"`
	BucketKbps int64 `json:"bucket_kbps"`
	UntilMs    int64 `json:"until_ms"`
}

// tokenBucket is the byte limit that a module player applies to itself.
type tokenBucket struct {
	// steps have their UntilMs on the test's clock. The last one never ends.
	steps                         []grantStep
	depthMs, levelBits, updatedMs int64
}

func (b *tokenBucket) refill(nowMs int64) {
	for {
		step := b.steps[0]
		isCurrent := len(b.steps) == 1 || step.UntilMs > nowMs
		endMs := max(b.updatedMs, step.UntilMs)
		if isCurrent {
			endMs = nowMs
		}
		b.levelBits = min(b.levelBits+(endMs-b.updatedMs)*step.BucketKbps, b.depthMs*step.BucketKbps)
		b.updatedMs = endMs
		if isCurrent {
			return
		}
		b.steps = b.steps[1:]
	}
}

// sumBitsUntil returns the tokens that b holds, and those that it gets until endMs.
func (b *tokenBucket) sumBitsUntil(endMs int64) int64 {
	bitCount := b.levelBits
	startMs := b.updatedMs
	for index, step := range b.steps {
		stepEndMs := min(max(startMs, step.UntilMs), endMs)
		if index == len(b.steps)-1 {
			stepEndMs = endMs
		}
		bitCount += step.BucketKbps * (stepEndMs - startMs)
		startMs = stepEndMs
	}
	return bitCount
}

// renewGrant replaces the steps by those of reply, which count from sentMs. It adds no tokens.
func (b *tokenBucket) renewGrant(reply steeringReply, sentMs, nowMs int64) {
	b.refill(nowMs)
	b.depthMs = reply.BucketMs
	b.steps = nil
	for _, step := range reply.Grant {
		step.UntilMs += sentMs
		b.steps = append(b.steps, step)
	}
}

func (b *tokenBucket) fallToFloor(nowMs int64) {
	b.refill(nowMs)
	b.steps = b.steps[len(b.steps)-1:]
}

// newJoinerBucket returns a full bucket for the time until the first grant. It lets a joiner fill its buffer at the
// ceiling of the session API.
func newJoinerBucket(initial ceiling, nowMs int64) tokenBucket {
	meanKbps := int64(max(ladderKbps[initial.Rung]+audioKbps, computeBandwidthKbps(0)))
	steps := []grantStep{{BucketKbps: meanKbps, UntilMs: initial.HoldUntilMs}, {BucketKbps: int64(computeBandwidthKbps(0))}}
	return tokenBucket{steps: steps, depthMs: maxBufferMs, levelBits: meanKbps * maxBufferMs, updatedMs: nowMs}
}
