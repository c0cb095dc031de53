package manifest

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate/hls"
)

// DescribeChannel returns the deployment's entry for the stream. Its player profile follows from the segment duration.
func (s *Stream) DescribeChannel(name string) config.Channel {
	segmentDuration := s.SegmentDuration.Round(time.Millisecond)
	channel := config.Channel{
		Name:     name,
		Encoding: config.Encoding{PeakRatio: 1},
		Player:   config.Player{SegmentDuration: segmentDuration, MaxBuffer: 4 * segmentDuration, RequestTimeout: 2 * segmentDuration},
	}
	if s.IsLowLatency {
		channel.Player.MaxBuffer = 2 * segmentDuration
	}
	encoding := &channel.Encoding
	for _, rendition := range s.listEncodings() {
		audioKbps := s.findAudioKbps(rendition)
		encoding.AudioKbps = max(encoding.AudioKbps, audioKbps)
		meanKbps := int(cmp.Or(rendition.AverageKbps, rendition.BandwidthKbps)) - audioKbps
		meanKbps = min(max(meanKbps, 1), int(rendition.MinBandwidthKbps))
		peakRatio := float64(int(rendition.BandwidthKbps)-audioKbps) / float64(meanKbps)
		encoding.PeakRatio = max(encoding.PeakRatio, math.Ceil(100*peakRatio)/100)
		channel.Renditions = append(channel.Renditions, config.Rendition{
			Codec: s.nameLadder(rendition), Kbps: meanKbps,
			BandwidthKbps: slices.Compact([]int{int(rendition.MinBandwidthKbps), int(rendition.BandwidthKbps)}),
		})
	}
	if kbps := s.ComputeReloadKbps(Steering{}); kbps > minManifestKbps {
		// The margin pays for the pathways that steering adds to an MPD.
		encoding.ReloadKbps = int(kbps + minManifestKbps)
	}
	if encoding.PeakRatio == 1 {
		// The manifest states no peaks, so the deployment's peak_ratio applies.
		encoding.PeakRatio = 0
	}
	return channel
}

// listEncodings returns the video renditions that make up the channel's ladder. Of redundant variants, it has the highest
// bandwidth. It has none below the lowest of the main period, since the lowest rung must pay for that.
func (s *Stream) listEncodings() (encodings []Rendition) {
	minKbps := int64(math.MaxInt64)
	for _, rendition := range s.selectMainPeriod() {
		if rendition.Codec != "" {
			minKbps = min(minKbps, rendition.BandwidthKbps)
		}
	}
	for _, rendition := range slices.Concat(s.Ladders...) {
		if index := slices.IndexFunc(encodings, rendition.isRedundantWith); index >= 0 && s.IsHLS {
			encodings[index].BandwidthKbps = max(encodings[index].BandwidthKbps, rendition.BandwidthKbps)
		} else if rendition.BandwidthKbps >= minKbps || len(s.periods) == 1 {
			encodings = append(encodings, rendition)
		}
	}
	return encodings
}

// selectMainPeriod returns a period of the content, as opposed to an advertisement: one whose segments most periods share, and
// among those the nearest to the manifest.
func (s *Stream) selectMainPeriod() []Rendition {
	periodCountByPattern := map[string]int{}
	for _, period := range s.periods {
		if fallback := findFallback(period); fallback.Codec != "" {
			periodCountByPattern[fallback.Track.Segments]++
		}
	}
	return slices.MaxFunc(s.periods, func(a, b []Rendition) int {
		first, second := findFallback(a).Track.Segments, findFallback(b).Track.Segments
		measureDistance := func(pattern string) int {
			return strings.Count(hls.FormatRelativeURI(s.Path, cmp.Or(pattern, "/")), "/")
		}
		return cmp.Or(periodCountByPattern[first]-periodCountByPattern[second], measureDistance(second)-measureDistance(first))
	})
}

// findAudioKbps returns the bitrate of the largest audio that is played with video.
func (s *Stream) findAudioKbps(video Rendition) (kbps int) {
	isUsed := func(group string) bool { return slices.Contains(video.audioGroups, group) }
	for _, audio := range s.Others {
		if audio.isAudio && (!s.IsHLS || slices.ContainsFunc(audio.audioGroups, isUsed)) {
			kbps = max(kbps, int(audio.OwnKbps))
		}
	}
	return kbps
}

// nameLadder returns the codec of rendition, or a longer name if that codec has several ladders.
func (s *Stream) nameLadder(rendition Rendition) string {
	for _, ladder := range s.Ladders {
		if ladder[0].Codec == rendition.Codec && ladder[0].ladderKey != rendition.ladderKey {
			return rendition.ladderKey
		}
	}
	return rendition.Codec
}
