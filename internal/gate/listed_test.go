package gate

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/require"
)

// appendLines adds lines to the playlist of each rendition, with its bitrate in place of KBPS.
func (f *fixture) appendLines(lines ...string) {
	for _, kbps := range ladderKbps {
		f.files[fmt.Sprintf("/live/%d/media.m3u8", kbps)] += strings.ReplaceAll(strings.Join(lines, "\n"), "KBPS", fmt.Sprint(kbps)) + "\n"
	}
}

func (f *fixture) getStream() *Stream { return f.gate.Routes.listed[0].stream }

func TestFilesThatAPlaylistGainsAreServed(t *testing.T) {
	for _, substitute := range []bool{false, true} {
		runGate(t, substitute, func(f *fixture) {
			f.publishPlaylists(1, 2)
			f.expectEqual("status before the break", f.get("/ads/f3a/700_a.ts").Status, statusNotFound)
			f.appendLines("#EXT-X-DISCONTINUITY", `#EXT-X-KEY:METHOD=AES-128,URI="../keys/c0ffee?v=1"`, `#EXT-X-MAP:URI="/ads/f3a/KBPS.mp4"`,
				"#EXTINF:2,", "../../ads/f3a/KBPS_a.ts", "#EXTINF:2,", "https://ads.example/foreign.ts")
			for _, path := range []string{"/ads/f3a/700_a.ts", "/ads/f3a/700.mp4", "/live/keys/c0ffee"} {
				f.expectEqual("the file of "+path, f.get("%s", path).MediaURI, path)
			}
			f.expectEqual("bitrate of an advertisement", f.get("/ads/f3a/700_a.ts").Kbps, 700)
			f.publishPlaylists(9, 10)
			for _, path := range []string{"/ads/f3a/700_b.ts", "/foreign.ts"} {
				f.expectEqual("status of "+path, f.get("%s", path).Status, statusNotFound)
			}
			f.expectEqual("a file that has just left the window", f.get("/ads/f3a/300_a.ts").MediaURI, "/ads/f3a/300_a.ts")
			time.Sleep(listedLifetime + time.Second)
			f.get("/unknown")
			f.expectEqual("its status after the lifetime", f.get("/ads/f3a/300_a.ts").Status, statusNotFound)
		})
	}
}

func TestAssetsOfInterstitialsAreServedToANewSession(t *testing.T) {
	for _, path := range []string{"/promo/main.m3u8", "/promo/low/a.ts", "/breaks/1.json", "/breaks/second/b.ts"} {
		runGate(t, false, func(f *fixture) {
			f.publishPlaylists(1, 2)
			f.appendLines(`#EXT-X-DATERANGE:ID="a",X-ASSET-URI="../../promo/main.m3u8"`, `#EXT-X-DATERANGE:ID="b",X-ASSET-LIST="../../breaks/1.json?id=7"`)
			f.files["/promo/main.m3u8"] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow/media.m3u8\n"
			f.files["/promo/low/media.m3u8"] = "#EXTM3U\n#EXT-X-DATERANGE:ID=\"loop\",X-ASSET-URI=\"../main.m3u8\"\n#EXTINF:2,\na.ts\n#EXT-X-ENDLIST\n"
			f.files["/breaks/1.json"] = `{"ASSETS": [{"URI": "second/media.m3u8", "DURATION": 2}]}`
			f.files["/breaks/second/media.m3u8"] = "#EXTM3U\n#EXTINF:2,\nb.ts\n#EXT-X-ENDLIST\n"
			if response := f.get("%s", path); response.MediaURI != path && response.Status != statusOK {
				f.t.Errorf("%s gets %+v", path, response)
			}
		})
	}
}

func TestListedFileIsServedOnlyToTheChannelsThatListIt(t *testing.T) {
	var streams []Stream
	for _, channel := range []string{"news", "default"} {
		stream := newStream(channel, "/"+channel)
		stream.Ladders[0][0].Playlist = "/" + channel + "/media.m3u8"
		streams = append(streams, stream)
	}
	for path, isServed := range map[string]bool{"/ads/shared.ts": true, "/ads/default.ts": true, "/ads/news.ts": false} {
		runGate(t, false, func(f *fixture) {
			var err error
			f.gate.Routes, err = parseStreams(streams...)
			require.NoError(f.t, err)
			for _, stream := range streams {
				f.files[stream.Ladders[0][0].Playlist] = "#EXTM3U\n#EXTINF:2,\n../ads/shared.ts\n#EXTINF:2,\n../ads/" + stream.Channel + ".ts\n"
			}
			// The first request has no channel, and finds the files of news.
			f.get("/ads/shared.ts")
			f.expectEqual(path+" is served", f.get("%s", path).MediaURI != "", isServed)
		})
	}
}

