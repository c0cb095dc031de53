package reporter

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxLineBytes is the edges' limit for a line. nginx refuses a request with enough header bytes to reach it.
	maxLineBytes = 1 << 20
	// tailBytes spans several lines, each of which has a time.
	tailBytes = 4 << 10
)

// logPosition is the end of the last whole line that was read from a file. The hashes are 0 until they are known.
type logPosition struct {
	Inode  uint64 `json:"inode"`
	Offset int64  `json:"offset"`
	// FirstLineHash identifies the file's content, because an inode is reused, and outlasts a truncation.
	FirstLineHash uint64 `json:"first_line_hash"`
	// TailHash is that of the tailBytes before Offset, and LastAt the highest time of a line before Offset.
	TailHash uint64       `json:"tail_hash"`
	LastAt   clock.Millis `json:"last_at_ms"`
}

type logFile struct {
	logPosition
	file *os.File
	// size, isDeleted and firstAt, the time of the first line, are from the last refresh.
	size      int64
	isDeleted bool
	firstAt   clock.Millis
	// activeAt is when the file last grew, or had the log's path.
	activeAt clock.Millis
}

func getInode(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// readFirstLine returns nil if source has no whole line.
func readFirstLine(source io.Reader) ([]byte, error) {
	line, err := bufio.NewReader(io.LimitReader(source, maxLineBytes)).ReadBytes('\n')
	if errors.Is(err, io.EOF) {
		return nil, nil
	}
	return line, err
}

// hashFirstLine returns 0 for no line.
func hashFirstLine(line []byte) uint64 {
	if line == nil {
		return 0
	}
	return xxhash.Sum64(line)
}

// refresh moves Offset to the first uncounted line if the file no longer has the content that was read. It reports whether
// that was so.
func (l *logFile) refresh() (hasLostLines bool, err error) {
	info, err := l.file.Stat()
	if err != nil {
		return false, err
	}
	l.size = info.Size()
	l.isDeleted = info.Sys().(*syscall.Stat_t).Nlink == 0
	firstLine, err := readFirstLine(io.NewSectionReader(l.file, 0, l.size))
	if err != nil {
		return false, err
	}
	tailHash, err := l.hashTail()
	if err != nil {
		return false, err
	}
	l.firstAt = parseTime(firstLine)
	firstLineHash := hashFirstLine(firstLine)
	switch {
	case l.FirstLineHash != 0 && l.FirstLineHash != firstLineHash:
		l.logPosition = logPosition{Inode: l.Inode}
		hasLostLines = true
	case l.size < l.Offset || l.Offset > 0 && l.TailHash != 0 && l.TailHash != tailHash:
		// A power loss has removed the file's end, and nginx may have appended to the rest.
		hasLostLines = true
		err = l.seekPastCountedLines()
	default:
		l.TailHash = tailHash
	}
	l.FirstLineHash = firstLineHash
	return hasLostLines, err
}

func (l *logFile) hashTail() (uint64, error) {
	digest := xxhash.New()
	_, err := io.CopyBuffer(digest, io.NewSectionReader(l.file, max(0, l.Offset-tailBytes), min(l.Offset, tailBytes)), make([]byte, tailBytes))
	return digest.Sum64(), err
}

// seekPastCountedLines moves Offset to the first line after LastAt. Without that time, every line may have been counted.
func (l *logFile) seekPastCountedLines() error {
	l.Offset = 0
	return l.advance(func(line []byte) bool { return l.LastAt == 0 || parseTime(line) <= l.LastAt })
}

// advance moves Offset past each whole line for which handle returns true. It passes a line above maxLineBytes in pieces.
func (l *logFile) advance(handle func(line []byte) bool) (err error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(l.file, l.Offset, l.size-l.Offset), int(min(l.size-l.Offset+1, maxLineBytes)))
	for {
		line, readErr := reader.ReadSlice('\n')
		if readErr != nil && !errors.Is(readErr, io.EOF) && !errors.Is(readErr, bufio.ErrBufferFull) {
			return readErr
		}
		if errors.Is(readErr, io.EOF) || !handle(line) {
			l.TailHash, err = l.hashTail()
			return err
		}
		l.Offset += int64(len(line))
	}
}
