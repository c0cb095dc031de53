package gate

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/require"
)

func TestPlaylistMatchesRenditionsWithDifferentNumbersByDate(t *testing.T) {
	for date, expected := range map[string]string{
		"#EXT-X-PROGRAM-DATE-TIME:2030-06-01T12:00:00.000+0000": "../300/1000.m4s ../300/1001.m4s ../300/1002.m4s",
		"#EXT-X-INDEPENDENT-SEGMENTS":                           "1010.m4s 1011.m4s 1012.m4s",
	} {
		runGate(t, false, func(f *fixture) {
			f.ceilingRung = 0
			for kbps, first := range map[int64]int{300: 1000, 1500: 1010} {
				f.publishPlaylist(kbps, first, first+2)
				path := fmt.Sprintf("/live/%d/media.m3u8", kbps)
				f.files[path] = strings.Replace(f.files[path], "#EXTINF", date+"\n#EXT-X-KEY:METHOD=AES-128,URI=\"https://k.example/\"\n#EXTINF", 1)
			}
			f.expectEqual("segments", strings.Join(f.listURIs()[1:], " "), expected)
			body := f.get("/live/1500/media.m3u8").Body
			f.expectEqual("the numbering is the requested one", strings.Contains(body, "SEQUENCE:1010"), true)
			f.expectEqual("a moved segment keeps its IV", strings.Contains(body, fmt.Sprintf("IV=0x%032X", 1001)), strings.Contains(expected, "300"))
		})
	}
}

func TestHoldBackIsAtLeastThreeTargetDurations(t *testing.T) {
	for seconds, expected := range map[float64]string{6: "HOLD-BACK=9\n", 10: "HOLD-BACK=10\n"} {
		if body := hls.AddHoldBack("#EXTM3U\r\n#EXT-X-TARGETDURATION:3\r\n", seconds, 0); !strings.Contains(body, expected) {
			t.Errorf("the playlist for %v is %q, expected %q", time.Duration(seconds)*time.Second, body, expected)
		}
	}
}

func TestCutReachesChromiumBehindTheLiveEdgeOfASelfContainedStream(t *testing.T) {
	const chromium = "Mozilla/5.0 Chrome/140.0.0.0 Safari/537.36"
	runGate(t, false, func(f *fixture) {
		target, _ := f.gate.Routes.findRoute("/live/master.m3u8", "")
		target.stream.IsSelfContained = true
		getKbps := func(number int, agent, span string) int64 {
			return f.send(Request{Path: fmt.Sprintf("/live/1500/%d.m4s", number), UserAgent: agent, Range: span}).Kbps
		}
		f.publishPlaylists(1, 100)
		f.expectEqual("bitrate before the cut", getKbps(49, chromium, ""), 1500)
		f.pushCeiling(0)
		f.expectEqual("bitrate after the cut", getKbps(50, chromium, ""), 300)
		f.expectEqual("bitrate of its resumed download", getKbps(50, chromium, "bytes=100-"), 300)
		f.expectEqual("bitrate of an earlier resumed download", getKbps(49, chromium, "bytes=100-"), 1500)
		f.expectEqual("bitrate for another decoder", getKbps(51, "AppleCoreMedia/1.0.0", ""), 1500)
		original := f.files["/live/300/media.m3u8"]
		for name, replacement := range map[string]string{"another time": "SEQUENCE:2", "a key": "SEQUENCE:1\n#EXT-X-KEY:METHOD=AES-128,URI=\"key\""} {
			f.files["/live/300/media.m3u8"] = strings.Replace(original, "SEQUENCE:1", replacement, 1)
			f.expectEqual("bitrate if the substitute has "+name, getKbps(52, chromium, ""), 1500)
		}
	})
}

// A listed segment must keep its URL. Unless it is self-contained, a cut reaches a player behind the live edge only through its token bucket.
func TestCutLimitsOnlyTheBytesOfAPlayerBehindTheLiveEdge(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.get("/live/64/0.m4s")
		time.Sleep(admissionWindow)
		f.publishPlaylists(1, 100)
		f.listURIs()
		f.pushCeiling(0)
		f.publishPlaylists(1, 101)
		uris := f.listURIs()
		f.expectEqual("a listed segment is the ceiling's", strings.Contains(uris[50], "300/"), false)
		f.expectEqual("the new segment is the ceiling's", strings.Contains(uris[len(uris)-1], "300/"), true)
		time.Sleep(cutGrace)
		start := time.Now()
		var bitCount int64
		for number := 50; number < 60; number++ {
			bitCount += 8 * f.get("/live/1500/%d.m4s", number).MaxBytes
		}
		if limit := computeBucketKbps(0) * (time.Since(start).Milliseconds() + depthMs); bitCount == 0 || bitCount > limit {
			t.Errorf("the player got %d bits after the cut, expected 1 to %d", bitCount, limit)
		}
	})
}

