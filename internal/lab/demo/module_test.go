//go:build browser

package demo

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

func TestModuleFollowsTheCeilingOnVariedPages(t *testing.T) {
	t.Parallel()
	specifications := listModulePlayers(browser.Specification{Region: "r1", Variation: "failed first steering request"})
	for _, variation := range []string{"progressive", "capped to player size", "unordered ladder", "credentials", "old library", "no WebSocket"} {
		specifications = append(specifications, browser.Specification{Kind: "hls.js", Region: "r1", Variation: variation})
	}
	h := startService(t, []string{"r1"})
	h.startPlayers(specifications)
	h.runScript("video.width = 640; video.height = 360")
	h.waitForBitrate(LadderKbps[2])

	isAtCeiling := func(player int) bool {
		expectedRung := 1
		if specifications[player].Variation == "unordered ladder" {
			// hls.js does not switch up to a lower frame rate.
			expectedRung = 0
		}
		rungs := h.listRequestedRungs(player, time.Time{})
		return slices.Equal(rungs[len(rungs)-2:], []int{expectedRung, expectedRung})
	}
	h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[1])})
	h.waitForPlayers(phaseTimeout, "plays its best rung under the ceiling", isAtCeiling)
	loweredAt := time.Now()
	h.runScript("video.width = 960; video.height = 540")
	h.waitForPlayback(5 * segmentSeconds * time.Second)
	for player, specification := range specifications {
		if rungs := h.listRequestedRungs(player, loweredAt); slices.Contains(rungs, 2) {
			t.Errorf("%v requested rungs %v, expected at most 1", specification, rungs)
		}
	}
	h.waitForPlayers(phaseTimeout, "plays its best rung under the ceiling", isAtCeiling)
	h.checkUninterrupted(make([]browser.Status, len(specifications)))
}

func TestModuleAsksForAdmissionAfterAPause(t *testing.T) {
	t.Parallel()
	const idleTimeout = 15 * time.Second
	isSegment := func(fetch browser.Fetch) bool { return strings.HasPrefix(fetch.File, "segment-") }
	h := startService(t, []string{"r1"})
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1"}))
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	h.runScript("video.pause()")
	for _, origin := range h.Origins {
		origin.SetHeadroom(0)
	}
	h.waitForPlayers(phaseTimeout, "is idle", func(player int) bool {
		return !slices.ContainsFunc(h.listFetches(player, time.Now().Add(-idleTimeout)), isSegment)
	})

	resumedAt := time.Now()
	h.runScript("video.play()")
	before := h.listStatuses()
	h.waitForPlayers(phaseTimeout, "empties its buffer", func(player int) bool { return h.getStatus(player).StarvedMs > before[player].StarvedMs })
	for player, specification := range h.specifications {
		if slices.ContainsFunc(h.listFetches(player, resumedAt), isSegment) {
			t.Errorf("%v requested a segment from an origin with no headroom", specification)
		}
	}
	for _, origin := range h.Origins {
		origin.SetHeadroom(defaultHeadroom)
	}
	h.waitForPlayback(5 * segmentSeconds * time.Second)
}

func TestModuleStartsLateOnAnotherOrigin(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	undo := h.addOverride(admin.OverrideRequest{Kind: "forbid", Provider: Providers[1]})
	time.Sleep(overrideDelay)
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1", Variation: "late start"}))
	h.waitForPlayers(phaseTimeout, "has a session", func(player int) bool { return h.players[player].RunScript("startPlayback") == nil })
	undo()
	h.addOverride(admin.OverrideRequest{Kind: "forbid", Provider: Providers[0]})
	h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
	time.Sleep(overrideDelay)
	h.runScript("startPlayback()")
	h.waitForPlayback(segmentSeconds * time.Second)
	for player, specification := range h.specifications {
		if first := h.listSegments(player, time.Time{})[0]; first.origin != h.FindOrigin(Providers[1]+"-r1") {
			t.Errorf("%v got its first segment from the origin of the session API, expected that of its first steering reply", specification)
		}
	}
	h.checkUninterrupted(make([]browser.Status, len(h.specifications)))
}

func (h *harness) runScript(statements string) {
	for _, player := range h.players {
		require.NoError(h.t, player.RunScript(statements))
	}
}

