package planner

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
)

// popPlan is a strategy's decision for one PoP. message.PopFigures describes the fields.
type popPlan struct {
	targetKbps float64
	// congestionPrice is in QoE per kbit/s.
	congestionPrice                 float64
	moduleCost, otherCost, lossCost float64
	worstSize, worstCapacity        float64
}

// roundToUint32 rounds value, and clamps it to a range in which sums of figures do not overflow.
func roundToUint32(value float64) uint32 {
	if !(value > 0) {
		return 0
	}
	return uint32(min(math.Round(value), 1<<24))
}

func (s *shardState) buildFigures() *message.PlanFigures {
	figures := &message.PlanFigures{LevelKbps: uint32(s.TargetKbps)}
	for _, device := range s.topology.Deployment.DeviceClasses {
		figures.DeviceMaxKbps = append(figures.DeviceMaxKbps, uint32(device.MaxKbps))
	}
	if errors := s.forecastErrors; s.parameters.Name == policy.MPC {
		figures.ForecastErrors = &message.ForecastErrors{
			Viewers: float32(errors.viewers), SegmentSize: float32(errors.segmentSize), Capacity: float32(errors.capacity),
		}
	}
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal || telemetry.CountViewers(p.share.GetAudience()) > 0 {
			figures.Pops = append(figures.Pops, s.buildPopFigures(p))
		}
	}
	return figures
}

// findSteadyKbps returns PopFigures.SteadyKbps. A target ends where it limits nobody, so it does not show how much capacity is spare.
func (s *shardState) findSteadyKbps(p *path) float64 {
	// unannouncedGrowth is the growth of the audience that is assumed in a region without expected_viewers.
	const unannouncedGrowth = 4
	if topology.FindGridPosition(p.steadyKbps) < p.demand.topPosition-1 {
		return p.steadyKbps
	}
	var capacityKbps, viewerCount float64
	for index := range s.paths {
		if other := &s.paths[index]; other.isLocal && !other.isPremium && !other.isFailing() {
			capacityKbps += float64(other.share.GetCapacityKbps())
			viewerCount += telemetry.CountViewers(other.share.GetAudience())
		}
	}
	expectedCount := float64(s.topology.Deployment.Regions[s.topology.Shards[s.id].Region].ExpectedViewers)
	forecastCount := max(1, viewerCount, cmp.Or(expectedCount, unannouncedGrowth*viewerCount))
	return max(p.steadyKbps, min(admittingUtilization*capacityKbps/forecastCount, p.budgetKbps, math.MaxUint16))
}

func (s *shardState) buildPopFigures(p *path) *message.PopFigures {
	counts := p.share.GetAudience()
	figures := &message.PopFigures{
		Pop: uint32(p.pop), State: message.PopState_POP_STATE_UNREPORTED,
		TargetKbps: roundToUint32(p.plan.targetKbps), SteadyKbps: roundToUint32(s.findSteadyKbps(p)),
		CongestionPrice: roundToUint32(1000 * lease.CostScale * p.plan.congestionPrice),
		ModuleCost:      roundToUint32(lease.CostScale * p.plan.moduleCost),
		OtherCost:       roundToUint32(lease.CostScale * p.plan.otherCost),
		LossCost:        roundToUint32(lease.CostScale * p.plan.lossCost),
	}
	if p.share != nil {
		figures.State = p.share.State
	}
	if !p.isLocal && p.totals.Viewers == 0 {
		// Every plan is audited, so a PoP that only a failover might use gets its prices alone.
		return figures
	}
	figures.ViewerCount = roundToUint32(telemetry.CountViewers(counts))
	figures.WorstSizePercent = roundToUint32(100 * p.plan.worstSize)
	figures.WorstCapacityPercent = roundToUint32(100 * p.plan.worstCapacity)
	moduleCount := float64(counts.GetModuleCount()) + priorViewers
	gatedCount := float64(counts.GetGatedCount())
	controlledKbps := moduleCount*p.demand.predictMeanKbps(p.plan.targetKbps) + gatedCount*p.demand.predictMeanKbps(s.parameters.GatedRatio*p.plan.targetKbps)
	audioKbps := float64(s.topology.GetMainChannel().Encoding.AudioKbps) * telemetry.CountViewers(counts)
	loadKbps := s.sizeFactor*(controlledKbps+float64(counts.GetFixedKbps())) + audioKbps
	figures.MeanKbps = roundToUint32(controlledKbps / (moduleCount + gatedCount))
	figures.MaxUtilizationPercent = roundToUint32(100 * utilizationSlack * loadKbps / p.getCapacityKbps())
	return figures
}
