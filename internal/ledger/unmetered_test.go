package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/protocol/player"
)

// The audience arrives in the middle of a window, so it enters the next with reduced steps that cost more than that one pays for.
func TestUnmeteredAudienceKeepsItsBitrateAfterACut(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 100, 2000)
	options.window, options.arePopsSilent = 8*time.Minute, true
	w := newWorld(t, options)
	w.viewers = nil
	w.runUntil(230)
	w.addViewers(100)
	w.runUntil(960)
	lowestKbps, _ := w.findKbpsRange(480, 960)
	requireWithin(t, "lowest bitrate", lowestKbps, 1100, 2000)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.75, 1)
}
