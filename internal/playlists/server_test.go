package playlists

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// start is the date of segment 0, and segment n is published at getPublicationTime(n).
const start clock.Millis = 1_700_000_000_000

func getPublicationTime(segment int) clock.Millis { return start + 2000*clock.Millis(segment+1) }

// fixture is a packager with the renditions low and high, and an edge's server.
type fixture struct {
	t        testing.TB
	topology *topology.Topology
	// files maps a path to its content. fallback serves the other paths, and may be nil.
	files     sync.Map
	fallback  http.Handler
	readCount atomic.Int64
	// delay is the time.Duration that each response takes.
	delay    atomic.Int64
	schedule group.Schedule
	scope    pki.Scope
	server   *Server
}

func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method == http.MethodGet {
		f.readCount.Add(1)
	}
	content, found := f.files.Load(request.URL.Path)
	switch handler, isHandler := content.(http.HandlerFunc); {
	case isHandler:
		handler(writer, request)
	case found:
		fmt.Fprint(writer, content)
	case f.fallback != nil:
		f.fallback.ServeHTTP(writer, request)
	default:
		http.NotFound(writer, request)
	}
}

// RoundTrip needs no socket, so it works in virtual time.
func (f *fixture) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := time.Duration(f.delay.Load())
	if deadline, found := request.Context().Deadline(); found && time.Until(deadline) < delay {
		time.Sleep(time.Until(deadline))
		return nil, context.DeadlineExceeded
	}
	time.Sleep(delay)
	recorder := httptest.NewRecorder()
	f.ServeHTTP(recorder, request)
	response := recorder.Result()
	response.Request, response.ContentLength = request, max(response.ContentLength, int64(recorder.Body.Len()))
	return response, nil
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, schedule: group.Schedule{Now: start + clock.Hour, CompleteUntil: 1}}
	deployment := roletest.NewDeployment()
	deployment.Providers[0].SharedPlaylists = true
	deployment.SharedPlaylists = config.SharedPlaylists{Origin: "http://packager.example", StreamMaps: []string{"missing.json", "streams.json"}}
	f.topology = topology.New(deployment)
	ladder := f.topology.Channels[0].Ladder
	buildLadder := func(playlist, segments string) [][]gate.Track {
		var tracks []gate.Track
		for rung, name := range []string{"low", "high"} {
			tracks = append(tracks, gate.Track{Kbps: int64(ladder[rung]), BandwidthKbps: 1, MeanSegmentBytes: 1000,
				Playlist: strings.ReplaceAll(playlist, "NAME", name), Segments: strings.ReplaceAll(segments, "NAME", name)})
		}
		return [][]gate.Track{tracks}
	}
	streamMap, _ := json.Marshal(gate.StreamMap{Version: gate.StreamMapVersion, Streams: []gate.Stream{
		{Manifest: "/live/stream.m3u8", HoldBackSeconds: 6, Ladders: buildLadder("/live/NAME/index.m3u8", "/live/NAME/*.m4s"), Others: []gate.Track{{Playlist: "/live/text.m3u8"}}},
		{Manifest: "/dash/stream.mpd", Substitute: true, Ladders: buildLadder("", "/dash/NAME/*.m4s")},
		{Manifest: "/dash/stream-*.mpd", Substitute: true, Ladders: buildLadder("", "/dash/NAME/*.m4s")},
		{Manifest: "/dash/ordinary.mpd", Ladders: buildLadder("", "/dash/NAME-*.m4s")},
	}})
	f.files.Store("/streams.json", string(streamMap))
	f.restartServer()
	return f
}

func (f *fixture) restartServer() {
	f.server = NewServer(func() *topology.Topology { return f.topology }, func(group.ID, topology.PopID) group.Schedule { return f.schedule })
	f.server.packager.client.Transport = f
}

func (f *fixture) newStandby(statePath string) *Standby {
	standby := NewStandby(f.topology, statePath, slog.Default())
	standby.server.packager.client.Transport = f
	return standby
}

// publishWindow writes both playlists. Only segment 2 has a date if it is in the window, and otherwise the first.
func (f *fixture) publishWindow(first, end int) {
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n", first)
	for segment := first; segment < end; segment++ {
		if segment == max(first, 2) {
			text += "#EXT-X-PROGRAM-DATE-TIME:" + getPublicationTime(segment-1).Time().Format(time.RFC3339) + "\n"
		}
		text += fmt.Sprintf("#EXTINF:2,\n%d.m4s\n", segment)
	}
	f.files.Store("/live/low/index.m3u8", text)
	f.files.Store("/live/high/index.m3u8", text)
	f.restartServer()
}

