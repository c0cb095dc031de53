package planner

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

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
	// feeKbps is the bitrate, at the lowest price, that costs as much as a viewer's requests.
	feeKbps float64

	// share is nil if the pop-agent is unreachable.
	share  *message.CapacityShare
	totals telemetry.Totals
	demand demandCurve
	// budgetKbps is the ceiling that the spend price sets.
	budgetKbps float64
	plan       popPlan
	// smoothPrice and steadyKbps are moving averages of the plan's congestion price and target.
	smoothPrice, steadyKbps float64
	// previousKbps is the target of the previous plan.
	previousKbps float64
	// shareLimitCost applies while the provider has more than its share limit of the shard's viewers.
	shareLimitCost float64
	// contractCost is the part of the plan's costs that is due to the providers' contracts.
	contractCost float64
}

// isFailing includes a PoP whose recovery is unknown: a shard that plans has viewers who measure, and its edges test that PoP.
func (p *path) isFailing() bool {
	return p.share.GetState() == message.PopState_POP_STATE_FAILING || p.share.GetState() == message.PopState_POP_STATE_UNKNOWN
}

// isAdmitting reports whether the PoP can take new viewers.
func (p *path) isAdmitting() bool {
	return p.share.GetCapacityKbps() > 0 && !p.isFailing() && p.share.State != message.PopState_POP_STATE_UNREPORTED
}

// getCapacityKbps returns the PoP's estimated capacity, or +Inf if it is unknown.
func (p *path) getCapacityKbps() float64 {
	return cmp.Or(float64(p.share.GetCapacityKbps()), math.Inf(1))
}

// getLocalHeadroom returns the headroom that the shard's region can count on. Another region needs its own.
func (p *path) getLocalHeadroom() float64 {
	if !p.isLocal || !p.isAdmitting() {
		return 0
	}
	return float64(p.share.Headroom)
}

// shardState is the input of one plan, pooled and indexed.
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
	// lowestKbps and topKbps bound the ladders of all channels, and deviceTopKbps is indexed by device class.
	lowestKbps, topKbps float64
	deviceTopKbps       []float64
	segmentSeconds      float64

	planCount int
	// elapsedSeconds is the time since the previous plan.
	elapsedSeconds float64
	// targetKbps is the ledger's target bitrate or, without one, the target bitrate that the current leases imply.
	targetKbps float64
	// cells has a row for each cohort and a column for each path.
	cells         []telemetry.Totals
	cohortViewers []float64
	viewerCount   float64
	moduleViewers float64
	// waitingCount is the number of joiners without a path.
	waitingCount float64
	// plausibleViewers is the region's audience, with its declines limited.
	plausibleViewers float64
	// admissionScale is the factor on the mean bitrate with which makeHeadroom frees capacity.
	admissionScale float64
	// sizeFactor is the size of the newest segments divided by their nominal size.
	sizeFactor float64
	sizes      sizeModel
	// demand is that of the shard's own viewers.
	demand         demandCurve
	forecastErrors struct{ viewers, segmentSize, capacity float64 }
}

