package spending

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
)

// ComputePriceRise returns the highest factor, at least 1, by which next raises the price of a session's PoP or fallbacks.
func (m *CostModel) ComputePriceRise(next *CostModel) float64 {
	factor := 1.0
	for id, pop := range m.Topology.Pops {
		factor = max(factor, numeric.DivideOrZero(next.Topology.Pops[id].Price, pop.Price))
	}
	return factor
}

// ComputeBitrateRise returns the highest factor, at least 1, by which next raises the bytes of a grant or a manifest.
func (m *CostModel) ComputeBitrateRise(next *CostModel) float64 {
	factor := 1.0
	for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
		channel, updated := &m.Topology.Channels[id], &next.Topology.Channels[id]
		for rung, kbps := range channel.Ladder {
			before, after := channel.Renditions[rung], updated.Renditions[updated.Ladder.FindRung(kbps)]
			factor = max(factor, numeric.DivideOrZero(int64(after.BucketBilledKbps), int64(before.BucketBilledKbps)))
		}
	}
	return factor
}

// ComputeFloorRise returns the highest factor, at least 1, by which next raises a floor apart from the prices of existing PoPs.
func (m *CostModel) ComputeFloorRise(next *CostModel) float64 {
	getFloorKbps := func(channel *topology.Channel) int64 {
		return int64(channel.Renditions[0].PeakBilledKbps) + channel.ReloadBilledKbps
	}
	bitrateFactor, fallbackFactor := 1.0, 1.0
	for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
		channel, updated := &m.Topology.Channels[id], &next.Topology.Channels[id]
		bitrateFactor = max(bitrateFactor, numeric.DivideOrZero(getFloorKbps(updated), getFloorKbps(channel)))
		if m.Topology.Deployment.Budget.ReservesWorstCase {
			bitrateFactor = max(bitrateFactor, numeric.DivideOrZero(next.computeManifestKbps(updated, 0), m.computeManifestKbps(channel, 0)))
		}
	}
	for id, prices := range m.RegionPrices {
		fallbackFactor = max(fallbackFactor, numeric.DivideOrZero(next.RegionPrices[id].FallbackPrice, prices.FallbackPrice)/m.ComputePriceRise(next))
	}
	return bitrateFactor * fallbackFactor
}

// ListExposedPops reports, for each PoP of m, whether next lets its players without the module play where no gate limits them.
func (m *CostModel) ListExposedPops(next *CostModel) []bool {
	isExposed := make([]bool, len(m.Topology.Pops))
	for id, pop := range m.Topology.Pops {
		isExposed[id] = pop.Gate != "" && next.Topology.Pops[id].Gate == ""
	}
	for id, prices := range m.RegionPrices {
		if prices.UngatedFallbackPrice == 0 && next.RegionPrices[id].UngatedFallbackPrice > 0 {
			for _, pop := range m.Topology.Regions[id].Pops {
				isExposed[pop] = true
			}
		}
	}
	return isExposed
}
