package systemtest

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// counterOffset makes a counter as old as a real one.
	counterOffset = 900e12
	gigabyte      = 1e9
	badReadingAt  = 30 * second
)

type meterOutcome struct {
	spentDollars, meanKbps float64
	hasFinding             bool
}

// runWithMeterFault applies corrupt to the readings of one PoP from badReadingAt, for duration.
func runWithMeterFault(t *testing.T, duration clock.Millis, corrupt func(report *telemetry.PopReport, firstBytes int64)) meterOutcome {
	t.Helper()
	world := newScenario(150 * time.Second)
	world.Audience.PeakViewers = 2000
	world.Budget.Window = 5 * time.Minute
	world.Budget.CapRatio = 0.7
	s := startSystem(t, world, engine.Options{})
	var firstBytes int64
	s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
		report.CumulativeBytes += counterOffset
		if now := s.Cluster.Now(); report.Pop == 0 && now >= badReadingAt && now < badReadingAt+duration {
			if firstBytes == 0 {
				firstBytes = report.CumulativeBytes
			}
			corrupt(report, firstBytes)
		}
		return true
	})
	s.RunUntil(149 * second)
	view := s.buildStatus()
	return meterOutcome{view.Budget.SpentDollars, s.requirePromises().MeanBitrateKbps, findFinding(view, "meter_doubtful") != nil}
}

func TestBadMeterReadingChangesNeitherSpendNorBitrate(t *testing.T) {
	t.Parallel()
	expected := runWithMeterFault(t, 0, nil)
	if expected.hasFinding {
		t.Error("a correct meter raised meter_doubtful")
	}
	for name, fault := range map[string]struct {
		duration   clock.Millis
		corrupt    func(*telemetry.PopReport, int64)
		isDoubtful bool
	}{
		"dip":             {second, func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes -= gigabyte }, true},
		"zero":            {second, func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes = 0 }, true},
		"spike":           {second, func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes *= 2 }, true},
		"plausible spike": {second, func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes += 10 * gigabyte }, true},
		"highest value":   {second, func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes = math.MaxInt64 }, true},
		"new epoch only":  {clock.Hour, func(r *telemetry.PopReport, _ int64) { r.MeterEpoch++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actual := runWithMeterFault(t, fault.duration, fault.corrupt)
			spendChange := actual.spentDollars/expected.spentDollars - 1
			bitrateChange := actual.meanKbps/expected.meanKbps - 1
			t.Logf("spend changed by %.3f%% and bitrate by %.3f%%", 100*spendChange, 100*bitrateChange)
			if math.Abs(spendChange) >= 0.01 || math.Abs(bitrateChange) >= 0.01 || actual.hasFinding != fault.isDoubtful {
				t.Errorf("the outcome is %+v, expected within 1%% of %+v, and a finding: %t", actual, expected, fault.isDoubtful)
			}
		})
	}
}

// The charges stand in for the reading that spans the discontinuity, and they include one PoP's refill of its buffers.
func TestCounterThatMovesForGoodLosesNoSpend(t *testing.T) {
	t.Parallel()
	expected := runWithMeterFault(t, 0, nil)
	for name, corrupt := range map[string]func(*telemetry.PopReport, int64){
		"reset": func(r *telemetry.PopReport, firstBytes int64) { r.CumulativeBytes -= firstBytes },
		"reset with a new epoch": func(r *telemetry.PopReport, firstBytes int64) {
			r.CumulativeBytes -= firstBytes
			r.MeterEpoch++
		},
		"server leaves the sum": func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes -= counterOffset / 4 },
		"server joins the sum":  func(r *telemetry.PopReport, _ int64) { r.CumulativeBytes += counterOffset / 4 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			actual := runWithMeterFault(t, clock.Hour, corrupt)
			// The true bill is proportional to the mean bitrate.
			ratio := (actual.spentDollars / actual.meanKbps) / (expected.spentDollars / expected.meanKbps)
			t.Logf("the recorded spend per bit is %.4f of that with a correct meter", ratio)
			if ratio < 0.999 || ratio > 1.05 {
				t.Error("expected 0.999 to 1.05")
			}
		})
	}
}
