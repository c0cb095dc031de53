package dispatch

import (
	"errors"
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// Each request of the session gets its first byte after 1.1 s on either path, and succeeds.
func TestSessionWithASlowFirstByteStaysOnAPathThatDelivers(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	if to := f.handle(s, buildDownloading(alpha, 1000, 0)).MoveTo; to != bravo {
		t.Fatalf("the first move is to %d, expected bravo", to)
	}
	f.fakeTokens.isExhausted[premium] = true
	f.advance(2 * clock.Second)
	report := buildDownloading(bravo, 1000, 0)
	report.Flags |= player.HasSegment
	report.SegmentBytes, report.SegmentDownloadMs = 90_000, 1150
	var violation error
	if f.handle(s, report).MoveTo == alpha {
		violation = errors.New("the session returned to alpha after 2 s, although bravo had delivered its last segment")
	}
	require.ExpectedFailure(t, "slow-first-byte", violation)
}
