package httpapi

import (
	"fmt"
	"testing"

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
	// A right clock sends the same bytes at the same times, if its timely events begin 30 s after the token.
	expectEqual(t, "use of a stream that is from the first as late as its clock is ahead", isLateStreamUsed(t, 30*clock.Second, false), true)
}

// isThirdEventUsed reports whether the third event counts after a right clock is set by step, 40 s into the session.
func isThirdEventUsed(t *testing.T, step clock.Millis) bool {
	v := newFixture(t).startPlaying(popA)
	for range 10 {
		v.establishClock(0)
	}
	v.establishClock(step)
	v.postCMCD(formatEvent(*v.now+step, "bl=(3000)"))
	v.poll("")
	return formatReport(v.getLastReport()) == "path:cdn-a buffer_ms:3000"
}

func TestThirdEventAfterAClockIsSetCounts(t *testing.T) {
	for _, step := range []clock.Millis{-clock.Hour, -clock.Minute, clock.Minute, clock.Hour} {
		expectEqual(t, fmt.Sprintf("use of the event after a step of %d ms", step), isThirdEventUsed(t, step), true)
	}
	// These are the bytes of a stream that has become 20 s late.
	expectEqual(t, "use of the event after a step back by less than the token's age", isThirdEventUsed(t, -20*clock.Second), false)
}

func TestResentEventsOfAFormerClockAreNotFresh(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.establishClock(-clock.Hour)
	madeAt := *v.now
	for range 10 {
		v.establishClock(0)
	}
	for index := range clock.Millis(3) {
		v.postCMCD(formatEvent(madeAt+index-clock.Hour, "bl=(3000)"))
	}
	v.poll("")
	expectEqual(t, "use of the resent events", v.getLastReport().Flags&player.HasBuffer != 0, false)
}
