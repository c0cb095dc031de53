package settings_test

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func TestManyChangesOfPriceKeepTheHighestFormerOne(t *testing.T) {
	h := newFileHistory(t)
	setPrice := func(pricePerGB float64) {
		require.NoError(t, h.commit(func(draft *settings.Draft) error {
			draft.Deployment.Providers[0].PricePerGB = pricePerGB
			return nil
		}))
	}
	setPrice(0.5)
	highest := h.GetCurrent().Topology.Pops[0].Price
	for index := range 40 {
		setPrice(0.001 * float64(1+index))
	}
	former := h.GetCurrentMessage().FormerPrices
	if len(former) > 16 || !slices.ContainsFunc(former, func(prices *message.FormerPrices) bool { return prices.MicrosPerGb[0] == int64(highest) }) {
		t.Errorf("the former prices are %v, expected at most 16 with the price %d", former, highest)
	}
}
