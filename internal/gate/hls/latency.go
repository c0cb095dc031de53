package hls

import (
	"cmp"
	"fmt"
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
// segmentSeconds is the nominal duration of a segment, or 0 for the target duration.
func AddHoldBack(body string, seconds, segmentSeconds float64) string {
	if seconds <= 0 || strings.Contains(body, serverControlTag) {
		return body
	}
	targetSeconds := FindTargetSeconds(body)
	marginSeconds := windowMarginTargetCount * targetSeconds
	if windowSeconds := SumDurations(body, seconds+2*marginSeconds); windowSeconds > 0 {
		// The value must not change between reloads, so the margin absorbs segments of varying duration.
		nominalSeconds := float64(strings.Count(body, "#EXTINF:")) * cmp.Or(segmentSeconds, targetSeconds)
		if math.Abs(nominalSeconds-windowSeconds) < marginSeconds {
			windowSeconds = nominalSeconds
		}
		// The rounding gives video and audio the same value.
		seconds = min(seconds, math.Round(windowSeconds)-marginSeconds)
	}
	line := fmt.Sprintf("%sHOLD-BACK=%g\n", serverControlTag, max(seconds, 3*targetSeconds))
	return strings.Replace(body, TargetDurationTag, line+TargetDurationTag, 1)
}
