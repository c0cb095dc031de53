//go:build browser

package platformtest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/require"
)

const (
	popName       = "alpha-north"
	providerToken = "provider token"
	depthMs       = 8000
)

var ladderKbps = []int64{300, 700, 1500}

// world is the control plane and the origin of one gate.
type world struct {
	// ceilings maps session names to their ceiling. The default is the top rung.
	ceilings          sync.Map
	pushes            chan string
	grantRequestCount atomic.Int64
	isAgentDown       atomic.Bool
	// hooks maps paths to a func() that precedes their replies.
	hooks sync.Map
}

func newWorld() *world { return &world{pushes: make(chan string)} }

func buildStreamMap() []byte {
	stream := gate.Stream{Channel: "default", Manifest: "/live/master.m3u8", Substitute: true, ManifestKbps: 32, Ladders: make([][]gate.Track, 1), Others: []gate.Track{
		{Playlist: "/live/held.m3u8", Segments: "/live/all.mp4", Parts: "/live/*.part"}, {Segments: "/live/*.ts"}, {Segments: "/live/*.vtt"},
	}}
	for _, kbps := range ladderKbps {
		stream.Ladders[0] = append(stream.Ladders[0], gate.Track{Kbps: kbps, BandwidthKbps: kbps, Segments: fmt.Sprintf("/live/%d/*.m4s", kbps)})
	}
	dash := gate.Stream{Channel: "default", Manifest: "/dash/stream.mpd", Ladders: [][]gate.Track{{{Kbps: 300, BandwidthKbps: 364, Segments: "/dash/*.m4s"}}}}
	content, _ := json.Marshal(gate.StreamMap{Version: gate.StreamMapVersion, Streams: []gate.Stream{stream, dash}})
	return content
}

func (w *world) signGrant(session string) string {
	kbps, _ := w.ceilings.LoadOrStore(session, slices.Max(ladderKbps))
	nowMs := time.Now().UnixMilli()
	step := gate.Step{CeilingKbps: kbps.(int64), BucketKbps: kbps.(int64), UntilMs: 40_000}
	floor := gate.Step{CeilingKbps: ladderKbps[0], BucketKbps: step.BucketKbps, UntilMs: 600_000}
	grant := gate.Grant{Session: session, Pop: popName, Channel: "default", SignedAtMs: nowMs, IssuedAtMs: nowMs, BucketMs: depthMs, Steps: [3]gate.Step{step, step, floor}}
	return string(grant.AppendSigned(nil, []gate.Key{gate.NewKey(providerToken)}))
}

func (w *world) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if hook, found := w.hooks.Load(request.URL.Path); found {
		hook.(func())()
	}
	session, isValid := strings.CutSuffix(request.FormValue("token"), "valid")
	switch {
	case !strings.HasPrefix(request.URL.Path, "/v1/"):
		serveMedia(writer, request)
	case request.Header.Get("Authorization") != "Bearer "+providerToken:
		writer.WriteHeader(http.StatusUnauthorized)
	case request.URL.Path == gate.PushPath:
		w.servePushes(writer, request)
	case !isValid:
		writer.WriteHeader(http.StatusForbidden)
	case request.FormValue("overhead_kbps") != "":
		_, _ = io.WriteString(writer, w.signGrant(session))
	case request.URL.Path == gate.GrantPath:
		w.grantRequestCount.Add(1)
		_, _ = io.WriteString(writer, w.signGrant(session))
	case w.isAgentDown.Load():
		panic(http.ErrAbortHandler)
	default:
		writer.WriteHeader(http.StatusNoContent)
	}
}

func (w *world) servePushes(writer http.ResponseWriter, request *http.Request) {
	for line := fmt.Sprint(time.Now().UnixMilli()); request.Context().Err() == nil; {
		fmt.Fprintln(writer, line)
		_ = http.NewResponseController(writer).Flush()
		select {
		case line = <-w.pushes:
		case <-time.After(time.Second):
			line = ""
		case <-request.Context().Done():
		}
	}
}

