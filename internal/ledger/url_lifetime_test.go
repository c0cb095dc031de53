package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// newWorldWithCutLifetime returns 40 standard players whose URLs last 20 min, at 40 s. The lifetime has been 20 s since 30 s.
func newWorldWithCutLifetime(t *testing.T) (w *world, floorShare float64) {
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setURLLifetime(20 * time.Minute)
	w = newWorld(t, options)
	w.afterStep = w.deliverFundedSessions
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
		"adopters die":    func(w *world) { restartEdges(w); w.setPausedShare(1); restartEdges(w) },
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

func TestLoweredURLLifetimeAppliesToLaterJoiners(t *testing.T) {
	t.Parallel()
	w, floorShare := newWorldWithCutLifetime(t)
	w.addViewers(3)
	w.runUntil(60)
	requireWithin(t, "playing viewers", float64(w.countPlaying()), 43, 43)
	w.viewers = slices.Delete(w.viewers, 40, 43)
	w.runUntil(400)
	requireWithin(t, "floors / those before the cut", w.computeLaterFloorShare()/floorShare, 0.99, 1.01)
}

// runJoinersThatChangeEdges returns the share of the cap in floors, 6 min after 3 more players have changed their edge and left.
func runJoinersThatChangeEdges(t *testing.T, w *world) (floorShare float64) {
	start, earlierCount := (w.now - origin).Seconds(), len(w.viewers)
	w.addViewers(3)
	w.runUntil(start + 10)
	requireWithin(t, "playing viewers", float64(w.countPlaying()-earlierCount), 3, 3)
	for _, v := range w.viewers[earlierCount:] {
		v.edgeIndex = 1 - v.edgeIndex
	}
	w.runUntil(start + 40)
	w.viewers = w.viewers[:earlierCount]
	w.runUntil(start + 400)
	return w.computeLaterFloorShare()
}

func TestURLLifetimeOfTheFirstPopWithoutAGateIsNoCut(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setGates(config.GateSelfRun)
	w := newWorld(t, options)
	w.viewers, w.afterStep = nil, w.deliverFundedSessions
	w.runUntil(10)
	floorShare := w.computeLaterFloorShare()
	w.changeSettings(func(d *config.Deployment) { appendUngatedPop(d); setURLLifetime(20 * time.Second)(d) })
	w.pops = append(w.pops, testPop{})
	w.runUntil(20)
	requireWithin(t, "added floors / cap", runJoinersThatChangeEdges(t, w)-floorShare, 0, 0.01)
}

func TestLoweredURLLifetimeAppliesToLaterJoinersThatChangeEdges(t *testing.T) {
	t.Parallel()
	w, floorShare := newWorldWithCutLifetime(t)
	require.ExpectedFailure(t, "url_lifetime_cut_after_adoption", checkRange("added floors / cap", runJoinersThatChangeEdges(t, w)-floorShare, -0.01, 0.01))
}

// restoreAfterCut returns a world at 1190 s, when the URLs of its paused players are still valid.
func restoreAfterCut(t *testing.T, losesEdgeDisks bool) (w *world, floorShare float64) {
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setURLLifetime(20 * time.Minute)
	w = newWorld(t, options)
	w.runUntil(20)
	floorShare = w.computeLaterFloorShare()
	w.changeSettings(setURLLifetime(20 * time.Second))
	w.runUntil(25)
	w.afterStep = func() {
		if losesEdgeDisks && w.now == origin+39*clock.Second {
			for _, e := range w.edges {
				e.disk = disk.New()
			}
		}
	}
	w.restoreLedgerDuringPause()
	w.runUntil(1190)
	return w, floorShare
}

func TestRestoreKeepsTheFloorsOfSessionsFromBeforeACut(t *testing.T) {
	t.Parallel()
	w, floorShare := restoreAfterCut(t, false)
	requireWithin(t, "floors / those before the cut, while the URLs last", w.computeLaterFloorShare()/floorShare, 0.99, 2)
	w.runUntil(1300)
	requireWithin(t, "floors / those before the cut, after their expiry", w.computeLaterFloorShare()/floorShare, 0, 0.05)
}

func TestRestoreWithoutEdgeDisksKeepsTheFloorsOfSessionsFromBeforeACut(t *testing.T) {
	t.Parallel()
	w, floorShare := restoreAfterCut(t, true)
	requireWithin(t, "floors / cap, while the URLs last", w.computeLaterFloorShare(), floorShare, 1.01)
	w.runUntil(1300)
	requireWithin(t, "floors / cap, after their expiry", w.computeLaterFloorShare(), 0, 0.05*floorShare)
}

func TestCutAfterARestoreKeepsTheFloorsOfEarlierSessions(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setURLLifetime(20 * time.Minute)
	w := newWorld(t, options)
	w.runUntil(25)
	floorShare := w.computeLaterFloorShare()
	w.restoreLedgerDuringPause()
	w.changeSettings(setURLLifetime(20 * time.Second))
	w.runUntil(1190)
	requireWithin(t, "floors / those before the cut, while the URLs last", w.computeLaterFloorShare()/floorShare, 0.99, 2)
}

func TestURLLifetimeThatComesWithTheRemovalOfAGateIsACut(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.edit = setGates(config.GateSelfRun)
	w := newWorld(t, options)
	w.runUntil(30)
	w.changeSettings(func(d *config.Deployment) { setGates("")(d); setURLLifetime(20 * time.Second)(d) })
	w.runUntil(40)
	floorShare := w.computeLaterFloorShare()
	w.setPausedShare(1)
	w.runUntil(400)
	requireWithin(t, "floors / those before the pause", w.computeLaterFloorShare()/floorShare, 0.99, 1.01)
}
