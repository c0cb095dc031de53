package playlists

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/clock"
)

// publishLongWindow writes segmentCount segments, of which a quarter are oversized, and a decision for every decisionSpacing of them.
func (f *fixture) publishLongWindow(segmentCount, decisionSpacing int) {
	text := []byte("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MAP:URI=\"init.mp4\"\n")
	random := rand.New(rand.NewPCG(1, 1))
	for segment := range segmentCount {
		text = fmt.Appendf(text, "#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:2.000000,\nsegment%09d.m4s\n",
			getPublicationTime(segment-1).Time().UTC().Format("2006-01-02T15:04:05.000Z"), segment)
		f.files.Store(fmt.Sprintf("/live/high/segment%09d.m4s", segment), strings.Repeat("x", 700+random.IntN(600)))
		if segment%decisionSpacing == 0 {
			f.addDecision(getPublicationTime(segment), random.IntN(2))
		}
	}
	for _, path := range []string{lowPath, highPath} {
		f.files.Store(path, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(text) }))
	}
	f.schedule.Now = getPublicationTime(segmentCount) + clock.Second
}

// sendRequest passes the reply of the top playlist of the group at slot to writer.
func (f *fixture) sendRequest(writer http.ResponseWriter, slot int) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.SetPathValue("pop", f.topology.Pops[0].Name)
	request.SetPathValue("group", fmt.Sprint("g0-0-0-", slot%group.SlotCount))
	request.SetPathValue("path", highPath[1:])
	f.server.ServePlaylist(writer, request, f.scope)
}

// discardingWriter blocks each write until release is closed, unless that is nil.
type discardingWriter struct {
	*httptest.ResponseRecorder
	release chan struct{}
}

func (w discardingWriter) Write(body []byte) (int, error) {
	if w.release != nil {
		<-w.release
	}
	return len(body), nil
}

func (f *fixture) discardReply(slot int) (status int) {
	writer := discardingWriter{ResponseRecorder: httptest.NewRecorder()}
	f.sendRequest(writer, slot)
	return writer.Code
}

func TestRequestAllocatesNothingForEachSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		f := newFixture(t)
		f.publishLongWindow(7200, 2)
		var slot int
		count := testing.AllocsPerRun(10, func() {
			// The packager is read again, and each listing is new.
			time.Sleep(playlistLifetime)
			f.server.listings.entries, f.server.listings.sweptAt = nil, time.Time{}
			if slot++; f.discardReply(slot) != http.StatusOK {
				t.Error("the request failed")
			}
		})
		if count > 1000 {
			t.Errorf("a request for 7,200 segments made %.0f allocations, expected at most 1,000", count)
		}
	})
}

func TestUnchangedPlaylistIsTransferredOnceASecond(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		var transferCount atomic.Int64
		playlist, _ := f.files.Load(highPath)
		f.files.Store(highPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set("ETag", `"constant"`); request.Header.Get("If-None-Match") == `"constant"` {
				writer.WriteHeader(http.StatusNotModified)
				return
			}
			transferCount.Add(1)
			playlist.(http.HandlerFunc)(writer, request)
		}))
		for range 100 {
			f.reloadPlaylist()
			time.Sleep(playlistLifetime)
		}
		if count, uris := transferCount.Load(), listURIs(f.expectPlayback(time.Second)); count > 11 || !strings.HasSuffix(uris, " 34.m4s") {
			t.Errorf("%d transfers in 10 s and the URIs %s, expected at most 11, and segment 34 despite a constant ETag", count, uris)
		}
	})
}

func TestOverloadIsRefusedAndCountedWithoutLeadingToThePackager(t *testing.T) {
	for source, expectedStatus := range map[string]int{SourceEdge: http.StatusInternalServerError, SourceStandby: RetryStatus} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			f := newFixture(t)
			f.publishLongWindow(6, 2)
			f.server.source = source
			expectRefusal := func(expectedDuration time.Duration, expectedCount uint64, cause string) {
				t.Helper()
				requestedAt := time.Now()
				status := f.discardReply(0)
				if count := f.server.CountOverloadRefusals(); status != expectedStatus || time.Since(requestedAt) != expectedDuration || count != expectedCount {
					t.Errorf("status %d after %v and %d refusals, expected %d, %v and %d", status, time.Since(requestedAt), count, expectedStatus, expectedDuration, expectedCount)
				}
				f.expectProblem(cause)
			}
			capacity := &f.server.capacity
			for range cap(capacity.slots) {
				require.NoError(t, capacity.acquireSlot(time.Now()))
			}
			expectRefusal(queueTimeout, 1, "could not be formatted")
			for range maxQueueLength {
				go f.discardReply(0)
				synctest.Wait()
			}
			expectRefusal(0, 2, "waiting to be formatted")
			for range cap(capacity.slots) {
				capacity.releaseSlot()
			}
			synctest.Wait()

			_, body := f.request("g0-0-0-0", highPath)
			require.NoError(t, capacity.reserveBytes(maxUnsentBytes-len(body)))
			release := make(chan struct{})
			go f.sendRequest(discardingWriter{httptest.NewRecorder(), release}, 0)
			synctest.Wait()
			expectRefusal(0, 3, "have yet to read")
			close(release)
			synctest.Wait()
			capacity.releaseBytes(maxUnsentBytes - len(body))
			if status, byteCount := f.discardReply(0), capacity.unsentBytes.Load(); status != http.StatusOK || byteCount != 0 {
				t.Errorf("after the overload, the status is %d and %d bytes are unsent", status, byteCount)
			}
		})
	}
}

