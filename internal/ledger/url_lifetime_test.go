package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/protocol/player"
)

// newWorldWithCutLifetime returns 40 standard players whose URLs last 20 min, at 40 s. The lifetime has been 20 s since 30 s.
func newWorldWithCutLifetime(t *testing.T) (w *world, floorShare float64) {
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setURLLifetime(20 * time.Minute)
	w = newWorld(t, reserveWorstCase(options))
	w.runUntil(30)
	floorShare = w.computeLaterFloorShare()
	w.changeSettings(setURLLifetime(20 * time.Second))
	w.runUntil(40)
	return w, floorShare
}

func (w *world) computeLaterFloorShare() float64 {
	status := w.getStatus(w.getWindow() + 20)
	return float64(status.LowestCap) / float64(status.Cap)
}

func TestLoweredURLLifetimeKeepsTheFloorsOfEarlierSessions(t *testing.T) {
	restartEdges := func(w *world) {
		w.killEdges()
		w.healFaults()
		w.runUntil((w.now - origin).Seconds() + 30)
	}
	for name, injectFault := range map[string]func(*world){
		"same edges":      func(*world) {},
		"restarted edges": restartEdges,
		"successors die":  func(w *world) { restartEdges(w); w.setPausedShare(1); restartEdges(w) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, floorShare := newWorldWithCutLifetime(t)
			injectFault(w)
			w.setPausedShare(1)
			w.runUntil(1190)
			requireWithin(t, "floors / those before the cut, while the URLs last", w.computeLaterFloorShare()/floorShare, 0.99, 2)
			w.runUntil(1800)
			requireWithin(t, "floors / those before the cut, after their expiry", w.computeLaterFloorShare()/floorShare, 0, 0.05)
		})
	}
}
