// Package direct connects simulated players to real edges as real ones connect.
//
//	module player     its own WebSocket
//	standard player   its own connection, with a poll for each TTL
//	passive player    none: its gate renews its grant
//	joiner            the session API, on the backend's connections
//	PoP               the log lines of every player, from a reporter or a commercial CDN's stream
//	self-run gate     one for each PoP, with a stream of grants from each edge
//
// It holds the run's signing keys. It uses them to give the viewers of time 0 a playback token, and to check that each
// reply says what its signed state says. Each message has its own outcome, so a slow connection delays no other.
//
// One event loop serves all established connections of players. Only handshakes and shared connections have goroutines.
package direct

import (
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/runtime/poller"
)

const (
	// ViewersPerProcess keeps a generator below 20,000 open files.
	ViewersPerProcess = 16_000
	// PartitionSize is that of the plant.World. A generator can exceed the mean by so many viewers.
	PartitionSize = 2048

	// requestTimeout is that of the browser module. It includes the handshake.
	requestTimeout = 4 * time.Second
	// sweepSteps is the interval at which the connections of ended sessions are closed.
	sweepSteps = 20
)

// Options are the inputs of New.
type Options struct {
	Topology         *topology.Topology
	SecretsDirectory string
	// AlwaysTLS means that the edges also serve TLS on a loopback address.
	AlwaysTLS bool
	// IsEdgeDown is that of the plant.World. Unless it is nil, a player's new connection avoids the edges that it names, as through a balancer.
	IsEdgeDown func(topology.NodeID) bool
	// StartingCeilingKbps ends the manifest of a viewer of time 0 on a PoP without a gate.
	StartingCeilingKbps uint32
	// Enqueue has its argument called between CollectReports and MeasureDemand. Any goroutine may call it and OnGatePush.
	Enqueue    func(func())
	OnGatePush func(edge.GatePush)
}

// Client is the connections of one generator. Its methods are called by the goroutine that runs the steps.
type Client struct {
	Options
	ctx                         context.Context
	roots                       *x509.CertPool
	backend, gates, logShipper  *http.Client
	tokens, reloads, gateStates *playback.Signer
	gateKeys                    gateKeys
	handshakeSlot               client.HandshakeSlot

	// selfRunGates is indexed by topology.PopID, and does not change after Connect.
	selfRunGates []*selfRunGate

	edges     map[topology.NodeID]*edgeTarget
	viewers   map[uint64]*viewer
	stepCount int
	logs      cdnLogs

	// mutex guards the fields below, and those of each viewer and link.
	mutex sync.Mutex
	eventLoop
	progress Progress
	// total covers the intervals before that of progress.
	total Statistics
}

type edgeTarget struct {
	name             topology.NodeID
	address, baseURL string
	dialer           client.Dialer
	requestSlots     chan struct{}
}

// New returns a client whose requests and streams end with ctx.
func New(ctx context.Context, options Options) (*Client, error) {
	directory := options.SecretsDirectory
	keys, keysErr := pki.ReadKeys(directory)
	getKeys := func(purpose pki.KeyPurpose) []pki.Key { return keys[purpose] }
	configuration, tlsErr := pki.NewClientConfig(directory)
	backend, backendErr := pki.NewHTTPClient(directory, pki.Backend)
	gates, gatesErr := pki.NewHTTPClient(directory, pki.Pop)
	logShipper, logErr := pki.NewHTTPClient(directory, pki.LogStream)
	providerKeys, providerErr := readGateKeys(directory, options.Topology)
	pollerDescriptor, pollerErr := poller.Open()
	c := &Client{
		Options: options, ctx: ctx, roots: configuration.RootCAs, backend: backend, gates: gates, logShipper: logShipper,
		tokens: playback.NewSigner(playback.Token, getKeys), reloads: playback.NewSigner(playback.Reload, getKeys),
		gateStates: playback.NewSigner(playback.GateState, getKeys), gateKeys: providerKeys,
		edges: map[topology.NodeID]*edgeTarget{}, viewers: map[uint64]*viewer{},
		eventLoop: eventLoop{poller: pollerDescriptor, startedAt: time.Now()},
	}
	go c.runLoop()
	return c, errors.Join(keysErr, tlsErr, backendErr, gatesErr, logErr, providerErr, pollerErr)
}

