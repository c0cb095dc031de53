package audit

import (
	"slices"

	"kiwara.example/steer/internal/runtime/clock"
)

// ReplayRange is Replay up to the last entry whose time is not after until. The times step back where a leader's clock was
// ahead of its successor's, so consumer may also get entries after until.
func (l Log) ReplayRange(from, until clock.Millis, consumer Consumer) error {
	lastIndex, err := l.findLastIndex(until)
	if err != nil {
		return err
	}
	return l.replayWhile(from, consumer, func(entry Entry) bool { return entry.Index <= lastIndex || entry.At <= until })
}

// findLastIndex returns the index of the last readable entry whose time is not after until, or 0. Times never fall within
// a term, so it reads only the first block of a segment that starts after until and in the same term as the next one.
func (l Log) findLastIndex(until clock.Millis) (lastIndex uint64, err error) {
	_, tail, _ := l.readBlocks(l.getTailPath(), 0) // The replay reports the defects that it reaches.
	segments, _, err := l.listSegments()
	lastIndex = findLastInBlocks(tail, until)
	var nextTerm uint64
	for index := len(segments) - 1; index >= 0 && lastIndex == 0 && err == nil; index-- {
		var first Entry
		if header := l.readFirstFrame(l.FindSegmentPath(segments[index])); header != nil {
			if entries, _ := (block{AuditBlock: header}).decodeEntries(); len(entries) > 0 {
				first = entries[0]
			}
		}
		if first.At <= until || first.Term != nextTerm {
			var blocks []block
			_, blocks, err = l.readValidPrefix(segments[index])
			lastIndex = findLastInBlocks(blocks, until)
		}
		nextTerm = first.Term
	}
	return lastIndex, err
}

func findLastInBlocks(blocks []block, until clock.Millis) uint64 {
	for _, current := range slices.Backward(blocks) {
		entries, _ := current.decodeEntries()
		for _, entry := range slices.Backward(entries) {
			if len(entry.Data) > 0 && entry.At <= until {
				return entry.Index
			}
		}
	}
	return 0
}
