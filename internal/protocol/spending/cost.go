// Package spending is what edges, pop-agents and the ledger must agree on about money: the cost of a grant, the Schedule in
// which allowances and commitments are stated, and the timing of their exchange.
package spending

import (
	"cmp"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/promise"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Guard is the largest clock offset between an edge and a PoP: the links PoP, pop-agent, ledger, edge.
	Guard = 3 * clock.MaxSkew
	// RequestInterval is the period of an edge's requests.
	RequestInterval = clock.Second / 2
	// ConfirmationTimeout is the age of the newest answered request beyond which the budget is unconfirmed.
	ConfirmationTimeout clock.Millis = promise.BudgetConfirmationMs
	// GrowthPeriod is the period that AllowanceRequest.ViewersPerSecond covers.
	GrowthPeriod = 12 * RequestInterval
	// MaxMeterWait is how long a session's floor reservation waits for a late meter before it counts as expired. The ledger
	// decides whether an expired floor is released.
	MaxMeterWait = 5 * clock.Minute
	// MaxRoundGap is the age of an allowance beyond which its edge has missed a round.
	MaxRoundGap = 3 * clock.Second / 2
	// TransferWindow follows the round of an allowance. The ledger may take back the money of the sessions whose ceilings end
	// in it, once a peer has adopted them. Until its next allowance, the edge therefore gives that money to no other session.
	TransferWindow = 45 * clock.Second
	// MaxOutageLength is how long an allowance sustains the current ceilings without the ledger, if the money lasts.
	MaxOutageLength = 330 * clock.Second
	// AssumedReloadKbps replaces an unset reload_kbps for a player without the module. It pays for a playlist of an hour. The retry
	// rate does not get it, so it raises the cost of the shortest manifest only where the retries add less.
	AssumedReloadKbps = 256
	// maxReducedLength covers two minutes without edges, the age of the last grant, and the first rounds of the successors.
	maxReducedLength = 140 * clock.Second
	// gateRenewalInterval is the time between the requests of a gate that gets no pushes.
	gateRenewalInterval clock.Millis = promise.GateRenewalIntervalMs
)

// The periods into which a charge divides the future. Each ends later than the one before it.
const (
	// PeriodCeiling ends with the ceiling of a session that reports.
	PeriodCeiling = iota
	// PeriodGateCeiling ends with the ceiling of a session whose gate has to ask for its grants.
	PeriodGateCeiling
	// PeriodReduced ends with the reduced ceilings.
	PeriodReduced
	// PeriodFloor has no end.
	PeriodFloor
	// PeriodCount is the number of periods.
	PeriodCount
)

// FallbackPrices are the prices at which the players of a set of PoPs can fail over unasked.
type FallbackPrices struct {
	// FallbackPrice is the highest price of the standard PoPs. UngatedFallbackPrice is that of those without a gate, or 0
	// if there is none.
	FallbackPrice, UngatedFallbackPrice money.Price
}

func (p *FallbackPrices) addPop(t *topology.Topology, id topology.PopID) {
	if pop := &t.Pops[id]; !pop.Premium && !t.Deployment.Pops[id].Retired {
		p.FallbackPrice = max(p.FallbackPrice, pop.Price)
		if pop.Gate == "" {
			p.UngatedFallbackPrice = max(p.UngatedFallbackPrice, pop.Price)
		}
	}
}

// CostModel is what edges and the ledger derive from one version of the deployment.
type CostModel struct {
	Topology *topology.Topology
	// PeriodLengths is the longest time from a grant to the end of each period.
	PeriodLengths [PeriodFloor]clock.Millis
	// MinCeilingLifetime is the shortest PeriodCeiling. It outlasts one lost reply.
	MinCeilingLifetime clock.Millis
	// OutageLength is MaxOutageLength, or less if a dead edge would otherwise reserve several budget windows.
	OutageLength clock.Millis
	// ReportInterval, BucketDepth and PeakFactor are the highest of any channel. The last is peak / mean billed bitrate.
	ReportInterval, BucketDepth clock.Millis
	PeakFactor                  float64
	// MediaURLLifetime is how long after its last report a session can download from a PoP without a gate.
	MediaURLLifetime clock.Millis
	// FallbackPrices is that of all PoPs. RegionPrices has that of each region's PoPs, its neighbors' included.
	FallbackPrices
	RegionPrices []FallbackPrices
	// ExpectedViewerCount is the sum of the regions' peak audiences, or 0 if none gives one.
	ExpectedViewerCount int
	// StandardFloorRate is the floor of a player with a token bucket, on the first channel at FallbackPrice.
	StandardFloorRate money.Rate
	// CheapestPop has the lowest price. cheapestGatedPop has the lowest of those with a gate, or is topology.NoPop.
	CheapestPop, cheapestGatedPop topology.PopID
}

