package capacity

import (
	"testing"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	healthy = message.PopState_POP_STATE_HEALTHY
	failing = message.PopState_POP_STATE_FAILING
	unknown = message.PopState_POP_STATE_UNKNOWN
)

// phase is a period with constant evidence, and the state at its end.
type phase struct {
	seconds        int
	samples        telemetry.Samples
	isProbeSuccess *bool
	expected       message.PopState
}

func TestFailureBeginsAndEndsWithItsEvidence(t *testing.T) {
	errors, download := telemetry.Samples{FailingCount: 50}, telemetry.Samples{ProgressCount: 1}
	viewersFail := phase{seconds: 1, samples: errors, expected: failing}
	for name, phases := range map[string][]phase{
		"no evidence": {viewersFail, {seconds: 14, expected: failing}, {seconds: 2, expected: unknown}, {seconds: 100, expected: unknown}, {seconds: 5, expected: healthy}},
		"download":    {viewersFail, {seconds: 20, expected: unknown}, {seconds: 1, samples: download, expected: healthy}},
		"failed test": {viewersFail, {seconds: 20, expected: unknown}, {seconds: 1, samples: telemetry.Samples{FailingCount: 1}, expected: failing}},
		"probes alone": {
			{seconds: 4, isProbeSuccess: new(false), expected: healthy}, {seconds: 2, isProbeSuccess: new(false), expected: failing},
			{seconds: 300, isProbeSuccess: new(false), expected: failing}, {seconds: 40, isProbeSuccess: new(true), expected: healthy},
		},
		"probes that stop":             {{seconds: 6, isProbeSuccess: new(false), expected: failing}, {seconds: 25, expected: unknown}},
		"probes that miss the fault":   {{seconds: 60, samples: errors, isProbeSuccess: new(true), expected: failing}},
		"probes that fail on a detour": {{seconds: 60, samples: download, isProbeSuccess: new(false), expected: healthy}},
	} {
		for _, isDeclared := range []bool{false, true} {
			w := newWorld(isDeclared)
			for index, next := range phases {
				w.editSamples = func(samples *telemetry.Samples) { *samples = next.samples }
				w.isProbeSuccess = next.isProbeSuccess
				if state := w.run(next.seconds).State; state != next.expected {
					t.Errorf("%s: the state after phase %d is %v with isDeclared %t, expected %v", name, index, state, isDeclared, next.expected)
				}
			}
		}
	}
}

func TestLossOfAnEdgeIsNoEvidenceOfAFailure(t *testing.T) {
	for _, laterFailingCount := range []float32{4, 7} {
		w := newWorld(false)
		observe := func(edge uint64, samples telemetry.Samples) {
			observation := samples.Encode()
			observation.OldestMs = int64(w.now - clock.Second)
			w.RecordObservation(w.now, edge, observation)
		}
		isFailing := false
		for step := range 14 {
			w.now += 250
			// The busy edge's last observation is dropped at step 8.
			if step < 4 {
				observe(1, telemetry.Samples{ProgressCount: 100})
			}
			if step <= 8 {
				observe(2, telemetry.Samples{ProgressCount: 2, FailingCount: 4})
			} else {
				observe(2, telemetry.Samples{ProgressCount: 2, FailingCount: laterFailingCount})
			}
			isFailing = isFailing || w.GetSignal(w.now).State == failing
		}
		if expected := laterFailingCount > 4; isFailing != expected {
			t.Errorf("with %g failures after 4, the PoP is failing: %t, expected %t", laterFailingCount, isFailing, expected)
		}
	}
}
