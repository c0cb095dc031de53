package gate

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// bucketTimeout is longer than any player waits for a response.
	bucketTimeout = 30 * time.Second
	// bucketPollInterval is the longest time until a waiting request notices a raise.
	bucketPollInterval = 100 * time.Millisecond
	// minChargeBytes is about the size of a response's headers. It bounds the rate of requests that fail or ask for a byte.
	minChargeBytes = 400
	// defaultInitBytes is charged for an initialization segment of unknown length.
	defaultInitBytes = 2048
	// maxEstimates is the number of estimated charges that a session keeps for correction.
	maxEstimates = 6
)

// estimate is the charge for a segment that the packager was still writing.
type estimate struct {
	URI  string
	Bits int64
}

// computeCharge returns the bits that the request gets from a file of fileSize bytes, which is -1 if unknown.
func (e *exchange) computeCharge(track *Track, fileSize int64) int64 {
	size := fileSize
	span, isByteRange := strings.CutPrefix(e.request.Range, "bytes=")
	firstText, lastText, hasDash := strings.Cut(span, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 56)
	last, lastErr := strconv.ParseUint(lastText, 10, 56)
	switch {
	case fileSize < 0:
		// A server that does not know the length ignores Range.
		size = [...]int64{kindSegment: track.SegmentBytes, kindPart: track.PartBytes, kindInit: defaultInitBytes}[e.route.kind]
	case !isByteRange || !hasDash || firstErr != nil || e.request.IfRange != "":
	case lastErr == nil && last >= first:
		size = min(fileSize, int64(last-first+1))
	case lastText == "" && int64(first) < fileSize:
		size = fileSize - int64(first)
	case lastText == "":
		// The file may have grown since its size was read.
		size = track.SegmentBytes
	}
	return 8 * max(size, minChargeBytes)
}

func (e *exchange) recordEstimate(uri string, bits int64) {
	state := e.lockState()
	defer e.unlockState()
	state.Estimates = append(state.Estimates[max(0, len(state.Estimates)+1-maxEstimates):], estimate{URI: uri, Bits: bits})
}

// correctEstimates charges the true size of each estimated segment that is now complete. An MPD declares peak bitrates,
// which exceed the bucket's rate.
func (e *exchange) correctEstimates(ctx context.Context) {
	for _, pending := range e.copyState().Estimates {
		status, size := e.platform.GetSize(ctx, pending.URI)
		state := e.lockState()
		if index := slices.Index(state.Estimates, pending); index >= 0 && status == statusOK && size >= 0 {
			state.Estimates = slices.Concat(state.Estimates[:index], state.Estimates[index+1:])
			state.MediaBucket.Bits += pending.Bits - 8*size
		}
		e.unlockState()
	}
}

// takeTokens takes bits from the session's bucket if it has them now.
func (e *exchange) takeTokens(bits int64) bool {
	state := e.lockState()
	defer e.unlockState()
	state.refillMedia(time.Now())
	return state.MediaBucket.Take(bits)
}

// awaitTokens takes bits from the session's bucket, and reports whether it did so in time. A response that is larger
// than the bucket is paid one full bucket at a time, so that it does not starve the session's smaller requests.
func (e *exchange) awaitTokens(ctx context.Context, bits int64) bool {
	deadline := time.Now().Add(bucketTimeout)
	for paidBits := int64(0); paidBits < bits; {
		takenBits, wait := e.takePartialCharge(bits - paidBits)
		paidBits += takenBits
		if wait > 0 && (time.Now().After(deadline) || e.platform.Sleep(ctx, min(wait, bucketPollInterval)) != nil) {
			e.lockState().MediaBucket.Bits += paidBits
			e.unlockState()
			return false
		}
	}
	return true
}

func (e *exchange) takePartialCharge(bits int64) (takenBits int64, wait time.Duration) {
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	state.recordActivity(now, e.route)
	bucketKbps := state.refillMedia(now)
	bits = min(bits, max(1, bucketKbps*state.Grant.BucketMs))
	if state.MediaBucket.Take(bits) {
		return bits, 0
	}
	state.DelayedAt = now
	return 0, fromMillis((bits-state.MediaBucket.Bits)/max(1, bucketKbps) + 1)
}

func refuseExcess() Response {
	return refuse(statusTooManyRequests, "the session has requested more bytes than its grant covers")
}
