package manifest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"kiwara.example/steer/internal/gate"
)

const (
	// inspectedBytes covers a segment's boxes and the start of its first frame.
	inspectedBytes = 256 << 10
	transportSync  = 0x47
)

// CheckSegments reads one segment of each video rendition, and returns an error unless a player can decode it in place
// of another rendition's. For that, a segment must repeat its parameter sets at the key frame, or start with its own
// initialization segment. hasParameterSets reports that all do the first, which ffmpeg needs.
func (s *Stream) CheckSegments() (hasParameterSets bool, err error) {
	hasParameterSets = true
	for _, ladder := range s.Ladders {
		hasOwnParameterSets, err := s.checkLadder(ladder)
		if err != nil {
			return false, err
		}
		hasParameterSets = hasParameterSets && hasOwnParameterSets
	}
	return hasParameterSets, nil
}

// checkLadder is CheckSegments for one ladder.
func (s *Stream) checkLadder(ladder []Rendition) (hasParameterSets bool, err error) {
	hasParameterSets = true
	trackNumbers := map[string]bool{}
	for _, rendition := range ladder {
		if rendition.keyID != ladder[0].keyID {
			return false, errors.New("the renditions are encrypted with different keys")
		}
	}
	hasOwnInits := true
	for _, rendition := range ladder {
		if rendition.hasByteRanges || rendition.Track.Parts != "" {
			return false, errors.New("the stream has byte ranges or parts, which cannot be exchanged one by one")
		}
		if rendition.Track.Segments == "" || strings.Count(rendition.Track.Segments, gate.Wildcard) != strings.Count(ladder[0].Track.Segments, gate.Wildcard) {
			return false, fmt.Errorf("the segments of %s have no pattern with the numbers of the other renditions'", getTrackName(rendition.Track))
		}
		if err := checkSharedNumbers(ladder[0], rendition); err != nil {
			return false, err
		}
		data, err := s.readSample(rendition.samplePath)
		if err != nil {
			return false, err
		}
		hasOwnParameterSets, hasInit := inspectSegment(data, rendition.Codec)
		if !hasOwnParameterSets && !hasInit {
			return false, fmt.Errorf("%s is not self-contained: make the encoder repeat its parameter sets at every key frame "+
				"(in ffmpeg, -x264-params repeat-headers=1 or -x265-params repeat-headers=1)", rendition.samplePath)
		}
		hasParameterSets = hasParameterSets && hasOwnParameterSets
		hasOwnInits = hasOwnInits && hasInit
		if initialization, err := s.readSample(rendition.Track.Init); err == nil {
			trackNumbers[fmt.Sprint(listTrackNumbers(initialization))] = true
		}
	}
	if len(trackNumbers) > 1 && !hasOwnInits {
		return false, fmt.Errorf("the renditions have the different track IDs and timescales %s, and a player reads a substitute with those of the requested one "+
			"(in ffmpeg, give all the same video_track_timescale)", strings.Join(slices.Sorted(maps.Keys(trackNumbers)), " and "))
	}
	return hasParameterSets, nil
}

// isSelfContained returns gate.Stream.IsSelfContained.
func (s *Stream) isSelfContained() bool {
	if !s.IsHLS || slices.ContainsFunc(slices.Concat(s.Ladders...), func(rendition Rendition) bool { return rendition.keyID != "" }) {
		return false
	}
	_, err := s.CheckSegments()
	return err == nil
}

// checkSharedNumbers returns an error unless two playlists list a segment with the same values of their patterns' wildcards,
// by which the gate finds a substitute.
func checkSharedNumbers(first, second Rendition) error {
	listNumbers := func(rendition Rendition) (numbers []string) {
		pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(rendition.Track.Segments), `\`+gate.Wildcard, "([0-9]+)") + "$")
		for _, segmentPath := range rendition.segmentPaths {
			if match := pattern.FindStringSubmatch(segmentPath); match != nil {
				numbers = append(numbers, strings.Join(match[1:], " "))
			}
		}
		return slices.Sorted(slices.Values(numbers))
	}
	firstNumbers := listNumbers(first)
	isShared := func(numbers string) bool {
		_, found := slices.BinarySearch(firstNumbers, numbers)
		return found
	}
	if len(firstNumbers) == 0 || slices.ContainsFunc(listNumbers(second), isShared) {
		return nil
	}
	return fmt.Errorf("%s and %s list no segment with the same numbers in its name, such as a start time, so the gate would find no substitute",
		first.Track.Playlist, second.Track.Playlist)
}

// readSample returns the start of a file that matches pattern.
func (s *Stream) readSample(pattern string) ([]byte, error) {
	matches, err := fs.Glob(s.root, strings.TrimPrefix(pattern, "/"))
	if err != nil || len(matches) == 0 {
		return nil, fmt.Errorf("no file below the media root matches %s", pattern)
	}
	return s.readPrefix("/"+matches[(len(matches)-1)/2], inspectedBytes)
}

// listTrackNumbers returns the identifier and the timescale of each track in the MP4 boxes of data.
func listTrackNumbers(data []byte) (trackNumbers []uint32) {
	for len(data) >= 8 {
		size := max(8, int64(binary.BigEndian.Uint32(data)))
		switch content := data[8:min(size, int64(len(data)))]; string(data[4:8]) {
		case "moov", "trak", "mdia":
			trackNumbers = append(trackNumbers, listTrackNumbers(content)...)
		case "tkhd", "mdhd":
			if len(content) >= 24 {
				// The version, the flags and two times precede it. The times have 64 bits in version 1.
				trackNumbers = append(trackNumbers, binary.BigEndian.Uint32(content[12+8*min(content[0], 1):]))
			}
		}
		data = skipBytes(data, size)
	}
	return trackNumbers
}

// inspectSegment reads the start of an MPEG-TS or fragmented MP4 segment.
func inspectSegment(data []byte, codec string) (hasParameterSets, hasInit bool) {
	isParameterSet := func(unit []byte) bool { return len(unit) > 0 && isSequenceParameterSet(unit[0], codec) }
	if len(data) > 0 && data[0] == transportSync {
		return slices.ContainsFunc(bytes.Split(data, []byte{0, 0, 1})[1:], isParameterSet), false
	}
	for len(data) >= 8 && string(data[4:8]) != "mdat" {
		hasInit = hasInit || string(data[4:8]) == "moov"
		data = skipBytes(data, max(8, int64(binary.BigEndian.Uint32(data))))
	}
	// Each NAL unit in the media data follows its 32-bit length.
	for data = skipBytes(data, 8); len(data) > 4; data = skipBytes(data, 4+int64(binary.BigEndian.Uint32(data))) {
		if isParameterSet(data[4:]) {
			return true, hasInit
		}
	}
	return false, hasInit
}

func skipBytes(data []byte, count int64) []byte { return data[min(count, int64(len(data))):] }

func isSequenceParameterSet(unitHeader byte, codec string) bool {
	switch codec {
	case "avc", unknownCodec:
		return unitHeader&0x9f == 7
	case "hevc", "dolby-vision":
		return unitHeader>>1 == 33
	default:
		return false
	}
}