func (f *fixture) addDecision(at clock.Millis, rung int) {
	f.schedule.History = append(f.schedule.History, &message.GroupDecision{
		Sequence: uint64(len(f.schedule.History) + 1), EffectiveAtMs: int64(at), CeilingsKbps: []uint32{f.topology.Channels[0].Ladder[rung]},
	})
}

func (f *fixture) requestFrom(handler http.Handler, name, path string) (status int, body string) {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, PathPrefix+f.topology.Pops[0].Name+"/"+name+path, nil))
	return recorder.Code, recorder.Body.String()
}

func (f *fixture) request(name, path string) (status int, body string) {
	mux := http.NewServeMux()
	mux.HandleFunc(Pattern, func(writer http.ResponseWriter, request *http.Request) {
		f.server.ServePlaylist(writer, request, f.scope)
	})
	return f.requestFrom(mux, name, path)
}

func listURIs(text string) string {
	var uris []string
	for _, reference := range hls.ListReferences(text) {
		uris = append(uris, strings.TrimPrefix(reference.URI, "../"))
	}
	return strings.Join(uris, " ")
}

func (f *fixture) expectURIs(expected string) {
	f.t.Helper()
	if status, body := f.request("g0-0-0-0", "/live/high/index.m3u8"); status != http.StatusOK || listURIs(body) != expected {
		f.t.Errorf("status %d and\n%s\nexpected the URIs %s", status, body, expected)
	}
}

func TestSegmentKeepsTheDecisionOfItsPublicationOnAnyServer(t *testing.T) {
	f := newFixture(t)
	f.addDecision(getPublicationTime(1), 0)
	f.addDecision(getPublicationTime(3)+1, 1)
	f.publishWindow(0, 5)
	f.expectURIs("init.mp4 0.m4s low/init.mp4 low/1.m4s low/2.m4s low/3.m4s init.mp4 4.m4s")
	f.publishWindow(3, 6)
	f.expectURIs("low/init.mp4 low/3.m4s init.mp4 4.m4s 5.m4s")

	f.topology.Deployment.SharedPlaylists.PublicationDelay = time.Second
	f.restartServer()
	f.expectURIs("init.mp4 3.m4s 4.m4s 5.m4s")
}

func TestSegmentWaitsForItsDecisionAndThenHoldsTheCeiling(t *testing.T) {
	f := newFixture(t)
	f.addDecision(start, 0)
	f.publishWindow(2, 5)
	f.schedule.CompleteUntil = getPublicationTime(4)
	f.schedule.Now = f.schedule.CompleteUntil + group.MaxDecisionWait - 1
	f.expectURIs("low/init.mp4 low/2.m4s low/3.m4s")
	f.schedule.Now++
	f.expectURIs("low/init.mp4 low/2.m4s low/3.m4s low/4.m4s")
}

func TestAdvertisementsKeysAndSubtitlesPassThrough(t *testing.T) {
	f := newFixture(t)
	f.addDecision(start, 0)
	const text = `#EXTM3U
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-TARGETDURATION:2
#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example/NAME"
#EXT-X-PROGRAM-DATE-TIME:2023-11-14T22:13:20Z
#EXTINF:2,
0.m4s
#EXT-X-DISCONTINUITY
#EXT-X-KEY:METHOD=NONE
#EXT-X-CUE-OUT:2
#EXTINF:2,
https://ads.example/NAME.m4s
#EXT-X-DATERANGE:ID="break",X-ASSET-URI="https://ads.example/break.m3u8"
`
	for _, name := range []string{"low/index", "high/index", "text"} {
		f.files.Store("/live/"+name+".m3u8", strings.ReplaceAll(text, "NAME", strings.TrimSuffix(name, "/index")))
	}
	f.expectURIs("https://keys.example/low low/0.m4s https://ads.example/low.m4s https://ads.example/break.m3u8")
	_, video := f.request("g0-0-0-0", "/live/high/index.m3u8")
	for _, line := range []string{"#EXT-X-DISCONTINUITY\n", "#EXT-X-CUE-OUT:2\n", "METHOD=NONE\n", "CAN-BLOCK-RELOAD=NO\n"} {
		if !strings.Contains(video, line) {
			t.Errorf("the playlist lacks %q:\n%s", line, video)
		}
	}
	if _, body := f.request("g0-0-0-0", "/live/text.m3u8"); body != strings.NewReplacer("NAME", "text", "YES", "NO").Replace(text) {
		t.Errorf("the subtitles' playlist is\n%s", body)
	}
}

