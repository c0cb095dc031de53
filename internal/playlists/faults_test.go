package playlists

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	lowPath  = "/live/low/index.m3u8"
	highPath = "/live/high/index.m3u8"
	// cdnTimeout is the time for which a CDN waits for an origin.
	cdnTimeout = time.Second
)

// liveFixture is a fixture in virtual time, whose packager has the last windowLength segments that have ended.
type liveFixture struct {
	*fixture
	startedAt    time.Time
	windowLength int
	// slot selects the group of reloadPlaylist.
	slot int
	// getDuration and formatDate define the segments. formatDate may return "".
	getDuration func(path string, sequence int) time.Duration
	formatDate  func(sequence int, date time.Time, isFirst bool) string
	// uriBySequence has what any server has listed, and changeCount counts the differences.
	uriBySequence map[int64]string
	changeCount   int
}

func runLiveFixture(t *testing.T, test func(t *testing.T, f *liveFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &liveFixture{
			fixture: newFixture(t), startedAt: time.Now().Add(-time.Minute), windowLength: 8, uriBySequence: map[int64]string{},
			getDuration: func(string, int) time.Duration { return 2 * time.Second },
			formatDate:  func(_ int, date time.Time, _ bool) string { return date.Format(time.RFC3339Nano) },
		}
		f.restorePlaylist(lowPath)
		f.restorePlaylist(highPath)
		// Downloads outlive their requests.
		defer time.Sleep(time.Minute)
		test(t, f)
	})
}

func (f *liveFixture) restorePlaylist(path string) {
	f.files.Store(path, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		starts := []time.Time{f.startedAt}
		for !starts[len(starts)-1].After(time.Now()) {
			starts = append(starts, starts[len(starts)-1].Add(f.getDuration(path, len(starts)-1)))
		}
		first := len(starts) - 2 - f.windowLength
		fmt.Fprintf(writer, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", first)
		for sequence := first; sequence < first+f.windowLength; sequence++ {
			if date := f.formatDate(sequence, starts[sequence].UTC(), sequence == first); date != "" {
				fmt.Fprintf(writer, "#EXT-X-PROGRAM-DATE-TIME:%s\n", date)
			}
			fmt.Fprintf(writer, "#EXTINF:%g,\n%d.m4s\n", f.getDuration(path, sequence).Seconds(), sequence)
		}
	}))
}

func (f *liveFixture) failPlaylist(path string, status int) {
	f.files.Store(path, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) }))
}

func (f *liveFixture) limitFromNow(rung int) { f.addDecision(clock.FromTime(time.Now()), rung) }

// reloadPlaylist requests the top playlist as a CDN does, and records its URIs.
func (f *liveFixture) reloadPlaylist() (status int, body string) {
	f.t.Helper()
	requestedAt := time.Now()
	f.schedule.Now = clock.FromTime(requestedAt)
	status, body = f.request(fmt.Sprint("g0-0-0-", f.slot), highPath)
	if elapsed := time.Since(requestedAt); elapsed >= cdnTimeout {
		f.t.Errorf("the response took %v", elapsed)
	}
	if playlist, err := hls.ParseMediaPlaylist(highPath, body); err == nil {
		for index, segment := range playlist.Segments {
			sequence := playlist.FirstSequence + int64(index)
			if listed := f.uriBySequence[sequence]; listed != "" && listed != segment.URI {
				f.changeCount++
			}
			f.uriBySequence[sequence] = segment.URI
		}
	}
	return status, body
}

// expectPlayback reloads the playlist for duration, and expects that it keeps its URIs and most of its segments. It returns the last one.
func (f *liveFixture) expectPlayback(duration time.Duration) (body string) {
	f.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(cdnTimeout / 2) {
		var status int
		if status, body = f.reloadPlaylist(); status != http.StatusOK || strings.Count(body, "#EXTINF") < f.windowLength-2 || f.changeCount > 0 {
			f.t.Fatalf("status %d and %d changed URIs in\n%s", status, f.changeCount, body)
		}
	}
	return body
}

func (f *liveFixture) expectCeiling(duration time.Duration) {
	f.t.Helper()
	if uris := strings.Fields(listURIs(f.expectPlayback(duration))); !strings.HasPrefix(uris[len(uris)-1], "low/") {
		f.t.Errorf("the URIs are %v, expected that the newest is of the low rendition", uris)
	}
}

