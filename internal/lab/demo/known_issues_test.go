//go:build browser

package demo

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

// compareWithControl waits until player 0 has played for duration, and returns an error unless player 1 then plays too.
func (h *harness) compareWithControl(duration time.Duration) error {
	h.t.Helper()
	waitForControl := func(duration time.Duration) {
		expectedMs := h.getStatus(0).PlayedMs + duration.Milliseconds()
		h.waitForPlayers(phaseTimeout+duration, "plays as the control", func(player int) bool { return player != 0 || h.getStatus(0).PlayedMs >= expectedMs })
	}
	waitForControl(duration)
	before := h.getStatus(1)
	waitForControl(3 * segmentSeconds * time.Second)
	if after := h.getStatus(1); after.PlayedMs == before.PlayedMs {
		return fmt.Errorf("%v does not play, and %v does: %v", h.specifications[1], h.specifications[0], after)
	}
	return nil
}

func TestModuleStartsWhileNoEdgeAnswers(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	h.startPlayers([]browser.Specification{
		{Kind: "hls.js", Region: "r1", Variation: "late start", WithoutModule: true}, {Kind: "hls.js", Region: "r1", Variation: "late start"},
	})
	h.runScript(fmt.Sprintf("import(%q).then(() => (window.hasModule = true))", h.EdgeURL+"/v1/player.js"))
	h.waitForPlayers(phaseTimeout, "has a session and the module", func(player int) bool {
		return h.players[player].RunScript("startPlayback; hasModule") == nil
	})
	for _, edge := range h.ListNodes(config.RoleEdge) {
		h.Cluster.GetProcess(edge.Name).Kill()
	}
	h.runScript("startPlayback()")
	require.ExpectedFailure(t, "module-without-edge", h.compareWithControl(2*segmentSeconds*time.Second))
}

func TestStockShakaLeavesItsOnlyDASHPathway(t *testing.T) {
	t.Parallel()
	h := startService(t, []string{"r1"})
	undo := h.startPlayersOnFirstProvider([]browser.Specification{{Kind: "shaka-dash", Region: "r1"}, {Kind: "shaka-dash", Region: "r1", WithoutModule: true}})
	h.waitForPlayback(3 * segmentSeconds * time.Second)
	require.NoError(t, h.FindOrigin(Providers[0]+"-r1").SetCondition(Stopped))
	undo()
	require.ExpectedFailure(t, "shaka-single-pathway", h.compareWithControl(15*segmentSeconds*time.Second))
}
