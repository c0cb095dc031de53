package planner

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/node/nodetest"
)

// smallPop replaces the premium PoP in newSurplusHarness.
const smallPop = premium

// newSurplusHarness has no premium tier, and a second PoP of alpha with a fifth of the capacity of each other PoP.
func newSurplusHarness(t *testing.T, bravoPricePerGB float64) *harness {
	t.Helper()
	deployment := nodetest.NewDeployment()
	deployment.Providers, deployment.Pops[smallPop] = deployment.Providers[:2], config.Pop{Name: "alpha-2", Provider: "alpha", Region: "north"}
	deployment.Providers[1].PricePerGB = bravoPricePerGB
	h := newHarness(t, deployment, 0)
	h.input.Shares[smallPop].CapacityKbps /= 5
	h.audiences = []audience{{cableTV, alpha, 500, 15_000, 0}, {cableTV, bravo, 500, 15_000, 0}, {cableTV, smallPop, 100, 15_000, 0}}
	return h
}

// planAtPressure plans for seconds, answers standby bids as the markets do, and reports whether smallPop is in standby.
func (h *harness) planAtPressure(pressure float32, seconds int) bool {
	for range seconds {
		output, _ := h.plan(1)
		for _, bid := range output.CapacityBids {
			h.input.Shares[bid.Pop].Pressure, h.input.Shares[bid.Pop].IsStandby = pressure, bid.StandbyCount > 0
		}
	}
	return slices.Equal(h.input.Leases[cableTV].Tactics.StandbyPops, []uint32{uint32(smallPop)})
}

func TestSurplusPopIsInStandbyWhileTheOthersSuffice(t *testing.T) {
	h := newSurplusHarness(t, 0.002)
	for _, step := range []struct {
		pressure  float32
		seconds   int
		isStandby bool
	}{{0.83, 30, false}, {0.7, 10, false}, {0.7, 10, true}, {0.83, 30, true}, {0.9, 2, false}} {
		if isStandby := h.planAtPressure(step.pressure, step.seconds); isStandby != step.isStandby {
			t.Fatalf("standby is %t after the step %+v", isStandby, step)
		}
		if step.isStandby && (h.getWeight(cableTV, smallPop) != 0 || h.getDepartureRate(cableTV, smallPop) < 0.05) {
			t.Errorf("lease = %v, expected the viewers to leave the standby PoP", h.input.Leases[cableTV])
		}
	}
}

func TestCheapPopIsNotPutInStandby(t *testing.T) {
	if newSurplusHarness(t, 0.0025).planAtPressure(0.5, 30) {
		t.Error("a PoP is in standby although its viewers would cost 25% more elsewhere")
	}
}
