//go:build browser

package demo

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	phaseTimeout = 90 * time.Second
	// clientClosedStatus is what nginx logs for a request that the player abandoned.
	clientClosedStatus = 499
)

var testChange = admin.Change{Author: "browser test", Reason: "test"}

// TestPlayersFollowTheCluster gives each player its own region and origins, so that only its own reports can move it.
func TestPlayersFollowTheCluster(t *testing.T) {
	t.Parallel()
	var regions []string
	var specifications []browser.Specification
	for _, withoutModule := range []bool{false, true} {
		for _, kind := range playerKinds {
			regions = append(regions, fmt.Sprintf("r%d", len(regions)+1))
			specifications = append(specifications, browser.Specification{Kind: kind, Region: regions[len(regions)-1], WithoutModule: withoutModule})
		}
	}
	h := startService(t, regions)
	h.startPlayers(specifications)
	top := LadderKbps[len(LadderKbps)-1]
	h.waitForBitrate(top)
	for _, phase := range []struct {
		name string
		run  func()
	}{
		{"follow a move", h.checkMove},
		{"play through the death of edges and leaders", h.checkNodeDeaths},
		{"obey a lowered and a raised ceiling", h.checkCeilings},
		{"leave a throttled origin", h.checkThrottling},
	} {
		t.Logf("phase: %s", phase.name)
		phase.run()
		for player, specification := range specifications {
			if errors := h.getStatus(player).FatalErrors; len(errors) > 0 {
				t.Fatalf("%v failed with %q", specification, errors)
			}
		}
	}
}

// TestPlayersOutliveTheWholeControlPlane checks that the gate serves admitted sessions with no edge and no pop-agent,
// and that the module steps down before the gate's limit stalls the player.
func TestPlayersOutliveTheWholeControlPlane(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	var specifications []browser.Specification
	for _, kind := range playerKinds {
		specifications = append(specifications, browser.Specification{Kind: kind, Region: "r1"})
	}
	h.startPlayers(specifications)
	h.waitForBitrate(LadderKbps[len(LadderKbps)-1])
	before := h.listStatuses()
	start := time.Now()
	for _, process := range h.Cluster.ListProcesses() {
		process.Kill()
	}
	// A grant holds one rung below its ceiling for up to 140 s.
	h.waitForBitrate(LadderKbps[1])
	h.waitForPlayback(time.Minute)
	h.waitForBitrate(LadderKbps[0])
	h.waitForPlayback(5 * segmentSeconds * time.Second)
	for player, specification := range specifications {
		for _, request := range h.listRequests(player, start) {
			// Shaka Player asks the playlist's first pathway for HLS initialization segments, whichever one it uses.
			if request.Status >= http.StatusBadRequest && request.Status != clientClosedStatus && !strings.Contains(request.Path, "init-") {
				t.Errorf("%v got status %d for %s from %s", specification, request.Status, request.Path, request.origin.Name)
			}
		}
	}
	for _, node := range h.Deployment.Nodes {
		require.NoError(h.t, h.Cluster.Start(node.Name))
	}
	h.waitForBitrate(LadderKbps[len(LadderKbps)-1])
	h.checkNoStalls(before, start)
}

// addOverride returns a function that ends the override.
func (h *harness) addOverride(request admin.OverrideRequest) (undo func()) {
	client, err := admin.NewClient(h.Deployment, h.Cluster.SecretsDirectory, pki.Admin)
	require.NoError(h.t, err)
	request.Change = testChange
	request.DurationSeconds = 600
	result, err := client.Submit(h.t.Context(), request)
	require.NoError(h.t, err)
	return func() {
		_, err := client.Submit(h.t.Context(), admin.UndoRequest{Change: testChange, ID: result.Version})
		require.NoError(h.t, err)
	}
}

func (h *harness) waitForBitrate(kbps int) {
	h.t.Helper()
	since := time.Now()
	h.waitForPlayers(phaseTimeout, fmt.Sprintf("gets %d kbit/s", kbps), func(player int) bool {
		segments := h.listSegments(player, since)
		return len(segments) >= 2 && segments[len(segments)-1].Kbps == kbps && segments[len(segments)-2].Kbps == kbps && h.getStatus(player).PlayedMs > 0
	})
}

func (h *harness) listCurrentOrigins() (origins []*Origin) {
	for player := range h.specifications {
		segments := h.listSegments(player, time.Time{})
		origins = append(origins, segments[len(segments)-1].origin)
	}
	return origins
}