func TestPlaylistOfAModuleIsNotRewritten(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		grant := f.buildGrant(10_000)
		grant.Flags = EnforcedByPlayer
		f.session.AcceptPush(grant, f.signGrant(grant), time.Now())
		f.publishPlaylists(1, 2)
		f.expectEqual("playlist", f.listURIs(), "[init.mp4 1.m4s 2.m4s]")
	})
}

func TestPlaylistStaysRewrittenWhileAnEncoderLags(t *testing.T) {
	for _, lateKbps := range []int64{300, 1500} {
		// The second sequence exceeds the window of 5 segments.
		for _, lags := range [][]int{{3, 4, 0}, {0, 3, 8, 0}} {
			runGate(t, false, func(f *fixture) {
				f.ceilingRung = 0
				for step, lag := range lags {
					last := 20 + 10*step
					f.publishPlaylists(last-4, last)
					f.publishPlaylist(lateKbps, last-4-lag, last-lag)
					uris := f.listURIs()
					f.expectEqual(fmt.Sprintf("lowest rendition's URIs in %v", uris), strings.Count(fmt.Sprint(uris), "../300/"), len(uris))
					f.expectEqual("the playlist has segments", len(uris) > 0, lag < 5)
				}
			})
		}
	}
}

func TestPlaylistKeepsItsNumbersAroundAnInsertWithEarlierDates(t *testing.T) {
	const windowLength = 8
	for _, insertAge := range []time.Duration{24 * time.Hour, 8 * time.Second} {
		for _, offset := range []int{0, 100} {
			runGate(t, false, func(f *fixture) {
				f.ceilingRung = 0
				start := time.Now()
				for first := range 15 {
					var expected []string
					for kbps, firstSequence := range map[int]int{300: first, 1500: first + offset} {
						text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstSequence)
						expected = nil
						for number := first; number < first+windowLength; number++ {
							date := start.Add(time.Duration(number) * 2 * time.Second)
							if number >= 10 && number < 13 {
								date = date.Add(-insertAge)
							}
							text += fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:2,\n%d.m4s\n", date.Format(time.RFC3339), number)
							expected = append(expected, fmt.Sprintf("../300/%d.m4s", number))
						}
						f.files[fmt.Sprintf("/live/%d/media.m3u8", kbps)] = text
					}
					f.expectEqual(fmt.Sprintf("segments for an insert of age %v and the offset %d", insertAge, offset), f.listURIs(), expected)
					f.expectEqual("the numbering is the requested one",
						strings.Contains(f.get("/live/1500/media.m3u8").Body, fmt.Sprintf("MEDIA-SEQUENCE:%d\n", first+offset)), true)
				}
			})
		}
	}
}

// publishDatedPlaylist lists one segment for each of startSeconds.
func (f *fixture) publishDatedPlaylist(kbps, firstSequence int, isDated bool, startSeconds []int) {
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstSequence)
	for index, second := range startSeconds {
		if isDated && (index == 0 || second != startSeconds[index-1]+2) {
			text += "#EXT-X-PROGRAM-DATE-TIME:" + time.Unix(int64(second), 0).UTC().Format(time.RFC3339) + "\n"
		}
		text += fmt.Sprintf("#EXTINF:2,\n%d.m4s\n", second)
	}
	f.files[fmt.Sprintf("/live/%d/media.m3u8", kbps)] = text
}

func TestPlaylistOutlivesTheFaultsOfALowerEncoder(t *testing.T) {
	const stopStep, switchStep = 20, 18
	for name, test := range map[string]struct {
		isDated, isRenumbered                bool
		windowLength, restartStep, topOffset int
	}{
		"restart from 0":                  {false, true, 10, 23, 0},
		"restart from 0 in a long window": {false, true, 100, 21, 0},
		"restart from 0 with dates":       {true, true, 10, 23, 0},
		"restart with the next number":    {true, false, 10, 23, 0},
		"restart after a window":          {true, false, 10, 35, 0},
		"stop with different numbers":     {true, false, 30, 1000, 10},
	} {
		runGate(t, false, func(f *fixture) {
			f.ceilingRung = 0
			startSeconds := map[int][]int{}
			listedURIs := map[string]string{}
			for step := range 80 {
				time.Sleep(2 * time.Second)
				if step == test.restartStep && test.isRenumbered {
					startSeconds[300] = nil
				}
				for kbps, offset := range map[int]int{300: 0, 700: 0, 1500: test.topOffset} {
					if kbps != 300 || step < stopStep || step >= test.restartStep {
						startSeconds[kbps] = append(startSeconds[kbps], 2*step)
					}
					first := max(0, len(startSeconds[kbps])-test.windowLength)
					f.publishDatedPlaylist(kbps, first+offset, test.isDated, startSeconds[kbps][first:])
				}
				path := "/live/1500/media.m3u8"
				if step >= switchStep && test.topOffset != 0 {
					path = "/live/700/media.m3u8"
				}
				playlist, err := hls.ParseMediaPlaylist(path, f.get("%s", path).Body)
				require.NoError(f.t, err)
				lastSecond := -100
				for index, segment := range playlist.Segments {
					key := fmt.Sprint(path, playlist.FirstSequence+int64(index))
					second, _ := strconv.Atoi(strings.TrimSuffix(filepath.Base(segment.URI), ".m4s"))
					if listedURIs[key] = cmp.Or(listedURIs[key], segment.URI); listedURIs[key] != segment.URI || index > 0 && second != lastSecond+2 {
						f.t.Fatalf("%s, step %d: %s follows second %d, and was first listed as %s", name, step, segment.URI, lastSecond, listedURIs[key])
					}
					lastSecond = second
				}
				if lastSecond < 2*(step-3) {
					f.t.Fatalf("%s, step %d: the playlist ends at second %d", name, step, lastSecond)
				}
			}
		})
	}
}

