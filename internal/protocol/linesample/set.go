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

// maxChangeCount bounds one message to about 400 kB, and maxScannedCount the time for the changes that it leaves out.
const (
	maxChangeCount  = 2 * ExactCount
	maxScannedCount = 8 * maxChangeCount
)

const pageLength = 1024

// spareWindowCount is the number of windows for which ledgers without a leader have room, at least.
const spareWindowCount = 3

// Set has the Total of each Key, and numbers its changes, so that another Set can follow it from any version. The zero value
// is empty.
type Set struct {
	windows map[topology.BudgetWindow]*windowSamples
	// changes is in the order of the versions. It has every entry that a total still holds.
	changes changeList
	version uint64
	// compactedCount is the length of changes after the last compaction.
	compactedCount int
	// firstWindow, unless nil, is the oldest window that is kept.
	firstWindow *int64
	// lastTextHashedWindow is that of message.LogChanges.
	lastTextHashedWindow *int64
}

type keyedTotal struct {
	Key
	Total
	samples *windowSamples
}

// sumOwnBytes omits the lines that count for another PoP.
func (t *keyedTotal) sumOwnBytes() int64 {
	return max(0, t.SumBytes()-t.samples.getRepeats(t.Pop).byteCount)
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
	byteCounts := map[Key]int64{}
	for _, w := range s.windows {
		for _, total := range w.totals {
			byteCounts[total.Key] = total.sumOwnBytes()
		}
	}
	return byteCounts
}

// CountLines returns the number of the lines whose bytes SumBytes has for key. It is exact if that is. A sample by size has few
// of the small lines, such as playlists, so the lines per byte come from the deliveries.
func (s *Set) CountLines(key Key) int64 {
	total := s.getTotal(key)
	leastCount := max(0, int64(min(len(total.lines.lines), ExactCount))-total.samples.getRepeats(key.Pop).lineCount)
	if !total.lines.isFull() {
		return leastCount
	}
	var lineCount, byteCount float64
	for _, delivery := range total.deliveries.ListLines() {
		lineCount, byteCount = lineCount+float64(delivery.LineCount), byteCount+float64(delivery.ByteCount)
	}
	return max(leastCount, int64(math.Round(float64(total.sumOwnBytes())*numeric.DivideOrZero(lineCount, byteCount))))
}

