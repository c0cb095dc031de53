package admin

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
)

func TestCostlierGatedPopIsCheckedAgainstTheCap(t *testing.T) {
	current, next := roletest.NewDeployment(), roletest.NewDeployment()
	for index := range current.Providers {
		current.Providers[index].Gate, next.Providers[index].Gate = config.GateSelfRun, config.GateSelfRun
	}
	next.Providers = append(next.Providers, config.Provider{Name: "delta", PricePerGB: 2 * next.Providers[0].PricePerGB, Gate: config.GateSelfRun})
	next.Pops = append(next.Pops, config.Pop{Name: "delta-1", Provider: "delta", Region: next.Regions[0].Name})
	next.ApplyDefaults()
	before, after := spending.NewCostModel(topology.New(current)), spending.NewCostModel(topology.New(next))
	report := &player.Report{Kind: player.Standard}
	price, nextPrice := before.FindFloorPrice(report, roletest.AlphaPop), after.FindFloorPrice(report, roletest.AlphaPop)
	var violation error
	// Without statuses, a change that is checked gives an error.
	if _, _, err := sumExposedRate(roletest.Start, nil, before, after); err == nil && nextPrice > price {
		violation = fmt.Errorf("the price of a standard player's floor rises from %d to %d without a check", price, nextPrice)
	}
	require.ExpectedFailure(t, "costlier_gated_pop", violation)
}