func TestUnusedStreamGetsNo503FromAStartedEdge(t *testing.T) {
	for servedDuration, expected := range map[time.Duration]int{time.Second: http.StatusServiceUnavailable, time.Minute: http.StatusInternalServerError} {
		runLiveFixture(t, func(t *testing.T, f *liveFixture) {
			f.startedAt, f.windowLength = time.Now().Add(-time.Hour), 1700
			f.delay.Store(int64(30 * time.Millisecond))
			f.files.Store("/dash/stream.mpd", "<MPD/>")
			for end := time.Now().Add(servedDuration); time.Now().Before(end); time.Sleep(10 * time.Second) {
				f.schedule.Now = clock.FromTime(time.Now())
				f.request("g0-0-0-0", "/dash/stream.mpd")
			}
			if status, body := f.reloadPlaylist(); status != expected || !strings.Contains(body, "sizes") {
				t.Errorf("after %v, the status is %d, expected %d: %.100s", servedDuration, status, expected, body)
			}
		})
	}
}

func TestUnusedVariantOfAStreamInUseIsServedAtOnce(t *testing.T) {
	for windowLength, delay := range map[int]time.Duration{1700: 20 * time.Millisecond, 8: 750 * time.Millisecond} {
		runLiveFixture(t, func(t *testing.T, f *liveFixture) {
			f.startedAt, f.windowLength = time.Now().Add(-time.Hour), windowLength
			f.files.Store("/live/high/1000.m4s", strings.Repeat("x", 1400))
			f.fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.Header().Set("Content-Length", "900") })
			f.delay.Store(int64(delay))
			for range 90 {
				f.schedule.Now = clock.FromTime(time.Now())
				f.request("g0-0-0-0", lowPath)
				time.Sleep(time.Second)
			}
			if status, body := f.reloadPlaylist(); status != http.StatusOK || strings.Contains(body, "low/1000.m4s") != (windowLength > 1000) {
				t.Errorf("with a delay of %v, the status is %d, expected 200 and the oversized segment from the low rendition: %.100s", delay, status, body)
			}
		})
	}
}

func TestFirstViewerOfAnUnusedStreamKeepsItsURIs(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.startedAt, f.windowLength = time.Now().Add(-time.Hour), 1700
		f.files.Store("/live/high/200.m4s", strings.Repeat("x", 1400))
		f.delay.Store(int64(20 * time.Millisecond))
		// The edges refuse while they read the sizes, so the first reply is the standby's.
		f.server.source = SourceStandby
		if status, body := f.reloadPlaylist(); status != RetryStatus {
			t.Errorf("the status is %d, expected %d while the sizes are unknown: %.100s", status, RetryStatus, body)
		}
		time.Sleep(time.Second)
		if body := f.expectPlayback(5 * time.Second); !strings.Contains(body, "low/200.m4s") {
			t.Error("the oversized segment is listed from the high rendition")
		}
	})
}

func BenchmarkServePlaylist(b *testing.B) {
	for _, c := range []struct{ segmentCount, decisionSpacing int }{{6, 2}, {450, 30}, {1800, 30}, {7200, 30}, {7200, 2}, {43200, 30}} {
		b.Run(fmt.Sprintf("segments=%d/spacing=%d", c.segmentCount, c.decisionSpacing), func(b *testing.B) {
			f := newFixture(b)
			f.publishLongWindow(c.segmentCount, c.decisionSpacing)
			for f.discardReply(0) != http.StatusOK {
				time.Sleep(playlistLifetime)
			}
			b.ReportAllocs()
			for slot := 0; b.Loop(); slot++ {
				f.discardReply(slot)
			}
		})
	}
}
