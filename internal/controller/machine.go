package controller

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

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
	groups       group.Log
	// observe may be nil.
	observe RecordObserver
}

// RecordObserver receives each entry of a shard, with the leases that it issued. record is empty if it does not decode.
type RecordObserver func(entry replica.Entry, record *message.ShardRecord, issued []*message.Lease)

// NewStateMachine returns a shard's state machine, for the replay of an audit log. observe may be nil.
func NewStateMachine(observe RecordObserver) replica.StateMachine {
	return &stateMachine{state: lease.NewState(), observe: observe}
}

func newStateMachine() *stateMachine { return &stateMachine{state: lease.NewState()} }

// Apply drops an entry that does not decode, as every replica does.
func (m *stateMachine) Apply(entry replica.Entry) {
	record := &message.ShardRecord{}
	if proto.Unmarshal(entry.Data, record) != nil {
		record.Reset()
	}
	wasHalted := m.state.HaltReason() != ""
	issued, accepted := m.state.Apply(entry.Term, record)
	if accepted {
		m.lastRecord = record
		m.subscription = cmp.Or(record.Subscription, m.subscription)
		m.groups.Commit(record)
	} else {
		m.lastRejected = record
	}
	if wasHalted && m.state.HaltReason() == "" {
		m.groups.Resume(entry.Term, m.state.BatchNumber(), clock.Millis(record.Resume.AtMs))
	}
	if m.observe != nil {
		m.observe(entry, record, issued)
	}
}

func (*stateMachine) GetKind() string { return "shard" }

func (m *stateMachine) Snapshot() []byte {
	snapshot := m.state.Snapshot()
	snapshot.Subscription = m.subscription
	snapshot.Groups = m.groups.BuildUpdate(0, 0)
	return message.Encode(snapshot)
}

func (m *stateMachine) Restore(data []byte) error {
	snapshot := &message.ShardSnapshot{}
	if err := proto.Unmarshal(data, snapshot); err != nil {
		return fmt.Errorf("decode shard snapshot: %w", err)
	}
	m.state = lease.RestoreState(snapshot)
	m.lastRecord = nil
	m.subscription = snapshot.Subscription
	m.groups = group.Log{}
	m.groups.Apply(snapshot.Groups)
	return nil
}
