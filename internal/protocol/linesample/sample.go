// Package linesample sums the bytes of log lines in bounded memory, and counts each distinct line once, however often and
// at however many nodes it arrives.
//
// It uses priority sampling (Duffield, Lund and Thorup). A line's priority is its size divided by a uniform number, which
// here is its hash. A sample keeps the lines of the highest priorities, so it depends only on the set of lines
// that were added: a repeat changes nothing, and the union of two samples is the sample of the union.
//
// A sample of many lines gives only an estimate. But a sender usually repeats a whole request, or delivery, and deliveries
// are thousands of times fewer. So a Total samples those too, and uses their exact sum until a sampled line appears in two.
package linesample

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ExactCount is the number of lines up to which a sum is exact. Beyond it, the sum is unbiased, and its relative standard
	// deviation is at most 1/sqrt(ExactCount-1), which is 1.1%.
	ExactCount = 8192
	// A budget window takes lines for maxDelay after its end, or for maxWindowCount windows if that is shorter. CloudFront can
	// deliver its standard log 24 h late.
	maxDelay       = 25 * clock.Hour
	maxWindowCount = 26
	// maxLead is how far a CDN's clock may be ahead. Its lines wait for their window.
	maxLead = clock.Minute
	// retention is how long after a window has closed an edge may still confirm the lines that it took before.
	retention = clock.Minute
)

// Key identifies the lines of one PoP in one budget window.
type Key struct {
	Window topology.BudgetWindow
	Pop    topology.PopID
}

// IsOpen reports whether an edge takes the lines of k at now.
func (k Key) IsOpen(now clock.Millis, windows topology.BudgetWindows) bool {
	return k.Window <= windows.WindowAt(now+maxLead) && k.Window >= findFirstOpenWindow(now, windows)
}

// Unranked is the ArrivalRank that an edge gives a line whose PoP it has inferred.
const Unranked = math.MaxUint32

// rankArrival returns a positive number that grows with each second of now.
func (k Key) rankArrival(now clock.Millis, windows topology.BudgetWindows) uint32 {
	return 1 + uint32(max(0, now+maxLead-windows.StartOf(k.Window))/clock.Second)
}

func findFirstOpenWindow(now clock.Millis, windows topology.BudgetWindows) topology.BudgetWindow {
	return max(windows.WindowAt(now+clock.MaxSkew)-maxWindowCount, windows.WindowAt(now-maxDelay))
}

// FindFirstRetainedWindow returns the oldest window whose lines an edge may confirm at now.
func FindFirstRetainedWindow(now clock.Millis, windows topology.BudgetWindows) topology.BudgetWindow {
	return findFirstOpenWindow(now-retention, windows)
}

// Line is the hash that identifies a log line, and the bytes that its request was sent.
type Line struct {
	Hash      uint64
	ByteCount int64
	// Delivery identifies the set of lines with which this one arrived.
	Delivery uint32
	// OffsetMs is the time of the request since the start of its budget window.
	OffsetMs uint32
	// LineCount is set in the entry for a whole delivery.
	LineCount uint32
	// ArrivalRank orders the arrivals at the ledgers, or is Unranked. A line with 0 counts for its PoP even if another has it too. Such a
	// line names its PoP, or was stored by an earlier release.
	ArrivalRank uint32
}

func (l Line) computePriority() float64 {
	return float64(l.ByteCount) * (1 << 53) / float64(int64(l.Hash>>11)+1)
}

// Sample holds the ExactCount + 1 lines of the highest priorities. The zero value is empty.
type Sample struct {
	lines lineHeap
	// index may also have the lines of other PoPs than pop.
	index *lineIndex
	pop   topology.PopID
	// hasOverlap is set once a line of the sample has arrived in two different deliveries.
	hasOverlap bool
}

// AddLine reports whether line is new to the sample, or has arrived earlier than the sample knew.
func (s *Sample) AddLine(line Line) bool {
	if s.isFull() && line.computePriority() <= s.lines[0].computePriority() {
		return false
	}
	if s.index == nil {
		s.index = &lineIndex{}
	}
	if first, isRepeat := s.index.findHolder(line.Hash, s.pop); isRepeat {
		s.hasOverlap = s.hasOverlap || first.delivery != line.Delivery
		if line.ArrivalRank >= first.arrivalRank {
			return false
		}
	} else if s.isFull() {
		s.index.deleteHolder(s.lines[0].Hash, s.pop)
		s.lines.replaceLowest(line)
	} else {
		s.lines.push(line)
	}
	s.index.setHolder(line, holder{line.Delivery, line.ArrivalRank, s.pop})
	return true
}

func (s *Sample) isFull() bool { return len(s.lines) > ExactCount }

// computeThreshold returns the least bytes for which a line of the sample stands.
func (s *Sample) computeThreshold() int64 { return int64(s.findLowestPriority()) }

// findLowestPriority returns 0 unless the sample is full.
func (s *Sample) findLowestPriority() float64 {
	if !s.isFull() {
		return 0
	}
	return s.lines[0].computePriority()
}

// ListLines returns the lines in no order. The result is valid until the next AddLine.
func (s *Sample) ListLines() []Line { return s.lines }

// EstimateBytes returns the sum over all distinct lines that were added.
func (s *Sample) EstimateBytes() (byteCount int64) {
	for line := range s.listWeightedLines {
		byteCount += line.ByteCount
	}
	return byteCount
}

// listWeightedLines yields each line with the bytes for which it stands.
func (s *Sample) listWeightedLines(yield func(Line) bool) {
	lines, threshold := s.lines, s.computeThreshold()
	if s.isFull() {
		lines = lines[1:]
	}
	for _, line := range lines {
		line.ByteCount = max(line.ByteCount, threshold)
		if !yield(line) {
			return
		}
	}
}

// lineHeap has the line of the lowest priority first. container/heap would allocate each line, and compute each priority again.
type lineHeap []Line

func (h *lineHeap) push(line Line) {
	*h = append(*h, line)
	lines, index, priority := *h, len(*h)-1, line.computePriority()
	for ; index > 0 && priority < lines[(index-1)/2].computePriority(); index = (index - 1) / 2 {
		lines[index] = lines[(index-1)/2]
	}
	lines[index] = line
}

func (h lineHeap) replaceLowest(line Line) {
	index, priority := 0, line.computePriority()
	for child := 1; child < len(h); child = 2*index + 1 {
		childPriority := h[child].computePriority()
		if child+1 < len(h) {
			if siblingPriority := h[child+1].computePriority(); siblingPriority < childPriority {
				child, childPriority = child+1, siblingPriority
			}
		}
		if priority <= childPriority {
			break
		}
		h[index], index = h[child], child
	}
	h[index] = line
}
