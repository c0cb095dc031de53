package hls

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"
)

// maxPublicationLag is the number of segments by which two playlists with equal numbering may differ without an overlap.
const maxPublicationLag = 2

// maxDateRepeatCount is the number of segments with one date that are compared, as in a slate that loops.
const maxDateRepeatCount = 64

// Renditions have other durations if most of the last comparedSegmentCount segments differ by over maxDurationError seconds.
const (
	comparedSegmentCount = 8
	maxDurationError     = 0.05
)

// dateLayouts are the forms of EXT-X-PROGRAM-DATE-TIME. ffmpeg writes the second, and one without a zone is in UTC.
var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05"}

// datedSegment has the Unix times in seconds at which a segment starts and ends.
type datedSegment struct {
	sequence   int64
	start, end float64
}

func (s datedSegment) contains(instant float64) bool { return s.start <= instant && instant < s.end }

// listDatedSegments returns the segments from the first that has a date. After a discontinuity, dates can go back or repeat.
func (p *MediaPlaylist) listDatedSegments() (dated []datedSegment) {
	next := math.NaN()
	for index, segment := range p.Segments {
		var seconds float64
		for _, line := range segment.Tags {
			switch name, value, _ := strings.Cut(line, ":"); name {
			case "#EXTINF":
				value, _, _ = strings.Cut(value, ",")
				seconds, _ = strconv.ParseFloat(value, 64)
			case "#EXT-X-PROGRAM-DATE-TIME":
				for _, layout := range dateLayouts {
					if date, err := time.Parse(layout, value); err == nil {
						next = float64(date.UnixMilli()) / 1000
						break
					}
				}
			}
		}
		if !math.IsNaN(next) {
			dated = append(dated, datedSegment{sequence: p.FirstSequence + int64(index), start: next, end: next + seconds})
			next += seconds
		}
	}
	return dated
}

// ListEndTimes returns the time at which each segment ends, or nil if none has a date.
func (p *MediaPlaylist) ListEndTimes() []time.Time {
	dated := p.listDatedSegments()
	if len(dated) == 0 {
		return nil
	}
	convertSeconds := func(seconds float64) time.Time { return time.UnixMilli(int64(math.Round(1000 * seconds))) }
	ends := make([]time.Time, len(p.Segments)-len(dated), len(p.Segments))
	end := dated[0].start
	for index := range slices.Backward(ends) {
		ends[index] = convertSeconds(end)
		end -= SumDurations(strings.Join(p.Segments[index].Tags, "\n"), math.Inf(1))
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

// matchDates counts, by offset, the segments of p that have the time of one of other. newestOffsets are those of the last such segment.
func (p *MediaPlaylist) matchDates(other *MediaPlaylist) (matchCounts map[int64]int, newestOffsets []int64) {
	others := other.listDatedSegments()
	slices.SortStableFunc(others, func(a, b datedSegment) int { return cmp.Compare(a.start, b.start) })
	matchCounts = map[int64]int{}
	for _, segment := range p.listDatedSegments() {
		middle, tolerance := (segment.start+segment.end)/2, (segment.end-segment.start)/4
		end := sort.Search(len(others), func(index int) bool { return others[index].start > middle+tolerance })
		var offsets []int64
		for _, match := range others[max(0, end-maxDateRepeatCount):end] {
			if match.contains(middle) {
				matchCounts[match.sequence-segment.sequence]++
			}
			if match.end > middle-tolerance {
				offsets = append(offsets, match.sequence-segment.sequence)
			}
		}
		if offsets != nil {
			newestOffsets = offsets
		}
	}
	return matchCounts, newestOffsets
}

// FindAlignment returns that of p with other, unless neither dates nor numbers relate the two. If dates repeat, it has the
// offset under which most segments match.
func (p *MediaPlaylist) FindAlignment(other *MediaPlaylist) (alignment Alignment, found bool) {
	if matchCounts, _ := p.matchDates(other); len(matchCounts) > 0 {
		return Alignment{IsDated: true, Offset: slices.MaxFunc(slices.Collect(maps.Keys(matchCounts)), func(a, b int64) int {
			return cmp.Or(matchCounts[a]-matchCounts[b], cmp.Compare(max(b, -b), max(a, -a)), cmp.Compare(a, b))
		})}, true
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
	_, offsets := shared.matchDates(other)
	return offsets != nil && !slices.Contains(offsets, 0)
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

// listNewestDatedSegments returns the last comparedSegmentCount elements of listDatedSegments, without their sequence numbers.
func (p *MediaPlaylist) listNewestDatedSegments() []datedSegment {
	first := max(0, len(p.Segments)-comparedSegmentCount)
	for first > 0 && !slices.ContainsFunc(p.Segments[first].Tags, isDate) {
		first--
	}
	dated := (&MediaPlaylist{Segments: p.Segments[first:]}).listDatedSegments()
	return dated[max(0, len(dated)-comparedSegmentCount):]
}

func isDate(line string) bool { return strings.HasPrefix(line, "#EXT-X-PROGRAM-DATE-TIME:") }

// ReplaceWith replaces s by another rendition's segment. It keeps its own date ranges, and its date if other has none: a
// packager may write one only for the first segment of a playlist.
func (s *Segment) ReplaceWith(other Segment) {
	keepsDate := !slices.ContainsFunc(other.Tags, isDate)
	ownTags := slices.DeleteFunc(slices.Clone(s.Tags), func(line string) bool { return !isDateRange(line) && (!keepsDate || !isDate(line)) })
	*s = other
	s.Tags = slices.Concat(ownTags, slices.DeleteFunc(slices.Clone(other.Tags), isDateRange))
}

// AlignWith adds offset to the media sequence numbers of p, so that each is that of the same instant in other.
func (p *MediaPlaylist) AlignWith(other *MediaPlaylist, offset int64) {
	if offset == 0 {
		return
	}
	for index := range p.Segments {
		keys := slices.Clone(p.Segments[index].Keys)
		for position, key := range keys {
			// The media sequence number is the default initialization vector.
			if ParseTag(key).GetValue("IV") == "" {
				keys[position] = fmt.Sprintf("%s,IV=0x%032X", key, p.FirstSequence+int64(index))
			}
		}
		p.Segments[index].Keys = keys
	}
	p.FirstSequence += offset
	p.discontinuitySequence = other.discontinuitySequence
}
