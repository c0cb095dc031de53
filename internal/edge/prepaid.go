package edge

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
)

// mayPredecessorHoldSeats reports whether the edge has only its prepaid seats, and sessions of an earlier incarnation
// may occupy them. The ledger reserves them once, however often the edge restarts.
func (e *Edge) mayPredecessorHoldSeats() bool {
	return e.wallet.IsPrepaid() && !e.siblings.arePrepaidSeatsFree
}

// shouldRedirectJoiners reports whether the edge may not use its prepaid seats, while a sibling has spare ones.
func (e *Edge) shouldRedirectJoiners(now clock.Millis) bool {
	return e.mayPredecessorHoldSeats() &&
		slices.ContainsFunc(e.siblings.siblings, func(other sibling) bool { return other.isAvailable(now) && other.handover.spare.SeatRate > 0 })
}

// getCountedAt returns the time by which each session of an earlier incarnation has reported here or to a sibling. That
// incarnation may have been overloaded, and the session's first report may fail.
func (s *siblingTracker) getCountedAt() clock.Millis {
	configured := &s.topology.Deployment.Player
	return s.env.StartedAt + clock.FromDuration(configured.GetMaxReportInterval()+configured.ReportInterval) + clock.MaxSkew
}

// findSeatedAt returns now if the edge has a seat for each session that can reach it, and otherwise 0.
func (s *siblingTracker) findSeatedAt(now clock.Millis, wallet *escrow.Wallet) clock.Millis {
	if now < s.getCountedAt() || wallet.HasExcessSeats() {
		return 0
	}
	return now
}

// areAllSessionsSeated needs a recent report of every sibling, because a silent one may have adopted any session.
func (s *siblingTracker) areAllSessionsSeated(now clock.Millis) bool {
	since := max(s.getCountedAt(), now-cutOffTimeout)
	return now >= since && !slices.ContainsFunc(s.siblings, func(other sibling) bool { return other.seatedAt < since })
}
