package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/lab/sim/bound"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/generator"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// workload selects the scenarios of a study.
type workload struct {
	Files          []string      `arg:"" optional:"" help:"Scenario files."`
	Generated      []uint64      `help:"Seeds of the scenario generator."`
	GeneratedCount uint64        `default:"1" help:"The number of consecutive generator seeds that each of --generated starts."`
	Ideal          bool          `help:"Generate scenarios without field conditions."`
	MaxDuration    time.Duration `help:"Omit scenarios that last longer."`
	Viewers        int           `default:"100000"`
	Regions        int           `help:"Replaces the number of regions, for cheaper runs."`
	ISPs           int           `name:"isps" help:"Replaces the number of ISPs."`
	Traces         string        `type:"existingdir" help:"Replaces the trace directory of the files that have one."`
	Workers        int           `help:"The number of concurrent simulations. Default: one per core."`
}

// loadScenarios returns the workload's scenarios with the plant's seed set to seed.
func (w *workload) loadScenarios(seed uint64) ([]*scenario.Scenario, error) {
	var scenarios []*scenario.Scenario
	for _, path := range w.Files {
		s, err := scenario.Load(path)
		if err != nil {
			return nil, err
		}
		if w.Traces != "" && s.Player.TraceDirectory != "" {
			s.Player.TraceDirectory = w.Traces
			if err := s.LoadTraces("."); err != nil {
				return nil, err
			}
		}
		s.Topology.Regions = cmp.Or(w.Regions, s.Topology.Regions)
		s.Topology.ISPsPerRegion = cmp.Or(w.ISPs, s.Topology.ISPsPerRegion)
		scenarios = append(scenarios, s)
	}
	for _, first := range w.Generated {
		for offset := range w.GeneratedCount {
			scenarios = append(scenarios, generator.Generate(first+offset, generator.Options{
				Viewers: w.Viewers, Field: !w.Ideal, Regions: w.Regions, ISPsPerRegion: w.ISPs,
			}))
		}
	}
	scenarios = slices.DeleteFunc(scenarios, func(s *scenario.Scenario) bool { return w.MaxDuration > 0 && s.Duration > w.MaxDuration })
	for _, s := range scenarios {
		s.Seed = seed
		s.Audience.PeakViewers = w.Viewers
		if err := s.Validate(); err != nil {
			return nil, err
		}
	}
	return scenarios, nil
}

type job struct {
	scenario scenario.Scenario
	variant  variant
	world    world
	// computeBound is nil unless the result includes the bound.
	computeBound func() (*bound.Result, error)
}

// result is one line of the output of run.
type result struct {
	Variant string `json:"variant"`
	World   world  `json:"world"`
	*report.Report
	Bound *bound.Result `json:"bound,omitempty"`
	// Losses is present with Bound.
	Losses *bound.Losses `json:"losses,omitempty"`
}

func (j *job) run(ctx context.Context, options engine.Options) (result, error) {
	j.scenario.Policy = j.variant.buildPolicy()
	finished := result{Variant: j.variant.String(), World: j.world}
	var meter *bound.GapMeter
	var err error
	if j.computeBound != nil {
		finished.Bound, err = j.computeBound()
		if err != nil {
			return finished, err
		}
		meter = finished.Bound.NewGapMeter()
		options.InspectPlant = meter.RecordSecond
	}
	finished.Report, err = engine.Run(ctx, &j.scenario, options)
	if meter != nil {
		finished.Losses = new(meter.SumLosses())
	}
	return finished, err
}

// runJobs simulates jobs concurrently, longest first, and calls collect with the index and result of each, serially.
func (w *workload) runJobs(ctx context.Context, jobs []job, collect func(int, result) error) error {
	order := make([]int, len(jobs))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(jobs[b].scenario.Duration, jobs[a].scenario.Duration) })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(w.Workers, runtime.GOMAXPROCS(0)))
	var mutex sync.Mutex
	// Cores that no job occupies go to the simulations themselves.
	options := engine.Options{WorkerCount: max(cmp.Or(w.Workers, runtime.GOMAXPROCS(0))/max(len(jobs), 1), 1)}
	for _, index := range order {
		group.Go(func() error {
			current := &jobs[index]
			finished, err := current.run(ctx, options)
			if err != nil {
				return fmt.Errorf("%s, %s, seed %d: %w", current.scenario.Name, current.variant, current.scenario.Seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return collect(index, finished)
		})
	}
	return group.Wait()
}

type runCommand struct {
	workload  `embed:""`
	Variants  []variant `default:"mpc,static,reactive,bandit" help:"Policies, each as NAME or NAME:KEY=VALUE:KEY=VALUE."`
	Label     string    `help:"Replaces the name of the variant in the results."`
	Seeds     []uint64  `default:"1,2,3"`
	Worlds    []world   `default:"unchanged" help:"Changes of the scenarios, each as NAME or NAME=VALUE. world.go lists them."`
	Bound     bool      `help:"Add the upper bound and the losses by cause to each run of mpc. It needs clp."`
	Part      int       `help:"Run only the scenarios and seeds whose index modulo --part-count is this."`
	PartCount int       `default:"1"`
	Out       string    `placeholder:"DIR" help:"Also write each run's report and series below DIR."`
}

// Run prints the results in the order of completion.
func (c *runCommand) Run(ctx context.Context) error {
	jobs, err := c.listJobs(ctx)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	return c.runJobs(ctx, jobs, func(_ int, r result) error {
		r.Variant = cmp.Or(c.Label, r.Variant)
		if c.Out != "" {
			if err := r.Write(filepath.Join(c.Out, fmt.Sprintf("%s-%s-%d", r.Scenario, r.Variant, r.Seed))); err != nil {
				return err
			}
		}
		return encoder.Encode(r)
	})
}

func (c *runCommand) listJobs(ctx context.Context) ([]job, error) {
	if c.Part < 0 || c.Part >= c.PartCount {
		return nil, fmt.Errorf("--part %d is outside the range 0 to %d", c.Part, c.PartCount-1)
	}
	var cases, selected []job
	for _, seed := range c.Seeds {
		scenarios, err := c.loadScenarios(seed)
		if err != nil {
			return nil, err
		}
		for _, original := range scenarios {
			for _, w := range c.Worlds {
				s, err := w.apply(original)
				if err != nil {
					return nil, err
				}
				cases = append(cases, job{scenario: *s, world: w})
			}
		}
	}
	// Sorting spreads the long cases evenly over the parts. All variants of a case share one part, and so its reference run.
	slices.SortStableFunc(cases, func(a, b job) int { return cmp.Compare(b.scenario.Duration, a.scenario.Duration) })
	for index := c.Part; index < len(cases); index += c.PartCount {
		computeBound := sync.OnceValues(func() (*bound.Result, error) { return bound.Compute(ctx, &cases[index].scenario) })
		for _, v := range c.Variants {
			next := cases[index]
			next.variant = v
			if c.Bound && v.name == policy.MPC {
				next.computeBound = computeBound
			}
			selected = append(selected, next)
		}
	}
	return selected, nil
}
