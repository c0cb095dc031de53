// Package fastpath answers the plainest HTTP/1.1 requests without net/http's per-request goroutine, context, timers and
// allocations, which cost more than an edge's own work on a steering request or a single report.
//
// It is not a second HTTP server. It takes only a GET with no body or a POST with a short one, for one of a few paths,
// that arrives in one read and uses no optional syntax. At the first read that is anything else, the connection goes to
// net/http for good, with those bytes unread. So every error, limit and protocol feature is net/http's.
package fastpath

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"time"
)

const (
	// bufferSize is the longest request that the fast path takes.
	bufferSize = 2048
	// deadlineSlack is how much earlier than IdleTimeout an idle connection may be closed. It saves a timer update.
	deadlineSlack = 10 * time.Second
)

// Serve is server.Serve, or server.ServeTLS if server has a TLSConfig, with the fast path for requests to one of
// paths. server must have a Handler, an ErrorLog, a ReadHeaderTimeout and an IdleTimeout.
//
// On the fast path, the handler must not retain the request or use its context, and must write only header values that
// need no escaping. Its response is buffered.
func Serve(server *http.Server, inner net.Listener, paths []string) error {
	l := &listener{Listener: inner, server: server, paths: paths, accepted: make(chan acceptResult)}
	if server.TLSConfig != nil {
		server.TLSConfig.NextProtos = []string{"h2", "http/1.1"}
		l.tlsConfig = server.TLSConfig.Clone()
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	go l.acceptConnections()
	return server.Serve(l)
}

// listener gives net/http the connections that leave the fast path.
type listener struct {
	net.Listener
	server    *http.Server
	tlsConfig *tls.Config
	paths     []string
	accepted  chan acceptResult
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		return result.connection, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close also closes the connections on the fast path.
func (l *listener) Close() error {
	l.cancel()
	return l.Listener.Close()
}

// deliver returns false if the listener is closed.
func (l *listener) deliver(result acceptResult) bool {
	select {
	case l.accepted <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// acceptConnections passes errors to net/http, which waits before it takes the next one.
func (l *listener) acceptConnections() {
	for {
		if connection, err := l.Listener.Accept(); err == nil {
			go l.serveConnection(connection)
		} else if !l.deliver(acceptResult{err: err}) {
			return
		}
	}
}

func (l *listener) serveConnection(connection net.Conn) {
	stopClosing := context.AfterFunc(l.ctx, func() { _ = connection.Close() })
	remaining := l.serveRequests(connection)
	stopClosing()
	if remaining == nil || remaining.SetDeadline(time.Time{}) != nil || !l.deliver(acceptResult{connection: remaining}) {
		_ = connection.Close()
	}
}

// serveRequests returns the connection that net/http continues with, or nil if it has ended.
func (l *listener) serveRequests(connection net.Conn) (remaining net.Conn) {
	defer func() {
		if recovered := recover(); recovered != nil {
			l.server.ErrorLog.Printf("panic serving %v: %v\n%s", connection.RemoteAddr(), recovered, debug.Stack())
		}
	}()
	_ = connection.SetDeadline(time.Now().Add(l.server.ReadHeaderTimeout))
	peer := peer{address: connection.RemoteAddr().String()}
	if l.tlsConfig != nil {
		secure := tls.Server(connection, l.tlsConfig)
		if secure.Handshake() != nil {
			return nil
		}
		if connection, peer.tls = secure, new(secure.ConnectionState()); peer.tls.NegotiatedProtocol == "h2" {
			return secure
		}
	}
	var extendedAt time.Time
	for buffer := make([]byte, bufferSize); ; {
		length, err := connection.Read(buffer)
		if length == 0 && err != nil {
			return nil
		}
		now := time.Now()
		if now.Sub(extendedAt) > min(deadlineSlack, l.server.IdleTimeout/2) {
			extendedAt, _ = now, connection.SetDeadline(now.Add(l.server.IdleTimeout))
		}
		if isTaken, err := l.serveRequest(connection, &peer, buffer[:length], now); err != nil {
			return nil
		} else if !isTaken {
			return unread(connection, buffer[:length], peer.tls)
		}
	}
}

func (l *listener) serveRequest(connection net.Conn, from *peer, data []byte, now time.Time) (isTaken bool, err error) {
	e := exchanges.Get().(*exchange)
	defer exchanges.Put(e)
	if !e.parseRequest(data, l.paths, from) {
		return false, nil
	}
	e.response.reset()
	l.server.Handler.ServeHTTP(&e.response, &e.request)
	_, err = connection.Write(e.response.encode(now))
	return true, err
}

// replayingConnection returns bytes that were already read before any others.
type replayingConnection struct {
	net.Conn
	reader io.Reader
}

func (c *replayingConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// secureReplayingConnection lets net/http set Request.TLS.
type secureReplayingConnection struct {
	replayingConnection
	state *tls.ConnectionState
}

func (c *secureReplayingConnection) ConnectionState() tls.ConnectionState { return *c.state }

func unread(connection net.Conn, data []byte, state *tls.ConnectionState) net.Conn {
	replaying := replayingConnection{connection, io.MultiReader(bytes.NewReader(data), connection)}
	if state != nil {
		return &secureReplayingConnection{replaying, state}
	}
	return &replaying
}
