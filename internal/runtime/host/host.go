// Package host drives one node.Node with real clocks, sockets and disks. It knows no role: between New and Run, each role
// registers its own handlers, tasks and metrics.
package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/runtime/transport"
	"kiwara.example/steer/internal/storage/vfs"
)

// Options configure a Host.
type Options struct {
	Self       config.Node
	Deployment *config.Deployment
	Secrets    *pki.Store
	// DataDirectory is not used by a pool's member, which keeps its files in memory.
	DataDirectory string
	Logger        *slog.Logger
	// PublicCertificate serves the public address. Without a CertificateFile, the node's own does.
	PublicCertificate pki.KeyPairFiles
	// PublicListenAddress is the local address for Self.PublicAddress, or "" if that is one.
	PublicListenAddress string
	// ShutdownDelay is how long the node works on, unready, before it hands over.
	ShutdownDelay time.Duration
	// IdleTimeout closes idle connections to the public address. 0 means DefaultIdleTimeout.
	IdleTimeout time.Duration
	// Clock and Transport are required. The host closes Transport.
	Clock     Clock
	Transport Transport
	// Observer may be nil.
	Observer node.Observer
}

// Host is one node of a deployment.
type Host struct {
	Options
	// Public and Admin route the requests to the node's public and admin address. Add handlers before Run.
	Public, Admin *http.ServeMux
	// NewLoopHandler is nil, or returns the handler of an event loop of the public address. Set it before Run.
	NewLoopHandler func(*connection.Loop) connection.Handler
	// IsTrustedProxy is nil, or selects the clients of the public address that may send a PROXY header. Set it before Run.
	IsTrustedProxy func(netip.Addr) bool
	// WaitUntilServing is nil, or returns once the public address may answer. Connections wait meanwhile. Set it before Run.
	WaitUntilServing func()
	Registry         *prometheus.Registry

	fileSystem vfs.FS
	tickHooks  []func(now clock.Millis, n *node.Node)
	tasks      []func(context.Context)
	closers    []io.Closer
	settings   atomic.Pointer[settings.Settings]
	failure    chan error
	isStopping atomic.Bool
	// jobFinished tells driveNode to flush the node after a background job.
	jobFinished chan struct{}
	// publicServer is nil if the node has no public address.
	publicServer  *connection.Server
	publicServing sync.WaitGroup

	// mutex serializes all calls into node. It stays locked once node has failed or is closed, so that no caller
	// acts on a result that the core did not produce.
	mutex    sync.Mutex
	node     *node.Node
	peers    *topology.Topology
	callTime time.Time
	// busyTime is the time spent in calls since the last TakeBusyTime.
	busyTime time.Duration
}

// New opens the node's state. The node takes no part in the deployment until Run.
func New(options Options) (*Host, error) {
	h := &Host{
		Options: options, Public: http.NewServeMux(), Admin: http.NewServeMux(), Registry: prometheus.NewRegistry(),
		failure: make(chan error, 1), jobFinished: make(chan struct{}, 1), fileSystem: vfs.Default,
	}
	if h.Self.IsPool {
		h.fileSystem, h.DataDirectory = vfs.NewMemory(), "."
	}
	if err := h.startNode(); err != nil {
		h.Transport.Close()
		return nil, err
	}
	h.AddReloader("secrets", h.Secrets.Reload)
	h.AddReloader("public certificate", h.checkCertificates)
	h.mountProfiler()
	h.registerMetrics()
	return h, nil
}

// Do calls action with exclusive access to the node and a fresh clock reading. The node does nothing else
// meanwhile, so action must be short and must not block. Do blocks for ever once the node has stopped.
func (h *Host) Do(action func(now clock.Millis, n *node.Node)) {
	if !h.tryDo(action) {
		select {}
	}
}

// BindCore returns a function like h.Do that passes the role's core, which must be a Core.
func BindCore[Core any](h *Host) func(action func(now clock.Millis, core Core)) {
	return func(action func(clock.Millis, Core)) {
		h.Do(func(now clock.Millis, n *node.Node) { action(now, node.GetCore[Core](n)) })
	}
}

// AddTickHook makes hook run after each tick of the node, under the conditions of Do. Call it before Run.
func (h *Host) AddTickHook(hook func(now clock.Millis, n *node.Node)) {
	h.tickHooks = append(h.tickHooks, hook)
}

// AddTask makes Run start task in a goroutine once the node listens. Its context ends when the node stops.
func (h *Host) AddTask(task func(context.Context)) { h.tasks = append(h.tasks, task) }

