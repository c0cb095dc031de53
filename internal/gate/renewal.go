package gate

import (
	"context"
	"errors"
	"net/url"
	"strconv"
	"time"
)

const (
	// firstRenewalDelay leaves a player that polls the time to do so. For any other, the first renewal chooses the edge
	// that decides from the PoP's log.
	firstRenewalDelay = 4 * time.Second
	// renewalRetryInterval follows a renewal that no edge answered.
	renewalRetryInterval = 5 * time.Second
	// refreshLead is the time before the end of a module's ceiling by which its edge has renewed that.
	refreshLead = 2 * time.Second
	// refreshTimeout is the longest wait of a request for a newer grant. A module reports a request as late after 1 s.
	refreshTimeout = 500 * time.Millisecond
	// minRefreshInterval limits the requests to edges that a client can cause by asking for renditions above its ceiling.
	minRefreshInterval = time.Second
)

// renewalReason is the parameter "renew". With one, the edge issues a new grant unless the player polls.
type renewalReason string

const (
	noRenewal renewalReason = ""
	// renewPlaying is for a session that has not paused, which outlives its token.
	renewPlaying renewalReason = "playing"
	// renewResuming is for a session whose grant has expired, which the edge treats as a joiner.
	renewResuming renewalReason = "resuming"
)

// claimRenewal reports whether the caller must renew the session's grant.
func (e *exchange) claimRenewal() bool {
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	if now.Before(state.RenewAt) || !e.route.isMedia() && state.SignedGrant != "" {
		return false
	}
	state.RenewAt = now.Add(renewalRetryInterval)
	state.DownloadInterval = 0
	return true
}

// claimRenewalTimer returns the time until the next renewal is due, if the session's next download may come only after its
// ceiling has ended. Otherwise it returns 0, and that download renews the grant.
func (e *exchange) claimRenewalTimer() (delay time.Duration) {
	if !e.route.isMedia() {
		return 0
	}
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	if !state.DownloadRequestedAt.IsZero() {
		state.DownloadInterval = max(state.DownloadInterval, now.Sub(state.DownloadRequestedAt))
	}
	state.DownloadRequestedAt = now
	// Segments differ in length.
	nextDownloadAt := now.Add(state.DownloadInterval * 3 / 2)
	if ceilingEnd := state.getStepEnd(0); e.session.hasRenewalTimer || !now.Before(state.RenewAt) || !state.RenewAt.Before(ceilingEnd) || nextDownloadAt.Before(ceilingEnd) {
		return 0
	}
	e.session.hasRenewalTimer = true
	return state.RenewAt.Sub(now)
}

func (e *exchange) renewGrantAfter(ctx context.Context, delay time.Duration) {
	// A platform's timer counts whole milliseconds.
	err := e.platform.Sleep(ctx, delay+time.Millisecond)
	e.lockState()
	e.session.hasRenewalTimer = false
	e.unlockState()
	if err == nil && e.claimRenewal() {
		e.renewGrant(ctx)
	}
}

// requestGrant asks an edge for the session's grant, with the parameters of query.
func (e *exchange) requestGrant(ctx context.Context, query url.Values) (grant Grant, text string, err error) {
	query.Set("pop", e.gate.Pop)
	query.Set("token", e.token)
	if signedState := e.copyState().SignedState; signedState != "" {
		query.Set("state", signedState)
	}
	text, err = FindGrant(query, func(encoded string) (string, error) { return e.platform.RequestGrant(ctx, encoded) })
	if err == nil {
		grant, err = VerifyGrant(text, e.gate.Pop, e.gate.Key)
	}
	if e.lacksPushes(grant) {
		// The player has held its ceiling under grants that this gate has not seen.
		grant.Flags &^= ForbidsRaise
	}
	return grant, text, err
}

// IfKnown is in the query of a request that only an edge which has the session answers.
const IfKnown = "&if_known=true"

// FindGrant calls request with query and ever weaker conditions, until it returns anything but ErrMisdirected.
//
// Any edge of the region can continue the session, but only the one that has it knows its newest grant. An edge that sends its
// players to a peer declines a renewal too, unless no other takes it.
func FindGrant(query url.Values, request func(query string) (signedGrant string, err error)) (signedGrant string, err error) {
	conditions := []string{IfKnown, ""}
	if query.Has("renew") {
		conditions = []string{IfKnown + "&may_decline=true", "&may_decline=true", ""}
	}
	for _, condition := range conditions {
		if signedGrant, err = request(query.Encode() + condition); !errors.Is(err, ErrMisdirected) {
			break
		}
	}
	return signedGrant, err
}

