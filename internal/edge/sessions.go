package edge

import (
	"math/bits"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// MaxSessionCount is the number of sessions beyond which an edge sends new ones to a peer.
	MaxSessionCount = 8 << 20
	// chunkLength is the number of sessions per allocation; the table grows without copying sessions.
	chunkLength = 1 << 10
	// sweepTickCount is the number of ticks in which the sweep visits every session once.
	sweepTickCount = int(clock.Second / role.TickInterval)
)

// session holds no pointer, so the garbage collector does not scan the table. It spans two cache lines, which
// prefetch loads through its first and last field.
type session struct {
	id uint64
	// reportedAt is 0 until the first report.
	reportedAt clock.Millis
	cohort     topology.CohortID
	playback   viewerState
	channel    topology.ChannelID
	// unmeasuredCount is the number of reports since the last timely measurement.
	unmeasuredCount uint8
	// extensionIndex is 0 if the session has no extension.
	extensionIndex uint32
	charge         spendlimit.SessionCharge
	arrival        arrivalLimit
	dispatch       dispatch.Session
	// createdAt is 0 in a free slot.
	createdAt clock.Millis
}

// sessionTable maps session identifiers to slots. The index is an open-addressing table with linear probing, whose
// entries are the top 32 bits of the identifier's hash and the slot plus 1. It exists apart from Go's map so that a
// batch of reports can overlap its cache misses; see prefetch.
type sessionTable struct {
	seed      uint64
	index     []uint64
	shift     int
	chunks    []*[chunkLength]session
	freeSlots []uint32
	slotCount uint32
	count     int
	// sweepSlot is the next slot that the sweep visits.
	sweepSlot uint32
	// prefetched keeps the compiler from removing the loads of prefetch.
	prefetched uint64
}

func newSessionTable(seed uint64) sessionTable {
	const initialBits = 10
	return sessionTable{seed: seed, index: make([]uint64, 1<<initialBits), shift: 64 - initialBits}
}

// mixBits is a bijective hash.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>32) * 0x9e3779b97f4a7c15
	value = (value ^ value>>29) * 0xbf58476d1ce4e5b9
	return value ^ value>>32
}

// computeDither maps a session to [0, 1), identically on every edge.
func computeDither(id uint64) float32 { return float32(mixBits(id)>>40) / (1 << 24) }

func (t *sessionTable) hash(id uint64) uint64 { return mixBits(id^t.seed) >> 32 << 32 }

func (t *sessionTable) getSlot(slot uint32) *session {
	return &t.chunks[slot/chunkLength][slot%chunkLength]
}

// locate returns the position of id in the index and its session, or the position at which to insert it and nil.
func (t *sessionTable) locate(id uint64) (position uint64, found *session) {
	hash := t.hash(id)
	mask := uint64(len(t.index) - 1)
	for position = hash >> t.shift; t.index[position] != 0; position = (position + 1) & mask {
		if entry := t.index[position]; entry>>32 == hash>>32 {
			if candidate := t.getSlot(uint32(entry) - 1); candidate.id == id {
				return position, candidate
			}
		}
	}
	return position, nil
}

// prefetch loads the index entries and then the sessions of ids, which it overwrites. The first and the last loop have
// no branch on a loaded value, so the processor overlaps their cache misses.
func (t *sessionTable) prefetch(ids []uint64) {
	var sum uint64
	for index, id := range ids {
		ids[index] = t.hash(id)
		sum += t.index[ids[index]>>t.shift]
	}
	slots := ids[:0]
	mask := uint64(len(t.index) - 1)
	for _, hash := range ids {
		for position := hash >> t.shift; t.index[position] != 0; position = (position + 1) & mask {
			if entry := t.index[position]; entry>>32 == hash>>32 {
				slots = append(slots, entry-1)
				break
			}
		}
	}
	for _, slot := range slots {
		s := t.getSlot(uint32(slot))
		sum += s.id + uint64(s.createdAt)
	}
	t.prefetched += sum
}

