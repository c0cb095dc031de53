package spending

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
)

// CostRise is the factors, each at least 1, by which new settings raise the cost of a grant that was issued before them.
type CostRise struct {
	// Pops is indexed by PoP, and is for its price. Channels is indexed by channel, and is for its bitrates.
	Pops, Channels []float64
	// Fallback is for the fallback prices of all regions.
	Fallback float64
	// LostGate is 1 unless a PoP has lost its gate, so that a player can rise from the lowest rung to the highest.
	LostGate float64
}

// ComputeCostRise returns the rise of the costs from m to next.
func (m *CostModel) ComputeCostRise(next *CostModel) CostRise {
	rise := CostRise{Fallback: 1, LostGate: 1}
	for id, pop := range m.Topology.Pops {
		updated := &next.Topology.Pops[id]
		rise.Pops = append(rise.Pops, max(1, numeric.DivideOrZero(updated.Price, pop.Price)))
		if pop.Gate != "" && updated.Gate == "" {
			rise.LostGate = m.computeManifestFactor(next)
		}
	}
	for id, prices := range m.RegionPrices {
		updated := next.RegionPrices[id]
		rise.Fallback = max(rise.Fallback, numeric.DivideOrZero(updated.FallbackPrice, prices.FallbackPrice),
			numeric.DivideOrZero(updated.UngatedFallbackPrice, prices.UngatedFallbackPrice))
	}
	for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
		rise.Channels = append(rise.Channels, computeBitrateFactor(&m.Topology.Channels[id], &next.Topology.Channels[id]))
	}
	return rise
}

// computeManifestFactor returns the most by which a floor of m rises at the same price if it has to cover a manifest of next.
func (m *CostModel) computeManifestFactor(next *CostModel) float64 {
	factor := 1.0
	for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
		updated := &next.Topology.Channels[id]
		factor = max(factor, float64(ComputeUngatedKbps(updated, len(updated.Ladder)-1))/float64(updated.Renditions[0].BucketBilledKbps))
	}
	return factor
}

// ComputeExposureFactor returns the most by which a floor at edge rises because next gives one of its regions the first standard
// PoP without a gate, or 1 if it does not. CostRise omits that, because a running edge reports these floors before the change.
func (m *CostModel) ComputeExposureFactor(next *CostModel, edge topology.NodeID) float64 {
	factor := 1.0
	for id, prices := range m.RegionPrices {
		if prices.UngatedFallbackPrice == 0 && slices.Contains(m.Topology.Regions[id].Edges, edge) {
			priceFactor := numeric.DivideOrZero(next.RegionPrices[id].UngatedFallbackPrice, prices.FallbackPrice)
			factor = max(factor, priceFactor*m.computeManifestFactor(next)*slices.Max(m.ComputeCostRise(next).Channels))
		}
	}
	return factor
}

func computeBitrateFactor(channel, updated *topology.Channel) float64 {
	factor := max(1, float64(updated.Renditions[0].PeakBilledKbps)/float64(channel.Renditions[0].PeakBilledKbps))
	for rung, kbps := range channel.Ladder {
		before, after := channel.Renditions[rung], updated.Renditions[FindChargedRung(updated.Ladder, kbps)]
		factor = max(factor, float64(after.BucketBilledKbps)/float64(before.BucketBilledKbps), float64(after.PeakBilledKbps)/float64(before.PeakBilledKbps))
	}
	// The reloads weigh most in the floor of a module.
	floorKbps := int64(channel.Renditions[0].BucketBilledKbps) + channel.ReloadBilledKbps
	return factor + float64(max(0, ComputeReloadRise(channel, updated)))/float64(floorKbps)
}

// ComputeReloadRise returns the most kbit/s by which the reloads that any player reserves rise from channel to updated. It may be negative.
func ComputeReloadRise(channel, updated *topology.Channel) int64 {
	return max(updated.ReloadBilledKbps-channel.ReloadBilledKbps, getUngatedReloadKbps(updated)-getUngatedReloadKbps(channel))
}

// GetFactor returns the most by which the cost of any grant rises.
func (r CostRise) GetFactor() float64 {
	return max(slices.Max(r.Pops), r.Fallback) * slices.Max(r.Channels) * r.LostGate
}

// OmitLostGate returns the rise of a cost above the floor. A session without a gate pays for its manifest in its floor.
func (r CostRise) OmitLostGate() CostRise {
	r.LostGate = 1
	return r
}

// ScaleWithFloors multiplies floorRate of s by floorFactor, and the rest by factor, which is at most that.
func (s Schedule) ScaleWithFloors(factor float64, floorRate money.Rate, floorFactor float64) Schedule {
	if factor == floorFactor {
		return s.Scale(factor)
	}
	return s.Scale(factor).Add(NewConstant(floorRate.Scale(floorFactor - factor)))
}

// GetPopFactor returns the most by which the cost of a grant on pop rises.
func (r CostRise) GetPopFactor(pop topology.PopID) float64 {
	return max(r.Pops[pop], r.Fallback) * slices.Max(r.Channels) * r.LostGate
}

// HasSameDelivery reports whether every session can download the same bytes from the same PoPs under m and next.
func (m *CostModel) HasSameDelivery(next *CostModel) bool {
	for id, pop := range m.Topology.Pops {
		if pop.Gate != next.Topology.Pops[id].Gate || m.Topology.Deployment.Pops[id].Retired != next.Topology.Deployment.Pops[id].Retired {
			return false
		}
	}
	return slices.EqualFunc(m.Topology.Regions, next.Topology.Regions, func(a, b topology.Region) bool { return slices.Equal(a.Pops, b.Pops) }) &&
		slices.EqualFunc(m.Topology.Channels, next.Topology.Channels, func(a, b topology.Channel) bool {
			return slices.Equal(a.Renditions, b.Renditions) && a.ReloadBilledKbps == b.ReloadBilledKbps
		})
}
