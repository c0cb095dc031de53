package gate

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// moduleEdge is a platform whose edge gives a module a ceiling of 10 s every 6 s, and returns the newest to a gate.
type moduleEdge struct {
	*fixture
	flags        int64
	renewalCount int
	isHung       bool
}

func (m *moduleEdge) RequestGrant(_ context.Context, query string) (string, error) {
	if m.isHung {
		time.Sleep(3 * time.Second)
		return "", errUnreachable
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.grantRequestCount++
	if parameters, _ := url.ParseQuery(query); parameters.Has("renew") {
		m.renewalCount++
	}
	ageMs := time.Now().UnixMilli() % 6000
	grant := m.buildGrant(10_000 - ageMs)
	grant.IssuedAtMs -= ageMs
	grant.Flags = EnforcedByPlayer | m.flags
	return m.signGrant(grant), nil
}

// getSegment returns the bitrate that a request for kbps gets, and its delay.
func (m *moduleEdge) getSegment(kbps int64) (servedKbps int64, delay time.Duration) {
	defer synctest.Wait()
	start := time.Now()
	return m.gate.Serve(m.t.Context(), m, m.session, Request{Path: fmt.Sprintf("/s/%s/live/%d/1.m4s", testToken, kbps)}).Kbps, time.Since(start)
}

func TestGateWithoutPushesKeepsTheCeilingOfAModule(t *testing.T) {
	for _, substitute := range []bool{false, true} {
		for _, flags := range []int64{0, ForbidsRaise} {
			for _, burstLength := range []int{1, 3} {
				runGate(t, substitute, func(f *fixture) {
					f.gate.IsSelfRun = false
					edge := &moduleEdge{fixture: f, flags: flags}
					time.Sleep(5500 * time.Millisecond)
					edge.getSegment(300)
					for index := range 60 {
						if index%burstLength == 0 {
							time.Sleep(time.Duration(burstLength) * 2 * time.Second)
						}
						if kbps, delay := edge.getSegment(1500); kbps != 1500 || delay > arrivalPollInterval {
							f.t.Fatalf("substitute %t, flags %d, bursts of %d: segment %d has %d kbit/s after %v", substitute, flags, burstLength, index, kbps, delay)
						}
					}
					f.expectEqual("at most one grant request in 4 s", f.grantRequestCount <= 30, true)
				})
			}
		}
	}
}

func TestGateWithoutPushesServesAModuleAboveItsCeilingOnlyAfterARaise(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.gate.IsSelfRun = false
		f.ceilingRung = 0
		edge := &moduleEdge{fixture: f}
		for range 40 {
			kbps, _ := edge.getSegment(700)
			f.expectEqual("bitrate before the raise", kbps, 300)
			time.Sleep(2 * time.Second)
		}
		// An edge finds a token that plays at two gates by the age of their renewals.
		f.expectEqual("renewals in 80 s", edge.renewalCount, 3)
		f.ceilingRung = 1
		kbps, _ := edge.getSegment(700)
		f.expectEqual("bitrate after the raise", kbps, 700)
		edge.isHung = true
		for range 10 {
			time.Sleep(2 * time.Second)
			kbps, delay := edge.getSegment(1500)
			f.expectEqual("a hung edge raises nothing and delays little", kbps <= 700 && delay < 600*time.Millisecond, true)
		}
	})
}

func TestLongSegmentsDelayNoRenewal(t *testing.T) {
	for _, interval := range []time.Duration{9990 * time.Millisecond, 14 * time.Second} {
		runGate(t, true, func(f *fixture) {
			f.play(3)
			initialCount := f.grantRequestCount
			const segmentCount = 30
			for index := range segmentCount {
				// The jitter puts every fourth request just after the end of the ceiling.
				time.Sleep(interval + time.Duration(index%4/3)*50*time.Millisecond)
				f.expectEqual(fmt.Sprintf("bitrate of segment %d of %v", index, interval), f.get("/live/1500/1.m4s").Kbps, 1500)
			}
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.expectEqual("renewals keep their interval", f.grantRequestCount-initialCount <= int((segmentCount+1)*interval/RenewalInterval), true)
		})
	}
}

// measureCutDelay cuts the ceiling after segmentCount calls of getKbps, and returns the time from the cut to the last request
// that is served above it.
func (f *fixture) measureCutDelay(segmentCount int, interval time.Duration, getKbps func() int64) (delay time.Duration) {
	for range segmentCount {
		time.Sleep(interval)
		getKbps()
	}
	f.mutex.Lock()
	f.ceilingRung = 0
	f.mutex.Unlock()
	for cutAt := time.Now(); time.Since(cutAt) < 2*RenewalInterval; {
		time.Sleep(interval)
		if requestedAt := time.Now(); getKbps() > ladderKbps[0] {
			delay = requestedAt.Sub(cutAt)
		}
	}
	return delay
}

