package hls

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
	"weak"

	"kiwara.example/steer/internal/base/memo"
)

// maxPublicationLag is the number of segments by which two playlists with equal numbering may differ without an overlap.
const maxPublicationLag = 2

// maxDateRepeatCount is the number of segments with one date that are compared, as in a slate that loops.
const maxDateRepeatCount = 64

// maxAlignmentCount is the number of alignments with one playlist that are kept.
const maxAlignmentCount = 64

// Renditions have other durations if most of the last comparedSegmentCount segments differ by over maxDurationError seconds.
const (
	comparedSegmentCount = 8
	maxDurationError     = 0.05
)

// dateLayouts are the forms of EXT-X-PROGRAM-DATE-TIME. ffmpeg writes the second, and one without a zone is in UTC.
var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05"}

// datedSegment has the Unix times in seconds at which the segment at index starts and ends.
type datedSegment struct {
	index      int
	start, end float64
}

func (s datedSegment) contains(instant float64) bool { return s.start <= instant && instant < s.end }

// dateIndex has the dates of a parsed playlist, which are read at their first use. All copies of the playlist share it.
type dateIndex struct {
	segments []Segment
	once     sync.Once
	// dated has the segments from the first that has a date. After a discontinuity, dates can go back or repeat.
	dated []datedSegment
	// byStart is dated in the order of start. maxEnds has the latest end of each of its prefixes.
	byStart []datedSegment
	maxEnds []float64
	// alignments has those of other playlists with this one.
	alignments memo.Map[alignmentKey, Alignment]
}

// alignmentKey has all that a dated alignment depends on, beside the playlist that keeps it.
type alignmentKey struct {
	dates                           weak.Pointer[dateIndex]
	segmentCount, otherSegmentCount int
	numberingOffset                 int64
}

func (x *dateIndex) readDates() {
	x.dated = make([]datedSegment, 0, len(x.segments))
	next, layoutIndex := math.NaN(), 0
	for index := range x.segments {
		var seconds float64
		for line := range x.segments[index].VisitTags() {
			if value, found := strings.CutPrefix(line, "#EXTINF:"); found {
				value, _, _ = strings.Cut(value, ",")
				seconds, _ = strconv.ParseFloat(value, 64)
			} else if value, found := strings.CutPrefix(line, dateTag); found {
				// The previous date's layout comes first, since a failure takes longer than a success.
				for range dateLayouts {
					if date, err := time.Parse(dateLayouts[layoutIndex], value); err == nil {
						next = float64(date.UnixMilli()) / 1000
						break
					}
					layoutIndex = (layoutIndex + 1) % len(dateLayouts)
				}
			}
		}
		if !math.IsNaN(next) {
			x.dated = append(x.dated, datedSegment{index: index, start: next, end: next + seconds})
			next += seconds
		}
	}
	compareStarts := func(a, b datedSegment) int { return cmp.Compare(a.start, b.start) }
	if x.byStart = x.dated; !slices.IsSortedFunc(x.dated, compareStarts) {
		x.byStart = slices.SortedStableFunc(slices.Values(x.dated), compareStarts)
	}
	x.maxEnds = make([]float64, len(x.byStart))
	maxEnd := math.Inf(-1)
	for position, segment := range x.byStart {
		maxEnd = max(maxEnd, segment.end)
		x.maxEnds[position] = maxEnd
	}
}

// listDatedSegments returns those of the segments that p has not truncated.
func (p *MediaPlaylist) listDatedSegments() []datedSegment {
	p.dates.once.Do(p.dates.readDates)
	dated := p.dates.dated
	return dated[:sort.Search(len(dated), func(position int) bool { return dated[position].index >= len(p.Segments) })]
}

func convertSeconds(seconds float64) time.Time {
	return time.UnixMilli(int64(math.Round(1000 * seconds)))
}

// FindEndTime returns the last element of ListEndTimes.
func (p *MediaPlaylist) FindEndTime() (end time.Time, found bool) {
	dated := p.listDatedSegments()
	if len(dated) == 0 {
		return time.Time{}, false
	}
	return convertSeconds(dated[len(dated)-1].end), true
}

// ListEndTimes returns the time at which each segment ends, or nil if none has a date.
func (p *MediaPlaylist) ListEndTimes() []time.Time {
	dated := p.listDatedSegments()
	if len(dated) == 0 {
		return nil
	}
	ends := make([]time.Time, len(p.Segments)-len(dated), len(p.Segments))
	end := dated[0].start
	for index := range slices.Backward(ends) {
		ends[index] = convertSeconds(end)
		end -= SumDurations(p.Segments[index].text, math.Inf(1))
	}
	for _, segment := range dated {
		ends = append(ends, convertSeconds(segment.end))
	}
	return ends
}

// Alignment relates the numbering of a playlist to that of another rendition's. RFC 8216 permits different numbers.
type Alignment struct {
	// Offset is added to the media sequence number of a segment to get that of the same instant in the other playlist.
	Offset int64
	// IsDated means that Offset follows from dates.
	IsDated bool
}

