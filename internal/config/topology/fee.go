package topology

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// GetRequestPrice returns the fee of contract.
func GetRequestPrice(contract *config.Contract) money.RequestPrice {
	return money.RequestPrice(money.FromDollars(100 * contract.PricePer10kRequests))
}

// ComputeFeeRate returns the cost of one player's requests at price, which is the same on every rung.
func (c *Channel) ComputeFeeRate(price money.RequestPrice) money.Rate {
	if price == 0 {
		return 0
	}
	return price.RateAt(int64(c.Encoding.GetRequestsPerSegment()), clock.FromDuration(c.Player.SegmentDuration))
}

// ComputeRate returns the cost of one player that downloads kbps from pop, with its requests.
func (c *Channel) ComputeRate(pop *Pop, kbps int64) money.Rate {
	return pop.Price.RateAt(kbps) + c.ComputeFeeRate(pop.RequestPrice)
}

// ComputeFeeKbps returns the bitrate that costs as much on pop as one player's requests.
func (c *Channel) ComputeFeeKbps(pop *Pop) int64 {
	if pop.RequestPrice == 0 {
		return 0
	}
	return int64(c.ComputeFeeRate(pop.RequestPrice)) / int64(pop.Price)
}
