package edge

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestEdgePaysForTheManifestsOfAModuleWithoutAGate(t *testing.T) {
	ladder := roletest.NewDeployment().LadderKbps
	for name, c := range map[string]struct {
		deployment   *config.Deployment
		kind         player.Kind
		reportedKbps uint32
		expectedKbps int
	}{
		"without a gate":     {roletest.NewDeployment(), player.Module, 200, 300},
		"above the ladder":   {roletest.NewDeployment(), player.Module, math.MaxUint32, ladder[len(ladder)-1]},
		"behind a gate":      {newGatedDeployment(), player.Module, 200, 0},
		"without the module": {roletest.NewDeployment(), player.Standard, 200, 0},
	} {
		v := newRegionFixture(c.deployment).join(c.kind)
		chargeCount := 0
		for range 60 {
			v.advance(2 * clock.Second)
			polls := []polling.Poll{v.buildPoll()}
			p := &polls[0]
			p.OverheadKbps = c.reportedKbps
			v.edges[0].HandlePolls(v.now, polls)
			v.state, v.source = p.State, polling.FromReload
			if int(p.PaidOverheadKbps) != c.expectedKbps || c.expectedKbps > 0 && p.PaidOverheadUntil < v.now+2*p.TTL {
				t.Fatalf("%s: %d kbit/s are paid for %d ms, expected %d for two intervals", name, p.PaidOverheadKbps, p.PaidOverheadUntil-v.now, c.expectedKbps)
			}
			if p.HasNewOverhead {
				chargeCount++
			}
		}
		if chargeCount > 4 {
			t.Errorf("%s: %d charges in 120 s, expected at most 4", name, chargeCount)
		}
	}
}

func TestFloorWithoutAGateFollowsTheReloadRate(t *testing.T) {
	const addedKbps = 800 - spending.AssumedReloadKbps
	for kind, expectedKbps := range map[player.Kind]int64{player.Standard: addedKbps, player.Passive: addedKbps, player.Module: 800} {
		v := newRegionFixture(roletest.NewDeployment()).join(kind)
		e := v.edges[0]
		before, model := e.limiter.GetStatus().FloorRate, spending.NewCostModel(e.GetTopology())
		(&fixture{now: v.now, edge: e}).changeSettings(t, func(d *config.Deployment) { d.Encoding.ReloadKbps = 800 })
		after := e.limiter.GetStatus().FloorRate
		if expected := before + model.FallbackPrice.RateAt(expectedKbps); after != expected {
			t.Errorf("the floor rate of kind %d is %d, expected %d", kind, after, expected)
		}
		if factor := model.ComputeCostRise(spending.NewCostModel(e.GetTopology())).GetFactor(); before.Scale(factor) < after {
			t.Errorf("the floor rate of kind %d rises from %d to %d, and the ledger's liability by a factor of %v", kind, before, after, factor)
		}
	}
}

// An adopter is credited with the lowest floor, so no issuer may have reserved less.
func TestLowestFloorIsThatOfAGatedPopIfReloadsExceedItsSurcharge(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Encoding.ReloadKbps = 800
	modified := *newRegionFixture(deployment).join(player.Module).edges[0].GetTopology()
	modified.Pops[1].Gate = config.GateSelfRun
	modified.Pops[1].Price = modified.LowestPrice + modified.LowestPrice/10
	modified.Regions[0].Pops = []topology.PopID{1}
	model, report := spending.NewCostModel(&modified), &player.Report{Kind: player.Module}
	if rate, expected := model.ComputeLowestFloorRate(report, false), model.ComputeFloorRate(report, 1, false); rate != expected {
		t.Errorf("the lowest floor rate is %d, expected %d", rate, expected)
	}
}

func TestUseIncludesTheReportedManifestsOfAModule(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Encoding.ReloadKbps = 300
	measureUsedKbps := func(reportedKbps uint32) (usedKbps int64) {
		v := newRegionFixture(deployment).join(player.Module)
		for range 3 {
			v.advance(2 * clock.Second)
			polls := []polling.Poll{v.buildPoll()}
			polls[0].OverheadKbps = reportedKbps
			v.edges[0].HandlePolls(v.now, polls)
			v.state, v.source = polls[0].State, polling.FromReload
		}
		v.edges[0].Tick(v.now + clock.Second)
		for _, kbps := range roletest.Take[*message.AllowanceRequest](v.outboxes[0])[0].Payload.UsedKbps {
			usedKbps += kbps
		}
		return usedKbps
	}
	for reportedKbps, expectedKbps := range map[uint32]int{200: 200, math.MaxUint32: deployment.LadderKbps[len(deployment.LadderKbps)-1]} {
		if addedKbps := measureUsedKbps(reportedKbps) - measureUsedKbps(0); addedKbps != int64(expectedKbps) {
			t.Errorf("reported manifests of %d kbit/s add %d to the use, expected %d", reportedKbps, addedKbps, expectedKbps)
		}
	}
}
