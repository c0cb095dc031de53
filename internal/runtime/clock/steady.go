package clock

import "time"

// slewDivisor limits the correction of a Steady clock to 1/2000 (500 ppm) of elapsed monotonic time.
const slewDivisor = 2000

// Steady is the time of day at process start plus elapsed monotonic time. It slews toward the system clock while
// the two agree within MaxSkew, and ignores the system clock otherwise, so a step of the system clock never
// reaches a core.
type Steady struct {
	offset        time.Duration
	lastMonotonic time.Duration
	systemError   time.Duration
}

// NewSteady anchors a clock at systemTime, which was read when the monotonic clock showed monotonic.
func NewSteady(monotonic time.Duration, systemTime time.Time) *Steady {
	return &Steady{offset: time.Duration(systemTime.UnixNano()) - monotonic, lastMonotonic: monotonic}
}

// Advance returns the steady time for simultaneous readings of the monotonic and the system clock.
func (s *Steady) Advance(monotonic time.Duration, systemTime time.Time) Millis {
	s.systemError = time.Duration(systemTime.UnixNano()) - monotonic - s.offset
	if s.systemError.Abs() <= MaxSkew.Duration() {
		maxCorrection := (monotonic - s.lastMonotonic) / slewDivisor
		s.offset += min(max(s.systemError, -maxCorrection), maxCorrection)
	}
	s.lastMonotonic = monotonic
	return FromDuration(monotonic + s.offset)
}

// GetOffset returns the steady clock minus the monotonic one at the last Advance.
func (s *Steady) GetOffset() Millis { return FromDuration(s.offset) }

// SystemError returns the system clock minus the steady clock at the last Advance.
func (s *Steady) SystemError() Millis { return FromDuration(s.systemError) }
