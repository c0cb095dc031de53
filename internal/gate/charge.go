package gate

import (
	"context"
	"slices"
	"time"
)

const (
	// bucketTimeout is longer than any player waits for a response.
	bucketTimeout = 30 * time.Second
	// bucketPollInterval is the longest time until a waiting request notices a raise.
	bucketPollInterval = 100 * time.Millisecond
	// errorPageBytes is at least the size of nginx's body for a range beyond the end of a file.
	errorPageBytes = 256
	// A segment below 1/minSegmentDivisor of its track's usual size may still grow before the platform sends it.
	minSegmentDivisor = 4
	// minEstimateAge is the time in which the platform has opened the file of a response.
	minEstimateAge = 250 * time.Millisecond
	// defaultInitBytes is charged for an initialization segment of unknown length.
	defaultInitBytes = 2048
	// maxEstimates is the number of estimated charges of a session at which its next request waits for a correction.
	maxEstimates = 6
)

// estimate is the charge for a segment that the packager was still writing.
type estimate struct {
	URI  string
	Bits int64
	At   time.Time
}

// computeCharge returns the most bytes that the request gets from a file of fileSize bytes, which is -1 if unknown.
func (e *exchange) computeCharge(track *Track, fileSize int64) (byteCount int64, isEstimate bool) {
	span := e.span
	if e.request.HasIfRange {
		// Responses have no validator, so a server ignores the range.
		span = wholeFile
	}
	usualSize := [...]int64{kindSegment: track.SegmentBytes, kindPart: track.PartBytes, kindInit: defaultInitBytes}[e.route.kind]
	switch {
	case fileSize < 0:
		// A server that does not know the length ignores Range.
		return usualSize, true
	case e.route.isMedia() && span.last >= fileSize && fileSize < usualSize/minSegmentDivisor:
		return usualSize, true
	case e.span.first >= fileSize:
		// The file may have grown since its size was read. Otherwise nginx answers 416, with its added headers twice.
		return max(int64(errorPageBytes+headerBytes+e.request.EchoedBytes), span.countBytes(fileSize+usualSize)), false
	default:
		return span.countBytes(fileSize), false
	}
}

func (e *exchange) recordEstimate(uri string, bits int64) {
	state := e.lockState()
	defer e.unlockState()
	state.Estimates = append(slices.Clip(state.Estimates), estimate{URI: uri, Bits: bits, At: time.Now()})
}

// correctEstimates charges the true size of each estimated segment that is now complete. An estimate is a peak bitrate,
// which exceeds the bucket's rate. Some origins never state a length, so it reads the oldest beyond maxEstimates.
func (e *exchange) correctEstimates(ctx context.Context) {
	estimates := e.copyState().Estimates
	for position, pending := range estimates {
		isOverdue := len(estimates)-position >= maxEstimates
		isRecent := time.Since(pending.At) < minEstimateAge
		if isRecent && !isOverdue {
			return
		}
		status, size := e.platform.GetSize(ctx, pending.URI)
		if isUnknown := status == statusOK && size < 0; isUnknown && isOverdue {
			status, size = e.platform.MeasureSize(ctx, pending.URI)
		} else if isUnknown || isRecent {
			return
		}
		state := e.lockState()
		if index := slices.Index(state.Estimates, pending); index >= 0 {
			state.Estimates = slices.Concat(state.Estimates[:index], state.Estimates[index+1:])
			if status == statusOK {
				state.MediaBucket.Bits += pending.Bits - 8*size
			}
		}
		e.unlockState()
	}
}

// takeTokens takes bits from the session's bucket if it has them now.
func (e *exchange) takeTokens(bits int64) bool {
	state := e.lockState()
	defer e.unlockState()
	state.refillMedia(time.Now())
	return bits <= 0 || state.MediaBucket.Take(bits)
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
