package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A silent floor is released once its player can no longer resume without a seat, and the meters have measured a later time without its
// bytes. Until they have, it also stands in for them. A silent manifest does only that, because the audience has a forecast of those.

const (
	// maxMeterWait is how long the spend of manifests is assumed to go on without a reading that shows it.
	maxMeterWait = 20 * clock.Minute
	// idleMeterWait is how long a counter must stand still, with no report that contradicts it, to show that its PoP is idle.
	idleMeterWait = 5 * clock.Minute
	// shownFloorFactor is the floor rate that is kept for each unit of unexplained spend. A player spends less than its floor.
	shownFloorFactor = 1.75
)

// silentLengths are the times for which sessions can resume without a seat: a module, any other player, and one that has never reported.
type silentLengths struct {
	module, gated, joiner clock.Millis
	// playback is the longest time for which a session plays on without an edge. pause is that for which one resumes if no gate stops it.
	playback, pause clock.Millis
}

func findSilentLengths(state *State, now, idleLength clock.Millis) (lengths silentLengths) {
	model := state.model
	minLength := player.IdleTimeout + model.ReportInterval
	lengths.module = max(idleLength, minLength)
	lengths.gated, lengths.joiner = max(lengths.module, model.ReducedLength), max(minLength, model.GateCeilingLength)
	lengths.playback = max(state.terms.findURLLifetime(now), clock.FromDuration(model.Topology.Deployment.Budget.GetMediaURLLifetime()))
	if model.Topology.Deployment.Budget.ReservesWorstCase {
		lengths.gated = max(lengths.gated, state.terms.findURLLifetime(now))
		lengths.module = max(lengths.module, maxMeterWait)
		lengths.joiner = max(lengths.gated, lengths.module)
		lengths.pause = lengths.playback
	} else {
		lengths.playback, lengths.pause = max(lengths.playback, maxMeterWait), pauseLength
	}
	return lengths
}

func (m *meter) isWorstCase() bool { return m.model.Topology.Deployment.Budget.ReservesWorstCase }

// countSilences follows the reports and arrivals of a round. isEdgeMissing means that an edge has just become unreachable. It may go on
// to move its sessions to any PoP. peakRate is the recent peak of the floors that report.
func (m *meter) countSilences(now clock.Millis, reported *message.Audience, arrivals *message.ArrivalSums, lengths silentLengths, peakRate int64, isEdgeMissing bool) {
	newEntry := func(popNumber uint32, rate int64, length clock.Millis) *message.SilentFloors {
		entry := &message.SilentFloors{Rate: rate, PopNumber: popNumber, SilentAtMs: int64(m.checkpoint), UntilMs: int64(numeric.RoundUp(now+length, findEntryStep(length)))}
		if popNumber != 0 {
			entry.RegionNumber = uint32(m.model.Topology.Pops[popNumber-1].Region) + 1
		}
		return entry
	}
	addFloors := func(id int, rate int64, mayHaveMoved bool) {
		gatedRate := int64(getGatedShare(reported) * float64(rate))
		for _, entry := range []*message.SilentFloors{newEntry(getPopNumber(id), rate-gatedRate, lengths.module), newEntry(getPopNumber(id), gatedRate, lengths.gated)} {
			entry.MayHaveMoved = mayHaveMoved
			m.floors.add(entry)
		}
	}
	// The first reports of joiners can precede their arrivals, and have then replaced the floors of paused players.
	restoreReturns := func(popNumber uint32, rate int64) (restoredRate int64) {
		restored := newEntry(popNumber, m.floors.takeReturns(rate), 0)
		restored.UntilMs, restored.MayHaveMoved = m.floors.returnedUntilMs, popNumber == 0
		m.floors.add(restored)
		return restored.Rate
	}
	restoreReturns(0, arrivals.ReplacedSeatRate)
	for _, e := range m.floors.entries {
		if e.IsJoiner && clock.Millis(e.SilentAtMs) < m.checkpoint-duplicateLength {
			e.Rate -= restoreReturns(e.PopNumber, e.Rate)
		}
	}
	// The arrivals without a PoP are the seats of edges that have been unreachable since they bought them.
	unplaced := newEntry(0, arrivals.FloorRate, lengths.joiner)
	for _, arrived := range arrivals.Pops {
		if id := int(arrived.Pop); id < len(m.pops) {
			joiners := newEntry(getPopNumber(id), arrived.FloorRate, lengths.joiner)
			joiners.IsJoiner = true
			m.floors.add(joiners)
			unplaced.Rate -= arrived.FloorRate
			addFloors(id, arrived.DepartedRate-arrived.IdleRate, false)
			m.floors.add(newEntry(getPopNumber(id), arrived.IdleRate, max(lengths.gated, clock.Millis(arrived.IdleUntilMs)-now)))
			m.floors.pops[id].activeRate -= arrived.DepartedRate
		}
	}
	unplaced.MayHaveMoved, unplaced.IsJoiner = true, true
	m.floors.add(unplaced)
	m.refundSeats(arrivals.UnusedSeatRate)

	floorRates, manifestRates := make([]int64, len(m.pops)), make([]int64, len(m.pops))
	for _, use := range reported.Pops {
		if int(use.Pop) < len(m.pops) {
			floorRates[use.Pop], manifestRates[use.Pop] = use.FloorRate, use.ManifestRate
		}
	}
	m.floors.followReports(m.checkpoint, floorRates, reported.PassiveFloorRate, peakRate, m.isWorstCase(), func(id int, rate int64) { addFloors(id, rate, isEdgeMissing) })
	addToUnseenFalls := func(sign float64) {
		for id := range m.pops {
			if pop := &m.pops[id]; pop.getMeteredAt() >= m.checkpoint-ratePeriod {
				pop.usage.unseenFall += sign * float64(m.manifests.pops[id].activeRate)
			}
		}
	}
	addToUnseenFalls(1)
	m.manifests.followReports(m.checkpoint, manifestRates, 0, math.MaxInt64, false, m.addSilentManifests)
	addToUnseenFalls(-1)
	m.floors.compact(now)
	m.manifests.compact(now)
}

