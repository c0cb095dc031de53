//go:build browser

package demo

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

// overrideDelay is the time in which an override reaches the edges.
const overrideDelay = 2 * time.Second

// startPlayersOnFirstProvider returns a function that permits the second provider again.
func (h *harness) startPlayersOnFirstProvider(specifications []browser.Specification) (undo func()) {
	undo = h.addOverride(admin.OverrideRequest{Kind: "forbid", Provider: Providers[1]})
	time.Sleep(overrideDelay)
	h.startPlayers(specifications)
	return undo
}

func (h *harness) moveToSecondProvider() {
	h.addOverride(admin.OverrideRequest{Kind: "forbid", Provider: Providers[0]})
	h.waitForPlayers(phaseTimeout, "gets segments from the second provider", func(player int) bool {
		segments := h.listSegments(player, time.Time{})
		return len(segments) > 1 && segments[len(segments)-2].origin == h.FindOrigin(Providers[1]+"-r1")
	})
}

func TestModuleStaysAttachedThroughNewLoads(t *testing.T) {
	t.Parallel()
	specifications := listModulePlayers(browser.Specification{Region: "r1"})
	actions := slices.Repeat([]string{"second adapter call"}, len(specifications))
	for _, action := range []string{"ad break", "preload", "cleared filters"} {
		for _, kind := range []string{"shaka-hls", "shaka-dash"} {
			specifications = append(specifications, browser.Specification{Kind: kind, Region: "r1"})
			actions = append(actions, action)
		}
	}
	h := startService(t, []string{"r1"})
	undo := h.startPlayersOnFirstProvider(specifications)
	h.waitForPlayback(segmentSeconds * time.Second)
	for player, action := range actions {
		require.NoError(t, h.players[player].RunScript(fmt.Sprintf("runAction(%q).then(() => (window.hasActed = true))", action)))
	}
	h.waitForPlayers(phaseTimeout, "finishes its action", func(player int) bool { return h.players[player].RunScript("hasActed") == nil })
	h.waitForPlayback(segmentSeconds * time.Second)
	undo()
	h.moveToSecondProvider()
	for player, status := range h.listStatuses() {
		if len(status.FatalErrors) > 0 {
			t.Errorf("after the action %q, %v has the fatal errors %q", actions[player], specifications[player], status.FatalErrors)
		}
	}
}

// Shaka Player with DASH is left out, because the module takes it over at the next MPD.
func TestModuleReportsThatItWasAddedTooLate(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	var specifications []browser.Specification
	for _, kind := range []string{"hls.js", "dash.js", "shaka-hls"} {
		specifications = append(specifications, browser.Specification{Kind: kind, Region: "r1", WithoutModule: true})
	}
	h.startPlayers(specifications)
	h.waitForPlayback(segmentSeconds * time.Second)
	h.runScript(`addEventListener('error', ({message}) => message.includes('does not control') && (window.hasModuleError = true));
		runAction('late adapter call')`)
	h.waitForPlayers(phaseTimeout, "gets an error from the module", func(player int) bool { return h.players[player].RunScript("hasModuleError") == nil })
}

