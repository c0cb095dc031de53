// Package hls reads and writes HLS playlists (RFC 8216) line by line, so that tags it does not know pass through
// unchanged.
package hls

import (
	"iter"
	"slices"
	"strconv"
	"strings"
)

const byteOrderMark = "\ufeff"

// IsPlaylist reports whether text starts as a playlist does.
func IsPlaylist(text string) bool {
	return strings.HasPrefix(strings.TrimLeft(text, byteOrderMark+" \t\r\n"), "#EXTM3U")
}

// IsLive reports whether text is a media playlist that can gain segments.
func IsLive(text string) bool {
	isMedia := strings.Contains(text, TargetDurationTag) || strings.Contains(text, "#EXTINF")
	return isMedia && !strings.Contains(text, "#EXT-X-ENDLIST") && !strings.Contains(text, "#EXT-X-PLAYLIST-TYPE:VOD")
}

// SplitLines returns the lines of a playlist that are not empty, without surrounding white space.
func SplitLines(text string) []string { return slices.Collect(visitLines(text)) }

func visitLines(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
			if trimmed := strings.TrimSpace(line); trimmed != "" && !yield(trimmed) {
				return
			}
		}
	}
}

// Tag is a line with an attribute list.
type Tag struct {
	// Name includes the leading "#".
	Name string
	// attributes each have the form NAME=VALUE, with the quotes of VALUE.
	attributes []string
}

// ParseTag splits line at the commas that are outside quotes.
func ParseTag(line string) Tag {
	name, list, _ := strings.Cut(line, ":")
	tag := Tag{Name: name}
	isQuoted := false
	start := 0
	for index, character := range list + "," {
		if character == '"' {
			isQuoted = !isQuoted
		} else if character == ',' && (!isQuoted || index == len(list)) {
			tag.attributes = append(tag.attributes, strings.TrimSpace(list[start:index]))
			start = index + 1
		}
	}
	return tag
}

func (t Tag) findAttribute(name string) int {
	return slices.IndexFunc(t.attributes, func(attribute string) bool { return strings.HasPrefix(attribute, name+"=") })
}

// GetValue returns the value of the attribute name without quotes, or "".
func (t Tag) GetValue(name string) string {
	if index := t.findAttribute(name); index >= 0 {
		return strings.Trim(t.attributes[index][len(name)+1:], `"`)
	}
	return ""
}

// WithString returns a copy of t in which the attribute name is the quoted string value.
func (t Tag) WithString(name, value string) Tag {
	attribute := name + `="` + value + `"`
	t.attributes = slices.Clone(t.attributes)
	if index := t.findAttribute(name); index >= 0 {
		t.attributes[index] = attribute
	} else {
		t.attributes = append(t.attributes, attribute)
	}
	return t
}

// Without returns a copy of t that lacks the attribute name.
func (t Tag) Without(name string) Tag {
	if index := t.findAttribute(name); index >= 0 {
		t.attributes = slices.Delete(slices.Clone(t.attributes), index, index+1)
	}
	return t
}

func (t Tag) String() string { return t.Name + ":" + strings.Join(t.attributes, ",") }

// TargetDurationTag starts the line with the longest segment duration of a media playlist.
const TargetDurationTag = "#EXT-X-TARGETDURATION:"

// FindTargetSeconds returns the target duration of the media playlist text, or 0.
func FindTargetSeconds(text string) float64 {
	_, rest, _ := strings.Cut(text, TargetDurationTag)
	value, _, _ := strings.Cut(rest, "\n")
	seconds, _ := strconv.ParseFloat(strings.TrimSpace(value), 64)
	return seconds
}

// SumDurations returns the seconds of the segments in the media playlist text. It reads no further once the sum exceeds limitSeconds by 1.
func SumDurations(text string, limitSeconds float64) (seconds float64) {
	for line := range strings.Lines(text) {
		if attributes, found := strings.CutPrefix(line, "#EXTINF:"); found {
			value, _, _ := strings.Cut(attributes, ",")
			duration, _ := strconv.ParseFloat(strings.TrimSpace(value), 64)
			if seconds += duration; seconds > limitSeconds+1 {
				break
			}
		}
	}
	return seconds
}
