// Package engine runs a scenario in virtual time: the plant, the production nodes, the faults and the checker.
package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/reference"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// PreRoll is how long the control plane and the PoPs' reports run before time 0. A new pop-agent grants nothing
// until its predecessor's last admission window has passed, which takes 15 s.
const PreRoll = 17 * clock.Second

// fieldPreRoll replaces PreRoll under conditions, where a new pop-agent also waits for the lifetime of an offer.
const fieldPreRoll = 28 * clock.Second

// origin is scenario time 0.
var origin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options configure a simulation. The zero value runs on the caller's goroutine and records nothing.
type Options struct {
	// WorkerCount is the number of goroutines. The report does not depend on it.
	WorkerCount int
	// Sink, which may be nil, receives a copy of the history.
	Sink history.Sink
	// Log, which may be nil, receives the nodes' logs.
	Log io.Writer
	// EditDeployment, which may be nil, changes the deployment that the scenario implies.
	EditDeployment func(*config.Deployment)
	// InspectPlant, which may be nil, is called by Run after each second from time 0.
	InspectPlant func(*plant.Plant)
}

// Simulation is a run in progress. A script may use its exported fields between calls of RunUntil, and in actions
// that it schedules on Cluster.
type Simulation struct {
	// Cluster has no process under the static policy.
	Cluster  *cluster.Cluster
	Plant    *plant.Plant
	Scenario *scenario.Scenario
	Hooks

	checker *checker.Checker
	// now is the start of the next step.
	now       clock.Millis
	exchanges []*Exchange
	reporters []*popReporter
	// pushes has an element for each edge, and none in the ideal world.
	pushes    []*Pushes
	playlists []*playlistCall
	events    eventCounter
}

// Run simulates the valid scenario s, and its reference run unless this process has the result.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	run := runOnce
	if needsStaticTop(s) {
		run = runBestStatic
	}
	result, err := run(ctx, s, options)
	if err != nil {
		return nil, err
	}
	referenceStallRatio, err := reference.MeasureStallRatio(ctx, s, options.WorkerCount)
	result.ExcessStallRatio = result.StallRatio - referenceStallRatio
	return result, err
}

func runOnce(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	simulation, err := New(spreadRoles(s), options)
	if err != nil {
		return nil, err
	}
	for end := clock.FromDuration(s.Duration); simulation.now < end; {
		if err := errors.Join(ctx.Err(), simulation.findPanic()); err != nil {
			return nil, errors.Join(err, simulation.Cluster.Close())
		}
		simulation.RunUntil(min(end, simulation.now+clock.Second))
		if options.InspectPlant != nil && simulation.now > 0 {
			options.InspectPlant(simulation.Plant)
		}
	}
	return simulation.Finish()
}

// New returns the simulation of the valid scenario s at the start of its pre-roll. The caller must call Finish.
func New(s *scenario.Scenario, options Options) (*Simulation, error) {
	deployment := s.BuildDeployment(origin)
	if options.EditDeployment != nil {
		options.EditDeployment(deployment)
	}
	simulation := &Simulation{Scenario: s, checker: checker.New(), now: -PreRoll}
	if s.Conditions != nil {
		simulation.now = -fieldPreRoll
	}
	if options.Sink != nil {
		simulation.OnRecord = append(simulation.OnRecord, options.Sink.Append)
	}
	t := topology.New(deployment)
	sink := recordSink{simulation}
	plantOptions := plant.Options{Sink: sink, Workers: options.WorkerCount}
	if s.Cluster.HasStandbyEdges {
		plantOptions.IsEdgeDown = func(edge topology.NodeID) bool { return simulation.Cluster.FindProcess(edge).GetNode() == nil }
	}
	simulation.Plant = plant.New(s, t, plantOptions)
	if s.HasUnlistedPop {
		deployment = removeLastPop(deployment)
	}
	simulation.Cluster = cluster.New(cluster.Options{
		Topology: t, Deployment: deployment, Seed: s.Seed, StartAt: simulation.now, WorkerCount: options.WorkerCount, Sink: sink, Log: options.Log,
		CPUTimeFactors: s.Cluster.CPUTimeFactors,
	})
	if s.Policy.Name == scenario.PolicyStatic {
		return simulation, nil
	}
	if err := simulation.Cluster.Bootstrap(); err != nil {
		return nil, errors.Join(err, simulation.Cluster.Close())
	}
	for _, agent := range simulation.Cluster.ListProcesses(config.RolePopAgent) {
		simulation.reporters = append(simulation.reporters, &popReporter{agent: agent})
	}
	if s.Conditions != nil {
		for _, process := range simulation.Cluster.ListProcesses(config.RoleEdge) {
			simulation.pushes = append(simulation.pushes, &Pushes{Process: process})
		}
	}
	for index := range s.Faults {
		simulation.scheduleFault(index)
	}
	return simulation, nil
}

