package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

const (
	variantTag = "#EXT-X-STREAM-INF"
	mediaTag   = "#EXT-X-MEDIA"
	iFrameTag  = "#EXT-X-I-FRAME-STREAM-INF"
	// relativePathwayName names the pathway with relative URIs, which keep the PoP and the token of the playlist's own URL even
	// in a player that replaces no variable. It is the default PATHWAY-ID of HLS.
	relativePathwayName = "."
)

var renditionTags = []string{variantTag, mediaTag, iFrameTag, "#EXT-X-IMAGE-STREAM-INF"}

// playlistEntry is a tag that declares a rendition. uri is empty for a track that is inside the video segments.
type playlistEntry struct {
	hls.Tag
	uri string
	// angle is the NAME of an alternative video rendition, such as a second camera.
	angle string
}

// splitMultivariantPlaylist separates the renditions from the lines that apply to the whole playlist.
func splitMultivariantPlaylist(text string) (header []string, entries []playlistEntry, err error) {
	for _, line := range hls.SplitLines(text) {
		switch tag := hls.ParseTag(line); {
		case tag.Name == "#EXT-X-CONTENT-STEERING":
			return nil, nil, errors.New("the playlist is already steered; expected the packager's own")
		case slices.Contains(renditionTags, tag.Name):
			entries = append(entries, playlistEntry{Tag: tag, uri: tag.GetValue("URI")})
		case line[0] == '#':
			header = append(header, line)
		case len(entries) > 0 && entries[len(entries)-1].Name == variantTag:
			entries[len(entries)-1].uri = line
		default:
			return nil, nil, fmt.Errorf("URI %.100q follows no %s; expected a multivariant playlist", line, variantTag)
		}
	}
	return header, entries, nil
}

// readMultivariantPlaylist returns one rendition per media playlist, however many audio groups its variants pair it with.
func (s *Stream) readMultivariantPlaylist() (renditions []Rendition, err error) {
	header, entries, err := splitMultivariantPlaylist(s.text)
	if err != nil {
		return nil, err
	}
	s.recordKeys(s.Path, slices.DeleteFunc(header, func(line string) bool { return !slices.Contains(sessionTags, hls.ParseTag(line).Name) }), false)
	indexByPath := map[string]int{}
	for _, entry := range expandVideoGroups(entries) {
		if entry.uri == "" {
			continue
		}
		rendition, err := entry.buildRendition(s.Path)
		if err != nil {
			return nil, err
		}
		index, isRepeated := indexByPath[rendition.Track.Playlist]
		if !isRepeated {
			indexByPath[rendition.Track.Playlist] = len(renditions)
			renditions = append(renditions, rendition)
			continue
		}
		first := &renditions[index]
		first.BandwidthKbps = max(first.BandwidthKbps, rendition.BandwidthKbps)
		first.MinBandwidthKbps = min(first.MinBandwidthKbps, rendition.BandwidthKbps)
		first.audioGroups = append(first.audioGroups, rendition.audioGroups...)
		first.AverageKbps = max(first.AverageKbps, rendition.AverageKbps)
	}
	return renditions, s.readMediaPlaylists(renditions)
}

// expandVideoGroups replaces each alternative video rendition with a copy of the variants that use its group, because
// those state its bandwidth. The copies come last, so a playlist that is also a variant's own stays in the main ladder.
func expandVideoGroups(entries []playlistEntry) []playlistEntry {
	var expanded, alternatives []playlistEntry
	for _, entry := range entries {
		alternativeCount := len(alternatives)
		for _, variant := range entries {
			if entry.GetValue("TYPE") == "VIDEO" && variant.Name == variantTag && variant.GetValue("VIDEO") == entry.GetValue("GROUP-ID") {
				alternatives = append(alternatives, playlistEntry{Tag: variant.Tag, uri: entry.uri, angle: entry.GetValue("NAME")})
			}
		}
		if len(alternatives) == alternativeCount {
			expanded = append(expanded, entry)
		}
	}
	return append(expanded, alternatives...)
}