func TestModuleReportsThe429OfACDNButNotThatOfAGate(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Access-Control-Expose-Headers", "Steer-Refusal")
		if request.URL.Path == "/gate" {
			writer.Header().Set("Steer-Refusal", "true")
		}
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	defer server.Close()
	h := startService(t, []string{"r1"})
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1"}))
	h.waitForPlayback(segmentSeconds * time.Second)
	// The next request for a segment goes to refusalUrl. A report with an error sets hasReportedError.
	h.runScript(`const inspect = (text) => /(^|,|\s)ec=/.test(decodeURIComponent(text).replace('CMCD=', ',')) && (window.hasReportedError = true);
		const redirect = (url) => {
			inspect(String(url));
			const target = /\.m4s/.test(url) && window.refusalUrl;
			window.segmentCount += /\.m4s/.test(url);
			window.refusalUrl = target ? '' : window.refusalUrl;
			return target || url;
		};
		const {fetch} = window, {open} = XMLHttpRequest.prototype, {send} = WebSocket.prototype;
		window.fetch = (url, options) => url instanceof Request ? fetch(new Request(redirect(url.url), url), options) : fetch(redirect(url), options);
		XMLHttpRequest.prototype.open = function (method, url) { open.call(this, method, redirect(url), true); };
		window.shaka?.net.NetworkingEngine.registerScheme('http', (url, ...rest) => shaka.net.HttpFetchPlugin.parse(redirect(url), ...rest), 3, true);
		WebSocket.prototype.send = function (text) { inspect(text); send.call(this, text); }`)
	waitForCondition := func(description, expression string) {
		h.waitForPlayers(phaseTimeout, description, func(player int) bool { return h.players[player].RunScript("if (!("+expression+")) throw 0") == nil })
	}
	// Another request can fail meanwhile, so each player repeats the gate's 429 until one has no report, in at most 6 rounds.
	startRound := fmt.Sprintf("Object.assign(window, {segmentCount: 0, hasReportedError: false, refusalUrl: %q})", server.URL+"/gate")
	h.runScript("window.roundCount = 1; " + startRound)
	h.waitForPlayers(2*phaseTimeout, "plays on after a 429 of the gate, and reports no error", func(player int) bool {
		return h.players[player].RunScript("if (segmentCount < 4) throw 0; if (hasReportedError) { if (roundCount++ < 6) "+startRound+"; throw 0 }") == nil
	})
	h.runScript(fmt.Sprintf("Object.assign(window, {hasReportedError: false, refusalUrl: %q})", server.URL+"/cdn"))
	waitForCondition("reports the CDN's 429", "window.hasReportedError")
}

func TestRequestFiltersSeeThePathwayOfEachAttempt(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	undo := h.startPlayersOnFirstProvider(listModulePlayers(browser.Specification{Region: "r1", Variation: "signed requests"}))
	h.waitForPlayback(segmentSeconds * time.Second)
	// A failing request is in flight during the move, so its filters run again.
	require.NoError(t, h.FindOrigin(Providers[0]+"-r1").SetCondition(Stopped))
	undo()
	h.moveToSecondProvider()
	for player, specification := range h.specifications {
		if slices.ContainsFunc(h.listFetches(player, time.Time{}), func(fetch browser.Fetch) bool { return fetch.HasWrongSignature }) {
			t.Errorf("%v sent a request that was signed for another host", specification)
		}
	}
}

func TestDashJsSeeksToTheStartOfTheLiveWindow(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.startPlayers([]browser.Specification{{Kind: "dash.js", Region: "r1"}})
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	// The window moves past the position of a seek that waits for its segment, and a manifest arrives.
	h.runScript(`let seekCount = 0;
		player.seekToOriginalLive = () => seekCount++;
		Object.defineProperties(video, {seeking: {value: true}, currentTime: {value: player.getDvrWindow().start - 1}});
		const startedAt = performance.now();
		player.trigger('playbackSeeking', {seekTime: video.currentTime});
		for (const [elapsedMs, expectedCount] of [[1000, 0], [10000, 1]]) {
			performance.now = () => startedAt + elapsedMs;
			player.trigger('manifestLoaded', {});
			if (seekCount !== expectedCount) throw new Error(seekCount + ' seeks to the live edge after ' + elapsedMs + ' ms');
		}`)
}

func TestDashJsSeeksAfterPlaybackHasRunAheadOfItsVideo(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.startPlayers([]browser.Specification{{Kind: "dash.js", Region: "r1"}})
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	// Chromium reaches this state only after a minute of video that arrives late.
	h.runScript(`video.addEventListener('seeking', () => (window.hasSought = true));
		Object.defineProperty(video, 'buffered', {value: document.createElement('video').buffered})`)
	h.waitForPlayers(phaseTimeout, "seeks", func(player int) bool { return h.players[player].RunScript("hasSought") == nil })
}
