package gate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// StreamMapVersion is the version of the stream map's file format.
	StreamMapVersion = 1
	// Wildcard stands for a decimal number in a path pattern.
	Wildcard = "*"
)

// StreamMap lists the streams that a gate serves. "steer manifest" writes it.
type StreamMap struct {
	Version int      `json:"version"`
	Streams []Stream `json:"streams"`
}

// Stream is one multivariant playlist or MPD, and the files that it refers to.
type Stream struct {
	Channel  string `json:"channel"`
	Manifest string `json:"manifest"`
	// PassiveManifest is the packager's own manifest.
	PassiveManifest string `json:"passive_manifest,omitempty"`
	// PlainManifest is Manifest for players without content steering.
	PlainManifest string `json:"plain_manifest,omitempty"`
	hls.Resolver
	// Substitute permits the gate to answer a request for a video segment with the same segment of a lower rendition.
	// That applies a ceiling at the next request, to any player. It is off by default because it needs self-contained
	// segments, and is untested on Apple devices and with DRM; see journal/gate.md.
	Substitute bool `json:"substitute"`
	// IsSelfContained marks an unencrypted HLS stream that would permit Substitute.
	IsSelfContained bool `json:"self_contained,omitempty"`
	// ManifestKbps is the highest rate of manifests that the gate asks an edge to pay for, unless they have grown since.
	ManifestKbps int64 `json:"manifest_kbps"`
	// HoldBackSeconds is the HOLD-BACK that the gate adds to media playlists without EXT-X-SERVER-CONTROL, or 0.
	HoldBackSeconds float64 `json:"hold_back_seconds,omitempty"`
	// SegmentSeconds is the channel's segment_duration if HoldBackSeconds is set, or 0.
	SegmentSeconds float64 `json:"segment_seconds,omitempty"`
	// Ladders has, for each video codec, the renditions that can replace each other, lowest first.
	Ladders [][]Track `json:"ladders"`
	// Others are audio, text and trick-play tracks, which no ceiling limits.
	Others []Track `json:"others,omitempty"`
	// Keys are the paths of encryption keys and session data, and may contain Wildcard.
	Keys []string `json:"keys,omitempty"`
}

// Track is one rendition. Its paths start at the PoP's media root, and may contain Wildcard.
type Track struct {
	// Kbps is the lowest ceiling that permits a video rendition.
	Kbps int64 `json:"kbps,omitempty"`
	// BandwidthKbps is the bitrate of a video rendition with its audio, as players see it.
	BandwidthKbps int64  `json:"bandwidth_kbps,omitempty"`
	Playlist      string `json:"playlist,omitempty"`
	Init          string `json:"init,omitempty"`
	Segments      string `json:"segments,omitempty"`
	Parts         string `json:"parts,omitempty"`
	// SegmentBytes and PartBytes are charged for a response of unknown length, as under chunked transfer.
	SegmentBytes int64 `json:"segment_bytes"`
	PartBytes    int64 `json:"part_bytes,omitempty"`
	// MeanSegmentBytes is the mean size of a video segment of the longest duration. If it is 0, no segment counts as oversized.
	MeanSegmentBytes int64 `json:"mean_segment_bytes,omitempty"`
}

type fileKind uint8

const (
	kindManifest fileKind = iota
	kindPlaylist
	kindSegment
	kindPart
	// kindInit is an initialization segment, a key or another small file.
	kindInit
)

// route is the meaning of one path pattern.
type route struct {
	pattern *regexp.Regexp
	// patternText is the pattern as the stream map has it, and prefix its part before any wildcard.
	patternText, prefix string
	kind                fileKind
	stream              *Stream
	track               *Track
	// ladder is nil unless track is video, and then ladder[rung] is track.
	ladder []Track
	rung   int
	// digitCount is the number of literal digits in the pattern.
	digitCount int
	isKey      bool
}

func (r *route) isManifest() bool { return r.kind == kindManifest || r.kind == kindPlaylist }

func (r *route) isMedia() bool { return r.kind == kindSegment || r.kind == kindPart }

// isNumbered reports whether r is a series of files.
func (r *route) isNumbered() bool {
	return !r.isManifest() && strings.Contains(r.patternText, Wildcard)
}

func (r *route) canShareFile(other *route) bool {
	return r.isKey && other.isKey || r.patternText == other.patternText
}

// findRungOf returns the index of track, which is an element of r.ladder.
func (r *route) findRungOf(track *Track) (rung int) {
	for &r.ladder[rung] != track {
		rung++
	}
	return rung
}

// findRung returns the highest rung of ladder that ceilingKbps permits, or else the lowest.
func findRung(ladder []Track, ceilingKbps int64) int {
	rung := len(ladder) - 1
	for rung > 0 && ladder[rung].Kbps > ceilingKbps {
		rung--
	}
	return rung
}

// Routes is the index of one or more stream maps.
type Routes struct {
	// byShape is keyed by getShape, so a look-up tries only the patterns that differ in their numbers. Those with more
	// literal digits come first, because s_1*.ts also matches the files of s_10*.ts.
	byShape map[string][]route
	// listed has an element for each HLS stream.
	listed []*listedFiles
	// lastPlaylists maps the path of a media playlist to its lastPlaylist.
	lastPlaylists sync.Map
}

