package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path"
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
	// exceedsRung reports whether the manifest's rung does not pay for a video rendition. It is nil for a whole manifest.
	exceedsRung func(Rendition) bool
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

// BuildManifest returns the steered manifest, or the plain one if steering has no pathways.
func (s *Stream) BuildManifest(steering Steering) []byte {
	if s.IsHLS {
		return s.formatPlaylist(steering)
	}
	return s.formatMPD(steering)
}

// KbpsPlaceholder in the path of a steered manifest stands for the session API's manifest_kbps.
const KbpsPlaceholder = "@KBPS@"

// getPlainPath returns the path of the manifest for players without content steering, which would request every pathway.
func getPlainPath(steeredPath string) string {
	directory, name := path.Split(steeredPath)
	return directory + "plain-" + name
}

// BuildManifests returns the steered manifests and their plain forms by path. If steering.Path has KbpsPlaceholder, each rung of
// channel gets its own, which list only the renditions that this rung pays for.
func (s *Stream) BuildManifests(steering Steering, channel *topology.Channel) map[string][]byte {
	manifests := map[string][]byte{}
	addManifests := func(steering Steering) {
		manifests[steering.Path] = s.BuildManifest(steering)
		steering.Path, steering.Pathways = getPlainPath(steering.Path), nil
		manifests[steering.Path] = s.BuildManifest(steering)
	}
	if !strings.Contains(steering.Path, KbpsPlaceholder) {
		addManifests(steering)
		return manifests
	}
	kbpsByName := map[string]int64{}
	for _, ladder := range slices.Backward(s.Ladders) {
		for _, track := range s.assignCeilings(ladder, channel) {
			kbpsByName[getTrackName(track)] = steering.findPublished(track).Kbps
		}
	}
	for rung, kbps := range channel.Ladder {
		limited := steering
		limited.Path = strings.ReplaceAll(steering.Path, KbpsPlaceholder, fmt.Sprint(channel.ComputeLimit(rung)))
		limited.exceedsRung = func(rendition Rendition) bool { return kbpsByName[getTrackName(rendition.Track)] > int64(kbps) }
		addManifests(limited)
	}
	return manifests
}

// listOmitted returns those of a period's renditions that the manifest does not list. It lists the fallback at any rung.
func (s Steering) listOmitted(period []Rendition) (omitted []Rendition) {
	fallback := findFallback(period)
	for _, rendition := range period {
		if rendition.Codec != "" && s.exceedsRung != nil && s.exceedsRung(rendition) && rendition.Track != fallback.Track {
			omitted = append(omitted, rendition)
		}
	}
	return omitted
}

// findFallback returns the lowest video rendition of the codec that most devices decode, or the zero value.
func findFallback(period []Rendition) (fallback Rendition) {
	for _, rendition := range period {
		order := cmp.Or(topology.RankCodec(rendition.Codec)-topology.RankCodec(fallback.Codec), cmp.Compare(rendition.BandwidthKbps, fallback.BandwidthKbps))
		if rendition.Codec != "" && (fallback.Codec == "" || order < 0) {
			fallback = rendition
		}
	}
	return fallback
}

// getTrackName returns the path that identifies track in its stream.
func getTrackName(track gate.Track) string { return cmp.Or(track.Playlist, track.Segments) }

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
		return int64(8*len(s.formatMPD(steering))) / max(1000, s.SegmentDuration.Milliseconds())
	}
	for _, rendition := range slices.Concat(s.Ladders...) {
		kbps = max(kbps, rendition.playlistKbps)
	}
	return kbps
}

// findPublished returns track as it was first published, or else track.
func (s Steering) findPublished(track gate.Track) gate.Track {
	for _, first := range s.published {
		if getTrackName(first) == getTrackName(track) {
			return first
		}
	}
	return track
}

