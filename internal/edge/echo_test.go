package edge

import (
	"testing"

	"kiwara.example/steer/internal/clock"
)

// isMeasured reports whether the edge uses the measurement of a report with the given echo.
func (f *fixture) isMeasured(heldIssuedAt, elapsed clock.Millis) bool {
	report := f.buildPlayingReport(1)
	report.HeldIssuedAt, report.ElapsedMs = heldIssuedAt, int32(elapsed)
	f.exchange(report)
	return f.edge.request.Measured
}

func TestEchoOfAFastClockDatesNoMeasurement(t *testing.T) {
	f := newFixture(1)
	fastEcho := f.now + 9*clock.Second
	if f.isMeasured(fastEcho, -11*clock.Second) {
		t.Error("used a measurement whose echo is 9 s in the future")
	}
	for range 6 {
		f.advance(2 * clock.Second)
		if f.isMeasured(fastEcho, f.now-fastEcho-clock.Second) {
			t.Errorf("used a measurement with the same echo at an apparent echo age of %d ms", f.now-fastEcho)
		}
	}
	ownEcho := f.now
	f.advance(2 * clock.Second)
	if !f.isMeasured(ownEcho, 2*clock.Second) {
		t.Error("rejected a measurement after the player took a directive of this edge")
	}
}

func TestMeasurementBeforeItsEchoNeedsAnEchoOfThisEdge(t *testing.T) {
	f := newFixture(1)
	if f.isMeasured(f.now-clock.Second, -5*clock.Second) {
		t.Error("used a measurement from before the directive of another edge")
	}
	ownEcho := f.now
	f.advance(2 * clock.Second)
	if !f.isMeasured(ownEcho, -3*clock.Second) {
		t.Error("rejected a measurement from 3 s before a directive of this edge")
	}
}
