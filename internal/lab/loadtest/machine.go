package loadtest

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/lab/supervision"
	"kiwara.example/steer/internal/storage/audit"
)

const (
	// StartDelay is the least time from starting a machine to scenario time 0. PoPs report for the last 15 s of it,
	// because a new pop-agent admits nobody until it has seen a whole admission window.
	StartDelay = 17 * time.Second
	// FieldStartDelay replaces StartDelay under conditions, where a new pop-agent also waits for the lifetime of an offer.
	FieldStartDelay = 30 * time.Second

	superviseInterval = 20 * time.Millisecond
	// restartDelay is the time after which a node that has exited is started again, as a service manager would.
	restartDelay = time.Second
	// workerGracePeriod is how long a worker that has fallen behind may run past the scenario's end.
	workerGracePeriod = 30 * time.Second
	// replicaStopDelay keeps replicas running until the edges of all machines have stopped.
	replicaStopDelay = 6 * time.Second
)

// The entries of a machine's output directory.
const (
	recordFile        = "machine.json"
	usageFile         = "usage.jsonl"
	logsDirectory     = "logs"
	historyDirectory  = "history"
	replicasDirectory = "replicas"
)

// MachineOptions configure a Machine.
type MachineOptions struct {
	Run *Run
	// Host selects the machine's part of the plan.
	Host string
	// Binary is the path of the steer executable.
	Binary string
	// Start is scenario time 0, in whole milliseconds. All machines use the same.
	Start time.Time
	// Bootstrap creates the stores of the machine's controllers and ledgers. Only the first start may set it.
	Bootstrap bool
	// DataDirectory holds the nodes' state. OutputDirectory holds the record of the run, which faults must not damage.
	DataDirectory, OutputDirectory string
	// Arguments are added to the command line of each node of a role.
	Arguments map[config.Role][]string
	Display   *Display
}

// Machine runs one machine's part of a run: it starts the processes, restarts nodes that exit, injects the scenario's
// faults and records resource use.
type Machine struct {
	MachineOptions
	// Cluster holds the machine's nodes, and Deployment is what they were started with.
	Cluster    *launcher.Cluster
	Deployment *config.Deployment

	plan     *MachinePlan
	topology *topology.Topology
	record   machineRecord
	// origin is scenario time 0, with a monotonic reading.
	origin  time.Time
	workers map[Worker]*workerProcess
	faults  faultInjector
	usage   usageRecorder
	// restartTimes holds the scenario time at which to restart each node that has exited.
	restartTimes map[string]time.Duration
	// stoppedAt is the scenario time at which the machine began to stop its processes.
	stoppedAt time.Duration
}

// NewMachine prepares the machine's directories. It starts no process.
func NewMachine(options MachineOptions) (*Machine, error) {
	run := options.Run
	index := slices.IndexFunc(run.Plan.Machines, func(machine MachinePlan) bool { return machine.Host == options.Host })
	if index < 0 {
		return nil, fmt.Errorf("the run in %s has no host named %q", run.Directory, options.Host)
	}
	m := &Machine{
		MachineOptions: options, Deployment: run.BuildDeployment(options.Start), plan: &run.Plan.Machines[index],
		workers: map[Worker]*workerProcess{}, restartTimes: map[string]time.Duration{},
	}
	if err := m.loadRecord(); err != nil {
		return nil, err
	}
	m.topology = topology.New(m.Deployment)
	m.origin = m.record.Origin.Time()
	m.Cluster = launcher.NewCluster(launcher.Options{
		Binary: m.Binary, Directory: m.DataDirectory, SecretsDirectory: run.GetSecretsDirectory(), Arguments: m.Arguments,
		LogDirectory: filepath.Join(m.OutputDirectory, logsDirectory),
		Instructions: supervision.Instructions{Origin: m.record.Origin, HistoryDirectory: filepath.Join(m.OutputDirectory, historyDirectory)},
	})
	m.faults = faultInjector{
		scenario: run.Scenario, topology: m.topology, cluster: m.Cluster, nodes: m.plan.Nodes, announce: m.announce,
		states: make([]faultState, len(run.Scenario.Faults)),
	}
	return m, m.Cluster.SetDeployment(m.Deployment)
}

// GetTime returns the scenario time, which is negative before the start.
func (m *Machine) GetTime() time.Duration { return time.Since(m.origin) }

func (m *Machine) announce(format string, arguments ...any) {
	m.Display.PrintEvent(m.GetTime(), fmt.Sprintf(format, arguments...))
}

// Play runs the machine's processes until the scenario's end or until ctx is done, and then completes the output
// directory. If the scenario has already ended, it does only the latter. It leaves no process behind.
func (m *Machine) Play(ctx context.Context) error {
	if m.GetTime() < m.Run.Scenario.Duration {
		if err := m.runProcesses(ctx); err != nil {
			return err
		}
	}
	return m.copyAuditLogs()
}

