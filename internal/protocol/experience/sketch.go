package experience

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

const (
	sketchBits = 10
	sketchSize = 1 << sketchBits
)

// Sketch is a HyperLogLog of sessions, whose count has a standard deviation of about 3%. A session that several edges have
// seen counts once. nil is the empty sketch.
type Sketch []byte

// AddSession adds the session with the identifier id.
func (s *Sketch) AddSession(id uint64) { s.add(hashSession(id)) }

func hashSession(id uint64) uint64 {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], id)
	return xxhash.Sum64(encoded[:])
}

func (s *Sketch) add(hash uint64) {
	if *s == nil {
		*s = make(Sketch, sketchSize)
	}
	register := &(*s)[hash%sketchSize]
	*register = max(*register, byte(bits.TrailingZeros64(hash>>sketchBits)+1))
}

// BuildUnion returns the sketch of the sessions of s and other, and modifies neither.
func (s Sketch) BuildUnion(other Sketch) Sketch {
	if len(other) != sketchSize {
		return s
	}
	union := make(Sketch, sketchSize)
	copy(union, s)
	for index, rank := range other {
		union[index] = max(union[index], rank)
	}
	return union
}

// EstimateCount returns the number of distinct sessions.
func (s Sketch) EstimateCount() int64 {
	if len(s) == 0 {
		return 0
	}
	var inverseSum, emptyCount float64
	for _, rank := range s {
		inverseSum += math.Ldexp(1, -int(rank))
		if rank == 0 {
			emptyCount++
		}
	}
	estimate := sketchSize * sketchSize / (2 * math.Ln2 * inverseSum)
	if estimate <= 2.5*sketchSize && emptyCount > 0 {
		// The harmonic mean is biased while many registers are empty.
		estimate = sketchSize * math.Log(sketchSize/emptyCount)
	}
	return int64(math.Round(estimate))
}
