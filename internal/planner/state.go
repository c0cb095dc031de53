package planner

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/lease"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/policy"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// priorCurveViewers is the weight, in viewers, of the whole shard's demand curve in that of one path.
const priorCurveViewers = 10

// path is one PoP as the shard sees it in one plan.
type path struct {
	pop topology.PopID
	// regionIndex is the PoP's position in Region.Pops.
	regionIndex int
	// rank is the PoP's position in the fallback order, which PoPs of one tier and distance share.
	rank               int
	provider           int
	isLocal, isPremium bool
	// priceRatio is the price divided by the lowest price.
	priceRatio float64

	// share is nil if the pop-agent is silent.
	share  *message.CapacityShare
	totals telemetry.Totals
	// meanKbps is the mean bitrate of the path's viewers with the ceiling at each rung.
	meanKbps []float64
	// budgetKbps is the ceiling that the spend price sets.
	budgetKbps float64
	// capacityKbps is the ceiling that the policy expects the PoP's capacity to set, or +Inf.
	capacityKbps    float64
	forecastViewers float64
}

func (p *path) isHealthy() bool {
	return p.share != nil && p.share.State == message.PopState_POP_STATE_HEALTHY
}

// isAdmitting reports whether the PoP can issue admission tokens.
func (p *path) isAdmitting() bool { return p.share.GetCapacityKbps() > 0 }

// shardState is the input of one plan, pooled and indexed. Each plan rebuilds it from its Input alone.
type shardState struct {
	Input
	settings   *settings.Settings
	topology   *topology.Topology
	parameters *policy.Parameters
	id         topology.ShardID
	// cohorts lists the device classes of each ISP consecutively.
	cohorts               []topology.CohortID
	deviceCount, ispCount int
	// paths is in fallback order: the standard tier before the premium one, and within a tier local PoPs first.
	paths []path
	// pathByPop is indexed by PopID, and holds -1 for a PoP that the shard may not use.
	pathByPop []int
	// topKbps is indexed by device class.
	topKbps []float64

	planCount int
	// levelKbps is the ledger's level or, without one, the level that the current leases imply.
	levelKbps float64
	// cells has a row for each cohort, and ispCells one for each ISP. Both have a column for each path.
	cells, ispCells []telemetry.Totals
	cohortViewers   []float64
	viewerCount     float64
	// waitingCount is the number of joiners without a path.
	waitingCount  float64
	forecastError float64
	// overflow is the path to which the policy moves viewers of full PoPs once the level pays for it, or nil.
	overflow *path
}

func newShardState(s *settings.Settings, id topology.ShardID, parameters *policy.Parameters) *shardState {
	t, shard := s.Topology, s.Topology.Shards[id]
	state := &shardState{
		settings: s, topology: t, parameters: parameters, id: id, cohorts: shard.Cohorts,
		deviceCount: len(t.Deployment.DeviceClasses), pathByPop: slices.Repeat([]int{-1}, len(t.Pops)),
	}
	for index, pop := range t.Regions[shard.Region].Pops {
		state.paths = append(state.paths, path{
			pop: pop, regionIndex: index, provider: t.Pops[pop].Provider, isLocal: t.Pops[pop].Region == shard.Region,
			isPremium: t.Pops[pop].Premium, priceRatio: float64(t.Pops[pop].Price) / float64(t.LowestPrice),
			rank: lease.RankFallback(t, shard.Region, pop), meanKbps: make([]float64, len(t.Ladder)),
		})
	}
	slices.SortStableFunc(state.paths, func(a, b path) int { return a.rank - b.rank })
	for index, p := range state.paths {
		state.pathByPop[p.pop] = index
	}
	for _, device := range t.Deployment.DeviceClasses {
		state.topKbps = append(state.topKbps, float64(t.Ladder[t.Ladder.FindRung(uint32(device.MaxKbps))]))
	}
	state.ispCount = len(state.cohorts) / state.deviceCount
	state.cells = make([]telemetry.Totals, len(state.cohorts)*len(state.paths))
	state.ispCells = make([]telemetry.Totals, state.ispCount*len(state.paths))
	state.cohortViewers = make([]float64, len(state.cohorts))
	return state
}

// getRow returns the row at index of a table that has a column for each path.
func getRow[T any](s *shardState, table []T, index int) []T {
	return table[index*len(s.paths) : (index+1)*len(s.paths)]
}

