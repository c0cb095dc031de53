package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// matrixCommand runs the simulator of any build, so it uses only report.json and series.csv.
type matrixCommand struct {
	Files    []string `arg:"" help:"Scenario files."`
	Binary   string   `required:"" type:"existingfile" help:"The steer binary."`
	Out      string   `required:"" placeholder:"DIR" help:"The directory for each run's report, series and output."`
	Seeds    []uint64 `help:"Default: each scenario's own seed."`
	Policies []string `default:"mpc,static"`
	Viewers  int      `help:"Replaces peak_viewers of the scenarios that have more."`
	Fall     bool     `help:"Also run each scenario without its faults, and print the largest relative fall of the bitrate of any 10 s."`
	Workers  uint     `default:"4" help:"The number of concurrent simulations. Each uses one core."`
}

type matrixRun struct {
	name     string
	scenario scenario.Scenario
	// cells are the tab-separated figures, unless err is set.
	cells string
	err   error
}

// Run prints a row for each run, and fails if one left no report. A broken promise is a figure.
func (c *matrixCommand) Run(ctx context.Context) error {
	runs, err := c.listRuns()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(max(1, int(c.Workers)))
	for _, run := range runs {
		group.Go(func() error {
			run.cells, run.err = c.measureRun(ctx, run)
			return nil
		})
	}
	err = group.Wait()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "scenario\tpolicy\tseed\trefused\tstall_ratio\tQoE\tkbit/s\tworst 10 s\tfall\tmax bill/cap\tfull windows\tviolations\tseconds")
	for _, run := range runs {
		if run.err != nil {
			run.cells = "failed"
			err = errors.Join(err, run.err)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", run.name, run.scenario.Policy.Name, run.scenario.Seed, run.cells)
	}
	return errors.Join(table.Flush(), err)
}

func (c *matrixCommand) listRuns() (runs []*matrixRun, err error) {
	for _, path := range c.Files {
		s, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if c.Viewers != 0 {
			s.Audience.PeakViewers = min(s.Audience.PeakViewers, c.Viewers)
		}
		seeds := c.Seeds
		if len(seeds) == 0 {
			seeds = []uint64{s.Seed}
		}
		for _, seed := range seeds {
			for _, policy := range c.Policies {
				run := &matrixRun{name: strings.TrimSuffix(filepath.Clean(path), ".yaml"), scenario: *s}
				run.scenario.Seed = seed
				if policy != s.Policy.Name {
					run.scenario.Policy.Name = policy
					run.scenario.Policy.Parameters = nil
				}
				runs = append(runs, run)
			}
		}
	}
	return runs, nil
}

func (c *matrixCommand) measureRun(ctx context.Context, run *matrixRun) (string, error) {
	s := &run.scenario
	directory := filepath.Join(c.Out, fmt.Sprintf("%s-%s-%d", strings.TrimLeft(strings.ReplaceAll(run.name, "/", "-"), ".-"), s.Policy.Name, s.Seed))
	startedAt := time.Now()
	result, err := c.simulate(ctx, s, directory)
	if err != nil {
		return "", err
	}
	elapsed := time.Since(startedAt)
	fall := "-"
	if c.Fall && len(s.Faults) > 0 && s.Policy.Name != scenario.PolicyStatic {
		withoutFaults := *s
		withoutFaults.Faults = nil
		reference, err := c.simulate(ctx, &withoutFaults, directory+"-without-faults")
		if err != nil {
			return "", err
		}
		fall = fmt.Sprintf("%.1f%%", 100*computeLargestFall(s, reference.Series, result.Series))
	}
	return fmt.Sprintf("%.2f%%\t%.4f%%\t%.3f\t%.0f\t%.0f\t%s\t%.1f%%\t%s\t%d\t%.0f", 100*result.RefusedJoinRatio, 100*result.StallRatio, result.QoE,
		result.MeanBitrateKbps, report.FindWorstBitrate(s, result.Series).Kbps, fall, 100*result.SpendRatio,
		formatFullWindows(report.ListWindowSpends(s, result.Series)), result.Violations.Sum(), elapsed.Seconds()), nil
}

// simulate runs the binary on s, and stores the scenario, the results and the binary's output in directory.
func (c *matrixCommand) simulate(ctx context.Context, s *scenario.Scenario, directory string) (*report.Report, error) {
	scenarioPath := filepath.Join(directory, "scenario.yaml")
	text, err := s.Marshal()
	if err := errors.Join(err, os.RemoveAll(directory), os.MkdirAll(directory, 0o755), os.WriteFile(scenarioPath, text, 0o644)); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, c.Binary, "sim", scenarioPath, "--out", directory)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	// The binary also fails after a broken promise, but it then leaves a report.
	output, runErr := command.CombinedOutput()
	data, err := os.ReadFile(filepath.Join(directory, "report.json"))
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", scenarioPath, errors.Join(runErr, err), output)
	}
	result := &report.Report{}
	result.Series, err = report.ReadSeries(directory)
	return result, errors.Join(err, json.Unmarshal(data, result), os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o644))
}

// computeLargestFall returns the largest share by which the bitrate of an interval of series is below that of reference.
func computeLargestFall(s *scenario.Scenario, reference, series []report.Sample) (fall float64) {
	kbpsBySecond := map[int]float64{}
	for _, interval := range report.ListBitrateIntervals(s, series) {
		kbpsBySecond[interval.FromSecond] = interval.Kbps
	}
	for _, interval := range report.ListBitrateIntervals(s, reference) {
		if interval.Kbps > 0 {
			fall = max(fall, 1-kbpsBySecond[interval.FromSecond]/interval.Kbps)
		}
	}
	return fall
}

// formatFullWindows returns the mean share of the cap that the complete windows have spent.
func formatFullWindows(spends []report.WindowSpend) string {
	var sum, count float64
	for _, spend := range spends {
		if !spend.IsPartial {
			sum += spend.SpendRatio
			count++
		}
	}
	if count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*sum/count)
}