// lacksPushes reports whether the player of grant follows renewals that do not reach the gate.
func (e *exchange) lacksPushes(grant Grant) bool {
	return !e.gate.IsSelfRun && grant.Flags&EnforcedByPlayer != 0
}

// awaitRefresh holds a module's request until the gate has the grant that the module follows.
func (e *exchange) awaitRefresh(ctx context.Context) {
	if e.claimRefresh() {
		go e.refreshGrant(context.WithoutCancel(ctx))
	}
	for e.isRefreshing() {
		if e.platform.Sleep(ctx, arrivalPollInterval) != nil {
			return
		}
	}
}

// claimRefresh reports whether the caller must refresh the grant, because its ceiling ends or the module has asked for more.
func (e *exchange) claimRefresh() bool {
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	if !e.lacksPushes(state.Grant) || e.session.isRefreshing || now.Sub(e.session.refreshedAt) < minRefreshInterval {
		return false
	}
	steps := state.Grant.Steps
	isEnding := steps[0].UntilMs > 0 && steps[state.findStepIndex(now.Add(refreshLead))].BucketKbps < steps[0].BucketKbps &&
		e.session.refreshedAt.Before(state.getStepEnd(0))
	isExceeded := e.route.isMedia() && e.route.ladder != nil && e.route.rung > findRung(e.route.ladder, state.getCeilingKbps(now))
	if isEnding || isExceeded {
		e.session.isRefreshing, e.session.refreshedAt = true, now
	}
	return e.session.isRefreshing
}

func (e *exchange) isRefreshing() bool {
	e.lockState()
	defer e.unlockState()
	return e.session.isRefreshing && time.Since(e.session.refreshedAt) < refreshTimeout
}

// refreshGrant reads the session's newest grant, with a request that pays for nothing. It keeps SignedState, by whose age an
// edge finds a token that plays at several gates.
func (e *exchange) refreshGrant(ctx context.Context) {
	sentAt := time.Now()
	grant, text, err := e.requestGrant(ctx, url.Values{"overhead_kbps": {"0"}})
	state := e.lockState()
	defer e.unlockState()
	e.session.isRefreshing = false
	if err == nil {
		state.acceptGrant(grant, text, sentAt)
	}
}

// renewGrant renews the grant of a session that plays on. One that only the pop-agent has admitted ends if an edge refuses it.
func (e *exchange) renewGrant(ctx context.Context) {
	err := e.fetchGrant(ctx, renewPlaying)
	state := e.lockState()
	defer e.unlockState()
	if errors.Is(err, ErrInvalidToken) && state.SignedGrant == "" {
		state.Tokens = nil
	}
}

// formatHeldSteps returns the grant's ceiling, and the time that is left of it and of the reduced step. An edge needs those if it
// does not know the clock of the grant's issuer.
func (e *exchange) formatHeldSteps() string {
	state := e.copyState()
	formatRemaining := func(index int) string {
		return strconv.FormatInt(max(0, time.Until(state.getStepEnd(index)).Milliseconds()), 10)
	}
	return strconv.FormatInt(state.Grant.Steps[0].CeilingKbps, 10) + "," + formatRemaining(0) + "," + formatRemaining(1)
}

// fetchGrant gets the session's grant from an edge.
func (e *exchange) fetchGrant(ctx context.Context, reason renewalReason) error {
	query := url.Values{}
	if reason != noRenewal {
		query.Set("renew", string(reason))
		query.Set("held", e.formatHeldSteps())
	}
	sentAt := time.Now()
	grant, text, err := e.requestGrant(ctx, query)
	if err != nil {
		return err
	}
	state := e.lockState()
	defer e.unlockState()
	state.addToken(e.token)
	state.SignedState = grant.State
	state.acceptGrant(grant, text, sentAt)
	state.RenewAt = time.Now().Add(RenewalInterval)
	if grant.Flags&AwaitsPayment != 0 || reason == noRenewal && (e.gate.IsSelfRun || state.getStepEnd(0).Before(state.RenewAt)) {
		state.RenewAt = time.Now().Add(firstRenewalDelay)
	}
	return nil
}
