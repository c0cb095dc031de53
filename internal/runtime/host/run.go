package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	// shutdownTimeout is how long requests in progress may take after SIGTERM.
	shutdownTimeout   = 2 * time.Second
	readHeaderTimeout = 5 * time.Second
	readTimeout       = 30 * time.Second
)

// Run serves until ctx is done or the node fails. When ctx is done, it lets requests in progress finish and closes
// the node's files. After a failure the process must exit.
func (h *Host) Run(ctx context.Context) error {
	nodeContext, stopNode := context.WithCancel(context.Background())
	defer stopNode()
	defer h.Transport.Close()
	serveErrors := make(chan error, 3)
	servers, err := h.startServers(serveErrors)
	for _, server := range servers {
		defer server.Close()
	}
	if err != nil {
		return err
	}
	for _, task := range h.tasks {
		go task(nodeContext)
	}
	closed := make(chan error, 1)
	go func() {
		h.driveNode(nodeContext)
		closed <- h.closeNode()
	}()
	h.Logger.Info("node started", "address", h.Self.Address, "admin_address", h.Self.AdminAddress, "public_address", h.Self.PublicAddress)
	select {
	case err := <-h.failure:
		return err
	case err := <-serveErrors:
		return err
	case <-ctx.Done():
	}

	h.Logger.Info("node stopping")
	h.isStopping.Store(true)
	if err := h.handOver(); err != nil {
		return err
	}
	shutdownContext, cancel := context.WithTimeout(nodeContext, shutdownTimeout)
	defer cancel()
	for _, server := range servers {
		_ = server.Shutdown(shutdownContext) // The deferred Close ends the requests that exceed the timeout.
	}
	h.publicServing.Wait()
	stopNode()
	select {
	case err := <-h.failure:
		return err
	case err := <-closed:
		return err
	}
}

// closeNode leaves h.mutex locked.
func (h *Host) closeNode() error {
	h.mutex.Lock()
	err := h.node.Close()
	for _, closer := range h.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// startServers returns the HTTP servers that it has started, also with an error.
func (h *Host) startServers(serveErrors chan<- error) (servers []*http.Server, err error) {
	if !h.Self.IsPool {
		peerListener, err := Listen(h.Self.Address)
		if err != nil {
			return nil, err
		}
		go func() { serveErrors <- h.Transport.Serve(peerListener) }()
	}
	if h.Self.AdminAddress != "" {
		server, err := h.startAdminServer(serveErrors)
		if err != nil {
			return nil, err
		}
		servers = append(servers, server)
	}
	if h.Self.PublicAddress == "" {
		return servers, nil
	}
	server, err := h.startPublicServer(serveErrors)
	if err != nil {
		return servers, err
	}
	return append(servers, server), nil
}

// Listen listens on address if its host is an IP address or localhost. A DNS name says how others reach this
// machine, which may be through address translation, so it selects all interfaces.
func Listen(address string) (net.Listener, error) {
	hostName, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("listen: %w", err)
	}
	if net.ParseIP(hostName) == nil && hostName != "localhost" {
		address = ":" + port
	}
	return net.Listen("tcp", address)
}
