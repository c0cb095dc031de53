// Package audit stores the committed entries of a Raft group in a compressed, hash-chained log.
//
// Invariants:
//   - Record i is the group's entry i, and its hash covers all earlier records, so equal hashes mean equal histories.
//   - Block and segment boundaries depend only on the group and the index, so replicas exchange whole segments.
//   - Each segment starts with a snapshot of the state, so a replay may start at any segment.
//   - The tail file repeats the newest records for readers. Durability never depends on it.
//   - Only Prune deletes a valid record.
//
// Package replica describes the files.
package audit

import (
	"crypto/sha256"
	"fmt"

	"kiwara.example/steer/internal/runtime/clock"
)

// Entry is a committed entry of a Raft group.
type Entry struct {
	Index, Term uint64
	// At is the proposer's time.
	At clock.Millis
	// Data is empty for Raft's own entries, which no Consumer receives.
	Data []byte
}

// Consumer folds entries into a state.
type Consumer interface {
	// Restore replaces the whole state by snapshot, which may be empty.
	Restore(snapshot []byte) error
	// Apply may retain entry.Data, and must not modify it.
	Apply(entry Entry)
}

// StateMachine is a deterministic Consumer that can serialize its state.
type StateMachine interface {
	Consumer
	Snapshot() []byte
	// GetKind returns a constant name, by which readers select the state machine for a log.
	GetKind() string
}

// Hash is a value of the hash chain.
type Hash [sha256.Size]byte

// Position identifies a history up to and including the record at Index. The zero value is the empty history.
type Position struct {
	Index uint64
	Hash  Hash
}

// NewPosition builds a Position from its wire form.
func NewPosition(index uint64, hash []byte) Position {
	position := Position{Index: index}
	copy(position.Hash[:], hash)
	return position
}

// Problem is what is wrong with a record.
type Problem string

// The problems that a reader detects.
const (
	// Damaged records fail a checksum or cannot be decoded.
	Damaged Problem = "damaged"
	// Missing records lie between the first retained record and a later one that exists.
	Missing Problem = "missing"
	// Altered records have a valid checksum, and do not match the hash chain.
	Altered Problem = "altered"
	// Torn records are in an incomplete write at the end of a file.
	Torn Problem = "torn"
)

// RecordError names the first record of a log that cannot be trusted.
type RecordError struct {
	Index   uint64
	Problem Problem
	Path    string
}

func (e *RecordError) Error() string {
	return fmt.Sprintf("audit record %d is %s (%s)", e.Index, e.Problem, e.Path)
}