// findPath returns the index of pop in s.paths, or -1.
func (s *shardState) findPath(pop uint32) int {
	if int(pop) >= len(s.pathByPop) {
		return -1
	}
	return s.pathByPop[pop]
}

func (s *shardState) getLowestKbps() float64 { return float64(s.topology.Ladder[0]) }

func (s *shardState) getTopKbps() float64 {
	return float64(s.topology.Ladder[len(s.topology.Ladder)-1])
}

func (s *shardState) update(input Input) {
	s.Input = input
	s.planCount++
	s.overflow = nil
	s.levelKbps = s.inferLevel()
	for index := range s.paths {
		p := &s.paths[index]
		p.share, p.totals, p.budgetKbps, p.capacityKbps = input.Shares[p.pop], telemetry.Totals{}, s.levelKbps/p.priceRatio, math.Inf(1)
	}
	s.poolCells()
	s.buildDemandCurves()
}

// inferLevel returns the ledger's level, or else the highest ceiling of the current leases, or the top rung if there is none.
func (s *shardState) inferLevel() float64 {
	if s.LevelKbps > 0 {
		return s.LevelKbps
	}
	var highest uint32
	for _, current := range s.Leases {
		if !current.GetHold() {
			highest = max(highest, lease.FindMaxCeiling(current))
		}
	}
	return cmp.Or(float64(highest), s.getTopKbps())
}

func (s *shardState) poolCells() {
	clear(s.cells)
	clear(s.ispCells)
	clear(s.cohortViewers)
	s.viewerCount, s.waitingCount = 0, 0
	telemetry.ForEachCell(s.Summary, func(cell telemetry.Cell) {
		if cell.CohortIndex >= len(s.cohorts) {
			return
		}
		s.viewerCount += float64(cell.Viewers)
		s.cohortViewers[cell.CohortIndex] += float64(cell.Viewers)
		index := s.findPath(uint32(cell.Pop))
		if index < 0 {
			s.waitingCount += float64(cell.Viewers)
			return
		}
		getRow(s, s.cells, cell.CohortIndex)[index] = cell.Totals
		getRow(s, s.ispCells, cell.CohortIndex/s.deviceCount)[index].Add(&cell.Totals)
		s.paths[index].totals.Add(&cell.Totals)
	})
	for index := range s.paths {
		s.paths[index].forecastViewers = float64(s.paths[index].totals.Viewers)
	}
}

// buildDemandCurves sets meanKbps of each path. A congested PoP hides what its viewers would take, so it gets the
// curve of the healthy ones.
func (s *shardState) buildDemandCurves() {
	ladder := s.topology.Ladder
	getReach := func(p *path) []float32 {
		if len(s.Summary.ReachViewers) != len(s.paths)*len(ladder) || p.share != nil && !p.isHealthy() {
			return nil
		}
		return s.Summary.ReachViewers[p.regionIndex*len(ladder):][:len(ladder)]
	}
	// Without any measurement, every viewer is assumed to take the top rung.
	pooled := make([]float64, len(ladder))
	pooled[len(ladder)-1] = 1e-3
	pooledViewers := pooled[len(ladder)-1]
	for index := range s.paths {
		for rung, viewers := range getReach(&s.paths[index]) {
			pooled[rung] += float64(viewers)
			pooledViewers += float64(viewers)
		}
	}
	for index := range s.paths {
		p := &s.paths[index]
		for rung := range p.meanKbps {
			p.meanKbps[rung] = priorCurveViewers * pooled[rung] / pooledViewers
		}
		for rung, viewers := range getReach(p) {
			p.meanKbps[rung] += float64(viewers)
		}
		convertReachToMeanBitrate(ladder, p.meanKbps)
	}
}

// convertReachToMeanBitrate replaces the number of viewers who reach each rung by the mean bitrate under that ceiling.
func convertReachToMeanBitrate(ladder topology.Ladder, values []float64) {
	var total, limitedKbps float64
	for _, viewers := range values {
		total += viewers
	}
	unlimited := total
	for rung, viewers := range values {
		values[rung] = (limitedKbps + unlimited*float64(ladder[rung])) / total
		limitedKbps, unlimited = limitedKbps+viewers*float64(ladder[rung]), unlimited-viewers
	}
}
