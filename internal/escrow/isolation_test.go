package escrow_test

import (
	"testing"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/node/nodetest"
)

// newFixtureWithoutLedger returns 100 sessions at 2,000 kbit/s, an ample allowance whose ledger was last heard 6 s ago,
// and the limits of the last request that the ledger recorded.
func newFixtureWithoutLedger(losesAgents bool) (f *fixture, sessions []*session, limits *message.PopLimits) {
	f = newFixture()
	allowance := f.grantKbps(1e7)
	sessions = f.join(100)
	f.play(sessions, 3, 5)
	for range 2 {
		allowance.AcknowledgedAtMs = int64(f.now)
		f.Accept(f.now, allowance)
		f.advance(escrow.RequestInterval)
	}
	requests := nodetest.Take[*message.AllowanceRequest](f.outbox)
	if losesAgents {
		f.agentsLostAt = f.now
	}
	f.play(sessions, 3, 3)
	return f, sessions, requests[len(requests)-1].Payload.Limits
}

func TestIsolatedEdgeKeepsItsDeclaredLimits(t *testing.T) {
	f, sessions, limits := newFixtureWithoutLedger(true)
	if meanKbps := f.play(sessions, topRung, 30); meanKbps < 2000 || meanKbps > 2100 {
		t.Errorf("the mean ceiling is %.0f kbit/s, expected 2000 to 2100", meanKbps)
	}
	movedCount := 0
	for _, s := range sessions {
		if f.exchange(s, nodetest.BravoPop, topRung) {
			movedCount++
		}
	}
	if movedCount != headroomCount {
		t.Errorf("%d sessions moved to an unused PoP, expected its headroom of %d", movedCount, headroomCount)
	}
	sessions = append(sessions, f.join(200)...)
	f.play(sessions, topRung, 10)
	rates := make([]money.Rate, len(limits.Rates))
	for _, s := range sessions {
		rates[s.report.Path] += standardPrice.RateAt(max(seatKbps, int64(s.report.Held.Kbps)))
	}
	for pop, rate := range rates {
		if limit := money.Rate(limits.Rates[pop]); rate > limit {
			t.Errorf("the directives on PoP %d cost %d, and its limit is %d", pop, rate, limit)
		}
	}
}

func TestIsolatedEdgeExtendsNoDirectiveAboveAPopsLimit(t *testing.T) {
	f, sessions, _ := newFixtureWithoutLedger(true)
	for _, s := range sessions {
		s.report.Path = nodetest.BravoPop
	}
	f.play(sessions, 3, 1)
	if last := sessions[len(sessions)-1].report.Held; last.HoldUntil >= f.now+10*clock.Second {
		t.Errorf("a session that failed over to an unused PoP holds %+v at %d", last, f.now)
	}
}

func TestPopAgentsLiftTheLimits(t *testing.T) {
	f, sessions, _ := newFixtureWithoutLedger(false)
	if meanKbps := f.play(sessions, topRung, 5); meanKbps < 4499 {
		t.Errorf("the mean ceiling is %.0f kbit/s, expected 4500", meanKbps)
	}
}
