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
	// PoP's gate has not reported them either.
	idleMeterWait = 5 * clock.Minute
)

// silence is the rate of the sessions of one kind that have stopped reporting on one PoP, and that its meter has not measured.
type silence struct {
	// activeRate is the last sum of those that report.
	activeRate int64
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
	if rate <= 0 {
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

// recordSilences sets the activeRate of each PoP's silence to its element of activeRates. The sessions that have fallen silent are
// arrivedRate less the total growth, so a move is none. They are divided among the PoPs that fall short of their share of the arrivals.
func recordSilences(silences []*silence, instant clock.Millis, activeRates []int64, arrivedRate int64) {
	activeRate := sumElements(activeRates)
	shortfalls := make([]int64, len(silences))
	var fallenRate, risenRate int64
	for id, s := range silences {
		shortfalls[id] = s.activeRate - activeRates[id] + int64(float64(arrivedRate)*numeric.DivideOrZero(activeRates[id], activeRate))
		fallenRate, risenRate = fallenRate+max(0, shortfalls[id]), risenRate+max(0, -shortfalls[id])
		s.activeRate = activeRates[id]
	}
	for id, s := range silences {
		if lostRate := fallenRate - risenRate; lostRate > 0 == (shortfalls[id] > 0) {
			s.add(instant, int64(float64(lostRate)*numeric.DivideOrZero(max(shortfalls[id], -shortfalls[id]), max(fallenRate, risenRate))))
		}
	}
}

// countSilences follows the reports of a round.
func (m *meter) countSilences(reported *message.Audience, arrivals *message.ArrivalSums) {
	floors, manifests := make([]*silence, len(m.pops)), make([]*silence, len(m.pops))
	for id := range m.pops {
		floors[id], manifests[id] = &m.pops[id].usage.floors, &m.pops[id].usage.manifests
	}
	floorRates, manifestRates := make([]int64, len(m.pops)), make([]int64, len(m.pops))
	for _, use := range reported.Pops {
		if int(use.Pop) < len(m.pops) {
			floorRates[use.Pop], manifestRates[use.Pop] = use.FloorRate, use.ManifestRate
		}
	}
	recordSilences(floors, m.checkpoint, floorRates, arrivals.FloorRate)
	// A manifest arrives at its top, and reports the rung that it plays.
	recordSilences(manifests, m.checkpoint, manifestRates, 0)
	for id := range m.pops {
		m.expireSilences(topology.PopID(id))
	}
}

// expireSilences ends the wait for the meter of id.
func (m *meter) expireSilences(id topology.PopID) {
	pop := &m.pops[id]
	u := &pop.usage
	isIdle := pop.stalledSince != 0 && u.usedKbps == 0
	wait := maxMeterWait
	if isIdle || m.model.Topology.Pops[id].Gate != "" {
		wait = idleMeterWait
	}
	u.floors.dropUntil(m.checkpoint - wait)
	u.manifests.dropUntil(m.checkpoint - wait)
	if isIdle && pop.getReadAt()-pop.stalledSince >= idleMeterWait {
		u.offsetRate, u.fastOffsetRate = min(0, u.offsetRate), min(0, u.fastOffsetRate)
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
