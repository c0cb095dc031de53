package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/audit"
	"kiwara.example/steer/internal/durable"
	"kiwara.example/steer/internal/message"
)

const (
	storeDirectoryName = "raft"
	// corruptSuffix names the last store that could not be read.
	corruptSuffix = ".corrupt"
	lockFileName  = "LOCK"

	storeFormatVersion = "1"
	versionKey         = "version"
	// A replica's keys are replicaKeyPrefix, the group and an entry's index, in big-endian order. Index 0 holds the
	// ReplicaState.
	replicaKeyPrefix = 'g'
	replicaKeySize   = 13
)

// errCorrupt marks a store that cannot be read although the disk accepts writes.
var errCorrupt = errors.New("corrupt store")

// store persists the raftLogs of all groups. It is read only at open.
type store struct {
	database   *pebble.DB
	fileSystem *failStopFS
	lock       io.Closer
}

// openStore returns the stored logs. It sets a corrupt store aside and starts an empty one, which recovery refills.
func openStore(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) (*store, map[GroupID]*raftLog, error) {
	if err := durable.CreateDirectory(fileSystem, dataDirectory); err != nil {
		return nil, nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(dataDirectory, lockFileName))
	if err != nil {
		return nil, nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", dataDirectory, err)
	}
	s, directory := &store{lock: lock}, fileSystem.PathJoin(dataDirectory, storeDirectoryName)
	logs, err := s.load(fileSystem, directory, logger)
	if errors.Is(err, errCorrupt) {
		logger.Error("setting aside a corrupt Raft store", "directory", directory+corruptSuffix, "error", err)
		if err = errors.Join(fileSystem.RemoveAll(directory+corruptSuffix), fileSystem.Rename(directory, directory+corruptSuffix)); err == nil {
			logs, err = s.load(fileSystem, directory, logger)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the Raft store %s: %w", directory, err), lock.Close())
	}
	return s, logs, nil
}

func (s *store) load(fileSystem vfs.FS, directory string, logger *slog.Logger) (logs map[GroupID]*raftLog, err error) {
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	s.fileSystem = newFailStopFS(fileSystem)
	if s.database, err = pebble.Open(directory, buildPebbleOptions(s.fileSystem, logger)); err == nil {
		if logs, err = s.readLogs(); err != nil || s.fileSystem.getFailure() != nil {
			err = errors.Join(err, s.database.Close())
		}
	}
	if failure := s.fileSystem.getFailure(); failure != nil && !errors.Is(failure, errCorrupt) {
		return nil, failure
	} else if err = errors.Join(err, failure); err != nil && !errors.Is(err, audit.ErrFormatVersion) {
		return nil, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return logs, err
}

func buildPebbleOptions(fileSystem *failStopFS, logger *slog.Logger) *pebble.Options {
	return &pebble.Options{
		FS:                 fileSystem,
		Logger:             pebbleLogger{fileSystem, logger},
		FormatMajorVersion: pebble.FormatMinSupported,
		CacheSize:          1 << 20,
		// Most entries are deleted before their memtable is flushed.
		MemTableSize:      16 << 20,
		DisableTableStats: true,
	}
}

func (s *store) readLogs() (logs map[GroupID]*raftLog, err error) {
	if err := s.checkVersion(); err != nil {
		return nil, err
	}
	iterator, err := s.database.NewIter(&pebble.IterOptions{
		LowerBound: []byte{replicaKeyPrefix}, UpperBound: []byte{replicaKeyPrefix + 1}})
	if err != nil {
		return nil, err
	}
	logs = map[GroupID]*raftLog{}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		err = addRecord(logs, iterator.Key(), iterator.Value())
	}
	for id, log := range logs {
		if log.markStored(); log.commit < log.base.Index || log.commit > log.getLastIndex() {
			err = fmt.Errorf("group %d: commit index %d is outside the log", id, log.commit)
		}
	}
	return logs, errors.Join(err, iterator.Close())
}

func (s *store) checkVersion() error {
	version, closer, err := s.database.Get([]byte(versionKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return s.database.Set([]byte(versionKey), []byte(storeFormatVersion), pebble.Sync)
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if string(version) != storeFormatVersion {
		return fmt.Errorf("%w %q, expected %q", audit.ErrFormatVersion, version, storeFormatVersion)
	}
	return nil
}

func addRecord(logs map[GroupID]*raftLog, key, value []byte) error {
	if len(key) != replicaKeySize {
		return fmt.Errorf("key %x has an invalid length", key)
	}
	id, index := GroupID(binary.BigEndian.Uint32(key[1:])), binary.BigEndian.Uint64(key[5:])
	if index == 0 {
		state := &message.ReplicaState{}
		err := proto.Unmarshal(value, state)
		logs[id] = newRaftLog(state, nil)
		return err
	}
	log, entry := logs[id], &raftpb.Entry{}
	if log == nil || index != log.getLastIndex()+1 {
		return fmt.Errorf("group %d: entry %d has no predecessor", id, index)
	}
	log.entries = append(log.entries, entry)
	return proto.Unmarshal(value, entry)
}

func buildKey(id GroupID, index uint64) []byte {
	key := append(make([]byte, 0, replicaKeySize), replicaKeyPrefix)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, uint32(id)), index)
}

// addChanges adds the unsaved part of log to batch. Writes to an unindexed batch cannot fail.
func addChanges(batch *pebble.Batch, id GroupID, log *raftLog) {
	if log.base.Index > log.storedBase {
		_ = batch.DeleteRange(buildKey(id, 1), buildKey(id, log.base.Index+1), nil)
	}
	if log.getLastIndex() < log.storedLast {
		_ = batch.DeleteRange(buildKey(id, log.getLastIndex()+1), buildKey(id, math.MaxUint64), nil)
	}
	for index := max(log.storedValid, log.base.Index) + 1; index <= log.getLastIndex(); index++ {
		_ = batch.Set(buildKey(id, index), encode(log.getEntry(index)), nil)
	}
	_ = batch.Set(buildKey(id, 0), encode(log.buildState()), nil)
	log.markStored()
}

// commit writes batch with one sync, and releases it.
func (s *store) commit(batch *pebble.Batch) error {
	if err := errors.Join(batch.Commit(pebble.Sync), batch.Close(), s.fileSystem.getFailure()); err != nil {
		return fmt.Errorf("write the Raft store: %w", err)
	}
	return nil
}

func (s *store) close() error { return errors.Join(s.database.Close(), s.lock.Close()) }

// pebbleLogger turns what Pebble considers fatal into a failure of the store.
type pebbleLogger struct {
	fileSystem *failStopFS
	logger     *slog.Logger
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Debug("Pebble reported an error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fileSystem.recordFailure(fmt.Errorf("%w: %s", errCorrupt, fmt.Sprintf(format, arguments...)))
}
