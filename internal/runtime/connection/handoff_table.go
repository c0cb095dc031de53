package connection

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// handoffTable lists the connections that net/http has.
type handoffTable struct {
	// mutex also guards the activeAt of each connection, which is zero during a request.
	mutex sync.Mutex
	// connections is keyed by what net/http sees.
	connections map[net.Conn]*Conn
}

type connContextKey struct{}

// FindConn returns the connection of an HTTP handler's arguments, or nil if they are not from a Server. The handler may call only Admit
// and SetIdleTimeout.
func FindConn(writer http.ResponseWriter, request *http.Request) *Conn {
	if buffered, isInLoop := writer.(*response); isInLoop {
		return buffered.connection
	}
	c, _ := request.Context().Value(connContextKey{}).(*Conn)
	return c
}

func (t *handoffTable) add(connection net.Conn, c *Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.activeAt = time.Time{}
	t.connections[connection] = c
}

// buildContext is the http.Server's ConnContext.
func (t *handoffTable) buildContext(ctx context.Context, connection net.Conn) context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return context.WithValue(ctx, connContextKey{}, t.connections[connection])
}

func (t *handoffTable) recordState(connection net.Conn, state http.ConnState) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.connections[connection]
	switch {
	case c == nil:
	case state == http.StateActive:
		c.activeAt = time.Time{}
		c.SetIdleTimeout(0)
	case state == http.StateIdle:
		c.activeAt = time.Now()
	case state != http.StateNew:
		delete(t.connections, connection)
	}
}

func (t *handoffTable) visitIdle(visit func(idleConnection)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection, c := range t.connections {
		if !c.activeAt.IsZero() {
			visit(idleConnection{connection: c, owner: t, activeAt: c.activeAt, descriptor: c.socket.descriptor, handed: connection})
		}
	}
}

// closeIfIdle closes only the socket, because a TLS alert could block.
func (t *handoffTable) closeIfIdle(idle idleConnection) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.connections[idle.handed] == idle.connection && idle.isUnchanged() && idle.connection.socket.Close() == nil
}
