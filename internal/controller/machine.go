package controller

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/controller/escrow"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// stateMachine adapts lease.State to a Raft group.
type stateMachine struct {
	state *lease.State
	// lastRecord is the record that produced state, or nil after a restore.
	lastRecord *message.ShardRecord
	// lastRejected is the last record that did not count as a batch.
	lastRejected *message.ShardRecord
	// subscription is nil before the first batch.
	subscription *message.Subscription
	// defaults is nil before the first batch, and in the logs of earlier releases.
	defaults *message.ShardDefaults
	// escrow is nil while the shard has no account. lastSale is the record that produced it, or nil after a restore.
	escrow   *message.Escrow
	lastSale *message.ShardRecord
	groups   group.Log
	// observe may be nil.
	observe RecordObserver
}

// RecordObserver receives each entry of a shard but its sales of credit, with the leases and group decisions that it issued.
// record is empty if it does not decode.
type RecordObserver func(entry replica.Entry, record *message.ShardRecord, issued []*message.Lease, groupDecisions []*message.GroupDecision)

// Replay is a shard's state machine for the readers of an audit log.
type Replay struct{ stateMachine }

// NewStateMachine returns an empty Replay. observe may be nil.
func NewStateMachine(observe RecordObserver) *Replay {
	return &Replay{stateMachine{state: lease.NewState(), observe: observe}}
}

// ListLeases returns the leases in force, which the caller must not modify.
func (r *Replay) ListLeases() []*message.Lease { return r.state.Leases() }

// GetDefaults returns nil if the log has none.
func (r *Replay) GetDefaults() *message.ShardDefaults { return r.defaults }

// GetGroups returns the decisions for shared playlists.
func (r *Replay) GetGroups() *group.Log { return &r.groups }

// GetLastBatch returns the last record that counted as a batch, or nil if none has since the snapshot.
func (r *Replay) GetLastBatch() *message.ShardRecord { return r.lastRecord }

func newStateMachine() *stateMachine { return &stateMachine{state: lease.NewState()} }

// Apply drops an entry that does not decode, as every replica does.
func (m *stateMachine) Apply(entry replica.Entry) {
	record := &message.ShardRecord{}
	if proto.Unmarshal(entry.Data, record) != nil {
		record.Reset()
	}
	if record.Escrow != nil {
		if record.Epoch == entry.Term && m.state.HaltReason() == "" {
			m.escrow, m.lastSale = escrow.Apply(m.escrow, record.Escrow), record
		}
		return
	}
	wasHalted, groupSequence := m.state.HaltReason() != "", m.groups.GetSequence()
	issued, accepted := m.state.Apply(entry.Term, record)
	if m.state.HaltReason() != "" {
		// The lost history may have sold any part of the slice.
		m.escrow = nil
	}
	if accepted {
		m.lastRecord = record
		m.subscription, m.defaults = cmp.Or(record.Subscription, m.subscription), cmp.Or(record.Defaults, m.defaults)
		m.groups.Commit(record)
	} else {
		m.lastRejected = record
	}
	if wasHalted && m.state.HaltReason() == "" {
		m.groups.Resume(entry.Term, m.state.BatchNumber(), clock.Millis(record.Resume.AtMs))
	}
	if m.observe != nil {
		m.observe(entry, record, issued, m.groups.ListAfter(groupSequence))
	}
}

func (*stateMachine) GetKind() string { return "shard" }

func (m *stateMachine) Snapshot() []byte {
	snapshot := m.state.Snapshot()
	snapshot.Subscription, snapshot.Defaults, snapshot.Escrow = m.subscription, m.defaults, m.escrow
	snapshot.Groups = m.groups.BuildUpdate(0, 0)
	return message.Encode(snapshot)
}

func (m *stateMachine) Restore(data []byte) error {
	snapshot := &message.ShardSnapshot{}
	if err := proto.Unmarshal(data, snapshot); err != nil {
		return fmt.Errorf("decode shard snapshot: %w", err)
	}
	m.state = lease.RestoreState(snapshot)
	m.lastRecord, m.lastSale = nil, nil
	m.subscription, m.defaults, m.escrow = snapshot.Subscription, snapshot.Defaults, snapshot.Escrow
	m.groups = group.Log{}
	m.groups.Apply(snapshot.Groups)
	return nil
}
