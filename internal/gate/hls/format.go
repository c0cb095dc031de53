package hls

import (
	"bytes"
	"fmt"
	"math"
	"path"
	"strconv"
	"strings"
)

// Spliced is a playlist whose segments come from several renditions. It refers to their playlists, and copies no segment.
type Spliced struct {
	// playlist is the requested one, with the window of the result.
	playlist MediaPlaylist
	// lowers is indexed by rung. sourceRungs has the rung of each segment, or keptRung. It is nil if all are kept.
	lowers      []*MediaPlaylist
	sourceRungs []Rung
}

// Rung is the index of a rendition in its ladder, which has at most MaxRungCount.
type Rung uint8

// MaxRungCount is above every Rung of a rendition.
const MaxRungCount = math.MaxUint8

// keptRung marks a segment of the requested playlist.
const keptRung Rung = MaxRungCount

// KeepSegments returns p without any replacement.
func (p *MediaPlaylist) KeepSegments() *Spliced { return &Spliced{playlist: *p} }

func (s *Spliced) getRung(index int) Rung {
	if s.sourceRungs == nil {
		return keptRung
	}
	return s.sourceRungs[index]
}

// getSource returns the segment at index, and its playlist with that one's rung.
func (s *Spliced) getSource(index int) (segment *Segment, source *MediaPlaylist, rung Rung) {
	if rung = s.getRung(index); rung == keptRung {
		return &s.playlist.Segments[index], &s.playlist, rung
	}
	source = s.lowers[rung]
	return &source.Segments[s.playlist.FirstSequence+int64(index)-source.FirstSequence], source, rung
}

// FindLastSegment returns the media sequence number of the last segment, and the path of its playlist.
func (s *Spliced) FindLastSegment() (sequence int64, playlistPath string, found bool) {
	if len(s.playlist.Segments) == 0 {
		return 0, "", false
	}
	segment, _, _ := s.getSource(len(s.playlist.Segments) - 1)
	return s.playlist.GetEndSequence() - 1, segment.playlistPath, true
}

// advanceWindow removes the segments that other, a playlist of another rendition, has already removed.
func (s *Spliced) advanceWindow(other *MediaPlaylist) {
	if p := &s.playlist; other.FirstSequence > p.FirstSequence {
		removedCount := min(other.FirstSequence, p.GetEndSequence()) - p.FirstSequence
		p.footer = append(listDateRanges(p.Segments[:removedCount], nil), p.footer...)
		p.Segments, s.sourceRungs = p.Segments[removedCount:], s.sourceRungs[removedCount:]
		p.FirstSequence = other.FirstSequence
		p.discontinuitySequence = other.discontinuitySequence
	}
}

// Format returns the playlist's text.
func (s *Spliced) Format() string { return string(s.AppendText(nil, nil)) }

// AppendText appends the playlist's text. cache is that of the requested playlist, or nil.
func (s *Spliced) AppendText(text []byte, cache *TextCache) []byte {
	p := &s.playlist
	text = appendLines(text, p.Header...)
	text = appendLines(text, "#EXT-X-MEDIA-SEQUENCE:"+strconv.FormatInt(p.FirstSequence, 10), p.discontinuitySequence)
	if f := (&formatter{Spliced: s, sources: make([]sourceFormatter, len(s.lowers)+1)}); cache != nil {
		text = cache.appendSegments(text, f)
	} else {
		text = f.appendSegments(text, 0, len(p.Segments))
	}
	return appendLines(text, p.footer...)
}

// formatter writes the segments of one playlist. It allocates nothing for an ordinary segment.
type formatter struct {
	*Spliced
	// sources is indexed by rung, and ends with that of the requested playlist.
	sources []sourceFormatter
	// written is in force after the last segment, which is from previous.
	written  inheritedText
	previous *sourceFormatter
}

