package manifest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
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
	for _, rendition := range slices.Concat(s.Ladders...) {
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
