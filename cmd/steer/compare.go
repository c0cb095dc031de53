package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"kiwara.example/steer/internal/lab/sim/compare"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// defaultCompareViewers is the audience of a comparison without --viewers. The figures are ratios, and change little
// with a larger one.
const defaultCompareViewers = 100_000

type compareCommand struct {
	Scenarios []string  `arg:"" name:"scenario" help:"The scenario file, and any variants of it, such as another provider mix."`
	Policies  []string  `name:"policy" default:"mpc,reactive,bandit,static" help:"The policies to run."`
	Caps      []float64 `placeholder:"RATIO" help:"Also run each policy at these values of cap_ratio, and plot QoE against cost."`
	Viewers   *int      `placeholder:"N" help:"Replaces peak_viewers; capacity and cap scale with it. By default the scenarios are scaled to at most 100,000."`
	Seed      *uint64   `placeholder:"N" help:"Replaces the scenario's seed."`
	Seeds     int       `default:"1" help:"The number of consecutive seeds to average, from 1 to 100."`
	Out       string    `default:"out/compare" placeholder:"DIR" help:"The directory for compare.html, compare.json and the SVG figures (default: ${default})."`
}

// Run prints the tables, writes the files, and fails if a guarded policy broke a promise.
func (c *compareCommand) Run(ctx context.Context) error {
	if c.Seeds < 1 || c.Seeds > 100 || len(c.Policies) == 0 {
		return fmt.Errorf("--seeds is %d and --policy has %d entries; expected 1 to 100 seeds and at least one policy", c.Seeds, len(c.Policies))
	}
	candidates, err := c.loadCandidates()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	comparison := compare.Comparison{Candidates: candidates, SeedCount: c.Seeds, CapRatios: slices.Compact(slices.Sorted(slices.Values(c.Caps)))}
	fmt.Fprintf(os.Stderr, "simulating %d viewers\n", candidates[0].Scenario.Audience.PeakViewers)
	var finishedCount atomic.Int64
	err = comparison.Run(ctx, runtime.GOMAXPROCS(0), func(label string, runCount int) {
		fmt.Fprintf(os.Stderr, "finished %d of %d: %s\n", finishedCount.Add(1), runCount, label)
	})
	if err != nil {
		return err
	}
	if err := comparison.WriteFiles(c.Out); err != nil {
		return err
	}
	fmt.Printf("%s\nPlots: %s\n", comparison.FormatTables(), filepath.Join(c.Out, "compare.html"))
	return comparison.CheckPromises()
}

// formatVariant returns the name of the file at path without its extension, or the whole path if another file has that name too.
func (c *compareCommand) formatVariant(path string) string {
	getStem := func(file string) string { return strings.TrimSuffix(filepath.Base(file), filepath.Ext(file)) }
	if slices.ContainsFunc(c.Scenarios, func(other string) bool { return other != path && getStem(other) == getStem(path) }) {
		return path
	}
	return getStem(path)
}

func (c *compareCommand) loadCandidates() ([]*compare.Candidate, error) {
	var candidates []*compare.Candidate
	// One scale for all scenarios keeps the ratios between their audiences.
	var scale float64
	for index, path := range c.Scenarios {
		loaded, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			scale = min(1, defaultCompareViewers/float64(loaded.Audience.PeakViewers))
		}
		viewers := cmp.Or(c.Viewers, new(max(1, int(math.Round(scale*float64(loaded.Audience.PeakViewers))))))
		for _, policy := range c.Policies {
			candidate := &compare.Candidate{Label: policy, Scenario: new(*loaded)}
			if len(c.Scenarios) > 1 {
				candidate.Variant = c.formatVariant(path)
				candidate.Label = candidate.Variant + " " + policy
			}
			if err := (&scenarioOverrides{Policy: policy, Viewers: viewers, Seed: c.Seed}).apply(candidate.Scenario); err != nil {
				return nil, err
			}
			candidates = append(candidates, candidate)
		}
	}
	return candidates, nil
}