// appendInherited appends the map and the keys of the segment at index, unless they are in force.
func (f *formatter) appendInherited(text []byte, index int) (_ []byte, segment *Segment, source *sourceFormatter) {
	segment, playlist, rung := f.getSource(index)
	source = &f.sources[min(int(rung), len(f.lowers))]
	if source != f.previous || segment.segmentState != source.state || playlist.sequenceOffset != 0 && len(segment.keys) > 0 {
		f.previous = source
		source.loadState(segment.segmentState, f.playlist.Path, playlist, f.playlist.FirstSequence+int64(index))
		text = f.written.appendChanges(text, &source.inheritedText)
	}
	return text, segment, source
}

// appendSegments appends those from the index first to before end. first must not be below that of an earlier call.
func (f *formatter) appendSegments(text []byte, first, end int) []byte {
	if first > 0 {
		// The previous segment's text may be from a cache, so only its effect on f is kept.
		extended, _, _ := f.appendInherited(text, first-1)
		text = extended[:len(text)]
	}
	p := &f.playlist
	for index := first; index < end; index++ {
		var segment *Segment
		var source *sourceFormatter
		text, segment, source = f.appendInherited(text, index)
		kinds := ^tagKinds(0)
		if f.getRung(index) != keptRung {
			// A replacement keeps the date ranges of the requested playlist, and its date if it has none itself: a packager may write
			// one only for the first segment of a playlist.
			if keptKinds := kindDateRange | kindDate&^segment.kinds; p.kinds&keptKinds != 0 && p.Segments[index].kinds&keptKinds != 0 {
				text = source.appendTags(text, &p.Segments[index], keptKinds)
			}
			kinds = ^kindDateRange
		}
		text = source.appendSegment(text, segment, kinds)
	}
	return text
}

// appendLines omits the empty ones.
func appendLines(text []byte, lines ...string) []byte {
	for _, line := range lines {
		if line != "" {
			text = append(append(text, line...), '\n')
		}
	}
	return text
}

// inheritedText has the lines of a segmentState as one playlist writes them.
type inheritedText struct{ mapLine, mapKeys, keys []byte }

// appendChanges appends the lines that lead from w, which is what text has so far, to next.
func (w *inheritedText) appendChanges(text []byte, next *inheritedText) []byte {
	if !bytes.Equal(next.mapLine, w.mapLine) {
		text = append(w.appendKeys(text, next.mapKeys), next.mapLine...)
		w.mapLine = append(w.mapLine[:0], next.mapLine...)
	}
	return w.appendKeys(text, next.keys)
}

func (w *inheritedText) appendKeys(text, keys []byte) []byte {
	if bytes.Equal(keys, w.keys) {
		return text
	}
	if w.keys = append(w.keys[:0], keys...); len(keys) == 0 {
		return append(text, "#EXT-X-KEY:METHOD=NONE\n"...)
	}
	return append(text, keys...)
}

// uriTag is a line that is split around its attribute URI, if it has one.
type uriTag struct{ line, before, uri, after string }

func newURITag(line string, tag Tag) uriTag {
	result := uriTag{line: line, uri: tag.GetValue("URI")}
	if result.uri != "" {
		result.before, result.after, _ = strings.Cut(tag.WithString("URI", "\n").String(), "\n")
	}
	return result
}

// sourceFormatter writes the lines of the playlist at sourcePath as the one at targetPath must.
type sourceFormatter struct {
	sourcePath, targetPath string
	isRebased              bool
	// directories has those of recent URIs, since segments, maps and keys may each have their own. The first is the newest.
	directories [4]rebasedDirectory
	// inheritedText is that of state.
	state *segmentState
	inheritedText
}

// rebasedDirectory has the replacement of the directory original, or "".
type rebasedDirectory struct{ original, rebased string }

