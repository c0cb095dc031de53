package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/audit"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// RestoreOptions are the inputs of Restore.
type RestoreOptions struct {
	FileSystem    vfs.FS
	DataDirectory string
	Self          topology.NodeID
	Groups        []Group
	// BackupDirectories hold audit logs of the same role. The longest log of each group is used.
	BackupDirectories []string
	Now               clock.Millis
	// EncodeHalt returns the proposal that stops the state machine when it is applied in term.
	EncodeHalt func(term uint64) []byte
}

// Restore rebuilds, in an empty data directory, each group of options.Self that a backup holds, and returns the last
// index of each. A backup lacks what was committed after it, so each log ends in a halt, which the next leader commits
// before anything else. A restored log is discarded if a peer has a newer one, or is still running.
func Restore(options RestoreOptions) (map[GroupID]uint64, error) {
	lastIndexes := map[GroupID]uint64{}
	err := createStore(options.FileSystem, options.DataDirectory, func(s *store) error {
		for _, group := range options.Groups {
			if !slices.Contains(group.Members, options.Self) {
				continue
			}
			ending, err := options.copyLongestLog(group.ID)
			if err != nil {
				return fmt.Errorf("group %d: %w", group.ID, err)
			}
			if ending.GetLastIndex() > 0 {
				options.restoreLog(s.ensureLog(group.ID), group.Members, ending)
				lastIndexes[group.ID] = ending.GetLastIndex()
			}
		}
		if len(lastIndexes) == 0 {
			return errors.New("the backups hold none of this node's groups")
		}
		return nil
	})
	return lastIndexes, err
}

func (o RestoreOptions) copyLongestLog(id GroupID) (audit.Ending, error) {
	var longest audit.Log
	var lastIndex uint64
	for _, directory := range o.BackupDirectories {
		log := audit.NewLog(o.FileSystem, directory, uint32(id))
		ending, err := log.ReadEnding()
		if err != nil {
			return audit.Ending{}, err
		}
		if ending.GetLastIndex() > lastIndex {
			longest, lastIndex = log, ending.GetLastIndex()
		}
	}
	destination := audit.NewLog(o.FileSystem, o.DataDirectory, uint32(id))
	if lastIndex > 0 {
		if _, err := longest.CopyTo(destination); err != nil {
			return audit.Ending{}, err
		}
	}
	return destination.ReadEnding()
}

func (o RestoreOptions) restoreLog(log *raftLog, members []topology.NodeID, ending audit.Ending) {
	log.term, log.restoredAt = ending.BaseTerm, o.Now
	var entries []*raftpb.Entry
	for _, entry := range ending.Entries {
		restored := &raftpb.Entry{Index: new(entry.Index), Term: new(entry.Term)}
		if len(entry.Data) > 0 {
			restored.Data = encodeProposal(entry.At, entry.Data)
		}
		log.term, entries = entry.Term, append(entries, restored)
	}
	halt := &raftpb.Entry{Index: new(ending.GetLastIndex() + 1), Term: new(log.term), Data: encodeProposal(o.Now, o.EncodeHalt(log.term))}
	base := &message.LogBase{Index: ending.Base.Index, Term: ending.BaseTerm, AuditHash: ending.Base.Hash[:], Membership: buildMembership(members)}
	log.replace(base, append(entries, halt), ending.GetLastIndex())
}