// NewCostModel derives the cost model of t.
func NewCostModel(t *topology.Topology) *CostModel {
	m := &CostModel{
		Topology:     t,
		OutageLength: min(MaxOutageLength, max(2*t.Windows.Length, clock.Minute)),
	}
	var lifetime clock.Millis
	for index := range t.Channels {
		channel := &t.Channels[index]
		top := channel.Renditions[len(channel.Renditions)-1]
		lifetime = max(lifetime, clock.FromDuration(channel.Player.DirectiveHold))
		m.ReportInterval = max(m.ReportInterval, clock.FromDuration(channel.Player.ReportInterval))
		m.BucketDepth = max(m.BucketDepth, player.GetBucketDepth(channel))
		m.PeakFactor = max(m.PeakFactor, float64(top.PeakBilledKbps)/float64(top.BilledKbps))
	}
	// An edge renews a ceiling only if that outlasts the reply to the next poll, which follows after whole seconds.
	lifetime = max(lifetime, numeric.RoundUp(m.ReportInterval, clock.Second)+3*player.ReplyTimeout)
	// In a short window, the reduced steps of an audience that has left would otherwise leave no money for a new one.
	reducedLength := min(maxReducedLength, max(t.Windows.Length/2, lifetime+gateRenewalInterval))
	m.PeriodLengths = [...]clock.Millis{lifetime, lifetime + gateRenewalInterval, reducedLength}
	m.MinCeilingLifetime = min(lifetime, 2*m.ReportInterval+player.ReplyTimeout/2)
	for _, region := range t.Deployment.Regions {
		m.ExpectedViewerCount += region.ExpectedViewers
	}
	m.cheapestGatedPop = topology.NoPop
	for id, pop := range t.Pops {
		if pop.Price == t.LowestPrice && (t.Pops[m.CheapestPop].Price > pop.Price || pop.Gate != "") {
			m.CheapestPop = topology.PopID(id)
		}
		if pop.Gate == "" {
			m.MediaURLLifetime = clock.FromDuration(t.Deployment.Budget.GetMediaURLLifetime())
		} else if m.cheapestGatedPop == topology.NoPop || pop.Price < t.Pops[m.cheapestGatedPop].Price {
			m.cheapestGatedPop = topology.PopID(id)
		}
		m.addPop(t, topology.PopID(id))
	}
	m.RegionPrices = make([]FallbackPrices, len(t.Regions))
	for index, region := range t.Regions {
		for _, id := range region.Pops {
			m.RegionPrices[index].addPop(t, id)
		}
	}
	m.StandardFloorRate = m.FallbackPrice.RateAt(int64(t.Channels[0].Renditions[0].BucketBilledKbps))
	return m
}

// IsUnbounded reports whether only its manifest limits a player of kind on pop, which may be topology.NoPop.
func (m *CostModel) IsUnbounded(kind player.Kind, pop topology.PopID) bool {
	return kind != player.Module && pop != topology.NoPop && m.Topology.Pops[pop].Gate == ""
}

// HasUngatedFallback reports whether the player of report can take a standard PoP without a gate, whatever the replies
// list. The manifest of a standard player names every PoP of its region, unless it is known to be older than those.
func (m *CostModel) HasUngatedFallback(report *player.Report) bool {
	return report.Kind == player.Standard && report.Flags&player.HasGatedPlaylist == 0 && m.RegionPrices[report.Cohort.Region()].UngatedFallbackPrice > 0
}

// FindCheaperRegion returns the name of a region whose floors do not pay for a manifest that lists pop. A gate refuses the
// viewers of the regions that do not use it.
func (m *CostModel) FindCheaperRegion(pop topology.PopID) (name string, found bool) {
	var needed FallbackPrices
	needed.addPop(m.Topology, pop)
	for id, prices := range m.RegionPrices {
		if prices.UngatedFallbackPrice < needed.UngatedFallbackPrice {
			return m.Topology.Regions[id].Name, true
		}
	}
	return "", false
}

// IsGatePolling reports whether the gate of pop has to ask for grants.
func (m *CostModel) IsGatePolling(pop topology.PopID) bool {
	return m.Topology.Pops[pop].Gate == config.GateEdgeCompute
}

// FindFloorPrice returns the highest price that the player of report can pay unasked from pop.
func (m *CostModel) FindFloorPrice(report *player.Report, pop topology.PopID) money.Price {
	if report.Kind == player.Module {
		return m.Topology.Pops[pop].Price
	}
	return max(m.Topology.Pops[pop].Price, m.RegionPrices[report.Cohort.Region()].FallbackPrice)
}

// ComputeFloorRate returns the most that the player of report can spend on pop and its fallbacks once its grant has run
// out. coversManifest is that of the grant.
func (m *CostModel) ComputeFloorRate(report *player.Report, pop topology.PopID, coversManifest bool) money.Rate {
	channel := &m.Topology.Channels[report.Channel]
	price := m.FindFloorPrice(report, pop)
	kbps := int64(channel.Renditions[0].BucketBilledKbps)
	if report.Flags&player.NoBucket != 0 {
		kbps = ComputeRetryKbps(channel)
	}
	rate := price.RateAt(kbps)
	if report.Kind == player.Module && channel.ReloadBilledKbps > 0 {
		if m.Topology.Pops[pop].Gate != "" {
			// A move to a standard PoP that costs no more needs no allowance, even if that has no gate.
			price = min(price, m.RegionPrices[report.Cohort.Region()].UngatedFallbackPrice)
		}
		rate = max(rate, price.RateAt(kbps+channel.ReloadBilledKbps))
	}
	if coversManifest {
		rate = max(rate, m.ComputeManifestRate(report, pop, FindTopRung(channel, report)))
	}
	return rate
}

