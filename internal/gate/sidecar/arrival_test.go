package sidecar

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/gate"
)

// trackerFixture is a tracker with one arrival, and its pop-agent.
type trackerFixture struct {
	arrivalTracker
	finish         func()
	isAgentFull    atomic.Bool
	isTokenExpired atomic.Bool
	requestCount   atomic.Int64
	// admittedAtMs is the Unix time of the last admission.
	admittedAtMs atomic.Int64
}

func runTracker(t *testing.T, test func(t *testing.T, f *trackerFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &trackerFixture{}
		f.requestAdmission = func(_ context.Context, query string) (bool, error) {
			f.requestCount.Add(1)
			if f.isTokenExpired.Load() && !strings.Contains(query, "&late=") {
				return false, gate.ErrInvalidToken
			}
			if f.isAgentFull.Load() {
				return false, errNoAnswer
			}
			f.admittedAtMs.Store(time.Now().UnixMilli())
			return false, nil
		}
		f.finish, _ = f.start(&gate.Admission{ExpiresAt: time.Now().Add(gate.AdmissionLifetime)})
		test(t, f)
		time.Sleep(2 * admissionWindow)
		if f.hasUncounted() {
			t.Error("the arrival blocks admission after it has left every window")
		}
	})
}

func TestPunctualArrivalNeedsNoSecondAdmission(t *testing.T) {
	runTracker(t, func(t *testing.T, f *trackerFixture) {
		time.Sleep(gate.AdmissionLifetime / 2)
		f.finish()
		time.Sleep(admissionWindow)
		if count := f.requestCount.Load(); count != 0 {
			t.Errorf("requestCount is %d, expected 0", count)
		}
	})
}

func TestLateArrivalCountsUntilItIsSent(t *testing.T) {
	runTracker(t, func(t *testing.T, f *trackerFixture) {
		time.Sleep(25500 * time.Millisecond)
		f.finish()
		synctest.Wait()
		if age := time.Since(time.UnixMilli(f.admittedAtMs.Load())); age > gate.AdmissionLifetime || f.hasUncounted() {
			t.Errorf("the last admission is %v old and hasUncounted is %t, expected that it covers the arrival", age, f.hasUncounted())
		}
	})
}

func TestStalledViewerWithAnExpiredTokenBlocksNoAdmission(t *testing.T) {
	runTracker(t, func(t *testing.T, f *trackerFixture) {
		defer f.finish()
		f.isTokenExpired.Store(true)
		time.Sleep(time.Minute)
		if f.hasUncounted() {
			t.Error("hasUncounted is true, although the pop-agent has headroom")
		}
	})
}

func TestUncountedArrivalBlocksAdmissionForAWindow(t *testing.T) {
	runTracker(t, func(t *testing.T, f *trackerFixture) {
		f.isAgentFull.Store(true)
		time.Sleep(admissionWindow)
		isBlockedBefore := f.hasUncounted()
		f.finish()
		time.Sleep(admissionWindow)
		if !isBlockedBefore || !f.hasUncounted() {
			t.Errorf("hasUncounted is %t before the arrival and %t a window later, expected true", isBlockedBefore, f.hasUncounted())
		}
	})
}

func TestExpiredAdmissionStartsNoArrival(t *testing.T) {
	if _, isCounted := (&arrivalTracker{}).start(&gate.Admission{ExpiresAt: time.Now().Add(-time.Millisecond)}); isCounted {
		t.Error("isCounted is true for an admission that has expired")
	}
}

func TestArrivalBlocksAdmissionOnTimeWhileOthersAsk(t *testing.T) {
	runTracker(t, func(t *testing.T, f *trackerFixture) {
		defer f.finish()
		f.isAgentFull.Store(true)
		start := time.Now()
		for !f.hasUncounted() && time.Since(start) < time.Minute {
			time.Sleep(time.Millisecond)
		}
		if expected := gate.AdmissionLifetime + maxUncountedAge + time.Millisecond; time.Since(start) != expected {
			t.Errorf("admission is blocked after %v, expected %v", time.Since(start), expected)
		}
	})
}

func BenchmarkAdmissionBesideManyArrivals(b *testing.B) {
	tracker := &arrivalTracker{admissions: map[*gate.Admission]struct{}{}}
	for range 10_000 {
		tracker.admissions[&gate.Admission{ExpiresAt: time.Now().Add(time.Hour)}] = struct{}{}
	}
	for b.Loop() {
		tracker.hasUncounted()
	}
}
