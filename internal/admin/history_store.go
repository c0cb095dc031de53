package admin

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/emptypb"

	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	recordsFile = "incidents.pb"
	// segmentDuration is the time that one file of frames covers.
	segmentDuration = 2 * clock.Minute
)

// historyStore keeps a statusHistory in files. It is not safe for concurrent use.
type historyStore struct {
	fileSystem vfs.FS
	directory  string
	// savedRecords and savedSegments are the content of the files, the latter by file name.
	savedRecords  []byte
	savedSegments map[string]timeline.Frames
	// checkedName is the file that checkNextFile has read last.
	checkedName string
}

func newHistoryStore(fileSystem vfs.FS, dataDirectory string) *historyStore {
	return &historyStore{fileSystem: fileSystem, directory: filepath.Join(dataDirectory, datadir.HistoryDirectory), savedSegments: map[string]timeline.Frames{}}
}

// load merges every file into history. It sets aside a file that it cannot use, so that save does not replace it.
func (s *historyStore) load(now clock.Millis, history *statusHistory) error {
	names, err := s.fileSystem.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !strings.HasSuffix(name, datadir.MessageSuffix) {
			continue
		}
		if loadErr := s.loadFile(now, name, history); loadErr != nil {
			err = errors.Join(err, fmt.Errorf("load %s: %w", name, loadErr), durable.SetAsideUnreadable(s.fileSystem, s.getPath(name)))
		}
	}
	return err
}

func (s *historyStore) loadFile(now clock.Millis, name string, history *statusHistory) error {
	part := &message.StatusHistory{}
	if err := durable.ReadMessage(s.fileSystem, s.getPath(name), part); err != nil {
		return err
	}
	if err := history.merge(now, part); err != nil {
		return err
	}
	if name != recordsFile {
		s.savedSegments[name] = part.Frames
	}
	return nil
}

// save writes the files whose content has changed or is damaged, and removes those whose frames have expired.
func (s *historyStore) save(history *statusHistory) error {
	if err := durable.CreateDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	return errors.Join(s.checkNextFile(), s.saveRecords(history), s.saveSegments(history))
}

// checkNextFile reads the saved files in turn, and forgets the content of one that is damaged or missing.
func (s *historyStore) checkNextFile() error {
	names := slices.Sorted(maps.Keys(s.savedSegments))
	if s.savedRecords != nil {
		names = slices.Insert(names, 0, recordsFile)
	}
	if len(names) == 0 {
		return nil
	}
	s.checkedName = names[(slices.Index(names, s.checkedName)+1)%len(names)]
	err := durable.ReadMessage(s.fileSystem, s.getPath(s.checkedName), &emptypb.Empty{})
	switch {
	case err == nil || durable.IsTransient(err):
		return nil
	case s.checkedName == recordsFile:
		s.savedRecords = nil
	default:
		s.savedSegments[s.checkedName] = nil
	}
	return fmt.Errorf("rewriting a damaged file: %w", err)
}

func (s *historyStore) saveRecords(history *statusHistory) error {
	records, err := history.encodeRecords(0)
	if err != nil || bytes.Equal(records, s.savedRecords) {
		return err
	}
	if err := s.writeFile(recordsFile, &message.StatusHistory{RecordsJson: records}); err != nil {
		return err
	}
	s.savedRecords = records
	return nil
}

func (s *historyStore) saveSegments(history *statusHistory) error {
	segments := map[string]timeline.Frames{}
	for _, frame := range history.listFrames(0) {
		name := fmt.Sprintf("timeline-%d.pb", frame.StartMs-frame.StartMs%int64(segmentDuration))
		segments[name] = append(segments[name], frame)
	}
	for name := range s.savedSegments {
		if segments[name] != nil {
			continue
		}
		delete(s.savedSegments, name)
		if err := s.fileSystem.Remove(s.getPath(name)); err != nil {
			return err
		}
	}
	for name, frames := range segments {
		if slices.Equal(frames, s.savedSegments[name]) {
			continue
		}
		if err := s.writeFile(name, &message.StatusHistory{Frames: frames}); err != nil {
			return err
		}
		s.savedSegments[name] = frames
	}
	return nil
}

func (s *historyStore) writeFile(name string, part *message.StatusHistory) error {
	part.FormatVersion = historyFormatVersion
	return durable.WriteMessage(s.fileSystem, s.getPath(name), part)
}

func (s *historyStore) getPath(name string) string { return filepath.Join(s.directory, name) }
