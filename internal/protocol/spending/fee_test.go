package spending

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
)

func TestFloorsAndManifestsPayTheFee(t *testing.T) {
	newModel := func(fee float64) *CostModel {
		deployment, err := config.Load("../../config/testdata/deployment.yaml")
		require.NoError(t, err)
		deployment.Providers[1].Contract.PricePer10kRequests = fee
		return NewCostModel(topology.New(deployment))
	}
	without, with := newModel(0), newModel(0.01)
	// Four requests in 2 s cost $0.0072 an hour.
	feeRate := money.FromDollars(0.0072).RateOver(3_600_000)
	rise := without.ComputeRise(with)
	report := &player.Report{Kind: player.Module}
	for _, pop := range with.Topology.Regions[0].Pops {
		floorRate, oldFloorRate := with.ComputeFloorRate(report, pop), without.ComputeFloorRate(report, pop)
		if floorRate != oldFloorRate+feeRate || floorRate > oldFloorRate.Scale(rise.Floor)+1 {
			t.Errorf("PoP %d: the floor is %d, expected %d + %d for a failover to the fee, and at most the rise of %v", pop, floorRate, oldFloorRate, feeRate, rise.Floor)
		}
		if actual, expected := with.ComputeExcessRate(report, pop, 4, floorRate), without.ComputeExcessRate(report, pop, 4, oldFloorRate); actual != expected {
			t.Errorf("PoP %d: a ceiling takes %d of credit, expected %d as without a fee", pop, actual, expected)
		}
		manifestRate, oldManifestRate := with.ComputeManifestRate(0, pop, 0), without.ComputeManifestRate(0, pop, 0)
		hasFee := with.Topology.Pops[pop].Provider == 1
		if (manifestRate == oldManifestRate+feeRate) != hasFee || manifestRate > oldManifestRate.Scale(rise.Manifest)+1 {
			t.Errorf("PoP %d: a manifest costs %d, and %d without a fee, with a rise of %v", pop, manifestRate, oldManifestRate, rise.Manifest)
		}
	}
}
