// Package sidecar is the self-run gate: a process beside nginx that keeps the sessions of one PoP. nginx passes it each
// request, and sends the file that the reply's X-Accel-Redirect names. Only an arrival's first segment passes through it.
package sidecar

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/runtime/discovery"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/durable"
)

const (
	// maintenanceInterval is the time between reloads of the files, and between saves of the sessions.
	maintenanceInterval = 2 * time.Second
	// idleConnectionTimeout exceeds that of nginx, so that nginx never reuses a connection as it closes.
	idleConnectionTimeout = 2 * time.Minute
	// maxUnknownLookups bounds the concurrent requests to edges for sessions that no edge has announced, which is all that
	// forged tokens can cause.
	maxUnknownLookups = 64
)

// Options are the inputs of Run.
type Options struct {
	Pop, Provider string
	// SecretsDirectory needs only trusted.pem and the provider's token.
	SecretsDirectory string
	// EdgeURLs and AgentURLs are base URLs. The pop-agent comes before its standby.
	EdgeURLs, AgentURLs []string
	Pools               discovery.Pools
	// MediaURL is the base URL at which nginx serves the media root without the gate.
	MediaURL       string
	StreamMapPaths []string
	// StatePath is the file that keeps the sessions across a restart.
	StatePath string
	Logger    *slog.Logger
}

type server struct {
	options       Options
	gate          atomic.Pointer[gate.Gate]
	sessions      sessionTable
	media         *mediaRoot
	client        *http.Client
	edges, agents []*node
	poolEdges     discovery.Edges[node]
	subscriber    pushstream.Subscriber[*node]
	held          heldRequests
	arrivals      arrivalTracker
	// unknownLookups and failingLookups are the slots for requests to the edges that answer, and to the others.
	unknownLookups, failingLookups chan struct{}
	// loadedMaps holds the contents from which the routes of gate were built.
	loadedMaps [][]byte
}

// Run serves nginx on listener until ctx ends.
func Run(ctx context.Context, listener net.Listener, options Options) (err error) {
	defer listener.Close()
	s := &server{
		options: options, media: newMediaRoot(options.MediaURL),
		unknownLookups: make(chan struct{}, maxUnknownLookups), failingLookups: make(chan struct{}, maxUnknownLookups),
		edges: newNodes(options.EdgeURLs, options.Logger), agents: newNodes(options.AgentURLs, options.Logger),
	}
	s.arrivals.requestAdmission = s.askAgents
	s.client, err = pki.NewHTTPClient(options.SecretsDirectory, pki.NewProviderCredential(options.Provider))
	if err != nil {
		return err
	}
	defer s.client.CloseIdleConnections()
	if err := s.reloadFiles(); err != nil {
		return err
	}
	if err := s.sessions.load(options.StatePath); err != nil {
		options.Logger.Warn("the saved sessions are unreadable, so each will be admitted again", "error", err)
	}
	// The save finds a wrong StatePath. runMaintenance saves again, and logs a full disk.
	if err := s.sessions.save(options.StatePath); err != nil && !durable.IsDiskFull(err) {
		return err
	}
	s.startSubscriber()

	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, edge := range s.edges {
		group.Go(func() { s.receivePushes(ctx, edge) })
	}
	group.Go(func() { s.poolEdges.Watch(ctx, options.Pools, options.Logger, s.newPoolEdge, s.receivePushes) })
	group.Go(func() { s.runMaintenance(ctx) })
	httpServer := &http.Server{Handler: s, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: idleConnectionTimeout}
	context.AfterFunc(ctx, func() { _ = httpServer.Close() })
	err = httpServer.Serve(listener)
	cancel()
	group.Wait()
	if !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return s.sessions.save(options.StatePath)
}

// reloadFiles reads the stream maps and the provider's token. For each that has an error, the previous one stays in force.
func (s *server) reloadFiles() error {
	updated := gate.Gate{Pop: s.options.Pop, IsSelfRun: true}
	if current := s.gate.Load(); current != nil {
		updated = *current
	}
	token, err := pki.ReadToken(s.options.SecretsDirectory, pki.NewProviderCredential(s.options.Provider))
	if err == nil {
		updated.Key = gate.NewKey(token)
	}
	maps := make([][]byte, len(s.options.StreamMapPaths))
	copy(maps, s.loadedMaps)
	for index, path := range s.options.StreamMapPaths {
		content, readErr := os.ReadFile(path)
		if err = errors.Join(err, readErr); readErr == nil {
			maps[index] = content
		}
	}
	if !reflect.DeepEqual(maps, s.loadedMaps) && (s.loadedMaps != nil || err == nil) {
		if routes, parseErr := gate.ParseRoutes(maps...); parseErr != nil {
			err = errors.Join(err, fmt.Errorf("read %q: %w", s.options.StreamMapPaths, parseErr))
		} else {
			updated.Routes = routes
			s.loadedMaps = maps
		}
	}
	s.gate.Store(&updated)
	return err
}

func (s *server) runMaintenance(ctx context.Context) {
	for sleep(ctx, maintenanceInterval) == nil {
		s.sessions.deleteExpired(time.Now())
		if err := errors.Join(s.reloadFiles(), s.sessions.save(s.options.StatePath)); err != nil {
			s.options.Logger.Error("reload the files and save the sessions", "error", err)
		}
	}
}

func (s *server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	joinValues := func(name string) string { return strings.Join(request.Header[name], ", ") }
	gateRequest := gate.Request{
		Path: request.URL.Path, Query: request.URL.RawQuery, Range: joinValues("Range"), HasIfRange: request.Header["If-Range"] != nil,
		AcceptEncoding: joinValues("Accept-Encoding"), EchoedBytes: len(joinValues("Origin")) + len(joinValues("Access-Control-Request-Headers")),
		UserAgent: request.UserAgent(), ConfirmsArrival: request.Header.Get(holdHeader) != "",
	}
	response, holdURI := s.held.decide(request, func(ctx context.Context, onHold func()) gate.Response {
		current := s.openSession(gateRequest.Path)
		return s.gate.Load().Serve(ctx, platform{s.media, s, current, onHold}, &current.Session, gateRequest)
	})
	header := writer.Header()
	if holdURI != "" {
		header.Set("X-Accel-Redirect", holdURI)
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	if response.Arrival != nil {
		var isRelayed bool
		if response, isRelayed = s.relayFirstSegment(writer, request, response); isRelayed {
			return
		}
	}
	if response.MediaURI != "" {
		header.Set("X-Accel-Redirect", "/_media"+response.MediaURI)
		header.Set("Steer-Kbps", strconv.FormatInt(response.Kbps, 10))
		header.Set("Steer-Cmsd", response.CMSD)
		// nginx keeps the connection after an X-Accel-Redirect only if the reply can have no body.
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	if response.IsRefusal {
		header.Set("Steer-Refusal", "true")
	}
	header.Set("Content-Type", response.ContentType)
	if response.GzipBody != nil {
		header.Set("Content-Encoding", "gzip")
		response.Body = string(response.GzipBody)
	}
	header.Set("Content-Length", strconv.Itoa(len(response.Body)))
	writer.WriteHeader(response.Status)
	_, _ = io.WriteString(writer, response.Body)
}

// platform implements gate.Platform.
type platform struct {
	*mediaRoot
	server  *server
	session *session
	onHold  func()
}

func (p platform) Sleep(ctx context.Context, duration time.Duration) error {
	// Work that outlives its request cannot be canceled, and holds no response.
	if ctx.Done() != nil {
		p.onHold()
	}
	return sleep(ctx, duration)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
