package httpapi

import (
	"errors"
	"fmt"
	"testing"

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
	for range 3 * clock.Minute / interval {
		v.postCMCD(formatEvent(*v.now+clockOffset-lateness, "bl=(3000)"))
		v.poll("")
		isUsed = isUsed || v.getLastReport().Flags&player.HasBuffer != 0
	}
	return isUsed
}

func TestEventsThatAreAlwaysLateAreNotFresh(t *testing.T) {
	for _, clockOffset := range []clock.Millis{0, -clock.Hour, -20 * clock.Second, 10 * clock.Second, clock.Minute, clock.Hour} {
		for _, startsOnTime := range []bool{false, true} {
			if isLateStreamUsed(t, clockOffset, startsOnTime) {
				t.Errorf("late events count with clockOffset %d and startsOnTime %t", clockOffset, startsOnTime)
			}
		}
	}
	expectEqual(t, "use of a stream that becomes as late as its clock is ahead", isLateStreamUsed(t, 30*clock.Second, true), false)
	var violation error
	if isLateStreamUsed(t, 30*clock.Second, false) {
		violation = errors.New("events that were 30 s old counted as fresh")
	}
	require.ExpectedFailure(t, "late-events-of-a-wrong-clock", violation)
}

func TestThirdEventAfterAClockIsSetBackCounts(t *testing.T) {
	const expected = "path:cdn-a buffer_ms:3000"
	v := newFixture(t).startPlaying(popA)
	v.establishClock(0)
	v.establishClock(-clock.Hour)
	v.postCMCD(formatEvent(*v.now-clock.Hour, "bl=(3000)"))
	v.poll("")
	var violation error
	if report := formatReport(v.getLastReport()); report != expected {
		violation = fmt.Errorf("report is %s, expected %s", report, expected)
	}
	require.ExpectedFailure(t, "events-after-clock-set-back", violation)
}
