package spendlimit

import (
	"slices"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// floorReturn is the floors that have lost their sessions since the request that was sent at requestedAt. Later requests
// leave them out, but they stay charged until the ledger has answered one. A peer may have adopted those sessions beyond
// its allowance, and then needs the money before any joiner of this edge.
type floorReturn struct {
	requestedAt clock.Millis
	rate        money.Rate
}

func (l *SpendLimiter) returnFloors(rate money.Rate) {
	if rate == 0 {
		return
	}
	if len(l.returns) == 0 || l.returns[len(l.returns)-1].requestedAt != l.requestedAt {
		l.returns = append(l.returns, floorReturn{requestedAt: l.requestedAt})
	}
	l.returns[len(l.returns)-1].rate += rate
	l.totals.addReturned(rate)
}

// finishReturns follows the installation of an allowance.
func (l *SpendLimiter) finishReturns() {
	for len(l.returns) > 0 && l.returns[0].requestedAt < clock.Millis(l.accepted.AcknowledgedAtMs) {
		l.totals.addReturned(-l.returns[0].rate)
		l.returns = l.returns[1:]
	}
}

func (t *totals) addReturned(rate money.Rate) {
	t.returnedRate += rate
	for period := range t.rates {
		t.rates[period] += rate
	}
}

// removeReturned takes the returned floors out of the commitment and the demand of request.
func (l *SpendLimiter) removeReturned(request *message.AllowanceRequest, commitment spending.Schedule) {
	request.Commitment = commitment.Subtract(spending.NewConstant(l.totals.returnedRate)).Encode()
	for period := range request.DemandRates {
		request.DemandRates[period] -= int64(l.totals.returnedRate)
	}
}

// TakeFundedSessions returns the adopted sessions whose floors the ledger has recorded since the last call. The caller
// passes them to their issuers.
func (l *SpendLimiter) TakeFundedSessions() []*message.FundedSessions {
	taken := slices.Clip(l.fundedSessions)
	l.fundedSessions = nil
	return taken
}

// RecordFunded lets Sweep free c early. Its session is one of funded, and has last reported here at reportedAt. Only the
// edge with the earlier report gives up its floor, so two edges never both do.
func (l *SpendLimiter) RecordFunded(now clock.Millis, c *SessionCharge, reportedAt clock.Millis, funded *message.FundedSessions) {
	if reportedAt < clock.Millis(funded.EchoedAfterMs) && !c.isEmpty() {
		c.flags |= isFundedByPeer
		// The ledger may have released the floor from every earlier allowance.
		c.fundedVersion = clock.Stamp(funded.AllowanceVersion)
		if c.issuer != 0 {
			// The session has left before its echo, so the peer's is the proof that it has given up the adopted grant. It may
			// have returned to an issuer that has run since.
			report := c.profile.buildReport()
			l.transferFloor(l.openTransferOf(now, c, clock.Millis(funded.EchoedAfterMs)), c, &report)
		}
	}
}
