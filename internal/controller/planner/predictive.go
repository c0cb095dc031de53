package planner

import (
	"math"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// priorViewers in each controlled class make an empty PoP's target the one that its first viewer should get.
	priorViewers = 0.5
	// priceProbeShare is the load, relative to the capacity, by which the stall cost is differentiated.
	priceProbeShare = 0.02
	// maxModelledBuffer, in segments, keeps long buffers from hiding an overload until after the horizon.
	maxModelledBuffer = 4.5
	// utilizationSlack is the growth of a PoP's planned load that an edge tolerates before it lowers the target.
	utilizationSlack = 1.05
	// unusedPopPeriod is the number of plans between two solutions for a remote PoP without viewers of the shard.
	unusedPopPeriod = 4
)

// predictive is the receding-horizon strategy. Each PoP maximizes its viewers' QoE over sampled futures of segment sizes
// and capacity. The PoPs are coupled by their prices, which move viewers.
type predictive struct {
	futures [futureCount][]futureStep
	// problems, solutions and inferredDeficits are parallel to the paths.
	problems  []problem
	solutions []popPlan
	// inferredDeficits holds the buffer that standard and passive players lack, integrated from the measured delays.
	inferredDeficits []float64
	errors           errorMeter
}

func newPredictive(s *shardState) *predictive {
	stepCount := min(max(int(s.parameters.HorizonSeconds/s.segmentSeconds), 1), maxStepCount)
	m := &predictive{
		inferredDeficits: make([]float64, len(s.paths)),
		solutions:        make([]popPlan, len(s.paths)),
	}
	for index := range m.futures {
		m.futures[index] = make([]futureStep, stepCount)
	}
	for index := range s.paths {
		m.problems = append(m.problems, problem{
			parameters: s.parameters, demand: &s.paths[index].demand, futures: &m.futures,
			audioKbps:   float64(s.topology.GetMainChannel().Encoding.AudioKbps),
			fullBuffer:  min(s.topology.GetMainChannel().Player.MaxBuffer.Seconds()/s.segmentSeconds, maxModelledBuffer),
			gatedOffset: math.Log(s.parameters.GatedRatio) / gridLogStep,
			minTarget:   topology.FindGridPosition(s.lowestKbps),
		})
	}
	return m
}

func (m *predictive) planPops(s *shardState) clock.Millis {
	s.sizes.sampleFutures(s.parameters, &m.futures)
	for index := range s.paths {
		m.updateProblem(s, index)
		p := &s.paths[index]
		if p.isLocal || p.totals.Viewers > 0 || s.planCount <= 2 || (s.planCount+index)%unusedPopPeriod == 0 {
			m.solvePop(s, index)
		}
		p.plan = m.solutions[index]
	}
	priceLosses(s)
	m.errors.update(s)
	return 0
}

func (*predictive) addPathCosts(*shardState, int, *draft) {}

// updateProblem sets the present state of the PoP at index.
func (m *predictive) updateProblem(s *shardState, index int) {
	p := &s.paths[index]
	problem := &m.problems[index]
	counts := p.share.GetAudience()
	capacityKbps := p.getCapacityKbps()
	for future := range problem.capacities {
		problem.capacities[future] = capacityKbps * math.Exp(float64(p.share.GetCapacityDeviation())*futureNoise[future][0])
	}
	problem.moduleCount = float64(counts.GetModuleCount()) + priorViewers
	problem.gatedCount = float64(counts.GetGatedCount()) + priorViewers
	problem.fixedCount = float64(counts.GetFixedCount())
	problem.fixedKbps = float64(counts.GetFixedKbps())

	// After a failover, a player's buffer deficit is larger by one request timeout. The group's deficit is the single value that
	// gives the same mean stall ratio.
	downloadTime := policy.AccessTime + float64(p.share.GetDelay())
	m.inferredDeficits[index] = problem.advanceDeficit(m.inferredDeficits[index], downloadTime, s.elapsedSeconds/s.segmentSeconds)
	exponent := s.parameters.StallExponent
	timeout := min(s.topology.GetMainChannel().Player.RequestTimeout.Seconds()/s.segmentSeconds, problem.fullBuffer-1)
	failoverShare := s.parameters.FailoverWeight * min(float64(counts.GetFailoverCount())/(problem.gatedCount+problem.fixedCount+telemetry.MinSampleCount), 1)
	problem.deficits[otherGroup] = math.Log(math.Exp(exponent*m.inferredDeficits[index])+failoverShare*math.Exp(exponent*timeout)) / exponent
	problem.deficits[moduleGroup] = min(float64(p.share.GetDeficit()), float64(p.share.GetDelay())+m.inferredDeficits[index]+policy.AccessTime)

	problem.maxTarget = min(topology.FindGridPosition(p.budgetKbps), p.demand.topPosition-min(problem.gatedOffset, 0))
	if problem.moneyPrice == 0 {
		problem.shiftTargets(problem.targets[:], topology.GridSize)
	} else {
		// The target follows the price of money at no switch cost, or else the pacer's loop would have a dead zone.
		appliedKbps := topology.ConvertGridPositionToKbps(problem.targets[0])
		priceRatio := max(1+appliedKbps*(1/p.budgetKbps-problem.moneyPrice), 0.1)
		problem.shiftTargets(problem.targets[:], -math.Log(priceRatio)/gridLogStep)
	}
	problem.appliedTarget = problem.targets[0]
	problem.moneyPrice = 1 / p.budgetKbps
}

// solvePop sets the solution of the PoP at index to the first step of its optimum.
func (m *predictive) solvePop(s *shardState, index int) {
	p := &s.paths[index]
	problem := &m.problems[index]
	best := problem.solve()
	plan := &m.solutions[index]
	*plan = popPlan{
		targetKbps: topology.ConvertGridPositionToKbps(problem.targets[0]),
		moduleCost: best.stallCosts[moduleGroup], otherCost: best.stallCosts[otherGroup],
	}
	capacityKbps := p.getCapacityKbps()
	if math.IsInf(capacityKbps, 1) {
		return
	}
	probeKbps := priceProbeShare * capacityKbps
	plan.congestionPrice = max(problem.rollOut(probeKbps).stallTotal-best.stallTotal, 0) / probeKbps
	plan.worstCapacity = problem.capacities[best.worstFuture] / capacityKbps
	for _, step := range m.futures[best.worstFuture] {
		plan.worstSize = max(plan.worstSize, step.sizeFactor)
	}
}
