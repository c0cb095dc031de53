package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

// RestoreOptions are the inputs of Restore.
type RestoreOptions struct {
	FileSystem    vfs.FS
	DataDirectory string
	Self          topology.NodeID
	Groups        []Group
	// BackupDirectories hold audit logs of the same role. The longest log of each group is used.
	BackupDirectories []string
	// LeftGroups lists, by backup directory, the groups that its node had left. Their logs may end long before the backup.
	LeftGroups map[string][]GroupID
	// AllowsMissingGroups starts a group that no backup covers with a former host's history, or an empty one.
	AllowsMissingGroups bool
	Now                 clock.Millis
	// EncodeHalt returns the proposal that follows source, and stops the state machine when it is applied in term.
	EncodeHalt func(source RestoreSource, term uint64) ([]byte, error)
}

// RestoreSource is the backup from which a group is restored. Its Summary is zero if no backup holds the group.
type RestoreSource struct {
	Group Group
	Log   audit.Log
	audit.Summary

	ending audit.Ending
	halt   []byte
}

// ErrMissingGroup means that no backup holds a group of the node.
var ErrMissingGroup = errors.New("no backup holds its log")

// Restore rebuilds each group of options.Self in an empty data directory. It verifies the backups before it writes. A
// backup lacks what was committed after it, so each log ends in a halt, which the next leader commits before anything
// else. A restored log is discarded if a peer was restored from a newer backup, or if a majority still has its log.
func Restore(options RestoreOptions) (sources []RestoreSource, err error) {
	for _, group := range options.Groups {
		if slices.Contains(group.Members, options.Self) {
			source, err := options.selectSource(group)
			if err != nil {
				return nil, fmt.Errorf("group %d: %w", group.ID, err)
			}
			sources = append(sources, source)
		}
	}
	return sources, createStore(options.FileSystem, options.DataDirectory, func(s *store) error {
		for _, source := range sources {
			if source.Last.Index > 0 {
				destination := audit.NewLog(options.FileSystem, options.DataDirectory, uint32(source.Group.ID))
				if _, err := source.Log.CopyTo(destination); err != nil {
					return fmt.Errorf("group %d: %w", source.Group.ID, err)
				}
			}
			s.ensureLog(source.Group.ID).restore(source, options.Now)
		}
		return nil
	})
}

// selectSource returns the longest log of group.
func (o RestoreOptions) selectSource(group Group) (source RestoreSource, err error) {
	source.Group = group
	isCovered := false
	for _, directory := range o.BackupDirectories {
		log := audit.NewLog(o.FileSystem, directory, uint32(group.ID))
		ending, err := log.ReadEnding()
		if err != nil {
			return source, err
		}
		if common := min(ending.GetLastIndex(), source.ending.GetLastIndex()); common > 0 {
			position, found := log.ReadPosition(common)
			otherPosition, otherFound := source.Log.ReadPosition(common)
			if found && otherFound && position != otherPosition {
				return source, fmt.Errorf("%s differs from another backup at record %d; name only backups of one history", directory, common)
			}
		}
		isCovered = isCovered || ending.GetLastIndex() > 0 && !slices.Contains(o.LeftGroups[directory], group.ID)
		if ending.GetLastIndex() > source.ending.GetLastIndex() {
			source.Log = log
			source.ending = ending
		}
	}
	switch hasLog := source.ending.GetLastIndex() > 0; {
	case hasLog && (isCovered || o.AllowsMissingGroups):
		source.Summary, err = source.Log.Verify(nil)
	case hasLog:
		err = fmt.Errorf("%w, except a former host's, which ends at record %d", ErrMissingGroup, source.ending.GetLastIndex())
	case !o.AllowsMissingGroups:
		err = ErrMissingGroup
	}
	// The data directory of a replica that lost power may end in a torn write, which the copy omits.
	if defect, ok := errors.AsType[*audit.RecordError](err); err != nil && (!ok || defect.Problem != audit.Torn) {
		return source, err
	}
	source.halt, err = o.EncodeHalt(source, source.getHaltTerm())
	return source, err
}

func (s RestoreSource) getHaltTerm() uint64 { return max(1, s.ending.GetLastTerm()) }

func (l *raftLog) restore(source RestoreSource, now clock.Millis) {
	ending := source.ending
	l.term = source.getHaltTerm()
	l.restoredAt = now
	l.continuedRestoreAt = now
	var entries []*raftpb.Entry
	halt := Entry{Index: ending.GetLastIndex() + 1, Term: l.term, At: now, Data: source.halt}
	for _, entry := range append(ending.Entries, halt) {
		entries = append(entries, buildRaftEntry(entry))
	}
	base := &message.LogBase{Index: ending.Base.Index, Term: ending.BaseTerm, AuditHash: ending.Base.Hash[:],
		Membership: buildMembership(source.Group.Members)}
	l.replace(base, entries, ending.GetLastIndex())
}

// isSurvivor reports whether this replica is restored, and answer is from one that has kept its log instead. Unless a
// quorum has, that log may lack committed entries, as a backup does, but it has no halt.
func (g *group) isSurvivor(answer *message.RecoveryAnswer) bool {
	restoredAt := max(g.log.restoredAt, g.recovery.restoredAt)
	return answer.State.RestoredAtMs == 0 && answer.LastIndex > 0 && answer.State.ContinuedRestoreMs < int64(restoredAt)
}
