package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	storeFileName = datadir.RaftStoreFile
	lockFileName  = "LOCK"
	// storeFormatVersion 2 has the frames of version 1. It locks out a8c4d8d, which would apply their entries differently.
	storeFormatVersion = 2

	// The store is rewritten when it exceeds rewriteFactor times its size after the last rewrite, plus rewriteSlack.
	rewriteFactor = 4
	rewriteSlack  = 1 << 20
)

// store persists the raftLogs of all groups in one append-only file, which is loaded only at open. Each prefix of its
// frames is a state that the replicas once had, so damage is no worse than a rollback, which recovery handles.
type store struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
	// files are descriptors of one file. Linux reports a write-back error once per descriptor, so syncs that overlap must not
	// share one: the error of one's data could go to the other.
	files []vfs.File
	// logs has every log of the host, including empty ones that were never stored.
	logs              map[GroupID]*raftLog
	size, rewriteSize int
	// isDamaged is set from a failed check of the file until its next rewrite (store_check.go).
	isDamaged    bool
	rewriteCount int
	// Syncs are numbered from 1. pending holds those after syncedCount, in order.
	syncedCount uint64
	pending     []pendingSync
}

type pendingSync struct {
	task      *durable.Task
	startedAt clock.Millis
	// replacedFiles is set by a rewrite. Earlier syncs still use them.
	replacedFiles []vfs.File
}

func newStore(fileSystem vfs.FS, dataDirectory string) *store {
	return &store{fileSystem: fileSystem, path: filepath.Join(dataDirectory, storeFileName), logs: map[GroupID]*raftLog{}}
}

func openStore(fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) (*store, error) {
	if err := durable.CreateDirectory(fileSystem, dataDirectory); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(filepath.Join(dataDirectory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the data directory %s, which another process may be using: %w", dataDirectory, err)
	}
	s := newStore(fileSystem, dataDirectory)
	s.lock = lock
	err = s.load(logger)
	if err == nil {
		// The rewrite also syncs what a killed process left in the page cache.
		err = s.rewrite()
	}
	if errors.Is(err, syscall.ENOSPC) {
		err = fmt.Errorf("%w; free space with: steer audit prune %s --before TIME", err, dataDirectory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", s.path, err), s.close())
	}
	return s, nil
}

// load reads what it can. Recovery fetches the rest. A lack of permission is no damage, and may affect every replica.
func (s *store) load(logger *slog.Logger) error {
	switch err := s.readLogs(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, durable.ErrTorn) || errors.Is(err, durable.ErrDamaged):
		logger.Warn("dropping the end of the Raft store", "error", err)
		return nil
	case durable.IsUnreadable(err) && !errors.Is(err, fs.ErrPermission):
		logger.Error("setting aside an unreadable Raft store", "error", err)
		return durable.SetAsideUnreadable(s.fileSystem, s.path)
	default:
		return err
	}
}

// readLogs applies the file's frames up to the first error.
func (s *store) readLogs() error {
	data, err := durable.ReadFrames(s.fileSystem, s.path)
	if err != nil {
		return err
	}
	for offset := 0; offset < len(data); {
		frame := &message.StoreFrame{}
		size, err := durable.ParseFrame(data[offset:], frame)
		if err != nil {
			return fmt.Errorf("offset %d: %w", offset, err)
		}
		if frame.FormatVersion < 1 || frame.FormatVersion > storeFormatVersion {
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

func (s *store) getNextSyncNumber() uint64 { return s.syncedCount + uint64(len(s.pending)) + 1 }

func (s *store) isSynced(syncNumber uint64) bool { return syncNumber <= s.syncedCount }

func (s *store) isRewriting() bool {
	return slices.ContainsFunc(s.pending, func(p pendingSync) bool { return p.replacedFiles != nil })
}

func (s *store) isRewriteDue() bool {
	return (s.isDamaged || s.size >= s.rewriteSize) && !s.isRewriting()
}

// getNextFile returns the descriptor for the next sync, which no pending sync uses.
func (s *store) getNextFile() vfs.File { return s.files[s.getNextSyncNumber()%maxPendingSyncCount] }

// save writes updates atomically, and starts the next sync on runner.
func (s *store) save(updates []*message.LogUpdate, runner durable.Runner, now clock.Millis) error {
	if s.isRewriteDue() {
		return s.startRewrite(runner, now)
	}
	frame := appendStoreFrame(nil, updates...)
	if _, err := s.files[0].WriteAt(frame, int64(s.size)); err != nil {
		return err
	}
	s.size += len(frame)
	s.pending = append(s.pending, pendingSync{task: runner.Start(s.getNextFile().Sync), startedAt: now})
	return nil
}

// finishSync waits for the oldest pending sync.
func (s *store) finishSync() error {
	oldest := s.pending[0]
	s.pending = slices.Delete(s.pending, 0, 1)
	s.syncedCount++
	return errors.Join(oldest.task.Wait(), closeFiles(oldest.replacedFiles))
}

// startRewrite continues in a new file that starts with the current content of all logs. Its sync gives it the store's
// name. Until then, the old file has everything that counts as synced.
func (s *store) startRewrite(runner durable.Runner, now clock.Millis) error {
	content := make([]byte, 0, s.rewriteSize/rewriteFactor)
	for _, id := range listSortedKeys(s.logs) {
		if log := s.logs[id]; log.base.Membership != nil {
			log.storedIndex = 0
			content = appendStoreFrame(content, log.takeUpdate())
		}
	}
	temporaryPath := s.path + ".tmp"
	file, err := s.fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	files := []vfs.File{file}
	for err == nil && len(files) < maxPendingSyncCount {
		if file, err = s.fileSystem.Open(temporaryPath); err == nil {
			files = append(files, file)
		}
	}
	if err == nil {
		_, err = files[0].Write(content)
	}
	if err != nil {
		return errors.Join(err, closeFiles(files), s.fileSystem.Remove(temporaryPath))
	}
	replacedFiles := s.files
	s.files = files
	file = s.getNextFile()
	task := runner.Start(func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		return durable.Rename(s.fileSystem, temporaryPath, s.path)
	})
	s.pending = append(s.pending, pendingSync{task: task, startedAt: now, replacedFiles: replacedFiles})
	s.isDamaged = false
	s.rewriteCount++
	s.size = len(content)
	s.rewriteSize = rewriteFactor*len(content) + rewriteSlack
	return nil
}

// rewrite is startRewrite for a store with no pending sync, and waits for the result.
func (s *store) rewrite() error {
	if err := s.startRewrite(nil, 0); err != nil {
		return err
	}
	return s.finishSync()
}

func closeFiles(files []vfs.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

func (s *store) finishSyncs() (err error) {
	for len(s.pending) > 0 {
		err = errors.Join(err, s.finishSync())
	}
	return err
}

func (s *store) close() error {
	return errors.Join(s.finishSyncs(), closeFiles(s.files), s.lock.Close())
}