// EstimateShareBefore returns the share of the bytes of key that were requested less than offset after its window's start.
func (s *Set) EstimateShareBefore(key Key, offset clock.Millis) float64 {
	var earlierBytes, allBytes float64
	total := s.getTotal(key)
	for line := range total.lines.listWeightedLines {
		if total.samples.lines.isRepeat(line.Hash, key.Pop) {
			continue
		}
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
	for window, w := range s.windows {
		if total := w.totals[pop]; total != nil && (newest == nil || window > newest.Window) && total.sumOwnBytes() > 0 {
			newest = total
		}
	}
	if newest != nil {
		for _, line := range newest.lines.ListLines() {
			if !newest.samples.lines.isRepeat(line.Hash, pop) {
				newestAt = max(newestAt, windows.StartOf(newest.Window)+numeric.RoundUp(clock.Millis(line.OffsetMs), clock.Second))
			}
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
		delivery.ArrivalRank = line.ArrivalRank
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
	if s.windows == nil {
		s.windows = map[topology.BudgetWindow]*windowSamples{}
	}
	w := s.windows[key.Window]
	if w == nil {
		w = &windowSamples{totals: map[topology.PopID]*keyedTotal{}}
		s.windows[key.Window] = w
	}
	if w.totals[key.Pop] == nil {
		total := Total{lines: Sample{index: &w.lines, pop: key.Pop}, deliveries: Sample{index: &w.deliveries, pop: key.Pop}}
		w.totals[key.Pop] = &keyedTotal{Key: key, Total: total, samples: w}
	}
	return w.totals[key.Pop]
}

func (s *Set) getTotal(key Key) *keyedTotal { return s.windows[key.Window].totals[key.Pop] }

func (s *Set) addEntry(total *keyedTotal, kind entryKind, line Line) {
	hadOverlap := total.lines.hasOverlap
	if kind == overlapEntry {
		total.lines.hasOverlap = true
	} else if total.getSample(kind).AddLine(line) {
		s.recordChange(total, kind, line)
	}
	if total.lines.hasOverlap != hadOverlap {
		s.recordChange(total, overlapEntry, Line{})
	}
}

func (s *Set) recordChange(total *keyedTotal, kind entryKind, line Line) {
	total.byteCount, total.samples.repeats = 0, nil
	s.version++
	total.samples.version = s.version
	s.changes.appendChange(change{s.version, total, line, kind})
	if s.changes.length > 2*s.compactedCount+maxChangeCount {
		s.compact()
	}
}

func (s *Set) compact() {
	s.changes.deleteChanges(func(c *change) bool {
		return s.windows[c.total.Window] != c.total.samples || !c.total.holdsEntry(c.kind, c.line)
	})
	s.compactedCount = s.changes.length
}

func (s *Set) isDeleted(window topology.BudgetWindow) bool {
	return s.firstWindow != nil && int64(window) < *s.firstWindow
}

// DeleteBefore deletes the totals of the windows before first, and ignores any later changes of those.
func (s *Set) DeleteBefore(first topology.BudgetWindow) {
	if s.firstWindow != nil && *s.firstWindow == int64(first) {
		return
	}
	s.firstWindow = new(int64(first))
	s.ForgetUnchanged(first, s.version)
}

// ForgetUnchanged deletes the totals of the windows before end that have no change after version. They may start again.
func (s *Set) ForgetUnchanged(end topology.BudgetWindow, version uint64) {
	windowCount := len(s.windows)
	maps.DeleteFunc(s.windows, func(window topology.BudgetWindow, w *windowSamples) bool { return window < end && w.version <= version })
	if len(s.windows) < windowCount {
		s.compact()
	}
}

// IsFull reports whether s has more windows than a ledger needs while its leader closes them.
func (s *Set) IsFull(now clock.Millis, windows topology.BudgetWindows) bool {
	return topology.BudgetWindow(len(s.windows)) > windows.WindowAt(now+maxLead)-FindFirstRetainedWindow(now-retention, windows)+spareWindowCount
}

// NewReceipt confirms the changes of the sender incarnation up to version, and states the thresholds of keys.
func (s *Set) NewReceipt(incarnation, version uint64, keys ...Key) *message.LogReceipt {
	receipt := &message.LogReceipt{Incarnation: incarnation, Version: version, FirstOpenWindow: s.firstWindow, LastTextHashedWindow: s.lastTextHashedWindow}
	for _, key := range keys {
		receipt.Thresholds = append(receipt.Thresholds, s.findThreshold(key).newSample(key))
	}
	return receipt
}

// IsTextHashed reports whether the lines of window must have the hashes of their texts, which earlier releases have stored.
func (s *Set) IsTextHashed(window topology.BudgetWindow) bool {
	return s.lastTextHashedWindow != nil && int64(window) <= *s.lastTextHashedWindow
}

// markTextHashed ignores nil.
func (s *Set) markTextHashed(window *int64) {
	if window != nil && !s.IsTextHashed(topology.BudgetWindow(*window)) {
		s.lastTextHashedWindow = new(*window)
	}
}

// EncodeChanges returns the first changes after afterVersion. Their version is below that of s if more follow.
func (s *Set) EncodeChanges(afterVersion uint64) *message.LogChanges {
	return s.encodeChanges(afterVersion, s.version, nil)
}

// encodeChanges ends at untilVersion, and leaves out the entries that thresholds exclude.
func (s *Set) encodeChanges(afterVersion, untilVersion uint64, thresholds map[Key]threshold) *message.LogChanges {
	findFirstAfter := func(version uint64) int {
		return sort.Search(s.changes.length, func(index int) bool { return s.changes.getChange(index).version > version })
	}
	first, end := findFirstAfter(afterVersion), findFirstAfter(untilVersion)
	encoded := &message.LogChanges{AfterVersion: afterVersion, Version: untilVersion, LastTextHashedWindow: s.lastTextHashedWindow}
	sampleByTotal := map[*keyedTotal]*message.LogSample{}
	var total *keyedTotal
	var sample *message.LogSample
	for index, entryCount := first, 0; index < end; index++ {
		if entryCount == maxChangeCount || index-first == maxScannedCount {
			encoded.Version = s.changes.getChange(index - 1).version
			break
		}
		c := s.changes.getChange(index)
		if c.total != total {
			total, sample = c.total, sampleByTotal[c.total]
		}
		if sample == nil {
			sample = thresholds[total.Key].newSample(total.Key)
			sample.Lines, sample.Deliveries, sample.HasOverlap = &message.LogLines{}, &message.LogLines{}, total.lines.hasOverlap
			sampleByTotal[total] = sample
			encoded.Samples = append(encoded.Samples, sample)
		}
		if (threshold{sample.LineThreshold, sample.DeliveryThreshold}).excludes(c) {
			continue
		}
		entryCount++
		switch c.kind {
		case lineEntry:
			appendLine(sample.Lines, c.line)
		case deliveryEntry:
			appendLine(sample.Deliveries, c.line)
		case overlapEntry:
		}
	}
	for _, sample := range encoded.Samples {
		if lines := sample.Lines; len(lines.ArrivalRanks) > 0 && slices.Min(lines.ArrivalRanks) == Unranked {
			lines.ArrivalRanks, lines.IsUnranked = nil, true
		}
	}
	return encoded
}

func appendLine(encoded *message.LogLines, line Line) {
	encoded.Hashes = append(encoded.Hashes, line.Hash)
	encoded.ByteCounts = append(encoded.ByteCounts, line.ByteCount)
	encoded.Deliveries = append(encoded.Deliveries, line.Delivery)
	encoded.OffsetsMs = append(encoded.OffsetsMs, line.OffsetMs)
	encoded.ArrivalRanks = append(encoded.ArrivalRanks, line.ArrivalRank)
	if line.LineCount > 0 {
		encoded.LineCounts = append(sliceutil.Extend(encoded.LineCounts, len(encoded.Hashes)-1), line.LineCount)
	}
}

// MergeChanges adds the changes of another Set.
func (s *Set) MergeChanges(received *message.LogChanges) {
	s.mergeChanges(received, func(Key) uint32 { return Unranked })
}

// MergeArrivals is MergeChanges at a ledger, where the Unranked lines have arrived at now.
func (s *Set) MergeArrivals(now clock.Millis, windows topology.BudgetWindows, received *message.LogChanges) {
	s.mergeChanges(received, func(key Key) uint32 { return key.rankArrival(now, windows) })
}

// HasUnrankedLines reports whether MergeArrivals would rank a line of changes.
func HasUnrankedLines(changes *message.LogChanges) bool {
	return slices.ContainsFunc(changes.Samples, func(sample *message.LogSample) bool {
		return sample.Lines.GetIsUnranked() || slices.Contains(sample.Lines.GetArrivalRanks(), Unranked)
	})
}

func (s *Set) mergeChanges(received *message.LogChanges, rankArrival func(Key) uint32) {
	s.markTextHashed(received.LastTextHashedWindow)
	for _, sample := range received.Samples {
		key := DecodeKey(sample)
		if s.isDeleted(key.Window) {
			continue
		}
		if !sample.Lines.GetIsUnranked() && len(sample.Lines.GetArrivalRanks()) < len(sample.Lines.GetHashes()) {
			s.markTextHashed(&sample.Window)
		}
		total := s.openTotal(key)
		if sample.HasOverlap {
			s.addEntry(total, overlapEntry, Line{})
		}
		s.addEncoded(total, lineEntry, sample.Lines, rankArrival(key))
		s.addEncoded(total, deliveryEntry, sample.Deliveries, rankArrival(key))
	}
}

func (s *Set) addEncoded(total *keyedTotal, kind entryKind, encoded *message.LogLines, arrivalRank uint32) {
	for index := range min(len(encoded.GetHashes()), len(encoded.GetByteCounts()), len(encoded.GetDeliveries())) {
		line := Line{Hash: encoded.Hashes[index], ByteCount: encoded.ByteCounts[index], Delivery: encoded.Deliveries[index]}
		if index < len(encoded.OffsetsMs) {
			line.OffsetMs = encoded.OffsetsMs[index]
		}
		if index < len(encoded.LineCounts) {
			line.LineCount = encoded.LineCounts[index]
		}
		if index < len(encoded.ArrivalRanks) {
			line.ArrivalRank = encoded.ArrivalRanks[index]
		}
		if line.ArrivalRank == Unranked || encoded.IsUnranked {
			line.ArrivalRank = arrivalRank
		}
		s.addEntry(total, kind, line)
	}
}
