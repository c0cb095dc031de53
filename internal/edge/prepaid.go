package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// lacksAllowance reports whether the edge has only its prepaid allowance, and has not claimed it. The ledger
// reserves it once, however often the edge restarts. The peers' confirmation guards against a disk that is an old copy.
func (e *Edge) lacksAllowance() bool { return e.limiter.IsPrepaid() && !e.peers.isPrepaidFree }

// shouldRedirectJoiners reports whether the edge lacks an allowance, while a peer has one.
func (e *Edge) shouldRedirectJoiners(now clock.Millis) bool {
	return e.lacksAllowance() &&
		slices.ContainsFunc(e.peers.peers, func(other peer) bool { return other.isAvailable(now) && other.report.ReservedAtMs != 0 })
}

// getCountedAt returns the time by which each session of an earlier incarnation has reported here or to a peer. That
// incarnation may have been overloaded, and the session's first report may fail.
func (p *peerTracker) getCountedAt() clock.Millis {
	configured := &p.topology.Deployment.Player
	return p.env.StartedAt + clock.FromDuration(configured.GetMaxReportInterval()+configured.ReportInterval) + clock.MaxSkew
}

// recordFunding recounts the processes that may use prepaid floors, while the edge's own sessions are all paid for.
func (p *peerTracker) recordFunding(now clock.Millis, limiter *spendlimit.SpendLimiter) {
	if !limiter.IsConfirmed(now) || limiter.HasExcessFloors() {
		return
	}
	p.unfundedCount = 0
	for _, other := range p.peers {
		if !other.report.GetHasAllowance() {
			p.unfundedCount++
		}
	}
}

// findReservedAt returns now if no session that can reach the edge depends on a peer's earlier prepaid floors, and
// otherwise 0. The first process to lack an allowance has no predecessor that could have used them.
func (p *peerTracker) findReservedAt(now clock.Millis, limiter *spendlimit.SpendLimiter) clock.Millis {
	isFirstUse := !limiter.IsPrepaid() && p.unfundedCount <= 1 &&
		!slices.ContainsFunc(p.peers, func(other peer) bool { return !other.isReachable(now) })
	if now < p.getCountedAt() || p.hasUnstoredClaims || limiter.HasExcessFloors() && !isFirstUse {
		return 0
	}
	return now
}

// areAllFloorsReserved needs a recent report of every peer, because an unreachable one may have adopted any session.
func (p *peerTracker) areAllFloorsReserved(now clock.Millis) bool {
	since := max(p.getCountedAt(), now-cutOffTimeout)
	return now >= since && !slices.ContainsFunc(p.peers, func(other peer) bool { return clock.Millis(other.report.GetReservedAtMs()) < since })
}

// claimPrepaid advances the claim of the stored prepaid allowance, and reports whether the process of ownClock may use it.
// The peers remember the claims, because a disk that is an old copy does not.
func (p *peerTracker) claimPrepaid(now clock.Millis, limiter *spendlimit.SpendLimiter, ownClock uint32) bool {
	self := string(p.env.Self)
	for _, claim := range p.prepaidClaims {
		if claim.Edge == self && claim.Clock != ownClock {
			limiter.DiscardPrepaid(claim.Version)
		}
	}
	if !p.areAllFloorsReserved(now) || !limiter.ClaimPrepaid() {
		return false
	}
	own := &message.PrepaidClaim{Edge: self, Version: limiter.GetUsedPrepaidVersion(), Clock: ownClock}
	p.mergeClaim(own)
	return !slices.ContainsFunc(p.peers, func(other peer) bool {
		return !slices.ContainsFunc(other.report.GetPrepaidClaims(), func(claim *message.PrepaidClaim) bool { return proto.Equal(claim, own) })
	})
}

// mergeClaim keeps the highest claimed version of each edge. The next update sends a change at once.
func (p *peerTracker) mergeClaim(claim *message.PrepaidClaim) {
	claims := slices.Clone(p.prepaidClaims)
	switch index := slices.IndexFunc(claims, func(known *message.PrepaidClaim) bool { return known.Edge == claim.Edge }); {
	case index < 0:
		claims = append(claims, claim)
	case claim.Version > claims[index].Version:
		claims[index] = claim
	case claim.Version == claims[index].Version && claim.Clock != claims[index].Clock && claims[index].Clock != 0:
		claims[index] = &message.PrepaidClaim{Edge: claim.Edge, Version: claim.Version}
	default:
		return
	}
	p.prepaidClaims = claims
	p.sentAt = 0
}

// storeClaims writes the claims to the disk. The edge confirms no floors to its peers until that is done, and then at once.
func (p *peerTracker) storeClaims() {
	isStored := len(p.prepaidClaims) == 0 || p.claimsFile.Store(&message.EdgeHealth{PrepaidClaims: p.prepaidClaims})
	if isStored && p.hasUnstoredClaims {
		p.sentAt = 0
	}
	p.hasUnstoredClaims = !isStored
}
