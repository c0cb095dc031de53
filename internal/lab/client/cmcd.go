package client

import (
	"strconv"
	"strings"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
)

// AppendCMCD appends the dictionary in which the browser module reports m. m.Flags may have player.Resuming.
func AppendCMCD(text []byte, m *polling.Measurement) []byte {
	state := "p"
	if m.Flags&player.Stalled != 0 {
		state = "r"
	} else if m.Flags&player.Starting != 0 {
		state = "s"
	}
	text = append(text, "v=2"...)
	if m.HasState {
		text = append(append(text, ",sta="...), state...)
	}
	appendKey := func(flag player.ReportFlags, prefix string, value uint32, suffix byte) {
		if m.Flags&flag != 0 {
			text = append(strconv.AppendUint(append(text, prefix...), uint64(value), 10), suffix)
		}
	}
	appendKey(player.HasBuffer, ",bl=(", m.BufferMs, ')')
	appendKey(player.HasBitrate, ",br=(", m.BitrateKbps, ')')
	appendKey(player.HasThroughput, ",mtp=(", m.ThroughputKbps, ')')
	appendKey(player.HasSegment, `,com.kiwara-sb="`, m.SegmentBytes, '"')
	appendKey(player.HasSegment, `,com.kiwara-sd="`, m.SegmentDownloadMs, '"')
	appendKey(player.HasRequest, `,com.kiwara-age="`, m.RequestAgeMs, '"')
	appendKey(player.HasRequest, `,com.kiwara-bytes="`, m.RequestBytes, '"')
	appendKey(player.Resuming, `,com.kiwara-rs="`, 1, '"')
	if m.ErrorCount > 0 {
		text = append(text, `,ec=("request"`+strings.Repeat(` "request"`, int(m.ErrorCount)-1)+")"...)
	}
	return text
}