func (f *fixture) expectProblem(expected string) {
	f.t.Helper()
	if problem := f.server.DescribeProblem(); !strings.Contains(problem, expected) || expected == "" && problem != "" {
		f.t.Errorf("the problem is %q, expected %q", problem, expected)
	}
}

func TestSlowPackagerKeepsTheCeiling(t *testing.T) {
	for _, delay := range []time.Duration{300, 600, 750, 1500} {
		runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
			f.expectPlayback(5 * time.Second)
			f.delay.Store(int64(delay * time.Millisecond))
			f.limitFromNow(0)
			f.expectCeiling(30 * time.Second)
			f.expectProblem("")
		})
	}
}

func TestStandbyKeepsTheCDNFromASlowPackager(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.delay.Store(int64(600 * time.Millisecond))
		handler := f.newStandby(filepath.Join(t.TempDir(), "decisions")).BuildHandler()
		// The first request leaves time only for the stream map, and the second none for the segments' sizes.
		for _, expected := range []int{RetryStatus, RetryStatus, http.StatusOK} {
			if status, body := f.requestFrom(handler, "g0-0-0-0", highPath); status != expected {
				t.Errorf("the status is %d, expected %d: %s", status, expected, body)
			}
			time.Sleep(cdnTimeout)
		}
	})
}

func TestSlowPackagerServesAFirstRequestItselfUnlessURIsCouldChange(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.request("g0-0-0-0", "/unknown.m3u8")
		f.server.problemAt = time.Time{}
		f.delay.Store(int64(900 * time.Millisecond))
		for _, c := range []struct {
			path, problem string
			status        int
		}{
			{"/live/stream.m3u8", "", http.StatusNotFound}, {lowPath, "", http.StatusNotFound},
			{"/dash/stream.mpd", "has not answered for", http.StatusNotFound}, {highPath, "try again", http.StatusInternalServerError},
		} {
			if status, body := f.request("g0-0-0-0", c.path); status != c.status {
				t.Errorf("%s got status %d, expected %d: %s", c.path, status, c.status, body)
			}
			f.expectProblem(c.problem)
		}
	})
}

func TestBriefFailureOfThePackagerChangesNoURI(t *testing.T) {
	for _, path := range []string{lowPath, highPath} {
		// The status 200 has an empty body.
		for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusOK} {
			runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
				f.limitFromNow(0)
				f.expectCeiling(10 * time.Second)
				f.failPlaylist(path, status)
				f.expectCeiling(2 * time.Second)
				f.restorePlaylist(path)
				f.expectCeiling(2 * time.Second)
				f.expectProblem("")
				f.restartServer()
				f.expectCeiling(time.Second)
			})
		}
	}
}

func TestLastingFailureOfThePackagerIsReported(t *testing.T) {
	for path, c := range map[string]struct {
		status  int
		problem string
	}{highPath: {http.StatusInternalServerError, "index.m3u8: 503"}, lowPath: {http.StatusOK, lowPath + " is unreadable"}} {
		runLiveFixture(t, func(t *testing.T, f *liveFixture) {
			f.limitFromNow(0)
			f.expectCeiling(10 * time.Second)
			f.failPlaylist(path, http.StatusServiceUnavailable)
			time.Sleep(maxVersionAge + time.Second)
			if status, body := f.reloadPlaylist(); status != c.status {
				t.Errorf("without %s, the status is %d, expected %d: %s", path, status, c.status, body)
			}
			f.expectProblem(c.problem)
		})
	}
}

func TestHungRenditionIsReplacedWithoutAnError(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.limitFromNow(0)
		f.expectCeiling(20 * time.Second)
		f.files.Store(lowPath, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(readTimeout)
			writer.WriteHeader(http.StatusGatewayTimeout)
		}))
		f.expectPlayback(20 * time.Second)
		f.expectProblem(lowPath + " is unreadable")
	})
}

func TestNewServerListsTheSameURIsAfterTheDatesStepBack(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.formatDate = func(sequence int, date time.Time, _ bool) string {
			if sequence >= 33 {
				date = date.Add(-20 * time.Second)
			}
			return date.Format(time.RFC3339Nano)
		}
		f.limitFromNow(0)
		f.expectPlayback(10 * time.Second)
		for range 10 {
			f.restartServer()
			f.expectPlayback(time.Second)
		}
	})
}

