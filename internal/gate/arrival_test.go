package gate

import (
	"context"
	"testing"
	"time"
)

// slowOrigin is a platform that takes delay to find a file's size.
type slowOrigin struct {
	*fixture
	delay time.Duration
}

func (o slowOrigin) GetSize(ctx context.Context, uri string) (int, int64) {
	time.Sleep(o.delay)
	return o.fixture.GetSize(ctx, uri)
}

func TestFirstSegmentAfterItsAdmissionExpiredNeedsAnother(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{900 * time.Millisecond: 1, 3 * time.Second: 2} {
		runGate(t, true, func(f *fixture) {
			request := Request{Path: "/s/" + testToken + "/live/300/1.m4s"}
			response := f.gate.Serve(f.t.Context(), slowOrigin{f, delay}, f.session, request)
			f.expectEqual("the first segment", response.MediaURI, "/live/300/1.m4s")
			f.play(3)
			f.expectEqual("admissionCount", f.admissionCount, expectedCount)
		})
	}
}

func TestLateFirstSegmentWaitsForHeadroom(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.get("/live/300/init.mp4")
		time.Sleep(5 * time.Second)
		f.admissionErr = errUnreachable
		f.expectEqual("the status without headroom", f.get("/live/300/1.m4s").Status, statusGatewayTimeout)
		f.admissionErr = nil
		f.expectEqual("the segment with headroom", f.get("/live/300/1.m4s").MediaURI, "/live/300/1.m4s")
	})
}

func TestArrivalKeepsItsBitrateForAWindowFromItsFirstSegment(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.hasBitrateLimit = true
		f.pushCeiling(0)
		f.get("/live/300/init.mp4")
		time.Sleep(9 * time.Second)
		var servedKbps []int64
		for range 7 {
			f.pushCeiling(2)
			servedKbps = append(servedKbps, f.play(1)...)
		}
		f.expectEqual("the bitrates", servedKbps, []int64{300, 300, 300, 300, 300, 300, 1500})
	})
}

func TestArrivalWithoutSubstitutionKeepsItsRateForAWindow(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.hasBitrateLimit = true
		f.pushCeiling(0)
		f.get("/live/64/0.m4s")
		start := time.Now()
		f.pushCeiling(2)
		var kilobits int64
		for f.get("/live/1500/1.m4s"); time.Since(start) < admissionWindow; f.get("/live/1500/1.m4s") {
			kilobits += 3000
		}
		if limit := computeBucketKbps(0) * (depthMs + admissionWindow.Milliseconds()) / 1000; kilobits == 0 || kilobits > limit {
			t.Errorf("the session got %d kbit in its first window, expected 1 to %d", kilobits, limit)
		}
	})
}

func TestFirstSegmentThatWasNotSentLeavesTheArrivalToTheNext(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		request := Request{Path: "/live/300/1.m4s", ConfirmsArrival: true}
		f.expectEqual("a dropped response is an arrival", f.send(request).Arrival != nil, true)
		canceled := f.send(request).Arrival
		f.expectEqual("the second is confirmed", canceled.Confirm(f.t.Context()), true)
		canceled.Cancel()
		time.Sleep(5 * time.Second)
		f.expectEqual("the third is confirmed", f.send(request).Arrival.Confirm(f.t.Context()), true)
		f.expectEqual("admissionCount", f.admissionCount, 2)
		f.expectEqual("the fourth is an arrival", f.send(request).Arrival != nil, false)
	})
}