func TestStitchedAdvertisementFollowsTheCeilingWithSubstitution(t *testing.T) {
	runGate(t, true, func(f *fixture) {
		f.ceilingRung = 0
		f.publishPlaylists(1, 1)
		f.appendLines("#EXT-X-DISCONTINUITY", `#EXT-X-MAP:URI="../ads/KBPS.mp4"`, "#EXTINF:2,", "../ads/KBPS_a.m4s",
			"#EXT-X-DISCONTINUITY", `#EXT-X-MAP:URI="init.mp4"`, "#EXTINF:2,", "3.m4s")
		f.expectEqual("playlist", f.listURIs(), "[init.mp4 1.m4s ../ads/300.mp4 ../ads/300_a.m4s init.mp4 3.m4s]")
	})
}

// hungOrigin never answers for the playlist of the lowest rendition.
type hungOrigin struct{ *fixture }

func (o hungOrigin) ReadFile(ctx context.Context, uri string) (int, string) {
	if uri == "/live/300/media.m3u8" {
		time.Sleep(30 * time.Second)
	}
	return o.fixture.ReadFile(ctx, uri)
}

func TestHungPlaylistDelaysNoFileOfAnother(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.publishPlaylists(1, 1)
		f.appendLines("#EXTINF:2,", "../ads/KBPS.ts")
		start := time.Now()
		response := f.gate.Serve(f.t.Context(), hungOrigin{f}, f.session, Request{Path: "/s/" + testToken + "/live/ads/700.ts"})
		if response.MediaURI == "" || time.Since(start) > scanInterval {
			f.t.Errorf("the response is %+v after %v", response, time.Since(start))
		}
	})
}

type readCounter struct {
	*fixture
	readCount atomic.Int64
}

func (c *readCounter) ReadFile(ctx context.Context, uri string) (int, string) {
	c.readCount.Add(1)
	return c.fixture.ReadFile(ctx, uri)
}

func TestRequestsForUnknownPathsShareAScan(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.publishPlaylists(1, 2)
		platform := &readCounter{fixture: f}
		var requests sync.WaitGroup
		for index := range 1000 {
			requests.Go(func() {
				f.gate.Serve(f.t.Context(), platform, &Session{}, Request{Path: fmt.Sprintf("/s/%s/unknown/%d", testToken, index)})
			})
		}
		requests.Wait()
		if count, limit := platform.readCount.Load(), 2*int64(len(f.getStream().Ladders[0])); count > limit {
			f.t.Errorf("1000 requests read %d playlists, expected at most %d", count, limit)
		}
	})
}

func TestPlaylistIsServedWithRelativeURIsAndWithoutVariables(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		f.getStream().Resolver = hls.Resolver{Origins: []string{"https://origin.example/live/"}, Variables: map[string]string{"host": "origin.example"}}
		for _, kbps := range ladderKbps {
			f.files[fmt.Sprintf("/live/%d/media.m3u8", kbps)] = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
		}
		f.appendLines(`#EXT-X-DEFINE:IMPORT="host"`, `#EXT-X-DEFINE:NAME="rate",VALUE="KBPS"`, `#EXT-X-DEFINE:QUERYPARAM="id"`, `#EXT-X-MAP:URI="/live/{$rate}/init.mp4"`,
			"#EXTINF:2,", "https://{$host}/live/{$rate}/1.m4s?id={$id}", "#EXTINF:2,", "https://ads.example/{$rate}.m4s")
		f.expectEqual("playlist", f.listURIs(), "[../300/init.mp4 ../300/1.m4s?id={$id} https://ads.example/300.m4s]")
	})
}

func TestGapOfALowerRenditionIsFilledFromAnother(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		f.publishPlaylists(1, 3)
		f.files["/live/300/media.m3u8"] = strings.Replace(f.files["/live/300/media.m3u8"], "2.m4s", "#EXT-X-GAP\nmissing.m4s", 1)
		for range 2 {
			f.expectEqual("playlist", f.listURIs(), "[../300/init.mp4 ../300/1.m4s ../700/init.mp4 ../700/2.m4s ../300/init.mp4 ../300/3.m4s]")
		}
	})
}

func TestRewrittenPlaylistAnnouncesEachInterstitialOnce(t *testing.T) {
	const dateRange = `#EXT-X-DATERANGE:ID="a",X-ASSET-URI="promo.m3u8"` + "\n"
	for _, lowerWindow := range [][2]int{{1, 3}, {2, 3}, {1, 2}} {
		for _, nextLine := range []string{"#EXTINF:2,\r\n1.m4s", "#EXTINF:2,\r\n3.m4s"} {
			runGate(t, false, func(f *fixture) {
				f.ceilingRung = 0
				f.publishPlaylist(1500, 1, 3)
				f.publishPlaylist(300, lowerWindow[0], lowerWindow[1])
				f.files["/live/1500/media.m3u8"] = strings.Replace(f.files["/live/1500/media.m3u8"], nextLine, dateRange+nextLine, 1)
				f.files["/live/300/media.m3u8"] = strings.Replace(f.files["/live/300/media.m3u8"], "#EXTINF", dateRange+"#EXTINF", 1)
				if body := f.get("/live/1500/media.m3u8").Body; strings.Count(body, dateRange) != 1 || !strings.Contains(body, "../300/2.m4s") {
					f.t.Errorf("with the lower window %v, the playlist is\n%s", lowerWindow, body)
				}
			})
		}
	}
}
