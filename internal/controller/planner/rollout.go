package planner

import (
	"math"

	"kiwara.example/steer/internal/config/policy"
)

const (
	// maxBlockCount is the number of targets that one PoP's problem has. They hold for 1, 2, and all remaining steps.
	maxBlockCount = 3
	// sizeWeight is the elasticity of a download's time to its size, relative to the PoP's mean size.
	sizeWeight = 0.57
	// freeChange is the change of QoE per plan that has no switch cost. The gain of a change outlasts the horizon, so the
	// target would otherwise stop short of its optimum.
	freeChange = 0.02
)

// The groups of players that have their own buffer in a rollout.
const (
	moduleGroup = iota
	otherGroup
	groupCount
)

// problem is the optimization of one PoP. Times are in segment durations, and targets are grid positions.
type problem struct {
	parameters *policy.Parameters
	demand     *demandCurve
	futures    *[futureCount][]futureStep
	// capacities holds each future's usable capacity in kbit/s.
	capacities [futureCount]float64

	moduleCount, gatedCount, fixedCount float64
	fixedKbps, audioKbps                float64
	// deficits holds the buffer that each group lacks now, and fullBuffer is the players' largest buffer.
	deficits   [groupCount]float64
	fullBuffer float64
	// gatedOffset is the target of the gated class less that of the module class.
	gatedOffset float64
	// moneyPrice is in QoE per kbit/s.
	moneyPrice float64
	// appliedTarget is the target in force, from which a change costs rung switches.
	appliedTarget, minTarget, maxTarget float64
	// targets is the solution, from which the next search starts.
	targets [maxBlockCount]float64
}

// outcome holds the means of one rollout over all steps and futures.
type outcome struct {
	// value is the PoP's summed QoE, less the price of its bytes and its stall and switch costs.
	value float64
	// stallCosts is per player, and stallTotal is for all.
	stallCosts [groupCount]float64
	stallTotal float64
	// worstFuture is the index of the future with the most stalls.
	worstFuture int
}

func findBlock(step int) int { return min((step+1)/2, maxBlockCount-1) }

// advanceDeficit returns the buffer that a player lacks after elapsed time with downloads that take downloadTime each.
func (p *problem) advanceDeficit(deficit, downloadTime, elapsed float64) float64 {
	if downloadTime > 1 {
		return min(deficit+elapsed*(1-1/downloadTime), p.fullBuffer-1)
	}
	deficit += elapsed * (downloadTime - 1)
	if deficit < 0 {
		return 0
	}
	return deficit
}

// predictStalls returns the relative stall ratio of players whose next download needs the given buffer. It grows about
// exponentially up to half the full buffer, where it is 1, and linearly beyond.
func (p *problem) predictStalls(neededBuffer float64) float64 {
	exponent := p.parameters.StallExponent * (neededBuffer - p.fullBuffer/2)
	if exponent > 0 {
		return 1 + exponent
	}
	power := 1 - exponent/8
	power *= power
	power *= power
	return 1 / (power * power)
}

// rollOut simulates the PoP under p.targets, with extraKbps more nominal load.
func (p *problem) rollOut(extraKbps float64) outcome {
	var result outcome
	counts := [groupCount]float64{p.moduleCount, p.gatedCount + p.fixedCount}
	unitCosts := [groupCount]float64{p.parameters.ModuleStallCost, p.parameters.OtherStallCost}
	viewerCount := counts[moduleGroup] + counts[otherGroup]
	sizeGains := [groupCount]float64{sizeWeight * viewerCount / counts[moduleGroup], sizeWeight * viewerCount / counts[otherGroup]}
	weight := 1 / float64(futureCount*len(p.futures[0]))
	var worstTotal float64
	for index, steps := range p.futures {
		deficits := p.deficits
		var stallTotal float64
		for step, future := range steps {
			target := min(p.targets[findBlock(step)]+future.recourse, p.maxTarget)
			moduleKbps, moduleQoE := p.demand.evaluate(target)
			gatedKbps, gatedQoE := p.demand.evaluate(target + p.gatedOffset)
			bitrates := [groupCount]float64{p.moduleCount * moduleKbps, p.gatedCount*gatedKbps + p.fixedKbps}
			nominalKbps := bitrates[moduleGroup] + bitrates[otherGroup]
			loadKbps := future.sizeFactor*(nominalKbps+extraKbps) + viewerCount*p.audioKbps
			meanTime := policy.AccessTime + p.parameters.PredictDelay(loadKbps/p.capacities[index])
			result.value += weight * (p.moduleCount*moduleQoE + p.gatedCount*gatedQoE - p.moneyPrice*future.sizeFactor*nominalKbps)
			for group := range groupCount {
				// Downloads share a PoP equally, so larger segments take longer.
				downloadTime := meanTime * (1 - sizeWeight + sizeGains[group]*bitrates[group]/nominalKbps)
				deficits[group] = p.advanceDeficit(deficits[group], downloadTime, 1)
				cost := weight * unitCosts[group] * p.predictStalls(deficits[group]+downloadTime)
				result.stallCosts[group] += cost
				stallTotal += counts[group] * cost
			}
		}
		result.stallTotal += stallTotal
		if stallTotal > worstTotal {
			worstTotal = stallTotal
			result.worstFuture = index
		}
	}
	result.value -= result.stallTotal + p.computeSwitchCost()
	return result
}

// computeSwitchCost charges each change of the target by the QoE that it changes, which counts only the viewers that
// the target limits.
func (p *problem) computeSwitchCost() float64 {
	var change float64
	_, previous := p.demand.evaluate(p.appliedTarget)
	for _, target := range p.listTargets() {
		_, qoe := p.demand.evaluate(target)
		change += max(math.Abs(qoe-previous)-freeChange, 0)
		previous = qoe
	}
	return p.parameters.SwitchCost * change * (p.moduleCount + p.gatedCount) / float64(len(p.futures[0]))
}

// listTargets returns the targets that lie within the horizon.
func (p *problem) listTargets() []float64 { return p.targets[:findBlock(len(p.futures[0])-1)+1] }

// solve improves p.targets by a line search on each prefix of the blocks. Moving single blocks would not do,
// since the switch cost ties each to its neighbors.
func (p *problem) solve() outcome {
	targets := p.listTargets()
	p.shiftTargets(targets, 0)
	best := p.rollOut(0)
	tryStep := func(run []float64, step float64) bool {
		previous := p.targets
		p.shiftTargets(run, step)
		if p.targets == previous {
			return false
		}
		result := p.rollOut(0)
		if result.value > best.value+1e-9 {
			best = result
			return true
		}
		p.targets = previous
		return false
	}
	// firstStep changes a target by about 2%.
	const firstStep = 0.09
	for length := len(targets); length > 0; length-- {
		step := -2 * firstStep
		if !tryStep(targets[:length], -firstStep) {
			step = firstStep
		}
		for tryStep(targets[:length], step) {
			step *= 2
		}
	}
	return best
}

func (p *problem) shiftTargets(run []float64, step float64) {
	for index := range run {
		run[index] = max(min(run[index]+step, p.maxTarget), p.minTarget)
	}
}
