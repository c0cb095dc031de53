package httpapi

import (
	"net/http"
	"time"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
)

// minBalancedAge is the age from which an edge behind a balancer closes a connection to send its player to a peer. If
// every edge would rather not serve, that limits the rate of handshakes.
const minBalancedAge = 10 * time.Second

// loopHandler collects the polls and WebSocket reports of one event loop, and enters the core once for each batch.
type loopHandler struct {
	server *Server
	loop   *connection.Loop
	// polls and senders are parallel.
	polls   []polling.Poll
	senders []sender
	// sockets is keyed by route.
	sockets      map[uint32]*socket
	socketNumber uint32
	buffer       []byte
}

// sender is where the reply to a poll goes.
type sender struct {
	connection *connection.Conn
	target     reloadTarget
	origin     string
}

// NewLoopHandler returns the handler of loop. It must be called in the order of the loops, before they run.
func (s *Server) NewLoopHandler(loop *connection.Loop) connection.Handler {
	handler := &loopHandler{server: s, loop: loop, sockets: map[uint32]*socket{}}
	s.loopHandlers = append(s.loopHandlers, handler)
	return handler
}

// TakeRequest implements connection.Handler.
func (h *loopHandler) TakeRequest(c *connection.Conn, request *http.Request) bool {
	switch {
	case len(request.URL.RawQuery) > maxQueryBytes || request.URL.Path != SteerPath && request.URL.Path != CMCDPath:
		return false
	// A player sends these two on the connection of its polls, which would otherwise leave the loop.
	case request.Method == http.MethodOptions:
		respond(c, request, handlePreflight)
		return true
	case request.Method == http.MethodPost && request.URL.Path == CMCDPath:
		respond(c, request, h.server.handleCMCD)
		return true
	case request.Method != http.MethodGet || request.URL.Path != SteerPath:
		return false
	case len(request.Header[MayDeclineHeader]) > 0:
		respond(c, request, h.server.handleSteer)
		return true
	}
	var poll polling.Poll
	h.buffer = append(h.buffer[:0], request.URL.RawQuery...)
	target, isAuthorized := h.server.parsePoll(request, h.buffer, &poll)
	if !isAuthorized || target.hasNewerSettings {
		respond(c, request, h.server.handleSteer)
		return true
	}
	h.polls = append(h.polls, poll)
	h.senders = append(h.senders, sender{c, target, request.Header.Get("Origin")})
	return true
}

func respond(c *connection.Conn, request *http.Request, handle http.HandlerFunc) {
	c.Respond(func(writer http.ResponseWriter) {
		allowOrigin(writer, request.Header.Get("Origin"))
		handle(writer, request)
	})
}

// Flush implements connection.Handler.
func (h *loopHandler) Flush() {
	if len(h.polls) == 0 {
		return
	}
	var hasBetterPeer bool
	h.server.options.Do(func(now clock.Millis, edge Edge) {
		edge.HandlePolls(now, h.polls)
		hasBetterPeer = edge.ShouldRedirect(now)
	})
	for index, from := range h.senders {
		p := &h.polls[index]
		shouldClose := p.UsePeer && h.server.options.BehindBalancer && from.connection.GetAge() >= minBalancedAge
		if s, isSocket := from.connection.Value.(*socket); isSocket {
			h.answerReport(s, p, shouldClose)
			continue
		}
		from.connection.Respond(func(writer http.ResponseWriter) {
			allowOrigin(writer, from.origin)
			applyConnectionLimits(writer, from.connection, from.target, p, hasBetterPeer)
			if shouldClose {
				writer.Header().Set("Connection", "close")
			}
			h.buffer = h.server.writeReply(writer, h.buffer[:0], from.target, p)
		})
	}
	clear(h.senders)
	h.polls = h.polls[:0]
	h.senders = h.senders[:0]
}

// Release implements connection.Handler.
func (h *loopHandler) Release(c *connection.Conn) {
	if s, isSocket := c.Value.(*socket); isSocket {
		delete(h.sockets, s.route)
	}
}
