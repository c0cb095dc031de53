// Package latelog counts the passive players that only a CDN's late logs show. The result is for display, and decides nothing.
//
// A session's lines reach any edge, in batches of any length, and may reach all edges. So edges sample the sessions with the lowest
// hashes, which all agree on, for each Window in which lines arrive. A ledger merges their samples.
package latelog

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Window is the time whose deliveries one sample covers. Windows start at its multiples.
	Window = clock.Minute
	// maxSessionCount gives a larger count a standard deviation of 3%.
	maxSessionCount = 1024
)

// Sample has the sessions whose hash is at most a limit. The zero value is an empty sample.
type Sample struct {
	// excludedHashCount is the number of the highest hashes that the sample leaves out.
	excludedHashCount uint32
	sessions          map[uint32]*message.LoggedSession
	// IsReplicated means that every edge of a region gets the same lines.
	IsReplicated bool
}

// Line is what one log line says about its session.
type Line struct {
	At                            clock.Millis
	ByteCount                     int64
	HasError, HasState, IsStalled bool
}

func hashSession(session uint64) uint32 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], session)
	return uint32(xxhash.Sum64(encoded[:]))
}

func (s *Sample) getMaxHash() uint32 { return math.MaxUint32 - s.excludedHashCount }

// IsEmpty reports whether s has no session.
func (s *Sample) IsEmpty() bool { return len(s.sessions) == 0 }

// AddLine calls readLine only if session is in the sample.
func (s *Sample) AddLine(session uint64, readLine func() Line) {
	if hash := hashSession(session); hash <= s.getMaxHash() {
		line := readLine()
		s.addSession(&message.LoggedSession{
			Hash: hash, FirstAtMs: int64(line.At), LastAtMs: int64(line.At), ByteCount: line.ByteCount,
			HasError: line.HasError, HasState: line.HasState, HasStall: line.IsStalled,
		}, false)
	}
}

// addSession adds the lines that added sums. With isCopy, the sample may have the same lines already.
func (s *Sample) addSession(added *message.LoggedSession, isCopy bool) {
	if added.Hash > s.getMaxHash() {
		return
	}
	if s.sessions == nil {
		s.sessions = map[uint32]*message.LoggedSession{}
	}
	session := s.sessions[added.Hash]
	if session == nil {
		session = &message.LoggedSession{Hash: added.Hash, FirstAtMs: added.FirstAtMs}
		s.sessions[added.Hash] = session
	}
	session.FirstAtMs, session.LastAtMs = min(session.FirstAtMs, added.FirstAtMs), max(session.LastAtMs, added.LastAtMs)
	if isCopy {
		session.ByteCount = max(session.ByteCount, added.ByteCount)
	} else {
		session.ByteCount += added.ByteCount
	}
	session.HasError, session.HasState, session.HasStall = session.HasError || added.HasError, session.HasState || added.HasState, session.HasStall || added.HasStall
	if len(s.sessions) > 2*maxSessionCount {
		s.trim()
	}
}

// trim keeps the maxSessionCount lowest hashes.
func (s *Sample) trim() {
	if len(s.sessions) > maxSessionCount {
		s.exclude(math.MaxUint32 - slices.Sorted(maps.Keys(s.sessions))[maxSessionCount] + 1)
	}
}

func (s *Sample) exclude(hashCount uint32) {
	if hashCount > s.excludedHashCount {
		s.excludedHashCount = hashCount
		maps.DeleteFunc(s.sessions, func(hash uint32, _ *message.LoggedSession) bool { return hash > s.getMaxHash() })
	}
}

// AddDelivery adds the sessions of delivery that have no line from freshFrom on. An edge counts the others as they play.
func (s *Sample) AddDelivery(delivery *Sample, freshFrom clock.Millis) {
	s.IsReplicated = delivery.IsReplicated
	s.exclude(delivery.excludedHashCount)
	for _, session := range delivery.sessions {
		if clock.Millis(session.LastAtMs) < freshFrom {
			s.addSession(session, false)
		}
	}
}

// Merge adds another edge's sample of the same window.
func (s *Sample) Merge(encoded *message.LateLogSample) {
	s.exclude(encoded.ExcludedHashCount)
	for _, session := range encoded.Sessions {
		s.addSession(session, encoded.IsReplicated)
	}
}

// Encode returns nil for an empty sample. s must not be modified afterwards.
func (s *Sample) Encode(provider int, windowEnd clock.Millis) *message.LateLogSample {
	if s.IsEmpty() {
		return nil
	}
	s.trim()
	return &message.LateLogSample{
		Provider: uint32(provider), WindowEndMs: int64(windowEnd), ExcludedHashCount: s.excludedHashCount, IsReplicated: s.IsReplicated,
		Sessions: slices.SortedFunc(maps.Values(s.sessions), func(a, b *message.LoggedSession) int { return cmp.Compare(a.Hash, b.Hash) }),
	}
}

// ListSessions returns the sampled sessions in the order of their hashes, and the number of sessions that each stands for.
func (s *Sample) ListSessions() (sessions []*message.LoggedSession, weight float64) {
	return s.Encode(0, 0).GetSessions(), (math.MaxUint32 + 1) / (float64(s.getMaxHash()) + 1)
}
