package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

const (
	// mainVariant is the variant that is compared with the upper bound.
	mainVariant = "mpc"
	// minStallRatio replaces a smaller ratio in a geometric mean, so that one run without stalls cannot decide it.
	minStallRatio = 1e-5
)

type summarizeCommand struct {
	Files      []string `arg:"" type:"existingfile" help:"Output of run."`
	ByScenario bool     `help:"Print a row for each scenario instead of their totals."`
}

// runs are the results behind one row.
type runs []result

func (r runs) computeSum(get func(result) float64) (sum float64) {
	for _, run := range r {
		sum += get(run)
	}
	return sum
}

func (r runs) computeMean(get func(result) float64) float64 {
	return r.computeSum(get) / float64(len(r))
}

// computeStalls returns the geometric mean of the excess stall ratio, in parts per million.
func (r runs) computeStalls() float64 {
	return 1e6 * math.Exp(r.computeMean(func(run result) float64 { return math.Log(max(run.ExcessStallRatio, minStallRatio)) }))
}

// groupBy returns the runs of each key, in ascending order of the keys.
func (r runs) groupBy(getKey func(result) string) (groups []runs) {
	byKey := map[string]runs{}
	for _, run := range r {
		byKey[getKey(run)] = append(byKey[getKey(run)], run)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		groups = append(groups, byKey[key])
	}
	return groups
}

func readRuns(paths []string) (runs, error) {
	results, err := readLines[result](paths)
	if slices.ContainsFunc(results, func(r result) bool { return r.Report == nil }) {
		return nil, fmt.Errorf("a line of %v is no result of run", paths)
	}
	return results, err
}

// readLines decodes each line of the files at paths as JSON.
func readLines[T any](paths []string) (values []T, err error) {
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(data)) {
			var value T
			if err := json.Unmarshal([]byte(line), &value); err != nil {
				return nil, fmt.Errorf("%s: line %.40q: %w", path, line, err)
			}
			values = append(values, value)
		}
	}
	return values, nil
}

// Run prints one row for each world and variant.
func (c *summarizeCommand) Run() error {
	results, err := readRuns(c.Files)
	if err != nil {
		return err
	}
	getLabel := func(r result) string {
		if c.ByScenario {
			return fmt.Sprintf("%s, %s | %s", r.World, r.Scenario, r.Variant)
		}
		return fmt.Sprintf("%s | %s", r.World, r.Variant)
	}
	fmt.Println("| world | variant | runs | stalls ppm | worst seed | kbit/s | qoe | worst seed | recovery s | switches/h | moves/h | start-up s | ungated | spend | violations |")
	fmt.Println(strings.Repeat("|---", 15) + "|")
	for _, row := range results.groupBy(getLabel) {
		row.printRow(getLabel(row[0]))
	}
	printBounds(results)
	return nil
}

// printRow prints means, and sums for the recovery time, the ungated excess arrivals and the runs that broke a promise.
func (r runs) printRow(label string) {
	var worstStalls float64
	worstQoE := math.Inf(1)
	for _, seed := range r.groupBy(getSeed) {
		worstStalls = max(worstStalls, seed.computeStalls())
		worstQoE = min(worstQoE, seed.computeMean(getQoE))
	}
	fmt.Printf("| %s | %d | %.0f | %.0f | %.0f | %.3f | %.3f | %.0f | %.0f | %.1f | %.1f | %.0f | %.3f | %.0f |\n", label, len(r), r.computeStalls(), worstStalls,
		r.computeMean(getBitrate), r.computeMean(getQoE), worstQoE,
		r.computeSum(getRecovery),
		r.computeMean(getSwitches),
		r.computeMean(func(run result) float64 { return run.MovesPerViewerHour }),
		r.computeMean(getStartup),
		r.computeSum(getUngatedArrivals),
		r.computeMean(func(run result) float64 { return run.SpendRatio }),
		r.computeSum(func(run result) float64 { return float64(min(run.Violations.Sum(), 1)) }))
}
