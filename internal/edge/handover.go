package edge

import (
	"slices"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// drainMargin allows for players that report late.
	drainMargin = clock.Second / 2
	// startTimeout is how long a starting edge waits for its tokens, leases and credit.
	startTimeout = 5 * clock.Second
)

// handover sends joiners to peers while an edge starts, and all sessions while it stops. No credit moves, because a peer
// honours their grants.
type handover struct {
	isStarting, isDraining bool
	isRedirecting          bool
	// redirectingSince is the time since which a draining edge redirects, or 0.
	redirectingSince clock.Millis
	// reportsDueAt is the latest report time that the edge requested before redirectingSince.
	reportsDueAt clock.Millis
}

// HandOver makes every directive send its player to a peer, ahead of a shutdown. It returns true once each player has
// had its report interval, which the edge may have lengthened, in which to be redirected.
func (e *Edge) HandOver(now clock.Millis) (isDone bool) {
	h := &e.peers.handover
	if !h.isDraining {
		*h = handover{isDraining: true, isRedirecting: true, redirectingSince: now, reportsDueAt: h.reportsDueAt}
		e.peers.sentAt = 0
	}
	doneAt := max(h.redirectingSince+e.getUsualInterval(), h.reportsDueAt) + drainMargin
	isDone = e.sessions.count == 0 || now >= doneAt
	if isDone {
		e.tokens.close(now)
		e.limiter.Close(now)
	}
	return isDone
}

// updateStart redirects joiners until the edge can serve them, if a peer can.
func (p *peerTracker) updateStart(now clock.Millis, own health) {
	h := &p.handover
	if !h.isStarting {
		return
	}
	age := now - p.env.StartedAt
	h.isStarting = age < startTimeout && own != health{true, true, true}
	// A peer's first report may take a handshake and a healthInterval.
	awaitsReport := func(other peer) bool { return other.report == nil && age < 2*healthInterval }
	mayHaveTarget := slices.ContainsFunc(p.siblings, func(other sibling) bool { return other.isAvailable() }) ||
		slices.ContainsFunc(p.peers, awaitsReport) || slices.ContainsFunc(p.relays, awaitsReport)
	h.isRedirecting = h.isStarting && mayHaveTarget
}
