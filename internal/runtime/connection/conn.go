package connection

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Conn is a connection of an event loop. Only that loop's Handler may call its methods, unless they say otherwise.
// They do nothing once it is closed.
type Conn struct {
	// Value belongs to the Handler.
	Value any
	// loop is nil while the connection is with net/http, and once it is closed.
	loop *Loop
	// stream is the socket, or the TLS connection on it.
	stream        net.Conn
	socket        socket
	remoteAddress string
	openedAt      time.Time
	activeAt      time.Time
	// idleTimeout is a time.Duration, or 0 for that of the server.
	idleTimeout atomic.Int64
	isAdmitted  atomic.Bool
	// unparsed is the start of a WebSocket frame, and fragments that of a message.
	unparsed, fragments       []byte
	isWebSocket, isFragmented bool
}

// secureState stands for the details of any TLS connection, which would take memory in each.
var secureState = &tls.ConnectionState{HandshakeComplete: true}

func (c *Conn) getTLSState() *tls.ConnectionState {
	if _, isSecure := c.stream.(*tls.Conn); isSecure {
		return secureState
	}
	return nil
}

// GetAge returns the time since the connection was accepted.
func (c *Conn) GetAge() time.Duration { return time.Since(c.openedAt) }

// Respond sends the response that write produces, whose header values must need no escaping. The header "Connection"
// closes the connection afterwards.
func (c *Conn) Respond(write func(http.ResponseWriter)) {
	l := c.loop
	if l == nil {
		return
	}
	l.response.reset(c)
	write(&l.response)
	c.send(l.response.encode(l.now))
	if len(l.response.header["Connection"]) > 0 {
		c.Close()
	}
}

func (c *Conn) send(data []byte) {
	if _, err := c.stream.Write(data); err != nil {
		c.loop.server.UnwritableConnections.Add(1)
		c.Close()
	}
}

// Close closes the connection at once.
func (c *Conn) Close() {
	if l := c.loop; l != nil {
		l.remove(c)
		_ = c.stream.Close()
		l.handler.Release(c)
	}
}
