package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// checkChange returns the error with which the admin API refuses edit.
func (w *world) checkChange(edit func(*config.Deployment)) error {
	leader := w.findLeader().core
	base := leader.GetHistory().GetCurrent()
	draft, err := settings.NewDraft(base, w.now, "operator", "test")
	require.NoError(w.t, err)
	edit(draft.Deployment)
	_, next, err := draft.Build()
	require.NoError(w.t, err)
	return leader.CheckAudienceRise(w.now, next)
}

// changeWithLowestCap commits edit, and raises the cap as far as the admin API requires for it.
func (w *world) changeWithLowestCap(edit func(*config.Deployment)) {
	capFactor := 1.0
	editWithCap := func(d *config.Deployment) { edit(d); d.Budget.CapDollars *= capFactor }
	for w.checkChange(editWithCap) != nil {
		if capFactor *= 1.02; capFactor > 100 {
			w.t.Fatal(w.checkChange(editWithCap))
		}
	}
	w.t.Logf("the change is accepted with %.2f times the cap", capFactor)
	w.changeSettings(editWithCap)
	w.pops = append(w.pops, make([]testPop, len(w.model.Topology.Pops)-len(w.pops))...)
}

// newGatedWorld returns 40 players of kind behind gates, at 70 s, under a cap of 500 kbit/s for each.
func newGatedWorld(t *testing.T, kind player.Kind) *world {
	options := newUngatedOptions(kind, 40, 500)
	options.window = 2 * time.Minute
	options.edit = func(d *config.Deployment) {
		setGates(config.GateSelfRun)(d)
		scaleMoney(d)
		d.Providers[roletest.PremiumPop].PricePerGB /= 3
	}
	w := newWorld(t, options)
	w.runUntil(70)
	requireWithin(t, "playing viewers", float64(w.countPlaying()), 40, 40)
	return w
}

func appendCostlierGatedPop(d *config.Deployment) {
	appendUngatedPop(d)
	provider := &d.Providers[len(d.Providers)-1]
	provider.Gate, provider.PricePerGB = config.GateSelfRun, 2*provider.PricePerGB
}

// Each change gets the lowest cap that it is accepted with. The players then spend all that their floors permit.
func TestAcceptedRiseOfTheFloorsKeepsTheBillWithinTheCap(t *testing.T) {
	const appendedPop = roletest.PremiumPop + 1
	raiseLowestRung := func(d *config.Deployment) { d.LadderKbps = d.LadderKbps[1:] }
	for name, test := range map[string]struct {
		kind player.Kind
		edit func(*config.Deployment)
		path topology.PopID
	}{
		"removed gates, standard players": {player.Standard, setGates(""), roletest.AlphaPop},
		"removed gates, passive players":  {player.Passive, setGates(""), roletest.AlphaPop},
		"costlier gated PoP":              {player.Standard, appendCostlierGatedPop, appendedPop},
		"first PoP without a gate":        {player.Standard, appendUngatedPop, appendedPop},
		"lowest rung and prices": {player.Module, func(d *config.Deployment) {
			raiseLowestRung(d)
			d.Providers[0].PricePerGB *= 2
			d.Providers[1].PricePerGB *= 2
		}, roletest.AlphaPop},
		"lowest rung and an unused price": {player.Module, func(d *config.Deployment) {
			raiseLowestRung(d)
			d.Providers[roletest.PremiumPop].PricePerGB *= 3
		}, roletest.AlphaPop},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newGatedWorld(t, test.kind)
			if w.checkChange(test.edit) == nil {
				t.Fatal("the change is accepted with the earlier cap, expected a refusal")
			}
			w.changeWithLowestCap(test.edit)
			w.runUntil(90)
			requireWithin(t, "committed / cap", w.findHighestCommittedRatio(100), 0, 1.001)
			for _, v := range w.viewers {
				v.path, v.reachesNoEdge = test.path, true
			}
			w.runUntil(360)
			w.requireWithinCap()
			requireWithin(t, "spend ratio", w.computeSpendRatio(2), 0.8, 1)
		})
	}
}

func TestChangeThatRaisesNoFloorBeyondItsPricesIsAccepted(t *testing.T) {
	t.Parallel()
	require.NoError(t, newGatedWorld(t, player.Module).checkChange(func(d *config.Deployment) {
		appendCostlierGatedPop(d)
		d.Providers[len(d.Providers)-1].Tier = config.TierPremium
	}))
	w := newGatedWorld(t, player.Standard)
	raisePrice := func(d *config.Deployment) { d.Providers[0].PricePerGB *= 3 }
	require.NoError(t, w.checkChange(raisePrice))
	require.NoError(t, w.checkChange(func(d *config.Deployment) { appendCostlierGatedPop(d); raisePrice(d) }))
	w.killEdges()
	w.runUntil(80)
	require.NoError(t, w.checkChange(raisePrice))
}

