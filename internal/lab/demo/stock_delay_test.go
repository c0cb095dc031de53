//go:build browser

package demo

import (
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
)

// checkPlaybackWithDelay starts each player with web/failover.js on origins that call a result of newDelay for each request.
// It requires that each plays two segments without a fatal error.
func checkPlaybackWithDelay(t *testing.T, newDelay func() func(*http.Request)) {
	specifications := append(listModulePlayers(browser.Specification{WithoutModule: true}), browser.Specification{Kind: "video.js", WithoutModule: true})
	h := startServiceWithOptions(t, Options{Regions: assignRegions(specifications), IsUnsteered: true})
	delayByRegion := map[string]*func(*http.Request){}
	for _, specification := range specifications {
		delayByRegion[specification.Region] = new(newDelay())
	}
	for _, origin := range h.Origins {
		origin.delayRequest.Store(delayByRegion[origin.region])
	}
	h.startPlayers(specifications)
	h.waitForPlayers(90*time.Second, "plays two segments", func(player int) bool { return h.getStatus(player).PlayedMs >= 2*segmentSeconds*1000 })
	for player, status := range h.listStatuses() {
		if len(status.FatalErrors) > 0 {
			t.Errorf("%v has the fatal errors %q", h.specifications[player], status.FatalErrors)
		}
	}
}

// A backend or a gate holds each attempt for the first manifest anew, so a player that gives up early never starts.
func TestStockPlayersWaitForTheirFirstManifest(t *testing.T) {
	t.Parallel()
	// This is above MAX_TIMEOUT_MS of web/failover.js, and below the players' own timeouts.
	const manifestDelay = 8500 * time.Millisecond
	checkPlaybackWithDelay(t, func() func(*http.Request) {
		var isAdmitted atomic.Bool
		return func(request *http.Request) {
			if !isAdmitted.Load() {
				select {
				case <-time.After(manifestDelay):
					isAdmitted.Store(true)
				case <-request.Context().Done():
				}
			}
		}
	})
}

func TestStockPlayersPlaySegmentsThatStartLaterThanPlaylists(t *testing.T) {
	t.Parallel()
	checkPlaybackWithDelay(t, func() func(*http.Request) {
		return func(request *http.Request) {
			if strings.HasPrefix(path.Base(request.URL.Path), "segment-") {
				time.Sleep(progressTimeout + 500*time.Millisecond)
			}
		}
	})
}
