package spending_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/spending"
)

func TestCostRiseCoversTheRemovalOfASmallReloadRate(t *testing.T) {
	set, unset := roletest.NewDeployment(), roletest.NewDeployment()
	set.Player.RetryInterval, unset.Player.RetryInterval = 10*time.Second, 10*time.Second
	set.Encoding.ReloadKbps = 10
	before, after := spending.NewCostModel(topology.New(set)), spending.NewCostModel(topology.New(unset))
	expected := float64(spending.ComputeUngatedKbps(&after.Topology.Channels[0], 0)) / float64(spending.ComputeUngatedKbps(&before.Topology.Channels[0], 0))
	if factor := before.ComputeCostRise(after).GetFactor(); expected <= 1 || factor < expected {
		t.Errorf("the factor is %.2f, expected at least the floor's rise by %.2f", factor, expected)
	}
}