func (c *Client) findEdge(name topology.NodeID) *edgeTarget {
	if target := c.edges[name]; target != nil {
		return target
	}
	address := c.Topology.FindNode(name).PublicAddress
	target := &edgeTarget{name: name, address: address, baseURL: "http://" + address, requestSlots: make(chan struct{}, maxSharedRequests)}
	if c.AlwaysTLS || !pki.IsPlaintext(address) {
		target.baseURL = "https://" + address
		hostName, _, _ := net.SplitHostPort(address)
		target.dialer = client.NewCheapDialer(c.roots, hostName, &c.handshakeSlot)
	}
	c.edges[name] = target
	return target
}

func (c *Client) findViewer(session uint64, address plant.ReturnAddress) *viewer {
	v := c.viewers[session]
	if v == nil {
		v = &viewer{client: c, session: session, firstAddress: address, hasLeft: address.HasLeft()}
		c.viewers[session] = v
	}
	return v
}

// Connect opens the gates' streams, and in the course of duration the connections of the viewers of time 0, and the shared ones.
func (c *Client) Connect(audience *plant.Audience, duration time.Duration) {
	c.openLogs(audience)
	c.openGateStreams(audience, time.Now().Add(duration))
	var actions []func()
	for _, initial := range audience.ListInitialPlayers() {
		v := c.findViewer(initial.State.Session, initial.ReturnAddress)
		target := c.findEdge(initial.Edge)
		actions = append(actions, func() { v.connectEarly(target, &initial) })
	}
	c.runLocked(func() { c.scheduleEvenly(actions, duration) })
	for _, target := range c.edges {
		// A shared connection that is opened earlier would be idle for too long.
		time.AfterFunc(duration-time.Duration(rand.Float64()*float64(duration/2)), func() { c.openSharedConnections(target) })
	}
}

// SendBatches sends the messages in the background, evenly over one step. A burst would cost the edges less than real
// players do.
func (c *Client) SendBatches(batches []*plant.Batch) {
	var actions []func()
	for _, batch := range batches {
		actions = c.appendActions(actions, batch)
	}
	c.stepCount++
	c.shipLogs()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.scheduleEvenly(actions, plant.StepMs.Duration())
	if c.stepCount%sweepSteps != 0 {
		return
	}
	maps.DeleteFunc(c.viewers, func(_ uint64, v *viewer) bool {
		hasLeft := v.firstAddress.HasLeft()
		if hasLeft {
			v.leave()
		}
		return hasLeft
	})
}

func (c *Client) appendActions(actions []func(), batch *plant.Batch) []func() {
	target := c.findEdge(batch.Edge)
	addresses := batch.Split()
	c.writeLogLines(batch)
	for index, report := range batch.Reports {
		address := addresses.Reports[index]
		v := c.findViewer(report.Session, address)
		if report.IsDeferred {
			continue
		}
		message := &moduleMessage{Report: report}
		if index > 0 && batch.Reports[index-1].IsDeferred {
			message.deferred = new(batch.Reports[index-1])
		}
		actions = append(actions, func() { v.sendReport(target, address, message) })
	}
	for index, join := range batch.Joins {
		actions = append(actions, c.newJoinAction(target, addresses.Joins[index], &join))
	}
	for index, poll := range batch.Polls {
		address := addresses.Polls[index]
		if poll.Source == polling.FromGate {
			actions = append(actions, func() { go c.sendRenewal(target, address, &poll) })
		} else {
			v := c.findViewer(poll.State.Session, address)
			actions = append(actions, func() { v.sendPoll(target, address, &poll, plant.ReturnAddress.SendPollReply) })
		}
	}
	return actions
}

// Close closes the players' connections, and returns what they have measured.
func (c *Client) Close() (statistics Statistics) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sends = nil
	for _, v := range c.viewers {
		v.leave()
	}
	statistics.Merge(c.total)
	statistics.Merge(c.progress.Statistics)
	return statistics
}
