package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

const (
	variantTag  = "#EXT-X-STREAM-INF"
	mediaTag    = "#EXT-X-MEDIA"
	iFrameTag   = "#EXT-X-I-FRAME-STREAM-INF"
	steeringTag = "#EXT-X-CONTENT-STEERING"
)

var renditionTags = []string{variantTag, mediaTag, iFrameTag, "#EXT-X-IMAGE-STREAM-INF"}

// groupAttributes are the attributes by which a variant names a group. Each is also the TYPE of that group's renditions.
var groupAttributes = []string{"AUDIO", "VIDEO", "SUBTITLES", "CLOSED-CAPTIONS"}

// playlistEntry is a tag that declares a rendition. uri is empty for a track that is inside the video segments.
type playlistEntry struct {
	hls.Tag
	uri string
	// angle is the NAME of an alternative video rendition, such as a second camera.
	angle string
}

// splitMultivariantPlaylist separates the renditions from the lines that apply to the whole playlist. Of a playlist with
// content steering, it keeps one pathway, because steer's own replace them.
func splitMultivariantPlaylist(text string) (header []string, entries []playlistEntry, err error) {
	firstPathway := ""
	for _, line := range hls.SplitLines(text) {
		switch tag := hls.ParseTag(line); {
		case tag.Name == steeringTag:
			firstPathway = tag.GetValue("PATHWAY-ID")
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
	var pathways []string
	for _, entry := range entries {
		if entry.Name == variantTag {
			pathways = append(pathways, entry.GetValue("PATHWAY-ID"))
		}
	}
	if len(pathways) > 0 && !slices.Contains(pathways, firstPathway) {
		firstPathway = pathways[0]
	}
	return header, removeEntries(entries, func(entry playlistEntry) bool {
		pathway := entry.GetValue("PATHWAY-ID")
		return pathway != firstPathway && (pathway != "" || entry.Name == variantTag)
	}), nil
}

// listGroups returns the type and identifier of each group of renditions that a variant uses.
func (e playlistEntry) listGroups() (groups []string) {
	for _, name := range groupAttributes {
		if group := e.GetValue(name); group != "" {
			groups = append(groups, name+" "+group)
		}
	}
	return groups
}

// removeEntries returns entries without those for which isRemoved holds, and without the groups that only those use.
func removeEntries(entries []playlistEntry, isRemoved func(playlistEntry) bool) (kept []playlistEntry) {
	isUsedByGroup := map[string]bool{}
	for _, entry := range entries {
		isKept := !isRemoved(entry)
		if isKept {
			kept = append(kept, entry)
		}
		for _, group := range entry.listGroups() {
			isUsedByGroup[group] = isUsedByGroup[group] || isKept
		}
	}
	return slices.DeleteFunc(kept, func(entry playlistEntry) bool {
		isUsed, wasUsed := isUsedByGroup[entry.GetValue("TYPE")+" "+entry.GetValue("GROUP-ID")]
		return wasUsed && !isUsed
	})
}

// removeUnusableEntries removes each variant that no PoP can serve, and each repetition of an entry, as for a second host.
func (s *Stream) removeUnusableEntries(entries []playlistEntry) []playlistEntry {
	isListed := map[string]bool{}
	return removeEntries(entries, func(entry playlistEntry) bool {
		line := entry.String() + "\n" + entry.uri
		switch bandwidth, _ := strconv.ParseInt(entry.GetValue("BANDWIDTH"), 10, 40); {
		case isListed[line]:
		case entry.Name == variantTag && (entry.uri == "" || hls.ResolvePath(s.Path, entry.uri) == ""):
			s.addProblem("variant %q is left out, because its path is not below the media root", entry.uri)
		case entry.Name == variantTag && bandwidth <= 0:
			s.addProblem("variant %q is left out, because it has BANDWIDTH %q, expected a positive integer", entry.uri, entry.GetValue("BANDWIDTH"))
		default:
			isListed[line] = true
			return false
		}
		return true
	})
}

// readMultivariantPlaylist returns one rendition per media playlist, however many audio groups its variants pair it with.
func (s *Stream) readMultivariantPlaylist(text string) (renditions []Rendition, err error) {
	text, valueByName := s.resolver.ExpandVariables(text)
	for _, reference := range hls.ListReferences(text) {
		if reference.Kind == hls.KindPlaylist {
			s.learnOrigin(reference.URI)
		}
	}
	s.header, s.entries, err = splitMultivariantPlaylist(s.resolver.NormalizePlaylist(s.Path, text))
	if err != nil {
		return nil, err
	}
	s.entries = s.removeUnusableEntries(s.entries)
	s.recordKeys(s.Path, slices.DeleteFunc(slices.Clone(s.header), func(line string) bool { return !slices.Contains(sessionTags, hls.ParseTag(line).Name) }))
	indexByPath := map[string]int{}
	for _, entry := range expandVideoGroups(s.entries) {
		rendition := entry.buildRendition(s.Path)
		if entry.uri == "" || rendition.Track.Playlist == "" {
			continue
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
	numberBackups(renditions)
	err = s.readMediaPlaylists(renditions, valueByName)
	s.periods = [][]Rendition{slices.Clone(renditions)}
	return renditions, err
}

// numberBackups sets the backupNumber of each rendition that repeats an earlier one.
func numberBackups(renditions []Rendition) {
	copyCounts := make([]int, len(renditions))
	for index := range renditions {
		for primary, other := range renditions[:index] {
			if other.backupNumber == 0 && renditions[index].isRedundantWith(other) {
				copyCounts[primary]++
				renditions[index].backupNumber = copyCounts[primary]
				break
			}
		}
	}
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

func (e playlistEntry) buildRendition(base string) Rendition {
	rendition := Rendition{Group: e.GetValue("GROUP-ID"), Resolution: e.GetValue("RESOLUTION"), Track: gate.Track{Playlist: hls.ResolvePath(base, e.uri)}}
	rendition.isAudio = e.GetValue("TYPE") == "AUDIO"
	rendition.audioGroups = []string{rendition.Group}
	rendition.isIFramesOnly = e.Name == iFrameTag
	if e.Name != variantTag {
		return rendition
	}
	bandwidth, _ := strconv.ParseInt(e.GetValue("BANDWIDTH"), 10, 40)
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
	rendition.format = e.GetValue("CODECS") + " " + rendition.Resolution + " " + e.GetValue("FRAME-RATE")
	return rendition
}
