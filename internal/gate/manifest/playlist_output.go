package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// tokenVariable is both the query parameter and the variable that carry the playback token.
const tokenVariable = "token"

// formatPlaylist repeats every rendition for every pathway, with groups of its own. Without pathways, it lists each once.
func (s *Stream) formatPlaylist(steering Steering) []byte {
	var lines []string
	for _, line := range s.header {
		lines = append(lines, s.rebaseSessionTag(line, steering.Path))
	}
	omitted := steering.listOmitted(s.periods[0])
	entries := removeEntries(s.entries, func(entry playlistEntry) bool {
		path := hls.ResolvePath(s.Path, entry.uri)
		return slices.ContainsFunc(omitted, func(rendition Rendition) bool { return rendition.Track.Playlist == path })
	})
	if len(steering.Pathways) == 0 {
		for _, entry := range entries {
			lines = entry.appendLines(lines, entry.Without("PATHWAY-ID"), hls.RebaseURI(entry.uri, s.Path, steering.Path))
		}
		return []byte(strings.Join(lines, "\n") + "\n")
	}
	firstPathway := gate.PathwayPlaceholder
	if steering.TokenFromQuery {
		firstPathway = gate.RelativePathwayName
		steering.Pathways = slices.Concat([]Pathway{{Name: gate.RelativePathwayName}}, steering.Pathways)
	}
	lines = append(lines, hls.Tag{Name: steeringTag}.WithString("SERVER-URI", steering.ServerURL).WithString("PATHWAY-ID", firstPathway).String())
	for _, pathway := range steering.Pathways {
		for index, entry := range entries {
			uri := hls.RebaseURI(entry.uri, s.Path, steering.Path)
			if pathway.Name != gate.RelativePathwayName && hls.ResolvePath(s.Path, entry.uri) != "" {
				uri = pathway.buildURL(s.Path, entry.uri)
			}
			lines = entry.appendLines(lines, entry.buildPathwayTag(pathway.Name, index), uri)
		}
	}
	if steering.TokenFromQuery {
		lines = defineTokenVariable(lines)
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}

// buildPathwayTag returns the tag of e, the entry at index, for the pathway of that name.
func (e playlistEntry) buildPathwayTag(pathway string, index int) hls.Tag {
	tag := e.Tag
	for _, name := range append([]string{"GROUP-ID"}, groupAttributes...) {
		if group := tag.GetValue(name); group != "" && group != "NONE" {
			tag = tag.WithString(name, group+"-"+pathway)
		}
	}
	identifierName := "STABLE-RENDITION-ID"
	if tag.Name != mediaTag {
		identifierName = "STABLE-VARIANT-ID"
	}
	// Shaka Player takes the pathway of a group from its variants, except for subtitles.
	if tag.Name != mediaTag || tag.GetValue("TYPE") == "SUBTITLES" || tag.GetValue("PATHWAY-ID") != "" {
		tag = tag.WithString("PATHWAY-ID", pathway)
	}
	return tag.WithString(identifierName, cmp.Or(tag.GetValue(identifierName), "steer-"+strconv.Itoa(index)))
}

// appendLines appends e to lines, with tag and uri in place of its own.
func (e playlistEntry) appendLines(lines []string, tag hls.Tag, uri string) []string {
	switch {
	case tag.Name == variantTag:
		return append(lines, tag.String(), uri)
	case e.uri != "":
		return append(lines, tag.WithString("URI", uri).String())
	default:
		return append(lines, tag.String())
	}
}

// defineTokenVariable replaces the token's placeholder in the lines of a playlist by a variable, which needs protocol version 11.
// It replaces the packager's variable of that name too, because a player refuses two.
func defineTokenVariable(lines []string) []string {
	version := 11.0
	body := []string{hls.Tag{Name: hls.DefineTag}.WithString("QUERYPARAM", tokenVariable).String()}
	for _, line := range lines[1:] {
		tag := hls.ParseTag(line)
		if value, isVersion := strings.CutPrefix(line, "#EXT-X-VERSION:"); isVersion {
			version = max(version, parseLeadingNumber(value))
		} else if tag.Name != hls.DefineTag || cmp.Or(tag.GetValue("NAME"), tag.GetValue("QUERYPARAM")) != tokenVariable {
			body = append(body, strings.ReplaceAll(line, gate.TokenPlaceholder, "{$"+tokenVariable+"}"))
		}
	}
	return append([]string{lines[0], fmt.Sprint("#EXT-X-VERSION:", version)}, body...)
}