// refundSeats takes up to rate from the seats that have recently expired at unreachable edges, and from their charges.
func (m *meter) refundSeats(rate int64) {
	for _, e := range slices.Backward(m.floors.entries) {
		if silentAt := clock.Millis(e.SilentAtMs); rate > 0 && isUnplaced(e) && silentAt >= m.checkpoint-m.model.ReducedLength {
			refundedRate := min(rate, e.Rate)
			e.Rate, rate = e.Rate-refundedRate, rate-refundedRate
			m.unattributed.subtractRate(money.Rate(refundedRate), silentAt-spending.PoolLength+spending.MaxRequestAge)
		}
	}
}

func (m *meter) addSilentManifests(id int, rate int64) {
	m.manifests.add(&message.SilentFloors{Rate: rate, PopNumber: getPopNumber(id), SilentAtMs: int64(m.checkpoint)})
}

// getGatedShare returns the part of the floors that belongs to players without the module. Any may if none reports.
func getGatedShare(reported *message.Audience) float64 {
	if reported.FloorRate == 0 {
		return 1
	}
	return numeric.DivideOrZero(reported.GatedFloorRate, reported.FloorRate)
}

// measureIdlePops takes a counter that has stood still for idleMeterWait as a measurement of no spend. It also ends the offsets of a meter
// that has been missing for longer than any session plays.
func (m *meter) measureIdlePops(lengths silentLengths) {
	for id := range m.pops {
		pop := &m.pops[id]
		u := &pop.usage
		isIdle := pop.stalledSince != 0 && u.usedKbps == 0 && !m.isWorstCase()
		if isIdle {
			u.measuredUntil = max(u.measuredUntil, pop.getReadAt()-idleMeterWait)
		}
		if isIdle && pop.getReadAt()-pop.stalledSince >= idleMeterWait || pop.measureReadingGap(m.checkpoint) > lengths.playback {
			u.offsetRate, u.fastOffsetRate, u.recentOffsets = min(0, u.offsetRate), min(0, u.fastOffsetRate), nil
		}
	}
}

// measureShownFloors returns the silent floors that the meters leave room for. The manifests of a explain unseen spend first.
func (m *meter) measureShownFloors(now clock.Millis, a *audience) int64 {
	var risenRate, unseenRate, provenRate, hidingRate, grantedRate float64
	for id := range m.pops {
		u := &m.pops[id].usage
		lowestRate, highestRate := u.findOffsetRange()
		rate := max(0, (lowestRate+highestRate)/2-max(u.offsetRate, -u.modeledRate))
		risenRate, unseenRate = risenRate+rate, unseenRate+max(0, u.modeledRate+u.offsetRate)
		if noiseRate := (m.model.PeakFactor - 1 + burstShare) * (float64(m.getUsedRate(topology.PopID(id))) + u.modeledRate); rate > noiseRate && m.incompleteUntil == m.checkpoint {
			provenRate += rate
		}
		hidingRate += float64(m.manifests.pops[id].activeRate)
		grantedRate += min(u.unusedRate, (m.model.PeakFactor-1)*float64(m.getUsedRate(topology.PopID(id))))
	}
	peakRate := max(a.FloorPeak.Current, a.FloorPeak.Previous)
	// A player without the module can pause and still report its bitrate. That hides the bytes of sessions which the meters have shown.
	hiddenRate := min(hidingRate, float64(updatePeak(a.ShownPeak, now, pauseLength, min(int64(shownFloorFactor*provenRate), peakRate))))
	unexplainedRate := risenRate + max(0, unseenRate-a.ManifestRate)
	// Large segments within the grants would keep the floors of the usual departures, so those bytes keep only what the reports have lost,
	// or what they have kept so far.
	missingRate := updatePeak(a.MissingPeak, now, maxMeterWait, peakRate-m.floors.sumActiveRates())
	maxRate := max(float64(missingRate), a.ShownRate, shownFloorFactor*(unexplainedRate-grantedRate))
	a.ShownRate = min(maxRate, shownFloorFactor*unexplainedRate)
	return int64(max(hiddenRate, a.ShownRate))
}