// ParseRoutes reads the contents of stream map files.
func ParseRoutes(files ...[]byte) (*Routes, error) {
	routes := &Routes{byShape: map[string][]route{}}
	for _, file := range files {
		var streamMap StreamMap
		decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(file, []byte("\ufeff"))))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&streamMap); err != nil {
			return nil, fmt.Errorf("decode the stream map: %w", err)
		}
		if streamMap.Version != StreamMapVersion {
			return nil, fmt.Errorf("the stream map has version %d, expected %d", streamMap.Version, StreamMapVersion)
		}
		for index := range streamMap.Streams {
			if err := routes.addStream(&streamMap.Streams[index]); err != nil {
				return nil, fmt.Errorf("stream %q: %w", streamMap.Streams[index].Manifest, err)
			}
		}
	}
	for _, candidates := range routes.byShape {
		slices.SortStableFunc(candidates, func(a, b route) int { return b.digitCount - a.digitCount })
	}
	return routes, nil
}

func (r *Routes) addStream(stream *Stream) error {
	if len(stream.Ladders) == 0 {
		return errors.New("ladders is empty")
	}
	err := r.addPattern(stream.Manifest, route{kind: kindManifest, stream: stream})
	for _, path := range []string{stream.PassiveManifest, stream.PlainManifest} {
		if path != "" {
			err = errors.Join(err, r.addPattern(path, route{kind: kindManifest, stream: stream}))
		}
	}
	if stream.hasPlaylists() {
		r.listed = append(r.listed, newListedFiles(stream))
	}
	for _, ladder := range stream.Ladders {
		if len(ladder) == 0 || !slices.IsSortedFunc(ladder, func(a, b Track) int { return cmp.Compare(a.Kbps, b.Kbps) }) {
			return errors.New("each ladder must have renditions in ascending order of kbps")
		}
		if len(ladder) > hls.MaxRungCount {
			return fmt.Errorf("a ladder has %d renditions, expected at most %d", len(ladder), hls.MaxRungCount)
		}
		for rung, track := range ladder {
			if track.Kbps <= 0 || track.BandwidthKbps <= 0 {
				return fmt.Errorf("rendition %q needs a positive kbps and bandwidth_kbps", track.Segments)
			}
			if stream.Substitute && strings.Count(track.Segments, Wildcard) != strings.Count(ladder[0].Segments, Wildcard) {
				return fmt.Errorf("substitute needs as many wildcards in %q as in %q", track.Segments, ladder[0].Segments)
			}
			err = errors.Join(err, r.addTrack(route{stream: stream, track: &ladder[rung], ladder: ladder, rung: rung}))
		}
	}
	for index := range stream.Others {
		err = errors.Join(err, r.addTrack(route{stream: stream, track: &stream.Others[index]}))
	}
	for _, pattern := range stream.Keys {
		err = errors.Join(err, r.addTrack(route{stream: stream, track: &Track{Init: pattern}, isKey: true}))
	}
	return err
}

func (r *Routes) addTrack(target route) (err error) {
	track := target.track
	for kind, pattern := range []string{kindPlaylist: track.Playlist, kindSegment: track.Segments, kindPart: track.Parts, kindInit: track.Init} {
		if pattern != "" {
			target.kind = fileKind(kind)
			err = errors.Join(err, r.addPattern(pattern, target))
		}
	}
	return err
}

