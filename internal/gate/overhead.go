package gate

import (
	"context"
	"errors"
	"math"
	"net/url"
	"strconv"
	"time"

	"kiwara.example/steer/internal/base/tokenbucket"
)

const (
	// headerBytes is at least the size of the headers that a platform adds to a response, without those that it echoes.
	headerBytes = 640
	// overheadWindow is the least time over which the overhead is measured, and between two requests to pay for it.
	overheadWindow = 3 * time.Second
	// overheadRenewalLead is the time before the end of a paid overhead rate at which the gate asks for the next.
	overheadRenewalLead = 2*overheadWindow + time.Second
	// An overhead below 1/minOverheadDivisor of the floor's rate is left to the media bucket, unless a request has waited.
	minOverheadDivisor = 16
	// minReloadIntervalMs bounds the rate that is requested for a manifest which has outgrown its stream map. It covers
	// the playlists of video, audio and text.
	minReloadIntervalMs = 400
)

// overhead is the bytes of a session's manifests and response headers. The media bucket pays for them, unless an edge
// has reserved a rate for ManifestBucket.
type overhead struct {
	// PaidKbps refills ManifestBucket until PaidUntil.
	PaidKbps  int64
	PaidUntil time.Time
	// IsUnpaid means that no edge answered the last request for a rate, so the gate has granted that itself.
	IsUnpaid bool
	// Bits is the overhead since MeasuredAt. LargestBits is that of the session's largest response.
	Bits, LargestBits int64
	MeasuredAt        time.Time
}

func (s *sessionState) refillOverhead(now time.Time) {
	paid := tokenbucket.Step{Kbps: s.Overhead.PaidKbps, UntilMs: s.getBucketTimeMs(s.Overhead.PaidUntil)}
	s.ManifestBucket.Refill(s.getBucketTimeMs(now), s.Grant.BucketMs, paid, tokenbucket.Step{})
}

// chargeOverhead takes a response's headers and manifestBytes from ManifestBucket, and returns the bits that this lacks.
func (e *exchange) chargeOverhead(ctx context.Context, manifestBytes int) (unpaidBits int64) {
	bits := 8 * int64(headerBytes+e.request.EchoedBytes+manifestBytes)
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	state.Overhead.Bits += bits
	state.Overhead.LargestBits = max(state.Overhead.LargestBits, 8*int64(manifestBytes))
	if kbps := state.measureOverhead(now, e.route.stream); kbps > 0 {
		go e.fetchOverheadRate(context.WithoutCancel(ctx), kbps, state.Overhead.buildQuery(now, kbps))
	}
	state.refillOverhead(now)
	paidBits := min(bits, state.ManifestBucket.Bits)
	state.ManifestBucket.Bits -= paidBits
	return bits - paidBits
}

// measureOverhead returns the rate that an edge should now be asked to pay for, or 0.
func (s *sessionState) measureOverhead(now time.Time, stream *Stream) (kbps int64) {
	measuredAt := getLater(s.Overhead.MeasuredAt, s.BucketsStartedAt)
	if now.Sub(measuredAt) < overheadWindow {
		return 0
	}
	maxKbps := max(stream.ManifestKbps, s.Overhead.LargestBits/minReloadIntervalMs)
	kbps = s.Overhead.Bits / now.Sub(measuredAt).Milliseconds()
	s.Overhead.Bits = 0
	s.Overhead.MeasuredAt = now
	isNeeded := minOverheadDivisor*kbps > s.Grant.Steps[len(s.Grant.Steps)-1].BucketKbps || s.DelayedAt.After(measuredAt) || s.Overhead.IsUnpaid
	isPaid := min(kbps, maxKbps) <= s.Overhead.PaidKbps && s.Overhead.PaidUntil.Sub(now) > overheadRenewalLead
	if !isNeeded || isPaid {
		return 0
	}
	return min(kbps+kbps/2, maxKbps, math.MaxUint16)
}

// buildQuery returns the parameters of a request for kbps. An edge without the ledger only renews the last paid rate, when that is due.
func (o *overhead) buildQuery(now time.Time, kbps int64) url.Values {
	query := url.Values{"overhead_kbps": {strconv.FormatInt(kbps, 10)}}
	if o.PaidUntil.Sub(now) > overheadRenewalLead {
		query.Set("renewed_overhead_kbps", "0")
	} else if o.PaidKbps > 0 {
		query.Set("renewed_overhead_kbps", strconv.FormatInt(o.PaidKbps, 10))
	}
	return query
}

// fetchOverheadRate asks an edge to pay for the overhead of kbps in query. After a failure, the next measurement asks again. If no
// edge answers, the session gets that rate meanwhile, and only the meters count it: an outage must not stall the lowest rung.
func (e *exchange) fetchOverheadRate(ctx context.Context, kbps int64, query url.Values) {
	sentAt := time.Now()
	grant, _, err := e.requestGrant(ctx, query)
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	state.refillOverhead(now)
	o := &state.Overhead
	o.IsUnpaid = err != nil && !errors.Is(err, ErrInvalidToken)
	if o.IsUnpaid {
		o.PaidKbps, o.PaidUntil = kbps, now.Add(overheadRenewalLead)
	} else if err == nil && grant.OverheadKbps > 0 {
		o.PaidKbps, o.PaidUntil = grant.OverheadKbps, sentAt.Add(fromMillis(grant.OverheadUntilMs))
	}
}
