package hls

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	dateRangeTag = "#EXT-X-DATERANGE"
	dateTag      = "#EXT-X-PROGRAM-DATE-TIME:"
)

// headerTags describe the whole playlist.
var headerTags = []string{
	"#EXTM3U", "#EXT-X-VERSION", "#EXT-X-TARGETDURATION", "#EXT-X-PLAYLIST-TYPE", "#EXT-X-INDEPENDENT-SEGMENTS", "#EXT-X-START",
	"#EXT-X-DEFINE", "#EXT-X-SERVER-CONTROL", "#EXT-X-PART-INF", "#EXT-X-I-FRAMES-ONLY", "#EXT-X-ALLOW-CACHE",
}

// MediaPlaylist is a playlist of segments. Its methods modify no element of a slice, so shallow copies can be used concurrently.
type MediaPlaylist struct {
	// Path is the absolute path against which the playlist's URIs resolve.
	Path   string
	Header []string
	// FirstSequence is the media sequence number of Segments[0].
	FirstSequence int64
	// Segments ends with an incomplete segment if a low-latency playlist lists parts of one.
	Segments []Segment

	discontinuitySequence string
	footer                []string
	// sequenceOffset has been added to the packager's media sequence numbers.
	sequenceOffset int64
	dates          *dateIndex
	// kinds are those of all segments' tags.
	kinds tagKinds
}

// Segment is a media segment with all that it inherits from earlier lines, so it is valid in any playlist.
type Segment struct {
	// URI is empty for an incomplete segment.
	URI string
	// text has the segment's own tags and then URI, each with a line feed. A byte range always has its offset.
	text string
	*segmentState
	// directoryLength is the result of measureDirectory for URI.
	directoryLength int32
	// kinds are those of its tags. hasURITag means that one of them may have the attribute URI.
	kinds     tagKinds
	hasURITag bool
}

// segmentState is what a run of segments inherits. It does not change once a segment has it.
type segmentState struct {
	// playlistPath is the path against which the segments' URIs resolve.
	playlistPath string
	// mapTag is the EXT-X-MAP line that applies, or empty.
	mapTag uriTag
	// keys are the EXT-X-KEY lines that apply to the segments, and mapKeys those that apply to mapTag.
	keys, mapKeys []keyTag
}

type keyTag struct {
	uriTag
	format string
	hasIV  bool
}

// tagKinds is a set of the kinds of a segment's tags.
type tagKinds uint8

const (
	kindOtherTag tagKinds = 1 << iota
	kindDate
	kindDateRange
	kindGap
)

func classifyTag(line string) tagKinds {
	switch {
	case strings.HasPrefix(line, dateTag):
		return kindDate
	case strings.HasPrefix(line, dateRangeTag+":"):
		return kindDateRange
	case line == "#EXT-X-GAP":
		return kindGap
	default:
		return kindOtherTag
	}
}

// ParseMediaPlaylist reads text, the playlist at playlistPath.
func ParseMediaPlaylist(playlistPath, text string) (*MediaPlaylist, error) {
	if !IsPlaylist(text) {
		return nil, fmt.Errorf("%s does not start with #EXTM3U", playlistPath)
	}
	playlist := &MediaPlaylist{Path: playlistPath, Segments: make([]Segment, 0, strings.Count(text, "#EXTINF")+1)}
	next := Segment{segmentState: &segmentState{playlistPath: playlistPath}}
	// texts has the text of all segments, and that of next from textStart on.
	var texts strings.Builder
	texts.Grow(len(text))
	addLine := func(line string) {
		texts.WriteString(line)
		texts.WriteByte('\n')
	}
	var textStart int
	var rangeEnd int64
	hasParts := false
	for line := range visitLines(text) {
		var err error
		switch name, value, _ := strings.Cut(line, ":"); {
		case line[0] != '#':
			addLine(line)
			next.text, textStart = texts.String()[textStart:], texts.Len()
			next.URI, next.directoryLength = next.text[len(next.text)-len(line)-1:][:len(line)], int32(measureDirectory(line))
			playlist.Segments = append(playlist.Segments, next)
			next, hasParts = Segment{segmentState: next.segmentState}, false
		case slices.Contains(headerTags, name):
			playlist.Header = append(playlist.Header, line)
		case name == "#EXT-X-MEDIA-SEQUENCE":
			playlist.FirstSequence, err = strconv.ParseInt(value, 10, 64)
		case name == "#EXT-X-DISCONTINUITY-SEQUENCE":
			playlist.discontinuitySequence = line
		case name == "#EXT-X-ENDLIST" || name == "#EXT-X-RENDITION-REPORT":
			playlist.footer = append(playlist.footer, line)
		case name == "#EXT-X-MAP":
			next.segmentState = &segmentState{playlistPath: playlistPath, mapTag: newURITag(line, ParseTag(line)), keys: next.keys, mapKeys: next.keys}
		case name == "#EXT-X-KEY":
			next.segmentState = &segmentState{playlistPath: playlistPath, mapTag: next.mapTag, keys: applyKey(next.keys, line), mapKeys: next.mapKeys}
		default:
			if name == "#EXT-X-BYTERANGE" {
				line, rangeEnd, err = completeByteRange(value, rangeEnd)
			}
			hasParts = hasParts || name == "#EXT-X-PART" || name == "#EXT-X-PRELOAD-HINT"
			next.kinds, next.hasURITag = next.kinds|classifyTag(line), next.hasURITag || strings.Contains(value, "URI=")
			playlist.kinds |= next.kinds
			addLine(line)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", playlistPath, err)
		}
	}
	if next.text = texts.String()[textStart:]; hasParts {
		playlist.Segments = append(playlist.Segments, next)
	} else {
		playlist.footer = append(slices.Collect(next.VisitTags()), playlist.footer...)
	}
	playlist.dates = &dateIndex{segments: playlist.Segments}
	return playlist, nil
}

