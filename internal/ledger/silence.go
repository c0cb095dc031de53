package ledger

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// A session that stops reporting has left, or plays on at its floor or its manifest's top. Only the meter of its PoP can tell, so its
// rate counts there until that meter has measured a later time.

const (
	// maxMeterWait is how long a PoP's spend is assumed to go on without a reading that shows it.
	maxMeterWait = 20 * clock.Minute
	// idleMeterWait replaces it where the players have most likely left: the counter stands still and no report contradicts it, or the
	// PoP has no meter, and its gate has not reported them either.
	idleMeterWait = 5 * clock.Minute
	// earlyRetention is the part of silence.earlyRate that lasts until the next round.
	earlyRetention = 0.9
)

// silence is the rate of the sessions of one kind that have stopped reporting on one PoP, and that its meter has not measured.
type silence struct {
	// activeRate is the last sum of those that report.
	activeRate int64
	// earlyRate is the recent growth that neither an entry nor an arrival explains. An arrival may follow its session's first report.
	earlyRate int64
	// entries has the time by which each had fallen silent, in ascending order.
	entries []silenceEntry
}

type silenceEntry struct {
	at   clock.Millis
	rate int64
}

func (s *silence) sumRates() (total int64) {
	for _, entry := range s.entries {
		total += entry.rate
	}
	return total
}

// add records that rate has fallen silent at instant. A negative rate is the return of the newest entries. The resolution falls with
// the age of the oldest entry, which bounds their number.
func (s *silence) add(instant clock.Millis, rate int64) {
	rate -= int64(earlyRetention * float64(s.earlyRate))
	if s.earlyRate = max(0, -rate-s.sumRates()); rate <= 0 {
		s.remove(instant, -rate)
		return
	}
	if last := len(s.entries) - 1; last >= 0 {
		if step := findEntryStep(instant - s.entries[0].at); s.entries[last].at/step == instant/step {
			rate += s.entries[last].rate
			s.entries = s.entries[:last]
		}
	}
	s.entries = append(s.entries, silenceEntry{instant, rate})
}

// remove takes up to rate from the newest entries up to until.
func (s *silence) remove(until clock.Millis, rate int64) {
	for index := len(s.entries) - 1; index >= 0; index-- {
		if entry := &s.entries[index]; entry.at <= until {
			removedRate := min(rate, entry.rate)
			entry.rate -= removedRate
			rate -= removedRate
		}
	}
	s.dropUntil(0)
}

func (s *silence) dropUntil(instant clock.Millis) {
	s.entries = slices.DeleteFunc(s.entries, func(entry silenceEntry) bool { return entry.at <= instant || entry.rate == 0 })
}

// findEntryStep returns the resolution of a list of silent sessions that spans length.
func findEntryStep(length clock.Millis) clock.Millis {
	step := 4 * clock.Second
	for step < length/16 {
		step *= 2
	}
	return step
}

// updateActiveRates sets the activeRate of each PoP's silence to its element of activeRates, and returns the rates that have fallen
// silent, or returned if negative. They add up to the fall of the total, so a move is neither.
func updateActiveRates(silences []*silence, activeRates []int64) (lostRates []int64) {
	var fallenRate, risenRate int64
	for id, s := range silences {
		fallenRate, risenRate = fallenRate+max(0, s.activeRate-activeRates[id]), risenRate+max(0, activeRates[id]-s.activeRate)
	}
	share := 1 - numeric.DivideOrZero(min(fallenRate, risenRate), max(fallenRate, risenRate))
	lostRates = make([]int64, len(silences))
	for id, s := range silences {
		if lostRate := s.activeRate - activeRates[id]; lostRate > 0 == (fallenRate > risenRate) {
			lostRates[id] = int64(share * float64(lostRate))
		}
		s.activeRate = activeRates[id]
	}
	return lostRates
}

