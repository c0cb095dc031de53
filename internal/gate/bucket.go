package gate

import (
	"math"
	"time"

	"kiwara.example/steer/internal/base/tokenbucket"
)

// startBuckets gives the media bucket of a session that arrives for the first time the capacity of the floor, whatever
// the ceiling is.
func (s *sessionState) startBuckets(now time.Time) {
	s.BucketsStartedAt = now
	s.MediaBucket = tokenbucket.Bucket{Bits: s.Grant.Steps[len(s.Grant.Steps)-1].BucketKbps * s.Grant.BucketMs}
}

func (s *sessionState) getBucketTimeMs(instant time.Time) int64 {
	return instant.Sub(s.BucketsStartedAt).Milliseconds()
}

// refillMedia brings the media bucket up to now, and returns its rate. That follows the grant's steps, and is at least
// GraceKbps until GraceUntil. An arrival has at most the rate of its ArrivalLimit.
func (s *sessionState) refillMedia(now time.Time) (kbps int64) {
	steps := make([]tokenbucket.Step, 0, 2*len(s.Grant.Steps))
	for index, step := range s.Grant.Steps {
		untilMs := int64(math.MaxInt64)
		if index < len(s.Grant.Steps)-1 {
			untilMs = s.getBucketTimeMs(s.getStepEnd(index))
		}
		if step.BucketKbps < s.GraceKbps {
			steps = append(steps, tokenbucket.Step{Kbps: s.GraceKbps, UntilMs: s.getBucketTimeMs(s.GraceUntil)})
		}
		steps = append(steps, tokenbucket.Step{Kbps: step.BucketKbps, UntilMs: untilMs})
	}
	if s.hasArrivalLimit(now) {
		for index := range steps {
			steps[index].Kbps = min(steps[index].Kbps, s.ArrivalLimit.BucketKbps)
		}
	}
	return s.MediaBucket.Refill(s.getBucketTimeMs(now), s.Grant.BucketMs, steps...)
}

func fromMillis(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func getLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