func newShardState(s *settings.Settings, id topology.ShardID, parameters *policy.Parameters) *shardState {
	t := s.Topology
	shard := s.Topology.Shards[id]
	state := &shardState{
		settings: s, topology: t, parameters: parameters, id: id, cohorts: shard.Cohorts,
		deviceCount: len(t.Deployment.DeviceClasses), pathByPop: slices.Repeat([]int{-1}, len(t.Pops)),
		admissionScale: 1, lowestKbps: float64(t.LowestKbps), topKbps: float64(t.TopKbps),
		sizes:          newSizeModel(t.GetMainChannel().Encoding.GetPeakRatio()),
		segmentSeconds: t.GetMainChannel().Player.SegmentDuration.Seconds(),
	}
	for index, pop := range t.Regions[shard.Region].Pops {
		state.paths = append(state.paths, path{
			pop: pop, regionIndex: index, provider: t.Pops[pop].Provider, isLocal: t.Pops[pop].Region == shard.Region,
			isPremium: t.Pops[pop].Premium, priceRatio: float64(t.Pops[pop].Price) / float64(t.LowestPrice),
			rank:    lease.RankFallback(t, shard.Region, pop),
			feeKbps: float64(t.GetMainChannel().ComputeFeeRate(t.Pops[pop].RequestPrice)) / float64(t.LowestPrice),
		})
	}
	slices.SortStableFunc(state.paths, func(a, b path) int { return a.rank - b.rank })
	for index, p := range state.paths {
		state.pathByPop[p.pop] = index
	}
	for _, device := range t.Deployment.DeviceClasses {
		state.deviceTopKbps = append(state.deviceTopKbps, max(min(float64(device.MaxKbps), state.topKbps), state.lowestKbps))
	}
	state.ispCount = len(state.cohorts) / state.deviceCount
	state.cells = make([]telemetry.Totals, len(state.cohorts)*len(state.paths))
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

func (s *shardState) update(input Input) {
	s.elapsedSeconds = min(max(input.Now-s.Now, 1), 2*clock.FromDuration(s.topology.Deployment.Policy.Period)).Seconds()
	s.Input = input
	s.planCount++
	s.targetKbps = s.inferTarget()
	// Without any measurement, segments are assumed to have their nominal size.
	sizeSum := 1e-3
	sizeWeight := 1e-3
	for index := range s.paths {
		p := &s.paths[index]
		p.share = input.Shares[p.pop]
		p.totals = telemetry.Totals{}
		p.budgetKbps = s.targetKbps / p.priceRatio
		if p.share.GetSizeFactor() > 0 {
			sizeSum += telemetry.CountViewers(p.share.Audience) * float64(p.share.SizeFactor)
			sizeWeight += telemetry.CountViewers(p.share.Audience)
		}
	}
	s.sizeFactor = sizeSum / sizeWeight
	s.sizes.update(s)
	s.poolCells()
	s.buildDemandCurves()
}

// inferTarget returns the ledger's target bitrate, or else the lowest one that explains the ceilings of the current leases, or the
// top rung if there is none.
func (s *shardState) inferTarget() float64 {
	if s.TargetKbps > 0 {
		return s.TargetKbps
	}
	var highest uint32
	for _, current := range s.Leases {
		if !current.GetHold() {
			highest = max(highest, lease.FindMaxCeiling(current))
		}
	}
	targetKbps := cmp.Or(float64(highest), s.topKbps)
	// The top rung or a limit can clamp the cheapest path's ceiling, so only a costlier path's shows a higher target. A hold's
	// ceilings may be old, and count only if all leases are holds.
	for _, current := range s.Leases {
		for position, pop := range current.GetPops() {
			index := s.findPath(pop)
			if current.Hold && highest > 0 || index < 0 {
				continue
			}
			priceRatio, ceilingKbps := s.paths[index].priceRatio, float64(current.CeilingsKbps[position])
			if ceilingKbps > max(targetKbps/priceRatio+ceilingStepKbps, s.lowestKbps) {
				targetKbps = ceilingKbps * priceRatio
			}
		}
	}
	return targetKbps
}

func (s *shardState) poolCells() {
	clear(s.cells)
	clear(s.cohortViewers)
	s.viewerCount = 0
	s.moduleViewers = 0
	s.waitingCount = 0
	telemetry.ForEachCell(s.Summary, func(cell telemetry.Cell) {
		if cell.CohortIndex >= len(s.cohorts) {
			return
		}
		s.viewerCount += float64(cell.Viewers)
		s.moduleViewers += float64(cell.ModuleViewers)
		s.cohortViewers[cell.CohortIndex] += float64(cell.Viewers)
		index := s.findPath(uint32(cell.Pop))
		if index < 0 {
			s.waitingCount += float64(cell.Viewers)
			return
		}
		getRow(s, s.cells, cell.CohortIndex)[index] = cell.Totals
		s.paths[index].totals.Add(&cell.Totals)
	})
}
