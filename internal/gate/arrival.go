package gate

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/protocol/promise"
)

const (
	admissionWindow = promise.AdmissionWindowMs * time.Millisecond
	// AdmissionLifetime is the time from a request for admission in which the pop-agent expects the first segment to be served.
	AdmissionLifetime = time.Second
	// admissionTimeout covers a whole admission window, and exceeds the 8 s after which ExoPlayer retries by itself.
	admissionTimeout       = 12 * time.Second
	admissionRetryInterval = 500 * time.Millisecond
	// arrivalPollInterval is how often a request checks on the arrival that another request of its session is making.
	arrivalPollInterval = 10 * time.Millisecond
	maxTokensPerSession = 4
)

var errNotAdmitted = errors.New("the session is not admitted")

type arrivalStatus uint8

const (
	arrivalComplete arrivalStatus = iota
	arrivalClaimed
	arrivalInProgress
)

// awaitAdmission returns at once for a session that plays on. It holds any other request until the session is admitted.
func (e *exchange) awaitAdmission(ctx context.Context) error {
	deadline := time.Now().Add(admissionTimeout)
	for time.Now().Before(deadline) {
		switch e.claimArrival() {
		case arrivalComplete:
			return nil
		case arrivalClaimed:
			err := e.retryArrival(ctx, deadline)
			e.finishArrival(err == nil)
			return err
		case arrivalInProgress:
			if err := e.platform.Sleep(ctx, arrivalPollInterval); err != nil {
				return err
			}
		}
	}
	return errNotAdmitted
}

func (e *exchange) claimArrival() arrivalStatus {
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	isActive := now.Sub(state.LastDownloadAt) <= IdleTimeout && state.Grant.Flags&AwaitsSeat == 0
	// A paused player goes on reloading its playlist, which is no arrival while its floor is reserved, and does not exempt
	// its next download from admission.
	isPaused := now.Sub(state.LastRequestAt) <= IdleTimeout && (state.hasFloor(now) || state.SignedGrant == "")
	needsNoAdmission := e.route.kind == kindInit || e.route.isManifest() && !state.LastDownloadAt.IsZero()
	switch {
	case (isActive || isPaused && needsNoAdmission) && state.Grant.Channel != "" && slices.Contains(state.Tokens, e.token):
		state.recordActivity(now, e.route)
		return arrivalComplete
	case e.session.isArriving:
		return arrivalInProgress
	default:
		e.session.isArriving = true
		return arrivalClaimed
	}
}

func (s *sessionState) recordActivity(now time.Time, target *route) {
	s.LastRequestAt = now
	if target.isMedia() {
		s.LastDownloadAt = now
	}
}

func (e *exchange) finishArrival(isAdmitted bool) {
	state := e.lockState()
	defer e.unlockState()
	e.session.isArriving = false
	if !isAdmitted {
		return
	}
	if state.SignedGrant == "" {
		floor := Step{BucketKbps: e.route.stream.Ladders[0][0].BandwidthKbps}
		state.Grant = Grant{Channel: e.route.stream.Channel, BucketMs: defaultBucketMs, Steps: [3]Step{2: floor}}
	}
	now := time.Now()
	if now.Sub(state.SignedAt) > IdleTimeout && state.findStepIndex(now) == 1 {
		// The session may have played elsewhere meanwhile, and the push that ended this grant may have been lost.
		state.Grant.Steps[1].UntilMs = now.Sub(state.SignedAt).Milliseconds()
	}
	state.addToken(e.token)
	state.ArrivedAt = now
	state.LastRequestAt = now
	if !e.hasSkippedAdmission {
		state.LastDownloadAt = now
	}
	state.NeedsGrace = !e.route.stream.Substitute
	if state.BucketsStartedAt.IsZero() {
		state.startBuckets(now)
	}
}

func (s *sessionState) addToken(token string) {
	if !slices.Contains(s.Tokens, token) {
		s.Tokens = append(s.Tokens[max(0, len(s.Tokens)+1-maxTokensPerSession):], strings.Clone(token))
	}
}

func (e *exchange) retryArrival(ctx context.Context, deadline time.Time) error {
	for {
		err := e.attemptArrival(ctx)
		if err == nil || errors.Is(err, ErrInvalidToken) || !time.Now().Before(deadline) {
			return err
		}
		if err := e.platform.Sleep(ctx, admissionRetryInterval); err != nil {
			return err
		}
	}
}