// BuildMapEntry returns the stream's entry in the gate's stream map. It fails if the lowest rung pays for no period, or if
// steering asks for substitution and no ladder permits it.
func (s *Stream) BuildMapEntry(steering Steering, channel *topology.Channel) (gate.Stream, error) {
	entry := s.buildUncheckedEntry(steering, channel)
	if problems, hasPaidPeriod := s.checkFloors(channel); !hasPaidPeriod {
		return entry, errors.Join(problems...)
	}
	isSubstitutable := func(ladder []Rendition) bool {
		_, err := s.checkLadder(ladder)
		return err == nil
	}
	if steering.Substitute && !slices.ContainsFunc(s.Ladders, isSubstitutable) {
		_, err := s.CheckSegments()
		return entry, errors.Join(fmt.Errorf("%s: the gate cannot substitute renditions", s.Path), err)
	}
	return entry, nil
}

func (s *Stream) buildUncheckedEntry(steering Steering, channel *topology.Channel) gate.Stream {
	pattern := strings.ReplaceAll(steering.Path, KbpsPlaceholder, gate.Wildcard)
	entry := gate.Stream{Channel: channel.Name, Manifest: pattern, PlainManifest: getPlainPath(pattern), PassiveManifest: s.Path, Substitute: steering.Substitute}
	if s.IsHLS {
		entry.Resolver = s.resolver
		entry.HoldBackSeconds = s.SelectLatency(steering).Seconds()
	}
	if entry.HoldBackSeconds != 0 {
		entry.SegmentSeconds = channel.Player.SegmentDuration.Seconds()
	}
	for _, ladder := range s.Ladders {
		entry.Ladders = append(entry.Ladders, s.assignCeilings(ladder, channel))
	}
	for _, rendition := range s.Others {
		entry.Others = append(entry.Others, rendition.buildTrack(channel.Player.SegmentDuration))
	}
	entry.Keys = s.keys
	entry.ManifestKbps = max(minManifestKbps, manifestRateFactor*s.computeMainReloadKbps(steering))
	return entry
}

// checkFloors returns an error for each period whose fallback the lowest rung of channel does not pay for.
func (s *Stream) checkFloors(channel *topology.Channel) (problems []error, hasPaidPeriod bool) {
	for _, period := range s.periods {
		fallback := findFallback(period)
		if floorKbps := int64(channel.Renditions[0].BandwidthKbps); fallback.BandwidthKbps > floorKbps {
			problems = append(problems, fmt.Errorf("%s: the lowest %s rendition needs %d kbit/s with its audio, but the lowest rung of channel %q pays for %d, "+
				"so players would stall there; correct ladder_kbps, encoding.audio_kbps or encoding.peak_ratio in the deployment file",
				s.Path, fallback.Codec, fallback.BandwidthKbps, channel.Name, floorKbps))
		} else if fallback.Codec != "" {
			hasPaidPeriod = true
		}
	}
	return problems, hasPaidPeriod
}

// assignCeilings gives each rendition the lowest rung of channel that pays for its bandwidth. One that no rung pays for
// gets a bitrate above the ladder, which no ceiling permits.
func (s *Stream) assignCeilings(ladder []Rendition, channel *topology.Channel) (tracks []gate.Track) {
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
		track.MeanSegmentBytes = s.computeMeanBytes(rendition, track.Kbps, channel)
		tracks = append(tracks, track)
	}
	return tracks
}

// computeMeanBytes returns Track.MeanSegmentBytes of a rendition whose rung has the mean bitrate kbps. Its segments may also hold the audio.
func (s *Stream) computeMeanBytes(rendition Rendition, kbps int64, channel *topology.Channel) int64 {
	audioKbps := int64(s.findAudioKbps(rendition))
	if audioKbps == 0 {
		kbps += int64(channel.Encoding.AudioKbps)
	}
	return computeBytes(max(kbps, rendition.AverageKbps-audioKbps), max(s.SegmentDuration, channel.Player.SegmentDuration).Seconds())
}
