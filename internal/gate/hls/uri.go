package hls

import (
	"encoding/json"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
)

// DefineTag declares a variable.
const DefineTag = "#EXT-X-DEFINE"

// maxExpansionBytes bounds the text that the variables of one playlist add. Later references are left to the player.
const maxExpansionBytes = 32 << 20

var variableReference = regexp.MustCompile(`\{\$[\w-]+\}`)

// FileKind says what a URI names.
type FileKind uint8

// The kinds of file that a playlist names.
const (
	KindSegment FileKind = iota
	KindPart
	KindInit
	KindKey
	// KindData is session data, or a resource of a date range.
	KindData
	KindPlaylist
	// KindAssetList is a JSON file with the playlists of an interstitial.
	KindAssetList
)

type uriAttribute struct {
	name string
	kind FileKind
}

// uriAttributesByTag has the attributes whose values are URIs.
var uriAttributesByTag = map[string][]uriAttribute{
	"#EXT-X-MAP":                {{"URI", KindInit}},
	"#EXT-X-KEY":                {{"URI", KindKey}},
	"#EXT-X-SESSION-KEY":        {{"URI", KindKey}},
	"#EXT-X-SESSION-DATA":       {{"URI", KindData}},
	"#EXT-X-PART":               {{"URI", KindPart}},
	"#EXT-X-PRELOAD-HINT":       {{"URI", KindPart}},
	"#EXT-X-MEDIA":              {{"URI", KindPlaylist}},
	"#EXT-X-I-FRAME-STREAM-INF": {{"URI", KindPlaylist}},
	"#EXT-X-IMAGE-STREAM-INF":   {{"URI", KindPlaylist}},
	"#EXT-X-RENDITION-REPORT":   {{"URI", KindPlaylist}},
	dateRangeTag:                {{"X-ASSET-URI", KindPlaylist}, {"X-ASSET-LIST", KindAssetList}, {"X-URI", KindData}},
}

// Reference is a URI in a playlist.
type Reference struct {
	URI  string
	Kind FileKind
}

// replaceURIs replaces each URI in lines by the result of replace. A line whose URIs stay equal is not reformatted.
func replaceURIs(lines []string, replace func(Reference) string) {
	lineKind := KindSegment
	for index, line := range lines {
		name, _, _ := strings.Cut(line, ":")
		if name == "#EXT-X-STREAM-INF" {
			lineKind = KindPlaylist
		} else if line[0] != '#' {
			lines[index] = replace(Reference{URI: line, Kind: lineKind})
		}
		for _, attribute := range uriAttributesByTag[name] {
			tag := ParseTag(lines[index])
			if uri := tag.GetValue(attribute.name); uri != "" {
				if replaced := replace(Reference{URI: uri, Kind: attribute.kind}); replaced != uri {
					lines[index] = tag.WithString(attribute.name, replaced).String()
				}
			}
		}
	}
}

// ListReferences returns the URIs in text, which is a playlist of either type or an asset list.
func ListReferences(text string) (references []Reference) {
	if !IsPlaylist(text) {
		var list struct{ Assets []struct{ URI string } }
		_ = json.Unmarshal([]byte(text), &list)
		for _, asset := range list.Assets {
			references = append(references, Reference{URI: asset.URI, Kind: KindPlaylist})
		}
		return references
	}
	replaceURIs(SplitLines(text), func(reference Reference) string {
		references = append(references, reference)
		return reference.URI
	})
	return references
}

// IsRelative reports whether uri has no scheme, host or leading slash. Only such a URI keeps the PoP and the playback
// token of its playlist's URL.
func IsRelative(uri string) bool {
	end := strings.IndexAny(uri, ":/?#")
	return end < 0 || uri[end] != ':' && !strings.HasPrefix(uri, "/")
}

// ResolvePath returns the path of uri, which the file at basePath names, or "" if uri is malformed or not relative.
func ResolvePath(basePath, uri string) string {
	target, err := (&url.URL{Path: basePath}).Parse(uri)
	if err != nil || !IsRelative(uri) {
		return ""
	}
	return target.Path
}

