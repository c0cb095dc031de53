//go:build browser

package demo

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

const (
	// progressTimeout is MIN_TIMEOUT_MS of web/failover.js.
	progressTimeout = 2 * time.Second
	// maxStockFailover is less than two timeouts, and than any player's default.
	maxStockFailover = 3900 * time.Millisecond
)

// startUnsteeredPlayers starts each player with web/failover.js, three origins of its own and a fixed steering manifest, so that
// only the player can change its pathway.
func startUnsteeredPlayers(t *testing.T) *harness {
	specifications := append(listModulePlayers(browser.Specification{WithoutModule: true}), browser.Specification{Kind: "video.js", WithoutModule: true})
	h := startServiceWithOptions(t, Options{Regions: assignRegions(specifications), Providers: []string{"alpha", "bravo", "cobalt"}, IsUnsteered: true})
	h.startPlayers(specifications)
	h.waitForPlayback(4 * segmentSeconds * time.Second)
	return h
}

// listSegmentFetches returns the requests for audio and video segments among listFetches.
func (h *harness) listSegmentFetches(player int, since time.Time) []browser.Fetch {
	return slices.DeleteFunc(h.listFetches(player, since), func(fetch browser.Fetch) bool { return !strings.HasPrefix(fetch.File, "segment-") })
}

// listCurrentHosts returns the host of each player's last segment.
func (h *harness) listCurrentHosts() (hosts []string) {
	for player := range h.players {
		fetches := h.listSegmentFetches(player, time.Time{})
		hosts = append(hosts, fetches[len(fetches)-1].Host)
	}
	return hosts
}

func (h *harness) setAllConditions(condition Condition) {
	for _, origin := range h.Origins {
		require.NoError(h.t, origin.SetCondition(condition))
	}
}

func TestStockPlayersLeaveAHungOriginAfterTheProgressTimeout(t *testing.T) {
	t.Parallel()
	h := startUnsteeredPlayers(t)
	for _, condition := range []Condition{HungMidBody, Hung} {
		hosts, before, since := h.listCurrentHosts(), h.listStatuses(), time.Now()
		for _, host := range hosts {
			require.NoError(t, h.FindOrigin(strings.TrimSuffix(host, ".localhost")).SetCondition(condition))
		}
		findMove := func(player int) (movedAt time.Time) {
			fetches := h.listSegmentFetches(player, since)
			if index := slices.IndexFunc(fetches, func(fetch browser.Fetch) bool { return fetch.Host != hosts[player] }); index >= 0 {
				return fetches[index].GetStartTime()
			}
			return movedAt
		}
		h.waitForPlayers(phaseTimeout, "leaves its origin", func(player int) bool { return !findMove(player).IsZero() })
		h.waitForPlayback(5 * segmentSeconds * time.Second)
		for player, host := range hosts {
			fetches := h.listFetches(player, since)
			hung := slices.IndexFunc(fetches, func(fetch browser.Fetch) bool {
				return fetch.Host == host && fetch.DurationMs >= progressTimeout.Milliseconds()/2
			})
			if hung < 0 {
				t.Fatalf("%v left %s without a hung request", h.specifications[player], host)
			}
			duration := findMove(player).Sub(fetches[hung].GetStartTime())
			t.Logf("%-14s %-30v requested a segment elsewhere %v after its first hung request", condition, h.specifications[player], duration)
			if duration > maxStockFailover {
				t.Errorf("%v left its %s origin after %v, expected at most %v", h.specifications[player], condition, duration, maxStockFailover)
			}
		}
		h.checkUninterrupted(before)
		h.setAllConditions(Healthy)
	}
}

func TestStockPlayersKeepTheirOriginOnASlowLinkAndOutlastItsOutage(t *testing.T) {
	t.Parallel()
	const phaseDuration = 14 * time.Second
	h := startUnsteeredPlayers(t)
	hosts, since := h.listCurrentHosts(), time.Now()
	for _, condition := range []Condition{Distant, Throttled} {
		h.setAllConditions(condition)
		time.Sleep(phaseDuration)
	}
	h.setAllConditions(Healthy)
	h.waitForPlayback(3 * segmentSeconds * time.Second)
	for player, host := range hosts {
		fetches := h.listSegmentFetches(player, since)
		if index := slices.IndexFunc(fetches, func(fetch browser.Fetch) bool { return fetch.Host != host }); index >= 0 {
			t.Errorf("%v left %s on a slow link: %+v", h.specifications[player], host, fetches[index])
		}
	}
	h.setAllConditions(Hung)
	time.Sleep(phaseDuration)
	h.setAllConditions(Healthy)
	h.waitForPlayback(4 * segmentSeconds * time.Second)
	for player, status := range h.listStatuses() {
		if len(status.FatalErrors) > 0 {
			t.Errorf("%v has the fatal errors %q", h.specifications[player], status.FatalErrors)
		}
	}
}
