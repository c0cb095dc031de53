package httpapi

import (
	"errors"
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// isLateStreamUsed reports whether any of a session's events counts, if each arrives 30 s late for three minutes.
func isLateStreamUsed(t *testing.T, clockOffset clock.Millis, startsOnTime bool) (isUsed bool) {
	const lateness = 30 * clock.Second
	v := newFixture(t).startPlaying(popA)
	if startsOnTime {
		v.establishClock(clockOffset)
	}
	for range lateness / interval {
		v.poll("")
	}
	for range 3 * polling.RelearnTimeout / interval {
		v.postCMCD(formatEvent(*v.now+clockOffset-lateness, "bl=(3000)"))
		v.poll("")
		isUsed = isUsed || v.getLastReport().Flags&player.HasBuffer != 0
	}
	return isUsed
}

func TestEventsThatAreAlwaysLateAreNotFresh(t *testing.T) {
	expectEqual(t, "use of a late stream", isLateStreamUsed(t, 0, false), false)
	expectEqual(t, "use of a stream that becomes late", isLateStreamUsed(t, 0, true), false)
	expectEqual(t, "use of a stream that becomes late, with a wrong clock", isLateStreamUsed(t, -clock.Hour, true), false)
	for _, clockOffset := range []clock.Millis{-clock.Hour, clock.Hour} {
		var violation error
		if isLateStreamUsed(t, clockOffset, false) {
			violation = errors.New("events that were 30 s old counted as fresh")
		}
		require.ExpectedFailure(t, "late-events-of-a-wrong-clock", violation)
	}
}
