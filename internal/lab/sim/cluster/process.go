package cluster

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"strconv"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/recorder"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// DataDirectory is the data directory of each process on its own disk.
	DataDirectory = "/data"
	// RestartDelay is the time after an Exit at which the supervisor starts the process again.
	RestartDelay = clock.Second
	// maxInboxLength stands for the socket buffers of a process that does not read them.
	maxInboxLength = 1 << 16
)

// ErrPanic is wrapped by the error of an Exit that was a panic.
var ErrPanic = errors.New("panic")

// Process is one node and its machine. For a pool, each start is a new member with an empty disk.
type Process struct {
	ID   topology.NodeID
	Role config.Role

	cluster *Cluster
	// name is ID, or that of the pool's member which the process runs.
	name       topology.NodeID
	isPool     bool
	deployment *config.Deployment
	random     *rand.Rand
	// node is nil while the process is down.
	node  *node.Node
	disk  *disk.Disk
	clock machineClock
	cpu   cpuMeter
	// nodeTime is the node's steady clock in its last run, which was at ranAt.
	nodeTime, ranAt    clock.Millis
	tickAt, busyUntil  clock.Millis
	inbox              []input
	outbox             []Message
	records            history.Buffer
	log                *processLog
	startedAt          clock.Millis
	exitErr            error
	killCount          int
	terminateCount     int
	pauseCount         int
	fullDiskCount      int
	syncLatency        clock.Millis
	syncCountBeforeRun int
	jobs               []backgroundJob
	// isStopping is set from SIGTERM until the exit, and hasHandedOver in the last run before it.
	isStopping, hasHandedOver bool
	// diskAfterPowerLoss is set at the instant of a scheduled power loss.
	diskAfterPowerLoss *disk.Disk
	duplicates         []*duplicate
}

type backgroundJob struct {
	run   func()
	dueAt clock.Millis
}

// input is an envelope or a Call.
type input struct {
	from     topology.NodeID
	envelope link.Envelope
	call     Call
}

// Call is a client's request. Handle runs concurrently with other processes, and Refuse may do so.
type Call interface {
	// Handle receives the node's own time.
	Handle(now clock.Millis, n *node.Node)
	// Refuse replaces Handle if the process is down, or terminates first.
	Refuse()
}

// CallFunc is a Call that ignores a refusal.
type CallFunc func(now clock.Millis, n *node.Node)

// Handle implements Call.
func (f CallFunc) Handle(now clock.Millis, n *node.Node) { f(now, n) }

// Refuse implements Call.
func (CallFunc) Refuse() {}

// AddProcess adds a process with an empty disk, which starts in the next quantum with deployment as its file.
func (c *Cluster) AddProcess(configured config.Node, deployment *config.Deployment) *Process {
	p := &Process{
		ID: topology.NodeID(configured.Name), Role: configured.Role, name: topology.NodeID(configured.Name), isPool: configured.IsPool,
		cluster: c, deployment: deployment,
		random: rand.New(rand.NewPCG(c.options.Seed, uint64(1+len(c.processes)))), disk: disk.New(), busyUntil: c.now,
		cpu: cpuMeter{factor: c.options.CPUTimeFactors[configured.Role]},
	}
	p.log = newProcessLog(p)
	c.processes = append(c.processes, p)
	c.processByID[p.ID] = p
	return p
}

func (p *Process) String() string { return string(p.ID) }

// GetNode returns the running node, or nil. Between quanta, a caller may read its state.
func (p *Process) GetNode() *node.Node { return p.node }

// GetDisk returns the process's current disk. A restart replaces it.
func (p *Process) GetDisk() *disk.Disk { return p.disk }

// SetDeployment replaces the deployment file, which the process reads at its next start.
func (p *Process) SetDeployment(deployment *config.Deployment) { p.deployment = deployment }

// GetStartTime returns the simulation time of the last start.
func (p *Process) GetStartTime() clock.Millis { return p.startedAt }

// Submit queues call for the process's next run.
func (p *Process) Submit(call Call) { p.selectReceiver(nil).enqueue(input{call: call}) }

func (p *Process) enqueue(next input) {
	if p.node != nil && len(p.inbox) < maxInboxLength && (next.call == nil || p.node.MayServe()) {
		p.inbox = append(p.inbox, next)
	} else if next.call != nil {
		next.call.Refuse()
	}
}

func (p *Process) start() (err error) {
	c := p.cluster
	if p.isPool {
		name, _ := config.BuildMemberName(string(p.ID), strconv.FormatUint(p.random.Uint64(), 36)) // Such an instance is valid.
		p.name, p.disk = topology.NodeID(name), disk.New()
	}
	p.disk.SetFull(p.fullDiskCount > 0)
	options := node.Options{
		Self: p.name, Incarnation: p.random.Uint64() | 1, Deployment: p.deployment, Send: p.send,
		Logger: slog.New(p.log), FileSystem: p.disk, DataDirectory: DataDirectory,
		DeploymentID: c.GetDeploymentID(), VerifySignature: c.verifySignature, RunInBackground: p.runInBackground,
		Observer: recorder.NewEdge(p.ID, c.topology, &p.records, func() int64 { return int64(c.now) }),
	}
	options.Monotonic, options.SystemTime = p.clock.read(c.now, c.topology.Windows.Origin)
	p.tickAt = c.now
	p.startedAt = c.now
	p.node, err = node.Start(options)
	return err
}

