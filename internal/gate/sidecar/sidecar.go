// Package sidecar is the self-run gate: a process beside nginx that keeps the sessions of one PoP. nginx passes it each
// request, and sends the file that the reply's X-Accel-Redirect names, so no media byte passes through it.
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
	"kiwara.example/steer/internal/runtime/pki"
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
	// MediaURL is the base URL at which nginx serves the media root without the gate.
	MediaURL       string
	StreamMapPaths []string
	// StatePath is the file that keeps the sessions across a restart.
	StatePath string
	Logger    *slog.Logger
}

type server struct {
	options        Options
	gate           atomic.Pointer[gate.Gate]
	sessions       sessionTable
	media          *mediaRoot
	client         *http.Client
	edges, agents  []*node
	unknownLookups chan struct{}
	// loadedFiles holds the contents from which gate was built.
	loadedFiles [][]byte
}

// Run serves nginx on listener until ctx ends.
func Run(ctx context.Context, listener net.Listener, options Options) (err error) {
	defer listener.Close()
	s := &server{
		options: options, media: newMediaRoot(options.MediaURL), unknownLookups: make(chan struct{}, maxUnknownLookups),
		edges: newNodes(options.EdgeURLs, options.Logger), agents: newNodes(options.AgentURLs, options.Logger),
	}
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
	if err := s.sessions.save(options.StatePath); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, edge := range s.edges {
		group.Go(func() { s.receivePushes(ctx, edge) })
	}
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

// reloadFiles reads the stream maps and the provider's token. After an error the previous ones stay in force.
func (s *server) reloadFiles() error {
	token, err := pki.ReadToken(s.options.SecretsDirectory, pki.NewProviderCredential(s.options.Provider))
	if err != nil {
		return err
	}
	files := [][]byte{[]byte(token)}
	for _, path := range s.options.StreamMapPaths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		files = append(files, content)
	}
	if reflect.DeepEqual(files, s.loadedFiles) {
		return nil
	}
	routes, err := gate.ParseRoutes(files[1:]...)
	if err != nil {
		return fmt.Errorf("read %q: %w", s.options.StreamMapPaths, err)
	}
	s.loadedFiles = files
	s.gate.Store(&gate.Gate{Pop: s.options.Pop, Key: gate.NewKey(token), Routes: routes, IsSelfRun: true})
	return nil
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
	current := s.sessions.findOrCreate(gate.FindSessionName(request.URL.Path))
	joinValues := func(name string) string { return strings.Join(request.Header[name], ", ") }
	response := s.gate.Load().Serve(request.Context(), platform{s.media, s, current}, &current.Session, gate.Request{
		Path: request.URL.Path, Query: request.URL.RawQuery, Range: joinValues("Range"), HasIfRange: request.Header["If-Range"] != nil,
		AcceptEncoding: joinValues("Accept-Encoding"), EchoedBytes: len(joinValues("Origin")) + len(joinValues("Access-Control-Request-Headers")),
	})
	header := writer.Header()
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
}

func (platform) Sleep(ctx context.Context, duration time.Duration) error { return sleep(ctx, duration) }

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