// visitMatches calls visit for the segments of other that may be near the middle of segment, which is one of p. offset is the difference
// of their numbers. isNear means that the match ends at most a quarter of segment before that middle.
func (p *MediaPlaylist) visitMatches(segment datedSegment, other *MediaPlaylist, visit func(offset int64, containsMiddle, isNear bool)) {
	other.dates.once.Do(other.dates.readDates)
	others := other.dates.byStart
	middle, tolerance := (segment.start+segment.end)/2, (segment.end-segment.start)/4
	position := sort.Search(len(others), func(position int) bool { return others[position].start > middle+tolerance }) - 1
	for count := 0; position >= 0 && count < maxDateRepeatCount; position-- {
		if other.dates.maxEnds[position] <= min(middle, middle-tolerance) {
			return
		}
		if match := others[position]; match.index < len(other.Segments) {
			count++
			visit(other.FirstSequence-p.FirstSequence+int64(match.index-segment.index), match.contains(middle), match.end > middle-tolerance)
		}
	}
}

// alignByDates returns the offset under which most segments of p have the time of one of other, or the zero value if none has.
func (p *MediaPlaylist) alignByDates(other *MediaPlaylist) Alignment {
	matchCounts := map[int64]int{}
	for _, segment := range p.listDatedSegments() {
		p.visitMatches(segment, other, func(offset int64, containsMiddle, _ bool) {
			if containsMiddle {
				matchCounts[offset]++
			}
		})
	}
	if len(matchCounts) == 0 {
		return Alignment{}
	}
	return Alignment{IsDated: true, Offset: slices.MaxFunc(slices.Collect(maps.Keys(matchCounts)), func(a, b int64) int {
		return cmp.Or(matchCounts[a]-matchCounts[b], cmp.Compare(max(b, -b), max(a, -a)), cmp.Compare(a, b))
	})}
}

// FindAlignment returns that of p with other, unless neither dates nor numbers relate the two. If dates repeat, it has the
// offset under which most segments match.
func (p *MediaPlaylist) FindAlignment(other *MediaPlaylist) (alignment Alignment, found bool) {
	key := alignmentKey{weak.Make(p.dates), len(p.Segments), len(other.Segments), other.FirstSequence - p.FirstSequence}
	if alignment = other.dates.alignments.Get(key, maxAlignmentCount, func() Alignment { return p.alignByDates(other) }); alignment.IsDated {
		return alignment, true
	}
	lag := p.GetEndSequence() - other.GetEndSequence()
	overlaps := max(p.FirstSequence, other.FirstSequence) <= min(p.GetEndSequence(), other.GetEndSequence())
	return Alignment{}, overlaps || max(lag, -lag) <= maxPublicationLag
}

// HasOtherDates reports whether the newest instant that p shares with other has another number there, although p is aligned with it.
func (p *MediaPlaylist) HasOtherDates(other *MediaPlaylist) bool {
	shared := *p
	if count := other.GetEndSequence() - p.FirstSequence; count > 0 {
		// A segment that other does not have yet may repeat an earlier date.
		shared.Segments = p.Segments[:min(count, int64(len(p.Segments)))]
	}
	for _, segment := range slices.Backward(shared.listDatedSegments()) {
		var hasMatch, hasOwnNumber bool
		p.visitMatches(segment, other, func(offset int64, _, isNear bool) {
			hasMatch, hasOwnNumber = hasMatch || isNear, hasOwnNumber || isNear && offset == 0
		})
		if hasMatch {
			return !hasOwnNumber
		}
	}
	return false
}

// HasOtherDurations reports whether p divides its newest media into other segments than other does, so that none can replace another.
func (p *MediaPlaylist) HasOtherDurations(other *MediaPlaylist) bool {
	others := other.listNewestDatedSegments()
	var comparedCount, differentCount int
	for _, segment := range p.listNewestDatedSegments() {
		if index := slices.IndexFunc(others, func(match datedSegment) bool { return match.contains((segment.start + segment.end) / 2) }); index >= 0 {
			comparedCount++
			if math.Abs(segment.end-segment.start-others[index].end+others[index].start) > maxDurationError {
				differentCount++
			}
		}
	}
	return differentCount > max(1, comparedCount/2)
}

func (p *MediaPlaylist) listNewestDatedSegments() []datedSegment {
	dated := p.listDatedSegments()
	return dated[max(0, len(dated)-comparedSegmentCount):]
}

// alignWith adds offset to the media sequence numbers of p, so that each is that of the same instant in other.
func (p *MediaPlaylist) alignWith(other *MediaPlaylist, offset int64) {
	if offset != 0 {
		p.FirstSequence, p.sequenceOffset = p.FirstSequence+offset, p.sequenceOffset+offset
		p.discontinuitySequence = other.discontinuitySequence
	}
}
