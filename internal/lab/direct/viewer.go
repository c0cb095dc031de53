package direct

import (
	"net"
	"sync"
	"time"

	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
)

// pauseGap is the time without a message from which a player counts as paused.
const pauseGap = 8 * time.Second

// viewer is the network state of one player.
type viewer struct {
	client       *Client
	session      uint64
	firstAddress plant.ReturnAddress

	// mutex guards the fields below, and those of link.
	mutex sync.Mutex
	// link is nil while the player has no connection and makes none.
	link *link
	// query authenticates a module's next WebSocket.
	query string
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
	edge *edgeTarget
	// connection is nil until the handshake has ended.
	connection *client.Conn
	// isBusy is set during a handshake and a poll. A player sends nothing else meanwhile.
	isBusy bool
	socket *socketState
}

// selectLink returns the link to target, which may be new, or nil if the player cannot send now. v.mutex is held.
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
		v.link = &link{edge: target}
	}
	if v.hasLeft || v.link.isBusy {
		return nil
	}
	return v.link
}

// closeLink is called with v.mutex held.
func (v *viewer) closeLink() {
	if v.link != nil && v.link.connection != nil {
		v.client.countConnections(-1)
		_ = v.link.connection.Close()
	}
	v.link = nil
}

// dial gives l its connection.
func (v *viewer) dial(l *link, deadline time.Time) error {
	connection, err := l.edge.dialer.Dial(v.client.ctx, l.edge.address, deadline)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.link != l {
		_ = connection.Close()
		return net.ErrClosed
	}
	l.connection = connection
	v.client.countConnections(1)
	return nil
}

// failLink closes l and sends the player to another edge, unless the player has already closed l itself.
func (v *viewer) failLink(l *link, address plant.ReturnAddress, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.link == l {
		v.closeLink()
		v.hasFailed = true
		v.client.failMessage(address, err)
	}
}

// endOutage follows each reply, and the end of the session. v.mutex is held.
func (v *viewer) endOutage(at time.Time) {
	if v.hasFailed {
		v.client.updateStatistics(func(s *Statistics) { s.Outages.Record(at.Sub(v.answeredAt)) })
	}
	v.hasFailed = false
	v.answeredAt = at
}

func (v *viewer) leave() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.hasLeft = true
	v.endOutage(v.sentAt)
	v.closeLink()
}

// connectEarly connects a viewer of time 0. After a failure, its first message connects again.
func (v *viewer) connectEarly(target *edgeTarget, initial *plant.InitialPlayer) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.link != nil {
		return
	}
	l := &link{edge: target, isBusy: true}
	v.link = l
	if initial.HasSocket {
		v.query = v.client.formatTokenQuery(&initial.State)
	}
	query := v.query
	go func() {
		var err error
		if initial.HasSocket {
			err = v.openSocket(l, initial.ReturnAddress, query)
		} else {
			err = v.dial(l, time.Now().Add(requestTimeout))
		}
		v.mutex.Lock()
		defer v.mutex.Unlock()
		l.isBusy = false
		if err != nil && v.link == l {
			v.closeLink()
		}
	}()
}