func (r *Routes) addPattern(pattern string, target route) (err error) {
	if !strings.HasPrefix(pattern, "/") {
		return fmt.Errorf("path %q does not start with a slash", pattern)
	}
	target.pattern, err = regexp.Compile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\`+Wildcard, `([0-9]+)`) + "$")
	shape := getShape(pattern)
	target.digitCount = len(pattern) - len(shape) - strings.Count(pattern, Wildcard)
	target.patternText = pattern
	target.prefix, _, _ = strings.Cut(pattern, Wildcard)
	routes, isNumbered := r.byShape[shape], target.isNumbered()
	for index := 0; isNumbered && index < len(routes); index++ {
		// Numbered channels all have one shape, so most pairs must cost little.
		other := &routes[index]
		if length := min(len(target.prefix), len(other.prefix)); target.prefix[:length] != other.prefix[:length] {
			continue
		}
		isExclusive := other.isNumbered() && (!target.isKey || !other.isKey)
		if other.stream.Channel != target.stream.Channel && isExclusive && areAmbiguous(other.patternText, pattern) {
			return fmt.Errorf("the channels %q and %q both have the files that match %q and %q; correct the pattern of one, or rename its files",
				other.stream.Channel, target.stream.Channel, other.patternText, pattern)
		}
	}
	r.byShape[shape] = append(routes, target)
	return err
}

// getShape returns path without its digits and wildcards.
func getShape(path string) string {
	return strings.Map(func(character rune) rune {
		if character >= '0' && character <= '9' || character == '*' {
			return -1
		}
		return character
	}, path)
}

// areAmbiguous reports whether a file can belong to both of two patterns of equal shape. It compares the runs of digits and
// wildcards between their other characters.
func areAmbiguous(first, second string) bool {
	const runCharacters = "0123456789" + Wildcard
	for first != "" || second != "" {
		firstRest, secondRest := strings.TrimLeft(first, runCharacters), strings.TrimLeft(second, runCharacters)
		if !canMatchOneNumber(first[:len(first)-len(firstRest)], second[:len(second)-len(secondRest)]) {
			return false
		}
		first, second = firstRest[min(1, len(firstRest)):], secondRest[min(1, len(secondRest)):]
	}
	return true
}

// canMatchOneNumber compares two runs of digits and wildcards. 1* and 10* are distinct, because the second has precedence
// and no unpadded number starts with 0.
func canMatchOneNumber(first, second string) bool {
	firstParts, secondParts := strings.Split(first, Wildcard), strings.Split(second, Wildcard)
	if len(firstParts) == 1 || len(secondParts) == 1 {
		isMatch := func(run, number string) bool {
			matches, _ := path.Match(strings.ReplaceAll(run, Wildcard, "?*"), number)
			return matches
		}
		return isMatch(first, second) || isMatch(second, first)
	}
	if len(firstParts[0]) > len(secondParts[0]) {
		firstParts, secondParts = secondParts, firstParts
	}
	addedDigits, isExtension := strings.CutPrefix(secondParts[0], firstParts[0])
	firstEnd, secondEnd := firstParts[len(firstParts)-1], secondParts[len(secondParts)-1]
	return isExtension && (firstParts[0] == "" || !strings.HasPrefix(addedDigits, "0")) &&
		(strings.HasSuffix(firstEnd, secondEnd) || strings.HasSuffix(secondEnd, firstEnd))
}

// findRoute returns the route of path and the values of its wildcards, or nil. A file belongs to the first pattern that
// matches. Only if channels share it, as a key or under equal patterns, is a route of channel preferred. A numbered key that
// another channel's pattern matches too has no route here: only the playlists say whose it is.
func (r *Routes) findRoute(path, channel string) (found *route, numbers []string) {
	candidates := r.byShape[getShape(path)]
	for index := range candidates {
		candidate := &candidates[index]
		if found != nil && (candidate.stream.Channel != channel || !found.canShareFile(candidate)) {
			continue
		}
		if match := candidate.pattern.FindStringSubmatch(path); match != nil {
			found, numbers = candidate, match[1:]
			if candidate.stream.Channel == channel {
				break
			}
		}
	}
	if found != nil && found.isKey && found.isNumbered() && found.stream.hasPlaylists() && slices.ContainsFunc(candidates, func(other route) bool {
		return other.isKey && other.stream.Channel != found.stream.Channel && other.pattern.MatchString(path)
	}) {
		return nil, nil
	}
	return found, numbers
}

func (s *Stream) hasPlaylists() bool { return len(s.Ladders[0]) > 0 && s.Ladders[0][0].Playlist != "" }

// Playlist is a manifest or a media playlist of a stream map.
type Playlist struct {
	*Stream
	// Ladder ends with the playlist's own rendition, or is empty unless that is video.
	Ladder []Track
	// Numbers are the values of the wildcards in its path.
	Numbers []string
}

// FindPlaylist returns the manifest or media playlist at path.
func (r *Routes) FindPlaylist(path string) (playlist Playlist, found bool) {
	matched, numbers := r.findRoute(path, "")
	if matched == nil || !matched.isManifest() {
		return Playlist{}, false
	}
	return Playlist{Stream: matched.stream, Ladder: matched.ladder[:min(matched.rung+1, len(matched.ladder))], Numbers: numbers}, true
}

// FindRung returns the index in p.Ladder of the highest rendition that ceilingKbps permits, or else 0.
func (p Playlist) FindRung(ceilingKbps int64) int { return findRung(p.Ladder, ceilingKbps) }

// BuildSources returns the renditions below p, which read reads.
func (p Playlist) BuildSources(read func(path string) (playlist *hls.MediaPlaylist, isOutdated bool)) hls.Sources {
	sources := hls.Sources{Read: read, FindRung: p.FindRung}
	for _, track := range p.Ladder[:len(p.Ladder)-1] {
		sources.Paths = append(sources.Paths, track.Playlist)
	}
	return sources
}

// FindSubstitute returns the pattern of the segments that replace those of the pattern segments under ceilingKbps.
func (s *Stream) FindSubstitute(segments string, ceilingKbps int64) string {
	for _, ladder := range s.Ladders {
		if rung := slices.IndexFunc(ladder, func(track Track) bool { return track.Segments == segments }); rung >= 0 && s.Substitute {
			return ladder[findRung(ladder[:rung+1], ceilingKbps)].Segments
		}
	}
	return segments
}

func fillPattern(pattern string, numbers []string) string {
	for _, number := range numbers {
		pattern = strings.Replace(pattern, Wildcard, number, 1)
	}
	return pattern
}
