package reporter

import (
	"compress/gzip"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// rotationTimeout is how long a renamed file must be idle before it is closed. nginx writes to it until it is signaled.
	rotationTimeout = clock.Minute
	// minRotationInterval is the longest time between two refreshes in which no file can have come and gone.
	minRotationInterval = 10 * clock.Second
)

// rotationSuffix matches what a rotation appends to the log's name: a number or a date.
var rotationSuffix = regexp.MustCompile(`^[._-]\d`)

// logFollower reads each line of a log once, across rotations and restarts.
type logFollower struct {
	path string
	// files are the current file, and the rotated ones that may still grow.
	files []*logFile
	// current is the file that had path at refreshedAt, or nil.
	current     *logFile
	refreshedAt clock.Millis
	// newestFirstAt is the highest time of any known file's first line. A file with a higher one has not been read.
	newestFirstAt clock.Millis
}

// openFile returns the element of f.files for the file that has path now.
func (f *logFollower) openFile(path string) (*logFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if index := slices.IndexFunc(f.files, func(open *logFile) bool { return open.Inode == getInode(info) }); index >= 0 {
		return f.files[index], file.Close()
	}
	opened := &logFile{logPosition: logPosition{Inode: getInode(info)}, file: file, size: info.Size()}
	f.files = append(f.files, opened)
	return opened, nil
}

func (f *logFollower) openAtEnd() error {
	current, err := f.openFile(f.path)
	if err == nil {
		current.Offset = current.size
		_, err = current.refresh()
	}
	return err
}

// openAt finds the files of positions, to whose names a rotation may have appended a suffix.
func (f *logFollower) openAt(positions []logPosition) (hasMissingFile bool, _ error) {
	directory := filepath.Dir(f.path)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return false, err
	}
	for _, position := range positions {
		index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool {
			path := filepath.Join(directory, entry.Name())
			info, err := os.Stat(path)
			if err != nil || getInode(info) != position.Inode || !strings.HasPrefix(entry.Name(), filepath.Base(f.path)) || isCompressed(path) {
				return false
			}
			// Another file, even a copy of a known one, may have got the inode of a deleted file.
			hash := hashFirstLine(peekFirstLine(path))
			isKnown := slices.ContainsFunc(positions, func(other logPosition) bool { return other.FirstLineHash == hash })
			return hash == position.FirstLineHash || position.FirstLineHash == 0 && !isKnown
		})
		if index < 0 {
			hasMissingFile = true
			continue
		}
		opened, err := f.openFile(filepath.Join(directory, entries[index].Name()))
		if err != nil {
			return false, err
		}
		opened.logPosition = position
	}
	return hasMissingFile, nil
}

// refresh follows a rotation or a truncation. It reports whether lines may have been lost since the previous call.
func (f *logFollower) refresh(now clock.Millis) (hasLostLines bool, err error) {
	current, err := f.openFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, open := range f.files {
		isChanged, err := open.refresh()
		if err != nil {
			return false, err
		}
		hasLostLines = hasLostLines || isChanged
	}
	// A file that was empty shows no sign of having been copied and truncated.
	if hasLostLines || current == nil || current != f.current || current.Offset == 0 {
		hasUnreadableFile, err := f.openUnreadFiles()
		if err != nil {
			return false, err
		}
		// Whatever has removed the previous file may have removed later ones while this process was paused.
		hasLostLines = hasLostLines || hasUnreadableFile || f.current != nil && f.current.isDeleted && now-f.refreshedAt > minRotationInterval
	}
	f.current, f.refreshedAt = current, now
	for _, open := range f.files {
		f.newestFirstAt = max(f.newestFirstAt, open.firstAt)
		if open == current || !f.isReopened() || open.activeAt == 0 {
			open.activeAt = now
		}
	}
	return hasLostLines, nil
}

// isReopened reports whether nginx writes to the current file.
func (f *logFollower) isReopened() bool { return f.current != nil && f.current.size > 0 }

// rotatedFile is a file in the log's directory that a rotation has left.
type rotatedFile struct {
	path    string
	firstAt clock.Millis
}

func (f *logFollower) listRotatedFiles() (rotated []rotatedFile, err error) {
	entries, err := os.ReadDir(filepath.Dir(f.path))
	for _, entry := range entries {
		if suffix, found := strings.CutPrefix(entry.Name(), filepath.Base(f.path)); found && rotationSuffix.MatchString(suffix) {
			rotated = append(rotated, rotatedFile{f.path + suffix, parseTime(peekFirstLine(f.path + suffix))})
		}
	}
	return rotated, err
}

// peekFirstLine returns the first line of the file at path, or nil if that cannot be read.
func peekFirstLine(path string) (line []byte) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	if !isCompressed(path) {
		line, _ = readFirstLine(file)
	} else if content, err := gzip.NewReader(file); err == nil {
		line, _ = readFirstLine(content)
	}
	return line
}

func isCompressed(path string) bool { return filepath.Ext(path) == ".gz" }

// skipRotatedFiles marks every rotated file that exists as read.
func (f *logFollower) skipRotatedFiles() error {
	rotated, err := f.listRotatedFiles()
	for _, file := range rotated {
		f.newestFirstAt = max(f.newestFirstAt, file.firstAt)
	}
	return err
}

// openUnreadFiles opens the files that have had the log's path only between two refreshes, and reports any that is compressed
// or has just been renamed.
func (f *logFollower) openUnreadFiles() (hasUnreadableFile bool, _ error) {
	rotated, err := f.listRotatedFiles()
	if err != nil {
		return false, err
	}
	knownFirstAt := f.newestFirstAt
	for _, file := range rotated {
		if file.firstAt <= knownFirstAt || slices.ContainsFunc(f.files, func(open *logFile) bool { return open.firstAt == file.firstAt }) {
			continue
		}
		f.newestFirstAt = max(f.newestFirstAt, file.firstAt)
		if isCompressed(file.path) {
			hasUnreadableFile = true
			continue
		}
		openCount := len(f.files)
		opened, err := f.openFile(file.path)
		if err == nil && len(f.files) > openCount {
			_, err = opened.refresh()
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
		if err != nil || opened.firstAt != file.firstAt {
			hasUnreadableFile = true
			for _, other := range f.files[openCount:] {
				_ = other.file.Close()
			}
			f.files = f.files[:openCount]
		}
	}
	return hasUnreadableFile, nil
}

// readLines passes each new whole line to handle, which must not retain it, and returns its time. It closes the idle rotated files.
func (f *logFollower) readLines(now clock.Millis, handle func(line []byte) clock.Millis) error {
	for _, open := range f.files {
		err := open.advance(func(line []byte) bool {
			open.LastAt = max(open.LastAt, handle(line))
			open.activeAt = now
			return true
		})
		if err != nil {
			return err
		}
	}
	f.files = slices.DeleteFunc(f.files, func(open *logFile) bool {
		isIdle := now-open.activeAt > rotationTimeout
		if isIdle {
			_ = open.file.Close()
		}
		return isIdle
	})
	return nil
}

// listPositions omits a deleted file that is finished, whose absence after a restart would look like a loss.
func (f *logFollower) listPositions() (positions []logPosition) {
	for _, open := range f.files {
		if !open.isDeleted || open.activeAt == f.refreshedAt {
			positions = append(positions, open.logPosition)
		}
	}
	return positions
}

func (f *logFollower) close() {
	for _, open := range f.files {
		_ = open.file.Close()
	}
}
