package gate

import (
	"context"
	"strings"
	"testing"
	"time"
)

// chunkedOrigin is a platform that never states a length.
type chunkedOrigin struct{ *fixture }

func (chunkedOrigin) GetSize(context.Context, string) (int, int64) { return statusOK, -1 }

// The stream map has no size for the audio segments.
func TestSegmentsOfAnOriginWithoutLengthsAreChargedTheirTrueSize(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		start := time.Now()
		var byteCount int64
		for range 500 {
			byteCount += computeFileSize(f.gate.Serve(f.t.Context(), chunkedOrigin{f}, f.session, Request{Path: "/s/" + testToken + "/live/64/1.m4s"}).MediaURI)
		}
		if limit := computeBucketKbps(0)*(time.Since(start).Milliseconds()+depthMs)/8 + maxEstimates*16_000; byteCount > limit {
			t.Errorf("the session got %d bytes, expected at most %d", byteCount, limit)
		}
	})
}

// lateEncoder is a platform on which the files that start with prefix exist only from publishedAt.
type lateEncoder struct {
	*fixture
	prefix      string
	publishedAt time.Time
}

func (e lateEncoder) GetSize(ctx context.Context, uri string) (int, int64) {
	if strings.HasPrefix(uri, e.prefix) && time.Now().Before(e.publishedAt) {
		return statusNotFound, 0
	}
	return e.fixture.GetSize(ctx, uri)
}

func TestLateSubstituteIsNoErrorForASegmentThatExists(t *testing.T) {
	for _, test := range []struct {
		rung          int
		prefix        string
		delay         time.Duration
		expectedKbps  int64
		expectedDelay time.Duration
	}{
		{0, "/live/300/", time.Second, 300, time.Second},
		{0, "/live/300/", time.Hour, 700, (publicationAttempts - 1) * publicationInterval},
		{1, "/live/700/", time.Hour, 300, 0},
		{0, "/live/", time.Hour, 0, 0},
	} {
		runGate(t, true, func(f *fixture) {
			f.ceilingRung = test.rung
			f.play(3)
			start := time.Now()
			origin := lateEncoder{f, test.prefix, start.Add(test.delay)}
			response := f.gate.Serve(f.t.Context(), origin, f.session, Request{Path: "/s/" + testToken + "/live/1500/9.m4s"})
			f.expectEqual("bitrate and delay", []any{response.Kbps, time.Since(start)}, []any{test.expectedKbps, test.expectedDelay})
		})
	}
}

func TestReturnWithAnOldGrantGetsTheFloor(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(2)
		f.pushCeiling(2)
		time.Sleep(2 * IdleTimeout)
		f.grantErr = errUnreachable
		f.expectEqual("bitrates", f.play(3), []int{300, 300, 300})
	})
}
