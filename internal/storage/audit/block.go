package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/compress/zstd"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

const (
	// FormatVersion is the version of the blocks that this release reads and writes.
	FormatVersion = 1
	// snapshotVersion rises when a release replays the same records to another snapshot. Every release reads all earlier ones.
	snapshotVersion = 3
	// BlockLength is the number of records that are compressed together.
	BlockLength = 16

	recordHeaderSize = 20 // term, time, data length
	// hashPrefixSize bytes of each record's hash are stored, to tell which record of a block was altered.
	hashPrefixSize = 4
	maxBlockBytes  = 1 << 30
)

var (
	// The constructors fail only on invalid options.
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockBytes))
)

// block is a frame whose checksum is valid.
type block struct {
	*message.AuditBlock
	path string
	// endOffset is the file offset after the frame.
	endOffset int
}

func (b block) getStart() Position { return NewPosition(b.FirstIndex-1, b.PreviousHash) }

func (b block) getEnd() Position {
	return NewPosition(b.FirstIndex+uint64(b.RecordCount)-1, b.Hash)
}

func advanceChain(previous Position, record []byte) Position {
	digest := sha256.New()
	digest.Write(binary.LittleEndian.AppendUint64(previous.Hash[:], previous.Index+1))
	digest.Write(record)
	next := Position{Index: previous.Index + 1}
	digest.Sum(next.Hash[:0])
	return next
}

// appendRecord encodes entry, which follows previous.
func appendRecord(buffer []byte, previous Position, entry Entry) ([]byte, Position) {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, entry.Term)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(entry.At))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entry.Data)))
	buffer = append(buffer, entry.Data...)
	next := advanceChain(previous, buffer[start:])
	return append(buffer, next.Hash[:hashPrefixSize]...), next
}

// decodeEntries returns the entries up to the first that does not match the hash chain.
func (b block) decodeEntries() ([]Entry, error) {
	position := b.getStart()
	records, err := b.decompress(b.Records)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, 0, BlockLength)
	for len(records) >= recordHeaderSize {
		size := recordHeaderSize + int(binary.LittleEndian.Uint32(records[16:]))
		if size+hashPrefixSize > len(records) {
			break
		}
		next := advanceChain(position, records[:size])
		if !bytes.HasPrefix(records[size:], next.Hash[:hashPrefixSize]) {
			break
		}
		entries = append(entries, Entry{Index: next.Index, Term: binary.LittleEndian.Uint64(records),
			At: clock.Millis(binary.LittleEndian.Uint64(records[8:])), Data: records[recordHeaderSize:size:size]})
		position = next
		records = records[size+hashPrefixSize:]
	}
	switch end := b.getEnd(); {
	case position.Index < end.Index:
		return entries, &RecordError{Index: position.Index + 1, Problem: Altered, Path: b.path}
	case position != end || len(records) > 0:
		return nil, &RecordError{Index: b.FirstIndex, Problem: Altered, Path: b.path}
	}
	return entries, nil
}

func (b block) decompress(data []byte) ([]byte, error) {
	if !b.Compressed {
		return data, nil
	}
	decompressed, err := decoder.DecodeAll(data, nil)
	if err != nil {
		return nil, &RecordError{Index: b.FirstIndex, Problem: Damaged, Path: b.path}
	}
	return decompressed, nil
}

func (b block) restoreSnapshot(consumer Consumer) error {
	snapshot, err := b.decompress(b.Snapshot)
	if err != nil {
		return err
	}
	if err := consumer.Restore(snapshot); err != nil {
		return fmt.Errorf("restore the snapshot in %s: %w", b.path, err)
	}
	return nil
}

// parseFrames returns the longest valid, chained prefix of a file, and the reason that it ends early. firstIndex is
// the expected first record, or 0 for any.
func parseFrames(path string, data []byte, firstIndex uint64) ([]block, error) {
	var blocks []block
	for offset, nextIndex := 0, firstIndex; offset < len(data); {
		content := &message.AuditBlock{}
		size, err := durable.ParseFrame(data[offset:], content)
		parsed := block{AuditBlock: content, path: path, endOffset: offset + size}
		var problem Problem
		switch {
		case errors.Is(err, durable.ErrTorn):
			problem = Torn
		case err != nil:
			problem = Damaged
		case content.FormatVersion != FormatVersion:
			return blocks, fmt.Errorf("%s: %w %d, expected %d", path, durable.ErrFormatVersion, content.FormatVersion, FormatVersion)
		case nextIndex != 0 && content.FirstIndex != nextIndex:
			problem = Missing
		case len(blocks) > 0 && parsed.getStart() != blocks[len(blocks)-1].getEnd():
			problem = Altered
		}
		if problem != "" {
			return blocks, &RecordError{Index: nextIndex, Problem: problem, Path: path}
		}
		blocks = append(blocks, parsed)
		offset = parsed.endOffset
		nextIndex = parsed.getEnd().Index + 1
	}
	return blocks, nil
}

// Extend returns the position after entry, which follows p.
func (p Position) Extend(entry Entry) Position {
	_, next := appendRecord(nil, p, entry)
	return next
}
