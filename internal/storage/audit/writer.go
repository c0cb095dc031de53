package audit

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// Writer applies a group's committed entries to its state machine, and appends them to its Log. After Load it may
// be given records that the log already holds: it checks them against the stored ones, and writes nothing.
type Writer struct {
	Log
	machine StateMachine
	logger  *slog.Logger

	position Position
	latestAt clock.Millis
	// pending is the incomplete block, uncompressed, or nil.
	pending *message.AuditBlock
	tail    vfs.File
	// stored lists the blocks in the segment file that starts at storedFirst. storedFirst is 0 if none is cached.
	stored      []storedBlock
	storedFirst uint64
}

type storedBlock struct {
	end       Position
	endOffset int
}

// NewWriter returns a Writer for log. Load must succeed before the first Append.
func NewWriter(log Log, machine StateMachine, logger *slog.Logger) *Writer {
	return &Writer{Log: log, machine: machine, logger: logger}
}

// Load restores the state machine to its state at base, which is a block boundary, and continues the log from there.
// It returns false if the log does not hold base. For the empty history it restores initialSnapshot. The tail stays
// until the next Append.
func (w *Writer) Load(base Position, initialSnapshot []byte) (bool, error) {
	w.position = base
	w.latestAt = 0
	w.pending = nil
	if err := errors.Join(w.createDirectory(), w.Close()); err != nil {
		return false, err
	}
	if base.Index == 0 {
		if err := w.machine.Restore(initialSnapshot); err != nil {
			return false, err
		}
	} else if ok, err := w.replaySegment(base); !ok {
		return false, err
	}
	return true, w.openSegment(base.Index + 1)
}

func (w *Writer) replaySegment(base Position) (bool, error) {
	_, blocks, err := w.readValidPrefix(base.Index)
	if durable.IsUnreadable(err) {
		return false, nil
	}
	entries, ok := decodeThrough(blocks, base)
	if err != nil || !ok {
		return false, err
	}
	if blocks[0].Kind != w.machine.GetKind() {
		return false, fmt.Errorf("%s is the log of a %s, expected a %s", blocks[0].path, blocks[0].Kind, w.machine.GetKind())
	}
	if err := blocks[0].restoreSnapshot(w.machine); err != nil {
		return false, err
	}
	w.latestAt = clock.Millis(blocks[0].PreviousTimeMs)
	for _, entry := range entries {
		w.latestAt = max(w.latestAt, entry.At)
		applyEntry(w.machine, entry)
	}
	return true, nil
}

// decodeThrough returns the entries of a segment's blocks up to target, if all of them match the chain.
func decodeThrough(blocks []block, target Position) (entries []Entry, ok bool) {
	for _, current := range blocks {
		decoded, err := current.decodeEntries()
		if err != nil {
			break
		}
		entries = append(entries, decoded...)
		if current.getEnd() == target {
			return entries, true
		}
	}
	return nil, false
}

// GetPosition returns the position of the last applied entry.
func (w *Writer) GetPosition() Position { return w.position }

// Append records entry, which follows GetPosition, and applies it to the state machine. It does not sync.
func (w *Writer) Append(entry Entry) error {
	if entry.Index != w.position.Index+1 {
		return fmt.Errorf("append audit record %d after record %d", entry.Index, w.position.Index)
	}
	previous := w.position
	single := &message.AuditBlock{FormatVersion: FormatVersion, FirstIndex: entry.Index, RecordCount: 1,
		PreviousHash: previous.Hash[:], PreviousTimeMs: int64(w.latestAt)}
	if first, _ := w.findSegment(entry.Index); first == entry.Index {
		single.Snapshot = w.machine.Snapshot()
		single.Kind = w.machine.GetKind()
		single.SnapshotVersion = snapshotVersion
	}
	single.Records, w.position = appendRecord(nil, previous, entry)
	single.Hash = slices.Clone(w.position.Hash[:])
	w.latestAt = max(w.latestAt, entry.At)
	if err := w.writeTail(single); err != nil {
		return err
	}
	if w.pending == nil {
		w.pending = single
	} else {
		w.pending.Records = append(w.pending.Records, single.Records...)
		w.pending.Hash = single.Hash
		w.pending.RecordCount++
	}
	if w.pending.RecordCount == BlockLength {
		if err := w.writeBlock(); err != nil {
			return err
		}
	}
	applyEntry(w.machine, entry)
	return nil
}

