// Package manifest reads a packager's multivariant playlist or MPD. It returns the stream's renditions, and writes the
// steered manifest and the gate's stream map from them.
package manifest

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// MaxBytes is the size of the largest playlist or MPD that is read.
const MaxBytes = 16 << 20

// Stream is one manifest and its renditions. All paths start at the media root, with a slash.
type Stream struct {
	Path string
	// Ladders has the video renditions of each codec, lowest bandwidth first.
	Ladders [][]Rendition
	// Others are the audio, text and trick-play renditions.
	Others []Rendition
	// SegmentDuration is the longest duration of a video segment.
	SegmentDuration time.Duration
	IsHLS           bool
	IsLowLatency    bool

	root fs.FS
	text string
	// targetDuration is the longest EXT-X-TARGETDURATION.
	targetDuration time.Duration
	// keys are the patterns of the keys that the PoP serves. keyErr says why they are incomplete.
	keys   []string
	keyErr error
}

// Rendition is one encoding of one track.
type Rendition struct {
	// Codec is the family of a video codec, such as "avc" or "hevc", and otherwise empty.
	Codec string
	// Group is the HLS group or the DASH adaptation set.
	Group string
	// Resolution has the form WIDTHxHEIGHT, or is empty.
	Resolution string
	// BandwidthKbps and MinBandwidthKbps are the declared peak bitrates of a video rendition with its largest and its
	// smallest audio.
	BandwidthKbps, MinBandwidthKbps int64
	// AverageKbps is the AVERAGE-BANDWIDTH with the largest audio, or 0.
	AverageKbps int64
	// OwnKbps is the bitrate of this rendition alone: as declared in an MPD, or measured on one segment of a playlist.
	OwnKbps int64
	// Track has the rendition's paths.
	Track gate.Track

	// ladderKey is equal for the video renditions that can replace each other.
	ladderKey string
	// samplePath is a segment, or a pattern for fs.Glob that matches some.
	samplePath    string
	hasByteRanges bool
	isAudio       bool
	// audioGroups are the HLS audio groups that a video rendition uses, or to which an audio rendition belongs.
	audioGroups []string
	// isIFramesOnly means that the playlist lists key frames, which may be byte ranges of a video rendition's segments.
	isIFramesOnly bool
	// keyID identifies the key of an encrypted rendition.
	keyID string
	// playlistKbps is the bitrate at which a player reloads the media playlist.
	playlistKbps int64
	// segmentPaths are the segments that the media playlist lists.
	segmentPaths []string
	// segmentSeconds has the duration of each listed segment. Track.SegmentBytes is for the longest.
	segmentSeconds []float64
}

// buildTrack returns r.Track with the size of a usual segment: one of the median duration, or of expectedDuration if that
// is longer. The gate charges this for any file that is much smaller, which one long segment would make of all others.
func (r Rendition) buildTrack(expectedDuration time.Duration) gate.Track {
	track := r.Track
	if sorted := slices.Sorted(slices.Values(r.segmentSeconds)); len(sorted) > 0 && sorted[len(sorted)-1] > 0 {
		longest := sorted[len(sorted)-1]
		usual := min(longest, max(sorted[(len(sorted)-1)/2], expectedDuration.Seconds()))
		track.SegmentBytes = int64(math.Round(float64(track.SegmentBytes) * usual / longest))
	}
	return track
}

// Read reads the manifest at path below root, and the media playlists that it names.
func Read(root fs.FS, path string) (*Stream, error) {
	s := &Stream{Path: "/" + strings.TrimPrefix(path, "/"), root: root}
	var err error
	s.text, err = s.readText(s.Path)
	if err != nil {
		return nil, err
	}
	s.IsHLS = hls.IsPlaylist(s.text)
	readRenditions := s.readMPD
	if s.IsHLS {
		readRenditions = s.readMultivariantPlaylist
	}
	renditions, err := readRenditions()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Path, err)
	}
	s.groupRenditions(renditions)
	if len(s.Ladders) == 0 {
		return nil, fmt.Errorf("%s has no video rendition; expected a multivariant playlist or an MPD", s.Path)
	}
	return s, nil
}

func (s *Stream) groupRenditions(renditions []Rendition) {
	slices.SortStableFunc(renditions, func(a, b Rendition) int { return cmp.Compare(a.BandwidthKbps, b.BandwidthKbps) })
	for _, rendition := range renditions {
		index := slices.IndexFunc(s.Ladders, func(ladder []Rendition) bool { return ladder[0].ladderKey == rendition.ladderKey })
		switch {
		case rendition.Codec == "":
			s.Others = append(s.Others, rendition)
		case index < 0:
			s.Ladders = append(s.Ladders, []Rendition{rendition})
		default:
			s.Ladders[index] = append(s.Ladders[index], rendition)
		}
	}
}

// readPrefix returns at most byteCount bytes from the start of the file at path.
func (s *Stream) readPrefix(path string, byteCount int64) ([]byte, error) {
	file, err := s.root.Open(path[1:])
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, byteCount))
}

func (s *Stream) readText(path string) (string, error) {
	content, err := s.readPrefix(path, MaxBytes+1)
	if len(content) > MaxBytes {
		return "", fmt.Errorf("%s is larger than %d bytes", path, MaxBytes)
	}
	return strings.TrimPrefix(string(content), "\ufeff"), err
}

// resolvePath returns the path of uri, which the file at base names.
func resolvePath(base, uri string) (string, error) {
	reference, err := url.Parse(uri)
	if err != nil {
		return "", err
	}
	if reference.IsAbs() || strings.HasPrefix(uri, "/") {
		return "", fmt.Errorf("URI %q is not relative, so it would lose the playback token; configure the packager to write relative URIs", uri)
	}
	return (&url.URL{Path: base}).ResolveReference(reference).Path, nil
}

// videoCodecFamilies is keyed by the first element of an RFC 6381 codec string.
var videoCodecFamilies = map[string]string{
	"avc1": "avc", "avc3": "avc", "hvc1": "hevc", "hev1": "hevc", "dvh1": "dolby-vision", "dvhe": "dolby-vision",
	"av01": "av1", "vp09": "vp9", "vp9": "vp9", "vp8": "vp8", "vvc1": "vvc", "vvi1": "vvc",
}

// unknownCodec is the family of a video rendition that declares no known codec.
const unknownCodec = "unknown"

// findVideoCodec returns the family of the video codec in the comma-separated codecs, or "".
func findVideoCodec(codecs string) string {
	for codec := range strings.SplitSeq(codecs, ",") {
		name, _, _ := strings.Cut(strings.TrimSpace(codec), ".")
		if family := videoCodecFamilies[strings.ToLower(name)]; family != "" {
			return family
		}
	}
	return ""
}

func roundUpToKbps(bitsPerSecond int64) int64 { return (bitsPerSecond + 999) / 1000 }

func computeBytes(kbps int64, seconds float64) int64 { return int64(float64(kbps) * 125 * seconds) }

func (s *Stream) recordSegmentDuration(seconds float64) {
	s.SegmentDuration = max(s.SegmentDuration, time.Duration(seconds*float64(time.Second)))
}
