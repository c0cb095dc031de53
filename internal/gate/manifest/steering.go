package manifest

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
)

const (
	// minManifestKbps covers short playlists and the headers of all responses.
	minManifestKbps = 32
	// manifestRateFactor covers the playlists of video, audio and text, early reloads, and a window that is still growing.
	manifestRateFactor = 5
)

// Pathway is one way to reach the media root.
type Pathway struct{ Name, BaseURL string }

// buildURL returns the URL on p of uri, which the file at base names.
func (p Pathway) buildURL(base, uri string) string {
	reference, _ := url.Parse(uri)
	return strings.TrimSuffix(p.BaseURL, "/") + "/s/" + gate.TokenPlaceholder + (&url.URL{Path: base}).ResolveReference(reference).String()
}

// Steering is what a steered manifest and its stream map add to the packager's manifest.
type Steering struct {
	// Path is the path of the steered manifest from the media root.
	Path string
	// ServerURL is the URL of a player's first steering request.
	ServerURL string
	Pathways  []Pathway
	// HasUngatedPathway means that no gate charges the manifests on one of Pathways.
	HasUngatedPathway bool
	// Latency is the distance from the live edge that players are asked to keep, or 0 to keep the packager's.
	Latency time.Duration
	// Substitute becomes gate.Stream.Substitute.
	Substitute bool
	// TokenFromQuery makes the player of a playlist take the token and the first PoP from that playlist's URL.
	TokenFromQuery bool
	// omitted has the tracks that the manifest does not list.
	omitted []gate.Track
	// published has the video renditions of the first manifest, which keep their rungs when a packager changes their bandwidths.
	published []gate.Track
}

// SelectLatency returns the latency that the steered stream asks for, or 0 if it keeps the packager's. HLS forbids less
// than three target durations.
func (s *Stream) SelectLatency(steering Steering) time.Duration {
	if s.IsLowLatency || steering.Latency == 0 {
		return 0
	}
	return max(steering.Latency, 3*(s.SegmentDuration+time.Second-1).Truncate(time.Second), 3*s.targetDuration)
}

// BuildManifest returns the steered manifest.
func (s *Stream) BuildManifest(steering Steering) []byte {
	if s.IsHLS {
		return s.steerPlaylist(steering)
	}
	return s.steerMPD(steering)
}

// KbpsPlaceholder in the path of a steered manifest stands for the session API's manifest_kbps.
const KbpsPlaceholder = "@KBPS@"

// BuildManifests returns the steered manifests by path. If steering.Path has KbpsPlaceholder, each rung of channel gets
// one, which lists only the renditions that this rung pays for.
func (s *Stream) BuildManifests(steering Steering, channel *topology.Channel) map[string][]byte {
	if !strings.Contains(steering.Path, KbpsPlaceholder) {
		return map[string][]byte{steering.Path: s.BuildManifest(steering)}
	}
	manifests := map[string][]byte{}
	for rung, kbps := range channel.Ladder {
		limited := steering
		limited.Path = strings.ReplaceAll(steering.Path, KbpsPlaceholder, fmt.Sprint(channel.ComputeLimit(rung)))
		for _, ladder := range s.Ladders {
			// A manifest without the lowest rendition would have no video.
			higher := slices.DeleteFunc(assignCeilings(ladder, channel)[1:], func(track gate.Track) bool { return steering.findPublished(track).Kbps <= int64(kbps) })
			limited.omitted = append(limited.omitted, higher...)
		}
		manifests[limited.Path] = s.BuildManifest(limited)
	}
	return manifests
}

// ComputeReloadKbps returns the bitrate at which a player reloads the MPD, or the playlists of one video, one audio and one
// other track, at their present size.
func (s *Stream) ComputeReloadKbps(steering Steering) int64 {
	var audioKbps, otherKbps int64
	for _, rendition := range s.Others {
		if rendition.isAudio {
			audioKbps = max(audioKbps, rendition.playlistKbps)
		} else {
			otherKbps = max(otherKbps, rendition.playlistKbps)
		}
	}
	return s.computeMainReloadKbps(steering) + audioKbps + otherKbps
}

