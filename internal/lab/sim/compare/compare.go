// Package compare runs policies and scenario variants side by side, and presents the results as a table, a
// self-contained HTML page and SVG figures.
package compare

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// maxConcurrentViewers limits the memory of the simulations that run at the same time.
const maxConcurrentViewers = 8_000_000

// Candidate is one column of a comparison: a scenario with its policy.
type Candidate struct {
	Label    string             `json:"label"`
	Scenario *scenario.Scenario `json:"-"`
	// Variant names the scenario's file if there are several. The candidates of one variant are adjacent.
	Variant string `json:"-"`
	// Reports has one element per seed, at the scenario's own cap.
	Reports []*report.Report `json:"reports"`
	// Sweep is parallel to Comparison.CapRatios.
	Sweep [][]*report.Report `json:"sweep,omitempty"`
}

// Comparison is a set of runs. The first candidate is the one that the others are compared with.
type Comparison struct {
	Candidates []*Candidate `json:"candidates"`
	// SeedCount is the number of consecutive seeds, from each scenario's own.
	SeedCount int `json:"seed_count"`
	// CapRatios are the values of cap_ratio to sweep, in ascending order.
	CapRatios []float64 `json:"cap_ratios,omitempty"`
}

// run is one simulation and the destination of its report.
type run struct {
	label    string
	scenario scenario.Scenario
	report   **report.Report
}

func (c *Comparison) listRuns() []run {
	var runs []run
	addSeeds := func(candidate *Candidate, capRatio float64) []*report.Report {
		reports := make([]*report.Report, c.SeedCount)
		for index := range reports {
			s := *candidate.Scenario
			s.Seed += uint64(index)
			s.Budget.CapRatio = capRatio
			runs = append(runs, run{fmt.Sprintf("%s, cap_ratio %v, seed %d", candidate.Label, capRatio, s.Seed), s, &reports[index]})
		}
		return reports
	}
	for _, candidate := range c.Candidates {
		candidate.Reports = addSeeds(candidate, candidate.Scenario.Budget.CapRatio)
		for _, capRatio := range c.CapRatios {
			reports := candidate.Reports
			if capRatio != candidate.Scenario.Budget.CapRatio {
				reports = addSeeds(candidate, capRatio)
			}
			candidate.Sweep = append(candidate.Sweep, reports)
		}
	}
	return runs
}

// Run fills in the candidates' reports on coreCount cores. It calls onFinished, concurrently, after each simulation.
func (c *Comparison) Run(ctx context.Context, coreCount int, onFinished func(label string, runCount int)) error {
	runs := c.listRuns()
	maxViewers := 1
	for _, r := range runs {
		if err := r.scenario.Validate(); err != nil {
			return fmt.Errorf("%s: %w", r.label, err)
		}
		maxViewers = max(maxViewers, r.scenario.Audience.PeakViewers)
	}
	concurrency := max(1, min(coreCount, len(runs), maxConcurrentViewers/maxViewers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, r := range runs {
		group.Go(func() (err error) {
			*r.report, err = engine.Run(ctx, &r.scenario, engine.Options{WorkerCount: coreCount / concurrency})
			if err != nil {
				return fmt.Errorf("%s: %w", r.label, err)
			}
			onFinished(r.label, len(runs))
			return nil
		})
	}
	return group.Wait()
}

// CheckPromises returns an error if a run broke a promise. The static policy has no guards, and is exempt.
func (c *Comparison) CheckPromises() error {
	for _, candidate := range c.Candidates {
		for _, r := range slices.Concat(candidate.Reports, slices.Concat(candidate.Sweep...)) {
			if err := r.Violations.Err(); err != nil && r.Policy != scenario.PolicyStatic {
				return fmt.Errorf("%s, seed %d: %w", candidate.Label, r.Seed, err)
			}
		}
	}
	return nil
}
