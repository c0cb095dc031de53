package spending

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
)

// Repricing converts what the present sessions cost under one version of the settings to the next. A factor follows the prices in both
// directions, so a change of prices and its rollback cancel. It follows bytes only upward, since a silent player keeps its ladder.
type Repricing struct {
	// Manifests and Floors are indexed by PoP. RegionFloors is indexed by region, and is for floors whose PoP is unknown.
	Manifests, Floors, RegionFloors []float64
}

// computeRepricing returns CostRise.Repricing. floorFactor and manifestFactor are the rises of the bytes.
func (m *CostModel) computeRepricing(next *CostModel, floorFactor, manifestFactor float64) (r Repricing) {
	computeFactor := func(before, after FallbackPrices) (factor float64) {
		for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
			channel, updated := &m.Topology.Channels[id], &next.Topology.Channels[id]
			kbps := int64(channel.Renditions[0].BilledKbps)
			factor = max(factor, numeric.DivideOrZero(after.computeRate(updated, kbps), before.computeRate(channel, kbps)))
		}
		return factor
	}
	includePop := func(prices FallbackPrices, pop *topology.Pop) FallbackPrices {
		return FallbackPrices{FallbackPrice: max(prices.FallbackPrice, pop.Price), FallbackRequestPrice: max(prices.FallbackRequestPrice, pop.RequestPrice)}
	}
	for id := range m.Topology.Pops {
		pop, updated := &m.Topology.Pops[id], &next.Topology.Pops[id]
		r.Manifests = append(r.Manifests, manifestFactor*computeFactor(includePop(FallbackPrices{}, pop), includePop(FallbackPrices{}, updated)))
	}
	nextPrices := slices.Clone(next.RegionPrices)
	for id, region := range m.Topology.Regions {
		var worstCaseFactor float64
		for _, pop := range region.Pops {
			if m.Topology.IsFallback(pop) {
				// A silent player may stay on a PoP that next retires.
				nextPrices[id] = includePop(nextPrices[id], &next.Topology.Pops[pop])
			}
			if m.MediaURLLifetime != 0 && next.Topology.Deployment.Budget.ReservesWorstCase {
				// Each manifest counts as a floor.
				worstCaseFactor = max(worstCaseFactor, r.Manifests[pop])
			}
		}
		factor := floorFactor * computeFactor(m.RegionPrices[id], nextPrices[id])
		if m.RegionPrices[id].FallbackPrice == 0 {
			// The region has only premium PoPs.
			factor = floorFactor * slices.Max(r.Manifests)
		}
		r.RegionFloors = append(r.RegionFloors, max(worstCaseFactor, factor))
	}
	for id := range m.Topology.Pops {
		pop, updated := &m.Topology.Pops[id], &next.Topology.Pops[id]
		factor := floorFactor * computeFactor(includePop(m.RegionPrices[pop.Region], pop), includePop(nextPrices[pop.Region], updated))
		if next.Topology.Deployment.Budget.ReservesWorstCase {
			factor = max(factor, r.Manifests[id])
		}
		r.Floors = append(r.Floors, factor)
	}
	return r
}

// computeRate returns the cost of a player of channel that downloads kbps at p.
func (p *FallbackPrices) computeRate(channel *topology.Channel, kbps int64) money.Rate {
	return p.FallbackPrice.RateAt(kbps) + channel.ComputeFeeRate(p.FallbackRequestPrice)
}

// DropCuts raises each factor of r to at least 1.
func (r *Repricing) DropCuts() {
	for _, factors := range [][]float64{r.Manifests, r.Floors, r.RegionFloors} {
		for index := range factors {
			factors[index] = max(1, factors[index])
		}
	}
}