// AddCloser makes Run close closer after the node, when no further call can reach the node.
func (h *Host) AddCloser(closer io.Closer) { h.closers = append(h.closers, closer) }

// TakeBusyTime returns the time spent in calls into the node since its previous call. Call it within Do.
func (h *Host) TakeBusyTime() time.Duration {
	busyTime := h.busyTime
	h.busyTime = 0
	return busyTime
}

// GetSettings returns the node's current settings without locking.
func (h *Host) GetSettings() *settings.Settings { return h.settings.Load() }

// tryDo returns false if the node failed in this call.
func (h *Host) tryDo(action func(now clock.Millis, n *node.Node)) bool {
	h.mutex.Lock()
	defer h.failOnPanic()
	action(h.node.Advance(h.readClocks()), h.node)
	err := h.node.Flush()
	if errors.Is(err, node.ErrClockReset) || errors.Is(err, node.ErrSettingsReset) {
		h.Logger.Warn("restarting the node", "reason", err)
		err = h.node.Close()
		if err == nil {
			err = h.startNode()
		}
	}
	if err != nil {
		h.failure <- err
		return false
	}
	h.publishSettings()
	h.busyTime += time.Since(h.callTime)
	h.mutex.Unlock()
	return true
}

// failOnPanic stops the node after a panic in its core, which net/http would otherwise swallow.
func (h *Host) failOnPanic() {
	if recovered := recover(); recovered != nil {
		h.failure <- fmt.Errorf("panic: %v\n%s", recovered, debug.Stack())
	}
}

func (h *Host) readClocks() (monotonic time.Duration, systemTime time.Time) {
	h.callTime = time.Now()
	return h.Clock.Read(h.callTime)
}

func (h *Host) startNode() (err error) {
	monotonic, systemTime := h.readClocks()
	h.node, err = node.Start(node.Options{
		Self: topology.NodeID(h.Self.Name), Incarnation: rand.Uint64() | 1, Deployment: h.Deployment, Send: h.Transport.Send,
		Logger: h.Logger, FileSystem: h.fileSystem, DataDirectory: h.DataDirectory, Observer: h.Observer,
		Monotonic: monotonic, SystemTime: systemTime, DeploymentID: h.Secrets.GetDeploymentID(), RunInBackground: h.runInBackground,
		VerifySignature: h.Secrets.VerifySignature, AdminAddress: h.Self.AdminAddress,
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", h.Self.Name, err)
	}
	h.publishSettings()
	return nil
}

// runInBackground is the node's durable.Runner.
func (h *Host) runInBackground(job func()) {
	go func() {
		job()
		select {
		case h.jobFinished <- struct{}{}:
		default:
		}
	}()
}

func (h *Host) publishSettings() {
	if current := h.node.Settings(); current != h.settings.Load() {
		h.settings.Store(current)
	}
	if current := h.node.GetPeers(); current != h.peers {
		h.peers = current
		h.Transport.SetTopology(current)
	}
}

// driveNode delivers messages and ticks until ctx is done.
func (h *Host) driveNode(ctx context.Context) {
	ticker := time.NewTicker(role.TickInterval.Duration())
	defer ticker.Stop()
	controlInbox, eventInbox := h.Transport.GetInboxes()
	var deliveries []transport.Delivery
	for {
		isTickDue := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isTickDue = true
		case <-h.jobFinished:
		case delivery := <-controlInbox:
			deliveries = append(deliveries, delivery)
		case delivery := <-eventInbox:
			deliveries = append(deliveries, delivery)
		}
		// The select above picks at random, so under a backlog a tick could wait for several batches.
		select {
		case <-ticker.C:
			isTickDue = true
		default:
		}
		// The clock is read after the messages are taken, so a pause can never make a message look earlier.
		deliveries = h.Transport.CompleteBatch(deliveries)
		if !h.tryDo(func(now clock.Millis, n *node.Node) { h.deliver(now, n, deliveries, isTickDue) }) {
			return
		}
		clear(deliveries)
		deliveries = deliveries[:0]
	}
}

func (h *Host) deliver(now clock.Millis, n *node.Node, deliveries []transport.Delivery, isTickDue bool) {
	for _, delivery := range deliveries {
		for _, envelope := range delivery.Envelopes {
			n.Receive(delivery.From, envelope)
		}
	}
	if isTickDue {
		n.Tick()
		for _, hook := range h.tickHooks {
			hook(now, n)
		}
	}
}