// loadState formats state, which is that of the segment of source at sequence.
func (f *sourceFormatter) loadState(state *segmentState, targetPath string, source *MediaPlaylist, sequence int64) {
	if f.state == nil || state.playlistPath != f.sourcePath {
		*f = sourceFormatter{sourcePath: state.playlistPath, targetPath: targetPath, isRebased: path.Dir(state.playlistPath) != path.Dir(targetPath)}
	}
	if state == f.state && (source.sequenceOffset == 0 || len(state.keys) == 0) {
		return
	}
	f.state, f.mapLine, f.mapKeys, f.keys = state, f.mapLine[:0], f.mapKeys[:0], f.keys[:0]
	if state.mapTag.line != "" {
		f.mapLine = append(f.appendURITag(f.mapLine, &state.mapTag), '\n')
	}
	for index := range state.mapKeys {
		f.mapKeys = append(f.appendURITag(f.mapKeys, &state.mapKeys[index].uriTag), '\n')
	}
	for index := range state.keys {
		f.keys = f.appendURITag(f.keys, &state.keys[index].uriTag)
		if source.sequenceOffset != 0 && !state.keys[index].hasIV {
			// The media sequence number is the default initialization vector.
			f.keys = fmt.Appendf(f.keys, ",IV=0x%032X", sequence-source.sequenceOffset)
		}
		f.keys = append(f.keys, '\n')
	}
}

// appendSegment appends the tags of segment that have one of kinds, and its URI.
func (f *sourceFormatter) appendSegment(text []byte, segment *Segment, kinds tagKinds) []byte {
	if !f.isRebased && segment.kinds&^kinds == 0 {
		return append(text, segment.text...)
	}
	if text = f.appendTags(text, segment, kinds); segment.URI == "" {
		return text
	}
	return append(f.appendURI(text, segment.URI, int(segment.directoryLength)), '\n')
}

// appendTags appends those of segment that have one of kinds.
func (f *sourceFormatter) appendTags(text []byte, segment *Segment, kinds tagKinds) []byte {
	if segment.kinds&^kinds == 0 && !segment.hasURITag {
		return append(text, segment.getTagText()...)
	}
	for line := range segment.VisitTags() {
		if classifyTag(line)&kinds != 0 {
			tag := uriTag{line: line}
			if segment.hasURITag {
				tag = newURITag(line, ParseTag(line))
			}
			text = append(f.appendURITag(text, &tag), '\n')
		}
	}
	return text
}

func (f *sourceFormatter) appendURITag(text []byte, tag *uriTag) []byte {
	if !f.isRebased || tag.uri == "" {
		return append(text, tag.line...)
	}
	return append(f.appendURI(append(text, tag.before...), tag.uri, measureDirectory(tag.uri)), tag.after...)
}

// appendURI appends the result of RebaseURI, which changes only the directory. directoryLength is the result of measureDirectory.
func (f *sourceFormatter) appendURI(text []byte, uri string, directoryLength int) []byte {
	if !f.isRebased || directoryLength < 0 {
		return append(text, uri...)
	}
	rebased := f.rebaseDirectory(uri[:directoryLength])
	if rebased == "" {
		// A name without a directory may need one in order not to look like a scheme.
		return append(text, RebaseURI(uri, f.sourcePath, f.targetPath)...)
	}
	return append(append(text, rebased...), uri[directoryLength:]...)
}

func (f *sourceFormatter) rebaseDirectory(original string) string {
	for index := range f.directories {
		if known := &f.directories[index]; known.original == original && known.rebased != "" {
			return known.rebased
		}
	}
	copy(f.directories[1:], f.directories[:])
	f.directories[0] = rebasedDirectory{original, strings.TrimSuffix(RebaseURI(original+"x", f.sourcePath, f.targetPath), "x")}
	return f.directories[0].rebased
}

// measureDirectory returns the length of uri up to the last slash before any query, or -1 if uri is not relative.
func measureDirectory(uri string) int {
	if !IsRelative(uri) {
		return -1
	}
	uri, _, _ = strings.Cut(uri, "?")
	return strings.LastIndexByte(uri, '/') + 1
}
