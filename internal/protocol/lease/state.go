package lease

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// State is a shard's replicated state. It depends only on the committed records, so replaying them reproduces it.
//
// Invariants: a cohort's sequences count up from 1 across epochs, and skip ahead at a resume;
// a lease that is not a hold was issued with
// telemetry of at most telemetry.MaxUsableAge; a hold, or a lease issued with an unconfirmed budget, is no upgrade.
type State struct {
	batchNumber uint64
	// leases is sorted by cohort. It is replaced, never modified, because batches share it.
	leases     []*message.Lease
	haltReason string
	// sequenceFloor is below every sequence that was issued after the last resume.
	sequenceFloor uint64
}

// NewState returns the state of a shard that has issued nothing.
func NewState() *State { return &State{} }

// RestoreState is the inverse of Snapshot.
func RestoreState(snapshot *message.ShardSnapshot) *State {
	return &State{batchNumber: snapshot.BatchNumber, leases: snapshot.Leases, haltReason: snapshot.HaltReason,
		sequenceFloor: snapshot.SequenceFloor}
}

// Snapshot returns the whole state. The caller must not modify it.
func (s *State) Snapshot() *message.ShardSnapshot {
	return &message.ShardSnapshot{BatchNumber: s.batchNumber, Leases: s.leases, HaltReason: s.haltReason, SequenceFloor: s.sequenceFloor}
}

// BatchNumber returns the number of accepted batches.
func (s *State) BatchNumber() uint64 { return s.batchNumber }

// Leases returns the current leases, sorted by cohort. The caller must not modify them.
func (s *State) Leases() []*message.Lease { return s.leases }

// HaltReason returns why the shard no longer issues, or "".
func (s *State) HaltReason() string { return s.haltReason }

// Apply applies a record that was committed in term, and takes ownership of its leases. It returns the leases that
// received a new sequence, and whether the record counts as a batch.
func (s *State) Apply(term uint64, record *message.ShardRecord) (issued []*message.Lease, accepted bool) {
	if record.Epoch == term && record.Resume != nil && s.haltReason != "" {
		s.resume(max(uint64(record.Resume.AtMs), record.Resume.SkippedTo))
	}
	if record.Epoch != term || record.Resume != nil || s.haltReason != "" {
		return nil, false
	}
	if record.HaltReason != "" {
		s.haltReason = record.HaltReason
		return nil, false
	}
	hasTelemetry := record.TelemetryOldestMs != 0
	if hasTelemetry && clock.Millis(record.IssuedAtMs-record.TelemetryOldestMs) > telemetry.MaxUsableAge {
		return nil, false
	}
	s.batchNumber++
	if len(record.Changes) > 0 {
		s.leases = slices.Clone(s.leases)
	}
	for _, next := range record.Changes {
		index, found := slices.BinarySearchFunc(s.leases, next.Cohort, func(l *message.Lease, cohort uint32) int {
			return cmp.Compare(l.Cohort, cohort)
		})
		var previous *message.Lease
		if found {
			previous = s.leases[index]
		}
		// After a resume, edges may hold a lease that the log has lost, so any first lease could be an upgrade.
		mayHideUpgrade := previous == nil && s.sequenceFloor > 0 && (next.Hold || !record.BudgetConfirmed)
		if mayHideUpgrade || !isPermitted(previous, next, hasTelemetry, record.BudgetConfirmed) {
			continue
		}
		next.Epoch = term
		next.Sequence = max(previous.GetSequence(), s.sequenceFloor) + 1
		if found {
			s.leases[index] = next
		} else {
			s.leases = slices.Insert(s.leases, index, next)
		}
		issued = append(issued, next)
	}
	return issued, true
}

// resume skips the batch number and all sequences to skippedTo, which exceeds all that the lost history issued. Edges
// would reject the old leases.
func (s *State) resume(skippedTo uint64) {
	*s = State{batchNumber: max(s.batchNumber, skippedTo), sequenceFloor: max(s.batchNumber, skippedTo)}
}

// isPermitted is the guard that every replica applies to every change.
func isPermitted(previous, next *message.Lease, hasTelemetry, budgetConfirmed bool) bool {
	if len(next.Pops) == 0 || len(next.Weights) != len(next.Pops) || len(next.CeilingsKbps) != len(next.Pops) {
		return false
	}
	if !next.Hold && !hasTelemetry {
		return false
	}
	return !next.Hold && budgetConfirmed || !IsUpgrade(previous, next)
}
