//go:build browser

package demo

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

func TestModuleFindsTheOriginThatRecoversFirst(t *testing.T) {
	t.Parallel()
	h := startIsolatedPlayers(t, Stream{}, listModulePlayers(browser.Specification{Restarts: true}))
	h.waitForPlayback(2 * segmentSeconds * time.Second)
	for _, origin := range h.Origins {
		require.NoError(t, origin.SetCondition(Throttled))
	}
	time.Sleep(time.Minute)
	var healed []*Origin
	for player, origin := range h.listCurrentOrigins() {
		other := h.FindOrigin(Providers[0] + "-" + h.specifications[player].Region)
		if other == origin {
			other = h.FindOrigin(Providers[1] + "-" + h.specifications[player].Region)
		}
		require.NoError(t, other.SetCondition(Healthy))
		healed = append(healed, other)
	}
	healedAt := time.Now()
	h.waitForPlayers(100*time.Second, "gets a segment from the healed origin", func(player int) bool {
		segments := h.listSegments(player, healedAt)
		ok := len(segments) > 0 && segments[len(segments)-1].origin == healed[player]
		if ok {
			t.Log(player, time.Since(healedAt))
		}
		return ok
	})
}