func (p *Process) send(to topology.NodeID, envelope link.Envelope) {
	c := p.cluster
	if target := c.findReceiver(p, to); target != nil && p.node != nil && p.diskAfterPowerLoss == nil {
		sentAt := c.now + p.computeSyncTime() + clock.FromDuration(p.cpu.readElapsed())
		p.outbox = append(p.outbox, Message{From: p, fromName: p.name, To: target, Envelope: envelope, SentAt: sentAt, DeliverAt: sentAt + Quantum})
	}
}

// runInBackground is the process's durable.Runner. A job takes one sync latency, and jobs overlap.
func (p *Process) runInBackground(job func()) {
	if p.syncLatency == 0 && len(p.jobs) == 0 {
		p.cpu.runUncharged(job)
		return
	}
	p.jobs = append(p.jobs, backgroundJob{job, p.cluster.now + p.syncLatency})
}

func (p *Process) hasDueJob() bool { return len(p.jobs) > 0 && p.jobs[0].dueAt <= p.cluster.now }

// computeSyncTime returns the time for which the core has waited for the disk in the current run.
func (p *Process) computeSyncTime() clock.Millis {
	if p.syncLatency == 0 {
		return 0
	}
	return p.syncLatency * clock.Millis(min(1, p.disk.GetSyncCount()-p.syncCountBeforeRun))
}

func (p *Process) isRunnable(now clock.Millis) bool {
	return p.killCount == 0 && p.pauseCount == 0 && now >= p.busyUntil &&
		(p.node == nil && p.terminateCount == 0 || p.node != nil && (len(p.inbox) > 0 || now >= p.tickAt || p.hasDueJob()))
}

// run executes one quantum, and terminates the process after an error, a panic or a scheduled power loss.
func (p *Process) run() {
	for p.hasDueJob() {
		p.jobs[0].run()
		p.jobs = p.jobs[1:]
	}
	p.syncCountBeforeRun = p.disk.GetSyncCount()
	var err error
	cpuTime := p.cpu.measure(func() { err = capturePanic(p.runNode) })
	p.busyUntil = p.cluster.now + p.computeSyncTime() + cpuTime
	switch {
	case p.diskAfterPowerLoss != nil:
		p.terminate(p.diskAfterPowerLoss)
	case err != nil:
		p.log.write(slog.LevelError, "process exited", slog.Any("error", err))
		p.terminate(p.disk.Copy())
		p.exitErr = err
	case p.hasHandedOver:
		p.terminate(p.disk.Copy())
	default:
		return
	}
	p.busyUntil += RestartDelay
}

func (p *Process) runNode() error {
	c := p.cluster
	if p.node == nil {
		return p.start()
	}
	p.nodeTime = p.node.Advance(p.clock.read(c.now, c.topology.Windows.Origin))
	p.ranAt = c.now
	// After a pause, a real process may run its timers before or after it reads its sockets, and it acts on the first
	// messages before it has read the last.
	wasSuspended := c.now > p.tickAt
	if wasSuspended && p.random.IntN(2) == 0 {
		p.tick()
	}
	for index := range p.inbox {
		next := p.inbox[index]
		p.inbox[index] = (input{})
		if next.call != nil {
			next.call.Handle(p.nodeTime, p.node)
		} else {
			p.node.Receive(next.from, next.envelope)
		}
		if wasSuspended {
			if err := p.node.Flush(); err != nil {
				return err
			}
		}
	}
	p.inbox = p.inbox[:0]
	if c.now >= p.tickAt {
		p.tick()
	}
	return p.node.Flush()
}

func (p *Process) tick() {
	p.tickAt = p.cluster.now + role.TickInterval
	p.node.Tick()
	p.hasHandedOver = p.isStopping && p.node.HandOver()
}

// terminate ends the node abruptly, and leaves survivingDisk for the next start.
func (p *Process) terminate(survivingDisk *disk.Disk) {
	p.node = nil
	p.disk = survivingDisk
	p.diskAfterPowerLoss = nil
	p.isStopping = false
	p.hasHandedOver = false
	for _, pending := range p.inbox {
		if pending.call != nil {
			pending.call.Refuse()
		}
	}
	p.inbox = nil
	p.jobs = nil
}

func (p *Process) closeNode() error {
	closing := p.node
	p.node = nil
	if closing == nil {
		return nil
	}
	return capturePanic(closing.Close)
}

func capturePanic(function func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v\n%s", ErrPanic, value, debug.Stack())
		}
	}()
	return function()
}
