package scenario

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"

	"kiwara.example/steer/internal/protocol/money"
)

// Pop is one PoP. Its index in ListPops is its topology.PopID.
type Pop struct {
	Name string
	// Region and Provider are indices.
	Region, Provider int
	// CapacityKbps is the nominal capacity.
	CapacityKbps float64
}

// FormatRegion returns the name of the region with the given index.
func FormatRegion(index int) string { return fmt.Sprintf("r%02d", index+1) }

// FormatISP returns the name of the ISP with the given index.
func FormatISP(index int) string { return fmt.Sprintf("isp%03d", index+1) }

// computeZipfWeights returns count weights proportional to 1/k^skew that sum to 1.
func computeZipfWeights(count int, skew float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -skew)
	}
	return normalizeWeights(weights)
}

func normalizeWeights(weights []float64) []float64 {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	for index := range weights {
		weights[index] /= sum
	}
	return weights
}

// ComputeRegionWeights returns each region's share of the audience.
func (t *Topology) ComputeRegionWeights() []float64 {
	return computeZipfWeights(t.Regions, t.RegionSkew)
}

// ComputeISPWeights returns each ISP's share of a region.
func (t *Topology) ComputeISPWeights() []float64 {
	return computeZipfWeights(t.ISPsPerRegion, t.ISPSkew)
}

// computeDeviceWeights returns each device class's share of an ISP.
func (t *Topology) computeDeviceWeights() []float64 {
	weights := make([]float64, len(t.DeviceClasses))
	for index, device := range t.DeviceClasses {
		weights[index] = device.Share
	}
	return normalizeWeights(weights)
}

// ListPops returns the PoPs, ordered by region and then by provider.
func (s *Scenario) ListPops() []Pop {
	var pops []Pop
	for region, regionWeight := range s.Topology.ComputeRegionWeights() {
		referenceKbps := regionWeight * float64(s.Audience.PeakViewers) * float64(s.Topology.ReferenceKbps)
		for providerIndex, provider := range s.Topology.Providers {
			for index, weight := range computeZipfWeights(provider.PopsPerRegion, 1) {
				pops = append(pops, Pop{
					Name:   fmt.Sprintf("%s-%s-%d", provider.Name, FormatRegion(region), index+1),
					Region: region, Provider: providerIndex, CapacityKbps: provider.CapacityRatio * referenceKbps * weight,
				})
			}
		}
	}
	return pops
}

// CountPopsPerRegion returns the number of PoPs in each region.
func (t *Topology) CountPopsPerRegion() int {
	count := 0
	for _, provider := range t.Providers {
		count += provider.PopsPerRegion
	}
	return count
}

// ListPopNames returns the names of ListPops.
func (s *Scenario) ListPopNames() []string {
	var names []string
	for _, pop := range s.ListPops() {
		names = append(names, pop.Name)
	}
	return names
}

// ListCohortNames returns the names of the cohorts, ordered by region, ISP and device class.
func (t *Topology) ListCohortNames() []string {
	names := make([]string, 0, t.Regions*t.ISPsPerRegion*len(t.DeviceClasses))
	for region := range t.Regions {
		for isp := range t.ISPsPerRegion {
			prefix := FormatRegion(region) + "/" + FormatISP(isp) + "/"
			for _, device := range t.DeviceClasses {
				names = append(names, prefix+device.Name)
			}
		}
	}
	return names
}

// ListCohortViewers returns each cohort's audience at the peak, without surges, in the order of ListCohortNames.
func (s *Scenario) ListCohortViewers() []float64 {
	var viewers []float64
	ispWeights := s.Topology.ComputeISPWeights()
	deviceWeights := s.Topology.computeDeviceWeights()
	for _, regionWeight := range s.Topology.ComputeRegionWeights() {
		for _, ispWeight := range ispWeights {
			for _, deviceWeight := range deviceWeights {
				viewers = append(viewers, float64(s.Audience.PeakViewers)*regionWeight*ispWeight*deviceWeight)
			}
		}
	}
	return viewers
}

// MatchNames reports for each name whether it matches pattern. A malformed pattern matches nothing.
func MatchNames(pattern string, names []string) []bool {
	matches := make([]bool, len(names))
	for index, name := range names {
		matches[index], _ = path.Match(pattern, name)
	}
	return matches
}

// KilobitsPerGB converts the unit of prices, 10^9 bytes.
const KilobitsPerGB = 8e6

// ComputeCap returns the cap of one budget window.
func (s *Scenario) ComputeCap() money.Micros {
	cheapest := slices.MinFunc(s.Topology.Providers, func(a, b Provider) int { return cmp.Compare(a.PricePerGB, b.PricePerGB) })
	kbps := s.Budget.CapRatio * float64(s.Audience.PeakViewers) * float64(s.Topology.ReferenceKbps)
	return money.FromDollars(kbps * s.Budget.Window.Seconds() / KilobitsPerGB * cheapest.PricePerGB)
}

// ComputeStartingCeiling returns the highest rung, in kbit/s, at which the peak audience fits the cap at the
// lowest price, or the lowest rung if none does.
func (s *Scenario) ComputeStartingCeiling() uint32 {
	const roundingTolerance = 1e-6
	ceiling := s.LadderKbps[0]
	for _, kbps := range s.LadderKbps {
		meanKbps := 0.0
		for index, weight := range s.Topology.computeDeviceWeights() {
			meanKbps += weight * float64(min(kbps, s.Topology.DeviceClasses[index].MaxKbps))
		}
		if meanKbps <= s.Budget.CapRatio*float64(s.Topology.ReferenceKbps)+roundingTolerance {
			ceiling = kbps
		}
	}
	return uint32(ceiling)
}