func TestMPDListsTheCeilingsTemplates(t *testing.T) {
	const ownTemplate = `<BaseURL>NAME/</BaseURL><SegmentTemplate initialization="init.mp4" media="$Number%05d$.m4s"/>`
	for _, c := range []struct{ shared, own, expected string }{
		{`<SegmentTemplate initialization="$RepresentationID$/init.mp4" media="$RepresentationID$/$Time$.m4s"/>`, "",
			`bandwidth="2"><SegmentTemplate media="low/$Time$.m4s"/>`},
		{"", ownTemplate, `<BaseURL>high/</BaseURL><SegmentTemplate initialization="init.mp4" media="../low/$Number%05d$.m4s"/>`},
	} {
		for _, baseURL := range []string{"", "<BaseURL>https://cdn.example/s/@TOKEN@/dash/</BaseURL>"} {
			f := newFixture(t)
			text := `<MPD>` + baseURL + `<Period><AdaptationSet contentType="video">` + c.shared +
				`<Representation id="low" bandwidth="1">` + strings.ReplaceAll(c.own, "NAME", "low") + `</Representation>` +
				`<Representation id="high" bandwidth="2">` + strings.ReplaceAll(c.own, "NAME", "high") + `</Representation></AdaptationSet></Period></MPD>`
			f.files.Store("/dash/stream.mpd", text)
			f.addDecision(f.schedule.Now+1, 0)
			if _, body := f.request("g0-0-0-0", "/dash/stream.mpd"); body != strings.ReplaceAll(text, `"></Representation>`, `"/>`) {
				t.Errorf("before the cut, the MPD is %s", body)
			}
			f.schedule.Now++
			if _, body := f.request("g0-0-0-0", "/dash/stream.mpd"); !strings.Contains(body, c.expected) || !strings.Contains(body, baseURL) {
				t.Errorf("the MPD is %s, expected it to have %s", body, c.expected)
			}
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	const high = "/live/high/index.m3u8"
	const header = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n"
	for expected, c := range map[string]struct {
		status              int
		name, path, content string
		edit                func(*fixture)
	}{
		"not a group":                    {http.StatusNotFound, "g0-0-0-9", high, "", nil},
		"missing.json":                   {http.StatusNotFound, "g0-0-0-0", "/live/high/1.m4s", "secret", nil},
		"index.m3u8: 404":                {http.StatusNotFound, "g0-0-0-0", high, "", nil},
		"no EXT-X-PROGRAM-DATE-TIME":     {http.StatusNotFound, "g0-0-0-0", high, header + "#EXTINF:2,\n1.m4s\n", nil},
		"correct the packager's clock":   {http.StatusNotFound, "g0-0-0-0", high, header + "#EXT-X-PROGRAM-DATE-TIME:2099-01-01T00:00:00Z\n#EXTINF:2,\n1.m4s\n", nil},
		"low-latency":                    {http.StatusNotFound, "g0-0-0-0", high, header + "#EXT-X-PART-INF:PART-TARGET=1\n", nil},
		"--substitute":                   {http.StatusNotFound, "g0-0-0-0", "/dash/ordinary.mpd", "<MPD/>", nil},
		"lacks the group's decisions":    {http.StatusServiceUnavailable, "g0-0-0-0", high, header, func(f *fixture) { f.schedule = group.Schedule{} }},
		"no shared playlists on this Po": {http.StatusNotFound, "g0-0-0-0", high, header, func(f *fixture) { f.topology.Pops[0].HasSharedPlaylists = false }},
		"other":                          {http.StatusForbidden, "g0-0-0-0", high, header, func(f *fixture) { f.scope = pki.Scope{IsLimited: true, Provider: "other"} }},
	} {
		f := newFixture(t)
		if c.content != "" {
			f.files.Store(c.path, c.content)
		}
		if c.edit != nil {
			c.edit(f)
		}
		status, body := f.request(c.name, c.path)
		if status != c.status || !strings.Contains(body, expected) {
			t.Errorf("got status %d and %q, expected %d and %q", status, body, c.status, expected)
		}
		if isPackagerFault := c.edit == nil && c.name == "g0-0-0-0"; strings.Contains(f.server.DescribeProblem(), expected) != isPackagerFault {
			t.Errorf("after %q, the problem is %q", body, f.server.DescribeProblem())
		}
	}
}

func TestGroupsShareThePackagersResponses(t *testing.T) {
	f := newFixture(t)
	f.addDecision(start, 0)
	f.publishWindow(0, 5)
	startedAt := time.Now()
	for index := range 1000 {
		f.request(fmt.Sprint("g0-0-0-", index%group.SlotCount), "/live/high/index.m3u8")
	}
	if limit := 4 * int64(time.Since(startedAt)/playlistLifetime+1); f.readCount.Load() > limit {
		t.Errorf("the packager got %d requests, expected at most %d", f.readCount.Load(), limit)
	}
}

func TestStandbyHoldsTheLastDecisionsAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.publishWindow(0, 3)
	f.addDecision(getPublicationTime(2), 0)
	var log group.Log
	log.Apply(&message.GroupUpdate{Decisions: f.schedule.History, CompleteUntilMs: int64(start + clock.Hour)})
	var isCopied atomic.Bool
	edge := httptest.NewServer(f.server.NewDecisionsHandler(func() *settings.Settings { return &settings.Settings{} }, func(known []uint64) []*message.GroupUpdate {
		isCopied.Store(known[0] == 1)
		return []*message.GroupUpdate{log.BuildUpdate(0, known[0])}
	}))
	defer edge.Close()
	statePath := filepath.Join(t.TempDir(), "decisions")
	expectURIs := func(standby *Standby, expected string) {
		t.Helper()
		if _, body := f.requestFrom(standby.BuildHandler(), "g0-0-0-0", "/live/high/index.m3u8"); listURIs(body) != expected {
			t.Errorf("the standby lists\n%s\nexpected %s", body, expected)
		}
	}
	standby := f.newStandby(statePath)
	expectURIs(standby, "low/init.mp4 low/0.m4s low/1.m4s low/2.m4s")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		for !isCopied.Load() && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		cancel()
	}()
	standby.Run(ctx, edge.Client(), []string{edge.URL})
	expectURIs(f.newStandby(statePath), "init.mp4 0.m4s 1.m4s low/init.mp4 low/2.m4s")

	response, err := edge.Client().Get(edge.URL + "?after=1,x")
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("a malformed sequence got %s, expected 400", response.Status)
	}
}