// releaseSilences follows the readings of a round. Of the floors that have been measured and cannot resume, it keeps shownRate.
func (m *meter) releaseSilences(now clock.Millis, lengths silentLengths, shownRate int64) {
	readUntil := m.findEarliest(func(id int) clock.Millis { return m.pops[id].getReadAt() }) - measuringLength
	isMeasured := func(e *message.SilentFloors) bool {
		silentAt := clock.Millis(e.SilentAtMs)
		return (e.PopNumber == 0 || silentAt <= m.pops[e.PopNumber-1].usage.measuredUntil) && (!e.MayHaveMoved || silentAt <= readUntil)
	}
	for _, e := range m.manifests.entries {
		if isMeasured(e) || clock.Millis(e.SilentAtMs) < m.checkpoint-maxMeterWait {
			e.Rate = 0
		}
	}
	for _, e := range slices.Backward(m.floors.entries) {
		if isMeasured(e) {
			e.SilentAtMs, e.PopNumber, e.IsJoiner = 0, 0, false
		}
		switch hasEnded := clock.Millis(e.UntilMs) <= now; {
		case e.SilentAtMs == 0 && hasEnded:
			e.Rate = min(e.Rate, shownRate)
			shownRate -= e.Rate
		case hasEnded && clock.Millis(e.SilentAtMs) < now-lengths.playback:
			e.Rate = 0
		}
	}
	m.floors.compact(now)
	m.manifests.compact(now)
}

// isUnplaced reports whether e may be on any PoP, and the meters have not measured it.
func isUnplaced(e *message.SilentFloors) bool { return e.PopNumber == 0 && e.SilentAtMs != 0 }

// sumUnplacedFloors returns the floors that no PoP's charges include. No reading releases them if a PoP has never had a meter, so those
// that cannot resume then count only up to peakRate.
func (m *meter) sumUnplacedFloors(peakRate int64) money.Rate {
	rate := m.floors.sumRates(isUnplaced)
	if !m.isWorstCase() && m.findEarliest(func(id int) clock.Millis { return m.pops[id].getReadAt() }) == 0 {
		rate -= max(0, m.floors.sumRates(func(e *message.SilentFloors) bool { return isUnplaced(e) && e.UntilMs == 0 })-peakRate)
	}
	return money.Rate(rate)
}

// computeUnplacedCharge returns the part of sumUnplacedFloors that counts as spend. An edge without fresh leases admits nobody to a
// premium PoP while a standard one works, so the meter of a premium PoP without sessions does not prolong that.
func (m *meter) computeUnplacedCharge(peakRate int64) money.Rate {
	readUntil := m.findEarliest(func(id int) clock.Millis {
		if m.model.Topology.Pops[id].Premium && m.floors.pops[id].peakRate == 0 && m.pops[id].usage.soldRate == 0 {
			return spending.Forever
		}
		return m.pops[id].getReadAt() - measuringLength
	})
	return min(m.sumUnplacedFloors(peakRate), money.Rate(m.floors.sumRates(func(e *message.SilentFloors) bool {
		return isUnplaced(e) && clock.Millis(e.SilentAtMs) > readUntil
	})))
}

// sumFloors returns the floors of all sessions, and the part that is kept only because its players may be downloading. peakRate is the
// recent peak of those that report.
func (m *meter) sumFloors(peakRate int64) (totalRate, playingRate money.Rate) {
	s := &m.floors
	hasEnded := func(e *message.SilentFloors) bool { return e.UntilMs == 0 }
	excessRate := s.sumRates(isUnplaced) - int64(m.sumUnplacedFloors(peakRate))
	if !m.isWorstCase() {
		// Behind a late meter, the departures of short sessions add up to several audiences, and would leave no seats.
		for _, pop := range s.pops {
			excessRate += pop.excessRate
		}
	}
	return money.Rate(s.sumActiveRates() + s.sumRates(matchAll) - excessRate), money.Rate(s.sumRates(hasEnded) - excessRate)
}

// isUnmeasurable reports whether neither a meter nor a gate would show any session that falls silent.
func (m *meter) isUnmeasurable() (isUnmeasurable bool) {
	for id := range m.pops {
		if m.floors.pops[id].activeRate > 0 {
			if isUnmeasurable = m.pops[id].getReadAt() == 0 && m.model.Topology.Pops[id].Gate == ""; !isUnmeasurable {
				break
			}
		}
	}
	return isUnmeasurable
}
