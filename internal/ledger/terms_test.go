package ledger

import (
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestRecoveredSettingsDateTheLostPrices(t *testing.T) {
	first, err := settings.NewDraft(settings.NewInitial(roletest.NewDeployment()), roletest.Start, "operator", "test")
	require.NoError(t, err)
	_, backup, err := first.Build()
	require.NoError(t, err)
	initial := backup.Topology.Pops[roletest.AlphaPop].Price
	// factors has the price of each minute, relative to that of the backup.
	factors := []money.Price{1, 4, 2, 3}
	held := backup
	for minute := 1; minute < len(factors); minute++ {
		draft, err := settings.NewDraft(held, roletest.Start+clock.Millis(minute)*clock.Minute, "operator", "test")
		require.NoError(t, err)
		draft.Deployment.Providers[0].PricePerGB = float64(factors[minute]) * backup.Topology.Deployment.Providers[0].PricePerGB
		_, held, err = draft.Build()
		require.NoError(t, err)
	}
	encoded, err := backup.BuildRecovered(held, nil, roletest.Start+clock.Hour)
	require.NoError(t, err)
	recovered, err := settings.Decode(encoded)
	require.NoError(t, err)
	history := termsHistory{}.appendVersion(nil, backup).appendVersion(backup, recovered)
	for minute, factor := range factors {
		if price, _ := history.findPriceAt(roletest.AlphaPop, roletest.Start+clock.Millis(minute)*clock.Minute+clock.Second); price != factor*initial {
			t.Errorf("the price of minute %d is %d, expected %d", minute, price, factor*initial)
		}
	}
	if factor := history.computeRiseFactor(0); factor != 3 {
		t.Errorf("the rise factor is %g, expected 3", factor)
	}
}
