//go:build browser

package demo

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/chromedp/chromedp"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/gate/manifest"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// compareWithControl waits until player 0 has played for duration, and returns an error unless player 1 then plays too.
func (h *harness) compareWithControl(duration time.Duration) error {
	h.t.Helper()
	waitForControl := func(duration time.Duration) {
		expectedMs := h.getStatus(0).PlayedMs + duration.Milliseconds()
		h.waitForPlayers(phaseTimeout+duration, "plays as the control", func(player int) bool { return player != 0 || h.getStatus(0).PlayedMs >= expectedMs })
	}
	waitForControl(duration)
	before := h.getStatus(1)
	waitForControl(3 * segmentSeconds * time.Second)
	if after := h.getStatus(1); after.PlayedMs == before.PlayedMs {
		return fmt.Errorf("%v does not play, and %v does: %v", h.specifications[1], h.specifications[0], after)
	}
	return nil
}

// checkModuleOutcome runs scriptName of web/test, which prints either outcome, and returns an error for faultyOutcome.
func checkModuleOutcome(t *testing.T, scriptName, expectedOutcome, faultyOutcome string) error {
	t.Helper()
	output, err := exec.Command("node", "--no-warnings", filepath.Join(webDirectory, "test", scriptName)).CombinedOutput()
	outcome := string(output)
	if err != nil || outcome != expectedOutcome && outcome != faultyOutcome {
		t.Fatalf("%s printed %q with the error %v, expected %q or %q", scriptName, outcome, err, expectedOutcome, faultyOutcome)
	}
	if outcome == faultyOutcome {
		return fmt.Errorf("the outcome of %s is %q, expected %q", scriptName, outcome, expectedOutcome)
	}
	return nil
}

func TestModuleKeepsADownloadWhileAllRequestsAreDelayed(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "starved-network-process", `is .abandoned.`, checkModuleOutcome(t, "delayed-network.js", "kept", "abandoned"))
}

// expectUpstreamFault fails the test unless a player's own fault has caused violation. docs/players.md lists those faults.
func expectUpstreamFault(t *testing.T, violation error) {
	t.Helper()
	if violation == nil {
		t.Error("the player no longer has this fault; remove it from docs/players.md, and its workaround from web/failover.js")
	}
}

func TestOnlyTheModuleTakesShakaOffItsOnlyDASHPathway(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	undo := h.startPlayersOnFirstProvider([]browser.Specification{{Kind: "shaka-dash", Region: "r1"}, {Kind: "shaka-dash", Region: "r1", WithoutModule: true}})
	h.waitForPlayback(3 * segmentSeconds * time.Second)
	require.NoError(t, h.FindOrigin(Providers[0]+"-r1").SetCondition(Stopped))
	undo()
	expectUpstreamFault(t, h.compareWithControl(15*segmentSeconds*time.Second))
}

func TestStockVideoJsKeepsAVariantWithAnExpiredExclusion(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	undo := h.startPlayersOnFirstProvider([]browser.Specification{{Kind: "video.js", Region: "r1", WithoutModule: true}})
	h.waitForPlayback(segmentSeconds * time.Second)
	// This removes the page's workaround, and gives a variant the expired exclusion that an error leaves.
	h.runScript(`const player = videojs.getPlayer(video);
		player.off('contentsteeringloadcomplete');
		window.variants = player.tech(true).vhs.playlists.main.playlists.filter((variant) => variant.excludeUntil !== Infinity);
		variants[0].excludeUntil = Date.now() - 1`)
	undo()
	h.addOverride(admin.OverrideRequest{Kind: "forbid", Provider: Providers[0]})
	checkExclusion := func(index int) error {
		return h.players[0].RunScript(fmt.Sprintf("if (variants[%d].excludeUntil !== Infinity) throw new Error('the variant is not excluded')", index))
	}
	h.waitForPlayers(phaseTimeout, "excludes a variant that had no error", func(int) bool { return checkExclusion(1) == nil })
	expectUpstreamFault(t, checkExclusion(0))
}

// buildQueryPlaylist returns the output of steer manifest --token-from-query for the pathways alpha and bravo.
func buildQueryPlaylist(t *testing.T) []byte {
	stream, err := manifest.Read(fstest.MapFS{
		"in":         {Data: []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=300000,CODECS=\"avc1.42c01f\"\nmedia.m3u8\n")},
		"media.m3u8": {Data: []byte("#EXTM3U\n#EXTINF:2,\n1.ts\n#EXTINF:2,\n2.ts\n")},
	}, "in")
	require.NoError(t, err)
	return stream.BuildManifest(manifest.Steering{
		Path: "/stream.m3u8", ServerURL: "/v1/steer?token=@TOKEN@", TokenFromQuery: true,
		Pathways: []manifest.Pathway{{Name: "alpha", BaseURL: "/alpha"}, {Name: "bravo", BaseURL: "/bravo"}},
	})
}