// RebaseURI returns uri, which the file at sourcePath names, as the file at targetPath must write it.
func RebaseURI(uri, sourcePath, targetPath string) string {
	if uri == "" || !IsRelative(uri) || path.Dir(sourcePath) == path.Dir(targetPath) {
		return uri
	}
	directory, _ := path.Split(sourcePath)
	for strings.HasPrefix(uri, "../") && directory != "/" {
		directory, _ = path.Split(strings.TrimSuffix(directory, "/"))
		uri = uri[len("../"):]
	}
	return FormatRelativeURI(targetPath, (&url.URL{Path: directory}).EscapedPath()+uri)
}

// FormatRelativeURI returns rootURI, which starts with a slash, relative to the file at basePath.
func FormatRelativeURI(basePath, rootURI string) string {
	basePath = (&url.URL{Path: basePath}).EscapedPath()
	length := MeasureCommonDirectory(basePath, rootURI)
	uri := strings.Repeat("../", strings.Count(basePath[length:], "/")) + rootURI[length:]
	if !IsRelative(uri) {
		return "./" + uri
	}
	return uri
}

// MeasureCommonDirectory returns the length of the longest directory, with its final slash, that contains both paths.
func MeasureCommonDirectory(firstPath, secondPath string) (length int) {
	for index := 0; index < min(len(firstPath), len(secondPath)) && firstPath[index] == secondPath[index]; index++ {
		if firstPath[index] == '/' {
			length = index + 1
		}
	}
	return length
}

// Resolver has what the URIs of a stream's playlists depend on, beyond the playlist's own text.
type Resolver struct {
	// Origins are the prefixes of the absolute URLs whose paths are those of the media root, such as https://origin.example/live/.
	Origins []string `json:"origins,omitempty"`
	// Variables are those of the multivariant playlist that a media playlist imports.
	Variables map[string]string `json:"variables,omitempty"`
}

// FindRootURI returns uri without its scheme and host, if it is below one of r.Origins or starts with a single slash.
func (r Resolver) FindRootURI(uri string) (rootURI string, found bool) {
	if !slices.ContainsFunc(r.Origins, func(origin string) bool { return strings.HasPrefix(uri, origin) }) {
		return uri, strings.HasPrefix(uri, "/") && !strings.HasPrefix(uri, "//")
	}
	_, rest, _ := strings.Cut(uri, "//")
	_, rest, _ = strings.Cut(rest, "/")
	return "/" + rest, true
}

// NormalizePlaylist returns text, the playlist at playlistPath, with the values of its variables, and with a relative URI
// for each file of the media root. A key keeps its URI, because its server may authorize the player in its own way.
func (r Resolver) NormalizePlaylist(playlistPath, text string) string {
	if !IsPlaylist(text) {
		return text
	}
	text, _ = r.ExpandVariables(text)
	if len(r.Origins) == 0 && !strings.Contains(text, "\n/") && !strings.Contains(text, `="/`) {
		return text
	}
	lines := SplitLines(text)
	replaceURIs(lines, func(reference Reference) string {
		if rootURI, found := r.FindRootURI(reference.URI); found && reference.Kind != KindKey {
			return FormatRelativeURI(playlistPath, rootURI)
		}
		return reference.URI
	})
	return strings.Join(lines, "\n") + "\n"
}

// ExpandVariables replaces the references to the variables that the playlist text defines or imports, and also returns
// those. The player replaces the others, which it takes from a query.
func (r Resolver) ExpandVariables(text string) (expanded string, valueByName map[string]string) {
	if !strings.Contains(text, DefineTag) {
		return text, nil
	}
	valueByName = map[string]string{}
	for _, tag := range ListDefinitions(text) {
		if name := tag.GetValue("NAME"); name != "" {
			valueByName[name] = tag.GetValue("VALUE")
		} else if value, found := r.Variables[tag.GetValue("IMPORT")]; found {
			valueByName[tag.GetValue("IMPORT")] = value
		}
	}
	remainingBytes := maxExpansionBytes
	return variableReference.ReplaceAllStringFunc(text, func(reference string) string {
		if value, found := valueByName[reference[len("{$"):len(reference)-1]]; found && len(value) <= remainingBytes {
			remainingBytes -= len(value)
			return value
		}
		return reference
	}), valueByName
}

// ListDefinitions returns the EXT-X-DEFINE tags of the playlist text.
func ListDefinitions(text string) (tags []Tag) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, DefineTag+":") {
			tags = append(tags, ParseTag(line))
		}
	}
	return tags
}