// ComputeLowestFloorRate returns the lowest ComputeFloorRate of any PoP. A gate can make up for a higher price, because a
// module reserves no reloads there if all standard PoPs of its region have one.
func (m *CostModel) ComputeLowestFloorRate(report *player.Report, coversManifest bool) money.Rate {
	rate := m.ComputeFloorRate(report, m.CheapestPop, coversManifest)
	if report.Kind != player.Module || m.cheapestGatedPop == topology.NoPop {
		return rate
	}
	return min(rate, m.ComputeFloorRate(report, m.cheapestGatedPop, coversManifest))
}

// ComputeManifestRate returns the most that the player of report, with a manifest that ends at rung, can spend where pop
// or its fallbacks have no gate.
func (m *CostModel) ComputeManifestRate(report *player.Report, pop topology.PopID, rung int) money.Rate {
	channel := &m.Topology.Channels[report.Channel]
	price := m.RegionPrices[report.Cohort.Region()].UngatedFallbackPrice
	if m.Topology.Pops[pop].Gate == "" {
		price = max(price, m.Topology.Pops[pop].Price)
	}
	return price.RateAt(ComputeUngatedKbps(channel, rung))
}

// ComputeUngatedKbps returns the most that a player downloads if only a manifest that ends at rung limits it.
func ComputeUngatedKbps(channel *topology.Channel, rung int) int64 {
	peakKbps := int64(channel.Renditions[rung].PeakBilledKbps)
	return max(peakKbps+getUngatedReloadKbps(channel), ComputeRetryKbps(channel)+channel.ReloadBilledKbps)
}

func getUngatedReloadKbps(channel *topology.Channel) int64 {
	return cmp.Or(channel.ReloadBilledKbps, AssumedReloadKbps)
}

// ComputeRungRate returns the rate of a ceiling of rung on pop, for a player whose floor costs floorRate.
func (m *CostModel) ComputeRungRate(report *player.Report, pop topology.PopID, rung int, floorRate money.Rate) money.Rate {
	if rung <= 0 {
		return floorRate
	}
	kbps := m.Topology.Channels[report.Channel].Renditions[rung].BucketBilledKbps
	return max(floorRate, m.Topology.Pops[pop].Price.RateAt(int64(kbps)))
}

// ComputeRetryKbps returns the most that a player without a token bucket downloads at the lowest rung.
func ComputeRetryKbps(channel *topology.Channel) int64 {
	peakKbps := int64(channel.Renditions[0].PeakBilledKbps)
	return peakKbps + numeric.DivideRoundingUp(peakKbps*int64(channel.Player.SegmentDuration), int64(channel.Player.RetryInterval))
}

// FindTopRung returns the highest rung of the manifest of report's session.
func FindTopRung(channel *topology.Channel, report *player.Report) int {
	if report.MaxKbps == 0 {
		return len(channel.Ladder) - 1
	}
	return FindChargedRung(channel.Ladder, uint32(report.MaxKbps))
}

// FindChargedRung returns the lowest rung that is at least kbps, or else the highest. A grant or a manifest can name a
// bitrate of an earlier ladder, so a charge rounds up, where a limit or a credit rounds down.
func FindChargedRung(ladder topology.Ladder, kbps uint32) int {
	rung := ladder.FindRung(kbps)
	if ladder[rung] < kbps && rung+1 < len(ladder) {
		rung++
	}
	return rung
}

// ComputePrepaidRate returns the floor rate that edge may use without an allowance.
func (m *CostModel) ComputePrepaidRate(edge topology.NodeID) money.Rate {
	node := m.Topology.FindNode(edge)
	if node == nil {
		return 0
	}
	return m.StandardFloorRate * money.Rate(node.PrepaidSeats)
}

// ComputeCostFactor replaces CostRise.GetFactor in the ledger's records that lack LedgerRecord.DefersPrepaid.
func (m *CostModel) ComputeCostFactor(next *CostModel) float64 {
	priceFactor := 1.0
	for id, pop := range m.Topology.Pops {
		priceFactor = max(priceFactor, float64(next.Topology.Pops[id].Price)/float64(pop.Price))
	}
	bitrateFactor := 1.0
	for id := range min(len(m.Topology.Channels), len(next.Topology.Channels)) {
		channel := &m.Topology.Channels[id]
		updated := &next.Topology.Channels[id]
		for rung, kbps := range channel.Ladder {
			updatedKbps := updated.Renditions[updated.Ladder.FindRung(kbps)].BucketBilledKbps
			bitrateFactor = max(bitrateFactor, float64(updatedKbps)/float64(channel.Renditions[rung].BucketBilledKbps))
		}
	}
	return priceFactor * bitrateFactor
}
