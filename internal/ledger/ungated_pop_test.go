package ledger_test

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
)

func setGates(gate config.Gate) func(*config.Deployment) {
	return func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].Gate = gate
		}
	}
}

func appendUngatedPop(d *config.Deployment) {
	d.Providers = append(d.Providers, config.Provider{Name: "delta", Tier: config.TierStandard, PricePerGB: d.Providers[0].PricePerGB})
	d.Pops = append(d.Pops, config.Pop{Name: "delta-1", Provider: "delta", Region: "north"})
	agent := &d.Nodes[len(d.Nodes)-1]
	agent.Pops = append(agent.Pops, "delta-1")
}

func TestModulesLeaveAGatedPopForAnUngatedOneUnderAFullCap(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, false, func(d *config.Deployment) {
		d.Providers[0].Gate, d.Encoding.ReloadKbps = config.GateEdgeCompute, 300
	})
	w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.path == topology.NoPop })
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	w.runUntil(160)
	remaining := slices.DeleteFunc(slices.Clone(w.viewers), func(v *viewer) bool { return v.path == roletest.BravoPop })
	requireWithin(t, "share of the modules that have not moved", float64(len(remaining))/float64(len(w.viewers)), 0, 0)
	w.requireWithinCap()
}
