package manifest

import (
	"cmp"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

// playlistFiles are the paths of a media playlist from which its patterns follow. The gate finds the others in the playlist.
type playlistFiles struct{ inits, segments, parts []string }

// readMediaPlaylists completes renditions. valueByName has the variables of the multivariant playlist.
func (s *Stream) readMediaPlaylists(renditions []Rendition, valueByName map[string]string) error {
	var inits, segments, parts [][]string
	for index := range renditions {
		var files playlistFiles
		if playlist, text, err := s.loadMediaPlaylist(renditions[index].Track.Playlist, valueByName); err != nil {
			s.addProblem("the manifest lists a playlist that is unreadable: %w", err)
		} else {
			files = s.measureRendition(&renditions[index], playlist, text)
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
		// A pattern that several renditions share, as that of a slate, would not tell the gate their bitrates.
		if pattern := segmentPatterns[index]; !slices.Contains(segmentPatterns[:index], pattern) && !slices.Contains(segmentPatterns[index+1:], pattern) {
			track.Segments = pattern
		}
		track.Parts = partPatterns[index]
		renditions[index].segmentPaths = segments[index]
	}
	return nil
}

// loadMediaPlaylist returns the playlist at path as the gate serves it, and adds what that needs to s.resolver.
func (s *Stream) loadMediaPlaylist(path string, valueByName map[string]string) (playlist *hls.MediaPlaylist, text string, err error) {
	if text, err = s.readText(path); err != nil {
		return nil, "", err
	}
	for _, tag := range hls.ListDefinitions(text) {
		if value, isImported := valueByName[tag.GetValue("IMPORT")]; isImported {
			if s.resolver.Variables == nil {
				s.resolver.Variables = map[string]string{}
			}
			s.resolver.Variables[tag.GetValue("IMPORT")] = value
		}
	}
	text, _ = s.resolver.ExpandVariables(text)
	for _, reference := range hls.ListReferences(text) {
		if reference.Kind != hls.KindSegment || hls.IsRelative(reference.URI) {
			continue
		}
		s.learnOrigin(reference.URI)
		if _, isLocal := s.resolver.FindRootURI(reference.URI); isLocal && s.bypassErr == nil {
			s.bypassErr = fmt.Errorf("%s lists %q, which is not relative, so a player leaves a PoP without the gate; "+
				"configure the packager to write relative URIs", path, reference.URI)
		}
	}
	text = s.resolver.NormalizePlaylist(path, text)
	playlist, err = hls.ParseMediaPlaylist(path, text)
	return playlist, text, err
}

// measureRendition sets the sizes and durations of rendition from its playlist, whose text is text.
func (s *Stream) measureRendition(rendition *Rendition, playlist *hls.MediaPlaylist, text string) (files playlistFiles) {
	path := playlist.Path
	addPath := func(paths *[]string, uri string) {
		if resolved := hls.ResolvePath(path, uri); uri != "" && resolved != "" {
			*paths = append(*paths, resolved)
		}
	}
	s.targetDuration = max(s.targetDuration, time.Duration(hls.FindTargetSeconds(text)*float64(time.Second)))
	var keyLines, localPaths []string
	segments := slices.DeleteFunc(playlist.Segments, func(segment hls.Segment) bool { return segment.IsGap() })
	for _, segment := range segments {
		keyLines = slices.Compact(append(keyLines, segment.ListKeys()...))
		addPath(&localPaths, segment.URI)
	}
	s.recordKeys(path, keyLines)
	if len(keyLines) > 0 {
		key := hls.ParseTag(keyLines[0])
		rendition.keyID = cmp.Or(key.GetValue("KEYID"), hls.ResolvePath(path, key.GetValue("URI")), key.GetValue("URI"))
	}
	isLive := hls.IsLive(text)
	isUsable := len(localPaths) > 1 || len(localPaths) == 1 && !isLive
	if !isUsable && (rendition.Codec != "" || rendition.isAudio) {
		s.addProblem("%s lists fewer than two segments below the media root, so their names show no pattern yet", path)
	}
	s.hasSegments = s.hasSegments || isUsable && rendition.Codec != ""
	series := selectSeries(path, localPaths)
	var segmentSeconds, partSeconds, sampleBytes float64
	for _, segment := range segments {
		segmentPath := hls.ResolvePath(path, segment.URI)
		if segment.URI != "" && (len(series) == 0 || maskNumbers(segmentPath) != maskNumbers(series[0])) {
			continue
		}
		addPath(&files.inits, hls.ParseTag(segment.GetMap()).GetValue("URI"))
		var seconds, rangeBytes float64
		for line := range segment.VisitTags() {
			switch name, value, _ := strings.Cut(line, ":"); name {
			case "#EXTINF":
				seconds = parseLeadingNumber(value)
			case "#EXT-X-BYTERANGE":
				rendition.hasByteRanges = true
				rangeBytes = parseLeadingNumber(value)
			case "#EXT-X-PART", "#EXT-X-PRELOAD-HINT":
				if tag := hls.ParseTag(line); tag.GetValue("GAP") != "YES" && tag.GetValue("TYPE") != "MAP" {
					addPath(&files.parts, tag.GetValue("URI"))
					partSeconds = max(partSeconds, parseLeadingNumber(tag.GetValue("DURATION")))
				}
			}
		}
		segmentSeconds = max(segmentSeconds, seconds)
		if seconds > 0 {
			rendition.segmentSeconds = append(rendition.segmentSeconds, seconds)
		}
		// A segment before a splice or at the end can be much shorter than the others.
		if segment.URI != "" && seconds >= 0.9*segmentSeconds {
			rendition.samplePath, sampleBytes = segmentPath, rangeBytes
		}
	}
	if segmentSeconds == 0 {
		return playlistFiles{}
	}
	if information, err := fs.Stat(s.root, strings.TrimPrefix(rendition.samplePath, "/")); err == nil && !rendition.hasByteRanges {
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
	if len(series) > 1 || len(localPaths) == 1 && !isLive {
		files.segments = series
	}
	files.inits, files.parts = selectSeries(path, files.inits), selectSeries(path, files.parts)
	return files
}

// parseLeadingNumber returns the number before the first comma or at sign of text, or 0.
func parseLeadingNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text[:strings.IndexAny(text+",", ",@")], 64)
	return number
}
