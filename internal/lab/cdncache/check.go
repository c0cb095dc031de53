package cdncache

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"kiwara.example/steer/internal/gate"
)

// maxMissingCount is the number of segments by which a reply may be shorter or older than the packager's playlist: those of the
// 4 s for which an edge uses a version, and those that wait for a decision or a size.
const maxMissingCount = 5

// playlistRecord has what the replies for one playlist of one group and PoP have listed.
type playlistRecord struct {
	// rung indexes stream.names.
	rung int
	// rungs has the rendition of each segment from firstSequence on.
	rungs         []uint8
	firstSequence int64
	// verifiedEnd is the sequence number of the first segment whose rendition has not been compared with its decision.
	verifiedEnd int64
}

// parseReply returns the rendition of each segment of body, the playlist of rung. It expects each with its own initialization segment.
func (s *stream) parseReply(body []byte, rung int) (firstSequence int64, rungs []uint8, err error) {
	_, rest, _ := bytes.Cut(body, []byte("\n#EXT-X-MEDIA-SEQUENCE:"))
	number, rest, _ := bytes.Cut(rest, []byte("\n"))
	if firstSequence, err = strconv.ParseInt(string(number), 10, 64); err != nil || !bytes.HasPrefix(body, []byte("#EXTM3U\n")) {
		return 0, nil, fmt.Errorf("the body starts with %.100q", body)
	}
	rungs = make([]uint8, 0, s.windowLength)
	source, expected, directoryLength := -1, []byte(nil), 0
	for line := range bytes.Lines(rest) {
		if uri, isMap := bytes.CutPrefix(line, []byte(`#EXT-X-MAP:URI="`)); isMap {
			directory, _, _ := bytes.Cut(uri, []byte("init.mp4"))
			if source = rung; len(directory) > 0 {
				source = slices.Index(s.names, string(bytes.Trim(directory, "./")))
			}
			expected = append(append(expected[:0], directory...), "segment"...)
			directoryLength = len(expected)
		} else if line[0] != '#' {
			expected = append(strconv.AppendInt(expected[:directoryLength], firstSequence+int64(len(rungs)), 10), ".m4s\n"...)
			if source < 0 || !bytes.Equal(line, expected) {
				return 0, nil, fmt.Errorf("a segment has the URI %.100q, expected %q", line, expected)
			}
			rungs = append(rungs, uint8(source))
		}
	}
	return firstSequence, rungs, nil
}

// checkReply compares body, which was requested at requestedAt, with the packager's window and the earlier replies, and records it.
func (s *stream) checkReply(record *playlistRecord, body []byte, requestedAt time.Time) error {
	first, rungs, err := s.parseReply(body, record.rung)
	if err != nil {
		return err
	}
	end, publishedEnd := first+int64(len(rungs)), s.getEndSequence(requestedAt)
	if end < publishedEnd-maxMissingCount || int64(len(rungs)) < max(1, s.windowLength-maxMissingCount) {
		return fmt.Errorf("it has the segments from %d to %d, and the packager had the %d before %d", first, end-1, s.windowLength, publishedEnd)
	}
	recordedEnd := record.firstSequence + int64(len(record.rungs))
	for sequence := max(first, record.firstSequence); sequence < min(end, recordedEnd) && err == nil; sequence++ {
		if listed, earlier := rungs[sequence-first], record.rungs[sequence-record.firstSequence]; listed != earlier {
			err = fmt.Errorf("segment %d is of %s, and was listed from %s", sequence, s.names[listed], s.names[earlier])
		}
	}
	if end >= recordedEnd {
		record.firstSequence, record.rungs = first, rungs
	}
	return err
}

// checkCeilings expects each recorded segment from the highest rendition that its size and its decision permit. findCeiling returns
// the ceiling of a segment that ends at a time, unless that is not known yet.
func (s *stream) checkCeilings(record *playlistRecord, findCeiling func(end time.Time) (kbps int64, isKnown bool)) (err error) {
	record.verifiedEnd = max(record.verifiedEnd, record.firstSequence)
	for ; record.verifiedEnd < record.firstSequence+int64(len(record.rungs)); record.verifiedEnd++ {
		sequence, expected := record.verifiedEnd, record.rung
		ceilingKbps, isKnown := findCeiling(s.getStartTime(sequence + 1))
		if !isKnown {
			break
		}
		if s.names[expected] != audioName {
			sizeFactor := float64(s.computeSize(expected, sequence)) / float64(s.getMeanBytes(expected))
			ceilingKbps = min(ceilingKbps, gate.LimitBySize(int64(s.ladderKbps[expected]), sizeFactor))
			for expected > 0 && int64(s.ladderKbps[expected]) > ceilingKbps {
				expected--
			}
		}
		if listed := int(record.rungs[sequence-record.firstSequence]); listed != expected && err == nil {
			err = fmt.Errorf("segment %d is of %s, expected %s", sequence, s.names[listed], s.names[expected])
		}
	}
	return err
}
