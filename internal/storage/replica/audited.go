package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/storage/audit"
)

// maxAuditedSize bounds the bytes that a start takes from one audit log. It exceeds what the store holds between two rewrites.
const maxAuditedSize = 64 << 20

// commitAudited commits the entries that audited holds beyond the stored commit index. That index lags, and damage may have cut
// the store short. The replica would otherwise write over records of which it may have the last copy.
//
// It never replaces an entry, and it cannot append a change of members, whose audit record is empty.
func (l *raftLog) commitAudited(audited audit.Log) {
	if l.base.Membership == nil {
		return
	}
	size := 0
	for entry := range audited.ReadAfter(l.computePosition(l.commit)) {
		size += len(entry.Data)
		if entry.Index > l.getLastIndex() {
			// A term's first entry is its leader's empty one.
			if len(entry.Data) == 0 && entry.Term == l.getTerm(l.commit) || size > maxAuditedSize {
				return
			}
			l.appendEntries([]*raftpb.Entry{buildRaftEntry(entry)})
			l.term = max(l.term, entry.Term)
		} else if (audit.Position{}).Extend(entry) != (audit.Position{}).Extend(convertEntry(l.getEntry(entry.Index))) {
			return
		}
		l.commit = entry.Index
		l.dirty = true
	}
}

// buildRaftEntry is the inverse of convertEntry, for an entry that changes no members.
func buildRaftEntry(entry Entry) *raftpb.Entry {
	built := &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term)}
	if len(entry.Data) > 0 {
		built.Data = encodeProposal(entry.At, entry.Data)
	}
	return built
}
