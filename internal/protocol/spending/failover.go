package spending

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
)

// A player without the module takes a standard PoP of its manifest unasked. If that has no gate, no grant limits the player there.

// MayLeaveGates reports whether the manifest of report's session, which has no module, can have such a PoP.
func (m *CostModel) MayLeaveGates(report *player.Report) bool {
	return m.HasUngatedFallback(report) || report.Kind == player.Passive && report.Held.CoversManifest
}

// FindFailoverPrice returns the price of the costliest such PoP of region. It is 0 if there is none, or if ceiling groups limit the
// players on all of them, since those follow each PoP's price.
func (m *CostModel) FindFailoverPrice(region topology.RegionID) money.Price {
	if m.FollowsGroups {
		return 0
	}
	return m.RegionPrices[region].UngatedFallbackPrice
}

// ComputeFailoverRate returns ComputeManifestRate at FindFailoverPrice, or 0 without that.
func (m *CostModel) ComputeFailoverRate(report *player.Report, rung int) money.Rate {
	region := report.Cohort.Region()
	if m.FindFailoverPrice(region) == 0 {
		return 0
	}
	channel := &m.Topology.Channels[report.Channel]
	return m.FindFailoverPrice(region).RateAt(m.computeManifestKbps(channel, rung)) + channel.ComputeFeeRate(m.RegionPrices[region].UngatedFallbackRequestPrice)
}

// ComputeFailoverFactor returns the most by which a failover multiplies the price of the bytes of a player on pop, which is at least 1.
func (m *CostModel) ComputeFailoverFactor(pop topology.PopID) float64 {
	return max(1, numeric.DivideOrZero(m.FindFailoverPrice(m.Topology.Pops[pop].Region), m.Topology.Pops[pop].Price))
}
