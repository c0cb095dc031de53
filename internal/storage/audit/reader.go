package audit

import (
	"errors"
	"math"
	"sort"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// The bounds of a Replay that covers the whole log.
const (
	Beginning clock.Millis = math.MinInt64
	End       clock.Millis = math.MaxInt64
)

// errStop ends a scan without an error.
var errStop = errors.New("stop the scan")

// Replay restores consumer to a state before the time from, and applies all later entries up to the first one after
// the time until. It applies at most one segment (512 entries) before from. Replay(t, t, consumer) gives the state at
// t. On an empty log it does nothing. An incomplete write at the end of the log is ignored. Any other defect gives a
// *RecordError, after the entries before it were applied.
func (l Log) Replay(from, until clock.Millis, consumer Consumer) error {
	return l.replayWhile(from, consumer, func(entry Entry) bool { return entry.At <= until })
}

func (l Log) replayWhile(from clock.Millis, consumer Consumer, isIncluded func(Entry) bool) error {
	restored := false
	return l.scan(from, false, func(current block, entries []Entry) error {
		if !restored {
			if err := current.restoreSnapshot(consumer); err != nil {
				return err
			}
			restored = true
		}
		for _, entry := range entries {
			if !isIncluded(entry) {
				return errStop
			}
			applyEntry(consumer, entry)
		}
		return nil
	})
}

func applyEntry(consumer Consumer, entry Entry) {
	if len(entry.Data) > 0 {
		consumer.Apply(entry)
	}
}

// Summary describes the valid prefix of a log.
type Summary struct {
	// FirstIndex is 0 if the log is empty.
	FirstIndex uint64
	Last       Position
	// FirstAt and LastAt are the times of the first and last entry that have data.
	FirstAt, LastAt clock.Millis
}

// Verify checks every retained record. A *RecordError names the first that is damaged, missing, altered or torn.
// If newStateMachine is not nil, Verify also checks each snapshot against a replay of the records before it.
func (l Log) Verify(newStateMachine func() StateMachine) (Summary, error) {
	var summary Summary
	var replayed StateMachine
	err := l.scan(Beginning, true, func(current block, entries []Entry) (err error) {
		if first, _ := l.findSegment(current.FirstIndex); first == current.FirstIndex && newStateMachine != nil {
			replayed, err = verifySnapshot(current, replayed, newStateMachine())
			if err != nil {
				return err
			}
		}
		for _, entry := range entries {
			summary.add(entry)
			if replayed != nil {
				applyEntry(replayed, entry)
			}
		}
		if len(entries) == int(current.RecordCount) {
			summary.Last = current.getEnd()
		}
		return nil
	})
	return summary, err
}

func (s *Summary) add(entry Entry) {
	if s.FirstIndex == 0 {
		s.FirstIndex = entry.Index
	}
	if len(entry.Data) > 0 {
		if s.FirstAt == 0 {
			s.FirstAt = entry.At
		}
		s.LastAt = entry.At
	}
}

// verifySnapshot restores stored from the snapshot in current, and compares it with replayed, which may be nil. It returns
// nil for a snapshot of another version, whose release computed the state differently.
func verifySnapshot(current block, replayed, stored StateMachine) (StateMachine, error) {
	if err := current.restoreSnapshot(stored); err != nil {
		return nil, err
	}
	if current.SnapshotVersion != snapshotVersion {
		return nil, nil
	}
	if replayed != nil && string(replayed.Snapshot()) != string(stored.Snapshot()) {
		return nil, &RecordError{Index: current.FirstIndex, Problem: Altered, Path: current.path + ", snapshot"}
	}
	return stored, nil
}

// scanner checks that the blocks of several files form one chain.
type scanner struct {
	position Position
	// anchored is false while the hash of position is unknown.
	anchored   bool
	reportTorn bool
	visit      func(block, []Entry) error
}

// scan visits the blocks from the last segment that starts before the time from, and then the tail.
func (l Log) scan(from clock.Millis, reportTorn bool, visit func(block, []Entry) error) error {
	// The tail is read first: a concurrent Writer replaces it only after its records are in a segment.
	_, tail, tailErr := l.readBlocks(l.getTailPath(), 0)
	segments, start, err := l.listSegments()
	if err != nil {
		return err
	}
	if skipCount := l.countSegmentsBefore(segments, from) - 1; skipCount > 0 {
		start = segments[skipCount]
		segments = segments[skipCount:]
	}
	s := scanner{position: Position{Index: start - 1}, anchored: start == 1, reportTorn: reportTorn, visit: visit}
	for index, first := range segments {
		_, blocks, readErr := l.readBlocks(l.buildPath(first, segmentSuffix), first)
		err = s.scanFile(l, blocks, readErr, index == len(segments)-1)
		if err != nil {
			break
		}
	}
	if err == nil {
		err = s.scanFile(l, tail, tailErr, true)
	}
	if errors.Is(err, errStop) {
		return nil
	}
	return err
}

func (s *scanner) scanFile(l Log, blocks []block, readErr error, mayBeTorn bool) error {
	for _, current := range blocks {
		switch start := current.getStart(); {
		case start.Index < s.position.Index:
			continue
		case start.Index > s.position.Index:
			return &RecordError{Index: s.position.Index + 1, Problem: Missing, Path: l.FindSegmentPath(s.position.Index + 1)}
		case s.anchored && start != s.position:
			return &RecordError{Index: current.FirstIndex, Problem: Altered, Path: current.path}
		}
		entries, decodeErr := current.decodeEntries()
		if err := s.visit(current, entries); err != nil {
			return err
		}
		if decodeErr != nil {
			return decodeErr
		}
		s.position = current.getEnd()
		s.anchored = true
	}
	if defect, ok := errors.AsType[*RecordError](readErr); ok {
		defect.Index = s.position.Index + 1
		if defect.Problem == Torn && !mayBeTorn {
			defect.Problem = Damaged
		} else if defect.Problem == Torn && !s.reportTorn {
			return nil
		}
	}
	return readErr
}

// countSegmentsBefore returns the number of leading segments that are preceded only by entries before limit. It may
// return fewer if a segment is unreadable.
func (l Log) countSegmentsBefore(segments []uint64, limit clock.Millis) int {
	if limit == Beginning {
		return 0
	}
	return sort.Search(len(segments), func(index int) bool {
		for _, first := range segments[index:] {
			if header := l.readFirstFrame(l.FindSegmentPath(first)); header != nil {
				return clock.Millis(header.PreviousTimeMs) >= limit
			}
		}
		return true
	})
}

// ReadKind returns the GetKind of the state machine that wrote the log, or "" if no snapshot is readable.
func (l Log) ReadKind() (string, error) {
	segments, _, err := l.listSegments()
	for _, first := range segments {
		if header := l.readFirstFrame(l.FindSegmentPath(first)); header != nil {
			return header.Kind, nil
		}
	}
	return l.readFirstFrame(l.getTailPath()).GetKind(), err
}

// readFirstFrame returns nil if the file at path has no valid first frame.
func (l Log) readFirstFrame(path string) *message.AuditBlock {
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	header := make([]byte, durable.FrameHeaderSize)
	info, err := file.Stat()
	if count, _ := file.ReadAt(header, 0); err != nil || count < durable.FrameHeaderSize {
		return nil
	}
	frame := make([]byte, min(int64(durable.GetFrameSize(header)), info.Size()))
	content := &message.AuditBlock{}
	count, _ := file.ReadAt(frame, 0)
	if _, err := durable.ParseFrame(frame[:count], content); err != nil {
		return nil
	}
	return content
}

// ReadPosition returns the position of the record at index, if the log holds it intact.
func (l Log) ReadPosition(index uint64) (position Position, found bool) {
	_, tail, _ := l.readBlocks(l.getTailPath(), 0)
	_, blocks, _ := l.readValidPrefix(index)
	for _, current := range append(blocks, tail...) {
		if current.getEnd().Index < index {
			continue
		}
		position = current.getStart()
		entries, _ := current.decodeEntries()
		for _, entry := range entries {
			position = position.Extend(entry)
			if position.Index == index {
				return position, true
			}
		}
		break
	}
	return Position{}, false
}
