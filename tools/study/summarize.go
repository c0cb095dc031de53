package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
)

const (
	// mainVariant is the variant that the others are compared with.
	mainVariant = "mpc"
	// minStallRatio replaces a smaller ratio in a geometric mean, so that one run without stalls cannot decide it.
	minStallRatio = 1e-6
)

type summarizeCommand struct {
	Files []string `arg:"" type:"existingfile" help:"Output of run."`
}

// runs are the results of one variant on one scenario, for all seeds.
type runs []result

func (r runs) computeMean(get func(result) float64) float64 {
	var sum float64
	for _, run := range r {
		sum += get(run)
	}
	return sum / float64(len(r))
}

func (r runs) findMax(get func(result) float64) float64 {
	return get(slices.MaxFunc(r, func(a, b result) int { return cmp.Compare(get(a), get(b)) }))
}

func getStallRatio(r result) float64  { return r.StallRatio }
func getWorstMinute(r result) float64 { return r.WorstMinuteStallRatio }
func getRecovery(r result) float64    { return float64(r.RecoverySeconds) }
func getBitrate(r result) float64     { return r.MeanBitrateKbps }
func getQoE(r result) float64         { return r.QoE }
func getSpend(r result) float64       { return r.SpendRatio }
func getReversals(r result) float64   { return r.ReversalRatio }

// study holds the runs of each scenario, by variant in ascending order.
type study [][]runs

func readStudy(paths []string) (study, error) {
	var results []result
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(data)) {
			var r result
			if err := json.Unmarshal([]byte(line), &r); err != nil || r.Report == nil {
				return nil, fmt.Errorf("%s: the line %.40q is no result of run", path, line)
			}
			results = append(results, r)
		}
	}
	slices.SortFunc(results, func(a, b result) int {
		return cmp.Or(cmp.Compare(a.Scenario, b.Scenario), cmp.Compare(a.Variant, b.Variant))
	})
	var s study
	for index, r := range results {
		isNewScenario := index == 0 || r.Scenario != results[index-1].Scenario
		if isNewScenario {
			s = append(s, nil)
		}
		variants := &s[len(s)-1]
		if isNewScenario || r.Variant != results[index-1].Variant {
			*variants = append(*variants, nil)
		}
		(*variants)[len(*variants)-1] = append((*variants)[len(*variants)-1], r)
	}
	return s, nil
}

// Run prints the means over seeds, the totals of each variant, and the comparison with the best rivals.
func (c *summarizeCommand) Run() error {
	s, err := readStudy(c.Files)
	if err != nil {
		return err
	}
	fmt.Println("| scenario | variant | stall | worst seed | worst minute | recovery s | kbit/s | qoe | worst seed | moves/h | reversal | spend | premium | violations |")
	fmt.Println(strings.Repeat("|---", 14) + "|")
	for _, variants := range s {
		for _, r := range variants {
			printRuns(r)
		}
	}
	s.printTotals()
	s.printBounds()
	return nil
}

func printRuns(r runs) {
	violationCount := 0
	for _, run := range r {
		if run.Violations.Err() != nil {
			violationCount++
		}
	}
	fmt.Printf("| %s | %s | %.7f | %.7f | %.5f | %.0f | %.0f | %.3f | %.3f | %.2f | %.4f | %.3f | %.3f | %d |\n", r[0].Scenario, r[0].Variant,
		r.computeMean(getStallRatio), r.findMax(getStallRatio), r.computeMean(getWorstMinute), r.computeMean(getRecovery), r.computeMean(getBitrate),
		r.computeMean(getQoE), -r.findMax(func(r result) float64 { return -r.QoE }), r.computeMean(func(r result) float64 { return r.MovesPerViewerHour }),
		r.findMax(getReversals), r.computeMean(getSpend), r.computeMean(func(r result) float64 { return r.PremiumByteRatio }), violationCount)
}

// findBestRival returns the variant of another policy with the highest QoE that stays within the cap, or nil.
func findBestRival(variants []runs) runs {
	var best runs
	for _, r := range variants {
		if r[0].Policy != mainVariant && r.findMax(getSpend) <= 1 && (best == nil || r.computeMean(getQoE) > best.computeMean(getQoE)) {
			best = r
		}
	}
	return best
}

// printTotals prints one row for each variant, and one for the best rival of each scenario.
func (s study) printTotals() {
	const bestRival = "best rival"
	var names, losses, lowerBitrates []string
	byName := map[string][]runs{}
	add := func(name string, r runs) {
		if byName[name] = append(byName[name], r); len(byName[name]) == 1 {
			names = append(names, name)
		}
	}
	for _, variants := range s {
		rival := findBestRival(variants)
		for _, r := range variants {
			add(r[0].Variant, r)
			if r[0].Variant != mainVariant || rival == nil {
				continue
			}
			if r.computeMean(getQoE) < rival.computeMean(getQoE) {
				losses = append(losses, r[0].Scenario)
			}
			if ratio := r.computeMean(getBitrate) / rival.computeMean(getBitrate); ratio < 1 {
				lowerBitrates = append(lowerBitrates, fmt.Sprintf("%s:%.1f%%", r[0].Scenario, 100*(1-ratio)))
			}
		}
		if rival != nil {
			add(bestRival, rival)
		}
	}
	fmt.Println("\n| variant | scenarios | stall (geometric mean) | worst seed | worst minute (geometric mean) | recovery s (sum) | kbit/s | qoe | highest reversal |")
	fmt.Println(strings.Repeat("|---", 9) + "|")
	for _, name := range names {
		printTotal(name, byName[name])
	}
	if len(byName[bestRival]) > 0 {
		fmt.Printf("\nScenarios in which the best rival has a higher qoe than %s: %d %v\n", mainVariant, len(losses), losses)
		fmt.Printf("Scenarios in which it has a higher bitrate: %d %v\n", len(lowerBitrates), lowerBitrates)
	}
}

func printTotal(name string, scenarios []runs) {
	var logStall, logWorstMinute, recovery, bitrate, qoe, reversals float64
	logStallsBySeed := map[uint64][]float64{}
	for _, r := range scenarios {
		for _, run := range r {
			logStallsBySeed[run.Seed] = append(logStallsBySeed[run.Seed], math.Log(max(run.StallRatio, minStallRatio)))
		}
		logStall += math.Log(max(r.computeMean(getStallRatio), minStallRatio))
		logWorstMinute += math.Log(max(r.computeMean(getWorstMinute), minStallRatio))
		recovery, bitrate, qoe = recovery+r.computeMean(getRecovery), bitrate+r.computeMean(getBitrate), qoe+r.computeMean(getQoE)
		reversals = max(reversals, r.findMax(getReversals))
	}
	count, worstLogStall := float64(len(scenarios)), math.Inf(-1)
	for _, logStalls := range logStallsBySeed {
		var sum float64
		for _, value := range logStalls {
			sum += value
		}
		worstLogStall = max(worstLogStall, sum/float64(len(logStalls)))
	}
	fmt.Printf("| %s | %d | %.7f | %.7f | %.5f | %.0f | %.0f | %.4f | %.4f |\n", name, len(scenarios), math.Exp(logStall/count), math.Exp(worstLogStall),
		math.Exp(logWorstMinute/count), recovery, bitrate/count, qoe/count, reversals)
}
