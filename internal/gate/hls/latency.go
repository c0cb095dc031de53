package hls

import (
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
func AddHoldBack(body string, seconds float64) string {
	if seconds <= 0 || strings.Contains(body, serverControlTag) {
		return body
	}
	targetSeconds := FindTargetSeconds(body)
	marginSeconds := windowMarginTargetCount * targetSeconds
	if windowSeconds := SumDurations(body, seconds+marginSeconds); windowSeconds > 0 && !strings.Contains(body, "#EXT-X-ENDLIST") {
		// The rounding gives video and audio the same value.
		seconds = min(seconds, math.Round(windowSeconds)-marginSeconds)
	}
	line := fmt.Sprintf("%sHOLD-BACK=%g\n", serverControlTag, max(seconds, 3*targetSeconds))
	return strings.Replace(body, TargetDurationTag, line+TargetDurationTag, 1)
}