// applyKey returns the keys in force after line, which replaces the key of its KEYFORMAT.
func applyKey(keys []keyTag, line string) []keyTag {
	tag := ParseTag(line)
	if tag.GetValue("METHOD") == "NONE" {
		return nil
	}
	added := keyTag{uriTag: newURITag(line, tag), format: tag.GetValue("KEYFORMAT"), hasIV: tag.GetValue("IV") != ""}
	return append(slices.DeleteFunc(slices.Clone(keys), func(key keyTag) bool { return key.format == added.format }), added)
}

// completeByteRange returns the EXT-X-BYTERANGE line for value, whose offset defaults to previousEnd.
func completeByteRange(value string, previousEnd int64) (line string, end int64, err error) {
	lengthText, offsetText, hasOffset := strings.Cut(value, "@")
	length, err := strconv.ParseInt(lengthText, 10, 64)
	offset := previousEnd
	if hasOffset && err == nil {
		offset, err = strconv.ParseInt(offsetText, 10, 64)
	}
	return fmt.Sprintf("#EXT-X-BYTERANGE:%d@%d", length, offset), offset + length, err
}

// GetEndSequence returns the media sequence number after the last of Segments.
func (p *MediaPlaylist) GetEndSequence() int64 { return p.FirstSequence + int64(len(p.Segments)) }

// FindUnencryptedSegment returns the media sequence number of the segment at segmentPath, or -1 if it is missing, is a gap or has a key.
func (p *MediaPlaylist) FindUnencryptedSegment(segmentPath string) int64 {
	for index, segment := range slices.Backward(p.Segments) {
		if ResolvePath(p.Path, segment.URI) == segmentPath && len(segment.keys) == 0 && !segment.IsGap() {
			return p.FirstSequence + int64(index)
		}
	}
	return -1
}

// HasEnded reports whether the playlist has EXT-X-ENDLIST.
func (p *MediaPlaylist) HasEnded() bool { return slices.Contains(p.footer, "#EXT-X-ENDLIST") }

// Truncate keeps the first segmentCount segments, and leaves the playlist open. The date ranges stay, since they may
// announce an interstitial.
func (p *MediaPlaylist) Truncate(segmentCount int) {
	p.footer = listDateRanges(p.Segments[segmentCount:], p.footer)
	p.Segments = p.Segments[:segmentCount]
}

// getTagText returns s.text without the line of the URI.
func (s *Segment) getTagText() string {
	if s.URI == "" {
		return s.text
	}
	return s.text[:len(s.text)-len(s.URI)-1]
}

// VisitTags yields the segment's own tags.
func (s *Segment) VisitTags() iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(s.getTagText()) {
			if !yield(line[:len(line)-1]) {
				return
			}
		}
	}
}

// GetDuration returns that of the segment's EXTINF.
func (s *Segment) GetDuration() time.Duration {
	return time.Duration(SumDurations(s.text, math.Inf(1)) * float64(time.Second))
}

// GetMap returns the EXT-X-MAP line that applies to s, or "".
func (s *Segment) GetMap() string { return s.mapTag.line }

// ListKeys returns the EXT-X-KEY lines that apply to s.
func (s *Segment) ListKeys() (lines []string) {
	for _, key := range s.keys {
		lines = append(lines, key.line)
	}
	return lines
}

// IsGap reports whether the packager has marked s as missing, so that no player requests it.
func (s *Segment) IsGap() bool { return s.kinds&kindGap != 0 }

// GetRangeLength returns the length of the EXT-X-BYTERANGE of s, or 0 if s is a whole file.
func (s *Segment) GetRangeLength() (length int64) {
	for line := range s.VisitTags() {
		if value, found := strings.CutPrefix(line, "#EXT-X-BYTERANGE:"); found {
			lengthText, _, _ := strings.Cut(value, "@")
			length, _ = strconv.ParseInt(lengthText, 10, 64)
		}
	}
	return length
}

// listDateRanges returns the EXT-X-DATERANGE lines of segments and of otherLines.
func listDateRanges(segments []Segment, otherLines []string) (lines []string) {
	for _, segment := range segments {
		lines = slices.AppendSeq(lines, segment.VisitTags())
	}
	return slices.DeleteFunc(append(lines, otherLines...), func(line string) bool { return classifyTag(line) != kindDateRange })
}