// playAfterCorrection corrects a clock that was clockError ahead, and then limits the stream.
func (f *liveFixture) playAfterCorrection(clockError time.Duration) {
	f.windowLength = 60
	f.startedAt = f.startedAt.Add(-2 * time.Minute)
	f.formatDate = func(sequence int, date time.Time, _ bool) string {
		if sequence < 90 {
			date = date.Add(clockError)
		}
		return date.Format(time.RFC3339Nano)
	}
	time.Sleep(4 * time.Second)
	f.expectPlayback(clockError / 4)
	f.limitFromNow(0)
	f.expectPlayback(time.Second)
}

func TestNewServerListsTheSameURIsAfterAClockThatWasAhead(t *testing.T) {
	for _, clockError := range []time.Duration{8 * time.Second, 30 * time.Second, 90 * time.Second} {
		runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
			f.playAfterCorrection(clockError)
			for range 80 {
				f.restartServer()
				f.expectPlayback(time.Second)
			}
		})
	}
}

func TestNewServerListsTheSameURIsAfterACorrectedStreamHasStopped(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.playAfterCorrection(30 * time.Second)
		for _, path := range []string{lowPath, highPath} {
			recorder := httptest.NewRecorder()
			f.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
			f.files.Store(path, recorder.Body.String())
		}
		time.Sleep(40 * time.Second)
		f.restartServer()
		f.reloadPlaylist()
		require.ExpectedFailure(t, "corrected-clock-of-a-stopped-stream", "listed URIs changed", f.checkChanges())
	})
}

func TestUnreachablePackagerMakesTheCDNAskAnotherServer(t *testing.T) {
	recorder := httptest.NewRecorder()
	newFixture(t).server.refuseRequest(recorder, &url.Error{Op: "Get", Err: &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}})
	if recorder.Code != http.StatusBadGateway {
		t.Errorf("status %d, expected 502", recorder.Code)
	}
}

func TestCeilingAppliesToUnusualDates(t *testing.T) {
	for name, formatDate := range map[string]func(sequence int, date time.Time, isFirst bool) string{
		"no zone": func(_ int, date time.Time, _ bool) string { return date.Format("2006-01-02T15:04:05.000") },
		"a corrected clock": func(sequence int, date time.Time, _ bool) string {
			if sequence < 27 {
				date = date.Add(5 * time.Minute)
			}
			return date.Format(time.RFC3339Nano)
		},
	} {
		t.Log(name)
		runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
			f.formatDate = formatDate
			f.schedule.CompleteUntil = clock.FromTime(time.Now().Add(time.Minute))
			f.limitFromNow(0)
			f.expectCeiling(10 * time.Second)
			f.expectProblem("")
		})
	}
}

// playWithSparseDates has one date in whole seconds, from which the time of a segment follows anew at each reload.
func (f *liveFixture) playWithSparseDates(beforeReload func()) {
	f.getDuration = func(string, int) time.Duration { return 1920 * time.Millisecond }
	f.formatDate = func(_ int, date time.Time, isFirst bool) string {
		return map[bool]string{true: date.Format(time.RFC3339)}[isFirst]
	}
	for decision := range 20 {
		f.limitFromNow(decision % 2)
		for range 11 {
			time.Sleep(490 * time.Millisecond)
			beforeReload()
			f.reloadPlaylist()
		}
	}
}

func TestSegmentKeepsItsFirstTime(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		if f.playWithSparseDates(func() {}); f.changeCount > 0 || len(f.uriBySequence) < 50 {
			t.Errorf("%d changes among %d URIs, expected none", f.changeCount, len(f.uriBySequence))
		}
	})
}

func TestDatesThatAreFarBehindAreReported(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.formatDate = func(_ int, date time.Time, _ bool) string { return date.Add(-5 * time.Hour).Format(time.RFC3339) }
		f.expectPlayback(3 * time.Second)
		f.expectProblem("each ceiling applies that much later")
	})
}

