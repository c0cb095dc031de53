// Package cluster runs the production nodes of a deployment in virtual time, over a simulated network, disks and
// clocks.
//
// Time advances in quanta. A message takes at least one quantum, so the processes of one quantum are independent
// and run in parallel; their output is merged in deployment order. The result therefore depends on the seed, and
// not on the number of workers.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/parallel"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// Quantum is the resolution of virtual time, and the latency of a healthy link.
const Quantum clock.Millis = 5

// Options are the inputs of New. Times in this package are true milliseconds from the deployment's budget origin.
type Options struct {
	Topology *topology.Topology
	// Deployment, if not nil, replaces that of Topology as the file with which the nodes start.
	Deployment *config.Deployment
	Seed       uint64
	// StartAt is the time at which the processes start. It is a multiple of Quantum.
	StartAt clock.Millis
	// WorkerCount is the number of goroutines that run processes.
	WorkerCount int
	// CPUTimeFactors makes the processes of a role busy for that multiple of their real CPU time. The result then depends
	// on the machine.
	CPUTimeFactors map[config.Role]float64
	// Sink receives the edges' records.
	Sink history.Sink
	// Log, which may be nil, receives the processes' logs.
	Log io.Writer
}

// Cluster is a set of processes. Its methods, and those of its processes, are not safe for concurrent use.
type Cluster struct {
	options     Options
	topology    *topology.Topology
	now         clock.Millis
	processes   []*Process
	processByID map[topology.NodeID]*Process
	network     network
	actions     map[clock.Millis][]func()
	runnable    []*Process
	leaderClocks
	elections elections
	exits     []Exit
}

// Exit is a process's termination by an error or a panic, or its failure to start.
type Exit struct {
	At      clock.Millis
	Process *Process
	Err     error
}

// New returns a cluster with no process. The caller must call Close.
func New(options Options) *Cluster {
	return &Cluster{
		options: options, topology: options.Topology, now: options.StartAt,
		processByID: map[topology.NodeID]*Process{}, actions: map[clock.Millis][]func(){}, leaderClocks: leaderClocks{},
		elections: elections{terms: map[raftGroup]uint64{}, counts: map[config.Role]int{}},
		network:   network{random: rand.New(rand.NewPCG(options.Seed, 0)), inFlight: map[clock.Millis][]Message{}},
	}
}

// Bootstrap creates the stores of a new deployment, and starts all its nodes.
func (c *Cluster) Bootstrap() error {
	deployment := c.GetDeploymentFile()
	for _, configured := range deployment.Nodes {
		p := c.AddProcess(configured, deployment)
		if err := node.Bootstrap(p.deployment, p.ID, p.disk, DataDirectory); err != nil {
			return fmt.Errorf("bootstrap %s: %w", p.ID, err)
		}
		if err := p.start(); err != nil {
			return fmt.Errorf("start %s: %w", p.ID, err)
		}
	}
	return nil
}

// GetDeploymentFile returns the file with which the nodes start.
func (c *Cluster) GetDeploymentFile() *config.Deployment {
	return cmp.Or(c.options.Deployment, c.topology.Deployment)
}

// Now returns the time of the next quantum.
func (c *Cluster) Now() clock.Millis { return c.now }

// GetTopology returns the topology that the cluster started with.
func (c *Cluster) GetTopology() *topology.Topology { return c.topology }

// GetDeploymentID returns the identifier that real nodes take from their certificates. It differs for each seed.
func (c *Cluster) GetDeploymentID() string { return fmt.Sprint("seed-", c.options.Seed) }

// Sign stands for the deployment's certificate authority.
func (c *Cluster) Sign(data []byte) ([]byte, error) { return c.buildSignature(data), nil }

func (c *Cluster) buildSignature(data []byte) []byte {
	return append([]byte(c.GetDeploymentID()), data...)
}

func (c *Cluster) verifySignature(data, signature []byte) bool {
	return slices.Equal(signature, c.buildSignature(data))
}

// FindProcess returns the process named id, or nil.
func (c *Cluster) FindProcess(id topology.NodeID) *Process { return c.processByID[id] }

// ListProcesses returns the processes of each of roles, or all processes if there is no role.
func (c *Cluster) ListProcesses(roles ...config.Role) []*Process {
	var selected []*Process
	for _, p := range c.processes {
		if len(roles) == 0 || slices.Contains(roles, p.Role) {
			selected = append(selected, p)
		}
	}
	return selected
}

// ListExits returns the exits so far. A killed process is not among them.
func (c *Cluster) ListExits() []Exit { return c.exits }

// Schedule runs action at the start of the first quantum that is not before at and has not begun.
func (c *Cluster) Schedule(at clock.Millis, action func()) {
	at = roundUp(max(at, c.now))
	c.actions[at] = append(c.actions[at], action)
}

// ScheduleFault calls inject at the time at, and its result after duration. A duration of 0 never ends.
func (c *Cluster) ScheduleFault(at, duration clock.Millis, inject func() (undo func())) {
	c.Schedule(at, func() {
		if undo := inject(); duration > 0 {
			c.Schedule(c.now+duration, undo)
		}
	})
}

func roundUp(at clock.Millis) clock.Millis { return at + (Quantum-at%Quantum)%Quantum }

// RunUntil runs all quanta before end.
func (c *Cluster) RunUntil(end clock.Millis) {
	for c.now < end {
		c.runQuantum()
	}
}

func (c *Cluster) runQuantum() {
	now := c.now
	for actions := c.actions[now]; len(actions) > 0; actions = c.actions[now] {
		delete(c.actions, now)
		for _, action := range actions {
			action()
		}
	}
	c.network.deliver(now)
	c.runnable = c.runnable[:0]
	for _, p := range c.processes {
		if p.isRunnable(now) {
			c.runnable = append(c.runnable, p)
		}
	}
	parallel.Run(c.options.WorkerCount, len(c.runnable), func(index int) { c.runnable[index].run() })
	c.now += Quantum
	for _, p := range c.runnable {
		c.mergeOutput(p)
	}
}

func (c *Cluster) mergeOutput(p *Process) {
	p.records.DrainTo(c.options.Sink)
	p.log.drainTo(c.options.Log)
	c.recordLeaders(p)
	for index := range p.outbox {
		c.network.send(&p.outbox[index])
	}
	clear(p.outbox)
	p.outbox = p.outbox[:0]
	if p.exitErr != nil {
		c.exits = append(c.exits, Exit{c.now - Quantum, p, p.exitErr})
		p.exitErr = nil
	}
}

// Close stops the processes as a signal would, which leaves their disks as they are.
func (c *Cluster) Close() error {
	var errs []error
	for _, p := range c.processes {
		errs = append(errs, p.closeNode())
	}
	return errors.Join(errs...)
}
