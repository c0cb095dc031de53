package dispatch

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// unlimitedKbps stands for the absence of a limit.
const unlimitedKbps = 1 << 24

// shardPlan is the edge's copy of one shard's newest plan.
type shardPlan struct {
	candidates []topology.PopID
	// pops is indexed by PopID.
	pops       []popPlan
	freshUntil clock.Millis
	// budgetKbps is the ledger's target bitrate, or 0.
	budgetKbps float32
}

// getBudgetKbps returns the reciprocal of the price of money on the cheapest path.
func (p *shardPlan) getBudgetKbps(now clock.Millis, current *message.Lease) float32 {
	if now > p.freshUntil || p.budgetKbps == 0 {
		return float32(lease.FindMaxCeiling(current))
	}
	return p.budgetKbps
}

// FindBudgetRung returns the highest rung that the spend price alone permits the session of request on pop. Without a fresh plan, that
// is the top one.
func (d *Dispatcher) FindBudgetRung(now clock.Millis, request *Request, pop topology.PopID) int {
	t := d.settings.Topology
	plan := &d.plans[d.getISP(request.Report.Cohort).shard]
	kbps := float32(unlimitedKbps)
	if now <= plan.freshUntil && plan.budgetKbps != 0 {
		kbps = plan.budgetKbps
	}
	if request.Report.Kind != player.Module {
		kbps *= float32(d.parameters.GatedRatio)
	}
	return SelectRung(t.Channels[request.Report.Channel].Ladder, uint32(kbps*float32(t.LowestPrice)/float32(t.Pops[pop].Price)), request.Dither)
}

// popPlan is the plan for one PoP, adapted to the measurements since.
type popPlan struct {
	// targetsKbps and costs are indexed by telemetry.Class.
	targetsKbps, costs [telemetry.ClassCount]float32
	// congestionPrice is in QoE per kbit/s.
	congestionPrice float32
	// alertKbps is the highest target that the PoP's sessions may still hold.
	alertKbps float32
	// figures is nil if the plan omits the PoP or is not fresh.
	figures *message.PopFigures
}

// RecordPlan installs the figures of a batch that the edge has applied.
func (d *Dispatcher) RecordPlan(now clock.Millis, batch *message.Batch) {
	if batch.Figures == nil {
		return
	}
	plan := &d.plans[batch.Position.Shard]
	plan.freshUntil = clock.Millis(batch.TelemetryOldestMs) + telemetry.MaxUsableAge
	plan.budgetKbps = float32(batch.Figures.LevelKbps)
	for _, pop := range plan.candidates {
		plan.pops[pop].figures = nil
	}
	for _, figures := range batch.Figures.Pops {
		if int(figures.Pop) < len(plan.pops) {
			plan.pops[figures.Pop].figures = figures
		}
	}
	d.updateTargets(now, plan)
}

func (d *Dispatcher) updateTargets(now clock.Millis, plan *shardPlan) {
	for _, pop := range plan.candidates {
		p := &plan.pops[pop]
		if now > plan.freshUntil {
			p.figures = nil
		}
		plannedKbps := float32(cmp.Or(p.figures.GetTargetKbps(), unlimitedKbps))
		targetKbps := min(plannedKbps, d.computeMaxTarget(p.figures, d.pops[pop].signal))
		steadyKbps := float32(cmp.Or(p.figures.GetSteadyKbps(), unlimitedKbps))
		p.targetsKbps = [...]float32{
			telemetry.ClassModule: targetKbps,
			telemetry.ClassGated:  float32(d.parameters.GatedRatio) * targetKbps,
			telemetry.ClassFixed:  float32(d.parameters.FixedRatio) * min(steadyKbps, 2*targetKbps),
		}
		// A target is the reciprocal of a price, so a cut raises the price.
		p.congestionPrice = float32(p.figures.GetCongestionPrice())/(1000*lease.CostScale) + 1/targetKbps - 1/plannedKbps
		otherCost := float32(p.figures.GetOtherCost()) / lease.CostScale
		p.costs = [...]float32{
			telemetry.ClassModule: float32(p.figures.GetModuleCost()+p.figures.GetLossCost()) / lease.CostScale,
			telemetry.ClassGated:  otherCost,
			telemetry.ClassFixed:  otherCost + float32(d.parameters.UngatedCost),
		}
		d.checkAlert(p, &d.pops[pop])
	}
}

// checkAlert alerts the PoP if its target has fallen far below the one that its sessions got at their last reports.
func (d *Dispatcher) checkAlert(p *popPlan, view *popView) {
	targetKbps := p.targetsKbps[telemetry.ClassModule]
	if targetKbps < float32(d.parameters.AlertRatio)*p.alertKbps {
		view.isAlerted = true
		p.alertKbps = targetKbps
	}
	reportedShare := min(float32(slotLength)/d.intervalMs, 1)
	p.alertKbps = max(p.alertKbps+reportedShare*(targetKbps-p.alertKbps), targetKbps)
}

// computeMaxTarget returns the target at which the PoP's present audience and segments load its present capacity as far
// as figures allows. Without figures, only a congested PoP has a limit.
func (d *Dispatcher) computeMaxTarget(figures *message.PopFigures, signal *message.PopSignal) float32 {
	counts := signal.GetAudience()
	controlledCount := counts.GetModuleCount() + counts.GetGatedCount()
	isPlanned := figures.GetMeanKbps() > 0
	if controlledCount == 0 || signal.CapacityKbps == 0 || !isPlanned && signal.State != message.PopState_POP_STATE_CONGESTED {
		return unlimitedKbps
	}
	utilization := max(float32(figures.GetMaxUtilizationPercent())/100, float32(d.parameters.CutUtilization))
	videoKbps := utilization*signal.CapacityKbps - d.channels[0].audioKbps*(controlledCount+counts.FixedCount)
	meanKbps := max((videoKbps/d.sizeFactor-counts.FixedKbps)/controlledCount, float32(topology.GetGridKbps(0)))
	if !isPlanned {
		return meanKbps
	}
	ratio := meanKbps / float32(figures.MeanKbps)
	if ratio >= 1 {
		return unlimitedKbps
	}
	// This approximates the inverse of the demand curve: the lower the target, the more sessions reach it.
	return meanKbps * (1 + max(float32(figures.TargetKbps)/float32(figures.MeanKbps)-1, 0)*ratio*ratio*ratio)
}
