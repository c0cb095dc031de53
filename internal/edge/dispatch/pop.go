package dispatch

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	slotLength clock.Millis = 250
	// slotCount makes the window of a PoP 4 s long, plus the slot that is being filled.
	slotCount = 17
	// minDelaySlotCount is the shortest window of delays, which averages over a part of a burst of synchronized requests.
	minDelaySlotCount = 3
	// A window reads no older slot once it has failureSampleCount outcomes, or delaySampleCount delays.
	failureSampleCount = 8
	delaySampleCount   = 20
	// signalTimeout is the time without a message from a pop-agent after which its signal is dropped.
	signalTimeout = 3 * clock.Second
	// The edge's own evidence of a failure counts for pooledFailureMemory while the PoP's agent answers, and otherwise
	// for localFailureMemory.
	pooledFailureMemory = 2 * clock.Second
	localFailureMemory  = 8 * clock.Second
	// A download is predicted to queue for queueingWeight times the queueingQuantile of the recent delays. The median
	// ignores a burst that delays only some. The weight is high because usual rates already include the usual queueing.
	queueingQuantile = 0.5
	queueingWeight   = 2
	// Polls show a queue only after it has drained, so cuts that follow them closely make the load oscillate. The weight
	// falls toward pollQueueingWeight as the share of module players falls below timelyModuleShare.
	pollQueueingWeight = 0.7
	timelyModuleShare  = 0.25
	// fastRatio is the download rate, as a multiple of a PoP's mean bitrate, that shows an unsaturated PoP.
	fastRatio = 1.8
	// failoverRetention and peakSpareRetention are the shares of those fields of popView that remain after a slot.
	failoverRetention  = 0.94
	peakSpareRetention = 0.998
	// unknownCapacityKbps is assumed until a PoP's first signal.
	unknownCapacityKbps = 1e6
	// capacityStep is the relative change at which roundedCapacity follows.
	capacityStep = 0.25
)

type popSlot struct {
	telemetry.Samples
	oldestAt clock.Millis
}

// popView is what an edge knows about one PoP: a finite window of its own sessions' reports, and the agent's signal.
type popView struct {
	// The fields that every report reads come first.
	isFailing, isSaturated bool
	// isAlerted asks the edge to review the PoP's sessions.
	isAlerted bool
	// classes, of the players with a ceiling group, and ungroupedClasses are indexed by player.Kind.
	classes, ungroupedClasses [player.KindCount]telemetry.Class
	// fastKbps is the download rate from which a sample counts as fast.
	fastKbps float32
	// queueingMsPerBit is the time that the PoP's present load adds to each bit of a download.
	queueingMsPerBit float32
	// roundedCapacity follows the signal's capacity in steps, so that fallback lists rarely change.
	roundedCapacity float64
	*topology.Pop
	current  popSlot
	audience audience
	unseen   unseenLoad

	// slots holds the completed slots, newest first.
	slots [slotCount - 1]popSlot
	// failoverCount is a decaying count of the players that arrive unasked after an error.
	failoverCount float32
	// peakSpare is the recent maximum of Dispatcher.measureSpare.
	peakSpare   float32
	observation *message.PopObservation
	signal      *message.PopSignal
	signalAt    clock.Millis
	// admission is impaired while the PoP's gate holds many arrivals, as it does if the pop-agent is slow.
	admission link
	// failureSeenAt is when the edge's own window last showed a failure.
	failureSeenAt clock.Millis
	// failingSince is when isFailing became true, and probedAt when the edge last sent a probe.
	failingSince, probedAt clock.Millis
}

func (v *popView) configure(pop *topology.Pop) {
	v.Pop = pop
	v.roundedCapacity = cmp.Or(v.roundedCapacity, unknownCapacityKbps)
	for kind := range player.KindCount {
		v.classes[kind] = telemetry.Classify(kind, pop, true)
		v.ungroupedClasses[kind] = telemetry.Classify(kind, pop, false)
	}
}

// getClass returns the class that a player of kind has on the PoP.
func (v *popView) getClass(kind player.Kind, lacksGroup bool) telemetry.Class {
	if lacksGroup {
		return v.ungroupedClasses[kind]
	}
	return v.classes[kind]
}

func (v *popView) roundCapacity() {
	if kbps := float64(v.signal.GetCapacityKbps()); kbps > 0 && math.Abs(kbps/v.roundedCapacity-1) > capacityStep {
		v.roundedCapacity = kbps
	}
}

// dateSample notes that the current slot gets a measurement of the time measuredAt.
func (v *popView) dateSample(measuredAt clock.Millis) {
	if v.current.oldestAt == 0 || measuredAt < v.current.oldestAt {
		v.current.oldestAt = measuredAt
	}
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
	v.failoverCount *= failoverRetention
	if v.failoverCount < 0.01 {
		v.failoverCount = 0
	}
}

