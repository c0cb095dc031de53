package dispatch

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/telemetry"
)

const (
	slotLength clock.Millis = 250
	// slotCount makes the window of a PoP 4 s long, plus the slot that is being filled.
	slotCount = 17
	// diagnosisSampleCount is the number of samples beyond which a diagnosis reads no older slot.
	diagnosisSampleCount = 30
	// signalTimeout is the silence of a pop-agent after which its signal is dropped.
	signalTimeout = 3 * clock.Second
)

// popSlot holds sums over the reports of one slotLength, weighted by viewer time in ms.
type popSlot struct {
	viewerMs                    float32
	bitrateMs, bitrateSum       float32
	sampleMs, fastMs, failingMs float32
	oldestAt                    clock.Millis
}

// popView is what an edge knows about one PoP: a finite window of its own sessions' reports, and the agent's signal.
type popView struct {
	// The fields that every report reads come first.
	state message.PopState
	// isDiagnosed is false if too few sessions use the PoP to tell its state.
	isDiagnosed bool
	// ceilingKbps is the signal's ceiling, or 0.
	ceilingKbps uint32
	// fastKbps is the download rate from which a sample counts as fast.
	fastKbps float32
	current  popSlot

	// slots holds the completed slots, newest first.
	slots       [slotCount - 1]popSlot
	observation *message.PopObservation
	signal      *message.PopSignal
	signalAt    clock.Millis
	// probeAt is when the PoP was last known to have a session.
	probeAt clock.Millis
	// replacementRequestedAt is when this edge's probe outlasted probeDuration, or 0 if it needs no replacement.
	replacementRequestedAt clock.Millis
}

// rotate completes the current slot, which is followed by elapsedSlotCount - 1 empty ones.
func (v *popView) rotate(elapsedSlotCount int) {
	shift := min(elapsedSlotCount, len(v.slots))
	copy(v.slots[shift:], v.slots[:])
	clear(v.slots[:shift])
	if elapsedSlotCount <= len(v.slots) {
		v.slots[shift-1] = v.current
	}
	v.current = popSlot{}
}

// summarize returns the window's observation, or nil if it has no report. countingSlots is the number of slots over
// which viewers are counted.
func (v *popView) summarize(countingSlots int, intervalMs float32) *message.PopObservation {
	var total popSlot
	for index := range v.slots {
		slot := &v.slots[index]
		isCounted, isSampled := index < countingSlots, total.sampleMs < diagnosisSampleCount*intervalMs
		if isCounted {
			total.viewerMs += slot.viewerMs
			total.bitrateMs += slot.bitrateMs
			total.bitrateSum += slot.bitrateSum
		}
		if isSampled {
			total.sampleMs += slot.sampleMs
			total.fastMs += slot.fastMs
			total.failingMs += slot.failingMs
		}
		if (isCounted || isSampled) && slot.oldestAt != 0 && (total.oldestAt == 0 || slot.oldestAt < total.oldestAt) {
			total.oldestAt = slot.oldestAt
		}
	}
	if total.viewerMs == 0 {
		return nil
	}
	return &message.PopObservation{
		OldestMs:    int64(total.oldestAt),
		ViewerCount: total.viewerMs / float32(clock.Millis(countingSlots)*slotLength),
		MeanKbps:    total.bitrateSum / max(total.bitrateMs, 1),
		SampleCount: total.sampleMs / intervalMs, FastCount: total.fastMs / intervalMs, FailingCount: total.failingMs / intervalMs,
	}
}

// diagnose combines the edge's own observation with the signal. The worse state wins.
func (v *popView) diagnose(now clock.Millis) {
	if v.signal != nil && (now-v.signalAt > signalTimeout ||
		v.signal.OldestMs != 0 && now-clock.Millis(v.signal.OldestMs) > telemetry.MaxUsableAge) {
		v.signal = nil
	}
	v.state, v.isDiagnosed = message.PopState_POP_STATE_HEALTHY, false
	if v.observation != nil {
		v.state, v.isDiagnosed = telemetry.DiagnosePop(v.observation)
	}
	if state := v.signal.GetState(); state != message.PopState_POP_STATE_UNREPORTED {
		v.state = max(v.state, state)
	}
	v.ceilingKbps = v.signal.GetCeilingKbps()
}

// hasSeveralSessions reports whether this edge has more than one session on the PoP.
func (v *popView) hasSeveralSessions() bool { return v.observation.GetViewerCount() >= 1.5 }

func (v *popView) isHealthy() bool { return v.state == message.PopState_POP_STATE_HEALTHY }

func (v *popView) isFailing() bool { return v.state == message.PopState_POP_STATE_FAILING }