func TestRenditionsWithOtherDurationsAreNotMixed(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.getDuration = func(path string, _ int) time.Duration {
			return map[string]time.Duration{lowPath: 2 * time.Second, highPath: 2100 * time.Millisecond}[path]
		}
		f.limitFromNow(0)
		for range 60 {
			if _, body := f.reloadPlaylist(); strings.Contains(listURIs(body), "low/") {
				t.Fatalf("the playlist mixes the renditions:\n%s", body)
			}
			time.Sleep(time.Second)
		}
		f.expectProblem("different durations")
	})
}

func TestMPDThatCannotFollowItsCeilingIsReported(t *testing.T) {
	const template = `<SegmentTemplate media="NAME/$Number$.m4s"/>`
	for expected, c := range map[string]struct{ attributes, segments string }{
		"":                       {`type="dynamic" minimumUpdatePeriod="PT2S"`, template},
		`is "PT500S"`:            {`type="dynamic" minimumUpdatePeriod="PT500S"`, template},
		`UpdatePeriod is ""`:     {`type="dynamic"`, template},
		"with a SegmentTemplate": {"", `<SegmentList duration="2"><SegmentURL media="NAME/1.m4s"/><SegmentURL media="NAME/2.m4s"/></SegmentList>`},
	} {
		f := newFixture(t)
		f.addDecision(start, 0)
		text := `<MPD ` + c.attributes + `><Period><AdaptationSet contentType="video">`
		for index, name := range []string{"low", "high"} {
			text += fmt.Sprintf(`<Representation id="%s" bandwidth="%d">%s</Representation>`, name, index+1, strings.ReplaceAll(c.segments, "NAME", name))
		}
		f.files.Store("/dash/stream.mpd", text+`</AdaptationSet></Period></MPD>`)
		f.request("g0-0-0-0", "/dash/stream.mpd")
		f.expectProblem(expected)
	}
}

func TestRequestsAndSegmentsGrowNoCache(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		expectedPath := fmt.Sprintf("/dash/stream-%d.mpd", f.topology.Channels[0].ComputeLimit(0))
		for _, path := range []string{expectedPath, "/dash/stream-7.mpd"} {
			f.files.Store(path, "<MPD/>")
			if status, body := f.request("g0-0-0-0", path); status != http.StatusOK {
				t.Errorf("%s got status %d: %s", path, status, body)
			}
		}
		fileCount := len(f.server.packager.files.entries)
		for number := range 100 {
			f.request("g0-0-0-0", fmt.Sprintf("/dash/stream-0%d.mpd", number))
		}
		if count := len(f.server.packager.files.entries); count != fileCount || count != 1 || len(f.server.packager.mapByPlaylist.entries) != 1 {
			t.Errorf("the cache has %d files, expected only %s", count, expectedPath)
		}
		f.expectPlayback(2 * time.Minute)
		if count := len(f.server.packager.segments.open(highPath).bySequence); count > 3*f.windowLength {
			t.Errorf("the index has %d segments, for a window of %d", count, f.windowLength)
		}
		f.expectProblem("")
	})
}

func TestInvalidStreamMapAffectsNoOther(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.files.Store("/missing.json", "<html>This channel is off air.</html>")
		f.limitFromNow(0)
		f.expectCeiling(5 * time.Second)
		f.files.Store("/streams.json", `{"version": 1, "str`)
		f.expectCeiling(5 * time.Second)
		f.expectProblem("")
		f.request("g0-0-0-0", "/film/index.m3u8")
		f.expectProblem("missing.json: decode the stream map")
	})
}

func TestKnownPlaylistReadsOnlyItsOwnStreamMap(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.expectPlayback(time.Second)
		f.files.Store("/missing.json", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another stream's map was read") }))
		f.expectPlayback(10 * time.Second)
	})
}

func TestSegmentThatFollowsItsPlaylistHasOneURI(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		for sequence := range 60 {
			f.files.Store(fmt.Sprintf("/live/high/%d.m4s", sequence), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if writer.Header().Set("Content-Length", "1400"); time.Since(f.startedAt) < time.Duration(2*sequence+3)*time.Second {
					writer.WriteHeader(http.StatusNotFound)
				}
			}))
		}
		f.expectCeiling(10 * time.Second)
		f.restartServer()
		f.expectCeiling(2 * time.Second)
	})
}

