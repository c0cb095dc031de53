package hls

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestSegmentKeepsWhatItInheritsInAnotherPlaylist(t *testing.T) {
	const text = `#EXTM3U
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-MAP:URI="init.mp4"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://NAME,1"
#EXTINF:2,
#EXT-X-BYTERANGE:100@50
all.mp4
#EXTINF:2,
#EXT-X-BYTERANGE:30
all.mp4
#EXT-X-PART:DURATION=0.2,URI="9.0.mp4"
#EXT-X-RENDITION-REPORT:URI="other.m3u8"
`
	parse := func(name string) *MediaPlaylist {
		playlist, err := ParseMediaPlaylist("/live/"+name+"/media.m3u8", byteOrderMark+strings.ReplaceAll(text, "NAME", name))
		require.NoError(t, err)
		return playlist
	}
	high := parse("high")
	copy(high.Segments[1:], parse("low").Segments[1:])
	const expected = `#EXTM3U
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-MAP:URI="init.mp4"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://high,1"
#EXTINF:2,
#EXT-X-BYTERANGE:100@50
all.mp4
#EXT-X-KEY:METHOD=NONE
#EXT-X-MAP:URI="../low/init.mp4"
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://low,1"
#EXTINF:2,
#EXT-X-BYTERANGE:30@150
../low/all.mp4
#EXT-X-PART:DURATION=0.2,URI="../low/9.0.mp4"
#EXT-X-RENDITION-REPORT:URI="other.m3u8"
`
	if actual := high.KeepSegments().Format(); actual != expected {
		t.Errorf("the playlist is\n%s\nexpected\n%s", actual, expected)
	}
}