// serveMedia has the behaviors of real origins that a proxy can get wrong.
func serveMedia(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	kbps := 4
	_, _ = fmt.Sscanf(path.Dir(request.URL.Path), "/live/%d", &kbps)
	content := make([]byte, kbps*250)
	if path.Ext(request.URL.Path) == ".m3u8" {
		writer.Header().Set("Content-Type", "application/x-mpegURL")
		content = []byte("#EXTM3U\n@PATHWAY@ @TOKEN@ " + request.URL.RawQuery)
	}
	if path.Base(request.URL.Path) == "held.m3u8" {
		time.Sleep(2500 * time.Millisecond)
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
}

// pop is a running gate, as a player sees it.
type pop struct {
	*world
	baseURL      string
	client       *http.Client
	sessionCount atomic.Int64
}

type viewer struct {
	*pop
	t              testing.TB
	session, token string
}

func (p *pop) newViewer(t testing.TB) *viewer {
	session := fmt.Sprintf("%016x", p.sessionCount.Add(1))
	return &viewer{pop: p, t: t, session: session, token: session + "valid"}
}

// startViewers returns count viewers whose first second, in which the gate serves the lowest rendition, has passed.
func (p *pop) startViewers(t testing.TB, count int) (viewers []*viewer) {
	for range count {
		v := p.newViewer(t)
		v.expectEqual("first bitrate", v.getTopKbps(), 300)
		viewers = append(viewers, v)
	}
	time.Sleep(time.Second)
	return viewers
}

type reply struct {
	status int
	header http.Header
	body   string
}

// get returns the status 0 after a network error. headers are pairs of name and value.
func (v *viewer) get(uri string, headers ...string) reply {
	return v.sendRequest(http.MethodGet, uri, headers...)
}

func (v *viewer) sendRequest(method, uri string, headers ...string) reply {
	request, _ := http.NewRequest(method, v.baseURL+"/s/"+v.token+uri, nil)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := v.client.Do(request)
	if err != nil {
		return reply{body: err.Error()}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return reply{status: response.StatusCode, header: response.Header, body: string(body)}
}

func (v *viewer) getTopKbps(headers ...string) int {
	return len(v.get("/live/1500/1.m4s", headers...).body) / 250
}

func (v *viewer) expectEqual(name string, actual, expected any) {
	v.t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		v.t.Errorf("%s is %.200v, expected %v", name, fmt.Sprint(actual), expected)
	}
}

func writeFile(t testing.TB, filePath string, content []byte) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(filePath), 0o755))
	require.NoError(t, os.WriteFile(filePath, content, 0o644))
	return filePath
}

func reserveAddress(t testing.TB) string {
	var ports launcher.Ports
	t.Cleanup(ports.Close)
	address, err := ports.Reserve()
	require.NoError(t, err)
	return address
}

// checkCommonBehavior runs the checks that every platform must pass.
func (p *pop) checkCommonBehavior(t *testing.T) {
	v := p.newViewer(t)
	master := v.get("/live/master.m3u8?CMCD=su", "Origin", "https://site.example")
	v.expectEqual("playlist", master.body, "#EXTM3U\n"+popName+" "+v.token+" ")
	v.expectEqual("playlist type", master.header["Content-Type"], "[application/vnd.apple.mpegurl]")
	partial := v.get("/live/all.mp4", "Range", "bytes=10-19", "Origin", "https://site.example")
	v.expectEqual("status and length of a range", []int{partial.status, len(partial.body)}, []int{http.StatusPartialContent, 10})
	for _, response := range []reply{master, partial} {
		v.expectEqual("allowed origins", response.header["Access-Control-Allow-Origin"], "[https://site.example]")
	}
	preflight := v.sendRequest(http.MethodOptions, "/live/all.mp4", "Origin", "https://site.example", "Access-Control-Request-Headers", "cmcd-request")
	v.expectEqual("allowed headers", preflight.header["Access-Control-Allow-Headers"], "[cmcd-request]")
	v.expectEqual("lifetime of a preflight", preflight.header["Access-Control-Max-Age"], "[86400]")
	for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete} {
		v.expectEqual("status of "+method, v.sendRequest(method, "/live/all.mp4").status, http.StatusMethodNotAllowed)
	}
	v.expectEqual("held playlist", v.get("/live/held.m3u8?_HLS_msn=4").body, master.body+"_HLS_msn=4")
	v.expectEqual("CMSD", v.get("/dash/1.m4s").header.Get("CMSD-Dynamic"), `"steer";mb=364`)
	v.expectEqual("status of an unknown rendition", v.get("/live/7500/1.m4s").status, http.StatusNotFound)
	for number := range 100 {
		v.expectEqual("status of a part", v.get(fmt.Sprintf("/live/%d.part", number)).status, http.StatusOK)
	}
	if count := p.grantRequestCount.Load(); count > 2 {
		t.Errorf("%d grant requests, expected at most the first and one renewal", count)
	}
	v.token = v.session + "forged"
	refusal := v.get("/live/300/1.m4s")
	v.expectEqual("status with a forged token", refusal.status, http.StatusForbidden)
	v.expectEqual("mark of a refusal", refusal.header.Get("Steer-Refusal"), "true")
	v.expectEqual("a page can read that mark", strings.Contains(refusal.header.Get("Access-Control-Expose-Headers"), "Steer-Refusal"), true)
	p.checkGreedyClient(t)
}

func (p *pop) checkGreedyClient(t *testing.T) {
	const ceilingKbps = 700
	v := p.newViewer(t)
	p.ceilings.Store(v.session, int64(ceilingKbps))
	var bitCount atomic.Int64
	var group sync.WaitGroup
	start := time.Now()
	for range 4 {
		group.Go(func() {
			for time.Since(start) < 3*time.Second {
				total := bitCount.Add(int64(2000 * v.getTopKbps()))
				if limit := ceilingKbps * (time.Since(start).Milliseconds() + 1 + depthMs); total > limit {
					t.Errorf("a greedy client got %d bits, expected at most %d", total, limit)
					return
				}
			}
		})
	}
	group.Wait()
	share := float64(bitCount.Load()) / float64(ceilingKbps*(time.Since(start).Milliseconds()+depthMs))
	t.Logf("a greedy client got %.3f of its grant", share)
	if share < 0.5 {
		t.Error("expected at least half of the grant")
	}
}
