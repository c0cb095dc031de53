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

// dateLayouts are the forms of EXT-X-PROGRAM-DATE-TIME. ffmpeg writes the second.
var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700"}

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

// findOffset returns what must be added to the media sequence number of a segment of p to get that of the same instant in other.
// If dates repeat, that is the offset under which most segments match.
func (p *MediaPlaylist) findOffset(other *MediaPlaylist) (offset int64, found bool) {
	others := other.listDatedSegments()
	slices.SortStableFunc(others, func(a, b datedSegment) int { return cmp.Compare(a.start, b.start) })
	matchCounts := map[int64]int{}
	for _, segment := range p.listDatedSegments() {
		middle := (segment.start + segment.end) / 2
		end := sort.Search(len(others), func(index int) bool { return others[index].start > middle })
		for _, match := range others[max(0, end-maxDateRepeatCount):end] {
			if match.contains(middle) {
				matchCounts[match.sequence-segment.sequence]++
			}
		}
	}
	if len(matchCounts) > 0 {
		return slices.MaxFunc(slices.Collect(maps.Keys(matchCounts)), func(a, b int64) int {
			return cmp.Or(matchCounts[a]-matchCounts[b], cmp.Compare(max(b, -b), max(a, -a)), cmp.Compare(a, b))
		}), true
	}
	lag := p.GetEndSequence() - other.GetEndSequence()
	overlaps := max(p.FirstSequence, other.FirstSequence) <= min(p.GetEndSequence(), other.GetEndSequence())
	return 0, overlaps || max(lag, -lag) <= maxPublicationLag
}

// AlignWith renumbers the segments of p so that each has the media sequence number of the same instant in other, a playlist
// of another rendition. RFC 8216 permits different numbers. It reports false if neither dates nor numbers relate the two.
func (p *MediaPlaylist) AlignWith(other *MediaPlaylist) bool {
	offset, found := p.findOffset(other)
	if offset == 0 {
		return found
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
	return true
}