// changeAfterRestart applies edit at 73 s, 10 s after the graceful restart of an edge. The reduced steps that the stopped
// process has sold last for minutes.
func changeAfterRestart(t *testing.T, kind player.Kind, edit func(*config.Deployment)) *world {
	options := newUngatedOptions(kind, 60, 1.2*topKbps)
	options.window, options.edit = 10*time.Minute, setGates(config.GateSelfRun)
	w := newWorld(t, options)
	w.runUntil(60)
	stopped := w.edges[0]
	w.runUntil(63)
	w.startEdge(stopped)
	w.runUntil(73)
	w.changeWithLowestCap(edit)
	w.checkBoundsAtEachStep()
	return w
}

func TestAcceptedExposureOfAStoppedEdgeStaysWithinTheCap(t *testing.T) {
	for name, edit := range map[string]func(*config.Deployment){"appended PoP": appendUngatedPop, "removed gates": setGates("")} {
		for _, kind := range []player.Kind{player.Module, player.Standard} {
			t.Run(fmt.Sprint(name, ", kind ", kind), func(t *testing.T) {
				t.Parallel()
				w := changeAfterRestart(t, kind, edit)
				// The change may be pending until the credit that was sold before it has expired.
				w.runUntil(78)
				for w.getLedgerStatus().IsCapPending && w.now < origin+73*clock.Second+w.model.ReducedLength {
					w.runUntil((w.now - origin).Seconds() + 1)
				}
				requireWithin(t, "committed / cap", w.findHighestCommittedRatio(240), 0, 1.001)
				requireWithin(t, "bitrate / earlier bitrate", w.computeMeanKbps(80, 140)/w.computeMeanKbps(40, 60), 0.9, 1.1)
				w.runUntil(600)
				w.requireWithinCap()
			})
		}
	}
}

func TestCommittedSpendStaysWithinTheCapWhileEdgesInstallARise(t *testing.T) {
	t.Parallel()
	w := changeAfterRestart(t, player.Standard, setGates(""))
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(77), 0, 1.001)
	// The manifests count at once, and the slices only shrink once the shard has acknowledged that.
	w.runUntil(81)
	requireWithin(t, "overhead / cap", float64(w.getStatus(0).Overhead)/float64(w.getStatus(0).Cap), 0, 0.001)
}

// Behind a gate, the floor of a paused player expires, because the gate would ask for its readmission.
func TestRemovalOfAGateIsCheckedAgainstPausedPlayers(t *testing.T) {
	t.Parallel()
	w := newGatedWorld(t, player.Passive)
	w.setPausedShare(1)
	w.runUntil(350)
	if w.checkChange(setGates("")) == nil {
		w.changeSettings(setGates(""))
	}
	w.setPausedShare(0)
	w.runUntil(480)
	require.NoError(t, checkRange("spend ratio", w.computeSpendRatio(3), 0, 1))
}

func TestJoinersReplaceDepartedPassivePlayersBehindGates(t *testing.T) {
	t.Parallel()
	w := newGatedWorld(t, player.Passive)
	w.viewers = nil
	w.runUntil(350)
	w.addViewers(40)
	w.runUntil(400)
	requireWithin(t, "admitted joiners", float64(w.countPlaying()), 40, 40)
}

// newManifestWorld returns 40 passive players without a gate. top is the index of the median of their manifests' highest rungs.
func newManifestWorld(t *testing.T) (w *world, top int) {
	options := newUngatedOptions(player.Passive, 40, 3000)
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
	w = newWorld(t, options)
	w.runUntil(70)
	var tops []int
	for _, v := range w.viewers {
		tops = append(tops, w.model.Topology.Channels[0].Ladder.FindRung(uint32(v.maxKbps)))
	}
	slices.Sort(tops)
	return w, tops[len(tops)/2]
}

func TestLoweredRungRaisesNoFloor(t *testing.T) {
	t.Parallel()
	w, top := newManifestWorld(t)
	require.NoError(t, w.checkChange(func(d *config.Deployment) { d.LadderKbps[top] -= 20 }))
}

func TestRaisedRungIsCheckedAgainstTheCap(t *testing.T) {
	t.Parallel()
	w, top := newManifestWorld(t)
	// Two rungs rise, each to 20 kbit/s below the next, so the manifests' top is again nearest to a lower rung.
	err := w.checkChange(func(d *config.Deployment) {
		d.LadderKbps[top-1], d.LadderKbps[top] = d.LadderKbps[top]-20, d.LadderKbps[top+1]-20
	})
	if err == nil {
		t.Error("the change is accepted, expected a refusal")
	}
}