// removeLastPop returns a copy of full without its last PoP, and without that one's provider if it has no other.
func removeLastPop(full *config.Deployment) *config.Deployment {
	d := *full
	removed := d.Pops[len(d.Pops)-1]
	d.Pops = slices.Clip(d.Pops[:len(d.Pops)-1])
	d.Providers = slices.DeleteFunc(slices.Clone(d.Providers), func(provider config.Provider) bool {
		return !slices.ContainsFunc(d.Pops, func(pop config.Pop) bool { return pop.Provider == provider.Name })
	})
	isRemoved := func(name string) bool { return name == removed.Name }
	d.Nodes = slices.Clone(d.Nodes)
	for index := range d.Nodes {
		n := &d.Nodes[index]
		n.Pops, n.StandbyPops = slices.DeleteFunc(slices.Clone(n.Pops), isRemoved), slices.DeleteFunc(slices.Clone(n.StandbyPops), isRemoved)
	}
	return &d
}

// RunUntil runs the steps that start before end.
func (s *Simulation) RunUntil(end clock.Millis) {
	for ; s.now < end; s.now += plant.StepMs {
		if s.now%clock.Second == 0 {
			s.events.update(s.Cluster, s.now.Duration() > s.Scenario.Warmup)
		}
		s.collectPopReports()
		s.sendPopReports()
		if s.now >= 0 {
			s.requestPushes()
			s.requestPlaylists()
			s.sendReports()
			admissionCalls := s.sendAdmissionChecks()
			s.Cluster.RunUntil(s.now + cluster.Quantum)
			s.returnPushes()
			s.returnPlaylists()
			s.returnDirectives()
			returnAdmissions(admissionCalls)
			s.Plant.Advance()
		}
		s.Cluster.RunUntil(s.now + plant.StepMs)
	}
}

// Finish runs the rest of the scenario, stops the cluster and checks the promises. It fails if a node panicked.
func (s *Simulation) Finish() (*report.Report, error) {
	s.RunUntil(clock.FromDuration(s.Scenario.Duration))
	s.Plant.Finish()
	s.events.update(s.Cluster, true)
	if err := errors.Join(s.findPanic(), s.Cluster.Close()); err != nil {
		return nil, err
	}
	s.Cluster.ExportAudit(recordSink{s}, s.Scenario.Warmup)
	verdict, err := s.checker.Check()
	if err != nil {
		return nil, err
	}
	result := report.Build(s.Scenario, s.Plant.GetTally())
	result.SetVerdict(verdict)
	result.Elections = &report.Elections{Ledger: s.Cluster.CountElections(config.RoleLedger), Shards: s.Cluster.CountElections(config.RoleController)}
	if measured := s.Scenario.Duration - s.Scenario.Warmup; measured > 0 {
		result.EventsPerSecond = float64(s.events.total) / measured.Seconds()
	}
	return result, nil
}

func (s *Simulation) findPanic() error {
	for _, exit := range s.Cluster.ListExits() {
		if errors.Is(exit.Err, cluster.ErrPanic) {
			return fmt.Errorf("%s at %d ms: %w", exit.Process.ID, exit.At, exit.Err)
		}
	}
	return nil
}