// computeMainReloadKbps is ComputeReloadKbps for the MPD or the video's playlist alone.
func (s *Stream) computeMainReloadKbps(steering Steering) (kbps int64) {
	if !s.IsHLS {
		return int64(8*len(s.steerMPD(steering))) / max(1000, s.SegmentDuration.Milliseconds())
	}
	for _, ladder := range s.Ladders {
		kbps = max(kbps, ladder[0].playlistKbps)
	}
	return kbps
}

// findPublished returns track as it was first published, or else track.
func (s Steering) findPublished(track gate.Track) gate.Track {
	for _, first := range s.published {
		if first.Segments == track.Segments {
			return first
		}
	}
	return track
}

// BuildMapEntry returns the stream's entry in the gate's stream map.
func (s *Stream) BuildMapEntry(steering Steering, channel *topology.Channel) (gate.Stream, error) {
	entry := s.buildUncheckedEntry(steering, channel)
	if err := s.checkFloors(channel); err != nil {
		return entry, err
	}
	if err := checkDistinct(slices.Concat(slices.Concat(entry.Ladders...), entry.Others)); err != nil {
		return entry, fmt.Errorf("%s: %w", s.Path, err)
	}
	if steering.Substitute {
		if _, err := s.CheckSegments(); err != nil {
			return entry, errors.Join(fmt.Errorf("%s: the gate cannot substitute renditions", s.Path), err)
		}
	}
	return entry, nil
}

func (s *Stream) buildUncheckedEntry(steering Steering, channel *topology.Channel) gate.Stream {
	entry := gate.Stream{Channel: channel.Name, Manifest: strings.ReplaceAll(steering.Path, KbpsPlaceholder, "*"), PassiveManifest: s.Path, Substitute: steering.Substitute}
	if s.IsHLS {
		entry.HoldBackSeconds = s.SelectLatency(steering).Seconds()
	}
	for _, ladder := range s.Ladders {
		entry.Ladders = append(entry.Ladders, assignCeilings(ladder, channel))
	}
	for _, rendition := range s.Others {
		entry.Others = append(entry.Others, rendition.buildTrack(channel.Player.SegmentDuration))
	}
	entry.Keys = s.keys
	entry.ManifestKbps = max(minManifestKbps, manifestRateFactor*s.computeMainReloadKbps(steering))
	return entry
}

// checkFloors returns an error unless the lowest rung of channel pays for the lowest rendition of each ladder.
func (s *Stream) checkFloors(channel *topology.Channel) error {
	for _, ladder := range s.Ladders {
		if floorKbps := int64(channel.Renditions[0].BandwidthKbps); ladder[0].BandwidthKbps > floorKbps {
			return fmt.Errorf("%s: the lowest %s rendition needs %d kbit/s with its audio, but the lowest rung of channel %q pays for %d, "+
				"so players would stall there; correct ladder_kbps, encoding.audio_kbps or encoding.peak_ratio in the deployment file",
				s.Path, ladder[0].Codec, ladder[0].BandwidthKbps, channel.Name, floorKbps)
		}
	}
	return nil
}

// assignCeilings gives each rendition the lowest rung of channel that pays for its bandwidth. One that no rung pays for
// gets a bitrate above the ladder, which no ceiling permits.
func assignCeilings(ladder []Rendition, channel *topology.Channel) (tracks []gate.Track) {
	for index, rendition := range ladder {
		track := rendition.buildTrack(channel.Player.SegmentDuration)
		track.BandwidthKbps = rendition.BandwidthKbps
		track.Kbps = rendition.BandwidthKbps
		rung := slices.IndexFunc(channel.Renditions, func(r topology.Rendition) bool { return int64(r.BandwidthKbps) >= rendition.BandwidthKbps })
		if rung >= 0 && len(channel.Declared) == 0 && len(ladder) == len(channel.Ladder) {
			// An MPD may declare average bitrates, which fit under the peak of the rung below their own.
			rung = max(rung, index)
		}
		if rung >= 0 {
			track.Kbps = int64(channel.Ladder[rung])
		}
		tracks = append(tracks, track)
	}
	return tracks
}

func checkDistinct(tracks []gate.Track) error {
	isUsed := map[string]bool{}
	for _, track := range tracks {
		if track.Segments != "" && isUsed[track.Segments] {
			return fmt.Errorf("several renditions have segments of the form %q, so the gate cannot tell them apart", track.Segments)
		}
		isUsed[track.Segments] = true
	}
	return nil
}
