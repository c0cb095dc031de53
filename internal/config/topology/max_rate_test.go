package topology

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
)

func TestMaxRateIsDividedByExpectedAudience(t *testing.T) {
	for southViewers, expected := range map[int][]float64{3000: {75, 75, 450, 0, 0}, 0: {200, 200, 200, 0, 0}} {
		indexed := &Topology{
			Deployment: &config.Deployment{
				Providers: []config.Provider{{Contract: config.Contract{MaxRateKbps: 600}}, {}},
				Regions:   []config.Region{{ExpectedViewers: 1000}, {ExpectedViewers: southViewers}},
				Pops:      []config.Pop{3: {Retired: true}, 4: {}},
			},
			Pops: []Pop{{}, {}, {Region: 1}, {Region: 1}, {Provider: 1}},
		}
		indexed.divideMaxRates()
		var actual []float64
		for _, pop := range indexed.Pops {
			actual = append(actual, pop.MaxKbps)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with %d expected viewers in the second region, the PoPs have %v kbit/s, expected %v", southViewers, actual, expected)
		}
	}
}
