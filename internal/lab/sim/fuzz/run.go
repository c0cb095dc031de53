package fuzz

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/runtime/node"
)

// Crash is the kind of a panic, or of a process exit that no fault explains.
const Crash checker.Kind = "crash"

// Outcome is the result of one plan.
type Outcome struct {
	Plan *Plan
	// Report is nil after a panic.
	Report     *report.Report
	Violations checker.Violations
	Examples   []string
	// Timeline describes the faults as they were injected.
	Timeline []string
	// Coverage counts the faults, the triggers and the nodes' log messages, which mark the rare branches.
	Coverage map[string]int
}

// HasFailed reports whether the run broke a promise, made no progress or crashed.
func (o *Outcome) HasFailed() bool { return o.Violations.Sum() > 0 }

// run is the state of one plan in progress.
type run struct {
	plan           *Plan
	simulation     *engine.Simulation
	cluster        *cluster.Cluster
	log            io.Writer
	timeline       []string
	faultIntervals []interval
	coverage       map[string]int
	hasLostDisk    map[*cluster.Process]bool
	diskCopies     map[*cluster.Process][]*disk.Disk
	// hasForeignDisk is set while a process has a directory that is not its own, and mayRefuseDisk from then on.
	hasForeignDisk, mayRefuseDisk map[*cluster.Process]bool
	hasRestoredShards             bool
	loss                          *restoredrill.Loss
	meters                        []meter
}

// Run simulates the plan. log and sink, which may be nil, receive the nodes' logs and the history.
func (p *Plan) Run(log io.Writer, sink history.Sink) (*Outcome, error) {
	world := p.BuildScenario()
	if err := world.Validate(); err != nil {
		return nil, fmt.Errorf("seed %d: %w", p.Seed, err)
	}
	options := engine.Options{Log: log, Sink: sink}
	if p.HasEdgePools {
		options.EditDeployment = engine.ConvertEdgesToPools
	}
	simulation, err := engine.New(world, options)
	if err != nil {
		return nil, fmt.Errorf("seed %d: %w", p.Seed, err)
	}
	c := simulation.Cluster
	r := &run{
		plan: p, simulation: simulation, cluster: c, log: log, coverage: map[string]int{}, meters: make([]meter, len(c.GetTopology().Pops)),
		hasLostDisk: map[*cluster.Process]bool{}, diskCopies: map[*cluster.Process][]*disk.Disk{},
		hasForeignDisk: map[*cluster.Process]bool{}, mayRefuseDisk: map[*cluster.Process]bool{}, loss: restoredrill.NewLoss(),
	}
	watcher := oracle.Attach(simulation)
	watcher.ExpectRecovery(p.HealedAt + p.computeResumeDelay())
	watcher.ExpectListedSettings(p.HealedAt)
	watcher.ExpectNoBannedGateRaises()
	watcher.ExpectExplainedFalls()
	simulation.OnRecord = append(simulation.OnRecord, r.loss.Append)
	simulation.OnPopReport = append(simulation.OnPopReport, r.applyMeterResets)
	c.SetLatency(p.Latency, p.Jitter)
	c.Schedule(c.Now(), r.observeDisks)
	for _, fault := range p.Faults {
		r.schedule(fault)
	}
	return r.buildOutcome(watcher.Finish()), nil
}

func (r *run) buildOutcome(finished *report.Report, finishErr error) *Outcome {
	verdict := checker.Result{Violations: checker.Violations{}}
	if finishErr != nil {
		verdict.AddViolation(Crash, "%v", finishErr)
	} else {
		verdict.Violations = finished.Violations
		verdict.Examples = finished.ViolationExamples
	}
	if finishErr == nil && r.hasRestoredShards {
		// The backup may be that of a replica which lagged by any time.
		r.loss.SubtractFrom(verdict.Violations, -engine.PreRoll)
		verdict.Examples = slices.DeleteFunc(slices.Clone(verdict.Examples), func(example string) bool {
			kind, _, _ := strings.Cut(example, ":")
			return verdict.Violations[checker.Kind(kind)] == 0
		})
	}
	for _, exit := range slices.DeleteFunc(slices.Clone(r.cluster.ListExits()), r.isRefusalOfDisk) {
		if !errors.Is(exit.Err, node.ErrClockReset) && !errors.Is(exit.Err, syscall.ENOSPC) && !errors.Is(exit.Err, cluster.ErrPanic) {
			verdict.AddViolation(Crash, "at %d ms, %s exited: %v", exit.At, exit.Process, exit.Err)
		}
	}
	if finishErr == nil && r.plan.IsWholeWindow {
		r.checkLockout(finished, &verdict)
	}
	r.plan.checkNodeLoss(&verdict)
	for text, count := range r.cluster.CountLogMessages() {
		r.coverage[text] += count
	}
	return &Outcome{Plan: r.plan, Report: finished, Violations: verdict.Violations, Examples: verdict.Examples, Timeline: r.timeline, Coverage: r.coverage}
}