// sumWindow returns the newest slots that hold enough samples.
func (v *popView) sumWindow() (total popSlot) {
	var progressCount, failingCount float32
	for index := range v.slots {
		slot := &v.slots[index]
		if slot.oldestAt == 0 {
			continue
		}
		needsOutcomes := progressCount+failingCount < failureSampleCount
		needsDelays := index < minDelaySlotCount || total.Delays.SumWeights() < delaySampleCount
		if !needsOutcomes && !needsDelays {
			break
		}
		if needsOutcomes {
			progressCount += slot.ProgressCount
			failingCount += slot.FailingCount
		}
		if needsDelays {
			total.Add(&slot.Samples)
		}
		total.oldestAt = min(cmp.Or(total.oldestAt, slot.oldestAt), slot.oldestAt)
	}
	total.ProgressCount = progressCount
	total.FailingCount = failingCount
	return total
}

// summarize renews the observation, which is nil if the edge has no session and no sample on the PoP.
func (v *popView) summarize(now clock.Millis, sizeFactor float32) {
	window := v.sumWindow()
	v.isSaturated = window.IsSaturated()
	if window.IsFailing() {
		v.failureSeenAt = now
	}
	v.observation = nil
	v.queueingMsPerBit = 0
	if window.oldestAt == 0 && v.audience.total == (classSums{}) && v.unseen.count == 0 {
		return
	}
	counts := v.audience.encode()
	counts.FixedCount += v.unseen.count
	counts.FixedKbps += v.unseen.kbps
	counts.FailoverCount = v.failoverCount
	v.observation = window.Encode()
	v.observation.OldestMs = int64(window.oldestAt)
	v.observation.SizeFactor = sizeFactor
	v.observation.Audience = counts
	meanKbps := sizeFactor * float32(telemetry.SumNominalKbps(counts)/max(telemetry.CountViewers(counts), 1))
	v.fastKbps = fastRatio * meanKbps
	if window.Delays.SumWeights() >= telemetry.MinSampleCount && meanKbps > 0 {
		// Downloads share the PoP equally, so their delays are in proportion to their sizes.
		sampledKbps := (window.ModuleKbpsSum + meanKbps) / (window.ModuleCount + 1)
		moduleShare := counts.ModuleCount / float32(max(telemetry.CountViewers(counts), 1))
		weight := pollQueueingWeight + (queueingWeight-pollQueueingWeight)*min(moduleShare/timelyModuleShare, 1)
		v.queueingMsPerBit = weight * float32(window.Delays.FindQuantile(queueingQuantile)) / sampledKbps
	}
}

// diagnose combines the edge's own evidence with the signal. A failure that either shows counts. One whose evidence has
// expired counts only if canRetest is set, which means that sessions can show a recovery.
func (v *popView) diagnose(now clock.Millis, canRetest bool) {
	if v.signal != nil && (now-v.signalAt > signalTimeout ||
		v.signal.OldestMs != 0 && now-clock.Millis(v.signal.OldestMs) > telemetry.MaxUsableAge) {
		v.signal = nil
	}
	memory := pooledFailureMemory
	if v.signal == nil {
		memory = localFailureMemory
	}
	isFailing := now-v.failureSeenAt <= memory || v.signal.GetState() == message.PopState_POP_STATE_FAILING || canRetest && v.isUnknown()
	if isFailing && !v.isFailing {
		v.isAlerted = true
		v.failingSince = now
	}
	v.isFailing = isFailing
}

func (v *popView) isUnknown() bool { return v.signal.GetState() == message.PopState_POP_STATE_UNKNOWN }

// isDelivering reports whether nearly all of the newest requests receive bytes.
func (v *popView) isDelivering() bool {
	return v.observation.GetProgressCount() >= telemetry.MinSampleCount*(v.observation.GetFailingCount()+0.5)
}

// mayHoldAtGate reports whether s may get no byte because the PoP's gate awaits its admission. That is no failure of a PoP that serves
// its other sessions.
func (v *popView) mayHoldAtGate(now clock.Millis, s *Session) bool {
	return s.segmentAt == 0 && v.Gate == config.GateSelfRun && s.movedAt.GetAge(now) <= player.IdleTimeout &&
		v.observation.GetProgressCount() > v.observation.GetFailingCount()
}

// countViewers returns the PoP's sessions on all edges or, without a signal, on this one.
func (v *popView) countViewers() float32 {
	return float32(max(telemetry.CountViewers(v.signal.GetAudience()), telemetry.CountViewers(v.observation.GetAudience())))
}
