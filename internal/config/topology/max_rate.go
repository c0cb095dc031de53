package topology

import (
	"slices"

	"kiwara.example/steer/internal/config"
)

// divideMaxRates sets Pop.MaxKbps. A region's part of a provider's maximum rate follows its expected audience, or its number of
// the provider's PoPs unless every region states an audience. The parts are fixed, so they hold in any partition.
func (t *Topology) divideMaxRates() {
	type providerRegion struct {
		provider int
		region   RegionID
	}
	d := t.Deployment
	var limited []*Pop
	popCounts := map[providerRegion]float64{}
	for id := range t.Pops {
		if pop := &t.Pops[id]; d.Providers[pop.Provider].Contract.MaxRateKbps > 0 && !d.Pops[id].Retired {
			limited = append(limited, pop)
			popCounts[providerRegion{pop.Provider, pop.Region}]++
		}
	}
	hasAudiences := !slices.ContainsFunc(d.Regions, func(region config.Region) bool { return region.ExpectedViewers == 0 })
	computeWeight := func(pop *Pop) float64 {
		if !hasAudiences {
			return 1
		}
		return float64(d.Regions[pop.Region].ExpectedViewers) / popCounts[providerRegion{pop.Provider, pop.Region}]
	}
	weightSums := make([]float64, len(d.Providers))
	for _, pop := range limited {
		weightSums[pop.Provider] += computeWeight(pop)
	}
	for _, pop := range limited {
		pop.MaxKbps = float64(d.Providers[pop.Provider].Contract.MaxRateKbps) * computeWeight(pop) / weightSums[pop.Provider]
	}
}
