package gate

import (
	"encoding/json"
	"sync"
	"time"

	"kiwara.example/steer/internal/base/tokenbucket"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/protocol/promise"
)

const (
	// IdleTimeout is the time without a download after which a session's next one is an arrival.
	IdleTimeout = promise.IdleTimeoutMs * time.Millisecond
	// RenewalInterval is the least time between a gate's renewals of one session.
	RenewalInterval = promise.GateRenewalIntervalMs * time.Millisecond
	// cutGrace is the longest time for which the bucket keeps its rate after a cut, if the gate cannot substitute: the
	// player still fetches the segments that its playlist has listed, or has yet to act on CMSD.
	cutGrace = 10 * time.Second
	// bufferFillTime is the time after an arrival, or a wait for tokens, in which a player counts as filling its buffer.
	bufferFillTime = 2 * time.Second
	// defaultBucketMs is the bucket's depth for a session that was admitted while no edge answered.
	defaultBucketMs = 8000
)

// Session is what a gate remembers of one playback session. The zero value is a new session. It is safe for concurrent
// use.
type Session struct {
	mutex sync.Mutex
	state sessionState
	// isArriving is set while one request takes the session through its arrival.
	isArriving bool
	// isRefreshing is set from refreshedAt until an edge has answered with the newest grant, or none has.
	isRefreshing bool
	refreshedAt  time.Time
	// hasRenewalTimer is set while a timer waits to renew the grant between two downloads.
	hasRenewalTimer bool
}

