package durable

import (
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/vfs"
)

// FileSetCheckInterval is the time between two checks of a FileSet.
const FileSetCheckInterval = 10 * clock.Second

// FileSet keeps files of one message each in a directory. It writes them in the background, in order, and again if a write
// has failed or a file is damaged or missing.
type FileSet struct {
	fileSystem vfs.FS
	directory  string
	runner     Runner
	logger     *slog.Logger
	files      map[string]*messageFile
	lastWrite  *Task
	checkedAt  clock.Millis
}

type messageFile struct {
	name, deploymentID string
	content            proto.Message
	// isStored belongs to the tasks.
	isStored bool
}

// NewFileSet returns a set without files.
func NewFileSet(fileSystem vfs.FS, directory string, runner Runner, logger *slog.Logger) *FileSet {
	return &FileSet{fileSystem: fileSystem, directory: directory, runner: runner, logger: logger, files: map[string]*messageFile{}}
}

// Read is ReadOwnedMessage, and adds a valid file to the set. It must precede any Write of name.
func (s *FileSet) Read(name string, content proto.Message) (deploymentID string, err error) {
	if deploymentID, err = ReadOwnedMessage(s.fileSystem, filepath.Join(s.directory, name), content); err == nil {
		s.files[name] = &messageFile{name: name, deploymentID: deploymentID, content: proto.Clone(content), isStored: true}
	}
	return deploymentID, err
}

// Write starts a WriteOwnedMessage of content, which must not change.
func (s *FileSet) Write(name string, content proto.Message, deploymentID string) {
	file := &messageFile{name: name, deploymentID: deploymentID, content: content}
	s.files[name] = file
	previous := s.lastWrite
	s.lastWrite = s.runner.Start(func() error {
		_ = previous.Wait() // It has logged its error.
		return s.writeFile(file)
	})
}

// GetLastWrite returns the task that follows all earlier writes.
func (s *FileSet) GetLastWrite() *Task { return s.lastWrite }

// CheckFiles starts the next check when it is due.
func (s *FileSet) CheckFiles(now clock.Millis) {
	if len(s.files) == 0 || now-s.checkedAt < FileSetCheckInterval || !s.lastWrite.IsDone() {
		return
	}
	s.checkedAt = now
	files := maps.Clone(s.files)
	s.lastWrite = s.runner.Start(func() (err error) {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			err = errors.Join(err, s.repairFile(files[name]))
		}
		return err
	})
}

func (s *FileSet) repairFile(file *messageFile) error {
	if file.isStored {
		err := ReadMessage(s.fileSystem, filepath.Join(s.directory, file.name), &emptypb.Empty{})
		if err == nil || IsTransient(err) {
			return nil
		}
		s.logger.Error("rewriting a damaged file", "file", file.name, "error", err)
	}
	return s.writeFile(file)
}

func (s *FileSet) writeFile(file *messageFile) error {
	err := WriteOwnedMessage(s.fileSystem, filepath.Join(s.directory, file.name), file.content, file.deploymentID)
	if file.isStored = err == nil; err != nil {
		s.logger.Error("file not stored", "file", file.name, "error", err)
	}
	return err
}
