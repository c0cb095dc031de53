package popagent

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const testLifetime = 10 * clock.Second

// offerFor advances time by seconds, with one offer at the end of each, and returns the last effective time.
func (f *fixture) offerFor(seconds int, headroom, headroomKbps int64) (effectiveAt clock.Millis) {
	f.t.Helper()
	for range seconds {
		f.now += clock.Second
		f.sendPeerHeartbeat()
		ack, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now, ValidFor: testLifetime, Headroom: headroom, HeadroomKbps: headroomKbps})
		require.NoError(f.t, err)
		f.tick()
		effectiveAt = ack.EffectiveAt
	}
	return effectiveAt
}

// requestKbps returns the grant for an edge that has used nothing, and has unlimited demand at 1,000 kbit/s.
func (f *fixture) requestKbps(edge uint64) *message.TokenGrant {
	requests := buildRequests(edge, f.now, 0, 0, 1e6)
	requests.Requests[0].DemandKbps = 1e9
	return f.deliver(requests).Grants[0]
}

func TestNoTokenLandsAfterItsOfferExpires(t *testing.T) {
	f := newFixture(t)
	f.offerFor(30, 100, 0)
	expiresAt := f.now + testLifetime
	var lastLandingAt clock.Millis
	for ; f.now < expiresAt+clock.Second; f.now += 100 {
		if grant := f.requestKbps(1); grant.UsedLimit > 0 {
			lastLandingAt = clock.Millis(grant.ValidUntilMs) + landingDelay
		}
	}
	if margin := expiresAt - lastLandingAt; margin < 0 || margin > clock.Second {
		t.Errorf("the last token lands %d ms before the expiry, expected 0 to 1000", margin)
	}
}

func TestCutTakesEffectAfterOutstandingTokensLandAndRaiseAtOnce(t *testing.T) {
	f := newFixture(t)
	f.offerFor(30, 100, 0)
	if effectiveAt := f.offerFor(1, 200, 0); effectiveAt != f.now {
		t.Errorf("a raise takes effect after %d ms, expected 0", effectiveAt-f.now)
	}
	f.now += clock.Second
	landingAt := clock.Millis(f.requestKbps(1).ValidUntilMs) + landingDelay
	f.now -= clock.Second
	effectiveAt := f.offerFor(1, 0, 0)
	if effectiveAt <= landingAt || effectiveAt > landingAt+clock.Second {
		t.Errorf("a cut takes effect %d ms after the last landing, expected 1 to 1000", effectiveAt-landingAt)
	}
	f.offerFor(1, 0, 0)
	if granted := f.requestKbps(1).UsedLimit; granted != 0 {
		t.Errorf("%d tokens were granted that can land after the cut to 0", granted)
	}
}

func TestOnlyTheGrantorAcknowledges(t *testing.T) {
	if newStandbyFixture(t).offerFor(30, 100, 0) != 0 {
		t.Error("the standby acknowledged an offer for the primary")
	}
	f := newFixture(t)
	for second := range testLifetime / clock.Second {
		if f.offerFor(1, 0, 0) != 0 {
			t.Errorf("a new agent acknowledged an offer after %d s, while its predecessor's may stand", second)
		}
	}
	if f.offerFor(3, 0, 0) == 0 {
		t.Error("no acknowledgement after the predecessor's offers expired")
	}
}

// The PoP's reports go to one of two running processes, and change between them at random times.
func TestTwoProcessesNeverGrantInOneWindow(t *testing.T) {
	var changeCount int
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		processes := [2]*fixture{newFixture(t), newFixture(t)}
		var lastLandingAt [2]clock.Millis
		now := roletest.Start
		for phase, seconds := range []int{40, 1 + random.IntN(30), 40} {
			for range seconds {
				processes[phase%2].offerFor(1, 100, 0)
				now += clock.Second
				for index, f := range processes {
					f.now = now
					grant := f.requestKbps(1)
					if grant.UsedLimit == 0 {
						continue
					}
					if now-lastLandingAt[1-index] < admissionWindow {
						t.Fatalf("seed %d: process %d grants %d ms after the other's last landing", seed, index, now-lastLandingAt[1-index])
					}
					lastLandingAt[index] = clock.Millis(grant.ValidUntilMs) + landingDelay
				}
			}
		}
		if lastLandingAt[1] != 0 && lastLandingAt[0] > lastLandingAt[1] {
			changeCount++
		}
	}
	if changeCount < 30 {
		t.Errorf("the grantor changed and changed back in %d of 100 runs, expected at least 30", changeCount)
	}
}

