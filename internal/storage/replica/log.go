package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
)

// timeSize is the length of the proposer's time, which precedes the data of each proposal.
const timeSize = 8

// raftLog is the in-memory image of one replica's stored state, and its raft.Storage.
type raftLog struct {
	id GroupID
	// base is immutable, so that messages can share it.
	base               *message.LogBase
	term, vote, commit uint64
	bootstrapping      bool
	restoredAt         clock.Millis
	continuedRestoreAt clock.Millis
	// entries follow base.
	entries []*raftpb.Entry

	// dirty is set by a change that must be synced before the next response. Advances of commit and base are not such
	// changes, and are stored with the next one.
	dirty bool
	// storedIndex is the index up to which the store has the current entries.
	storedIndex uint64
	// syncNumber is that of the store's sync that covers the last stored change.
	syncNumber uint64
}

// initialize gives an empty log the state of a new group.
func (l *raftLog) initialize(members []topology.NodeID) {
	l.replace(&message.LogBase{Membership: buildMembership(members)}, nil, 0)
}

// takeUpdate returns the changes that the store lacks, and marks them as stored.
func (l *raftLog) takeUpdate() *message.LogUpdate {
	first := max(l.storedIndex, l.base.Index) + 1
	l.dirty = false
	l.storedIndex = l.getLastIndex()
	return &message.LogUpdate{Group: uint32(l.id), State: l.buildState(), FirstIndex: first, Entries: l.encodeEntries(first)}
}

// applyUpdate is the inverse of takeUpdate.
func (l *raftLog) applyUpdate(update *message.LogUpdate) error {
	state := update.State
	base := update.GetState().GetBase()
	var kept []*raftpb.Entry
	if update.FirstIndex > base.GetIndex()+1 {
		if base.GetIndex() < l.base.Index || update.FirstIndex > l.getLastIndex()+1 {
			return fmt.Errorf("entry %d has no predecessor", update.FirstIndex)
		}
		kept = l.entries[base.GetIndex()-l.base.Index : update.FirstIndex-1-l.base.Index]
	}
	entries, err := decodeEntries(update.Entries)
	if err != nil || base == nil {
		return cmp.Or(err, errors.New("the update has no base"))
	}
	l.replace(base, append(kept, entries...), state.Commit)
	l.term = state.Term
	l.vote = state.Vote
	l.bootstrapping = state.Bootstrapping
	l.restoredAt = clock.Millis(state.RestoredAtMs)
	l.continuedRestoreAt = clock.Millis(state.ContinuedRestoreMs)
	return nil
}

func (l *raftLog) encodeEntries(first uint64) [][]byte {
	encoded := make([][]byte, 0, l.getLastIndex()+1-first)
	for _, entry := range l.entries[first-l.base.Index-1:] {
		encoded = append(encoded, message.Encode(entry))
	}
	return encoded
}

func decodeEntries(encoded [][]byte) ([]*raftpb.Entry, error) {
	entries := make([]*raftpb.Entry, len(encoded))
	for index := range entries {
		entries[index] = &raftpb.Entry{}
		if err := proto.Unmarshal(encoded[index], entries[index]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (l *raftLog) buildState() *message.ReplicaState {
	return &message.ReplicaState{Base: l.base, Term: l.term, Vote: l.vote, Commit: l.commit, Bootstrapping: l.bootstrapping,
		RestoredAtMs: int64(l.restoredAt), ContinuedRestoreMs: int64(l.continuedRestoreAt)}
}

func (l *raftLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *raftLog) getEntry(index uint64) *raftpb.Entry { return l.entries[index-l.base.Index-1] }

func (l *raftLog) getTerm(index uint64) uint64 {
	if index == l.base.Index {
		return l.base.Term
	}
	return l.getEntry(index).GetTerm()
}

// appendEntries replaces the log from the first of entries on.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	previous := entries[0].GetIndex() - 1
	if previous < l.getLastIndex() {
		l.entries = slices.Clip(l.entries[:previous-l.base.Index])
	}
	l.entries = append(l.entries, entries...)
	l.dirty = true
	l.storedIndex = min(l.storedIndex, previous)
}

// replace installs a snapshot or another replica's log.
func (l *raftLog) replace(base *message.LogBase, entries []*raftpb.Entry, commit uint64) {
	l.base = base
	l.entries = entries
	l.commit = commit
	l.dirty = true
	l.storedIndex = 0
}

// compact drops the entries up to position, which the audit log has synced.
func (l *raftLog) compact(position audit.Position) {
	base := &message.LogBase{Index: position.Index, Term: l.getTerm(position.Index), AuditHash: position.Hash[:],
		Membership: l.findMembership(position.Index)}
	l.entries = slices.Clone(l.entries[position.Index-l.base.Index:])
	l.base = base
}

// findMembership returns the membership after the entry at index, or nil if the replica has no state.
func (l *raftLog) findMembership(index uint64) *message.Membership {
	for ; index > l.base.Index; index-- {
		if entry := l.getEntry(index); isMembershipEntry(entry) {
			_, membership := decodeMembershipEntry(entry)
			return membership
		}
	}
	return l.base.Membership
}

// listPendingMemberships returns the memberships of the uncommitted entries.
func (l *raftLog) listPendingMemberships() []*message.Membership {
	var pending []*message.Membership
	for _, entry := range l.entries[l.commit-l.base.Index:] {
		if isMembershipEntry(entry) {
			_, membership := decodeMembershipEntry(entry)
			pending = append(pending, membership)
		}
	}
	return pending
}

// InitialState implements raft.Storage for a RawNode whose applied index is commit.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)},
		buildConfState(l.findMembership(l.commit)), nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := l.entries[low-l.base.Index-1 : high-l.base.Index-1]
	size := uint64(0)
	for count, entry := range entries {
		size += uint64(len(entry.Data))
		if size > maxSize && count > 0 {
			return slices.Clip(entries[:count]), nil
		}
	}
	return slices.Clip(entries), nil
}

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getTerm(index), nil
}

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage. The snapshot's data is the base; the receiver copies the state as audit segments.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Data: message.Encode(l.base), Metadata: &raftpb.SnapshotMetadata{
		Index: new(l.base.Index), Term: new(l.base.Term), ConfState: buildConfState(l.base.Membership)}}, nil
}

func getAuditPosition(base *message.LogBase) audit.Position {
	return audit.NewPosition(base.GetIndex(), base.GetAuditHash())
}

func encodeProposal(at clock.Millis, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(make([]byte, 0, timeSize+len(data)), uint64(at)), data...)
}

func convertEntry(entry *raftpb.Entry) Entry {
	converted := Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	if !isMembershipEntry(entry) && len(entry.Data) >= timeSize {
		converted.At = clock.Millis(binary.LittleEndian.Uint64(entry.Data))
		converted.Data = entry.Data[timeSize:]
	}
	return converted
}

// decode unmarshals bytes that another replica or a checksummed file supplied.
func decode[T proto.Message](encoded []byte, content T) T {
	if err := proto.Unmarshal(encoded, content); err != nil {
		panic(invariantError{err})
	}
	return content
}