func (m *Machine) runProcesses(ctx context.Context) error {
	defer m.Cluster.Close()
	defer m.Display.ClearStatus()
	defer func() {
		for _, process := range m.workers {
			process.Kill()
		}
	}()
	file, err := os.OpenFile(filepath.Join(m.OutputDirectory, usageFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	m.usage = usageRecorder{
		file: file, sampledAt: m.GetTime(), totals: map[processStart]usageCounts{},
		interval: max(time.Second, (m.Run.Scenario.Duration / usageSampleCount).Truncate(time.Second)),
	}
	if err := m.startProcesses(); err != nil {
		return err
	}
	ticker := time.NewTicker(superviseInterval)
	defer ticker.Stop()
	for now := m.GetTime(); now < m.Run.Scenario.Duration && ctx.Err() == nil; now = m.GetTime() {
		if err := errors.Join(m.faults.update(now), m.restartExitedNodes(now), m.checkWorkers(), m.sampleUsage(now)); err != nil {
			return err
		}
		m.Display.UpdateStatus(now, m.describeStatus)
		<-ticker.C
	}
	m.stoppedAt = m.GetTime()
	m.Display.ClearStatus()
	return errors.Join(m.sampleUsage(m.stoppedAt), m.stopWorkers(ctx), m.stopNodes(ctx))
}

func (m *Machine) startProcesses() error {
	if m.Bootstrap && m.GetTime() >= 0 {
		return fmt.Errorf("the run began %v ago; start a machine that joins it without bootstrapping", m.GetTime().Round(time.Second))
	}
	if len(m.plan.Workers) > 0 && m.GetTime() >= 0 {
		return fmt.Errorf("the run began %v ago, and simulated players and PoPs cannot join it", m.GetTime().Round(time.Second))
	}
	for _, name := range m.plan.Nodes {
		if m.Bootstrap {
			if err := m.Cluster.Bootstrap(name); err != nil {
				return fmt.Errorf("bootstrap %s: %w", name, err)
			}
		}
		if err := m.Cluster.Start(name); err != nil {
			return err
		}
	}
	for _, worker := range m.plan.Workers {
		process, err := m.startWorker(worker)
		if err != nil {
			return fmt.Errorf("start %v: %w", worker, err)
		}
		m.workers[worker] = process
	}
	return nil
}

// restartExitedNodes records a node that failed by itself as a crash. A first start that fails ends the run.
func (m *Machine) restartExitedNodes(now time.Duration) error {
	for _, name := range m.plan.Nodes {
		process := m.Cluster.GetProcess(name)
		restartTime, isScheduled := m.restartTimes[name]
		switch {
		case !process.HasExited() || m.faults.isHitBy(name, scenario.FaultKill):
			delete(m.restartTimes, name)
		case isScheduled && now >= restartTime:
			if err := m.faults.startNode(name); err != nil {
				return err
			}
			delete(m.restartTimes, name)
		case isScheduled:
		case !process.HasFailed():
			m.restartTimes[name] = now + restartDelay
			m.announce("%s has stopped; restarting it", name)
		case now < 0:
			return fmt.Errorf("%s: %w", name, process.Wait())
		default:
			m.restartTimes[name] = now + restartDelay
			m.announce("%s has crashed; restarting it", name)
			if err := m.recordCrash(fmt.Sprintf("%s at %v: %v", name, now.Round(time.Second), process.Wait())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Machine) sampleUsage(now time.Duration) (err error) {
	if !m.usage.isDue(now) {
		return nil
	}
	for _, name := range m.plan.Nodes {
		if process := m.Cluster.GetProcess(name); process.GetReport() != nil {
			report := *process.GetReport()
			job := Job(m.topology.FindNode(topology.NodeID(name)).Role)
			err = errors.Join(err, m.usage.record(now, processStart{name, process.GetPID()}, job, report.Usage, report.Status))
		}
	}
	for worker, process := range m.workers {
		if report := process.GetReport(); report != nil {
			err = errors.Join(err, m.usage.record(now, processStart{worker.String(), process.GetPID()}, worker.Job, report.Usage, supervision.NodeStatus{}))
		}
	}
	m.usage.sampledAt = now
	return err
}

// stopNodes stops the edges first, so that the audit logs hold everything that an edge has applied.
func (m *Machine) stopNodes(ctx context.Context) error {
	err := m.Cluster.Terminate(config.RoleEdge)
	if len(m.Run.Plan.Machines) > 1 {
		select {
		case <-ctx.Done():
		case <-time.After(m.Run.Scenario.Duration + replicaStopDelay - m.GetTime()):
		}
	}
	err = errors.Join(err, m.Cluster.Terminate(config.Roles...))
	if err != nil {
		return m.recordCrash("at the end: " + err.Error())
	}
	return nil
}

// copyAuditLogs puts the audit logs among the results. A node whose disk was wiped and which has not caught up has none.
func (m *Machine) copyAuditLogs() error {
	if err := os.RemoveAll(filepath.Join(m.OutputDirectory, replicasDirectory)); err != nil {
		return err
	}
	for _, name := range m.plan.Nodes {
		source := filepath.Join(m.Cluster.GetDataDirectory(name), audit.DirectoryName)
		if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.CopyFS(filepath.Join(m.OutputDirectory, replicasDirectory, name, audit.DirectoryName), os.DirFS(source)); err != nil {
			return err
		}
	}
	return nil
}