func TestRewrittenPlaylistKeepsItsOnlyDate(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		f.publishDatedPlaylist(300, 0, true, []int{0, 2, 4})
		f.publishDatedPlaylist(1500, 1, true, []int{2, 4, 6})
		f.expectEqual("date count", strings.Count(f.get("/live/1500/media.m3u8").Body, "DATE-TIME:1970-01-01T00:00:02Z"), 1)
	})
}

func TestPlaylistRecoversFromAPartialReadOfALowerOne(t *testing.T) {
	for _, first := range []int{0, 90} {
		runGate(t, false, func(f *fixture) {
			f.ceilingRung = 0
			f.publishPlaylists(first, first+9)
			expected := f.listURIs()
			f.publishPlaylist(300, first, first+2)
			f.expectEqual("playlist during the write", f.listURIs(), expected[:4])
			f.publishPlaylists(first, first+9)
			f.expectEqual("playlist after the write", f.listURIs(), expected)
		})
	}
}

func TestBlockingReloadUsesTheNumberingOfEachRendition(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.ceilingRung = 0
		for kbps, first := range map[int64]int{300: 1000, 1500: 1010} {
			path := fmt.Sprintf("/live/%d/media.m3u8", kbps)
			// The origin answers a blocking request only for its own next segment.
			for index, uri := range []string{fmt.Sprintf("%s?_HLS_msn=%d&_HLS_part=0", path, first+2), path} {
				f.publishPlaylist(kbps, first, first+2-index)
				f.files[uri] = strings.Replace(f.files[path], "#EXTINF", "#EXT-X-PROGRAM-DATE-TIME:2030-06-01T12:00:00Z\n#EXTINF", 1)
			}
		}
		request := Request{Path: "/live/1500/media.m3u8", Query: "_HLS_msn=1012&_HLS_part=0"}
		for range 2 {
			f.expectEqual("the playlist ends with the awaited segment", strings.HasSuffix(f.send(request).Body, "../300/1002.m4s\n"), true)
		}
		delete(f.files, "/live/300/media.m3u8?_HLS_msn=1002&_HLS_part=0")
		f.expectEqual("the playlist ends with the last segment of a late encoder", strings.HasSuffix(f.send(request).Body, "../300/1001.m4s\n"), true)
	})
}

func TestHoldBackFollowsTheNominalSegmentDurationUnlessThatIsFarOff(t *testing.T) {
	for duration, expected := range map[string]string{"1.6": "14", "2.5": "14", "1.2": "9", "3": "24"} {
		playlist := "#EXTM3U\n#EXT-X-TARGETDURATION:3\n" + strings.Repeat("#EXTINF:"+duration+",\n1.m4s\n", 10)
		if body := hls.AddHoldBack(playlist, 32, 2); !strings.Contains(body, "HOLD-BACK="+expected+"\n") {
			t.Errorf("the playlist of 10 segments of %s s starts with %.60q, expected HOLD-BACK=%s", duration, body, expected)
		}
	}
}

func TestHoldBackStaysInsideTheLiveWindow(t *testing.T) {
	for segmentCount, expected := range map[int]string{2: "6", 5: "6", 10: "16", 18: "32", 1800: "32"} {
		for _, duration := range []string{"2", "1.984", "2.005"} {
			playlist := "#EXTM3U\r\n#EXT-X-TARGETDURATION:2\r\n" + strings.Repeat("#EXTINF:"+duration+",\r\n1.m4s\r\n", segmentCount)
			if body := hls.AddHoldBack(playlist, 32, 0); !strings.Contains(body, "HOLD-BACK="+expected+"\n") {
				t.Errorf("the playlist of %d segments of %s s starts with %.60q, expected HOLD-BACK=%s", segmentCount, duration, body, expected)
			}
			if body := hls.AddHoldBack(playlist+"#EXT-X-ENDLIST\r\n", 32, 0); !strings.Contains(body, "HOLD-BACK="+expected+"\n") {
				t.Errorf("the ended playlist of %d segments starts with %.60q, expected HOLD-BACK=%s", segmentCount, body, expected)
			}
		}
	}
}
