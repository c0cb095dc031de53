package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// newUngatedOptions returns options for players of kind on PoPs without a gate.
func newUngatedOptions(kind player.Kind, viewerCount int, capKbps float64) worldOptions {
	return worldOptions{viewerCount: viewerCount, window: time.Minute, capKbps: capKbps, kinds: []player.Kind{kind}}
}

// requireCommittedWithinCap runs up to seconds after origin, and checks the status after each second. The spend and the
// sum are each rounded up to a micro-dollar.
func (w *world) requireCommittedWithinCap(seconds float64) {
	w.t.Helper()
	for elapsed := (w.now - origin).Seconds() + 1; elapsed <= seconds; elapsed++ {
		w.runUntil(elapsed + 0.9 - float64(int(elapsed*10)%10)/10)
		if status := w.getStatus(w.settings.Topology.Windows.WindowAt(w.now - clock.Second)); status.Committed > status.Cap+2 {
			w.t.Fatalf("at %v s, the status commits %.3f of the cap", elapsed, float64(status.Committed)/float64(status.Cap))
		}
	}
}

func TestPausedUngatedPlayersStayChargedUnderDefaultSettings(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Passive, 50, 6000))
	w.replaceAudienceByPausing(4, 180)
	w.sizeFactor = 1
	w.runUntil(1140)
	requireWithin(t, "spend ratio after the resumption", w.computeSpendRatio(18), 0.5, 1)
}

func TestKilledEdgeKeepsOnlyItsManifestFloorsForTheURLLifetime(t *testing.T) {
	options := newUngatedOptions(player.Standard, 100, 3000)
	w := newWorld(t, options)
	w.viewers = nil
	for elapsed := 10.0; elapsed <= 600; elapsed += 10 {
		w.runUntil(elapsed)
		w.killEdges()
		w.healFaults()
	}
	w.runUntil(780)
	requireWithin(t, "floors of the dead edges / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.12)
}

func TestPausedUngatedPlayersOfAKilledEdgeStayCharged(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Standard, 50, 6000))
	w.runUntil(30)
	w.setPausedShare(1)
	w.killEdges()
	w.healFaults()
	w.runUntil(300)
	w.addViewers(500)
	w.runUntil(420)
	w.setPausedShare(0)
	w.runUntil(600)
	w.requireWithinCap()
}

func TestSilentPassivePlayersCountAsAudience(t *testing.T) {
	options := newUngatedOptions(player.Passive, 100, 3000)
	options.window = time.Hour
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = 100 }
	w := newWorld(t, options)
	w.viewers = nil
	for elapsed := 1.0; elapsed <= 130; elapsed++ {
		if len(w.viewers) < 100 {
			w.addViewers(1)
		}
		w.afterStep = func() {
			for _, v := range w.viewers {
				v.reachesNoEdge = v.path != topology.NoPop
			}
		}
		w.runUntil(elapsed)
	}
	requireWithin(t, "admitted viewers", float64(w.countPlaying()), 100, 100)
}

func TestAdoptedFloorsAreCommittedOnce(t *testing.T) {
	for name, runFault := range map[string]func(*world){
		"killed edge": func(w *world) { w.edges[0].limiter = nil },
		"running edge": func(w *world) {
			for _, v := range w.viewers {
				v.edgeIndex = 1
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := newUngatedOptions(player.Module, 200, 730)
			options.window = 2 * time.Minute
			w := newWorld(t, options)
			w.runUntil(130)
			runFault(w)
			w.requireCommittedWithinCap(170)
		})
	}
}

// newFullWorld has a cap that the floors of its players fill.
func newFullWorld(t *testing.T) *world { return newEditedFullWorld(t, false, nil) }

func TestRoundsResumeAfterALedgerOutageWithoutPopAgents(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.runUntil(30)
	w.isCut["agent-1"], w.isCut["agent-2"] = true, true
	w.stopLedger(w.ledgers[0])
	w.runUntil(50)
	w.startLedger(w.ledgers[0])
	w.runUntil(60)
	if !w.edges[0].limiter.IsConfirmed(w.now) {
		t.Error("the edge has no confirmed allowance 10 s after the ledger's restart")
	}
}

// No edge can stop these players, so a floor below the retry rate would exceed the cap.
func TestRetriesWithoutAGateStayWithinTheCap(t *testing.T) {
	options := newUngatedOptions(player.Standard, 100, 600)
	options.edit = func(d *config.Deployment) { d.Player.RetryInterval = 500 * time.Millisecond }
	w := newWorld(t, options)
	w.runUntil(50)
	for _, v := range w.viewers {
		v.maxKbps = 365
	}
	w.network = networkFailing
	w.runUntil(120)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.4, 1)
}

func TestFloorsOfACutOffSiteStayReservedWithoutItsMeter(t *testing.T) {
	t.Parallel()
	for _, silentFrom := range []float64{130, 420} {
		w := newFullWorld(t)
		w.isCut[w.edges[0].name] = true
		// The other edge has the waiting joiners, and puts them on the PoP whose meter goes on.
		for _, v := range w.viewers {
			if v.path == topology.NoPop {
				v.edgeIndex = 1
			}
		}
		w.propose = func(v *viewer) (topology.PopID, int) { return topology.PopID(v.edgeIndex), 0 }
		w.runUntil(silentFrom)
		w.pops[roletest.AlphaPop].isSilent = true
		w.runUntil(1080)
		w.requireWithinCap()
	}
}

func TestFloorsOfAKilledEdgeReturnWithoutAMeterOnceItRunsAgain(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.viewers = nil
	w.killEdges()
	w.healFaults()
	w.pops[roletest.BravoPop].isSilent = true
	w.runUntil(840)
	requireWithin(t, "floors / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.2)
}
