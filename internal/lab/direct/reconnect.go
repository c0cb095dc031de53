package direct

import (
	"errors"
	"math/rand/v2"
	"time"

	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
)

const (
	// minBackoff and maxBackoff are those of web/player/connection.js.
	minBackoff = time.Second
	maxBackoff = time.Minute
	// earlyPongInterval keeps an edge from closing a socket that is silent until time 0.
	earlyPongInterval = 5 * time.Second
)

// socketSchedule says when a module opens a WebSocket, and when it polls, as in web/player/connection.js.
type socketSchedule struct {
	// opensSocket means that the next report opens a socket.
	// hasLostSocket means that this socket replaces a broken one, so its failure is followed by a poll at once.
	opensSocket, hasLostSocket bool
	// reconnectAt is the time from which the reply to a poll sets opensSocket. backoff is its last mean delay, or 0.
	reconnectAt time.Time
	backoff     time.Duration
	// pollAt is the time before which the module waits for a socket that replaces a silent one.
	pollAt time.Time
	// reportInterval is the TTL of the last directive.
	reportInterval time.Duration
}

func (s *socketSchedule) delayReconnect(now time.Time) {
	s.backoff = min(max(2*s.backoff, minBackoff), maxBackoff)
	s.reconnectAt = now.Add(s.backoff/2 + rand.N(s.backoff))
}

var errEdgeDown = errors.New("the edge has failed the balancer's checks")

// avoidFailedEdge reports whether it has redispatched the message of l, which has no connection. A balancer gives no new connection to
// an edge that has failed its checks, unless all have.
func (v *viewer) avoidFailedEdge(l *link) bool {
	isEdgeDown := v.client.IsEdgeDown
	if v.isRedispatched = !v.isRedispatched && isEdgeDown != nil && isEdgeDown(l.edge.name); v.isRedispatched {
		v.redispatchMessage(l, errEdgeDown)
	}
	return v.isRedispatched
}

// redispatchMessage closes l, and repeats its message at another edge.
func (v *viewer) redispatchMessage(l *link, err error) {
	v.failLink(l, err)
	v.client.Enqueue(l.address.ReportAtOnce)
}

// openSocket sends report on a new WebSocket. Later reports are polls until that is open, and then it gets a new report instead.
func (v *viewer) openSocket(target *edgeTarget, address plant.ReturnAddress, report *player.Report) {
	l := &link{viewer: v, edge: target, address: address, socket: &socketState{}}
	if v.avoidFailedEdge(l) {
		return
	}
	isReportWaiting := v.hasLostSocket
	v.socketLink, v.opensSocket, v.hasLostSocket = l, false, false
	sentAt := v.sentAt
	deadline := sentAt.Add(requestTimeout)
	v.dial(l, deadline, func(err error) {
		if err != nil {
			v.endSocket(l, err)
			if isReportWaiting {
				v.client.Enqueue(address.ReportAtOnce)
			}
			return
		}
		v.client.setDeadline(l, deadline)
		if v.sentAt.Equal(sentAt) {
			v.writeReport(l, address, report, nil, 0)
		} else {
			v.client.Enqueue(address.ReportAtOnce)
		}
	})
}

// endSocket handles the error that has ended the WebSocket of l, or its deadline.
func (v *viewer) endSocket(l *link, err error) {
	now := time.Now()
	isTimeout := errors.Is(err, errReplyTimeout)
	hasDelivered := l.connection != nil && l.connection.HasDelivered()
	maxGap := v.reportInterval + player.ReplyTimeout.Duration()
	if l.socket.mayDefer {
		maxGap += v.reportInterval
	}
	switch {
	case l.socket.isEarly && isTimeout:
		_ = l.connection.SendPong()
		v.client.setDeadline(l, now.Add(earlyPongInterval))
	case (l.socket.isEarly || now.Sub(v.sentAt) > maxGap && hasDelivered) && !errors.Is(err, client.ErrInvalidReply):
		// The module is paused, or has not started.
		v.closeLink(l)
	case isTimeout && hasDelivered:
		v.opensSocket, v.pollAt = true, now.Add(v.reportInterval)
		v.failLink(l, err)
		v.client.Enqueue(l.address.ReportAtOnce)
	case hasDelivered && !errors.Is(err, client.ErrGoingAway) && !errors.Is(err, client.ErrInvalidReply):
		v.opensSocket, v.hasLostSocket = true, true
		v.failLink(l, err)
	case !hasDelivered && v.pollLink != nil:
		// The polls keep their connection, and so their edge.
		v.delayReconnect(now)
		v.closeLink(l)
		v.client.countFailure(err)
	default:
		v.delayReconnect(now)
		v.failLink(l, err)
		if errors.Is(err, client.ErrGoingAway) {
			v.client.Enqueue(l.address.ReportAtOnce)
		}
	}
}
