package audit

import (
	"errors"

	"kiwara.example/steer/internal/runtime/clock"
)

// minRetainedSegmentCount leaves a margin for a base that the Raft store has not yet synced.
const minRetainedSegmentCount = 3

// Span is the part of a log that a replica's Raft store covers. The replica loads its state from the record at Base, and
// holds the entries from there to Last.
type Span struct{ Base, Last uint64 }

// Prune deletes the segments whose entries are all before limit, except for the newest three. It also keeps the base of
// stored, unless that span ends among the deleted records: the replica then needs a peer's newer log anyway. It may run
// while a Writer appends. It returns the index of the first retained record.
func (l Log) Prune(limit clock.Millis, stored Span) (uint64, error) {
	// The list includes the segments before a gap, which the marker hides from readers.
	segments, err := listNumbers[uint64](l.fileSystem, l.directory, "", segmentSuffix)
	firstRetained, markerErr := l.ReadFirstRetained()
	if err := errors.Join(err, markerErr); err != nil {
		return 0, err
	}
	deleteCount := min(l.countSegmentsBefore(segments, limit)-1, len(segments)-minRetainedSegmentCount)
	for deleteCount > 0 && stored.Base < segments[deleteCount] && segments[deleteCount] <= stored.Last+1 {
		deleteCount--
	}
	if deleteCount <= 0 {
		return firstRetained, nil
	}
	if segments[deleteCount] > firstRetained {
		firstRetained = segments[deleteCount]
		if err := errors.Join(l.MarkPruned(firstRetained), l.syncDirectory()); err != nil {
			return 0, err
		}
	}
	return firstRetained, errors.Join(l.removeBefore(segments[deleteCount], segmentSuffix), l.removeBefore(firstRetained, prunedSuffix))
}

// ApplyRetention prunes the records that are older than retention. Their age counts up to now, or up to the start of the
// newest segment if that is earlier, so that one node's wrong clock deletes nothing early.
func (l Log) ApplyRetention(now, retention clock.Millis, stored Span) error {
	segments, _, err := l.listSegments()
	if len(segments) == 0 {
		return err
	}
	newest := l.readFirstFrame(l.FindSegmentPath(segments[len(segments)-1]))
	_, err = l.Prune(min(now, clock.Millis(newest.GetPreviousTimeMs()))-retention, stored)
	return err
}

// MarkPruned declares that the log starts at firstRetained, the first index of a segment. It deletes nothing, and needs
// no free block. The next Sync makes it durable.
func (l Log) MarkPruned(firstRetained uint64) error {
	if err := l.createDirectory(); err != nil {
		return err
	}
	marker, err := l.fileSystem.Create(l.buildPath(firstRetained, prunedSuffix))
	if err != nil {
		return err
	}
	return marker.Close()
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
