package gate

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// publishPlaylist lists the segments from first to last of one rendition.
func (f *fixture) publishPlaylist(kbps int64, first, last int) {
	text := fmt.Sprintf("#EXTM3U\r\n#EXT-X-TARGETDURATION:2\r\n#EXT-X-MEDIA-SEQUENCE:%d\r\n#EXT-X-MAP:URI=\"init.mp4\"\r\n", first)
	for number := first; number <= last; number++ {
		text += fmt.Sprintf("#EXTINF:2,\r\n%d.m4s\r\n", number)
	}
	f.files[fmt.Sprintf("/live/%d/media.m3u8", kbps)] = text
}

func (f *fixture) publishPlaylists(first, last int) {
	for _, kbps := range ladderKbps {
		f.publishPlaylist(kbps, first, last)
	}
}

// listURIs returns the initialization and media segments in the top rendition's playlist.
func (f *fixture) listURIs() (uris []string) {
	for _, line := range strings.Fields(f.get("/live/1500/media.m3u8").Body) {
		if uri := strings.Trim(strings.TrimPrefix(line, "#EXT-X-MAP:URI="), `"`); uri[0] != '#' {
			uris = append(uris, uri)
		}
	}
	return uris
}

func TestPlaylistListsOnlyNewSegmentsUnderANewCeiling(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.get("/live/64/0.m4s")
		time.Sleep(admissionWindow)
		f.publishPlaylists(1, 3)
		f.expectEqual("first playlist", f.listURIs(), "[init.mp4 1.m4s 2.m4s 3.m4s]")
		f.pushCeiling(0)
		f.publishPlaylist(1500, 2, 4)
		f.expectEqual("playlist before the lower segment exists", f.listURIs(), "[init.mp4 2.m4s 3.m4s]")
		f.publishPlaylists(2, 4)
		f.expectEqual("playlist after a cut", f.listURIs(), "[init.mp4 2.m4s 3.m4s ../300/init.mp4 ../300/4.m4s]")
		f.pushCeiling(2)
		time.Sleep(time.Second)
		f.publishPlaylists(3, 5)
		f.expectEqual("playlist after a raise", f.listURIs(), "[init.mp4 3.m4s ../300/init.mp4 ../300/4.m4s init.mp4 5.m4s]")
		f.publishPlaylists(100, 101)
		f.listURIs()
		f.expectEqual("remembered switches", len(f.session.state.Listings["/live/1500/media.m3u8"].Switches), 1)
		f.pushCeiling(1)
		f.publishPlaylists(0, 0)
		f.expectEqual("playlist after the packager restarted", f.listURIs(), "[../700/init.mp4 ../700/0.m4s]")
	})
}

func TestArrivalFillsItsBufferFromALowerRendition(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.publishPlaylists(1, 2)
		f.listURIs()
		time.Sleep(2 * time.Second)
		f.publishPlaylists(1, 3)
		f.expectEqual("playlist", f.listURIs(), "[../700/init.mp4 ../700/1.m4s ../700/2.m4s init.mp4 3.m4s]")
	})
}

func TestPlaylistContinuesWithAnotherRenditionAfterAnEncoderStops(t *testing.T) {
	for stoppedRung, expected := range []string{
		"../300/init.mp4 ../300/1.m4s ../700/init.mp4 ../700/2.m4s ../700/3.m4s",
		"../700/init.mp4 ../700/1.m4s ../300/init.mp4 ../300/2.m4s ../300/3.m4s",
	} {
		runGate(t, false, func(f *fixture) {
			stoppedKbps := ladderKbps[stoppedRung]
			f.ceilingRung = stoppedRung
			f.get("/live/64/0.m4s")
			time.Sleep(admissionWindow)
			for last := 1; last <= 3; last++ {
				time.Sleep(3 * time.Second)
				f.publishPlaylists(1, last)
				f.publishPlaylist(stoppedKbps, 1, 1)
				f.listURIs()
			}
			f.expectEqual("playlist after the timeout", strings.Join(f.listURIs(), " "), expected)
			f.publishPlaylists(1, 4)
			f.expectEqual("playlist after the encoder resumed", strings.Join(f.listURIs(), " "), fmt.Sprintf("%s ../%d/init.mp4 ../%[2]d/4.m4s", expected, stoppedKbps))
			f.publishPlaylists(100, 101)
			f.listURIs()
			f.expectEqual("remembered gaps and lags", len(f.session.state.Listings["/live/1500/media.m3u8"].Gaps)+len(f.session.state.Listings["/live/1500/media.m3u8"].Lags), 0)
		})
	}
}

