package gate

import (
	"context"
	"errors"
	"net/url"
	"time"
)

const (
	// firstRenewalDelay leaves a player that polls the time to do so. For any other, the first renewal chooses the edge
	// that decides from the PoP's log.
	firstRenewalDelay = 4 * time.Second
	// renewalRetryInterval follows a renewal that no edge answered.
	renewalRetryInterval = 5 * time.Second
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
	return true
}

// requestGrant asks an edge for the session's grant, with the parameters of query.
func (e *exchange) requestGrant(ctx context.Context, query url.Values) (grant Grant, text string, err error) {
	query.Set("pop", e.gate.Pop)
	query.Set("token", e.token)
	if signedState := e.copyState().SignedState; signedState != "" {
		query.Set("state", signedState)
	}
	// Any edge of the region can continue the session, but only the one that has it knows its newest grant.
	text, err = e.platform.RequestGrant(ctx, query.Encode()+"&if_known=true")
	if errors.Is(err, ErrMisdirected) {
		text, err = e.platform.RequestGrant(ctx, query.Encode())
	}
	if err == nil {
		grant, err = VerifyGrant(text, e.gate.Pop, e.gate.Key)
	}
	return grant, text, err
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

// fetchGrant gets the session's grant from an edge.
func (e *exchange) fetchGrant(ctx context.Context, reason renewalReason) error {
	query := url.Values{}
	if reason != noRenewal {
		query.Set("renew", string(reason))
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
