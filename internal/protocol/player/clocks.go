package player

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ClockIDBits is the width of a ClockID: what a positive 64-bit integer has left beside a time.
	ClockIDBits = 21
	// MaxProvenError bounds the offset of a proven clock: two links, and drift since their last messages.
	MaxProvenError = 3 * clock.MaxSkew
	// ProofLifetime is how long a message proves a clock. In twice that time, two clocks drift by less than clock.MaxSkew.
	// It outlasts a grant's reduced step, so an edge honours that after an outage of all edges.
	ProofLifetime = 140 * clock.Second
)

// ClockID names the clock of one edge incarnation. 0 names none.
type ClockID uint32

// NewClockID returns the identifier of incarnation's clock.
func NewClockID(incarnation uint64) ClockID { return ClockID(incarnation%(1<<ClockIDBits-1)) + 1 }

// ClockProofs holds the time of the last message that proved each clock.
type ClockProofs map[ClockID]clock.Millis

// DeleteExpired deletes the proofs that are older than ProofLifetime.
func (p ClockProofs) DeleteExpired(now clock.Millis) {
	maps.DeleteFunc(p, func(_ ClockID, provenAt clock.Millis) bool { return now-provenAt > ProofLifetime })
}

// ListClocks returns the identifiers in ascending order.
func (p ClockProofs) ListClocks() (ids []uint32) {
	for id := range p {
		ids = append(ids, uint32(id))
	}
	slices.Sort(ids)
	return ids
}

// ClockRelay collects the clocks of the edges that reach one node, for edges that do not reach each other. Its zero value is empty.
type ClockRelay struct {
	proofs ClockProofs
	// listed is proofs.ListClocks, or nil. Sent messages share it.
	listed []uint32
	// AddedAt is when the newest clock was first proven.
	AddedAt clock.Millis
}

// RecordProof notes a message from the edge whose clock is id.
func (r *ClockRelay) RecordProof(now clock.Millis, id ClockID) {
	if r.proofs == nil {
		r.proofs = ClockProofs{}
	}
	if _, isProven := r.proofs[id]; !isProven {
		r.listed, r.AddedAt = nil, now
	}
	r.proofs[id] = now
}

// DeleteExpired deletes the proofs that are older than ProofLifetime.
func (r *ClockRelay) DeleteExpired(now clock.Millis) {
	r.proofs.DeleteExpired(now)
	r.listed = nil
}

// ListClocks returns the identifiers in ascending order. The caller must not modify them.
func (r *ClockRelay) ListClocks() []uint32 {
	if r.listed == nil {
		r.listed = r.proofs.ListClocks()
	}
	return r.listed
}

// Clocks is the set of clocks whose times an edge can interpret. It is immutable.
type Clocks struct {
	Own ClockID
	// Proven lists, in ascending order, the other clocks that are within MaxProvenError of Own.
	Proven []uint32
}

// Convert returns the earliest time on the edge's own clock that instant, on the clock id, can stand for. That is 0 for
// an unknown clock, which makes a measurement stale and a ceiling expired.
func (c *Clocks) Convert(instant clock.Millis, id ClockID) clock.Millis {
	if id == c.Own {
		return instant
	}
	return c.convertForeign(instant, id)
}

func (c *Clocks) convertForeign(instant clock.Millis, id ClockID) clock.Millis {
	if _, isProven := slices.BinarySearch(c.Proven, uint32(id)); isProven {
		return max(0, instant-MaxProvenError)
	}
	return 0
}

// ConvertGrant returns grant with its times on the edge's own clock.
func (c *Clocks) ConvertGrant(grant Grant) Grant {
	if grant.Clock != c.Own {
		grant.CeilingUntil = c.convertForeign(grant.CeilingUntil, grant.Clock)
		grant.ReducedUntil = c.convertForeign(grant.ReducedUntil, grant.Clock)
		// A floor outlasts the proof of its clock, and the gates read this time as it is.
		grant.IdleUntil = max(0, grant.IdleUntil-MaxProvenError)
		grant.Clock = c.Own
	}
	return grant
}
