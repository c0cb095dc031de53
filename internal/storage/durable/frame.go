package durable

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/vfs"
)

// FrameHeaderSize covers the payload's length and its CRC-32C, both little-endian.
const FrameHeaderSize = 8

// maxFrameSize exceeds a block of the largest entries with a snapshot. It bounds the memory that a damaged header can claim.
const maxFrameSize = 256 << 20

var (
	// ErrTorn means that the data ends inside a frame.
	ErrTorn = errors.New("incomplete frame")
	// ErrDamaged means that a frame fails its checksum.
	ErrDamaged = errors.New("damaged frame")
	// ErrFormatVersion means that a file was written by an incompatible release. Such a file is never repaired.
	ErrFormatVersion = errors.New("unsupported format version")

	crcTable = crc32.MakeTable(crc32.Castagnoli)
)

// AppendFrame appends content, whose encoding must not be empty, to buffer.
func AppendFrame(buffer []byte, content proto.Message) []byte {
	payload := message.Encode(content)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	return append(binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(payload, crcTable)), payload...)
}

// GetFrameSize returns the size of the frame that starts with header.
func GetFrameSize(header []byte) int {
	return FrameHeaderSize + int(binary.LittleEndian.Uint32(header))
}

// ParseFrame decodes the first frame of data into content, and returns its size, or ErrTorn or ErrDamaged.
func ParseFrame(data []byte, content proto.Message) (size int, err error) {
	if len(data) < FrameHeaderSize || len(data) < GetFrameSize(data) {
		return 0, ErrTorn
	}
	size = GetFrameSize(data)
	if !hasValidChecksum(data[:size]) || proto.Unmarshal(data[FrameHeaderSize:size], content) != nil {
		return 0, ErrDamaged
	}
	return size, nil
}

func hasValidChecksum(frame []byte) bool {
	payload := frame[FrameHeaderSize:]
	// Zeros, which a power loss can leave, would pass as an empty frame.
	return len(payload) > 0 && crc32.Checksum(payload, crcTable) == binary.LittleEndian.Uint32(frame[4:])
}

// ReadFrames returns the content of the file at path, up to and including its first frame that is torn or damaged.
func ReadFrames(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content bytes.Buffer
	for isValid := true; isValid; {
		if isValid, err = readFrame(file, &content); err != nil {
			return nil, err
		}
	}
	return content.Bytes(), nil
}

// CheckFrames returns an error if the file at path is missing or unreadable, or does not start with size bytes of valid
// frames. It may run beside an append.
func CheckFrames(fileSystem vfs.FS, path string, size int) error {
	validSize, err := measureValidFrames(fileSystem, path)
	if IsTransient(err) || err == nil && validSize >= size {
		return nil
	}
	return fmt.Errorf("%s has %d valid bytes, expected %d: %w", path, validSize, size, cmp.Or(err, ErrDamaged))
}

// measureValidFrames returns the size of the frames in the file at path before the first that is torn or damaged.
func measureValidFrames(fileSystem vfs.FS, path string) (size int, err error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	for frame := new(bytes.Buffer); ; frame.Reset() {
		if isValid, err := readFrame(reader, frame); !isValid {
			return size, err
		}
		size += frame.Len()
	}
}

// readFrame appends the next frame of source, or what there is of it, to content. The end of source is no error.
func readFrame(source io.Reader, content *bytes.Buffer) (isValid bool, err error) {
	start := content.Len()
	_, err = io.CopyN(content, source, FrameHeaderSize)
	if err == nil && GetFrameSize(content.Bytes()[start:]) <= maxFrameSize {
		_, err = io.CopyN(content, source, int64(GetFrameSize(content.Bytes()[start:])-FrameHeaderSize))
	}
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return err == nil && hasValidChecksum(content.Bytes()[start:]), err
}
