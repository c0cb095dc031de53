//go:build extended

package promises

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
)

// The field workloads play variable-bitrate video with a separate audio track.
const (
	audioKbps     = 128
	peakRatio     = 1.5
	overheadRatio = 0.04
	// sceneSegmentCount is the period of the segment sizes. All viewers reach the largest segments together.
	sceneSegmentCount = 23
	segmentPathFormat = "/live/track%d/%d.m4s"
)

// segment is a video segment, or an audio segment if rung is noRung.
type segment struct {
	rung   int
	number int64
}

func (s segment) computeBits() int64 {
	if s.rung == noRung {
		return audioKbps * segmentMs
	}
	ratio := 1 + (peakRatio-1)*math.Sin(2*math.Pi*float64(s.number)/sceneSegmentCount)
	return int64(ratio*float64(ladderKbps[s.rung])*segmentMs) / 8 * 8
}

func (s segment) formatPath() string { return fmt.Sprintf(segmentPathFormat, s.rung-noRung, s.number) }

func parseSegmentPath(path string) (s segment, err error) {
	_, err = fmt.Sscanf(path, segmentPathFormat, &s.rung, &s.number)
	s.rung += noRung
	return s, err
}

// computeBandwidthKbps returns the BANDWIDTH of rung in the manifest.
func computeBandwidthKbps(rung int) int {
	return int(math.Ceil(float64(ladderKbps[rung])*peakRatio)) + audioKbps
}

// findVariant returns the highest rung whose BANDWIDTH is within kbps, or else the lowest.
func findVariant(kbps int) (rung int) {
	for rung+1 < len(ladderKbps) && computeBandwidthKbps(rung+1) <= kbps {
		rung++
	}
	return rung
}

// serveMediaRoot answers the gates, which ask for the size of each segment, and for the bytes of an arrival's first one.
func (w *world) serveMediaRoot(writer http.ResponseWriter, request *http.Request) {
	sleepFor(request.Context(), w.mediaStallEndMs.Load()-w.getTimeMs())
	requested, err := parseSegmentPath(request.URL.Path)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Length", strconv.FormatInt(requested.computeBits()/8, 10))
	if request.Method == http.MethodGet {
		_, _ = writer.Write(make([]byte, requested.computeBits()/8))
	}
}

func buildStreamMap(channel string) map[string]any {
	formatPattern := func(rung int) string { return fmt.Sprintf("/live/track%d/*.m4s", rung-noRung) }
	var ladder []any
	for rung, kbps := range ladderKbps {
		bandwidthKbps := computeBandwidthKbps(rung)
		ladder = append(ladder, map[string]any{
			"kbps": kbps, "bandwidth_kbps": bandwidthKbps, "segments": formatPattern(rung), "segment_bytes": bandwidthKbps * segmentMs / 8,
		})
	}
	audio := map[string]any{"segments": formatPattern(noRung), "segment_bytes": audioKbps * segmentMs / 8}
	stream := map[string]any{
		"channel": channel, "manifest": "/live/master.m3u8", "manifest_kbps": 16, "substitute": true,
		"ladders": []any{ladder}, "others": []any{audio},
	}
	return map[string]any{"version": 1, "streams": []any{stream}}
}