// handlerTransport is an http.RoundTripper without a socket.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestStandbyListsALongWindowOfItsEdgesAtOnce(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.startedAt, f.windowLength = time.Now().Add(-time.Hour), 1700
		for _, sequence := range []int{200, 1808} {
			f.files.Store(fmt.Sprintf("/live/high/%d.m4s", sequence), strings.Repeat("x", 1400))
		}
		f.delay.Store(int64(30 * time.Millisecond))
		edge := f.server.NewDecisionsHandler(func() *settings.Settings { return &settings.Settings{} }, func([]uint64) []*message.GroupUpdate {
			return []*message.GroupUpdate{{CompleteUntilMs: time.Now().UnixMilli()}}
		})
		standby := f.newStandby(filepath.Join(t.TempDir(), "decisions"))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go standby.Run(ctx, &http.Client{Transport: handlerTransport{edge}}, []string{"http://edge.example"})
		for range 20 {
			f.reloadPlaylist()
			time.Sleep(time.Second)
		}
		status, body := f.requestFrom(standby.BuildHandler(), "g0-0-0-0", highPath)
		if status != http.StatusOK || strings.Count(body, "low/") != 2 || !strings.Contains(body, "low/200.m4s") || !strings.Contains(body, "low/1808.m4s") {
			t.Errorf("status %d and a playlist that ends with %q, expected that all sizes apply", status, body[max(0, len(body)-200):])
		}
		time.Sleep(time.Minute)
		readCount := f.readCount.Load()
		if time.Sleep(time.Minute); f.readCount.Load() != readCount {
			t.Error("a stream that nobody requests is still read after a minute")
		}
	})
}

func (f *liveFixture) checkChanges() error {
	if f.changeCount > 0 {
		return fmt.Errorf("%d listed URIs changed", f.changeCount)
	}
	return nil
}

func TestNewServerListsTheSameURIsForSparseDates(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.playWithSparseDates(f.restartServer)
		require.ExpectedFailure(t, "sparse-dates-at-a-new-server", "listed URIs changed", f.checkChanges())
	})
}

func TestNewServerListsTheSameURIsAfterAnOutageOfOneRendition(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.limitFromNow(0)
		f.expectCeiling(10 * time.Second)
		f.failPlaylist(lowPath, http.StatusNotFound)
		f.expectPlayback(8 * time.Second)
		f.restorePlaylist(lowPath)
		f.restartServer()
		f.reloadPlaylist()
		require.ExpectedFailure(t, "rendition-outage-at-one-server", "listed URIs changed", f.checkChanges())
	})
}

// A CDN spreads its requests over the edges, so each sees only some groups during an outage.
func TestAllGroupsOfAServerListTheSameURIsAfterAnOutageOfOneRendition(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.limitFromNow(0)
		f.expectCeiling(20 * time.Second)
		f.failPlaylist(lowPath, http.StatusNotFound)
		f.expectPlayback(8 * time.Second)
		f.restorePlaylist(lowPath)
		f.slot = 1
		f.expectCeiling(4 * time.Second)
	})
}

func TestPauseOfTheServerIsNoOutageOfARendition(t *testing.T) {
	runLiveFixture(t, func(_ *testing.T, f *liveFixture) {
		f.limitFromNow(0)
		f.expectCeiling(20 * time.Second)
		// The low playlist is slow, and its download spans a pause of 5 s, in which no timer fires.
		handler, _ := f.files.Load(lowPath)
		f.files.Store(lowPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(600 * time.Millisecond)
			handler.(http.HandlerFunc)(writer, request)
		}))
		source := f.server.packager.buildPlaylistSource(f.topology.Deployment.SharedPlaylists.Origin, lowPath)
		file := f.server.packager.files.open(source.url)
		time.Sleep(2 * time.Second)
		file.read(source, time.Now().Add(time.Second), time.Now().Add(time.Second))
		time.Sleep(playlistLifetime)
		file.startRead(source)
		file.mutex.Lock()
		file.version.textAt, file.version.awaitedSince = file.version.textAt.Add(-5*time.Second), file.version.awaitedSince.Add(-5*time.Second)
		file.mutex.Unlock()
		f.expectCeiling(time.Second)
		f.restartServer()
		f.restorePlaylist(lowPath)
		f.expectCeiling(time.Second)
	})
}

