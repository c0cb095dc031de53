package connection

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Handler serves the connections of one event loop. Its methods are never called concurrently, and must not block.
type Handler interface {
	// TakeRequest returns false to leave request to net/http. Otherwise it must call c.Respond by the end of the next
	// Flush. It may retain the strings of request, and nothing else of it.
	TakeRequest(c *Conn, request *http.Request) bool
	// TakeMessage takes a WebSocket message, which it may modify and must not retain.
	TakeMessage(c *Conn, message []byte)
	// Flush follows each batch of requests and messages.
	Flush()
	// Release is called once c has been closed.
	Release(c *Conn)
}

// Counters are a server's totals and its number of open connections.
type Counters struct {
	OpenConnections atomic.Int64
	// Handshakes counts those that completed, and DroppedConnections those that were closed before one started.
	Handshakes, FailedHandshakes, DroppedConnections atomic.Int64
	// RefusedConnections is the part of DroppedConnections for which there was no descriptor, and ShedConnections counts the
	// failures of Conn.Admit.
	RefusedConnections, ShedConnections atomic.Int64
	// These count the connections that were closed for their idle timeout, to make room, and after a failed write.
	ExpiredConnections, EvictedConnections, UnwritableConnections atomic.Int64
}

// Server accepts connections for its event loops and an http.Server.
type Server struct {
	Counters
	// IsTrustedProxy is nil, or reports whether a connection from address may start with a PROXY protocol header. Set it before Serve.
	IsTrustedProxy func(address netip.Addr) bool

	http      *http.Server
	tlsConfig *tls.Config
	loops     []*Loop
	backlog   backlog
	// handshakeSlots has an element for each handshake that is using a processor. One of several stays free for the loops.
	handshakeSlots chan struct{}
	handoff        handoffListener
	handed         handoffTable
	capacity       capacity
	// evictionTimeout is a time.Duration.
	evictionTimeout atomic.Int64
	// ctx ends when the http.Server shuts down.
	ctx      context.Context
	listener *os.File
}

// NewServer returns the server of listener. server must have a Handler, an ErrorLog, a ReadHeaderTimeout and an
// IdleTimeout, and serves TLS if it has a TLSConfig. Closing it or shutting it down also stops the result. If
// newHandler is nil, net/http serves every request.
func NewServer(server *http.Server, listener *net.TCPListener, newHandler func(*Loop) Handler) (*Server, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	// Unlike a listener, a file can wait for a connection without accepting it into the runtime's poller.
	file, err := listener.File()
	err = errors.Join(err, listener.Close())
	if err != nil {
		return nil, err
	}
	processorCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	s := &Server{
		http: server, listener: file, backlog: newBacklog(processorCount), handshakeSlots: make(chan struct{}, max(1, processorCount-1)),
		handed: handoffTable{connections: map[net.Conn]*Conn{}},
	}
	s.SetDescriptorCount(int64(min(limit.Cur, 1<<30)))
	if server.TLSConfig != nil {
		// The server's order decides. HTTP/2 costs three times as much, so only a client with nothing else gets it.
		server.TLSConfig.NextProtos = []string{"http/1.1", "h2"}
		s.tlsConfig = server.TLSConfig.Clone()
		// A post-quantum exchange adds a third to a handshake, and nothing on these connections stays secret for years.
		s.tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}
	}
	server.ConnContext = s.handed.buildContext
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		trackRequests(connection, state)
		s.handed.recordState(connection, state)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.ctx = ctx
	s.handoff = handoffListener{address: listener.Addr(), connections: make(chan net.Conn), done: ctx.Done(), cancel: cancel}
	for newHandler != nil && len(s.loops) < min(processorCount, MaxLoopCount) {
		loop, err := newLoop(s)
		if err != nil {
			return nil, err
		}
		loop.handler = newHandler(loop)
		s.loops = append(s.loops, loop)
	}
	return s, nil
}

// Serve returns http.ErrServerClosed once the http.Server has been closed or shut down, and the loops have answered
// the requests that had arrived by then.
func (s *Server) Serve() error {
	defer s.StopAccepting()
	var loops sync.WaitGroup
	defer loops.Wait()
	for _, loop := range s.loops {
		loops.Go(loop.run)
	}
	go s.sweepPeriodically()
	go s.startHandshakes()
	go s.acceptConnections()
	return s.http.Serve(&s.handoff)
}

// TakeLoad returns the share of the time since the last call for which the busiest loop was working. It includes the
// time in which the loop waited for a processor, so it also shows a limit that the process does not know of. A
// backlog of handshakes can raise the result above 1.
func (s *Server) TakeLoad() float64 {
	share := s.backlog.getLoad()
	for _, loop := range s.loops {
		share = max(share, loop.takeBusyShare())
	}
	return share
}

// selectLoop fills the loops in order, because a wake-up costs less for each request of a large batch.
func (s *Server) selectLoop() *Loop {
	if index := slices.IndexFunc(s.loops, (*Loop).hasRoom); index >= 0 {
		return s.loops[index]
	}
	return slices.MinFunc(s.loops, func(a, b *Loop) int { return int(a.connectionCount.Load() - b.connectionCount.Load()) })
}
