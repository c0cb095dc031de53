package direct

import (
	"strconv"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/protocol/player"
)

// playlistBytes is the size of a media playlist's response.
const playlistBytes = 700

// lineFormatter writes log lines in the format of pop.conf. Its buffers are reused for each line.
type lineFormatter struct {
	prefix, cmcd, line []byte
	// requestID is that of the last line. It starts at a random number.
	requestID uint64
}

// formatLines passes handle the lines of one attempt at a segment: video, audio, and the playlist of each. Their bytes sum to
// byteCount, which is below the bill by the protocol overhead.
func (c *Client) formatLines(record *polling.Record, byteCount int64, handle func(line []byte)) {
	f, m := &c.logs.formatter, &record.Measurement
	pop := &c.Topology.Pops[m.Path]
	f.prefix = strconv.AppendFloat(append(f.prefix[:0], `{"time":`...), float64(m.At)/1000, 'f', 3, 64)
	f.prefix = append(append(f.prefix, `,"pop":"`...), pop.Name...)
	f.prefix = c.tokens.AppendSigned(append(f.prefix, `","token":"`...), &record.State)
	formatLine := func(path string, kbps uint32, status string, byteCount int64, cmcd []byte) {
		line := append(append(append(f.line[:0], f.prefix...), `","path":"`...), path...)
		line = strconv.AppendUint(append(line, `","kbps":`...), uint64(kbps), 10)
		line = append(append(line, `,"status":"`...), status...)
		line = strconv.AppendInt(append(line, `","refusal":"","bytes":`...), byteCount, 10)
		line = appendEscapedCMCD(append(line, `,"duration":0.213,"cmcd":"`...), cmcd)
		line = append(line, ",,,,"...)
		if pop.IsDeclared {
			f.requestID++
			line = strconv.AppendUint(append(line, `","request_id":"`...), f.requestID, 16)
		}
		line = append(line, "\"}\n"...)
		f.line = line
		handle(line)
	}
	f.cmcd = append(client.AppendCMCD(f.cmcd[:0], m), ",ot=v"...)
	if m.ErrorCount > 0 {
		formatLine("/live/video/segment.m4s", 0, "503", 0, f.cmcd)
		return
	}
	var audioBytes int64
	if m.Flags&player.HasSegment != 0 {
		audioBytes = byteCount - int64(m.SegmentBytes)
	}
	eachPlaylistBytes := min(playlistBytes, (byteCount-audioBytes)/4)
	formatLine("/live/video/segment.m4s", m.BitrateKbps, "200", byteCount-audioBytes-2*eachPlaylistBytes, f.cmcd)
	formatLine("/live/audio/segment.m4s", 0, "200", audioBytes, []byte("v=2,br=(128),mtp=(20000),ot=a"))
	formatLine("/live/video/index.m3u8", 0, "200", eachPlaylistBytes, []byte("v=2,mtp=(20000),ot=m"))
	formatLine("/live/audio/index.m3u8", 0, "200", eachPlaylistBytes, []byte("v=2,mtp=(20000),ot=m"))
}