// checkHoldBack reloads for 30 s with a latency of 12 s and segments of 1.6 to 2.4 s.
func (f *liveFixture) checkHoldBack(beforeReload func()) error {
	streamMap, _ := f.files.Load("/streams.json")
	f.files.Store("/streams.json", strings.Replace(streamMap.(string), `"hold_back_seconds":6`, `"hold_back_seconds":12`, 1))
	f.getDuration = func(_ string, sequence int) time.Duration {
		return time.Duration(1600+800*(sequence/6%2)) * time.Millisecond
	}
	values := map[string]bool{}
	for range 30 {
		beforeReload()
		values[regexp.MustCompile(`HOLD-BACK=.*`).FindString(f.expectPlayback(time.Second))] = true
	}
	if len(values) > 1 || values[""] {
		return fmt.Errorf("HOLD-BACK changes between reloads: %v", values)
	}
	return nil
}

func TestHoldBackIsConstant(t *testing.T) {
	for windowLength := 4; windowLength <= 10; windowLength++ {
		runLiveFixture(t, func(t *testing.T, f *liveFixture) {
			f.windowLength = windowLength
			f.limitFromNow(0)
			require.NoError(t, f.checkHoldBack(f.restartServer))
		})
	}
}

func TestHoldBackIsConstantWhileTheWindowGrows(t *testing.T) {
	runLiveFixture(t, func(t *testing.T, f *liveFixture) {
		f.windowLength = 4
		require.ExpectedFailure(t, "hold-back-in-a-growing-window", "HOLD-BACK changes", f.checkHoldBack(func() { f.windowLength = min(f.windowLength+1, 10) }))
	})
}

// FuzzPlaylists serves two versions of both renditions' playlists, and the first text as an MPD, under a cut and a raise.
func FuzzPlaylists(f *testing.F) {
	const header = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
	const segments = "#EXT-X-PROGRAM-DATE-TIME:2023-11-14T22:13:20Z\n#EXTINF:2,\n0.m4s\n#EXTINF:2,\n1.m4s\n#EXTINF:2,\n2.m4s\n"
	texts := []string{
		header + segments,
		header + "#EXT-X-MEDIA-SEQUENCE:9223372036854775806\n" + segments,
		header + "#EXT-X-MEDIA-SEQUENCE:-9223372036854775808\n" + segments + "#EXT-X-ENDLIST\n",
		header + "#EXT-X-MEDIA-SEQUENCE:2\n#EXT-X-DEFINE:NAME=\"a\",VALUE=\"/live\"\n#EXT-X-KEY:METHOD=AES-128,URI=\"k\"\n#EXT-X-MAP:URI=\"{$a}/i\"\n" +
			"#EXTINF:NaN,\n#EXT-X-BYTERANGE:1400@0\nall.m4s\n" + segments + "#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n" + segments,
		header,
		`<MPD type="dynamic"><Period><AdaptationSet contentType="video"><SegmentTemplate media="$RepresentationID$/$Number$.m4s"/>` +
			`<Representation id="low" bandwidth="1"/><Representation id="high" bandwidth="2"/></AdaptationSet></Period></MPD>`,
	}
	for _, high := range texts {
		for index, low := range texts {
			f.Add(high, low, texts[(index+1)%len(texts)], high)
		}
	}
	f.Fuzz(func(t *testing.T, high, low, nextHigh, nextLow string) {
		runLiveFixture(t, func(t *testing.T, f *liveFixture) {
			f.addDecision(getPublicationTime(0), 0)
			f.addDecision(getPublicationTime(4), 1)
			f.files.Store("/dash/stream.mpd", high)
			f.request("g0-0-0-0", "/dash/stream.mpd")
			for _, pair := range [][2]string{{high, low}, {nextHigh, low}, {nextHigh, nextLow}, {high, low}} {
				f.files.Store(highPath, pair[0])
				f.files.Store(lowPath, pair[1])
				status, body := f.request("g0-0-0-0", highPath)
				if _, err := hls.ParseMediaPlaylist(highPath, body); status == http.StatusOK && hls.IsPlaylist(body) && err != nil {
					t.Errorf("the response does not parse: %v", err)
				}
				time.Sleep(3 * time.Second)
				f.schedule.Now += 3 * clock.Second
			}
		})
	})
}
