package linesample

import (
	"testing"

	"kiwara.example/steer/internal/runtime/clock"
)

func TestOnlyALongBurstOfChangesIsDelayed(t *testing.T) {
	const start, storedVersion, burstVersion = clock.Hour, 1_000_000, 3_000_000
	var schedule releaseSchedule
	for _, step := range []struct {
		at                       clock.Millis
		version, expectedVersion uint64
		expectedCompleteAt       clock.Millis
	}{
		{0, storedVersion, storedVersion, 0},
		{100, storedVersion + releaseBurst, storedVersion + releaseBurst, 100},
		{1100, burstVersion, storedVersion + releaseBurst + releaseRate, 100},
		{2100, burstVersion + 10*releaseBurst, storedVersion + releaseBurst + 2*releaseRate, 100},
		{1100 + maxReleaseDelay - 1000, burstVersion + 10*releaseBurst, storedVersion + releaseBurst + 10*releaseRate, 100},
		{1100 + maxReleaseDelay, burstVersion + 10*releaseBurst, burstVersion, 1100},
		{2100 + maxReleaseDelay, burstVersion + 10*releaseBurst, burstVersion + 10*releaseBurst, 2100},
		{clock.Minute, burstVersion + 10*releaseBurst, burstVersion + 10*releaseBurst, clock.Minute},
	} {
		schedule.advance(start+step.at, step.version)
		if schedule.version != step.expectedVersion || schedule.completeAt != start+step.expectedCompleteAt {
			t.Errorf("at %d ms, version %d is released and complete at %d ms; expected %d and %d",
				step.at, schedule.version, schedule.completeAt-start, step.expectedVersion, step.expectedCompleteAt)
		}
	}
}
