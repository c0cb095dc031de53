package settings

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// PriceRetention covers the longest budget window and the one before it.
	PriceRetention = 50 * clock.Hour
	// maxFormerPricesCount bounds the changes of price that a version lists apart.
	maxFormerPricesCount = 16
)

// listFormerPrices returns the recent ones of the base, and those that next replaces. Above the limit, the two oldest are merged.
func (d *Draft) listFormerPrices(next *topology.Topology) []*message.FormerPrices {
	former := slices.DeleteFunc(slices.Clone(d.base.encoded.GetFormerPrices()), func(prices *message.FormerPrices) bool {
		return prices.UntilMs < d.next.ChangedAtMs-int64(PriceRetention)
	})
	replaced := &message.FormerPrices{UntilMs: d.next.ChangedAtMs}
	isChanged := false
	for id, pop := range d.base.Topology.Pops {
		replaced.MicrosPerGb = append(replaced.MicrosPerGb, int64(pop.Price))
		isChanged = isChanged || next.Pops[id].Price != pop.Price
	}
	if !isChanged {
		return former
	}
	if len(former) > 0 {
		// A new leader's clock may be behind.
		replaced.UntilMs = max(replaced.UntilMs, former[len(former)-1].UntilMs)
	}
	former = append(former, replaced)
	if len(former) > maxFormerPricesCount {
		merged := &message.FormerPrices{UntilMs: former[1].UntilMs, MicrosPerGb: slices.Clone(former[1].MicrosPerGb)}
		for id, price := range former[0].MicrosPerGb {
			merged.MicrosPerGb[id] = max(merged.MicrosPerGb[id], price)
		}
		former = slices.Replace(former, 0, 2, merged)
	}
	return former
}
