package node

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/ledger/balance"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/replica"
	"kiwara.example/steer/internal/storage/vfs"
)

// pollInterval is the period at which a node asks one ledger for newer settings, and compares its clock with its peers'.
const pollInterval = clock.Second / 2

// ErrClockReset means that the node's system clock has won a vote against its steady clock. The process must
// restart to anchor a new steady clock.
var ErrClockReset = errors.New("the steady clock is wrong, and other clocks confirm the system clock; restart the process")

// Options are the inputs of Start.
type Options struct {
	Self topology.NodeID
	// AdminAddress is that of a pool's member, which reports it to the ledgers.
	AdminAddress string
	// Incarnation is random, nonzero and different for each start.
	Incarnation   uint64
	Deployment    *config.Deployment
	Send          func(to topology.NodeID, envelope link.Envelope)
	Logger        *slog.Logger
	FileSystem    vfs.FS
	DataDirectory string
	// DeploymentID is the same on all nodes of a deployment, and differs between deployments.
	DeploymentID string
	// VerifySignature reports whether the deployment's certificate authority has signed data.
	VerifySignature func(data, signature []byte) bool
	// RunInBackground, which may be nil, performs the node's syncs.
	RunInBackground durable.Runner
	// Observer, which may be nil, records what an edge applies.
	Observer Observer
	// Monotonic and SystemTime are simultaneous clock readings.
	Monotonic  time.Duration
	SystemTime time.Time
}

// Node is one process's logic. Its methods must not be called concurrently.
type Node struct {
	self     topology.NodeID
	role     config.Role
	logger   *slog.Logger
	clock    *clock.Steady
	now      clock.Millis
	links    *link.Endpoint
	settings *settings.Settings
	registration
	polledAt clock.Millis
	settingsPoll
	peerSet
	generationState
	clockVote clockVote
	// resignedAt is when a controller or ledger began to hand over, or 0.
	resignedAt clock.Millis
	// restartErr makes Flush terminate the process.
	restartErr error
	// balancer is used on a ledger.
	balancer balance.Balancer
	operatorState
	poolState
	dataFiles
}

// Bootstrap creates the store of a controller or ledger of a new deployment. It does nothing for other roles.
func Bootstrap(deployment *config.Deployment, self topology.NodeID, fileSystem vfs.FS, dataDirectory string) error {
	t := topology.New(deployment)
	found := t.FindNode(self)
	if found == nil {
		return fmt.Errorf("the deployment has no node named %q", self)
	}
	listGroups := definitions[found.Role].listGroups
	if listGroups == nil {
		return nil
	}
	return replica.Bootstrap(fileSystem, dataDirectory, self, listGroups(t))
}

// Start creates the node named options.Self.
func Start(options Options) (*Node, error) {
	n := &Node{
		self: options.Self, logger: options.Logger, settings: settings.NewInitial(options.Deployment),
		clock: clock.NewSteady(options.Monotonic, options.SystemTime),
		links: link.NewEndpoint(options.Incarnation, options.Send), settingsPoll: settingsPoll{pollCount: options.Incarnation >> 1},
	}
	n.poolState = poolState{isAwaitingOrders: n.self.IsMember(), healths: map[topology.NodeID][]memberHealth{}}
	if n.self.IsMember() {
		n.adminAddress = options.AdminAddress
	}
	n.verifySignature = options.VerifySignature
	n.loadErrors = map[string]string{}
	n.statuses = map[topology.NodeID]*message.NodeStatus{}
	// The stored settings may lack the node, which then has no work until newer ones list it again.
	self, found := FindSelf(options.Deployment, options.Self, options.FileSystem, options.DataDirectory)
	if !found {
		return nil, fmt.Errorf("the deployment has no node named %q", options.Self)
	}
	n.role = self.Role
	err := n.openDataDirectory(options)
	if err != nil {
		return nil, err
	}
	env := role.Environment{
		Self: options.Self, Incarnation: options.Incarnation, StartedAt: n.Advance(options.Monotonic, options.SystemTime),
		GetClockOffset: n.clock.GetOffset, Settings: n.settings, Send: n.Send, Logger: options.Logger,
		FileSystem: options.FileSystem, DataDirectory: options.DataDirectory, RunInBackground: options.RunInBackground,
		AreSettingsConfirmed: n.areSettingsConfirmed,
	}
	n.registration, err = definitions[n.role].start(env, options.Observer)
	if err != nil {
		return nil, err
	}
	n.startedAt = env.StartedAt
	n.initializePeers(options.Deployment)
	n.applyFreeze()
	return n, nil
}

