package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kiwara.example/steer/internal/durable"
	"kiwara.example/steer/internal/message"
)

const (
	storeFileName      = "raft.log"
	lockFileName       = "LOCK"
	storeFormatVersion = 1

	// The store is rewritten when it exceeds rewriteFactor times its size after the last rewrite, plus rewriteSlack.
	rewriteFactor = 4
	rewriteSlack  = 1 << 20
)

// store persists the raftLogs of all groups in one append-only file, which is read only at open. Each prefix of its
// frames is a state that the replicas once had, so damage is no worse than a rollback, which recovery handles.
type store struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
	file       vfs.File
	// logs has every log of the host, including empty ones that were never stored.
	logs              map[GroupID]*raftLog
	size, rewriteSize int
}

func openStore(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) (*store, error) {
	if err := durable.CreateDirectory(fileSystem, dataDirectory); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(dataDirectory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", dataDirectory, err)
	}
	s := &store{fileSystem: fileSystem, path: fileSystem.PathJoin(dataDirectory, storeFileName), lock: lock, logs: map[GroupID]*raftLog{}}
	if err = s.load(logger); err == nil {
		// The rewrite also syncs what a killed process left in the page cache.
		err = s.rewrite()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", s.path, err), s.close())
	}
	return s, nil
}

func (s *store) load(logger *slog.Logger) error {
	data, err := durable.ReadFile(s.fileSystem, s.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for offset := 0; offset < len(data); {
		frame := &message.StoreFrame{}
		size, err := durable.ParseFrame(data[offset:], frame)
		if err != nil {
			logger.Warn("dropping the end of the Raft store", "offset", offset, "byte_count", len(data)-offset, "error", err)
			return nil
		}
		if frame.FormatVersion != storeFormatVersion {
			return fmt.Errorf("%w %d, expected %d", durable.ErrFormatVersion, frame.FormatVersion, storeFormatVersion)
		}
		for _, update := range frame.Updates {
			if err := s.ensureLog(GroupID(update.Group)).applyUpdate(update); err != nil {
				return fmt.Errorf("group %d at offset %d: %w", update.Group, offset, err)
			}
		}
		offset += size
	}
	return nil
}

func (s *store) ensureLog(id GroupID) *raftLog {
	if s.logs[id] == nil {
		s.logs[id] = &raftLog{id: id, base: &message.LogBase{}}
	}
	return s.logs[id]
}

func appendStoreFrame(buffer []byte, updates ...*message.LogUpdate) []byte {
	return durable.AppendFrame(buffer, &message.StoreFrame{FormatVersion: storeFormatVersion, Updates: updates})
}

// save writes updates atomically, with one sync.
func (s *store) save(updates []*message.LogUpdate) error {
	if s.size >= s.rewriteSize {
		return s.rewrite()
	}
	frame := appendStoreFrame(nil, updates...)
	if _, err := s.file.WriteAt(frame, int64(s.size)); err != nil {
		return err
	}
	s.size += len(frame)
	return s.file.SyncData()
}

// rewrite atomically replaces the file by the current content of all logs.
func (s *store) rewrite() error {
	content := make([]byte, 0, s.rewriteSize/rewriteFactor)
	for _, id := range listSortedKeys(s.logs) {
		if log := s.logs[id]; log.base.Membership != nil {
			log.storedIndex = 0
			content = appendStoreFrame(content, log.takeUpdate())
		}
	}
	if err := errors.Join(s.closeFile(), durable.WriteFile(s.fileSystem, s.path, content)); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.file, s.size, s.rewriteSize = file, len(content), rewriteFactor*len(content)+rewriteSlack
	return nil
}

func (s *store) closeFile() error {
	if s.file == nil {
		return nil
	}
	file := s.file
	s.file = nil
	return file.Close()
}

func (s *store) close() error { return errors.Join(s.closeFile(), s.lock.Close()) }
