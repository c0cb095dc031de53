package planner

import (
	"math"

	"kiwara.example/steer/internal/config/policy"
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
	figures := &message.PlanFigures{LevelKbps: uint32(min(s.TargetKbps, math.MaxUint32))}
	for _, device := range s.topology.Deployment.DeviceClasses {
		figures.DeviceMaxKbps = append(figures.DeviceMaxKbps, uint32(device.MaxKbps))
	}
	if errors := s.forecastErrors; s.parameters.Name == policy.MPC {
		figures.ForecastErrors = &message.ForecastErrors{
			Viewers: float32(errors.viewers), SegmentSize: float32(errors.segmentSize), Capacity: float32(errors.capacity),
		}
	}
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal || p.contractCost > 0 || telemetry.CountViewers(p.share.GetAudience()) > 0 {
			figures.Pops = append(figures.Pops, s.buildPopFigures(p))
		}
	}
	return figures
}

func (s *shardState) buildPopFigures(p *path) *message.PopFigures {
	counts := p.share.GetAudience()
	figures := &message.PopFigures{
		Pop: uint32(p.pop), State: message.PopState_POP_STATE_UNREPORTED,
		TargetKbps: roundToUint32(p.plan.targetKbps), SteadyKbps: roundToUint32(p.steadyKbps),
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