// KeepFaults returns a copy of p with only the faults whose Index is in indexes.
func (p *Plan) KeepFaults(indexes []int) *Plan {
	reduced := *p
	reduced.Faults = slices.DeleteFunc(slices.Clone(p.Faults), func(fault Fault) bool { return !slices.Contains(indexes, fault.Index) })
	return &reduced
}

func (p *Plan) listFaultIndexes() []int {
	indexes := make([]int, len(p.Faults))
	for position, fault := range p.Faults {
		indexes[position] = fault.Index
	}
	return indexes
}

// Shrink removes, one at a time, each fault without which the plan still fails.
func (o *Outcome) Shrink() (*Outcome, error) {
	smallest := o
	for _, removed := range slices.Backward(o.Plan.listFaultIndexes()) {
		kept := slices.DeleteFunc(smallest.Plan.listFaultIndexes(), func(index int) bool { return index == removed })
		candidate, err := o.Plan.KeepFaults(kept).Run(nil, nil)
		if err != nil {
			return nil, err
		}
		if candidate.HasFailed() {
			smallest = candidate
		}
	}
	return smallest, nil
}

// Describe returns the world, the faults, the violations and the command that reproduces them.
func (o *Outcome) Describe() string {
	var text strings.Builder
	p := o.Plan
	s := o.Plan.BuildScenario()
	fmt.Fprintf(&text, "seed %d: %s\n", p.Seed, cmp.Or(o.Violations.String(), "passed"))
	fmt.Fprintf(&text, "  %d viewers, %d regions, %d shards, %d replicas, %d edges, %d aggregators, %s every %v, window %v, cap ratio %g, latency %d+%d ms, healed at %d ms\n",
		s.Audience.PeakViewers, s.Topology.Regions, s.Cluster.Shards, s.Cluster.Replicas, s.Cluster.Edges, s.Cluster.Aggregators,
		s.Policy.Name, s.Policy.Period, s.Budget.Window, s.Budget.CapRatio, p.Latency, p.Jitter, p.HealedAt)
	if c := s.Conditions; c != nil {
		var gates []config.Gate
		for index := range s.Topology.Providers {
			gates = append(gates, c.GetGate(index))
		}
		fmt.Fprintf(&text, "  PoPs %v, gates %q, meter delay %v, players %+v, of which %g ignore ceilings and %g misreport\n",
			c.Integrations, gates, c.GetMeterDelay(), c.PlayerShares, c.IgnoreCeilingShare, c.MisreportingShare)
	}
	for _, event := range s.Events {
		fmt.Fprintf(&text, "  %8.3f to %6.3f event: %s of %s\n", event.At.Seconds(), (event.At + event.For).Seconds(), event.Type,
			strings.TrimSpace(event.Pops+" "+event.Cohorts))
	}
	for _, line := range slices.Concat(o.Timeline, o.Examples) {
		fmt.Fprintf(&text, "  %s\n", line)
	}
	indexes := strings.ReplaceAll(strings.Trim(fmt.Sprint(p.listFaultIndexes()), "[]"), " ", ",")
	command := "steer fuzz"
	if p.IsWholeWindow {
		command += " --whole-window"
	}
	fmt.Fprintf(&text, "  reproduce: %s --seed %d --count 1 --faults=%s --verbose\n", command, p.Seed, indexes)
	return text.String()
}