// countSilences follows the reports of a round, after its arrivals.
func (m *meter) countSilences(reported *message.Audience) {
	floors, manifests := make([]*silence, len(m.pops)), make([]*silence, len(m.pops))
	floorRates, manifestRates := make([]int64, len(m.pops)), make([]int64, len(m.pops))
	for id := range m.pops {
		floors[id], manifests[id] = &m.pops[id].usage.floors, &m.pops[id].usage.manifests
	}
	for _, use := range reported.Pops {
		if int(use.Pop) < len(m.pops) {
			floorRates[use.Pop], manifestRates[use.Pop] = use.FloorRate, use.ManifestRate
		}
	}
	lostFloorRates, lostManifestRates := updateActiveRates(floors, floorRates), updateActiveRates(manifests, manifestRates)
	for id := range m.pops {
		pop := &m.pops[id]
		u := &pop.usage
		u.floors.add(m.checkpoint, lostFloorRates[id])
		u.manifests.add(m.checkpoint, lostManifestRates[id])
		if pop.getMeteredAt() >= m.checkpoint-ratePeriod {
			m.unseenFall += float64(lostManifestRates[id])
		}
		m.expireSilences(topology.PopID(id))
	}
	cancelMoves(floors, m.checkpoint)
}

// cancelMoves takes the growth that nothing explains on one PoP for the sessions that have just fallen silent on the others.
func cancelMoves(silences []*silence, instant clock.Millis) {
	index := 0
	for _, target := range silences {
		for target.earlyRate > 0 && index < len(silences) {
			source := silences[index]
			if last := len(source.entries) - 1; last < 0 || source.entries[last].at < instant-duplicateLength {
				index++
			} else {
				movedRate := min(target.earlyRate, source.entries[last].rate)
				source.remove(instant, movedRate)
				target.earlyRate -= movedRate
			}
		}
	}
}

// findSilentWait returns how long the silent sessions of id count without a measurement.
func (m *meter) findSilentWait(id topology.PopID) clock.Millis {
	if pop := &m.pops[id]; pop.isIdle() || pop.getReadAt() == 0 && m.model.Topology.Pops[id].Gate != "" {
		return idleMeterWait
	}
	return maxMeterWait
}

// isIdle reports whether the counter stands still, and no report contradicts it.
func (p *popMeter) isIdle() bool { return p.stalledSince != 0 && p.usage.usedKbps == 0 }

// isUnmeasurable reports whether every session that falls silent will count for maxMeterWait.
func (m *meter) isUnmeasurable() (isUnmeasurable bool) {
	for id := range m.pops {
		if pop := &m.pops[id]; pop.usage.floors.activeRate > 0 {
			if isUnmeasurable = pop.getReadAt() == 0 && m.findSilentWait(topology.PopID(id)) == maxMeterWait; !isUnmeasurable {
				break
			}
		}
	}
	return isUnmeasurable
}

// expireSilences ends the wait for the meter of id.
func (m *meter) expireSilences(id topology.PopID) {
	pop := &m.pops[id]
	u := &pop.usage
	u.floors.dropUntil(m.checkpoint - m.findSilentWait(id))
	u.manifests.dropUntil(m.checkpoint - m.findSilentWait(id))
	if pop.isIdle() && pop.getReadAt()-pop.stalledSince >= idleMeterWait {
		u.offsetRate, u.fastOffsetRate, u.recentOffsets = min(0, u.offsetRate), min(0, u.fastOffsetRate), nil
	}
}

// encode returns nil for an empty silence.
func (s *silence) encode() *message.Silence {
	if s.activeRate == 0 && len(s.entries) == 0 {
		return nil
	}
	encoded := &message.Silence{ActiveRate: s.activeRate}
	for _, entry := range s.entries {
		encoded.Entries = append(encoded.Entries, &message.SilentFloors{Rate: entry.rate, UntilMs: int64(entry.at)})
	}
	return encoded
}

func decodeSilence(encoded *message.Silence) silence {
	s := silence{activeRate: encoded.GetActiveRate()}
	for _, entry := range encoded.GetEntries() {
		s.entries = append(s.entries, silenceEntry{clock.Millis(entry.UntilMs), entry.Rate})
	}
	return s
}
