package manifest

import (
	"path"
	"slices"

	"kiwara.example/steer/internal/gate/hls"
)

// sessionTags are the tags of a multivariant playlist that name a file which is no rendition.
var sessionTags = []string{"#EXT-X-SESSION-KEY", "#EXT-X-SESSION-DATA"}

// recordKeys adds a pattern for each key that the lines of the playlist at playlistPath take from the PoP. Keys rotate, so
// each of their numbers may vary.
func (s *Stream) recordKeys(playlistPath string, lines []string) {
	directory, _ := path.Split(s.Path)
	for _, line := range lines {
		uri := hls.ParseTag(line).GetValue("URI")
		if keyPath := hls.ResolvePath(playlistPath, uri); uri != "" && keyPath != "" {
			s.keys = append(s.keys, splitNumbers(directory, keyPath).formatPattern(func(int) bool { return true }, s.Path, playlistPath))
		}
	}
	s.keys = slices.Compact(slices.Sorted(slices.Values(s.keys)))
}

// rebaseSessionTag returns a line of the packager's multivariant playlist as the playlist at outputPath must write it.
func (s *Stream) rebaseSessionTag(line, outputPath string) string {
	tag := hls.ParseTag(line)
	if uri := tag.GetValue("URI"); slices.Contains(sessionTags, tag.Name) && uri != "" {
		return tag.WithString("URI", hls.RebaseURI(uri, s.Path, outputPath)).String()
	}
	return line
}