func (w *Writer) writeTail(single *message.AuditBlock) (err error) {
	if w.pending == nil {
		if err := w.closeTail(); err != nil {
			return err
		}
		tail, err := w.fileSystem.Create(w.getTailPath())
		if err != nil {
			return err
		}
		w.tail = tail
	}
	_, err = w.tail.Write(durable.AppendFrame(nil, single))
	return err
}

func (w *Writer) writeBlock() error {
	content := w.pending
	w.pending = nil
	if err := w.openSegment(content.FirstIndex); err != nil {
		return err
	}
	blockIndex := int(content.FirstIndex-w.storedFirst) / BlockLength
	switch {
	case blockIndex > len(w.stored):
		missing := w.storedFirst + uint64(len(w.stored)*BlockLength)
		return &RecordError{Index: missing, Problem: Missing, Path: w.FindSegmentPath(missing)}
	case blockIndex < len(w.stored) && w.stored[blockIndex].end == w.position:
		return nil
	case blockIndex < len(w.stored):
		if err := w.abandonBlocks(blockIndex); err != nil {
			return err
		}
	}
	content.Compressed = true
	content.Records = encoder.EncodeAll(content.Records, nil)
	content.Snapshot = encoder.EncodeAll(content.Snapshot, nil)
	frame := durable.AppendFrame(nil, content)
	offset := w.getStoredSize()
	file, err := w.fileSystem.OpenReadWrite(w.FindSegmentPath(content.FirstIndex))
	if err != nil {
		return err
	}
	w.stored = append(w.stored, storedBlock{end: w.position, endOffset: offset + len(frame)})
	_, err = file.WriteAt(frame, int64(offset))
	return errors.Join(err, file.Close())
}

func (w *Writer) getStoredSize() int {
	if len(w.stored) == 0 {
		return 0
	}
	return w.stored[len(w.stored)-1].endOffset
}

// openSegment caches the block list of the segment that holds index, and removes an invalid suffix from its file.
func (w *Writer) openSegment(index uint64) error {
	first, _ := w.findSegment(index)
	if first == w.storedFirst {
		return nil
	}
	data, blocks, err := w.readValidPrefix(first)
	if durable.IsUnreadable(err) && index == first {
		err = durable.SetAsideUnreadable(w.fileSystem, w.FindSegmentPath(first))
	}
	if err != nil {
		return err
	}
	w.stored = w.stored[:0]
	w.storedFirst = first
	for _, current := range blocks {
		w.stored = append(w.stored, storedBlock{end: current.getEnd(), endOffset: current.endOffset})
	}
	if w.getStoredSize() == len(data) {
		return nil
	}
	w.logger.Warn("removing a torn audit tail", "group", w.group, "index", first+uint64(len(blocks)*BlockLength))
	return durable.WriteFile(w.fileSystem, w.FindSegmentPath(first), data[:w.getStoredSize()])
}

// abandonBlocks sets aside the cached segment from blockIndex on, and all later segments.
func (w *Writer) abandonBlocks(blockIndex int) error {
	path := w.FindSegmentPath(w.storedFirst)
	data, err := durable.ReadFile(w.fileSystem, path)
	if err != nil {
		return err
	}
	if len(data) < w.getStoredSize() {
		return &RecordError{Index: w.storedFirst, Problem: Damaged, Path: path}
	}
	if err := w.abandonSegment(w.storedFirst, data, true); err != nil {
		return err
	}
	w.stored = w.stored[:blockIndex]
	return durable.WriteFile(w.fileSystem, path, data[:w.getStoredSize()])
}

// Sync makes the records after the index from, up to and including the index to, durable. to is a block boundary. It may
// run beside the log's Writer.
func (l Log) Sync(from, to uint64) error {
	firstRetained, err := l.ReadFirstRetained()
	if err != nil {
		return err
	}
	for index := max(from+1, firstRetained); index <= to; _, index = l.findSegment(index) {
		if err := durable.SyncFile(l.fileSystem, l.FindSegmentPath(index)); err != nil {
			return err
		}
	}
	return l.syncDirectory()
}

// Close releases the tail file.
func (w *Writer) Close() error {
	w.storedFirst = 0
	return w.closeTail()
}

func (w *Writer) closeTail() error {
	if w.tail == nil {
		return nil
	}
	tail := w.tail
	w.tail = nil
	return tail.Close()
}
