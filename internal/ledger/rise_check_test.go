package ledger_test

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
)

// requireRefusalForMoney requires that edit is refused for the cost of the present players, and accepted with a far higher cap.
func (w *world) requireRefusalForMoney(edit func(*config.Deployment)) {
	w.t.Helper()
	if err := w.checkChange(edit); err == nil || !strings.Contains(err.Error(), "its present players would then commit") {
		w.t.Fatalf("the check returns %v, expected a refusal for the cost of the present players", err)
	}
	require.NoError(w.t, w.checkChange(func(d *config.Deployment) { edit(d); d.Budget.CapDollars *= 1000 }))
}

func TestRiseOfThePresentPlayersCostNeedsACapThatPaysForIt(t *testing.T) {
	t.Parallel()
	appendCostlierUngatedPop := func(d *config.Deployment) {
		appendUngatedPop(d)
		d.Providers[len(d.Providers)-1].PricePerGB *= 20
	}
	for name, test := range map[string]struct {
		kind player.Kind
		gate config.Gate
		edit func(*config.Deployment)
	}{
		"first PoP without a gate":    {player.Standard, config.GateEdgeCompute, appendUngatedPop},
		"costlier PoP without a gate": {player.Standard, "", appendCostlierUngatedPop},
		"costlier gated PoP": {player.Standard, config.GateEdgeCompute, func(d *config.Deployment) {
			appendCostlierUngatedPop(d)
			setGates(config.GateEdgeCompute)(d)
		}},
		"removed gate, standard players": {player.Standard, config.GateEdgeCompute, func(d *config.Deployment) { d.Providers[0].Gate = "" }},
		"removed gate, passive players":  {player.Passive, config.GateEdgeCompute, func(d *config.Deployment) { d.Providers[0].Gate = "" }},
		"reload_kbps":                    {player.Module, "", func(d *config.Deployment) { d.Encoding.ReloadKbps = 4000 }},
		"ladder_kbps": {player.Module, "", func(d *config.Deployment) {
			d.LadderKbps = d.LadderKbps[len(d.LadderKbps)-1:]
			for index := range d.DeviceClasses {
				d.DeviceClasses[index].MaxKbps = d.LadderKbps[0]
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(test.kind, 20, 1500)
			options.edit = setGates(test.gate)
			w := newWorld(t, options)
			w.runUntil(70)
			requireWithin(t, "playing viewers", float64(w.countPlaying()), 20, 20)
			w.requireRefusalForMoney(test.edit)
		})
	}
}

// Without a gate, the floors of the sessions stay reserved, and each includes reload_kbps.
func TestRisesThatFitTheCapOnlySeparatelyAreRefused(t *testing.T) {
	t.Parallel()
	const firstReloadKbps = 300
	setReloadKbps := func(reloadKbps int) func(*config.Deployment) {
		return func(d *config.Deployment) { d.Encoding.ReloadKbps = reloadKbps }
	}
	for name, buildRefusedChange := range map[string]func(w *world, reloadKbps int) func(*config.Deployment){
		"consecutive changes": func(w *world, reloadKbps int) func(*config.Deployment) {
			w.changeSettings(setReloadKbps(reloadKbps))
			w.runUntil(77)
			return setReloadKbps(reloadKbps * 7 / 4)
		},
		"price in the same change": func(_ *world, reloadKbps int) func(*config.Deployment) {
			return func(d *config.Deployment) {
				d.Encoding.ReloadKbps = reloadKbps
				for index := range d.Providers {
					d.Providers[index].PricePerGB *= 2
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Passive, 10, 1.6*topKbps)
			options.edit = setReloadKbps(firstReloadKbps)
			w := newWorld(t, options)
			w.runUntil(70)
			// Find a reload_kbps that is accepted, and above 80% of one that is refused.
			reloadKbps := 50_000
			w.requireRefusalForMoney(setReloadKbps(reloadKbps))
			for w.checkChange(setReloadKbps(reloadKbps)) != nil {
				reloadKbps = reloadKbps * 4 / 5
			}
			// One more step leaves a margin for the first rise.
			reloadKbps = reloadKbps * 9 / 10
			if reloadKbps <= firstReloadKbps {
				t.Fatalf("the accepted reload_kbps is %d, expected a rise from %d", reloadKbps, firstReloadKbps)
			}
			w.requireRefusalForMoney(buildRefusedChange(w, reloadKbps))
		})
	}
}
