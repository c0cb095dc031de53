package manifest

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

var (
	numberPattern = regexp.MustCompile(`[0-9]+`)
	// timestampPattern matches a number that starts with a date, and a Unix time in seconds or milliseconds.
	timestampPattern = regexp.MustCompile(`^(20[0-9]{2}(0[1-9]|1[0-2])[0-3][0-9]+|[12][0-9]{9}([0-9]{3})?)$`)
	// datePattern matches a date, with or without separators, and the digits that follow it.
	datePattern = regexp.MustCompile(`20[0-9]{2}[-_./]?(0[1-9]|1[0-2])[-_./]?[0-3][0-9]+`)
	// startTimePattern matches a date with at least the hour and the minute.
	startTimePattern = regexp.MustCompile(`^20[0-9]{10,}$`)
	// labelPattern matches the word before a number.
	labelPattern = regexp.MustCompile(`[A-Za-z]+[-_]?$`)
)

// template is a path that is split at its numbers. literals has one more element than numbers.
type template struct{ literals, numbers []string }

// splitNumbers leaves whole the file's extension, and what the path shares with prefix: all of it, or else directories.
func splitNumbers(prefix, filePath string) template {
	for !strings.HasPrefix(filePath, prefix) {
		prefix, _ = path.Split(strings.TrimSuffix(prefix, "/"))
	}
	extension := path.Ext(filePath[len(prefix):])
	middle := filePath[len(prefix) : len(filePath)-len(extension)]
	literals := strings.Split(numberPattern.ReplaceAllString(middle, "0"), "0")
	literals[0] = prefix + literals[0]
	literals[len(literals)-1] += extension
	return template{literals: literals, numbers: numberPattern.FindAllString(middle, -1)}
}

// hasNumber reports whether t has the number at index of other at the same distance from its start or its end.
func (t template) hasNumber(other template, index int) bool {
	indexFromEnd := index + len(t.numbers) - len(other.numbers)
	return index < len(t.numbers) && t.numbers[index] == other.numbers[index] || indexFromEnd >= 0 && t.numbers[indexFromEnd] == other.numbers[index]
}

// formatPattern replaces each number for which isVariable holds with a wildcard. It keeps a number that one of namePaths
// also has, after the same word or the same start, because that names the channel or the rendition. A date is kept only
// in their directories: elsewhere it changes at midnight, unless it is a start time that precedes the segment's own number.
func (t template) formatPattern(isVariable func(index int) bool, namePaths ...string) string {
	pattern := t.literals[0]
	for index, number := range t.numbers {
		label := labelPattern.FindString(t.literals[index])
		hasStart := regexp.MustCompile("^" + regexp.QuoteMeta(pattern+number) + "([^0-9]|$)").MatchString
		hasLabel := regexp.MustCompile(regexp.QuoteMeta(label+number) + "([^0-9]|$)").MatchString
		isName := func(namePath string) bool {
			if startTimePattern.MatchString(number) && index+1 < len(t.numbers) && hasStart(namePath) {
				return true
			}
			directory, file := path.Split(namePath)
			return hasStart(directory+datePattern.ReplaceAllString(file, "/")) || label != "" && hasLabel(datePattern.ReplaceAllString(namePath, "/"))
		}
		if isVariable(index) && !slices.ContainsFunc(namePaths, isName) {
			number = gate.Wildcard
		}
		pattern += number + t.literals[index+1]
	}
	return pattern
}

// selectPrefixes returns the start of each rendition's paths in which no number varies. That is the manifest's directory,
// which tells streams apart, unless all paths extend the name of their playlist by a number, as ffmpeg's do by default.
func selectPrefixes(manifestPath string, renditions []Rendition, pathsByRendition [][]string) (prefixes []string) {
	for index, rendition := range renditions {
		stem := strings.TrimSuffix(rendition.Track.Playlist, path.Ext(rendition.Track.Playlist))
		isExtension := regexp.MustCompile("^" + regexp.QuoteMeta(stem) + "[0-9]").MatchString
		if rendition.Codec != "" && slices.ContainsFunc(pathsByRendition[index], func(filePath string) bool { return !isExtension(filePath) }) {
			directory, _ := path.Split(manifestPath)
			return slices.Repeat([]string{directory}, len(renditions))
		}
		prefixes = append(prefixes, stem)
	}
	return prefixes
}

// checkPrefixes refuses a rendition whose prefix extends another's by digits with which a number of that one can start.
// Only a padded number starts with 0, so s_1 and s_10 are distinct, and s_1 and s_11 are not.
func checkPrefixes(prefixes []string, pathsByRendition [][]string) error {
	for index, prefix := range prefixes {
		for otherIndex, other := range prefixes {
			digits, isExtension := strings.CutPrefix(other, prefix)
			if !isExtension || digits == "" || numberPattern.FindString(digits) != digits || len(pathsByRendition[otherIndex]) == 0 {
				continue
			}
			isPadded := regexp.MustCompile("^" + regexp.QuoteMeta(prefix) + "0[0-9]").MatchString
			if paths := pathsByRendition[index]; len(paths) > 0 && digits[0] != '0' || slices.ContainsFunc(paths, isPadded) {
				return newPrefixError(prefix, other)
			}
		}
	}
	return nil
}

