package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/player"
)

// The early viewers pause with the long idle time of a small audience. The ledger learns of a passive one only after the terms have changed.
func TestViewersThatPauseBeforeASurgeKeepTheirSeats(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard, player.Passive} {
		options := newUngatedOptions(kind, 120, 1250)
		options.window, options.edit = 5*time.Minute, setGates(config.GateSelfRun)
		w := newWorld(t, options)
		w.runUntil(200)
		early := w.viewers
		for _, v := range early {
			v.setPaused(w.now, true)
		}
		w.addViewers(500)
		w.runUntil(560)
		w.removeWaitingJoiners()
		for _, v := range early {
			v.setPaused(w.now, false)
		}
		w.runUntil(900)
		requireWithin(t, "bill / cap after the return", w.computeSpendRatio(2), 0.9, 1)
		w.requireWithinCap()
	}
}
