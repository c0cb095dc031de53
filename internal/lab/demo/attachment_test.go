//go:build browser

package demo

import (
	"fmt"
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