func newPrefixError(prefix, other string) error {
	return fmt.Errorf("the gate cannot tell the files of %q from those of %q; put a separator before the segment number", prefix, other)
}

// checkOtherPlaylists refuses a rendition whose pattern, such as ch1*.ts, overlaps the files of another stream's playlist
// in its directory, such as ch10.m3u8. A gate may lack that stream's map, and would serve them to this channel's tokens.
func (s *Stream) checkOtherPlaylists() error {
	renditions := slices.Concat(slices.Concat(s.Ladders...), s.Others)
	for _, rendition := range renditions {
		extension := path.Ext(rendition.Track.Playlist)
		stem := strings.TrimSuffix(rendition.Track.Playlist, extension)
		if stem == "" || !strings.HasPrefix(rendition.Track.Segments, stem+gate.Wildcard) {
			continue
		}
		entries, err := fs.ReadDir(s.root, path.Join(".", path.Dir(stem)))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			otherPath := path.Join(path.Dir(stem), entry.Name())
			otherStem, isPlaylist := strings.CutSuffix(otherPath, extension)
			isOwn := func(own Rendition) bool { return own.Track.Playlist == otherPath }
			if isPlaylist && differByFinalDigits(stem, otherStem) && !slices.ContainsFunc(renditions, isOwn) && s.hasUnseparatedNumbers(otherPath, otherStem) {
				return newPrefixError(stem, otherStem)
			}
		}
	}
	return nil
}

// differByFinalDigits reports whether one of first and second is the other with more digits.
func differByFinalDigits(first, second string) bool {
	digits, isExtension := strings.CutPrefix(max(first, second), min(first, second))
	return isExtension && digits != "" && numberPattern.FindString(digits) == digits
}

// hasUnseparatedNumbers reports whether the playlist at playlistPath has a segment whose path is stem and then a digit.
func (s *Stream) hasUnseparatedNumbers(playlistPath, stem string) bool {
	text, _ := s.readText(playlistPath)
	playlist, err := hls.ParseMediaPlaylist(playlistPath, text)
	if err != nil || len(playlist.Segments) == 0 || !strings.Contains(text, "#EXTINF") {
		return false
	}
	segmentPath := hls.ResolvePath(playlistPath, playlist.Segments[0].URI)
	return regexp.MustCompile("^" + regexp.QuoteMeta(stem) + "[0-9]").MatchString(segmentPath)
}

// maskNumbers returns filePath with one digit for each number, except in its extension.
func maskNumbers(filePath string) string {
	extension := path.Ext(filePath)
	return numberPattern.ReplaceAllString(strings.TrimSuffix(filePath, extension), "0") + extension
}

// selectSeries returns those of paths that differ only in their numbers, and are the content of the playlist at playlistPath.
// Among several series, as around an advertisement, that is the nearest to the playlist, and then the longest.
func selectSeries(playlistPath string, paths []string) (selected []string) {
	var masks []string
	seriesByMask := map[string][]string{}
	for _, filePath := range paths {
		mask := maskNumbers(filePath)
		if seriesByMask[mask] == nil {
			masks = append(masks, mask)
		}
		seriesByMask[mask] = append(seriesByMask[mask], filePath)
	}
	for _, mask := range masks {
		series := seriesByMask[mask]
		if selected == nil || cmp.Or(hls.MeasureCommonDirectory(playlistPath, series[0])-hls.MeasureCommonDirectory(playlistPath, selected[0]), len(series)-len(selected)) > 0 {
			selected = series
		}
	}
	return selected
}

// mergePaths returns the template of a series of paths, with a wildcard for each number that varies.
func mergePaths(prefix string, paths []string) template {
	first := splitNumbers(prefix, paths[0])
	for _, filePath := range paths[1:] {
		next := splitNumbers(prefix, filePath)
		for index, number := range next.numbers {
			if slices.Equal(first.literals, next.literals) && number != first.numbers[index] {
				first.numbers[index] = gate.Wildcard
			}
		}
	}
	return first
}

// inferPatterns returns one pattern for each rendition's paths, or "" if it has none. A number becomes a wildcard if it
// varies within the rendition, if it is a timestamp, or if all video renditions and all of the same form have it, as they
// do the parts of a date. The others identify the rendition.
func inferPatterns(manifestPath string, renditions []Rendition, pathsByRendition [][]string) (patterns []string, err error) {
	prefixes := selectPrefixes(manifestPath, renditions, pathsByRendition)
	if err := checkPrefixes(prefixes, pathsByRendition); err != nil {
		return nil, err
	}
	templates := map[int]template{}
	for rendition, paths := range pathsByRendition {
		if len(paths) > 0 {
			templates[rendition] = mergePaths(prefixes[rendition], paths)
		}
	}
	patterns = make([]string, len(pathsByRendition))
	for rendition, current := range templates {
		patterns[rendition] = current.formatPattern(func(index int) bool {
			isShared := true
			for peer, other := range templates {
				isPeer := renditions[peer].Codec != "" || slices.Equal(other.literals, current.literals)
				isShared = isShared && (!isPeer || other.hasNumber(current, index))
			}
			return isShared || timestampPattern.MatchString(current.numbers[index])
		}, manifestPath, renditions[rendition].Track.Playlist)
	}
	return patterns, nil
}
