//go:build browser

package demo

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

// lateRequestMs is the age at which the module reports a request.
const lateRequestMs = 1000

var faultConditions = []Condition{Hung, Resetting, Throttled}

func TestModuleLeavesAFaultyOriginWithoutAStall(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{}, append(listModulePlayers(browser.Specification{}),
		browser.Specification{Kind: "hls.js", Variation: "progressive"}, browser.Specification{Kind: "dash.js", Variation: "no WebSocket"}))
	for _, condition := range faultConditions {
		h.waitForBitrate(slices.Max(LadderKbps))
		before := h.listStatuses()
		h.measureFailovers(condition)
		h.checkUninterrupted(before)
	}
	for player, status := range h.listStatuses() {
		if expectsSocket := h.specifications[player].Variation != "no WebSocket"; status.SocketMessageCount > 0 != expectsSocket {
			t.Errorf("%v received %d WebSocket messages", h.specifications[player], status.SocketMessageCount)
		}
	}
}

func TestModuleStaysOnAnOriginIfEachFirstByteIsSlow(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{}, listModulePlayers(browser.Specification{}))
	h.waitForBitrate(slices.Max(LadderKbps))
	h.setAllConditions(Distant)
	// The module must first see the wait on both origins.
	h.waitForPlayback(5 * segmentSeconds * time.Second)
	since := time.Now()
	h.waitForPlayback(15 * segmentSeconds * time.Second)
	for player, specification := range h.specifications {
		segments := h.listSegments(player, since)
		kbps := segments[len(segments)-1].Kbps
		moveCount := len(slices.CompactFunc(segments, func(a, b servedRequest) bool { return a.origin == b.origin })) - 1
		t.Logf("%-10v moved %d times, and ends at %d kbit/s: %v", specification, moveCount, kbps, h.getStatus(player))
		if moveCount > 1 {
			t.Errorf("%v changed its origin %d times in 30 s, expected at most once", specification, moveCount)
		}
	}
	h.waitForBitrate(slices.Max(LadderKbps))
}

func TestHlsJsPlaysOnAfterItHasParsedAPartOfAnAbandonedSegment(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{}, []browser.Specification{{Kind: "hls.js", Variation: "broken segment"}})
	h.waitForBitrate(slices.Max(LadderKbps))
	h.waitForPlayers(phaseTimeout, "has had its broken segment", func(player int) bool { return h.players[player].RunScript("delayedReplyCount") == nil })
	h.waitForPlayback(10 * segmentSeconds * time.Second)
}

// A new token bucket does not pay for a higher rendition, so the module abandons that segment while its initialization segment loads.
func TestHlsJsPlaysOnAfterTheInitializationSegmentOfAnAbandonedRendition(t *testing.T) {
	t.Parallel()
	// A lowest segment exceeds the chunks that hls.js parses.
	h := startServiceWithStream(t, []string{"r1"}, Stream{LadderKbps: []int{700, 1600, 3500}})
	h.startPlayers(slices.Repeat([]browser.Specification{{Kind: "hls.js", Region: "r1", Variation: "late initialization"}}, 3))
	h.waitForPlayback(7 * segmentSeconds * time.Second)
}

// BenchmarkFailover reports the longest time of any player from its first late request to one on another origin.
func BenchmarkFailover(b *testing.B) {
	h := startIsolatedPlayers(b, Stream{}, listModulePlayers(browser.Specification{}))
	longest := map[Condition]time.Duration{}
	for b.Loop() {
		for _, condition := range faultConditions {
			h.waitForBitrate(slices.Max(LadderKbps))
			before := h.listStatuses()
			longest[condition] = max(longest[condition], slices.Max(h.measureFailovers(condition)))
			h.checkUninterrupted(before)
		}
	}
	for condition, duration := range longest {
		b.ReportMetric(duration.Seconds(), "s/"+string(condition))
	}
}

func TestPlayersSurviveAlternatingOutages(t *testing.T) {
	t.Parallel()
	const outageCount = 10
	h := startService(t, []string{"r1"})
	h.startPlayers(append(listModulePlayers(browser.Specification{Region: "r1"}),
		browser.Specification{Kind: "video.js", Region: "r1", WithoutModule: true}))
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	for outage := range outageCount {
		origin := h.Origins[outage%len(h.Origins)]
		require.NoError(t, origin.SetCondition(Stopped))
		stoppedAt := time.Now()
		h.waitForPlayers(phaseTimeout, fmt.Sprintf("gets segments in outage %d", outage+1), func(player int) bool {
			return len(h.listSegments(player, stoppedAt)) >= 2
		})
		require.NoError(t, origin.SetCondition(Healthy))
		h.waitForPlayback(3 * segmentSeconds * time.Second)
	}
	for player, status := range h.listStatuses() {
		t.Logf("%-30v %v", h.specifications[player], status)
		if len(status.FatalErrors) > 0 || status.StarvedMs > 1000*segmentSeconds {
			t.Errorf("%v waited %d ms for data and has fatal errors %q", h.specifications[player], status.StarvedMs, status.FatalErrors)
		}
	}
}

func TestModulePlayersOutlastAnOutageLongerThanTheLiveWindow(t *testing.T) {
	t.Parallel()
	const outageDuration = 45 * time.Second
	h := startService(t, []string{"r1"})
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1", Restarts: true}))
	h.waitForPlayback(segmentSeconds * time.Second)
	for _, origin := range h.Origins {
		require.NoError(t, origin.SetCondition(Stopped))
	}
	time.Sleep(outageDuration)
	require.NoError(t, h.Origins[0].SetCondition(Healthy))
	h.waitForPlayback(5 * segmentSeconds * time.Second)
	t.Log(h.listStatuses())
}

