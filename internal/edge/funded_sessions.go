package edge

import (
	"slices"

	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxFundedSessionCount bounds the size of an EdgeHealth. The issuer of a session that is left out keeps its floor until
// that expires.
const maxFundedSessionCount = 200_000

// selectFundedSessions returns the newly funded sessions of the issuers that still run.
func (p *peerTracker) selectFundedSessions(now clock.Millis, limiter *spendlimit.SpendLimiter) []*message.FundedSessions {
	sessionCount := 0
	return slices.DeleteFunc(limiter.TakeFundedSessions(), func(funded *message.FundedSessions) bool {
		if !slices.ContainsFunc(p.peers, func(other peer) bool { return other.isReachable(now) && other.report.GetClock() == funded.Clock }) {
			return true
		}
		sessionCount += len(funded.Sessions)
		return sessionCount > maxFundedSessionCount
	})
}

// recordFundedSessions marks the sessions of this edge for which a peer now has the floor.
func (e *Edge) recordFundedSessions(now clock.Millis) {
	for _, funded := range e.peers.fundedSessions {
		if funded.Clock != uint32(e.clocks.Own) {
			continue
		}
		for _, id := range funded.Sessions {
			if _, s := e.sessions.locate(id); s != nil {
				e.limiter.RecordFunded(now, &s.charge, s.reportedAt, funded)
			}
		}
	}
	e.peers.fundedSessions = nil
}
