package gate

import (
	"fmt"
	"testing"
)

func TestInterleavedRangesOfASegmentAreOfOneRendition(t *testing.T) {
	for _, headers := range [][2]string{{"bytes=0-99", "bytes=100-199"}, {"bytes=100-199", "bytes=0-99"}} {
		runGate(t, true, func(f *fixture) {
			var uris [2][]string
			for index, header := range headers {
				for number := range 4 {
					uris[index] = append(uris[index], f.send(Request{Path: fmt.Sprintf("/live/1500/%d.m4s", number), Range: header}).MediaURI)
				}
			}
			f.expectEqual("files for "+headers[1], uris[1], uris[0])
		})
	}
}

func TestRestartedDownloadGetsTheNewCeiling(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.play(10)
		f.pushCeiling(0)
		for _, header := range []string{"bytes=0-99", "bytes=100-199"} {
			f.expectEqual("bitrate for "+header, f.send(Request{Path: "/live/1500/9.m4s", Range: header}).Kbps, 300)
		}
	})
}
