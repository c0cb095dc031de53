package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/connection"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// DefaultIdleTimeout is above that of common load balancers, which must be the side that closes a connection.
	DefaultIdleTimeout = 11 * time.Minute
	// These limits bound the memory that a client can occupy before it is authenticated.
	maxPublicHeaderBytes = 12 << 10
	maxStreamCount       = 2
)

// startPublicServer serves Public, and for an edge the requests that NewLoopHandler takes.
func (h *Host) startPublicServer(serveErrors chan<- error) (*http.Server, error) {
	configuration, err := h.buildPublicTLSConfig()
	if err != nil {
		return nil, err
	}
	if configuration != nil && h.Self.Role == config.RoleEdge {
		h.Secrets.ShareSessionTickets(configuration)
	}
	listener, err := Listen(cmp.Or(h.PublicListenAddress, h.Self.PublicAddress))
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: h.Public, TLSConfig: configuration, ErrorLog: slog.NewLogLogger(h.Logger.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: readHeaderTimeout, ReadTimeout: readTimeout, WriteTimeout: 2 * readTimeout,
		IdleTimeout: cmp.Or(h.IdleTimeout, DefaultIdleTimeout), MaxHeaderBytes: maxPublicHeaderBytes,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10},
	}
	// A response that never ends, such as a gate's stream, must not delay the shutdown.
	requestContext, cancelRequests := context.WithCancel(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return requestContext }
	server.RegisterOnShutdown(cancelRequests)
	h.publicServer, err = connection.NewServer(server, listener.(*net.TCPListener), h.NewLoopHandler)
	if err != nil {
		return nil, err
	}
	h.publicServer.IsTrustedProxy = h.IsTrustedProxy
	h.registerConnectionMetrics()
	h.publicServing.Go(func() {
		if h.WaitUntilServing != nil {
			h.WaitUntilServing()
		}
		if err := h.publicServer.Serve(); !errors.Is(err, http.ErrServerClosed) {
			serveErrors <- err
		}
	})
	return server, nil
}

// TakeLoopLoad returns the load of the public address's event loops since its previous call, or 0 without that address.
func (h *Host) TakeLoopLoad() float64 {
	if h.publicServer == nil {
		return 0
	}
	return h.publicServer.TakeLoad()
}

// GetPublicServer returns nil if the node has no public address. Call it from a task or a tick hook.
func (h *Host) GetPublicServer() *connection.Server { return h.publicServer }

// StopAccepting refuses new connections to the public address.
func (h *Host) StopAccepting() { h.publicServer.StopAccepting() }

// buildPublicTLSConfig returns nil if the public address serves plain HTTP.
func (h *Host) buildPublicTLSConfig() (*tls.Config, error) {
	switch {
	case h.PublicCertificate.CertificateFile != "":
		return h.PublicCertificate.NewServerConfig(h.Logger)
	case pki.IsPlaintext(h.Self.PublicAddress):
		return nil, nil
	default:
		return h.Secrets.NewServerConfig(), nil
	}
}
