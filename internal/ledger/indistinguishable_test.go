package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
)

// newPassiveGapWorld has passive players whose PoP sends no readings from second 120 to second 360.
func newPassiveGapWorld(t *testing.T) *world {
	w := newEmptyPassiveWorld(t, false)
	w.addViewers(100)
	w.runUntil(120)
	w.afterStep = func() { w.pops[roletest.AlphaPop].isSilent = (w.now - origin).Seconds() < 360 }
	return w
}

func (w *world) pauseViewers(fromSeconds, untilSeconds float64) {
	w.runUntil(fromSeconds)
	w.setPausedShare(1)
	w.runUntil(untilSeconds)
	w.setPausedShare(0)
}

func TestJoinersReplaceDepartedPlayersOnAGatedPopWithoutAMeter(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, true, func(d *config.Deployment) { d.Providers[0].Gate = config.GateEdgeCompute })
	w.viewers = nil
	w.addViewers(150)
	w.runUntil(600)
	requireWithin(t, "admitted joiners", float64(w.countPlaying()), 150, 150)
}