// listRequestedRungs returns the rung of each video request of player's page. A gate may have served a lower one.
func (h *harness) listRequestedRungs(player int, since time.Time) (rungs []int) {
	for _, fetch := range h.listFetches(player, since) {
		if track, _, isSegment := parseSegmentName(fetch.File); isSegment && track < len(LadderKbps) {
			rungs = append(rungs, track)
		}
	}
	return rungs
}

func TestHlsJsSkipsAMissingSegmentBelowItsTopRendition(t *testing.T) {
	t.Parallel()
	// Each level and pathway gets three attempts. A player that does not skip the segment makes three each second until that expires.
	const maxAttemptCount = 18
	h := startService(t, []string{"r1"})
	h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
	h.startPlayers([]browser.Specification{{Kind: "hls.js", Region: "r1"}})
	h.waitForPlayback(segmentSeconds * time.Second)
	h.waitForPlayers(phaseTimeout, "requests 3 segments of the lowest rung in a row", func(player int) bool {
		rungs := h.listRequestedRungs(player, time.Time{})
		return len(rungs) >= 3 && slices.Max(rungs[len(rungs)-3:]) == 0
	})
	h.runScript(`window.attemptCount = 0;
		const {open} = XMLHttpRequest.prototype;
		let missingName;
		XMLHttpRequest.prototype.open = function (method, url) {
			missingName ??= /segment-0-\d+\.m4s/.exec(url)?.[0];
			const isMissing = missingName && url.includes(missingName);
			window.attemptCount += isMissing ? 1 : 0;
			open.call(this, method, isMissing ? url.replace(missingName, 'missing.m4s') : url, true);
		}`)
	h.waitForPlayback(8 * segmentSeconds * time.Second)
	h.runScript(fmt.Sprintf("if (attemptCount === 0 || attemptCount > %d) throw new Error(attemptCount + ' attempts for the missing segment')", maxAttemptCount))
}

func TestHlsJsLeavesARenditionWithAMissingPlaylist(t *testing.T) {
	t.Parallel()
	for rung := 1; rung < len(LadderKbps); rung++ {
		t.Run(fmt.Sprint("ceiling at rung ", rung), func(t *testing.T) {
			t.Parallel()
			h := startService(t, []string{"r1"})
			h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[rung])})
			undo := h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
			time.Sleep(overrideDelay)
			h.startPlayers([]browser.Specification{{Kind: "hls.js", Region: "r1"}, {Kind: "hls.js", Region: "r1", Variation: "old library"}})
			h.waitForPlayback(segmentSeconds * time.Second)
			h.runScript(fmt.Sprintf(`const {open} = XMLHttpRequest.prototype;
				XMLHttpRequest.prototype.open = function (method, url) {
					open.call(this, method, url.replace(%q, 'missing.m3u8'), true);
				}`, formatPlaylistName(rung)))
			undo()
			h.waitForPlayers(phaseTimeout, "requests the missing playlist", func(player int) bool {
				return slices.ContainsFunc(h.listFetches(player, time.Time{}), func(fetch browser.Fetch) bool { return fetch.File == "missing.m3u8" })
			})
			before := h.listStatuses()
			h.waitForPlayback(10 * segmentSeconds * time.Second)
			h.checkUninterrupted(before)
		})
	}
}

func TestDashJsWithFastSwitchDownloadsEachSegmentOnce(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[1])})
	undo := h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
	time.Sleep(overrideDelay)
	h.startPlayers([]browser.Specification{{Kind: "dash.js", Region: "r1", Variation: "fast switch"}})
	h.waitForPlayback(4 * segmentSeconds * time.Second)
	undo()
	h.waitForBitrate(LadderKbps[1])
	h.waitForPlayback(6 * segmentSeconds * time.Second)
	var numbers []int
	for _, fetch := range h.listFetches(0, time.Time{}) {
		if track, number, isSegment := parseSegmentName(fetch.File); isSegment && track < len(LadderKbps) {
			numbers = append(numbers, number)
		}
	}
	// The module may abandon one download.
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(numbers)))); len(numbers) > distinctCount+1 {
		t.Errorf("requested the video segments %v, expected each once", numbers)
	}
}