func TestPlaylistContinuesAfterALowerPlaylistIsDeleted(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.publishPlaylists(1, 1)
		delete(f.files, "/live/700/media.m3u8")
		f.expectEqual("playlist", f.listURIs(), "[../300/init.mp4 ../300/1.m4s]")
	})
}

func TestPlaylistEndsAlthoughTheLowerRenditionsAreShorter(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		f.publishPlaylists(1, 1)
		f.publishPlaylist(1500, 1, 2)
		for path := range f.files {
			f.files[path] += "#EXT-X-ENDLIST\r\n"
		}
		f.expectEqual("playlist", f.listURIs(), "[../300/init.mp4 ../300/1.m4s init.mp4 2.m4s]")
		f.expectEqual("the playlist has ended", strings.HasSuffix(f.get("/live/1500/media.m3u8").Body, "#EXT-X-ENDLIST\n"), true)
	})
}

func TestListedSegmentKeepsItsURLWhileItsPlaylistIsMissing(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 1
		f.get("/live/64/0.m4s")
		time.Sleep(admissionWindow)
		f.publishPlaylists(1, 2)
		f.publishPlaylist(700, 1, 1)
		f.expectEqual("playlist before the timeout", f.listURIs(), "[../700/init.mp4 ../700/1.m4s]")
		time.Sleep(3 * time.Second)
		delete(f.files, "/live/700/media.m3u8")
		const listed = "../700/init.mp4 ../700/1.m4s ../300/init.mp4 ../300/2.m4s"
		f.expectEqual("playlist while the lower one is missing", f.listURIs(), "["+listed+"]")
		f.publishPlaylists(1, 3)
		f.expectEqual("playlist after the encoder resumed", f.listURIs(), "["+listed+" ../700/init.mp4 ../700/3.m4s]")
		f.publishPlaylists(4, 4)
		delete(f.files, "/live/700/media.m3u8")
		f.expectEqual("playlist after the listed segments left the window", f.listURIs(), "[../300/init.mp4 ../300/4.m4s]")
	})
}

func TestArrivalListsOnlyTheEndOfALongPlaylistBelowItsCeiling(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.publishPlaylists(1, 100)
		f.expectEqual("segments 85 and 86", f.listURIs()[85:88], "[85.m4s ../700/init.mp4 ../700/86.m4s]")
	})
}

func TestOnlyASelfRunGateMarksTheManifestOfAModule(t *testing.T) {
	markedByManifest := map[string]string{
		"#EXTM3U\nlow.m3u8": "#EXTM3U\nlow.m3u8\n# steer-gate:self-run\n", "<MPD></MPD>\n": "<MPD><!-- steer-gate:self-run --></MPD>\n",
	}
	for manifest, marked := range markedByManifest {
		for _, test := range []struct{ isSelfRun, isModule, isEdgeDown, isMarked bool }{
			{isSelfRun: true, isModule: true, isMarked: true}, {isSelfRun: true, isEdgeDown: true, isMarked: true}, {isSelfRun: true}, {isModule: true},
		} {
			runGate(t, true, func(f *fixture) {
				f.gate.IsSelfRun = test.isSelfRun
				f.files["/live/master.m3u8"] = manifest
				var platform Platform = f
				if test.isModule {
					platform = &moduleEdge{fixture: f}
				}
				if test.isEdgeDown {
					f.grantErr = errUnreachable
				}
				expected := manifest
				if test.isMarked {
					expected = marked
				}
				response := f.gate.Serve(f.t.Context(), platform, f.session, Request{Path: "/s/" + testToken + "/live/master.m3u8"})
				f.expectEqual(fmt.Sprintf("manifest for %+v", test), response.Body, expected)
			})
		}
	}
}
