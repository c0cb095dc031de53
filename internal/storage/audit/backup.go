package audit

import (
	"errors"

	"kiwara.example/steer/internal/storage/durable"
)

// CopyTo durably copies the log, which a Writer may be appending to, into the empty log destination. It fails unless
// the copy verifies.
func (l Log) CopyTo(destination Log) (Summary, error) {
	// As in scan, the tail is read before the segments.
	tail, err := l.readCompleteFrames(l.getTailPath(), 0)
	if err != nil {
		return Summary{}, err
	}
	segments, firstRetained, err := l.listSegments()
	err = errors.Join(err, destination.createDirectory())
	if err != nil {
		return Summary{}, err
	}
	if firstRetained > 1 {
		if err := destination.MarkPruned(firstRetained); err != nil {
			return Summary{}, err
		}
	}
	for _, first := range segments {
		data, err := l.readCompleteFrames(l.FindSegmentPath(first), first)
		if err == nil {
			err = durable.WriteFile(destination.fileSystem, destination.FindSegmentPath(first), data)
		}
		if err != nil {
			return Summary{}, err
		}
	}
	if err := durable.WriteFile(destination.fileSystem, destination.getTailPath(), tail); err != nil {
		return Summary{}, err
	}
	if err := destination.syncDirectory(); err != nil {
		return Summary{}, err
	}
	return destination.Verify(nil)
}

// readCompleteFrames returns the file at path without a write that is in progress.
func (l Log) readCompleteFrames(path string, firstIndex uint64) ([]byte, error) {
	data, blocks, err := l.readBlocks(path, firstIndex)
	if defect, ok := errors.AsType[*RecordError](err); ok && defect.Problem == Torn {
		err = nil
	}
	if len(blocks) == 0 {
		return nil, err
	}
	return data[:blocks[len(blocks)-1].endOffset], err
}

// Ending is the end of a log, in the form that a Raft log needs.
type Ending struct {
	// Base is the end of the last block in a segment, and BaseTerm is the term of its last record.
	Base     Position
	BaseTerm uint64
	// Entries follow Base, and include those without data.
	Entries []Entry
}

// GetLastIndex returns the index of the log's last record, or 0.
func (e Ending) GetLastIndex() uint64 { return e.Base.Index + uint64(len(e.Entries)) }

// ReadEnding reads the last segment and the tail.
func (l Log) ReadEnding() (ending Ending, err error) {
	err = l.scan(End, false, func(current block, entries []Entry) error {
		if len(entries) == BlockLength {
			ending = Ending{Base: current.getEnd(), BaseTerm: entries[BlockLength-1].Term}
		} else {
			ending.Entries = append(ending.Entries, entries...)
		}
		return nil
	})
	return ending, err
}

// GetLastTerm returns the term of the log's last record, or 0.
func (e Ending) GetLastTerm() uint64 {
	if len(e.Entries) == 0 {
		return e.BaseTerm
	}
	return e.Entries[len(e.Entries)-1].Term
}
