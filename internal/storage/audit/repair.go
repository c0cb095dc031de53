package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"kiwara.example/steer/internal/storage/durable"
)

const abandonMessage = "setting aside audit records of an abandoned history"

// CheckSegment reports whether the segment that holds target, a block boundary, has valid checksums up to target.
// previous is the position before that segment, or the zero Position if no earlier record is retained.
func (l Log) CheckSegment(target Position) (previous Position, ok bool, err error) {
	firstRetained, err := l.ReadFirstRetained()
	if err != nil || target.Index < firstRetained {
		return Position{}, err == nil, err
	}
	_, blocks, err := l.readValidPrefix(target.Index)
	if durable.IsUnreadable(err) {
		return Position{}, false, nil
	}
	if !slices.ContainsFunc(blocks, func(current block) bool { return current.getEnd() == target }) {
		return Position{}, false, err
	}
	if blocks[0].FirstIndex == firstRetained {
		return Position{}, true, nil
	}
	return blocks[0].getStart(), true, nil
}

// HasSegments reports whether the log's directory lists a segment.
func (l Log) HasSegments() bool {
	segments, _, _ := l.listSegments()
	return len(segments) > 0
}

// ReadChunk returns at most maxSize bytes at offset of the segment that holds index, and whether they are its last.
func (l Log) ReadChunk(index uint64, offset int64, maxSize int) (data []byte, last bool, err error) {
	file, err := l.fileSystem.Open(l.FindSegmentPath(index))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || offset >= info.Size() {
		return nil, true, err
	}
	data = make([]byte, min(int64(maxSize), info.Size()-offset))
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(data))), data)
	return data, offset+int64(len(data)) == info.Size(), err
}

// Replacement is another replica's copy of a segment.
type Replacement struct {
	log    Log
	data   []byte
	blocks []block
}

// NewReplacement returns nil unless every record of data, a segment, matches the hash chain up to target.
func (l Log) NewReplacement(target Position, data []byte) *Replacement {
	first, _ := l.findSegment(target.Index)
	blocks, _ := parseFrames(l.FindSegmentPath(first), data, first)
	if _, ok := decodeThrough(blocks, target); !ok {
		return nil
	}
	return &Replacement{log: l, data: slices.Clone(data[:blocks[len(blocks)-1].endOffset]), blocks: blocks}
}

func (l Log) getStagingPath() string { return filepath.Join(l.directory, "download.tmp") }

// Stage writes and syncs the copy under a temporary name. It may run beside the log's Writer, but not beside another Stage.
func (r *Replacement) Stage() error {
	if err := r.log.createDirectory(); err != nil {
		return err
	}
	return durable.StageFile(r.log.fileSystem, r.log.getStagingPath(), r.data)
}

// Install replaces a segment by staged. The next Sync makes that durable.
func (w *Writer) Install(staged *Replacement) error {
	first := staged.blocks[0].FirstIndex
	if err := w.abandonConflict(first, staged.blocks); err != nil {
		return err
	}
	w.storedFirst = 0
	return w.fileSystem.Rename(w.getStagingPath(), w.FindSegmentPath(first))
}

// Abandon renames the log's directory to a name that readers ignore. Load must precede the next Append.
func (w *Writer) Abandon() error {
	if err := errors.Join(w.Close(), w.createDirectory()); err != nil {
		return err
	}
	prefix := filepath.Base(w.directory) + ".abandoned-"
	earlier, err := listNumbers[uint64](w.fileSystem, filepath.Dir(w.directory), prefix, "")
	if err != nil {
		return err
	}
	path := filepath.Join(filepath.Dir(w.directory), fmt.Sprint(prefix, slices.Max(append(earlier, 0))+1))
	w.logger.Error(abandonMessage, "group", w.group, "path", path)
	return durable.Rename(w.fileSystem, w.directory, path)
}

// abandonConflict sets aside the local segment at first if its history differs from that of incoming.
func (w *Writer) abandonConflict(first uint64, incoming []block) error {
	data, local, err := w.readValidPrefix(first)
	if durable.IsUnreadable(err) {
		return durable.SetAsideUnreadable(w.fileSystem, w.FindSegmentPath(first))
	}
	commonCount := min(len(local), len(incoming))
	if commonCount == 0 || local[commonCount-1].getEnd() == incoming[commonCount-1].getEnd() {
		return err
	}
	_, next := w.findSegment(first)
	_, following, err := w.readValidPrefix(next)
	if err != nil && !durable.IsUnreadable(err) {
		return err
	}
	continuesIncoming := len(following) > 0 && following[0].getStart() == incoming[len(incoming)-1].getEnd()
	return w.abandonSegment(first, data, !continuesIncoming)
}

// abandonSegment keeps data, the content of the segment at first, under a name that readers ignore. Such records
// were committed before a majority of replicas was rolled back. includeLater also renames all later segments.
func (w *Writer) abandonSegment(first uint64, data []byte, includeLater bool) error {
	digest := sha256.Sum256(data)
	suffix := fmt.Sprintf(".abandoned-%x", digest[:4])
	w.logger.Error(abandonMessage, "group", w.group, "path", w.buildPath(first, suffix))
	segments, _, err := w.listSegments()
	if err != nil {
		return err
	}
	for _, later := range segments {
		if includeLater && later > first {
			if err := w.fileSystem.Rename(w.buildPath(later, segmentSuffix), w.buildPath(later, suffix)); err != nil {
				return err
			}
		}
	}
	return durable.WriteFile(w.fileSystem, w.buildPath(first, suffix), slices.Clone(data))
}
