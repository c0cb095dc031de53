package manifest

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/steer/internal/gate/hls"
)

// sessionTags are the tags of a multivariant playlist that name a file which is no rendition.
var sessionTags = []string{"#EXT-X-SESSION-KEY", "#EXT-X-SESSION-DATA"}

// findPopURI returns the URI of the tag in line, if it is relative. Only such a URI keeps the playback token, and so reaches the gate.
func findPopURI(line string) string {
	uri := hls.ParseTag(line).GetValue("URI")
	if reference, err := url.Parse(uri); err != nil || reference.IsAbs() || strings.HasPrefix(uri, "/") {
		return ""
	}
	return uri
}

// recordKeys adds a pattern for each key that the lines of the playlist at playlistPath take from the PoP. Keys rotate, so
// each of their numbers may vary. isLive means that the playlist can name more keys later.
func (s *Stream) recordKeys(playlistPath string, lines []string, isLive bool) {
	directory, _ := path.Split(s.Path)
	var patterns []string
	for _, line := range lines {
		uri := findPopURI(line)
		if uri == "" {
			continue
		}
		keyPath, err := resolvePath(playlistPath, uri)
		if err != nil {
			s.keyErr = cmp.Or(s.keyErr, fmt.Errorf("%s: %w", playlistPath, err))
			continue
		}
		patterns = append(patterns, splitNumbers(directory, keyPath).formatPattern(func(int) bool { return true }, s.Path, playlistPath))
	}
	patterns = slices.Compact(patterns)
	if isLive && len(patterns) > 1 {
		s.keyErr = cmp.Or(s.keyErr, fmt.Errorf("%s: the keys %q and %q differ in more than decimal numbers, so no pattern of the gate matches "+
			"the next one; number the keys, or give them absolute URIs", playlistPath, patterns[0], patterns[1]))
	}
	s.keys = slices.Compact(slices.Sorted(slices.Values(append(s.keys, patterns...))))
}

// rebaseSessionTag returns a line of the packager's multivariant playlist as the playlist at steeredPath must write it.
func (s *Stream) rebaseSessionTag(line, steeredPath string) string {
	tag := hls.ParseTag(line)
	uri := findPopURI(line)
	if !slices.Contains(sessionTags, tag.Name) || uri == "" {
		return line
	}
	return tag.WithString("URI", s.rebaseURI(uri, steeredPath)).String()
}

// rebaseURI returns a relative uri of the packager's multivariant playlist as the playlist at steeredPath must write it.
func (s *Stream) rebaseURI(uri, steeredPath string) string {
	if directory, _ := filepath.Rel(path.Dir(steeredPath), path.Dir(s.Path)); directory != "." {
		return filepath.ToSlash(directory) + "/" + uri
	}
	return uri
}