// sessionState is the part of a Session that outlives a restart of the gate.
type sessionState struct {
	// Tokens are the playback tokens that the control plane has verified. A backend that retries can create several.
	Tokens []string
	// Grant is the newest grant. SignedGrant is its text, or empty if there is none.
	Grant       Grant
	SignedGrant string
	// SignedState is the State of the last grant that had one.
	SignedState string
	// SignedAt is Grant.SignedAtMs on the gate's clock.
	SignedAt time.Time
	RenewAt  time.Time
	// GraceKbps is the bucket's rate before the last cut. An earlier grant has paid for it until GraceUntil.
	GraceKbps  int64
	GraceUntil time.Time

	// UnusedAdmission is set from an admission until the next segment is served.
	UnusedAdmission *Admission
	// ArrivalLimit has the ceiling at which the PoP's headroom counted the session. It applies from then until ArrivalUntil.
	ArrivalLimit Step
	ArrivalUntil time.Time

	ArrivedAt      time.Time
	FirstSegmentAt time.Time
	LastRequestAt  time.Time
	LastDownloadAt time.Time
	// DownloadInterval is the longest time between two values of DownloadRequestedAt since the last renewal.
	DownloadRequestedAt time.Time
	DownloadInterval    time.Duration

	// BucketsStartedAt is time 0 of both buckets. It is zero until the first arrival.
	BucketsStartedAt time.Time
	// DelayedAt is the last time at which a request waited for tokens.
	DelayedAt      time.Time
	MediaBucket    tokenbucket.Bucket
	ManifestBucket tokenbucket.Bucket
	Overhead       overhead

	// NeedsGrace means that the session plays a stream without substitution.
	NeedsGrace bool
	Estimates  []estimate
	// Substitution is the latest one. EarlierSubstitutions are of other paths, oldest first.
	Substitution         substitution
	EarlierSubstitutions []substitution
	// Listings is keyed by the path of the requested playlist, since each may have its own numbering.
	Listings map[string]*hls.Listing `json:",omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (s *Session) MarshalJSON() ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return json.Marshal(&s.state)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Session) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &s.state) }

// CodeState passes a pointer to the state of s to the method Encode or Decode of an encoder or decoder.
func (s *Session) CodeState(code func(state any) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return code(&s.state)
}

// IsExpired reports whether the gate may forget s, because its next request would be an arrival anyway.
func (s *Session) IsExpired(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isArriving || now.Sub(s.state.LastRequestAt) <= IdleTimeout {
		return false
	}
	if len(s.state.Tokens) == 0 {
		return now.Sub(s.state.SignedAt) > RenewalInterval
	}
	// Only SignedState can renew a paused session whose token has expired.
	return !s.state.hasFloor(now)
}

// HasGrant reports whether an edge has signed a grant for the session.
func (s *Session) HasGrant() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.SignedGrant != ""
}

// GetLastRequestTime returns the zero time for a session that has never been admitted.
func (s *Session) GetLastRequestTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.LastRequestAt
}

// AcceptPush takes a verified grant that an edge sent unasked, unless the session has a newer one. signedAt is grant.SignedAtMs on
// the gate's clock.
func (s *Session) AcceptPush(grant Grant, text string, signedAt time.Time) (isAccepted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state.acceptUnasked(grant, text, signedAt)
}

// acceptCarried takes a verified grant that came with the player's request, and so may be a replay.
func (s *Session) acceptCarried(grant Grant, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := &s.state
	if grant.Session == held.Grant.Session && grant.IssuedAtMs > held.Grant.IssuedAtMs {
		held.acceptUnasked(grant, text, held.SignedAt.Add(fromMillis(grant.SignedAtMs-held.Grant.SignedAtMs)))
	}
}

// acceptUnasked postpones the gate's own renewal while the player renews its grant itself.
func (s *sessionState) acceptUnasked(grant Grant, text string, signedAt time.Time) (isAccepted bool) {
	// An edge answers this PoP's own log lines with grants of the session's first player, whose seat is in use elsewhere.
	if s.Grant.Flags&AwaitsSeat != 0 && grant.Flags&RenewedByPlayer == 0 || !s.acceptGrant(grant, text, signedAt) {
		return false
	}
	if grant.Flags&RenewedByPlayer != 0 {
		s.RenewAt = getLater(s.RenewAt, signedAt.Add(RenewalInterval))
	} else if s.RenewAt.IsZero() {
		s.RenewAt = signedAt.Add(firstRenewalDelay)
	}
	return true
}

func (s *sessionState) acceptGrant(grant Grant, text string, signedAt time.Time) bool {
	now := time.Now()
	// An edge whose clock was corrected issues grants that seem older than its earlier ones.
	replacesExpired := !now.Before(s.getStepEnd(0)) && grant.Steps[0].UntilMs > 0
	if grant.IssuedAtMs < s.Grant.IssuedAtMs && !replacesExpired {
		return false
	}
	effectiveAt := now
	if issuedAt := signedAt.Add(fromMillis(grant.IssuedAtMs - grant.SignedAtMs)); grant.Flags&EnforcedByPlayer != 0 && issuedAt.Before(now) {
		// The player's own bucket has had the new rate since then.
		effectiveAt = issuedAt
	}
	if !s.BucketsStartedAt.IsZero() {
		s.refillMedia(effectiveAt)
	}
	stepIndex := s.findStepIndex(now)
	// The floor of a session that has failed over, or whose grant has run out, is no ceiling for this PoP.
	hasCeiling := s.Grant.Steps[0].UntilMs > 0 && stepIndex < len(s.Grant.Steps)-1 && s.Grant.Flags&AwaitsPayment == 0
	if grant.Flags&ForbidsRaise != 0 && hasCeiling {
		grant.limitSteps(s.Grant.Steps[stepIndex:])
	}
	heldKbps := s.Grant.Steps[stepIndex].BucketKbps
	if s.NeedsGrace && grant.Steps[0].BucketKbps < heldKbps && (heldKbps >= s.GraceKbps || now.After(s.GraceUntil)) {
		s.GraceKbps = heldKbps
		s.GraceUntil = now.Add(min(cutGrace, s.getStepEnd(stepIndex).Sub(now)))
	}
	s.Grant = grant
	s.SignedGrant = text
	s.SignedAt = signedAt
	return true
}

func (s *sessionState) getStepEnd(index int) time.Time {
	return s.SignedAt.Add(fromMillis(s.Grant.Steps[index].UntilMs))
}

// hasFloor reports whether the grant permits an idle session to resume.
func (s *sessionState) hasFloor(now time.Time) bool {
	return now.Before(s.getStepEnd(len(s.Grant.Steps) - 1))
}

func (s *sessionState) findStepIndex(now time.Time) (index int) {
	for index < len(s.Grant.Steps)-1 && !now.Before(s.getStepEnd(index)) {
		index++
	}
	return index
}

func (s *sessionState) hasArrivalLimit(now time.Time) bool {
	return s.UnusedAdmission != nil || now.Before(s.ArrivalUntil)
}

// getCeilingKbps returns 0, which selects the lowest rendition, for a session without a grant.
func (s *sessionState) getCeilingKbps(now time.Time) int64 {
	kbps := s.Grant.Steps[s.findStepIndex(now)].CeilingKbps
	if s.hasArrivalLimit(now) {
		return min(kbps, s.ArrivalLimit.CeilingKbps)
	}
	return kbps
}

// selectAdvisedTrack returns the rendition to which a playlist or CMSD should lead the player. While it fills its
// buffer, that is one which the bucket delivers at twice real time. At the ceiling's own, filling would take a minute.
func (s *sessionState) selectAdvisedTrack(now time.Time, ladder []Track) *Track {
	bucketKbps := s.refillMedia(now)
	rung := findRung(ladder, s.getCeilingKbps(now))
	isFilling := now.Sub(getLater(s.ArrivedAt, s.DelayedAt)) < bufferFillTime
	for isFilling && rung > 0 && 2*ladder[rung].BandwidthKbps > bucketKbps {
		rung--
	}
	return &ladder[rung]
}
