package host

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
)

// Limits of the admin address.
const (
	// maxAdminConnectionCount leaves most of a default limit of 1,024 descriptors to peers and storage.
	maxAdminConnectionCount = 256
	maxAdminHeaderBytes     = 32 << 10
	adminReadHeaderTimeout  = 5 * time.Second
	adminReadTimeout        = 30 * time.Second
	// adminWriteTimeout exceeds the slowest operation. The handlers of pprof extend it by a profile's duration.
	adminWriteTimeout = time.Minute
	adminIdleTimeout  = 2 * time.Minute
)

// newAdminServer returns a server that holds at most maxAdminConnectionCount connections. Beyond that, it closes the
// least recently used one that has presented no valid token, so such connections cannot lock an operator out.
func newAdminServer(handler http.Handler, isAuthenticated func(*http.Request) bool, logger *slog.Logger) *http.Server {
	type connectionKey struct{}
	table := &connectionTable{entries: map[net.Conn]*list.Element{}}
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			table.markUsed(request.Context().Value(connectionKey{}).(net.Conn), isAuthenticated(request))
			handler.ServeHTTP(writer, request)
		}),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			table.addConnection(connection)
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				table.removeConnection(connection)
			}
		},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug), MaxHeaderBytes: maxAdminHeaderBytes,
		ReadHeaderTimeout: adminReadHeaderTimeout, ReadTimeout: adminReadTimeout, WriteTimeout: adminWriteTimeout, IdleTimeout: adminIdleTimeout,
	}
}

// connectionTable holds each open connection in one of two lists, which are in order of last use.
type connectionTable struct {
	mutex                    sync.Mutex
	entries                  map[net.Conn]*list.Element
	anonymous, authenticated list.List
}

func (t *connectionTable) addConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.entries) >= maxAdminConnectionCount {
		evicted := cmp.Or(t.anonymous.Front(), t.authenticated.Front()).Value.(net.Conn)
		t.unlinkConnection(evicted)
		// Closing the TLS layer would wait to write an alert.
		if secured, isTLS := evicted.(*tls.Conn); isTLS {
			evicted = secured.NetConn()
		}
		_ = evicted.Close()
	}
	t.entries[connection] = t.anonymous.PushBack(connection)
}

func (t *connectionTable) markUsed(connection net.Conn, isAuthenticated bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries[connection] == nil {
		return
	}
	t.unlinkConnection(connection)
	if isAuthenticated {
		t.entries[connection] = t.authenticated.PushBack(connection)
	} else {
		t.entries[connection] = t.anonymous.PushBack(connection)
	}
}

func (t *connectionTable) removeConnection(connection net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unlinkConnection(connection)
}

// unlinkConnection requires t.mutex.
func (t *connectionTable) unlinkConnection(connection net.Conn) {
	if element := t.entries[connection]; element != nil {
		// Remove ignores an element of another list.
		t.anonymous.Remove(element)
		t.authenticated.Remove(element)
		delete(t.entries, connection)
	}
}

func (h *Host) mountProfiler() {
	credentials := []pki.Credential{pki.Admin}
	// An edge need not see the admin token, and the token that it does see reads no other role's memory.
	if h.Self.Role == config.RoleEdge {
		credentials = append(credentials, pki.NodeAPI)
	}
	for path, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		h.Admin.Handle("GET /debug/pprof/"+path, h.Secrets.RequireToken(handler, credentials...))
	}
}

// startAdminServer serves h.Admin on the node's admin address.
func (h *Host) startAdminServer(serveErrors chan<- error) (*http.Server, error) {
	listener, err := Listen(h.Self.AdminAddress)
	if err != nil {
		return nil, err
	}
	if !pki.IsPlaintext(h.Self.AdminAddress) {
		listener = tls.NewListener(listener, h.Secrets.NewServerConfig())
	}
	server := newAdminServer(h.Admin, func(request *http.Request) bool { return h.Secrets.IdentifyToken(request) != "" }, h.Logger)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			serveErrors <- err
		}
	}()
	return server, nil
}
