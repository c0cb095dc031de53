package hls

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxPublicationLag is the number of segments by which two playlists with equal numbering may differ without an overlap.
const maxPublicationLag = 2

// dateLayouts are the forms of EXT-X-PROGRAM-DATE-TIME. ffmpeg writes the second.
var dateLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700"}

// listStartTimes returns the Unix time in seconds of each segment from the first that has a date, and then of the end.
func (p *MediaPlaylist) listStartTimes() (firstSequence int64, times []float64) {
	next := math.NaN()
	for _, segment := range p.Segments {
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
			times = append(times, next)
			next += seconds
		}
	}
	return p.GetEndSequence() - int64(len(times)), append(times, next)
}

// findOffset returns what must be added to the media sequence number of a segment of p to get that of the same instant in other.
func (p *MediaPlaylist) findOffset(other *MediaPlaylist) (offset int64, found bool) {
	firstSequence, times := p.listStartTimes()
	otherFirstSequence, otherTimes := other.listStartTimes()
	for index := range len(times) - 1 {
		// The segment of other that contains the middle of this one.
		next, _ := slices.BinarySearch(otherTimes, (times[index]+times[index+1])/2)
		if next > 0 && next < len(otherTimes) {
			return otherFirstSequence + int64(next-1) - firstSequence - int64(index), true
		}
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