func TestPlayersTakeTheTokenFromTheQuery(t *testing.T) {
	t.Parallel()
	chromium := startBrowser(t)
	playlist := buildQueryPlaylist(t)
	// checkFirstRequest compares expected with the first request for a file of that name.
	checkFirstRequest := func(library, statements, expected string) error {
		expectedPath, _, _ := strings.Cut(expected, "?")
		paths := make(chan string, 1)
		mux := http.NewServeMux()
		mux.Handle("/node_modules/", http.FileServer(http.Dir(webDirectory)))
		mux.HandleFunc("/player.js", func(writer http.ResponseWriter, request *http.Request) {
			http.ServeFile(writer, request, filepath.Join(webDirectory, "player.js"))
		})
		mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `<!doctype html><video id="video" muted autoplay></video><script src="/node_modules/%s"></script>
				<script type="module">import * as steer from '/player.js'; const url = '/bravo/s/T/stream.m3u8?token=T&pathway=bravo'; %s</script>`, library, statements)
		})
		mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/stream.m3u8") {
				_, _ = writer.Write(playlist)
				return
			}
			if filepath.Base(request.URL.Path) == filepath.Base(expectedPath) {
				select {
				case paths <- request.RequestURI:
				default:
				}
			}
			http.NotFound(writer, request)
		})
		server := httptest.NewServer(mux)
		defer server.Close()
		_, err := chromium.OpenPage(library, server.URL)
		require.NoError(t, err)
		select {
		case path := <-paths:
			if !strings.HasPrefix(path+"&", expected+"&") {
				return fmt.Errorf("%s requested %s, expected %s", library, path, expected)
			}
		case <-time.After(phaseTimeout):
			t.Fatalf("%s requested no file like %s in %v", library, expected, phaseTimeout)
		}
		return nil
	}
	const shakaLibrary, createShaka = "shaka-player/dist/shaka-player.compiled.js", "shaka.polyfill.installAll(); const player = new shaka.Player(); await player.attach(video);"
	const hlsLibrary, startHls = "hls.js/dist/hls.min.js", "const hls = new Hls(); hls.attachMedia(video); hls.loadSource(url)"
	const mediaURI, steeringURI = "/bravo/s/T/media.m3u8", "/v1/steer?token=T"
	require.NoError(t, checkFirstRequest(hlsLibrary, startHls, mediaURI))
	require.NoError(t, checkFirstRequest(hlsLibrary, startHls, steeringURI))
	require.NoError(t, checkFirstRequest(shakaLibrary, createShaka+"steer.steerShaka(player, video); player.load(url)", mediaURI))
	require.NoError(t, checkFirstRequest(shakaLibrary, createShaka+"steer.steerShaka(player, video); player.load(url)", steeringURI))
	require.NoError(t, checkFirstRequest(shakaLibrary, createShaka+"player.load(url)", mediaURI))
	require.NoError(t, checkFirstRequest("video.js/dist/video.min.js",
		"videojs(video, {html5: {vhs: {overrideNative: true}}}).src({src: url, type: 'application/x-mpegURL'})", mediaURI))
	expectUpstreamFault(t, checkFirstRequest(shakaLibrary, createShaka+"player.load(url)", steeringURI))
}

func TestVideoJsKeepsItsSubtitlesAfterAFailedRequest(t *testing.T) {
	t.Parallel()
	chromium := startBrowser(t)
	files := map[string]string{
		"/playback": `{"hls_url": "/stream.m3u8"}`,
		"/stream.m3u8": "#EXTM3U\n" + `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="en",URI="text.m3u8"` + "\n" +
			`#EXT-X-STREAM-INF:BANDWIDTH=300000,CODECS="avc1.42c01f",SUBTITLES="text"` + "\nmedia.m3u8\n",
		"/media.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n",
	}
	// checkRetry starts a player with statements, and returns an error unless that repeats the failed request for its subtitles.
	checkRetry := func(name, statements string, timeout time.Duration) error {
		var requestCount atomic.Int64
		mux := http.NewServeMux()
		for _, prefix := range []string{"/node_modules/", "/demo/", "/failover.js"} {
			mux.Handle(prefix, http.FileServer(http.Dir(webDirectory)))
		}
		for path, content := range files {
			mux.HandleFunc(path, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, content) })
		}
		mux.HandleFunc("/1.ts", func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		mux.HandleFunc("/text.m3u8", func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(http.StatusBadGateway)
		})
		mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `<!doctype html><video id="video" muted autoplay></video><script type="module">
				const video = document.querySelector('video'); %s;
				videojs.getPlayer(video).textTracks().on('addtrack', ({track}) => track.kind === 'subtitles' && setTimeout(() => (track.mode = 'showing')))
				</script>`, statements)
		})
		server := httptest.NewServer(mux)
		defer server.Close()
		page, err := chromium.OpenPage(name, server.URL)
		require.NoError(t, err)
		defer func() { _ = chromedp.Cancel(page) }()
		launchertest.WaitUntil(t, name+" requests its subtitles", func() bool { return requestCount.Load() > 0 })
		for deadline := time.Now().Add(timeout); requestCount.Load() < 2; time.Sleep(pollInterval) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s did not request its subtitles again within %v", name, timeout)
			}
		}
		return nil
	}
	require.NoError(t, checkRetry("video.js with web/failover.js",
		"await (await import('/demo/players.js')).startPlayer(video, {kind: 'video.js', withoutModule: true, onFatalError() {}})", phaseTimeout))
	expectUpstreamFault(t, checkRetry("stock video.js", `await import('/node_modules/video.js/dist/video.min.js');
		videojs(video, {html5: {vhs: {overrideNative: true}}}).src({src: '/stream.m3u8', type: 'application/x-mpegURL'})`, 10*time.Second))
}
