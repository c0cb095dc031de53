//go:build browser

package demo

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/launcher/launchertest"
	"kiwara.example/steer/internal/require"
)

const (
	webDirectory = "../../web"
	pollInterval = 200 * time.Millisecond
)

var playerKinds = []string{"hls.js", "dash.js", "shaka-hls", "shaka-dash"}

// playerSpecification and playerStatus are exchanged with web/test/players.js.
type playerSpecification struct {
	Kind          string `json:"kind"`
	Region        string `json:"region"`
	WithoutModule bool   `json:"withoutModule"`
	// Restarts means that the page starts a new session after a fatal error.
	Restarts bool `json:"restarts"`
}

func (s playerSpecification) String() string {
	if s.WithoutModule {
		return s.Kind + " without the module"
	}
	return s.Kind
}

type playerStatus struct {
	Token               string
	PlayedMs, StalledMs int64
	// DirectedAtMs is the Unix time at which the module last received a new first pathway.
	DirectedAtMs int64
	FatalErrors  []string
}

// harness is a running service, and a browser with players.
type harness struct {
	*Service
	t              *testing.T
	specifications []playerSpecification
	statuses       atomic.Pointer[[]playerStatus]
}

func startService(t *testing.T, regions []string) *harness {
	service, err := Start(t.Context(), Options{
		Binary: launchertest.BuildBinary(t), Directory: t.ArtifactDir(), Regions: regions,
		Picture: Picture{Height: 96, FramesPerSecond: 10}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	t.Cleanup(service.Close)
	return &harness{Service: service, t: t}
}

func (h *harness) startPlayers(specifications []playerSpecification) {
	h.specifications = specifications
	h.statuses.Store(new(make([]playerStatus, len(specifications))))
	site, err := h.NewSite(filepath.Join(webDirectory, "node_modules"))
	require.NoError(h.t, err)
	mux := http.NewServeMux()
	mux.Handle("/", site)
	mux.Handle("GET /test/", http.FileServer(http.Dir(webDirectory)))
	mux.Handle("GET /demo/", http.FileServer(http.Dir(webDirectory)))
	mux.HandleFunc("GET /test/specifications", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(specifications)
	})
	mux.HandleFunc("POST /test/statuses", func(_ http.ResponseWriter, request *http.Request) {
		var statuses []playerStatus
		if json.NewDecoder(request.Body).Decode(&statuses) == nil {
			h.statuses.Store(&statuses)
		}
	})
	server := httptest.NewServer(mux)
	h.t.Cleanup(server.Close)

	// Chromium's helper processes can outlive it briefly, which t.TempDir would report as an error.
	profile, err := os.MkdirTemp("", "chromium")
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = os.RemoveAll(profile) })
	arguments := strings.Fields("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update " +
		"--disable-sync --no-proxy-server --mute-audio --disable-audio-output --autoplay-policy=no-user-gesture-required " +
		"--disable-dev-shm-usage --enable-logging=stderr --remote-debugging-port=0")
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	browser, err := StartProcess(filepath.Join(h.t.ArtifactDir(), "chromium.log"), "chromium",
		append(arguments, "--host-resolver-rules=MAP *.localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
			"--user-data-dir="+profile, server.URL+"/test/players.html")...)
	require.NoError(h.t, err)
	h.t.Cleanup(browser.Stop)
}

func (h *harness) getStatus(player int) playerStatus { return (*h.statuses.Load())[player] }

// servedRequest is a line of an origin's log.
type servedRequest struct {
	Request
	origin *Origin
}

// listRequests returns, in order, the requests of player's current session that ended after since.
func (h *harness) listRequests(player int, since time.Time) (requests []servedRequest) {
	for _, provider := range Providers {
		origin := h.FindOrigin(provider + "-" + h.specifications[player].Region)
		log, err := origin.ReadLog()
		require.NoError(h.t, err)
		for _, request := range log {
			if request.Token == h.getStatus(player).Token && request.GetTime().After(since) {
				requests = append(requests, servedRequest{request, origin})
			}
		}
	}
	slices.SortStableFunc(requests, func(a, b servedRequest) int { return a.GetTime().Compare(b.GetTime()) })
	return requests
}

// listSegments returns the video segments among listRequests that were served.
func (h *harness) listSegments(player int, since time.Time) []servedRequest {
	return slices.DeleteFunc(h.listRequests(player, since), func(r servedRequest) bool { return r.Kbps == 0 || !r.IsServed() })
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
		h.t.Errorf("timeout after %v: expected that player %d (%v) %s; its status is %.300s", timeout, player, h.specifications[player], description,
			fmt.Sprintf("%+v", h.getStatus(player)))
	}
	if len(remaining) > 0 {
		h.t.FailNow()
	}
	h.t.Logf("%.1f s until each player %s", time.Since(start).Seconds(), description)
}