// Advance sets the time of the following calls from simultaneous clock readings, and returns it.
func (n *Node) Advance(monotonic time.Duration, systemTime time.Time) clock.Millis {
	n.now = n.clock.Advance(monotonic, systemTime)
	n.links.SystemError = n.clock.SystemError()
	return n.now
}

// Send sends payload over the node's link to the node named to.
func (n *Node) Send(to topology.NodeID, payload proto.Message) { n.links.Send(n.now, to, payload) }

// Receive handles an envelope from an authenticated peer.
func (n *Node) Receive(from topology.NodeID, envelope link.Envelope) {
	sender := n.authorizeSender(from, envelope)
	if sender == nil {
		return
	}
	n.noteSettings(sender, envelope)
	// Settings hold no time that depends on the sender's clock, and may have the addresses that the handshake needs.
	_, isSettings := envelope.Payload.(*message.Settings)
	isAccepted := n.links.Accept(n.now, from, envelope) || isSettings
	if !isAccepted || !message.IsAuthorized(envelope.Payload, sender.Role, n.role) || n.isFenced(sender.Role, envelope) {
		return
	}
	n.relayFreeze(from, sender.Role, envelope.Header)
	switch payload := envelope.Payload.(type) {
	case *message.Settings:
		n.receiveSettings(sender.Role, payload)
		if n.ledger != nil {
			n.recordLaterLedgers(payload)
			n.ledger.RecoverSettings(n.now, payload)
		}
	case *message.SettingsRequest:
		n.answerSettingsRequest(from, payload)
	case *message.Freeze:
		n.mergeFreeze(payload)
	case *message.NodeStatus:
		n.recordStatus(from, payload)
	case *message.EdgeHealth:
		if n.role != config.RoleEdge {
			n.relayHealth(from, payload)
		} else {
			n.core.Receive(n.now, from, payload)
		}
	default:
		n.core.Receive(n.now, from, payload)
	}
}

// Tick runs the timers. Call it every role.TickInterval.
func (n *Node) Tick() {
	n.installLoggedSettings()
	n.maintainDataDirectory()
	n.updateDiscovery()
	n.advanceSettingsQuery()
	if n.now-n.polledAt >= pollInterval {
		n.polledAt = n.now
		n.pollSettings()
		n.requestLedgerVersions()
		n.requestWitnesses()
		n.updateCoreClockStatus()
		n.publishReportLag()
		n.deleteSilentMembers()
	}
	n.checkOrders()
	n.checkClock()
	n.core.Tick(n.now)
	n.publishStatus()
	n.balanceAggregators()
}

// balanceAggregators sends the moves of the ledger's leader to the shards' leaders.
func (n *Node) balanceAggregators() {
	if n.status.GetLedger().GetLeading() {
		n.balancer.Tick(n.now, n.settings.Topology, n.statuses, n.Send)
	}
}

// Flush follows each run of other calls. After an error the process must terminate.
func (n *Node) Flush() error {
	if n.restartErr != nil {
		return n.restartErr
	}
	return n.core.Flush(n.now)
}

// Close releases the node's files.
func (n *Node) Close() error {
	_ = n.files.GetLastWrite().Wait() // It has logged its error.
	return n.core.Close()
}

// Core returns the role's core.
func (n *Node) Core() role.Core { return n.core }

// Settings returns the newest settings that the node has installed.
func (n *Node) Settings() *settings.Settings { return n.settings }
