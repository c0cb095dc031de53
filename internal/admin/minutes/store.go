package minutes

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	// maxStoredBytes bounds the files, as does maxDiskShare of their disk, which also holds the ledger's log.
	maxStoredBytes = 8 << 30
	maxDiskShare   = 0.25
	// maxSummaryBytes exceeds the size of a summary's frame with the most providers.
	maxSummaryBytes = 4 << 10
	// checkedBytesPerCall is the size of the files that one CheckNextFiles reads.
	checkedBytesPerCall = 64 << 20
)

// Encode returns the content of the minute's file.
func (m Minute) Encode() []byte {
	return durable.AppendFrame(durable.AppendFrame(nil, m.Summary), m.Cells)
}

// Decode is the inverse of Encode.
func Decode(data []byte) (Minute, error) {
	summary, size, err := parseSummary(data)
	if err != nil {
		return Minute{}, err
	}
	minute := Minute{summary, &message.MinuteCells{}}
	_, err = durable.ParseFrame(data[size:], minute.Cells)
	return minute, err
}

func parseSummary(data []byte) (summary *message.MinuteSummary, size int, err error) {
	summary = &message.MinuteSummary{}
	if size, err = durable.ParseFrame(data, summary); err == nil && summary.FormatVersion != formatVersion {
		err = fmt.Errorf("%w %d, expected %d", durable.ErrFormatVersion, summary.FormatVersion, formatVersion)
	}
	return summary, size, err
}

// Store keeps a file for each minute. It is safe for concurrent use.
type Store struct {
	fileSystem vfs.FS
	directory  string

	mutex sync.Mutex
	files map[clock.Millis]storedFile
	// prunedUntil is the time before which no minute is kept.
	prunedUntil clock.Millis

	// checkedUntil belongs to CheckNextFiles.
	checkedUntil clock.Millis
}

type storedFile struct {
	summary   *message.MinuteSummary
	byteCount int64
}

// OpenStore returns the store in directory. It sets aside the files that it cannot use, and the store is valid despite an error.
func OpenStore(fileSystem vfs.FS, directory string) (*Store, error) {
	s := &Store{fileSystem: fileSystem, directory: directory, files: map[clock.Millis]storedFile{}}
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, datadir.MessageSuffix) {
			path := filepath.Join(directory, name)
			err = errors.Join(err, s.setAside(path, s.loadSummary(path)))
		}
	}
	return s, err
}

func (s *Store) loadSummary(path string) error {
	info, err := s.fileSystem.Stat(path)
	if err != nil {
		return err
	}
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxSummaryBytes))
	if err != nil {
		return err
	}
	summary, _, err := parseSummary(data)
	if err == nil {
		s.files[clock.Millis(summary.StartMs)] = storedFile{summary, info.Size()}
	}
	return err
}

// setAside renames the file at path if readErr is a defect of that file, so that a peer's copy replaces it.
func (s *Store) setAside(path string, readErr error) error {
	if readErr == nil || durable.IsTransient(readErr) {
		return readErr
	}
	return errors.Join(fmt.Errorf("read %s: %w", path, readErr), durable.SetAsideUnreadable(s.fileSystem, path))
}

func (s *Store) getPath(start clock.Millis) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d.pb", start))
}

// ListSummaries returns the stored minutes, oldest first.
func (s *Store) ListSummaries() (summaries []*message.MinuteSummary) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, start := range slices.Sorted(maps.Keys(s.files)) {
		summaries = append(summaries, s.files[start].summary)
	}
	return summaries
}

// Read returns the encoded minute that starts at start, or fs.ErrNotExist.
func (s *Store) Read(start clock.Millis) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.files[start]; !exists {
		return nil, fs.ErrNotExist
	}
	data, err := durable.ReadFile(s.fileSystem, s.getPath(start))
	if err == nil {
		_, err = Decode(data)
	}
	if err != nil && !durable.IsTransient(err) {
		delete(s.files, start)
	}
	return data, s.setAside(s.getPath(start), err)
}

// CheckNextFiles reads the files in turn, and sets aside those that are damaged. Its calls must not overlap.
func (s *Store) CheckNextFiles() (err error) {
	byteCount := 0
	for _, summary := range s.ListSummaries() {
		if start := clock.Millis(summary.StartMs); start >= s.checkedUntil {
			data, readErr := s.Read(start)
			if !errors.Is(readErr, fs.ErrNotExist) {
				err = errors.Join(err, readErr)
			}
			if byteCount += len(data); byteCount >= checkedBytesPerCall {
				s.checkedUntil = start + 1
				return err
			}
		}
	}
	s.checkedUntil = 0
	return err
}

// Needs reports whether Write would keep the minute of summary.
func (s *Store) Needs(summary *message.MinuteSummary) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isImprovedBy(summary)
}

func (s *Store) isImprovedBy(summary *message.MinuteSummary) bool {
	start := clock.Millis(summary.StartMs)
	return start >= s.prunedUntil && summary.PartCount > s.files[start].summary.GetPartCount()
}

// Write stores minute, unless it has expired or the store has as good a record.
func (s *Store) Write(minute Minute) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isImprovedBy(minute.Summary) {
		return nil
	}
	start, data := clock.Millis(minute.Summary.StartMs), minute.Encode()
	if err := durable.CreateDirectory(s.fileSystem, s.directory); err != nil {
		return err
	}
	if err := durable.WriteFile(s.fileSystem, s.getPath(start), data); err != nil {
		return err
	}
	s.files[start] = storedFile{minute.Summary, int64(len(data))}
	return nil
}

// Prune removes the minutes that are older than incident.Retention, and the oldest beyond the limit of size. It keeps or removes a
// budget window as a whole, since the remaining minutes would otherwise get all of its spend.
func (s *Store) Prune(now clock.Millis, windows topology.BudgetWindows) (err error) {
	remainingBytes := int64(maxStoredBytes)
	if usage, err := s.fileSystem.GetDiskUsage(s.directory); err == nil && usage.TotalBytes > 0 {
		remainingBytes = min(remainingBytes, int64(maxDiskShare*float64(usage.TotalBytes)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstWindow := windows.WindowAt(now - clock.FromDuration(incident.Retention))
	starts := slices.Sorted(maps.Keys(s.files))
	for _, start := range slices.Backward(starts) {
		if remainingBytes -= s.files[start].byteCount; remainingBytes < 0 {
			firstWindow = max(firstWindow, windows.WindowAt(start+clock.Minute-1)+1)
			break
		}
	}
	s.prunedUntil = max(s.prunedUntil, Truncate(windows.StartOf(firstWindow)))
	for _, start := range starts {
		if start < s.prunedUntil {
			delete(s.files, start)
			err = errors.Join(err, s.fileSystem.Remove(s.getPath(start)))
		}
	}
	return err
}
