package linesample

import (
	"maps"
	"math"
	"slices"
	"sort"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxChangeCount bounds one message to about 400 kB.
const maxChangeCount = 2 * ExactCount

const pageLength = 1024

// Set has the Total of each Key, and numbers its changes, so that another Set can follow it from any version. The zero value
// is empty.
type Set struct {
	totals map[Key]*keyedTotal
	// changes is in the order of the versions. It has every entry that a total still holds.
	changes changeList
	version uint64
	// compactedCount is the length of changes after the last compaction.
	compactedCount int
	// firstWindow is the oldest window that has not expired. It is valid if hasFirstWindow.
	firstWindow    topology.BudgetWindow
	hasFirstWindow bool
}

type keyedTotal struct {
	Key
	Total
}

type change struct {
	version uint64
	total   *keyedTotal
	line    Line
	kind    entryKind
}

// changeList grows by pages, because copying millions of changes would pause the node beyond an election timeout.
type changeList struct {
	pages  [][]change
	length int
}

func (l *changeList) getChange(index int) *change {
	return &l.pages[index/pageLength][index%pageLength]
}

func (l *changeList) appendChange(c change) {
	if l.length == len(l.pages)*pageLength {
		l.pages = append(l.pages, make([]change, pageLength))
	}
	*l.getChange(l.length) = c
	l.length++
}

func (l *changeList) deleteChanges(isDeleted func(*change) bool) {
	keptCount := 0
	for index := range l.length {
		if c := l.getChange(index); !isDeleted(c) {
			*l.getChange(keptCount) = *c
			keptCount++
		}
	}
	l.length = keptCount
	pageCount := (keptCount + pageLength - 1) / pageLength
	l.pages = slices.Delete(l.pages, pageCount, len(l.pages))
	if offset := keptCount % pageLength; offset > 0 {
		clear(l.pages[pageCount-1][offset:])
	}
}

// GetVersion returns the number of changes so far.
func (s *Set) GetVersion() uint64 { return s.version }

// SumBytes returns the bytes of each key.
func (s *Set) SumBytes() map[Key]int64 {
	byteCounts := make(map[Key]int64, len(s.totals))
	for key, total := range s.totals {
		byteCounts[key] = total.SumBytes()
	}
	return byteCounts
}

// CountLines returns the number of the lines whose bytes SumBytes has for key. It is exact if that is. A sample by size has few
// of the small lines, such as playlists, so the lines per byte come from the deliveries.
func (s *Set) CountLines(key Key) int64 {
	total := s.totals[key]
	if len(total.lines.lines) <= ExactCount {
		return int64(len(total.lines.lines))
	}
	var lineCount, byteCount float64
	for _, delivery := range total.deliveries.ListLines() {
		lineCount, byteCount = lineCount+float64(delivery.LineCount), byteCount+float64(delivery.ByteCount)
	}
	return max(ExactCount, int64(math.Round(float64(total.SumBytes())*numeric.DivideOrZero(lineCount, byteCount))))
}

// EstimateShareBefore returns the share of the bytes of key that were requested less than offset after its window's start.
func (s *Set) EstimateShareBefore(key Key, offset clock.Millis) float64 {
	var earlierBytes, allBytes float64
	for line := range s.totals[key].lines.listWeightedLines {
		allBytes += float64(line.ByteCount)
		if clock.Millis(line.OffsetMs) < offset {
			earlierBytes += float64(line.ByteCount)
		}
	}
	return numeric.DivideOrZero(earlierBytes, allBytes)
}

// FindNewestTime returns the end of the second of the newest sampled line of pop, or 0.
func (s *Set) FindNewestTime(pop topology.PopID, windows topology.BudgetWindows) (newestAt clock.Millis) {
	var newest *keyedTotal
	for key, total := range s.totals {
		if key.Pop == pop && (newest == nil || key.Window > newest.Window) {
			newest = total
		}
	}
	if newest != nil {
		for _, line := range newest.lines.ListLines() {
			newestAt = max(newestAt, windows.StartOf(newest.Window)+numeric.RoundUp(clock.Millis(line.OffsetMs), clock.Second))
		}
	}
	return newestAt
}

// AddDelivery adds the lines of one request.
func (s *Set) AddDelivery(key Key, lines []Line) {
	total := s.openTotal(key)
	delivery := Line{LineCount: uint32(len(lines))}
	for _, line := range lines {
		delivery.Hash += line.Hash
		delivery.ByteCount += line.ByteCount
	}
	for index, line := range lines {
		// With the index, a line that is repeated inside the delivery is an overlap too.
		line.Delivery = uint32(delivery.Hash) + uint32(index)
		s.addEntry(total, lineEntry, line)
	}
	// The delivery is last, so that no follower counts it before it knows of an overlap.
	s.addEntry(total, deliveryEntry, delivery)
}

func (s *Set) openTotal(key Key) *keyedTotal {
	if s.totals == nil {
		s.totals = map[Key]*keyedTotal{}
	}
	if s.totals[key] == nil {
		s.totals[key] = &keyedTotal{Key: key}
	}
	return s.totals[key]
}

func (s *Set) addEntry(total *keyedTotal, kind entryKind, line Line) {
	hadOverlap := total.lines.hasOverlap
	if !total.addEntry(kind, line) {
		return
	}
	if total.lines.hasOverlap != hadOverlap {
		kind = overlapEntry
	}
	s.version++
	s.changes.appendChange(change{s.version, total, line, kind})
	if s.changes.length > 2*s.compactedCount+maxChangeCount {
		s.compact()
	}
}

func (s *Set) compact() {
	s.changes.deleteChanges(func(c *change) bool { return s.isExpired(c.total.Key) || !c.total.holdsEntry(c.kind, c.line) })
	s.compactedCount = s.changes.length
}

func (s *Set) isExpired(key Key) bool { return s.hasFirstWindow && key.Window < s.firstWindow }

// DeleteExpired deletes the totals that no ledger counts any more.
func (s *Set) DeleteExpired(now clock.Millis, windows topology.BudgetWindows) {
	first := FindFirstRetainedWindow(now, windows)
	if s.hasFirstWindow && first == s.firstWindow {
		return
	}
	s.firstWindow, s.hasFirstWindow = first, true
	maps.DeleteFunc(s.totals, func(key Key, _ *keyedTotal) bool { return s.isExpired(key) })
	s.compact()
}

// EncodeChanges returns the first changes after afterVersion. Their version is below that of s if more follow.
func (s *Set) EncodeChanges(afterVersion uint64) *message.LogChanges {
	first := sort.Search(s.changes.length, func(index int) bool { return s.changes.getChange(index).version > afterVersion })
	end := min(s.changes.length, first+maxChangeCount)
	encoded := &message.LogChanges{AfterVersion: afterVersion, Version: s.version}
	if end < s.changes.length {
		encoded.Version = s.changes.getChange(end - 1).version
	}
	sampleByTotal := map[*keyedTotal]*message.LogSample{}
	for index := first; index < end; index++ {
		c := s.changes.getChange(index)
		sample := sampleByTotal[c.total]
		if sample == nil {
			sample = &message.LogSample{
				Window: int64(c.total.Window), Pop: uint32(c.total.Pop), Lines: &message.LogLines{}, Deliveries: &message.LogLines{}, HasOverlap: c.total.lines.hasOverlap,
			}
			sampleByTotal[c.total] = sample
			encoded.Samples = append(encoded.Samples, sample)
		}
		switch c.kind {
		case lineEntry:
			appendLine(sample.Lines, c.line)
		case deliveryEntry:
			appendLine(sample.Deliveries, c.line)
		case overlapEntry:
		}
	}
	return encoded
}

func appendLine(encoded *message.LogLines, line Line) {
	encoded.Hashes = append(encoded.Hashes, line.Hash)
	encoded.ByteCounts = append(encoded.ByteCounts, line.ByteCount)
	encoded.Deliveries = append(encoded.Deliveries, line.Delivery)
	encoded.OffsetsMs = append(encoded.OffsetsMs, line.OffsetMs)
	if line.LineCount > 0 {
		encoded.LineCounts = append(sliceutil.Extend(encoded.LineCounts, len(encoded.Hashes)-1), line.LineCount)
	}
}

// MergeChanges adds the changes of another Set.
func (s *Set) MergeChanges(received *message.LogChanges) {
	for _, sample := range received.Samples {
		key := Key{Window: topology.BudgetWindow(sample.Window), Pop: topology.PopID(sample.Pop)}
		if s.isExpired(key) {
			continue
		}
		total := s.openTotal(key)
		if sample.HasOverlap {
			s.addEntry(total, overlapEntry, Line{})
		}
		s.addEncoded(total, lineEntry, sample.Lines)
		s.addEncoded(total, deliveryEntry, sample.Deliveries)
	}
}

func (s *Set) addEncoded(total *keyedTotal, kind entryKind, encoded *message.LogLines) {
	for index := range min(len(encoded.GetHashes()), len(encoded.GetByteCounts()), len(encoded.GetDeliveries())) {
		line := Line{Hash: encoded.Hashes[index], ByteCount: encoded.ByteCounts[index], Delivery: encoded.Deliveries[index]}
		if index < len(encoded.OffsetsMs) {
			line.OffsetMs = encoded.OffsetsMs[index]
		}
		if index < len(encoded.LineCounts) {
			line.LineCount = encoded.LineCounts[index]
		}
		s.addEntry(total, kind, line)
	}
}
