package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/beevik/etree"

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
	// Problems has an error for each unusable part. The other parts are published.
	Problems []error

	root     fs.FS
	resolver hls.Resolver
	// header and entries are the lines of a multivariant playlist, and document is an MPD. They have no steering, and a
	// relative URI for each file of the media root.
	header   []string
	entries  []playlistEntry
	document *etree.Document
	// periods has the renditions of each period of an MPD, or one element with all of a playlist.
	periods [][]Rendition
	// bypassErr says why a player needs the gate to stay on its PoP, or is nil.
	bypassErr error
	// hasSegments means that some video rendition has segments below the media root.
	hasSegments bool
	// targetDuration is the longest EXT-X-TARGETDURATION.
	targetDuration time.Duration
	// keys are the patterns of the keys that the PoP serves.
	keys []string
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
	// format is equal for the redundant variants of one encoding, and backupNumber counts them from 0.
	format       string
	backupNumber int
	// element is the Representation of an MPD.
	element *etree.Element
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

// Read reads the manifest at path below root, and the media playlists that it names. It fails if no video is usable.
func Read(root fs.FS, path string) (*Stream, error) {
	s, err := readUsableParts(root, path)
	if err == nil && !s.hasSegments {
		return nil, errors.Join(append(s.Problems,
			fmt.Errorf("%s has no video rendition below the media root; expected a multivariant playlist or an MPD whose URLs have the paths of that root", s.Path))...)
	}
	return s, err
}

// readUsableParts is Read for a live stream, whose window may have only advertisements.
func readUsableParts(root fs.FS, path string) (*Stream, error) {
	s := &Stream{Path: "/" + strings.TrimPrefix(path, "/"), root: root}
	text, err := s.readText(s.Path)
	if err != nil {
		return nil, err
	}
	if strings.Contains(text, gate.TokenPlaceholder) || strings.Contains(text, "/s/{$token}/") {
		return nil, fmt.Errorf("%s is already steered; expected the packager's own manifest", s.Path)
	}
	s.IsHLS = hls.IsPlaylist(text)
	readRenditions := s.readMPD
	if s.IsHLS {
		readRenditions = s.readMultivariantPlaylist
	}
	renditions, err := readRenditions(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Path, err)
	}
	s.groupRenditions(renditions)
	return s, nil
}

func (s *Stream) addProblem(format string, arguments ...any) {
	s.Problems = append(s.Problems, fmt.Errorf(format, arguments...))
}

// groupRenditions gives the variants of each backup encoder their own ladder, so that the gate mixes no two encoders' segments
// and needs no playlist of the other. Such a ladder borrows the lower renditions that its encoder lacks.
func (s *Stream) groupRenditions(renditions []Rendition) {
	slices.SortStableFunc(renditions, func(a, b Rendition) int {
		return cmp.Or(a.backupNumber-b.backupNumber, cmp.Compare(a.BandwidthKbps, b.BandwidthKbps))
	})
	findLadder := func(key string, backupNumber int) int {
		return slices.IndexFunc(s.Ladders, func(ladder []Rendition) bool {
			return ladder[0].ladderKey == key && ladder[len(ladder)-1].backupNumber == backupNumber
		})
	}
	for _, rendition := range renditions {
		switch index := findLadder(rendition.ladderKey, rendition.backupNumber); {
		case rendition.Codec == "":
			s.Others = append(s.Others, rendition)
		case index >= 0:
			s.Ladders[index] = append(s.Ladders[index], rendition)
		case rendition.backupNumber == 0:
			s.Ladders = append(s.Ladders, []Rendition{rendition})
		default:
			primary := s.Ladders[findLadder(rendition.ladderKey, 0)]
			s.Ladders = append(s.Ladders, append(slices.Clone(primary[:slices.IndexFunc(primary, rendition.isRedundantWith)]), rendition))
		}
	}
}

// isRedundantWith reports whether r and other are one encoding. Two encoders may declare slightly different bandwidths.
func (r Rendition) isRedundantWith(other Rendition) bool {
	difference := r.BandwidthKbps - other.BandwidthKbps
	return r.Codec != "" && r.ladderKey == other.ladderKey && r.format == other.format && 50*max(difference, -difference) <= r.BandwidthKbps
}

// learnOrigin adds the origin of uri to s.resolver, if uri is an absolute URL whose path exists below the media root. The origin
// ends with the directory that this path shares with the manifest, since the same host may serve advertisements from another.
func (s *Stream) learnOrigin(uri string) {
	if _, isKnown := s.resolver.FindRootURI(uri); isKnown || hls.IsRelative(uri) {
		return
	}
	target, err := url.Parse(uri)
	if err != nil || target.Host == "" {
		return
	}
	if _, err := fs.Stat(s.root, path.Join(".", target.Path)); err == nil {
		scheme, rest, _ := strings.Cut(uri, "//")
		authority, _, _ := strings.Cut(rest, "/")
		directory := url.URL{Path: cmp.Or(target.Path[:hls.MeasureCommonDirectory(target.Path, s.Path)], "/")}
		s.resolver.Origins = append(s.resolver.Origins, scheme+"//"+authority+directory.EscapedPath())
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
