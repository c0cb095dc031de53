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

// reserveWorstCase returns options with budget.reserve_worst_case.
func reserveWorstCase(options worldOptions) worldOptions {
	edit := options.edit
	options.edit = func(d *config.Deployment) {
		if edit != nil {
			edit(d)
		}
		d.Budget.ReservesWorstCase = true
	}
	return options
}

// checkManifestPromise calls run, in which players without a gate spend more than their recent mean, under both settings of
// budget.reserve_worst_case. With it, checkBill applies. Without it, the ledger commits at most the cap during a pause, and reports a
// bill above the cap. The result is the highest billed share of the cap without it.
func checkManifestPromise(t *testing.T, options worldOptions, run, checkBill func(*world)) (spendRatio float64) {
	t.Run("worst case", func(t *testing.T) {
		w := newWorld(t, reserveWorstCase(options))
		run(w)
		checkBill(w)
	})
	t.Run("default", func(t *testing.T) {
		w := newWorld(t, options)
		var committedRatio float64
		var excessMicros int64
		w.afterStep = func() {
			if w.now%clock.Second != 0 || w.findLeader() == nil {
				return
			}
			excessMicros = max(excessMicros, w.getLedgerStatus().ExcessMicros)
			if status, isKnown := w.findLeader().core.GetWindowStatus(w.getWindow()); isKnown && slices.ContainsFunc(w.viewers, func(v *viewer) bool { return v.isPaused }) {
				committedRatio = max(committedRatio, float64(status.Committed)/float64(status.Cap))
			}
		}
		run(w)
		w.runUntil((w.now - origin).Seconds() + 5)
		requireWithin(t, "committed / cap during a pause", committedRatio, 0, 1.001)
		limit, _ := w.settings.GetCap(0)
		spendRatio = slices.Max(w.bills) / float64(limit)
		excessShare := max(0, spendRatio-1)
		requireWithin(t, "reported excess / cap", float64(excessMicros)/float64(limit), excessShare-0.001, excessShare+0.001)
	})
	return spendRatio
}

// computeManifestShare returns the part of a window's cap that the manifests of viewers cost.
func (w *world) computeManifestShare(viewers []*viewer) (share float64) {
	limit, _ := w.settings.GetCap(0)
	for _, v := range viewers {
		if v.path != topology.NoPop {
			share += float64(w.model.Topology.Pops[v.path].Price.RateAt(int64(v.maxKbps)).FractionalCostOver(w.model.Topology.Windows.Length)) / float64(limit)
		}
	}
	return share
}

// Passive players that pause send the same messages as those that leave.
func TestPausedPassivePlayersExceedTheCapByAtMostTheirManifests(t *testing.T) {
	var pausedShare float64
	spendRatio := checkManifestPromise(t, newUngatedOptions(player.Passive, 50, 6000), func(w *world) {
		w.replaceAudienceByPausing(4, 180)
		pausedShare = w.computeManifestShare(w.viewers[:len(w.viewers)-50])
		w.sizeFactor = 1
		w.runUntil(1140)
	}, func(w *world) {
		requireWithin(w.t, "spend ratio after the resumption", w.computeSpendRatio(18), 0.5, 1)
	})
	requireWithin(t, "spend ratio", spendRatio, 0, min(1.8, 1+pausedShare))
}

// The first audience reserves 0.75 of the cap. As many join during its pause, and all then play on.
func TestJoinersDoNotTakeTheManifestsOfPausedPlayers(t *testing.T) {
	for name, kind := range map[string]player.Kind{"standard": player.Standard, "passive": player.Passive} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(kind, 100, 6000)
			options.window = 4 * time.Minute
			options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
			w := newWorld(t, options)
			w.afterStep = func() {
				for _, v := range w.viewers {
					v.reachesNoEdge = kind == player.Passive && v.path != topology.NoPop
				}
			}
			w.runUntil(140)
			w.setPausedShare(1)
			for seconds := 170.0; seconds < 220; seconds++ {
				w.runUntil(seconds)
				w.addViewers(2)
			}
			w.runUntil(240)
			w.setPausedShare(0)
			w.runUntil(480)
			requireWithin(t, "playing viewers", float64(w.countPlaying()), 200, 200)
			requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.85, 1)
		})
	}
}

func TestRepeatedKillsOfIdleEdgesReserveLittle(t *testing.T) {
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
	checkManifestPromise(t, newUngatedOptions(player.Standard, 50, 6000), func(w *world) {
		w.runUntil(30)
		w.setPausedShare(1)
		w.killEdges()
		w.healFaults()
		w.runUntil(300)
		w.addViewers(500)
		w.runUntil(420)
		w.setPausedShare(0)
		w.runUntil(600)
	}, (*world).requireWithinCap)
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

func TestSessionsThatChangeTheirEdgeAreCommittedOnce(t *testing.T) {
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
		t.Error("the edge has no confirmed budget 10 s after the ledger's restart")
	}
}

// No edge can stop these players. By default their retries are overhead, which the cap pays for only as far as it has room.
func TestRetriesWithoutAGateAreReservedOnlyInTheWorstCase(t *testing.T) {
	options := newUngatedOptions(player.Standard, 100, 600)
	options.edit = func(d *config.Deployment) { scaleMoney(d); d.Player.RetryInterval = 500 * time.Millisecond }
	var retryShare float64
	spendRatio := checkManifestPromise(t, options, func(w *world) {
		w.runUntil(50)
		for _, v := range w.viewers {
			v.maxKbps = 365
		}
		w.network = networkFailing
		w.runUntil(120)
		// Each downloads a segment of 2 s every 0.5 s.
		retryShare = 4 * w.computeManifestShare(w.viewers)
	}, func(w *world) { requireWithin(w.t, "spend ratio", w.computeSpendRatio(1), 0.4, 1) })
	requireWithin(t, "spend ratio", spendRatio, 0, 1.001*retryShare)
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

// An edge counts a passive player for up to a minute after its gate's last request.
func TestPassivePlayersThatChangeTheirEdgeHaveOneFloor(t *testing.T) {
	t.Parallel()
	w := newGatedWorld(t, player.Passive)
	getFloorCost := func() float64 { return float64(w.getStatus(20).LowestCap + w.getStatus(20).Overhead) }
	earlierCost, highestCost := getFloorCost(), 0.0
	for _, v := range w.viewers {
		v.edgeIndex = 1 - v.edgeIndex
	}
	for seconds := 71.0; seconds < 200; seconds++ {
		w.runUntil(seconds)
		highestCost = max(highestCost, getFloorCost())
	}
	requireWithin(t, "floors / those before the change", highestCost/earlierCost, 0.95, 1.05)
}
