// Package service connects an edge's deterministic core to its process: it registers the HTTP handlers, the delivery of
// pushes, the overload control and the metrics with the host.
//
// A handler parses a request, takes the node's lock through host.BindCore, calls the core, releases the lock, and encodes
// the directives. A directive that answers no request leaves through deliverPushes after the next tick.
package service

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/admin/metrics"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/host"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
)

// Options are the edge's command-line flags. See httpapi.Options.
type Options struct {
	AnonymousSessions bool
	BehindBalancer    bool
}

// service is the state of an edge that is outside its core, and so outlasts a restart of the node within its process.
type service struct {
	Options
	host *host.Host
	// do calls its argument with exclusive access to the core.
	do        func(func(clock.Millis, *edge.Edge))
	players   *httpapi.Server
	batches   *batchapi.ReportHandler
	playlists *playlists.Server
	// mailboxes holds the pushes for relays. It is protected by the node's lock.
	mailboxes relay.Mailboxes
	// evictionTopology is the one that set the eviction timeout. It and processors are protected by that lock too.
	evictionTopology *topology.Topology
	processors       processorRegulator
	databases        audience.Databases
	signingKeys      atomic.Pointer[signing.Keys]
	// reportIntervalMs is the interval at which the edge asks its players to report.
	reportIntervalMs atomic.Int64
	isFull           atomic.Bool
	// startServing lets the public address answer.
	startServing func()
}

// Mount registers the handlers, tasks and metrics of the edge that h runs.
func Mount(h *host.Host, options Options) {
	s := &service{Options: options, host: h, do: host.BindCore[*edge.Edge](h)}
	s.processors = newProcessorRegulator(time.Now(), clock.MeasureCPU(), runtime.GOMAXPROCS(0))

	s.players = httpapi.New(httpapi.Options{
		Self: topology.NodeID(h.Self.Name), GetSettings: h.GetSettings, Secrets: h.Secrets, Registerer: h.Registry,
		Databases: &s.databases, BehindBalancer: options.BehindBalancer, AnonymousSessions: options.AnonymousSessions,
		Do: host.BindCore[httpapi.Edge](h), GetSigningKeys: s.signingKeys.Load,
	})
	s.players.Mount(h.Public)
	s.mountPlaylists()
	h.NewLoopHandler = s.players.NewLoopHandler
	h.IsTrustedProxy = s.players.IsTrustedProxy
	serving := make(chan struct{})
	s.startServing = sync.OnceFunc(func() { close(serving) })
	h.WaitUntilServing = func() { <-serving }

	s.batches = batchapi.NewReportHandler(s.handleReports)
	s.batches.AnswerExchange = s.answerExchange
	h.Public.Handle("POST "+batchapi.ReportsPath, h.Secrets.RequireToken(s.batches, pki.LogStream))

	_ = s.reloadDatabases() // The edge serves without a missing file, and the next reload reports it.
	h.AddReloader("MMDB files", s.reloadDatabases)
	_ = s.reloadSigningKeys() // The edge refuses joins without a key, and the next reload reports it.
	h.AddReloader("signing keys", s.reloadSigningKeys)
	h.AddReloader("subdivision codes", func() error {
		return s.databases.CheckLocations(h.GetSettings().Topology.Deployment.Audience.RegionByLocation)
	})
	h.AddTickHook(s.finishTick)
	h.AddTask(s.regulateReportRate)
	h.Registry.MustRegister(metrics.Collector(s.writeMetrics))
}

func (s *service) handleReports(reports []player.Report, directives []player.Directive) {
	s.do(func(now clock.Millis, core *edge.Edge) { core.HandleReports(now, reports, directives) })
}

func (s *service) answerExchange(exchange *relay.Exchange) (err error) {
	s.do(func(now clock.Millis, core *edge.Edge) { err = s.mailboxes.Answer(now, core, exchange) })
	return err
}

func (s *service) reloadDatabases() error {
	return s.databases.Reload(s.host.GetSettings().Topology.Deployment.Audience.MMDBFiles)
}

func (s *service) reloadSigningKeys() error {
	keys, err := signing.ReadKeys(s.host.Secrets.GetDirectory(), s.host.GetSettings().Topology.Deployment.Providers, s.signingKeys.Load())
	s.signingKeys.Store(keys)
	return err
}

func (s *service) finishTick(now clock.Millis, n *node.Node) {
	core := node.GetCore[*edge.Edge](n)
	if core.CanDateGrants(now) && n.MayServe() {
		s.startServing()
	}
	s.deliverPushes(now, core)
	s.reportCapacity(n, core)
	s.regulateProcessors()
	n.SetProblem(status.KindJoinsRejected, status.Critical, s.players.DescribeJoinRejections(now.Time()))
	n.SetProblem(status.KindPlaylistsUnshared, status.Warning, s.playlists.DescribeProblem())
	if s.BehindBalancer && core.IsDraining() {
		s.host.StopAccepting()
	}
}

// deliverPushes passes the core's queued directives to relays, WebSockets and self-run gates.
func (s *service) deliverPushes(now clock.Millis, core *edge.Edge) {
	pushes := relay.Pushes{ToPlayers: core.TakePushes(), ToGates: core.TakeGatePushes()}
	s.mailboxes.Store(now, pushes)
	s.players.DeliverPushes(pushes.ToPlayers)
	s.players.PublishGatePushes(now, core.GetClocks().Own, pushes.ToGates)
}
