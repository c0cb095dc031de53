package hls

import (
	"fmt"
	"iter"
	"math"
	"strings"
)

const (
	serverControlTag = "#EXT-X-SERVER-CONTROL:"
	// windowMarginTargetCount is the least distance of the requested latency from the start of the live window, in target
	// durations. It covers the age of a player's playlist and the segment that leaves the window next.
	windowMarginTargetCount = 2
)

// AddHoldBack asks the player of a media playlist for a latency of seconds, unless that is 0 or the playlist has its own.
// RFC 8216bis requires at least three target durations. Shaka Player stalls for good if the latency leaves the live window.
func AddHoldBack(body string, seconds float64) string {
	return addHoldBack(body, strings.Lines(body), seconds > 0 && strings.Contains(body, "#EXT-X-ENDLIST"), seconds)
}

// AddHoldBack is the function of that name for the text of s.
func (s *Spliced) AddHoldBack(seconds float64) {
	s.playlist.Header = []string{addHoldBack(strings.Join(s.playlist.Header, "\n"), s.visitTags(), s.playlist.HasEnded(), seconds)}
}

// addHoldBack edits body, which has at least the header of a playlist. lines has at least the EXTINF lines of that.
func addHoldBack(body string, lines iter.Seq[string], hasEnded bool, seconds float64) string {
	if seconds <= 0 || strings.Contains(body, serverControlTag) {
		return body
	}
	targetSeconds := FindTargetSeconds(body)
	marginSeconds := windowMarginTargetCount * targetSeconds
	if windowSeconds := sumLineDurations(lines, seconds+marginSeconds); windowSeconds > 0 && !hasEnded {
		// The rounding gives video and audio the same value.
		seconds = min(seconds, math.Round(windowSeconds)-marginSeconds)
	}
	line := fmt.Sprintf("%sHOLD-BACK=%g\n", serverControlTag, max(seconds, 3*targetSeconds))
	return strings.Replace(body, TargetDurationTag, line+TargetDurationTag, 1)
}
