package main

import (
	"fmt"
	"math"
	"slices"
)

// figure reduces runs to a number, which is NaN if some that it needs are missing.
type figure func(runs) float64

func getQoE(r result) float64             { return r.QoE }
func getBitrate(r result) float64         { return r.MeanBitrateKbps }
func getRecovery(r result) float64        { return float64(r.RecoverySeconds) }
func getSwitches(r result) float64        { return r.RungSwitchesPerViewerHour }
func getStartup(r result) float64         { return r.StartupSecondsP99 }
func getUngatedArrivals(r result) float64 { return float64(r.UngatedExcessArrivals) }
func getSeed(r result) string             { return fmt.Sprint(r.Seed) }

func (r runs) filter(isKept func(result) bool) runs {
	return slices.DeleteFunc(slices.Clone(r), func(run result) bool { return !isKept(run) })
}

func (r runs) selectVariant(name string) runs {
	return r.filter(func(run result) bool { return run.Variant == name })
}

func (r runs) selectScenario(name string) runs {
	return r.filter(func(run result) bool { return run.Scenario == name })
}

func (r runs) selectWorld(name world) runs {
	return r.filter(func(run result) bool { return run.World == name })
}

// selectCasesOf returns the runs whose scenario, world and seed also occur in other.
func (r runs) selectCasesOf(other runs) runs {
	return r.filter(func(a result) bool {
		return slices.ContainsFunc(other, func(b result) bool { return a.Scenario == b.Scenario && a.World == b.World && a.Seed == b.Seed })
	})
}

// measureBoth returns the figures of mainVariant and of baseline, over the cases that both have.
func (r runs) measureBoth(baseline string, measure figure) (mainValue, baselineValue float64) {
	main := r.selectVariant(mainVariant)
	other := r.selectVariant(baseline)
	return measure(main.selectCasesOf(other)), measure(other.selectCasesOf(main))
}

func sumOver(get func(result) float64) figure {
	return func(r runs) float64 { return r.computeSum(get) }
}

func averageOver(get func(result) float64) figure {
	return func(r runs) float64 { return r.computeMean(get) }
}

func divideBy(baseline string, measure figure) figure {
	return func(r runs) float64 {
		mainValue, baselineValue := r.measureBoth(baseline, measure)
		return mainValue / baselineValue
	}
}

func subtractBaseline(baseline string, measure figure) figure {
	return func(r runs) float64 {
		mainValue, baselineValue := r.measureBoth(baseline, measure)
		return mainValue - baselineValue
	}
}

func subtractQoE(baseline string) figure { return subtractBaseline(baseline, averageOver(getQoE)) }

// findLowestGain returns the lowest change of QoE from one of worlds to a later one.
func findLowestGain(worlds []world) figure {
	return func(r runs) float64 {
		lowest := math.Inf(1)
		highestQoE := math.Inf(-1)
		for _, name := range worlds {
			qoe := r.selectWorld(name).computeMean(getQoE)
			lowest = min(lowest, qoe-highestQoE)
			highestQoE = max(highestQoE, qoe)
		}
		return lowest
	}
}

func findHighestLatency(r runs) (highestMs float64) {
	for _, run := range r {
		highestMs = max(highestMs, float64(run.DecisionLatency.P99))
	}
	return highestMs
}
