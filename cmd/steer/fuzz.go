package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/fuzz"
)

type fuzzCommand struct {
	Seed        uint64 `default:"1" help:"The first seed."`
	Count       uint64 `default:"1000" help:"The number of consecutive seeds."`
	WholeWindow bool   `help:"Run a whole hourly budget window for each seed, mostly with televisions and often without gates."`
	MaxFailures int    `default:"10" help:"Stop after this many seeds have failed."`
	Shrink      bool   `default:"true" negatable:"" help:"Remove the faults that a failure does not need."`
	Faults      *[]int `placeholder:"INDEX" help:"With --count 1: inject only these faults of the seed."`
	Verbose     bool   `help:"With --count 1: print the nodes' logs."`
	Out         string `placeholder:"DIR" help:"With --count 1: write the scenario, the report and the history."`
}

// Run fails if a seed does.
func (c *fuzzCommand) Run(ctx context.Context) error {
	switch {
	case c.Count == 0 || c.MaxFailures < 1:
		return fmt.Errorf("--count %d and --max-failures %d must be positive", c.Count, c.MaxFailures)
	case c.Faults == nil && !c.Verbose && c.Out == "":
	case c.Count == 1:
		return c.runOneSeed()
	default:
		return errors.New("--faults, --verbose and --out need --count 1")
	}
	debug.SetGCPercent(fuzz.GCPercent)
	summary, err := fuzz.RunCampaign(ctx, fuzz.Campaign{
		FirstSeed: c.Seed, SeedCount: c.Count, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: c.MaxFailures, Shrinks: c.Shrink,
		IsWholeWindow: c.WholeWindow,
		OnFailure:     func(outcome *fuzz.Outcome) { fmt.Print(outcome.Describe()) },
	})
	fmt.Print(summary.Format())
	if len(summary.FailedSeeds) > 0 {
		err = errors.Join(err, fmt.Errorf("seeds %v failed", summary.FailedSeeds))
	}
	return err
}

func (c *fuzzCommand) runOneSeed() error {
	plan := fuzz.Campaign{IsWholeWindow: c.WholeWindow}.BuildPlan(c.Seed)
	if c.Faults != nil {
		plan = plan.KeepFaults(*c.Faults)
	}
	var log io.Writer
	if c.Verbose {
		log = os.Stdout
	}
	var records history.Buffer
	outcome, err := plan.Run(log, &records)
	if err != nil {
		return err
	}
	fmt.Print(outcome.Describe())
	if c.Out != "" && outcome.Report != nil {
		err = writeFuzzOutput(c.Out, outcome, records)
	}
	if outcome.HasFailed() {
		err = errors.Join(err, fmt.Errorf("seed %d failed", c.Seed))
	}
	return err
}

func writeFuzzOutput(directory string, outcome *fuzz.Outcome, records history.Buffer) error {
	historyDirectory := filepath.Join(directory, "history")
	scenarioText, err := outcome.Plan.BuildScenario().Marshal()
	if err := errors.Join(err, outcome.Report.Write(directory), history.Clear(historyDirectory)); err != nil {
		return err
	}
	writer, err := history.Create(historyDirectory, "fuzz")
	if err != nil {
		return err
	}
	records.DrainTo(writer)
	return errors.Join(writer.Close(), os.WriteFile(filepath.Join(directory, "scenario.yaml"), scenarioText, 0o644))
}
