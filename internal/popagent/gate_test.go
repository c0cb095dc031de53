package popagent

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func (f *fixture) admit(session uint64, directed bool) bool {
	return f.agent.AdmitArrival(f.now, roletest.AlphaPop, session, 365, directed)
}

// Directed arrivals can be late, so the gate may not rely on their tokens.
func TestGateKeepsAllArrivalsWithinEveryWindow(t *testing.T) {
	const headroom = 5
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 1))
	f.reportFor(20, headroom)
	var arrivals []clock.Millis
	for step := range uint64(1200) {
		f.now += 100
		if step%10 == 9 {
			f.report(headroom)
			f.agent.Tick(f.now)
		}
		if random.IntN(3) == 0 && f.admit(step, random.IntN(2) == 0) {
			arrivals = append(arrivals, f.now)
		}
	}
	for index := headroom; index < len(arrivals); index++ {
		if span := arrivals[index] - arrivals[index-headroom]; span < admissionWindow {
			t.Errorf("%d arrivals within %d ms", headroom+1, span)
		}
	}
	if len(arrivals) < 45 {
		t.Errorf("%d arrivals in 120 s, expected at least 45 of the 60 advertised", len(arrivals))
	}
}

func TestGateLeavesGrantedTokensToDirectedSessions(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 5)
	if grantedCount := f.requestAll(1); f.admit(1, false) || !f.admit(2, true) {
		t.Errorf("with %d of 5 tokens granted, expected that only the directed session is admitted", grantedCount)
	}
}

func TestGateCountsASessionAgainOnceACDNCanHaveForgottenIt(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 1)
	isAdmitted := f.admit(1, false)
	if !isAdmitted || !f.admit(1, false) || f.admit(2, false) {
		t.Fatal("expected that a repeated check is no arrival, and that a second session is refused")
	}
	f.reportFor(15, 1)
	if !f.admit(2, false) || f.admit(1, false) {
		t.Error("expected that session 1 is a new arrival after 15 s")
	}
}

func TestGateLearnsOfABitrateLimit(t *testing.T) {
	for _, headroomKbps := range []int64{0, 5000} {
		f := newFixture(t)
		f.reportFor(20, 5)
		f.now += clock.Second
		_, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now, ValidFor: testLifetime, Headroom: 5, HeadroomKbps: headroomKbps})
		if actual := f.agent.HasBitrateLimit(f.now, roletest.AlphaPop); err != nil || actual != (headroomKbps > 0) {
			t.Errorf("HasBitrateLimit is %t with headroomKbps %d, after the error %v", actual, headroomKbps, err)
		}
	}
}

func TestIdleSessionIsAnArrivalEvenBeforeTheNextTick(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 5)
	if !f.admit(1, true) {
		t.Fatal("the first request was refused")
	}
	f.now += 2 * gateMemory
	f.sendPeerHeartbeat()
	f.report(0)
	if f.admit(1, true) {
		t.Error("an idle session was admitted with a headroom of 0")
	}
}

func TestRepeatedAdmissionCountsUntilTheLaterOneCanLand(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 1)
	isAdmitted := f.admit(1, false)
	f.reportFor(8, 1)
	if !isAdmitted || !f.admit(1, false) {
		t.Fatal("expected that session 1 does not compete with its own earlier admission")
	}
	f.reportFor(8, 1)
	if f.admit(2, true) {
		t.Error("session 2 was admitted 8 s after session 1, with a headroom of 1")
	}
}

func TestRepeatedAdmissionAtAHigherBitrateCountsAgain(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 1)
	if !f.admit(1, true) || f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 6000, true) {
		t.Error("expected that only the admission at 365 kbit/s fits a headroom of 1")
	}
}

func TestRepeatedCheckIsRefusedOnceTheOfferHasExpired(t *testing.T) {
	f := newFixture(t)
	f.offerFor(40, 5, 0)
	expiresAt := f.now + testLifetime
	for ; f.now < expiresAt+20*clock.Second; f.now += 2 * clock.Second {
		f.sendPeerHeartbeat()
		if actual, expected := f.admit(1, false), f.now+landingDelay < expiresAt; actual != expected {
			t.Errorf("isAdmitted is %t at %d ms from the offer's expiry, expected %t", actual, f.now-expiresAt, expected)
		}
	}
}
