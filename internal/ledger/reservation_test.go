package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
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

func TestLoweredURLLifetimeDoesNotReleaseTheManifestsOfAKilledEdge(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Standard, 50, 6000))
	w.runUntil(30)
	w.setPausedShare(1)
	w.killEdges()
	w.healFaults()
	w.runUntil(300)
	before := w.getStatus(20).LowestCap
	w.changeSettings(func(d *config.Deployment) { d.Budget.MediaURLLifetime = 30 * time.Second })
	w.runUntil(420)
	requireWithin(t, "floors / those before the change", float64(w.getStatus(20).LowestCap)/float64(before), 0.95, 1.05)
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
			w.afterStep = w.deliverFundedSessions
			w.runUntil(130)
			runFault(w)
			w.requireCommittedWithinCap(170)
		})
	}
}

func (w *world) deliverFundedSessions() {
	for index, adopter := range w.edges {
		issuer := w.edges[1-index]
		if adopter.limiter == nil || issuer.limiter == nil {
			continue
		}
		for _, funded := range adopter.limiter.TakeFundedSessions() {
			for _, id := range funded.Sessions {
				if s := issuer.sessions[id]; s != nil {
					issuer.limiter.RecordFunded(w.now+issuer.skew, &s.charge, s.reportedAt, funded)
				}
			}
		}
	}
}

// newFullWorld has a cap that the floors of its players fill.
func newFullWorld(t *testing.T) *world { return newEditedFullWorld(t, false, nil) }

func TestAddedPrepaidSeatsWaitForFreeMoney(t *testing.T) {
	w := newFullWorld(t)
	w.changeSettings(func(d *config.Deployment) { d.Nodes[0].PrepaidSeats = 150 })
	w.requireCommittedWithinCap(150)
	if !w.edges[0].limiter.IsConfirmed(w.now) {
		t.Fatal("the ledger has stopped its rounds")
	}
	w.stopLedger(w.ledgers[0])
	w.startEdge(w.edges[0])
	w.runUntil(480)
	w.requireWithinCap()
}

func TestPrepaidSeatsThatAnUnknownProcessMayHaveUsedStayReserved(t *testing.T) {
	for _, losesDisk := range []bool{false, true} {
		w := newWorld(t, newUngatedOptions(player.Module, 400, 3000))
		w.viewers = nil
		w.runUntil(10)
		w.edges[0].limiter.ReleaseReserves(w.now)
		w.runUntil(15)
		before := w.getStatus(10).LowestCap
		if losesDisk {
			w.edges[0].disk = disk.New()
		}
		w.startEdge(w.edges[0])
		w.runUntil(30)
		var expected float64
		if losesDisk {
			expected = 1
		}
		seatCost := w.model.ComputePrepaidRate(w.edges[0].name).CostOver(clock.Minute + w.model.BucketDepth)
		requireWithin(t, "added reservations / prepaid seats", float64(w.getStatus(10).LowestCap-before)/float64(seatCost), expected-0.35, expected+0.35)
	}
}

func TestScheduledCapLimitsOnlyJoinersThatCanReachIt(t *testing.T) {
	for from, isLimiting := range map[clock.Millis]bool{origin + clock.Hour: true, origin + 30*24*clock.Hour: false} {
		options := newUngatedOptions(player.Module, 200, 5000)
		options.window = time.Hour
		options.edit = func(d *config.Deployment) {
			d.Budget.Schedule = []config.ScheduledCap{{From: from.Time(), CapDollars: d.Budget.CapDollars / 50}}
		}
		w := newWorld(t, options)
		w.runUntil(30)
		if count, fromMs := w.countPlaying(), w.getLedgerStatus().LimitingCapFromMs; (count < 200) != isLimiting || (fromMs == int64(from)) != isLimiting {
			t.Errorf("a low cap %d s ahead admits %d of 200 joiners, and the status names the time %d", (from-origin)/clock.Second, count, fromMs)
		}
	}
}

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

func TestLateMeterKeepsNoManifestFloorsBeyondTheirMediaURLs(t *testing.T) {
	t.Parallel()
	findReleaseSeconds := func(meterDelay clock.Millis) float64 {
		options := newUngatedOptions(player.Standard, 50, 6000)
		options.edit = setURLLifetime(2 * time.Minute)
		w := newWorld(t, options)
		w.runUntil(60)
		w.viewers = nil
		w.killEdges()
		w.healFaults()
		w.delayMeters(meterDelay, false)
		seconds := 180.0
		w.runUntil(seconds)
		for before := w.computeFloorShare(); w.computeFloorShare() > 0.8*before && seconds < 900; seconds++ {
			w.runUntil(seconds)
		}
		return seconds
	}
	// The allowance of an edge lasts for two windows and a margin, and the URLs for 120 s more.
	for _, meterDelay := range []clock.Millis{0, 40 * clock.Second} {
		requireWithin(t, "time of the release in seconds", findReleaseSeconds(meterDelay), 60+120+120, 60+140+120)
	}
}
