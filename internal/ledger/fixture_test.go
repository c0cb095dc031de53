package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// newEditedFullWorld is newFullWorld with edit applied to its deployment.
func newEditedFullWorld(t *testing.T, arePopsSilent bool, edit func(*config.Deployment)) *world {
	options := newUngatedOptions(player.Module, 400, 250)
	options.window, options.arePopsSilent, options.edit = 2*time.Minute, arePopsSilent, edit
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(130)
	return w
}

// newFloorLimitedWorld has a cap that pays for about 1.4 floors per viewer.
func newFloorLimitedWorld(t *testing.T) *world {
	options := defaultOptions
	options.window = 2 * time.Minute
	options.capKbps = 800
	w := newWorld(t, options)
	w.runUntil(20)
	return w
}

// newSlowRegionWorld has a cap of about 100 floors. The viewers of edge 0 use AlphaPop. Those of edge 1 are in another region
// and use BravoPop, which has a reading every 300 s.
func newSlowRegionWorld(t *testing.T) *world {
	options := newUngatedOptions(player.Module, 10, 3720)
	options.window = 3 * time.Minute
	options.edit = moveBravoToOwnRegion
	w := newWorld(t, options)
	w.propose = func(v *viewer) (topology.PopID, int) { return topology.PopID(v.edgeIndex), 0 }
	w.runUntil(300)
	w.pops[roletest.BravoPop].readingInterval = 300 * clock.Second
	return w
}

func (w *world) addViewersAtEdge(count, edgeIndex int) {
	w.addViewers(count)
	for _, v := range w.viewers[len(w.viewers)-count:] {
		v.edgeIndex = edgeIndex
	}
}

func (w *world) removeWaitingJoiners() {
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.path == topology.NoPop })
}

func setURLLifetime(lifetime time.Duration) func(*config.Deployment) {
	return func(d *config.Deployment) { d.Budget.MediaURLLifetime = lifetime }
}

func (w *world) computeFloorShare() float64 {
	return float64(w.getStatus(20).LowestCap) / float64(w.getStatus(20).Cap)
}

// addSecondTabs copies each viewer to the other standard PoP. A gate serves only the floor under a grant that names another PoP.
// The second tab polls under a key of its own.
func (w *world) addSecondTabs() {
	for _, v := range w.viewers {
		tab := *v
		tab.id += 1000
		tab.path = 1 - v.path
		tab.held, tab.openedAt = player.Grant{Clock: v.held.Clock}, w.now
		tab.ceiling.CeilingUntil = 0
		tab.ceiling.ReducedUntil = 0
		tab.bucket = player.NewTokenBucket(w.now, v.getChannel(w))
		w.viewers = append(w.viewers, &tab)
	}
}