func TestStandbyFollowsTheNewestEdge(t *testing.T) {
	standby := NewStandby(newFixture(t).topology, filepath.Join(t.TempDir(), "decisions"), slog.Default())
	for _, c := range []struct {
		source                     string
		completeUntilMs            int64
		sequence, expectedSequence uint64
	}{{"an edge", 2000, 7, 7}, {"an edge that is behind", 1000, 6, 7}, {"an edge of a new deployment", 3000, 1, 1}} {
		update := &message.GroupUpdate{CompleteUntilMs: c.completeUntilMs, Decisions: []*message.GroupDecision{{Sequence: c.sequence}}}
		standby.applyUpdates(&message.GroupUpdates{Updates: []*message.GroupUpdate{update}})
		if sequence := standby.getSchedule(group.ID{}, 0).GetNewest().GetSequence(); sequence != c.expectedSequence {
			t.Errorf("after %s, the standby has sequence %d, expected %d", c.source, sequence, c.expectedSequence)
		}
	}
}

func TestExpiryIsOnTheCachesClock(t *testing.T) {
	f := newFixture(t)
	f.publishWindow(0, 3)
	handler := f.newStandby(filepath.Join(t.TempDir(), "decisions")).BuildHandler()
	for query, expected := range map[string]string{"?cache_time=1234.567": "@1234", "?cache_time=x": "", "": ""} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, PathPrefix+"alpha-1/g0-0-0-0/live/low/index.m3u8"+query, nil))
		if actual := recorder.Header().Get("X-Accel-Expires"); recorder.Code != http.StatusOK || actual != expected {
			t.Errorf("the query %q got status %d and X-Accel-Expires %q, expected %q", query, recorder.Code, actual, expected)
		}
	}
}

func TestStandbyKeepsTheDeploymentOfTheNewestEdge(t *testing.T) {
	f := newFixture(t)
	statePath := filepath.Join(t.TempDir(), "decisions")
	standby := f.newStandby(statePath)
	for _, c := range []struct{ completeUntilMs, lowestKbps, expectedKbps int }{{2000, 300, 300}, {1000, 200, 300}, {3000, 100, 100}} {
		deployment := roletest.NewDeployment()
		deployment.LadderKbps[0] = c.lowestKbps
		encoded, err := settings.NewInitial(deployment).BuildFirstVersion(start)
		require.NoError(t, err)
		current, err := settings.Decode(encoded)
		require.NoError(t, err)
		edge := httptest.NewServer(f.server.NewDecisionsHandler(func() *settings.Settings { return current }, func([]uint64) []*message.GroupUpdate {
			return []*message.GroupUpdate{{CompleteUntilMs: int64(c.completeUntilMs)}}
		}))
		require.NoError(t, standby.pollEdge(t.Context(), edge.Client(), edge.URL))
		edge.Close()
		require.NoError(t, standby.storeDecisions())
		for _, s := range []*Standby{standby, f.newStandby(statePath)} {
			if kbps := s.server.getTopology().Channels[0].Ladder[0]; int(kbps) != c.expectedKbps {
				t.Errorf("after %+v, the lowest rung is %d", c, kbps)
			}
		}
	}
}
