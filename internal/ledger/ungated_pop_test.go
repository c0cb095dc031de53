package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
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

func TestPopWithoutAGateReservesTheManifestsOfARestartedEdgesPausedPlayers(t *testing.T) {
	const viewerCount = 50
	for name, edit := range map[string]func(*config.Deployment){"appended PoP": appendUngatedPop, "removed gates": setGates("")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Standard, viewerCount, topKbps)
			options.window, options.edit = 10*time.Minute, setGates(config.GateEdgeCompute)
			w := newWorld(t, options)
			w.runUntil(60)
			w.setPausedShare(1)
			for _, e := range w.edges {
				e.limiter.ReleaseReserves(w.now)
			}
			w.runUntil(64)
			w.killEdges()
			w.healFaults()
			w.runUntil(66)
			w.changeSettings(edit)
			w.pops = append(w.pops, make([]testPop, len(w.model.Topology.Pops)-len(w.pops))...)
			// The leader has not applied the settings yet. The cap equals the cost of all manifests' tops.
			before := w.getStatus(20)
			announced := before.LowestCap + w.findLeader().core.SumUnreportedRise(w.model, w.model.Topology.ListNodes(config.RoleEdge)).CostOver(w.model.Topology.Windows.Length+w.model.BucketDepth)
			requireWithin(t, "announced floors / manifests", float64(announced)/float64(before.Cap), 1, 1.5)
			w.runUntil(75)
			requireWithin(t, "reserved floors / announced floors", float64(w.getStatus(20).LowestCap)/float64(announced), 0.95, 1.01)
		})
	}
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
