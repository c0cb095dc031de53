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
	set.Budget.ReservesWorstCase, unset.Budget.ReservesWorstCase = true, true
	before, after := spending.NewCostModel(topology.New(set)), spending.NewCostModel(topology.New(unset))
	expected := float64(after.ComputeManifestRate(0, roletest.AlphaPop, 0)) / float64(before.ComputeManifestRate(0, roletest.AlphaPop, 0))
	if factor := before.ComputeRise(after).Floor; expected <= 1 || factor < expected {
		t.Errorf("the factor is %.2f, expected at least the floor's rise by %.2f", factor, expected)
	}
}