func (e playlistEntry) buildRendition(base string) (Rendition, error) {
	path, err := resolvePath(base, e.uri)
	rendition := Rendition{Group: e.GetValue("GROUP-ID"), Resolution: e.GetValue("RESOLUTION"), Track: gate.Track{Playlist: path}}
	rendition.isAudio = e.GetValue("TYPE") == "AUDIO"
	rendition.audioGroups = []string{rendition.Group}
	rendition.isIFramesOnly = e.Name == iFrameTag
	if err != nil || e.Name != variantTag {
		return rendition, err
	}
	bandwidth, err := strconv.ParseInt(e.GetValue("BANDWIDTH"), 10, 40)
	if err != nil || bandwidth <= 0 {
		return rendition, fmt.Errorf("variant %q has BANDWIDTH %q, expected a positive integer", e.uri, e.GetValue("BANDWIDTH"))
	}
	average, _ := strconv.ParseInt(e.GetValue("AVERAGE-BANDWIDTH"), 10, 40)
	rendition.BandwidthKbps = roundUpToKbps(bandwidth)
	rendition.MinBandwidthKbps = rendition.BandwidthKbps
	rendition.AverageKbps = roundUpToKbps(average)
	rendition.audioGroups = []string{e.GetValue("AUDIO")}
	rendition.Codec = findVideoCodec(e.GetValue("CODECS"))
	if e.GetValue("CODECS") == "" || rendition.Resolution != "" {
		rendition.Codec = cmp.Or(rendition.Codec, unknownCodec)
	}
	rendition.ladderKey = rendition.Codec + cmp.Or(e.GetValue("VIDEO-RANGE"), "SDR") + e.angle
	return rendition, nil
}

// playlistFiles are the paths that one media playlist lists.
type playlistFiles struct{ inits, segments, parts []string }

func (s *Stream) readMediaPlaylists(renditions []Rendition) error {
	var inits, segments, parts [][]string
	for index := range renditions {
		files, err := s.readMediaPlaylist(&renditions[index])
		if err != nil {
			return err
		}
		inits = append(inits, files.inits)
		segments = append(segments, files.segments)
		parts = append(parts, files.parts)
	}
	for index, rendition := range renditions {
		for video := range renditions {
			isOwnSegment := func(path string) bool { return slices.Contains(segments[video], path) }
			if rendition.isIFramesOnly && renditions[video].Codec != "" && slices.ContainsFunc(segments[index], isOwnSegment) {
				// The video rendition's pattern serves these byte ranges.
				segments[index] = nil
				renditions[video].hasByteRanges = true
			}
		}
	}
	initPatterns, initErr := inferPatterns(s.Path, renditions, inits)
	segmentPatterns, segmentErr := inferPatterns(s.Path, renditions, segments)
	partPatterns, partErr := inferPatterns(s.Path, renditions, parts)
	if err := cmp.Or(initErr, segmentErr, partErr); err != nil {
		return err
	}
	for index := range renditions {
		track := &renditions[index].Track
		track.Init = initPatterns[index]
		track.Segments = segmentPatterns[index]
		track.Parts = partPatterns[index]
		renditions[index].segmentPaths = segments[index]
	}
	return nil
}

func (s *Stream) readMediaPlaylist(rendition *Rendition) (files playlistFiles, err error) {
	path := rendition.Track.Playlist
	text, err := s.readText(path)
	if err != nil {
		return files, err
	}
	playlist, err := hls.ParseMediaPlaylist(path, text)
	if err != nil {
		return files, err
	}
	addPath := func(paths *[]string, uri string) {
		if uri != "" && err == nil {
			var resolved string
			resolved, err = resolvePath(path, uri)
			*paths = append(*paths, resolved)
		}
	}
	s.targetDuration = max(s.targetDuration, time.Duration(hls.FindTargetSeconds(text)*float64(time.Second)))
	var keyLines []string
	var segmentSeconds, partSeconds, sampleBytes float64
	for _, segment := range playlist.Segments {
		keyLines = slices.Compact(append(keyLines, segment.Keys...))
		addPath(&files.inits, hls.ParseTag(segment.Map).GetValue("URI"))
		addPath(&files.segments, segment.URI)
		var seconds, rangeBytes float64
		for _, line := range segment.Tags {
			switch name, value, _ := strings.Cut(line, ":"); name {
			case "#EXTINF":
				seconds = parseLeadingNumber(value)
			case "#EXT-X-BYTERANGE":
				rendition.hasByteRanges = true
				rangeBytes = parseLeadingNumber(value)
			case "#EXT-X-PART", "#EXT-X-PRELOAD-HINT":
				tag := hls.ParseTag(line)
				addPath(&files.parts, tag.GetValue("URI"))
				partSeconds = max(partSeconds, parseLeadingNumber(tag.GetValue("DURATION")))
			}
		}
		segmentSeconds = max(segmentSeconds, seconds)
		if seconds > 0 {
			rendition.segmentSeconds = append(rendition.segmentSeconds, seconds)
		}
		// A segment before a splice or at the end can be much shorter than the others.
		if segment.URI != "" && err == nil && seconds >= 0.9*segmentSeconds {
			rendition.samplePath = files.segments[len(files.segments)-1]
			sampleBytes = rangeBytes
		}
	}
	s.recordKeys(path, keyLines, !strings.Contains(text, "#EXT-X-ENDLIST"))
	if len(keyLines) > 0 {
		key := hls.ParseTag(keyLines[0])
		keyPath, _ := resolvePath(path, key.GetValue("URI"))
		rendition.keyID = cmp.Or(key.GetValue("KEYID"), keyPath, key.GetValue("URI"))
	}
	if err != nil || len(files.segments) < 2 || segmentSeconds == 0 {
		return files, cmp.Or(err, fmt.Errorf("%s lists fewer than two segments, so their names show no pattern yet", path))
	}
	if information, err := fs.Stat(s.root, rendition.samplePath[1:]); err == nil && !rendition.hasByteRanges {
		sampleBytes = float64(information.Size())
	}
	rendition.OwnKbps = cmp.Or(roundUpToKbps(int64(8*sampleBytes/segmentSeconds)), rendition.MinBandwidthKbps)
	rendition.playlistKbps = roundUpToKbps(int64(8 * float64(len(text)) / cmp.Or(partSeconds, segmentSeconds)))
	// The sample may show a still picture.
	peakKbps := max(rendition.OwnKbps, rendition.MinBandwidthKbps)
	rendition.Track.SegmentBytes = computeBytes(peakKbps, segmentSeconds)
	rendition.Track.PartBytes = computeBytes(peakKbps, partSeconds)
	s.IsLowLatency = s.IsLowLatency || partSeconds > 0
	if rendition.Codec != "" {
		s.recordSegmentDuration(segmentSeconds)
	}
	return files, nil
}

