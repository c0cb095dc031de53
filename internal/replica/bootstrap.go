package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kiwara.example/steer/internal/audit"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/topology"
)

// ErrExists is the result of a Bootstrap or Restore into a data directory that has state.
var ErrExists = errors.New("the data directory already has state")

// Bootstrap creates, in dataDirectory, the initial state of the groups that have self as a member. It is for the
// first start of a deployment only. A node that joins later, or has lost its disk, starts on an empty directory.
func Bootstrap(fileSystem vfs.FS, dataDirectory string, self topology.NodeID, groups []Group) error {
	return createStore(fileSystem, dataDirectory, func() (map[GroupID]*raftLog, error) {
		logs := map[GroupID]*raftLog{}
		for _, group := range groups {
			if slices.Contains(group.Members, self) {
				logs[group.ID] = newInitialLog(group)
			}
		}
		return logs, nil
	})
}

func newInitialLog(group Group) *raftLog {
	log := newRaftLog(nil, nil)
	log.replace(&message.LogBase{Membership: buildMembership(group.Members)}, nil, 0)
	return log
}

// createStore saves the result of buildLogs in dataDirectory, which must have no state.
func createStore(fileSystem vfs.FS, dataDirectory string, buildLogs func() (map[GroupID]*raftLog, error)) (err error) {
	audited, err := audit.ListGroups(fileSystem, dataDirectory)
	if err != nil {
		return err
	}
	s, existing, err := openStore(fileSystem, dataDirectory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.close()) }()
	if len(existing) > 0 || len(audited) > 0 {
		return fmt.Errorf("%s: %w", dataDirectory, ErrExists)
	}
	logs, err := buildLogs()
	if err != nil {
		return err
	}
	batch := s.database.NewBatch()
	for _, id := range listSortedKeys(logs) {
		addChanges(batch, id, logs[id])
	}
	return s.commit(batch)
}
