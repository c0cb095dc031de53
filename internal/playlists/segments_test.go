package playlists

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestOversizedSegmentIsListedAtALowerRungOnAnyServer(t *testing.T) {
	f := newFixture(t)
	f.files.Store("/live/high/2.m4s", strings.Repeat("x", 1100))
	f.files.Store("/live/high/3.m4s", strings.Repeat("x", 1400))
	var requestCount atomic.Int64
	f.files.Store("/live/high/4.m4s", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "1400")
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}))
	f.publishWindow(2, 6)
	for range 3 {
		f.expectURIs("init.mp4 2.m4s low/init.mp4 low/3.m4s low/4.m4s init.mp4 5.m4s")
	}
	if count := requestCount.Load(); count != 2 {
		t.Errorf("the size of segment 4 was requested %d times, expected a failure and one retry", count)
	}
	f.publishWindow(3, 6)
	f.expectURIs("low/init.mp4 low/3.m4s low/4.m4s init.mp4 5.m4s")
}

func TestByteRangeGivesTheSizeOfASegment(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"low", "high"} {
		f.files.Store("/live/"+name+"/index.m3u8", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-PROGRAM-DATE-TIME:2023-11-14T22:13:20Z\n"+
			"#EXTINF:2,\n#EXT-X-BYTERANGE:1000@0\n0.m4s\n#EXTINF:2,\n#EXT-X-BYTERANGE:1400\n0.m4s\n")
		f.files.Store("/live/"+name+"/0.m4s", strings.Repeat("x", 2400))
	}
	f.expectURIs("0.m4s low/0.m4s")
}

func TestSegmentIsNotListedBeforeItsSizeIsKnown(t *testing.T) {
	f := newFixture(t)
	release := make(chan struct{})
	f.files.Store("/live/high/4.m4s", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		<-release
		writer.Header().Set("Content-Length", "1400")
	}))
	f.publishWindow(2, 8)
	if status, body := f.request("g0-0-0-0", "/live/high/index.m3u8"); status != http.StatusServiceUnavailable {
		t.Errorf("status %d and\n%s\nexpected 503 while the size of an old segment is unknown", status, body)
	}
	f.publishWindow(2, 5)
	f.expectURIs("init.mp4 2.m4s 3.m4s")
	close(release)
	f.expectURIs("init.mp4 2.m4s 3.m4s low/init.mp4 low/4.m4s")
}

// A burst of connections overflows a small listen queue, and then the first viewer gets no playlist.
func TestFastPackagerGetsFewRequestsForSizesAtOnce(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.startedAt, f.windowLength = time.Now().Add(-time.Hour), 60
		var activeCount atomic.Int64
		f.fallback = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			defer activeCount.Add(-1)
			if count := activeCount.Add(1); count > maxNewSizeRequestCount+2 {
				t.Errorf("%d requests run at once", count)
			}
			time.Sleep(time.Millisecond)
		})
		f.expectPlayback(time.Second)
	})
}

func TestBriefOutageOfThePackagerKeepsTheSizeOfASegment(t *testing.T) {
	for _, duration := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
			// The outage begins between the playlist and the size of segment 31.
			var outage sync.Once
			var recoveredAt time.Time
			f.files.Store("/live/high/31.m4s", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				outage.Do(func() {
					recoveredAt = time.Now().Add(duration)
					f.failPlaylist(highPath, http.StatusServiceUnavailable)
					time.AfterFunc(duration, func() { f.restorePlaylist(highPath) })
				})
				if writer.Header().Set("Content-Length", "1400"); time.Now().Before(recoveredAt) {
					writer.WriteHeader(http.StatusServiceUnavailable)
				}
			}))
			f.windowLength = 20
			f.fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Content-Length", "900") })
			for end := time.Now().Add(duration + 6*time.Second); time.Now().Before(end); time.Sleep(cdnTimeout / 2) {
				f.reloadPlaylist()
			}
			f.expectPlayback(time.Second)
			f.restartServer()
			f.expectPlayback(time.Second)
		})
	}
}
