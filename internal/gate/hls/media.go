package hls

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
)

const dateRangeTag = "#EXT-X-DATERANGE"

// headerTags describe the whole playlist.
var headerTags = []string{
	"#EXTM3U", "#EXT-X-VERSION", "#EXT-X-TARGETDURATION", "#EXT-X-PLAYLIST-TYPE", "#EXT-X-INDEPENDENT-SEGMENTS", "#EXT-X-START",
	"#EXT-X-DEFINE", "#EXT-X-SERVER-CONTROL", "#EXT-X-PART-INF", "#EXT-X-I-FRAMES-ONLY", "#EXT-X-ALLOW-CACHE",
}

// MediaPlaylist is a playlist of segments.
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
}

// Segment is a media segment with all that it inherits from earlier lines, so it is valid in any playlist.
type Segment struct {
	// URI is empty for an incomplete segment.
	URI string
	// Tags are the segment's own lines. A byte range always has its offset.
	Tags []string
	// Map is the EXT-X-MAP line that applies, or empty.
	Map string
	// Keys are the EXT-X-KEY lines that apply to the segment, and mapKeys those that apply to Map.
	Keys    []string
	mapKeys []string
	// playlistPath is the path against which the segment's URIs resolve.
	playlistPath string
}

// ParseMediaPlaylist reads text, the playlist at playlistPath.
func ParseMediaPlaylist(playlistPath, text string) (*MediaPlaylist, error) {
	if !IsPlaylist(text) {
		return nil, fmt.Errorf("%s does not start with #EXTM3U", playlistPath)
	}
	playlist := &MediaPlaylist{Path: playlistPath}
	next := Segment{playlistPath: playlistPath}
	var rangeEnd int64
	hasParts := false
	for _, line := range SplitLines(text) {
		var err error
		switch name, value, _ := strings.Cut(line, ":"); {
		case line[0] != '#':
			next.URI = line
			playlist.Segments = append(playlist.Segments, next)
			next.URI = ""
			next.Tags = nil
			hasParts = false
		case slices.Contains(headerTags, name):
			playlist.Header = append(playlist.Header, line)
		case name == "#EXT-X-MEDIA-SEQUENCE":
			playlist.FirstSequence, err = strconv.ParseInt(value, 10, 64)
		case name == "#EXT-X-DISCONTINUITY-SEQUENCE":
			playlist.discontinuitySequence = line
		case name == "#EXT-X-ENDLIST" || name == "#EXT-X-RENDITION-REPORT":
			playlist.footer = append(playlist.footer, line)
		case name == "#EXT-X-MAP":
			next.Map = line
			next.mapKeys = next.Keys
		case name == "#EXT-X-KEY":
			next.Keys = applyKey(next.Keys, line)
		case name == "#EXT-X-BYTERANGE":
			line, rangeEnd, err = completeByteRange(value, rangeEnd)
			next.Tags = append(next.Tags, line)
		default:
			hasParts = hasParts || name == "#EXT-X-PART" || name == "#EXT-X-PRELOAD-HINT"
			next.Tags = append(next.Tags, line)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", playlistPath, err)
		}
	}
	if hasParts {
		playlist.Segments = append(playlist.Segments, next)
	} else {
		playlist.footer = slices.Concat(next.Tags, playlist.footer)
	}
	return playlist, nil
}

// applyKey returns the keys in force after line, which replaces the key of its KEYFORMAT.
func applyKey(keys []string, line string) []string {
	tag := ParseTag(line)
	if tag.GetValue("METHOD") == "NONE" {
		return nil
	}
	isReplaced := func(key string) bool { return ParseTag(key).GetValue("KEYFORMAT") == tag.GetValue("KEYFORMAT") }
	return append(slices.DeleteFunc(slices.Clone(keys), isReplaced), line)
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
		if ResolvePath(p.Path, segment.URI) == segmentPath && len(segment.Keys) == 0 && !segment.IsGap() {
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

// AdvanceWindow removes the segments that other, a playlist of another rendition, has already removed.
func (p *MediaPlaylist) AdvanceWindow(other *MediaPlaylist) {
	if other.FirstSequence > p.FirstSequence {
		removedCount := min(other.FirstSequence, p.GetEndSequence()) - p.FirstSequence
		p.footer = append(listDateRanges(p.Segments[:removedCount], nil), p.footer...)
		p.Segments = p.Segments[removedCount:]
		p.FirstSequence = other.FirstSequence
		p.discontinuitySequence = other.discontinuitySequence
	}
}

// Format returns the playlist's text. Its segments may come from other playlists.
func (p *MediaPlaylist) Format() string {
	lines := append(slices.Clone(p.Header), "#EXT-X-MEDIA-SEQUENCE:"+strconv.FormatInt(p.FirstSequence, 10), p.discontinuitySequence)
	var writtenKeys []string
	writeKeys := func(keys []string) {
		if slices.Equal(keys, writtenKeys) {
			return
		}
		if len(keys) == 0 {
			lines = append(lines, "#EXT-X-KEY:METHOD=NONE")
		}
		lines = append(lines, keys...)
		writtenKeys = keys
	}
	writtenMap := ""
	for _, segment := range p.Segments {
		if mapLine := segment.rebaseTags(p.Path, segment.Map)[0]; mapLine != writtenMap {
			writeKeys(segment.rebaseTags(p.Path, segment.mapKeys...))
			lines = append(lines, mapLine)
			writtenMap = mapLine
		}
		writeKeys(segment.rebaseTags(p.Path, segment.Keys...))
		lines = append(lines, segment.rebaseTags(p.Path, segment.Tags...)...)
		lines = append(lines, RebaseURI(segment.URI, segment.playlistPath, p.Path))
	}
	lines = slices.DeleteFunc(append(lines, p.footer...), func(line string) bool { return line == "" })
	return strings.Join(lines, "\n") + "\n"
}

// rebaseTags returns lines of s as the playlist at playlistPath must write them. A date range is that playlist's own.
func (s *Segment) rebaseTags(playlistPath string, lines ...string) []string {
	if path.Dir(playlistPath) == path.Dir(s.playlistPath) {
		return lines
	}
	lines = slices.Clone(lines)
	for index, line := range lines {
		tag := ParseTag(line)
		if uri := tag.GetValue("URI"); uri != "" {
			lines[index] = tag.WithString("URI", RebaseURI(uri, s.playlistPath, playlistPath)).String()
		}
	}
	return lines
}

// GetPlaylistPath returns the path of the playlist from which s was read.
func (s *Segment) GetPlaylistPath() string { return s.playlistPath }

// IsGap reports whether the packager has marked s as missing, so that no player requests it.
func (s *Segment) IsGap() bool { return slices.Contains(s.Tags, "#EXT-X-GAP") }

// GetRangeLength returns the length of the EXT-X-BYTERANGE of s, or 0 if s is a whole file.
func (s *Segment) GetRangeLength() (length int64) {
	for _, line := range s.Tags {
		if value, found := strings.CutPrefix(line, "#EXT-X-BYTERANGE:"); found {
			lengthText, _, _ := strings.Cut(value, "@")
			length, _ = strconv.ParseInt(lengthText, 10, 64)
		}
	}
	return length
}

func isDateRange(line string) bool { return strings.HasPrefix(line, dateRangeTag+":") }

// listDateRanges returns the EXT-X-DATERANGE lines of segments and of otherLines.
func listDateRanges(segments []Segment, otherLines []string) (lines []string) {
	for _, segment := range segments {
		lines = append(lines, segment.Tags...)
	}
	return slices.DeleteFunc(append(lines, otherLines...), func(line string) bool { return !isDateRange(line) })
}
