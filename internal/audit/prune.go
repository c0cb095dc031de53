package audit

import (
	"errors"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/durable"
)

// minRetainedSegmentCount keeps the segment from which a running replica would reload its state.
const minRetainedSegmentCount = 3

// Prune deletes the segments whose entries are all before limit, except for the newest three. It may run while a
// Writer appends. It returns the index of the first retained record.
func (l Log) Prune(limit clock.Millis) (uint64, error) {
	segments, firstRetained, err := l.listSegments()
	if err != nil {
		return 0, err
	}
	deleteCount := min(l.countSegmentsBefore(segments, limit)-1, len(segments)-minRetainedSegmentCount)
	if deleteCount > 0 {
		firstRetained = segments[deleteCount]
		if err := l.MarkPruned(firstRetained); err != nil {
			return 0, err
		}
	}
	return firstRetained, errors.Join(l.removeBefore(firstRetained, segmentSuffix), l.removeBefore(firstRetained, prunedSuffix))
}

// MarkPruned durably declares that the log starts at firstRetained, the first index of a segment. It deletes nothing.
func (l Log) MarkPruned(firstRetained uint64) error {
	if err := l.createDirectory(); err != nil {
		return err
	}
	return durable.WriteFile(l.fileSystem, l.buildPath(firstRetained, prunedSuffix), nil)
}

func (l Log) removeBefore(limit uint64, suffix string) error {
	indexes, err := listNumbers[uint64](l.fileSystem, l.directory, "", suffix)
	for _, index := range indexes {
		if index < limit {
			err = errors.Join(err, l.fileSystem.Remove(l.buildPath(index, suffix)))
		}
	}
	return err
}