// waitForMoves waits for each player's first segment from an origin other than its entry of previous. A player with
// the module must have been directed there, which tells a move by the cluster from the player's own failover.
func (h *harness) waitForMoves(cause string, since time.Time, previous []*Origin) {
	h.t.Helper()
	before := h.listStatuses()
	findFirst := func(player int) (first time.Time) {
		segments := h.listSegments(player, since)
		if index := slices.IndexFunc(segments, func(s servedRequest) bool { return s.origin != previous[player] }); index >= 0 {
			return segments[index].GetTime()
		}
		return first
	}
	h.waitForPlayers(phaseTimeout, "moves after "+cause, func(player int) bool { return !findFirst(player).IsZero() })
	time.Sleep(2 * segmentSeconds * time.Second)
	for player, specification := range h.specifications {
		first := findFirst(player)
		status := h.getStatus(player)
		result := fmt.Sprintf("%-30v first segment %.1f s after %s, stalled %.1f s",
			specification, first.Sub(since).Seconds(), cause, float64(status.StalledMs-before[player].StalledMs)/1000)
		if directedAt := time.UnixMilli(status.DirectedAtMs); !specification.WithoutModule {
			result += fmt.Sprintf(", %.1f s after the directive", first.Sub(directedAt).Seconds())
			if directedAt.Before(since) || directedAt.After(first) {
				h.t.Errorf("%v moved at %v, but its last directive was at %v", specification, first, directedAt)
			}
		}
		h.t.Log(result)
	}
}

func (h *harness) checkMove() {
	origins := h.listCurrentOrigins()
	var names []string
	for _, origin := range origins {
		names = append(names, origin.Name)
	}
	since := time.Now()
	defer h.addOverride(admin.OverrideRequest{Kind: "forbid", Pops: names})()
	h.waitForMoves("the order", since, origins)
}

func (h *harness) checkCeilings() {
	start := time.Now()
	undo := h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
	h.waitForBitrate(LadderKbps[0])
	loweredAt := time.Now()
	h.waitForPlayback(4 * segmentSeconds * time.Second)
	for player, specification := range h.specifications {
		if slices.ContainsFunc(h.listSegments(player, loweredAt), func(s servedRequest) bool { return s.Kbps > LadderKbps[0] }) {
			h.t.Errorf("%v got a segment above its ceiling", specification)
		}
		if slices.ContainsFunc(h.listRequests(player, start), func(r servedRequest) bool { return r.Status == 0 }) {
			h.t.Errorf("the gate refused a request of %v", specification)
		}
	}
	undo()
	h.waitForBitrate(LadderKbps[len(LadderKbps)-1])
}

func (h *harness) checkThrottling() {
	origins := h.listCurrentOrigins()
	since := time.Now()
	for _, origin := range origins {
		require.NoError(h.t, origin.SetCondition(Throttled))
	}
	h.waitForMoves("the throttling", since, origins)
	h.waitForPlayback(2 * segmentSeconds * time.Second)
}

func (h *harness) waitForPlayback(duration time.Duration) {
	h.t.Helper()
	before := h.listStatuses()
	h.waitForPlayers(phaseTimeout, fmt.Sprintf("plays for %v", duration), func(player int) bool {
		return h.getStatus(player).PlayedMs-before[player].PlayedMs >= duration.Milliseconds()
	})
}

// checkNodeDeaths kills each edge, and a controller with it, until every player has lost its edge and its shard's leader.
func (h *harness) checkNodeDeaths() {
	before := h.listStatuses()
	start := time.Now()
	edges := h.ListNodes(config.RoleEdge)
	survivingLeaders := h.Cluster.ListLeaders(config.RoleController)
	for round := 0; round < len(edges) || len(survivingLeaders) > 0; round++ {
		victims := []string{edges[round%len(edges)].Name}
		leaders := h.Cluster.ListLeaders(config.RoleController)
		for shard := range survivingLeaders {
			if len(victims) == 1 && leaders[shard] != "" {
				victims = append(victims, leaders[shard])
			}
			if slices.Contains(victims, leaders[shard]) {
				delete(survivingLeaders, shard)
			}
		}
		for _, name := range victims {
			h.Cluster.GetProcess(name).Kill()
		}
		h.waitForPlayback(3 * segmentSeconds * time.Second)
		for _, name := range victims {
			require.NoError(h.t, h.Cluster.Start(name))
		}
		h.waitForPlayback(2 * segmentSeconds * time.Second)
		launchertest.WaitUntil(h.t, "every shard has a leader", func() bool {
			return len(h.Cluster.ListLeaders(config.RoleController)) == len(h.specifications)
		})
	}
	h.checkNoStalls(before, start)
}

func (h *harness) checkNoStalls(before []browser.Status, start time.Time) {
	h.t.Helper()
	const maxStallMs = 1000
	for player, specification := range h.specifications {
		stalledMs := h.getStatus(player).StalledMs - before[player].StalledMs
		failedCount := len(slices.DeleteFunc(h.listRequests(player, start), func(r servedRequest) bool { return r.IsServed() }))
		h.t.Logf("%-30v stalled %d ms, %d failed requests", specification, stalledMs, failedCount)
		if stalledMs > maxStallMs {
			h.t.Errorf("%v stalled for %d ms, expected at most %d", specification, stalledMs, maxStallMs)
		}
	}
}
