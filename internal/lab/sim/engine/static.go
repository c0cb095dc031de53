package engine

import (
	"context"
	"math"
	"slices"

	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// needsStaticTop reports whether s leaves the top of its manifests to runBestStatic.
func needsStaticTop(s *scenario.Scenario) bool {
	return s.Policy.Name == scenario.PolicyStatic && s.Conditions != nil && s.Policy.Parameters[scenario.StaticTopParameter] == 0
}

// runBestStatic runs s with the manifest top that gives the highest QoE within the cap, or with the lowest rung if none
// stays within it.
func runBestStatic(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	runWithTop := func(kbps int, options Options) (*report.Report, error) {
		fixed := *s
		fixed.Policy.Parameters = map[string]float64{scenario.StaticTopParameter: float64(kbps)}
		return runOnce(ctx, &fixed, options)
	}
	var best *report.Report
	for _, kbps := range slices.Backward(s.LadderKbps) {
		isWithinCap := best != nil && best.IsWithinCap()
		if isWithinCap && best.QoE >= computeHighestQoE(s, kbps) {
			break
		}
		result, err := runWithTop(kbps, Options{WorkerCount: options.WorkerCount, EditDeployment: options.EditDeployment})
		if err != nil {
			return nil, err
		}
		if !isWithinCap || result.IsWithinCap() && result.QoE > best.QoE {
			best = result
		}
	}
	if options.Sink == nil && options.InspectPlant == nil {
		return best, nil
	}
	return runWithTop(best.StaticTopKbps, options)
}

// computeHighestQoE returns the QoE of an audience that plays topKbps without a stall.
func computeHighestQoE(s *scenario.Scenario, topKbps int) float64 {
	return math.Log(float64(topKbps) / float64(s.LadderKbps[0]))
}
