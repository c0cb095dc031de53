package durable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// maxSearchedFrameSize bounds the checksums that the search for the next valid frame computes.
const maxSearchedFrameSize = 2 << 20

// SplitFrames returns all valid frames of content, a file to which frames are appended. It returns ErrDamaged with them, unless
// the only other bytes are those of an unfinished last write.
func SplitFrames(content []byte) (frames [][]byte, err error) {
	for offset := 0; offset < len(content); {
		rest := content[offset:]
		size := measureValidFrame(rest, maxFrameSize)
		if size > 0 {
			frames = append(frames, rest[:size])
		} else if size = findValidFrame(rest); err == nil && (size < len(rest) || !isUnfinishedWrite(rest)) {
			err = fmt.Errorf("%w at offset %d", ErrDamaged, offset)
		}
		offset += size
	}
	return frames, err
}

// measureValidFrame returns 0 unless data starts with a valid frame of at most maxSize bytes.
func measureValidFrame(data []byte, maxSize int) int {
	if len(data) < FrameHeaderSize || GetFrameSize(data) > min(len(data), maxSize) || !hasValidChecksum(data[:GetFrameSize(data)]) {
		return 0
	}
	return GetFrameSize(data)
}

// findValidFrame returns the offset of the first valid frame in data, or len(data).
func findValidFrame(data []byte) (offset int) {
	for offset < len(data) && measureValidFrame(data[offset:], maxSearchedFrameSize) == 0 {
		offset++
	}
	return offset
}

// isUnfinishedWrite reports whether tail is a proper prefix of a frame, which a power loss may have padded with zeros. If the
// checksum matches all of tail, only the frame's length is wrong.
func isUnfinishedWrite(tail []byte) bool {
	written := bytes.TrimRight(tail, "\x00")
	return len(written) < FrameHeaderSize ||
		len(written) < GetFrameSize(tail) && crc32.Checksum(tail[FrameHeaderSize:], crcTable) != binary.LittleEndian.Uint32(tail[4:])
}