func TestSuccessorContinuesFromItsPredecessorsOffers(t *testing.T) {
	f := newHandoverFixture(t)
	f.offerFor(30, 100, 0)
	f.stopAgent()
	f.now += 2 * clock.Second
	f.startSuccessor()
	if f.offerFor(1, 100, 0) == 0 || f.requestAll(1) != 100 {
		t.Error("the successor acknowledged nothing, or granted less than the headroom")
	}
}

func TestUsedAndUndirectedArrivalsUseUpBothLimits(t *testing.T) {
	f := newFixture(t)
	f.offerFor(30, 100, 50_000)
	if grant := f.requestKbps(1); !grant.HasKbpsLimit || grant.UsedKbpsLimit != 50_000 {
		t.Fatalf("the grant is %v, expected a limit of 50000 kbit/s", grant)
	}
	f.now += 100
	final := buildRequests(1, f.now, f.now, 10, 0)
	final.IsFinal = true
	final.Requests[0].UsedKbps = 20_000
	final.Requests[0].UndirectedCount = 5
	final.Requests[0].UndirectedKbps = 22_500
	f.deliver(final)
	if f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 7501, false) || !f.agent.AdmitArrival(f.now, roletest.AlphaPop, 2, 500, false) {
		t.Error("with 7500 kbit/s free, expected the gate to refuse 7501 and admit 500")
	}
	if grant := f.requestKbps(2); grant.UsedLimit != 84 || grant.UsedKbpsLimit != 7000 {
		t.Errorf("the next grant is %v, expected 84 tokens and 7000 kbit/s", grant)
	}
}

func TestRaiseIsUsedOnlyAfterItsEffectiveTimeOnThePopsClock(t *testing.T) {
	const clockLead = 4 * clock.Second
	f := newFixture(t)
	var raisedAt clock.Millis
	for second := range 60 {
		f.now += clock.Second
		f.sendPeerHeartbeat()
		report := telemetry.PopReport{At: f.now - clockLead, ValidFor: testLifetime}
		if second >= 40 {
			report.Headroom = 100
		}
		ack, err := f.agent.HandlePopReport(f.now, report)
		require.NoError(t, err)
		f.agent.Tick(f.now)
		if second == 40 {
			raisedAt = ack.EffectiveAt
		}
		if f.requestKbps(1).UsedLimit == 0 {
			continue
		}
		if elapsed := report.At - raisedAt; elapsed < admissionWindow {
			t.Errorf("a token was granted %d ms after a raise from 0, expected at least %d", elapsed, admissionWindow)
		}
		return
	}
	t.Error("no token was granted after the raise")
}

func TestAgentAssumesABitrateLimitUntilAnAdvertWithHeadroomHasNone(t *testing.T) {
	f := newFixture(t)
	if !f.requestKbps(1).HasKbpsLimit {
		t.Error("HasKbpsLimit is false before the first report")
	}
	f.offerFor(30, 0, 0)
	if !f.requestKbps(1).HasKbpsLimit {
		t.Error("HasKbpsLimit is false after offers with no headroom")
	}
	f.offerFor(1, 100, 0)
	if f.requestKbps(1).HasKbpsLimit {
		t.Error("HasKbpsLimit is true after an offer with headroom and no headroom_kbps")
	}
}

func TestResentOffersGetTheirFirstAcknowledgements(t *testing.T) {
	f := newFixture(t)
	f.offerFor(30, 0, 0)
	effectiveTimes := map[clock.Millis]clock.Millis{}
	for range 3 {
		effectiveAt := f.offerFor(1, 100, 0)
		effectiveTimes[f.now] = effectiveAt
	}
	for reportAt, expected := range effectiveTimes {
		ack, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: reportAt, ValidFor: testLifetime, Headroom: 100})
		if err != nil || ack.EffectiveAt != expected {
			t.Errorf("the offer of %d ms got %+v and the error %v, expected EffectiveAt %d", reportAt, ack, err, expected)
		}
	}
}
