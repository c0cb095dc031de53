package connection

import (
	"cmp"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A server looks for idle connections at sweepInterval, and at evictionInterval while it is at its limit.
const (
	sweepInterval    = time.Second
	evictionInterval = sweepInterval / 4
)

// idleConnection is a connection that has received nothing since activeAt.
type idleConnection struct {
	connection *Conn
	owner      connectionOwner
	activeAt   time.Time
	// descriptor is the connection's key in a loop, and handed its key in the handoffTable.
	descriptor int
	handed     net.Conn
}

// connectionOwner is an event loop, or the handoffTable.
type connectionOwner interface {
	// visitIdle calls visit for each connection that has no request in progress.
	visitIdle(visit func(idleConnection))
	// closeIfIdle closes the connection unless it has been closed or has received anything, and reports whether it did.
	closeIfIdle(idleConnection) bool
}

// SetIdleTimeout shortens the server's IdleTimeout for c, until its next request. c may be nil, and any goroutine may call this.
func (c *Conn) SetIdleTimeout(timeout time.Duration) {
	if c != nil {
		c.idleTimeout.Store(int64(timeout))
	}
}

// SetEvictionTimeout sets the silence after which a server at its limit may close a connection. It must exceed the interval between a
// client's messages. Until the first call, the server evicts nothing.
func (s *Server) SetEvictionTimeout(timeout time.Duration) { s.evictionTimeout.Store(int64(timeout)) }

// sweepPeriodically runs until the server stops.
func (s *Server) sweepPeriodically() {
	ticker := time.NewTicker(evictionInterval)
	defer ticker.Stop()
	for sweptAt := time.Now(); s.ctx.Err() == nil; <-ticker.C {
		if now := time.Now(); now.Sub(sweptAt) >= sweepInterval || s.OpenConnections.Load() >= s.capacity.limit {
			sweptAt = now
			s.sweepConnections(now)
		}
		s.capacity.updateFullness()
	}
}

// sweepConnections closes the connections whose idle timeout has passed. At the limit, it then evicts those that have been idle longest.
// A client that has lost its address or its balancer sends no FIN, so silence is the only sign of a dead connection.
func (s *Server) sweepConnections(now time.Time) {
	evictionTimeout := time.Duration(s.evictionTimeout.Load())
	mayEvict := evictionTimeout > 0 && (s.IsFull() || s.OpenConnections.Load() >= s.capacity.limit)
	var expired, evictable []idleConnection
	classify := func(idle idleConnection) {
		idleTime := now.Sub(idle.activeAt)
		switch {
		case idleTime >= min(s.http.IdleTimeout, cmp.Or(time.Duration(idle.connection.idleTimeout.Load()), s.http.IdleTimeout)):
			expired = append(expired, idle)
		case mayEvict && idleTime >= evictionTimeout:
			evictable = append(evictable, idle)
		}
	}
	s.handed.visitIdle(classify)
	for _, loop := range s.loops {
		loop.visitIdle(classify)
	}
	for _, idle := range expired {
		idle.closeAndCount(&s.ExpiredConnections)
	}
	slices.SortFunc(evictable, func(a, b idleConnection) int { return a.activeAt.Compare(b.activeAt) })
	for _, idle := range evictable {
		if s.OpenConnections.Load() <= s.capacity.getFreeMark() {
			break
		}
		idle.closeAndCount(&s.EvictedConnections)
	}
}

func (i idleConnection) closeAndCount(counter *atomic.Int64) {
	if i.owner.closeIfIdle(i) {
		counter.Add(1)
	}
}

// isUnchanged must be called with the lock of i.owner. A connection with unread input only seems idle, as after a pause of the process.
func (i idleConnection) isUnchanged() bool {
	if !i.connection.activeAt.Equal(i.activeAt) {
		return false
	}
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(i.descriptor), Events: unix.POLLIN}}, 0)
	return count == 0
}

func (l *Loop) visitIdle(visit func(idleConnection)) {
	l.Do(func() {
		for descriptor, c := range l.connections {
			visit(idleConnection{connection: c, owner: l, activeAt: c.activeAt, descriptor: descriptor})
		}
	})
}

func (l *Loop) closeIfIdle(idle idleConnection) (isClosed bool) {
	l.Do(func() {
		// The connection may have left this loop, so its fields are read only after the lookup.
		if isClosed = l.connections[idle.descriptor] == idle.connection && idle.isUnchanged(); isClosed {
			idle.connection.Close()
		}
	})
	return isClosed
}