// findOrCreate returns the session with id, or nil if the table is full. A new session has a createdAt of 0.
func (t *sessionTable) findOrCreate(id uint64) *session {
	position, found := t.locate(id)
	if found != nil || t.count >= MaxSessionCount {
		return found
	}
	slot := t.slotCount
	if last := len(t.freeSlots) - 1; last >= 0 {
		slot = t.freeSlots[last]
		t.freeSlots = t.freeSlots[:last]
	} else {
		t.slotCount++
		if slot%chunkLength == 0 {
			t.chunks = append(t.chunks, new([chunkLength]session))
		}
	}
	t.index[position] = t.hash(id) | uint64(slot+1)
	t.count++
	if t.count*2 > len(t.index) {
		t.growIndex()
	}
	created := t.getSlot(slot)
	created.id = id
	return created
}

func (t *sessionTable) growIndex() {
	previous := t.index
	t.index = make([]uint64, 2*len(previous))
	t.shift = 64 - bits.TrailingZeros(uint(len(t.index)))
	mask := uint64(len(t.index) - 1)
	for _, entry := range previous {
		if entry != 0 {
			position := entry >> t.shift
			for t.index[position] != 0 {
				position = (position + 1) & mask
			}
			t.index[position] = entry
		}
	}
}

// remove frees s, and shifts later index entries back so that no probe sequence is broken.
func (t *sessionTable) remove(s *session) {
	gap, _ := t.locate(s.id)
	t.freeSlots = append(t.freeSlots, uint32(t.index[gap])-1)
	t.count--
	*s = session{}
	mask := uint64(len(t.index) - 1)
	for position := (gap + 1) & mask; t.index[position] != 0; position = (position + 1) & mask {
		if home := t.index[position] >> t.shift; (position-home)&mask >= (position-gap)&mask {
			t.index[gap] = t.index[position]
			gap = position
		}
	}
	t.index[gap] = 0
}

// sweepSessions counts each session about once a second, and deletes those that the spend limiter frees.
func (e *Edge) sweepSessions(now clock.Millis) {
	table := &e.sessions
	inactiveBefore := e.getInactivityLimit(now)
	for range numeric.DivideRoundingUp(int(table.slotCount), sweepTickCount) {
		table.sweepSlot++
		if table.sweepSlot >= table.slotCount {
			table.sweepSlot = 0
			e.statistics.finishPass()
			e.limiter.FinishSweep()
			e.finishChannelPass(now)
			e.finishExperiencePass(now)
		}
		s := table.getSlot(table.sweepSlot)
		if s.isWatching(now, inactiveBefore) {
			e.statistics.count(now, s)
			e.countChannelSession(s)
			e.countExperience(now, s)
		}
		if s.createdAt == 0 {
			continue
		}
		if isFreed := e.limiter.Sweep(now, &s.charge); s.reportedAt < inactiveBefore {
			s.playback.isStalled = false
			e.expireInactiveSession(now, s, isFreed)
		}
	}
}

// getInactivityLimit returns the time before which a session's last report makes it inactive.
func (e *Edge) getInactivityLimit(now clock.Millis) clock.Millis {
	return now - 2*e.getReportInterval()
}

// expireInactiveSession keeps only the charge of an idle session, until the spend limiter frees that too.
func (e *Edge) expireInactiveSession(now clock.Millis, s *session, isFreed bool) {
	extended := e.extensions.find(s)
	if now-s.reportedAt < player.IdleTimeout || extended != nil && !extended.polling.IsExpired(now) {
		return
	}
	if isFreed {
		e.deleteSession(now, s)
		return
	}
	e.dispatcher.RemoveSession(&s.dispatch)
	e.extensions.release(s)
	// If the session returns, it may have come from another edge, which has moved it.
	s.playback = viewerState{path: topology.NoPop, directedPath: topology.NoPop}
}

// findOrCreateSession returns nil if the table is full.
func (e *Edge) findOrCreateSession(now clock.Millis, id uint64, cohort topology.CohortID) *session {
	s := e.sessions.findOrCreate(id)
	if s != nil && s.createdAt == 0 {
		s.createdAt = now
		s.cohort = cohort
		s.playback = viewerState{path: topology.NoPop, directedPath: topology.NoPop}
	}
	return s
}

func (e *Edge) deleteSession(now clock.Millis, s *session) {
	e.limiter.Deactivate(now, &s.charge)
	e.dispatcher.RemoveSession(&s.dispatch)
	e.extensions.release(s)
	e.sessions.remove(s)
}