func TestModuleLeavesADeadOriginWhileNoEdgeAnswers(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{}, listModulePlayers(browser.Specification{}))
	top := slices.Max(LadderKbps)
	h.waitForBitrate(top)
	before := h.listStatuses()
	edges := h.ListNodes(config.RoleEdge)
	for _, edge := range edges {
		h.Cluster.GetProcess(edge.Name).Kill()
	}
	h.measureFailovers(Hung)
	for _, edge := range edges {
		require.NoError(t, h.Cluster.Start(edge.Name))
	}
	h.waitForBitrate(top)
	h.checkUninterrupted(before)
}

func TestModuleResumesAtAGateWhileNoEdgeAnswers(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1"}))
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	h.runScript("video.pause()")
	h.waitForPlayers(phaseTimeout, "is idle", func(player int) bool {
		return len(h.listSegments(player, time.Now().Add(-gate.IdleTimeout))) == 0
	})
	for _, edge := range h.ListNodes(config.RoleEdge) {
		h.Cluster.GetProcess(edge.Name).Kill()
	}
	h.runScript("video.play()")
	h.waitForBitrate(LadderKbps[0])
	h.waitForPlayback(6 * segmentSeconds * time.Second)
}

func TestModuleStartsAtAGateWhileNoEdgeAnswers(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.startPlayers(listModulePlayers(browser.Specification{Region: "r1", Variation: "late start"}))
	h.runScript(fmt.Sprintf("import(%q).then(() => (window.hasModule = true))", h.EdgeURL+"/v1/player.js"))
	h.waitForPlayers(phaseTimeout, "has a session and the module", func(player int) bool {
		return h.players[player].RunScript("startPlayback; hasModule") == nil
	})
	edges := h.ListNodes(config.RoleEdge)
	for _, edge := range edges {
		h.Cluster.GetProcess(edge.Name).Kill()
	}
	h.runScript("startPlayback()")
	h.waitForPlayback(5 * segmentSeconds * time.Second)
	h.waitForBitrate(LadderKbps[0])
	for _, edge := range edges {
		require.NoError(t, h.Cluster.Start(edge.Name))
	}
	h.waitForBitrate(slices.Max(LadderKbps))
}

func TestLowLatencyStreamStaysOnAHealthyOriginAndLeavesAThrottledOne(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{IsLowLatency: true}, []browser.Specification{{Kind: "dash.js"}, {Kind: "shaka-dash"}})
	top := slices.Max(LadderKbps)
	h.waitForBitrate(top)
	reachedAt := time.Now()
	h.waitForPlayback(30 * time.Second)
	origins := h.listCurrentOrigins()
	for player, specification := range h.specifications {
		for _, segment := range h.listSegments(player, time.Time{}) {
			if segment.origin != origins[player] || segment.GetTime().After(reachedAt) && segment.Kbps != top {
				t.Errorf("%v got %s from %s, expected %d kbit/s from %s", specification, segment.Path, segment.origin.Name, top, origins[player].Name)
			}
		}
		if !slices.ContainsFunc(h.listFetches(player, reachedAt), func(fetch browser.Fetch) bool { return fetch.DurationMs > lateRequestMs }) {
			t.Errorf("%v requested no segment while it was being encoded", specification)
		}
	}
	h.measureFailovers(Throttled)
	h.waitForBitrate(top)
}

// measureFailovers puts each player's origin in condition until the player has left it. It returns each player's time
// from its first late or failed request to its first request to another origin.
func (h *harness) measureFailovers(condition Condition) (durations []time.Duration) {
	h.t.Helper()
	origins := h.listCurrentOrigins()
	before := h.listStatuses()
	since := time.Now()
	for _, origin := range origins {
		require.NoError(h.t, origin.SetCondition(condition))
	}
	h.waitForPlayers(phaseTimeout, fmt.Sprintf("leaves its %s origin", condition), func(player int) bool {
		return slices.ContainsFunc(h.listSegments(player, since), func(segment servedRequest) bool { return segment.origin != origins[player] })
	})
	h.waitForPlayback(4 * segmentSeconds * time.Second)
	for player, origin := range origins {
		require.NoError(h.t, origin.SetCondition(Healthy))
		fetches := h.listFetches(player, since)
		late := slices.IndexFunc(fetches, func(fetch browser.Fetch) bool {
			return strings.HasPrefix(fetch.Host, origin.Name) && (fetch.DurationMs >= lateRequestMs || fetch.Status/100 != 2)
		})
		moved := slices.IndexFunc(fetches, func(fetch browser.Fetch) bool {
			return strings.HasSuffix(fetch.Host, ".localhost") && !strings.HasPrefix(fetch.Host, origin.Name)
		})
		// The browser gives a response that is cut short its status, so the first request stands in for a failed one.
		duration := fetches[moved].GetStartTime().Sub(fetches[max(late, 0)].GetStartTime())
		durations = append(durations, duration)
		h.t.Logf("%-30v left after %v, and stalled for %d ms", h.specifications[player], duration, h.getStatus(player).StalledMs-before[player].StalledMs)
	}
	return durations
}

// checkUninterrupted checks that no player has failed, or has run out of data, since before.
func (h *harness) checkUninterrupted(before []browser.Status) {
	h.t.Helper()
	for player, status := range h.listStatuses() {
		if starvedMs := status.StarvedMs - before[player].StarvedMs; starvedMs > 0 || len(status.FatalErrors) > 0 {
			h.t.Errorf("%v waited %d ms for data and has fatal errors %q, expected neither", h.specifications[player], starvedMs, status.FatalErrors)
		}
	}
}
