package telemetry

import "kiwara.example/steer/internal/message"

const (
	// minDiagnosisSamples keeps a few sessions from changing the diagnosis of a PoP.
	minDiagnosisSamples = 10
	// minFailingShare is the share of failing samples from which a PoP is failing.
	minFailingShare = 0.5
	// maxCongestedFastShare is the share of fast samples below which a PoP is congested. A shared bottleneck bounds
	// every download, whereas a slow ISP leaves the downloads of the others fast.
	maxCongestedFastShare = 0.15
)

// DiagnosePop returns the state that observation shows, and whether it has enough samples to show one.
func DiagnosePop(observation *message.PopObservation) (state message.PopState, isConclusive bool) {
	switch {
	case observation.SampleCount < minDiagnosisSamples:
		return message.PopState_POP_STATE_HEALTHY, false
	case observation.FailingCount >= minFailingShare*observation.SampleCount:
		return message.PopState_POP_STATE_FAILING, true
	case observation.FastCount < maxCongestedFastShare*observation.SampleCount:
		return message.PopState_POP_STATE_CONGESTED, true
	default:
		return message.PopState_POP_STATE_HEALTHY, true
	}
}