// parseLeadingNumber returns the number before the first comma or at sign of text, or 0.
func parseLeadingNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text[:strings.IndexAny(text+",", ",@")], 64)
	return number
}

// steerPlaylist repeats every rendition for every pathway, with groups of its own.
func (s *Stream) steerPlaylist(steering Steering) []byte {
	header, entries, _ := splitMultivariantPlaylist(s.text)
	for index, line := range header {
		header[index] = s.rebaseSessionTag(line, steering.Path)
	}
	firstPathway := gate.PathwayPlaceholder
	if steering.TokenFromQuery {
		firstPathway = relativePathwayName
		steering.Pathways = slices.Concat([]Pathway{{Name: relativePathwayName}}, steering.Pathways)
	}
	lines := append(slices.Clip(header), hls.Tag{Name: "#EXT-X-CONTENT-STEERING"}.
		WithString("SERVER-URI", steering.ServerURL).WithString("PATHWAY-ID", firstPathway).String())
	for _, pathway := range steering.Pathways {
		for index, entry := range entries {
			path, _ := resolvePath(s.Path, entry.uri)
			if slices.ContainsFunc(steering.omitted, func(track gate.Track) bool { return track.Playlist == path }) {
				continue
			}
			tag := entry.Tag
			for _, name := range []string{"GROUP-ID", "AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"} {
				if group := tag.GetValue(name); group != "" && group != "NONE" {
					tag = tag.WithString(name, group+"-"+pathway.Name)
				}
			}
			identifierName := "STABLE-RENDITION-ID"
			if tag.Name != mediaTag {
				identifierName = "STABLE-VARIANT-ID"
			}
			// Shaka Player takes the pathway of a group from its variants, except for subtitles.
			if tag.Name != mediaTag || tag.GetValue("TYPE") == "SUBTITLES" {
				tag = tag.WithString("PATHWAY-ID", pathway.Name)
			}
			tag = tag.WithString(identifierName, cmp.Or(tag.GetValue(identifierName), "steer-"+strconv.Itoa(index)))
			uri := pathway.buildURL(s.Path, entry.uri)
			if pathway.Name == relativePathwayName {
				uri = s.rebaseURI(entry.uri, steering.Path)
			}
			switch {
			case tag.Name == variantTag:
				lines = append(lines, tag.String(), uri)
			case entry.uri != "":
				lines = append(lines, tag.WithString("URI", uri).String())
			default:
				lines = append(lines, tag.String())
			}
		}
	}
	if steering.TokenFromQuery {
		lines = defineQueryVariables(lines)
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}

// defineQueryVariables replaces the token's placeholder in the lines of a playlist by a variable, which needs protocol version 11.
func defineQueryVariables(lines []string) []string {
	version := 11.0
	body := []string{`#EXT-X-DEFINE:QUERYPARAM="token"`}
	for _, line := range lines[1:] {
		if value, isVersion := strings.CutPrefix(line, "#EXT-X-VERSION:"); isVersion {
			version = max(version, parseLeadingNumber(value))
		} else {
			body = append(body, strings.ReplaceAll(line, gate.TokenPlaceholder, "{$token}"))
		}
	}
	return append([]string{lines[0], fmt.Sprint("#EXT-X-VERSION:", version)}, body...)
}