// attemptArrival asks an edge for the grant if necessary, and the pop-agent for admission. Each verifies the token.
func (e *exchange) attemptArrival(ctx context.Context) error {
	held := e.copyState()
	canVerifyToken := e.gate.IsSelfRun || slices.Contains(held.Tokens, e.token)
	if !e.isPaidFor(&held) || !canVerifyToken {
		reason := noRenewal
		if held.SignedGrant != "" && canVerifyToken {
			reason = renewResuming
		}
		err := e.fetchGrant(ctx, reason)
		held = e.copyState()
		// With no edge, the pop-agent alone admits a player that fails over to this PoP, at the floor.
		mayLackGrant := e.gate.IsSelfRun && held.SignedGrant == "" && !errors.Is(err, ErrInvalidToken)
		if err != nil && !mayLackGrant {
			return err
		}
		if err == nil && !e.isPaidFor(&held) {
			return errNotAdmitted
		}
	}
	if !e.gate.IsSelfRun {
		e.hasSkippedAdmission = e.route.kind == kindInit
		return nil
	}
	// Shaka Player gets HLS initialization segments from its first pathway, whichever one it plays from.
	e.hasSkippedAdmission = e.route.kind == kindInit && held.SignedGrant != "" && slices.Contains(held.Tokens, e.token)
	if e.hasSkippedAdmission {
		return nil
	}
	query := url.Values{"pop": {e.gate.Pop}, "token": {e.token}, "grant": {held.SignedGrant}}
	if held.SignedGrant == "" {
		query.Set("channel", e.route.stream.Channel)
	}
	return e.requestAdmission(ctx, Admission{Query: query.Encode(), Limit: held.Grant.Steps[0]})
}

// isPaidFor reports whether the grant of state permits the request to arrive. An initialization segment is no failover.
func (e *exchange) isPaidFor(state *sessionState) bool {
	return state.hasFloor(time.Now()) && (state.Grant.Flags&AwaitsPayment == 0 || e.route.kind == kindInit)
}

// Admission is the pop-agent's permission to serve a session's first segment until ExpiresAt.
type Admission struct {
	// Query repeats the request for it.
	Query string
	// Limit is the ceiling at which the pop-agent counts the session.
	Limit     Step
	ExpiresAt time.Time
}

func (e *exchange) requestAdmission(ctx context.Context, requested Admission) error {
	requested.ExpiresAt = time.Now().Add(AdmissionLifetime)
	hasBitrateLimit, err := e.platform.RequestAdmission(ctx, requested.Query)
	if err != nil {
		return err
	}
	limit := Step{CeilingKbps: math.MaxInt32, BucketKbps: math.MaxInt32}
	if hasBitrateLimit {
		limit.CeilingKbps = requested.Limit.CeilingKbps
	}
	if hasBitrateLimit && !e.route.stream.Substitute {
		// Only the bucket limits a player that ignores the advised rendition.
		limit.BucketKbps = cmp.Or(requested.Limit.BucketKbps, e.route.stream.Ladders[0][0].BandwidthKbps)
	}
	state := e.lockState()
	defer e.unlockState()
	if !time.Now().Before(state.ArrivalUntil) || limit.CeilingKbps < state.ArrivalLimit.CeilingKbps {
		state.ArrivalLimit = limit
	}
	state.UnusedAdmission = &requested
	return nil
}

// Arrival is a session's first segment, which the platform may send only after Confirm.
type Arrival struct {
	exchange *exchange
	// Admission is the one that Confirm has used. It is nil if another request of the session has used it.
	Admission *Admission
}

// Confirm reports whether the segment may be sent now. That can be long after the session's admission, because the player
// began with a manifest or the origin was slow. The segment then falls into windows in which the pop-agent has not counted
// it, so the session is admitted again.
func (a *Arrival) Confirm(ctx context.Context) bool {
	e := a.exchange
	unused, isExpired := e.useAdmission()
	if isExpired && e.requestAdmission(ctx, *unused) == nil {
		unused, isExpired = e.useAdmission()
	}
	if isExpired {
		// The player's retry waits for admission, as any arrival does.
		e.lockState().LastDownloadAt = time.Time{}
		e.unlockState()
		return false
	}
	a.Admission = unused
	return true
}

// Cancel follows Confirm if the segment was not sent. The session's next segment is then its first.
func (a *Arrival) Cancel() {
	state := a.exchange.lockState()
	defer a.exchange.unlockState()
	state.UnusedAdmission = cmp.Or(state.UnusedAdmission, a.Admission)
}

func (e *exchange) hasUnusedAdmission() bool {
	defer e.unlockState()
	return e.lockState().UnusedAdmission != nil
}

// useAdmission returns the session's unused admission, or nil. Unless that has expired, the session's first window starts.
func (e *exchange) useAdmission() (unused *Admission, isExpired bool) {
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	unused = state.UnusedAdmission
	if unused == nil || now.After(unused.ExpiresAt) {
		return unused, unused != nil
	}
	// The PoP counts the window from a moment later, when it has sent the response.
	state.ArrivalUntil = now.Add(AdmissionLifetime + admissionWindow)
	state.UnusedAdmission = nil
	return unused, false
}

func (e *exchange) copyState() sessionState {
	state := e.lockState()
	defer e.unlockState()
	return *state
}