// The limits are those of docs/guarantees.md.
func TestCutReachesAGateWithoutPushesInTime(t *testing.T) {
	for _, interval := range []time.Duration{1900 * time.Millisecond, 4 * time.Second, 5900 * time.Millisecond, 9900 * time.Millisecond} {
		for _, isModule := range []bool{false, true} {
			var maxDelay time.Duration
			for segmentCount := 1; segmentCount <= 20; segmentCount++ {
				runGate(t, true, func(f *fixture) {
					f.gate.IsSelfRun = false
					getKbps := func() int64 { return f.get("/live/1500/1.m4s").Kbps }
					if isModule {
						edge := &moduleEdge{fixture: f}
						getKbps = func() int64 {
							kbps, _ := edge.getSegment(1500)
							return kbps
						}
					}
					maxDelay = max(maxDelay, f.measureCutDelay(segmentCount, interval, getKbps))
				})
			}
			limit := RenewalInterval + interval
			if isModule {
				limit = 10 * time.Second
			}
			t.Logf("isModule %t, segments of %v: %v", isModule, interval, maxDelay)
			if maxDelay > limit {
				t.Errorf("isModule %t, segments of %v: the cut took %v, expected at most %v", isModule, interval, maxDelay, limit)
			}
		}
	}
}

// seatlessEdge is a platform whose edge refuses the session a seat until hasSeat is set.
type seatlessEdge struct {
	*fixture
	hasSeat bool
}

func (e *seatlessEdge) RequestGrant(ctx context.Context, query string) (string, error) {
	signedGrant, err := e.fixture.RequestGrant(ctx, query)
	if e.hasSeat {
		return signedGrant, err
	}
	grant := e.buildGrant(0)
	grant.Flags = AwaitsPayment | AwaitsSeat
	return e.signGrant(grant), err
}

func TestPlayerWithoutASeatIsRefusedUntilItHasOne(t *testing.T) {
	for _, isSelfRun := range []bool{false, true} {
		runGate(t, true, func(f *fixture) {
			f.gate.IsSelfRun = isSelfRun
			edge := &seatlessEdge{fixture: f}
			isServed := func() bool {
				defer synctest.Wait()
				time.Sleep(2 * time.Second)
				return f.gate.Serve(f.t.Context(), edge, f.session, Request{Path: "/s/" + testToken + "/live/300/1.m4s"}).MediaURI != ""
			}
			f.play(1)
			for range RenewalInterval/(2*time.Second) + 1 {
				if !isServed() {
					break
				}
			}
			f.expectEqual("service after the renewal", isServed(), false)
			pushed := f.buildGrant(10_000)
			f.session.AcceptPush(pushed, f.signGrant(pushed), time.Now())
			f.expectEqual("service after a push that answers a log line", isServed(), false)
			f.grantErr = errUnreachable
			f.expectEqual("service while no edge answers", isServed(), false)
			f.grantErr, edge.hasSeat = nil, true
			f.expectEqual("service with a seat", isServed(), true)
		})
	}
}

// restartedEdge is a platform whose edge cannot date the session's grant.
type restartedEdge struct {
	*fixture
	held string
}

func (e *restartedEdge) RequestGrant(_ context.Context, query string) (string, error) {
	parameters, err := url.ParseQuery(query)
	e.held = parameters.Get("held")
	grant := e.buildGrant(0)
	grant.IssuedAtMs, grant.Steps[1] = 0, Step{}
	return e.signGrant(grant), err
}

func TestRenewalStatesTheHeldStepsAndKeepsThemWithoutANewGrant(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(3)
		f.pushCeiling(2)
		edge := &restartedEdge{fixture: f}
		var kbps int64
		for range 17 {
			time.Sleep(2 * time.Second)
			kbps = f.gate.Serve(f.t.Context(), edge, f.session, Request{Path: "/s/" + testToken + "/live/1500/1.m4s"}).Kbps
			synctest.Wait()
		}
		f.expectEqual("held steps and bitrate", []any{edge.held, kbps}, []any{"1500,0,100000", 700})
	})
}

func TestPausedViewerWithoutASeatIsStoppedOnceAnEdgeAnswers(t *testing.T) {
	var violation error
	runGate(t, true, func(f *fixture) {
		f.grantErr = errUnreachable
		f.play(10)
		f.grantErr, f.idleMs = nil, 0
		for range 30 {
			time.Sleep(2 * time.Second)
			if violation = nil; f.get("/live/300/1.m4s").MediaURI != "" {
				violation = errors.New("the gate serves a session whose grants have no floor")
			}
		}
	})
	require.ExpectedFailure(t, "gate_readmits_without_seat", `have no floor`, violation)
}
