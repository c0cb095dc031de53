package spending

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
)

// FloorClass is all that the floor of a session depends on, apart from the settings.
type FloorClass struct {
	Region         topology.RegionID
	Channel        topology.ChannelID
	Pop            topology.PopID
	MaxKbps        uint16
	Flags          player.ReportFlags
	Kind           player.Kind
	CoversManifest bool
}

// FloorCounter counts sessions by FloorClass. The zero value is empty.
type FloorCounter struct {
	// counts is in the order of the first session of each class.
	counts        []*message.FloorCount
	countsByClass map[FloorClass]*message.FloorCount
}

// AddSession counts one session of class.
func (c *FloorCounter) AddSession(class FloorClass) {
	count := c.countsByClass[class]
	if count == nil {
		count = &message.FloorCount{
			Region: uint32(class.Region), Channel: uint32(class.Channel), Pop: uint32(class.Pop), MaxKbps: uint32(class.MaxKbps),
			Flags: uint32(class.Flags), Kind: uint32(class.Kind), CoversManifest: class.CoversManifest,
		}
		if c.countsByClass == nil {
			c.countsByClass = map[FloorClass]*message.FloorCount{}
		}
		c.countsByClass[class] = count
		c.counts = append(c.counts, count)
	}
	count.SessionCount++
}

// TakeCounts returns the counts, and empties c.
func (c *FloorCounter) TakeCounts() *message.FloorCounts {
	taken := &message.FloorCounts{Classes: c.counts}
	c.counts = nil
	clear(c.countsByClass)
	return taken
}

// IsExposed reports whether the floor of the player of report on pop has to cover its manifest after the change to m that has rise.
func (m *CostModel) IsExposed(report *player.Report, pop topology.PopID, rise CostRise) bool {
	return m.IsUnbounded(report.Kind, pop) || m.HasUngatedFallback(report) ||
		report.Kind == player.Passive && rise.LostGate > 1 && m.RegionPrices[report.Cohort.Region()].UngatedFallbackPrice > 0
}

// SumFloorRise returns how far the floors of the sessions in counts rise from m to next. A floor that falls counts as unchanged, and
// so does one of later settings than m.
func (m *CostModel) SumFloorRise(next *CostModel, counts []*message.FloorCount) (total money.Rate) {
	t := m.Topology
	rise := m.ComputeCostRise(next)
	for _, count := range counts {
		if int(count.Region) >= len(t.Regions) || int(count.Channel) >= len(rise.Channels) || int(count.Pop) >= len(t.Pops) {
			continue
		}
		pop := topology.PopID(count.Pop)
		report := player.Report{
			Cohort: topology.NewCohortID(topology.RegionID(count.Region), 0, 0), Channel: topology.ChannelID(count.Channel),
			MaxKbps: uint16(count.MaxKbps), Kind: player.Kind(count.Kind), Flags: player.ReportFlags(count.Flags),
		}
		previousRate := m.ComputeFloorRate(&report, pop, count.CoversManifest)
		if rise.LostGate > 1 {
			report.Flags &^= player.HasGatedPlaylist
		}
		rate := next.ComputeFloorRate(&report, pop, count.CoversManifest || next.IsExposed(&report, pop, rise))
		total += max(0, rate-previousRate) * money.Rate(count.SessionCount)
	}
	return total
}

// ApplyPrices returns the model that differs from m only in that its PoPs have the prices of next.
func (m *CostModel) ApplyPrices(next *CostModel) *CostModel {
	t := *m.Topology
	t.Pops = slices.Clone(t.Pops)
	t.LowestPrice = next.Topology.Pops[0].Price
	for id := range t.Pops {
		t.Pops[id].Price = next.Topology.Pops[id].Price
		t.LowestPrice = min(t.LowestPrice, t.Pops[id].Price)
	}
	return NewCostModel(&t)
}
