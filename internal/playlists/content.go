package playlists

import (
	"strings"
	"sync"

	"kiwara.example/steer/internal/base/memo"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/gate/manifest"
)

const (
	// maxDocumentCount is the number of streams for which one text is kept parsed. Each version of a stream map has its own.
	maxDocumentCount = 4
	// maxLimitedMPDCount exceeds the rungs of a ladder.
	maxLimitedMPDCount = 64
)

// fileContent is one text of a file, with all that follows from it for every group.
type fileContent struct {
	text      string
	documents memo.Map[*gate.Stream, *document]
}

// document is a fileContent as a playlist or an MPD of one stream. Its functions run once, and their results must not be modified.
type document struct {
	isHLS, isLowLatency bool
	// getUnlimitedText returns the HLS playlist as the packager lists it.
	getUnlimitedText func() []byte
	getMediaPlaylist func() (*hls.MediaPlaylist, error)
	getMPD           func() (*manifest.SharedMPD, error)
	// texts is that of the media playlist.
	texts *hls.TextCache
	// limitedMPDs is keyed by the ceiling in kbit/s.
	limitedMPDs memo.Map[int64, limitedMPD]
}

// limitedMPD has the results of manifest.SharedMPD.Limit.
type limitedMPD struct {
	parts   [][]byte
	problem error
}

// openDocument returns c as the file at path of stream.
func (c *fileContent) openDocument(stream *gate.Stream, path string) *document {
	return c.documents.Get(stream, maxDocumentCount, func() *document {
		text := c.text
		if strings.Contains(text, hls.TargetDurationTag) {
			text = hls.AddHoldBack(stream.NormalizePlaylist(path, text), stream.HoldBackSeconds, stream.SegmentSeconds)
		}
		return &document{
			isHLS: hls.IsPlaylist(text), isLowLatency: strings.Contains(text, "#EXT-X-PART-INF:"), texts: hls.NewTextCache(len(text)),
			getUnlimitedText: sync.OnceValue(func() []byte { return []byte(disableBlockingReload(text)) }),
			getMediaPlaylist: sync.OnceValues(func() (*hls.MediaPlaylist, error) { return parseMediaPlaylist(path, text) }),
			getMPD:           sync.OnceValues(func() (*manifest.SharedMPD, error) { return manifest.ParseSharedMPD(text) }),
		}
	})
}

func parseMediaPlaylist(path, text string) (*hls.MediaPlaylist, error) {
	playlist, err := hls.ParseMediaPlaylist(path, text)
	if err != nil {
		return nil, err
	}
	for index, line := range playlist.Header {
		playlist.Header[index] = disableBlockingReload(line)
	}
	return playlist, nil
}

// disableBlockingReload withdraws the packager's offer to delay a response until its next segment. A shared playlist does not do that.
func disableBlockingReload(text string) string {
	var edited strings.Builder
	edited.Grow(len(text))
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "#EXT-X-SERVER-CONTROL:") {
			line = strings.Replace(line, "CAN-BLOCK-RELOAD=YES", "CAN-BLOCK-RELOAD=NO", 1)
		}
		edited.WriteString(line)
	}
	return edited.String()
}
