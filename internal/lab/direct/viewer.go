package direct

import (
	"errors"
	"time"

	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
)

// pauseGap is the time without a message from which a player counts as paused.
const pauseGap = 8 * time.Second

// viewer is the network state of one player. Its methods are called with Client.mutex held.
type viewer struct {
	client       *Client
	session      uint64
	firstAddress plant.ReturnAddress

	// link is nil while the player has no connection and makes none.
	link *link
	// state is the signed state of the last directive that a module has taken. token replaces it until there is one.
	state, token string
	// opensSocket means that a module's next connection is a WebSocket. Otherwise it is a poll.
	opensSocket bool
	// polled is the reply to a module's poll, until a report shows whether the module took it.
	polled receivedDirective
	// answeredAt is the time of the last reply, or of the first message after a pause.
	sentAt, answeredAt time.Time
	// hasFailed is set from the loss of a connection until the next reply.
	hasFailed, hasLeft bool
}

// link is one connection of a player.
type link struct {
	viewer *viewer
	edge   *edgeTarget
	// connection is nil until the handshake has ended, and after idleErr has ended it between two polls.
	connection *client.Conn
	descriptor int
	idleErr    error
	// isBusy is set during a handshake and a poll. A player sends nothing else meanwhile.
	isBusy bool
	// address is that of the message that fails with the connection.
	address plant.ReturnAddress
	poll    pendingPoll
	// socket is nil for a connection that polls.
	socket *socketState
}

// selectLink returns the link to target, which may be new, or nil if the player cannot send now.
func (v *viewer) selectLink(target *edgeTarget) *link {
	now := time.Now()
	if now.Sub(v.sentAt) > pauseGap {
		v.answeredAt = now
	}
	v.sentAt = now
	if v.link != nil && v.link.edge != target {
		v.closeLink()
	}
	if v.link == nil {
		v.link = &link{viewer: v, edge: target}
	}
	if v.hasLeft || v.link.isBusy {
		return nil
	}
	return v.link
}

func (v *viewer) closeLink() {
	if v.link != nil {
		v.closeConnection(v.link)
	}
	v.link = nil
}

func (v *viewer) closeConnection(l *link) {
	if l.connection != nil {
		v.client.countConnections(-1)
		v.client.removeLink(l)
		_ = l.connection.Close()
		l.connection = nil
	}
}

// dial gives l its connection in the background, as a WebSocket unless socketQuery is empty. It then calls finish, unless the
// player has closed l.
func (v *viewer) dial(l *link, socketQuery string, deadline time.Time, finish func(error)) {
	l.isBusy = true
	c := v.client
	go func() {
		connection, err := l.edge.dialer.Dial(c.ctx, l.edge.address, deadline)
		if err == nil && socketQuery != "" {
			err = connection.OpenSocket(socketQuery, deadline)
		}
		var descriptor int
		if err == nil {
			descriptor, err = connection.StopBlocking()
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		l.isBusy = false
		if err == nil && v.link == l {
			l.connection, l.descriptor = connection, descriptor
			c.countConnections(1)
			err = c.addLink(l)
		} else if connection != nil {
			_ = connection.Close()
		}
		if socketQuery != "" {
			l.socket = &socketState{}
		}
		if v.link == l {
			finish(err)
		}
	}()
}

// readReplies handles all that the connection of l has received.
func (v *viewer) readReplies(l *link) {
	for l.connection != nil {
		var err error
		if l.socket != nil {
			err = v.readDirective(l)
		} else {
			err = v.readResponse(l)
		}
		if err == nil {
			continue
		}
		if !errors.Is(err, client.ErrWouldBlock) {
			v.endLink(l, err)
		}
		return
	}
}

// endLink handles the error that has ended the connection of l.
func (v *viewer) endLink(l *link, err error) {
	hasTimedOut := l.socket != nil && errors.Is(err, errReplyTimeout) && l.connection.HasDelivered()
	switch {
	case l.socket == nil && !l.isBusy && !errors.Is(err, client.ErrInvalidReply):
		// The player notices at its next poll.
		v.closeConnection(l)
		l.idleErr = err
	case hasTimedOut && time.Since(v.sentAt) > l.socket.reportInterval+player.ReplyTimeout.Duration():
		// A module that stops reporting closes its socket itself.
		v.closeLink()
	case hasTimedOut:
		v.opensSocket = true
		v.failLink(l, err)
		v.client.Enqueue(l.address.ReportAtOnce)
	default:
		v.failLink(l, err)
	}
}

// failLink closes l, which is v.link, and sends the player to another edge.
func (v *viewer) failLink(l *link, err error) {
	v.closeLink()
	if !v.hasFailed {
		v.client.progress.DisconnectedCount++
	}
	v.hasFailed = true
	v.client.failMessage(l.address, err)
}

// endOutage follows each reply, and the end of the session.
func (v *viewer) endOutage(at time.Time) {
	if v.hasFailed {
		v.client.progress.DisconnectedCount--
		v.client.progress.Outages.Record(at.Sub(v.answeredAt))
	}
	v.hasFailed = false
	v.answeredAt = at
}

func (v *viewer) leave() {
	v.hasLeft = true
	v.endOutage(v.sentAt)
	v.closeLink()
}

// formatCredential returns the query that authenticates a module's next connection.
func (v *viewer) formatCredential() string {
	if v.state != "" {
		return "state=" + v.state
	}
	return v.token
}

// connectEarly connects a viewer of time 0. After a failure, its first message connects again.
func (v *viewer) connectEarly(target *edgeTarget, initial *plant.InitialPlayer) {
	if v.link != nil {
		return
	}
	v.link = &link{viewer: v, edge: target, address: initial.ReturnAddress}
	if initial.HasSocket {
		v.token = v.client.formatTokenQuery(&initial.State)
	}
	v.dial(v.link, v.token, time.Now().Add(requestTimeout), func(err error) {
		if err != nil {
			v.client.recordInvalidReply(err)
			v.closeLink()
		}
	})
}
