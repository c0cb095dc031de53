//go:build browser

package demo

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

const (
	webDirectory = "../../../web"
	pollInterval = 200 * time.Millisecond
)

var playerKinds = browser.ModuleKinds

// harness is a running service, and a browser with players.
type harness struct {
	*Service
	t              testing.TB
	specifications []browser.Specification
	players        []*browser.Player
}

func startService(t testing.TB, regions []string) *harness {
	return startServiceWithStream(t, regions, Stream{})
}

func startServiceWithStream(t testing.TB, regions []string, stream Stream) *harness {
	return startServiceWithOptions(t, Options{Binary: launchertest.BuildBinary(t), Regions: regions, Stream: stream})
}

func startServiceWithOptions(t testing.TB, options Options) *harness {
	options.Stream.Picture = Picture{Height: 96, FramesPerSecond: 10}
	options.Directory = t.ArtifactDir()
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	service, err := Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(service.Close)
	return &harness{Service: service, t: t}
}

// startIsolatedPlayers gives each player its own region and origins, so that only its own reports can move it.
func startIsolatedPlayers(t testing.TB, stream Stream, specifications []browser.Specification) *harness {
	h := startServiceWithStream(t, assignRegions(specifications), stream)
	h.startPlayers(specifications)
	return h
}

// assignRegions gives each of specifications its own region, and returns those.
func assignRegions(specifications []browser.Specification) (regions []string) {
	for index := range specifications {
		specifications[index].Region = fmt.Sprintf("r%d", index+1)
		regions = append(regions, specifications[index].Region)
	}
	return regions
}

// listModulePlayers returns a copy of template for each player that the module supports.
func listModulePlayers(template browser.Specification) (specifications []browser.Specification) {
	for _, kind := range playerKinds {
		template.Kind = kind
		specifications = append(specifications, template)
	}
	return specifications
}

func startBrowser(t testing.TB) *browser.Browser {
	log, err := os.Create(filepath.Join(t.ArtifactDir(), "console.log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	chromium, err := browser.Start(log)
	require.NoError(t, err)
	t.Cleanup(chromium.Close)
	return chromium
}

func (h *harness) startPlayers(specifications []browser.Specification) {
	h.specifications = specifications
	site, err := h.NewSite(filepath.Join(webDirectory, "node_modules"))
	require.NoError(h.t, err)
	server := httptest.NewServer(browser.AddPlayerPage(site, webDirectory))
	h.t.Cleanup(server.Close)
	chromium := startBrowser(h.t)
	for _, specification := range specifications {
		player, err := chromium.StartPlayer(server.URL, specification)
		require.NoError(h.t, err)
		h.players = append(h.players, player)
	}
	h.t.Cleanup(func() { require.NoError(h.t, browser.SaveFetches(h.t.ArtifactDir(), h.players)) })
}

func (h *harness) getStatus(player int) browser.Status {
	status, err := h.players[player].GetStatus()
	require.NoError(h.t, err)
	return status
}

func (h *harness) listStatuses() (statuses []browser.Status) {
	for player := range h.players {
		statuses = append(statuses, h.getStatus(player))
	}
	return statuses
}

// listFetches returns the requests that player's page has made, and that had not ended at since.
func (h *harness) listFetches(player int, since time.Time) []browser.Fetch {
	fetches, err := h.players[player].ListFetches()
	require.NoError(h.t, err)
	return slices.DeleteFunc(fetches, func(fetch browser.Fetch) bool { return fetch.StartedAtMs+fetch.DurationMs < since.UnixMilli() })
}

// servedRequest is a line of an origin's log.
type servedRequest struct {
	Request
	origin *Origin
}

// listRequests returns, in order, the requests of player's current session that ended after since.
func (h *harness) listRequests(player int, since time.Time) (requests []servedRequest) {
	token := h.getStatus(player).Token
	for _, provider := range Providers {
		origin := h.FindOrigin(provider + "-" + h.specifications[player].Region)
		log, err := origin.ReadLog()
		require.NoError(h.t, err)
		for _, request := range log {
			if request.Token == token && request.GetTime().After(since) {
				requests = append(requests, servedRequest{request, origin})
			}
		}
	}
	slices.SortStableFunc(requests, func(a, b servedRequest) int { return a.GetTime().Compare(b.GetTime()) })
	return requests
}

// listSegments returns the video segments among listRequests that were served.
func (h *harness) listSegments(player int, since time.Time) []servedRequest {
	return slices.DeleteFunc(h.listRequests(player, since), func(r servedRequest) bool {
		isFirstByte := r.Status == http.StatusPartialContent && r.Bytes < 1000
		return r.Kbps == 0 || !r.IsServed() || isFirstByte
	})
}

// waitForPlayers polls condition until it has held once for each player.
func (h *harness) waitForPlayers(timeout time.Duration, description string, condition func(player int) bool) {
	h.t.Helper()
	var remaining []int
	for player := range h.specifications {
		remaining = append(remaining, player)
	}
	start := time.Now()
	for ; len(remaining) > 0 && time.Since(start) < timeout; time.Sleep(pollInterval) {
		remaining = slices.DeleteFunc(remaining, condition)
	}
	for _, player := range remaining {
		h.t.Errorf("timeout after %v: expected that player %d (%v) %s; its status is %s", timeout, player, h.specifications[player], description,
			h.getStatus(player))
	}
	if len(remaining) > 0 {
		h.t.FailNow()
	}
	h.t.Logf("%.1f s until each player %s", time.Since(start).Seconds(), description)
}
