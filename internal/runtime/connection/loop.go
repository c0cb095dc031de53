package connection

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/runtime/poller"
)

const (
	// MaxLoopCount bounds Loop.Index.
	MaxLoopCount = 64
	// tickInterval is the least time between two batches of a loop that keeps up. See journal/edge-wakeups.md.
	tickInterval = 20 * time.Millisecond
	// maxBatchLength bounds the time for which a batch holds the edge's core, and keeps it in the processor's cache.
	maxBatchLength = 256
	// bufferSize is the most that a loop reads from one connection at a time.
	bufferSize = 16 << 10
	// A loop gets new connections until it has preferredConnectionCount, or is busy for preferredBusyShare of the time.
	preferredConnectionCount = 16384
	preferredBusyShare       = 0.5
)

// Loop is one goroutine that serves many connections.
type Loop struct {
	// Index numbers the loops of a server from 0.
	Index  int
	server *Server
	poller int
	events [maxBatchLength]poller.Event
	// added wakes a loop that has no connection.
	added           chan struct{}
	connectionCount atomic.Int64
	isBusy          atomic.Bool
	// busyTime is a time.Duration since measuredAt, which only takeBusyShare uses.
	busyTime   atomic.Int64
	measuredAt time.Time

	// mutex guards the fields below, and the connections.
	mutex       sync.Mutex
	handler     Handler
	connections map[int]*Conn
	now         time.Time
	input       [bufferSize]byte
	output      bytes.Buffer
	frameReader bytes.Reader
	request     requestParser
	response    response
	// pongs are the unsent answers to the pings of pingSender, which may be nil.
	pongs      bytes.Buffer
	pingSender *Conn
}

func newLoop(server *Server) (*Loop, error) {
	descriptor, err := poller.Open()
	if err != nil {
		return nil, err
	}
	return &Loop{
		Index: len(server.loops), server: server, poller: descriptor, added: make(chan struct{}, 1),
		measuredAt: time.Now(), connections: map[int]*Conn{},
		request: requestParser{header: http.Header{}}, response: response{header: http.Header{}},
	}, nil
}

// Do calls action as if it were a method of the loop's Handler.
func (l *Loop) Do(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.now = time.Now()
	action()
}

// add serves c, starting with any bytes that TLS has already buffered.
func (l *Loop) add(c *Conn) {
	if secure, isSecure := c.stream.(*tls.Conn); isSecure {
		releaseTLSBuffers(secure)
	}
	l.Do(func() {
		c.loop = l
		l.connections[c.socket.descriptor] = c
		l.connectionCount.Add(1)
		select {
		case l.added <- struct{}{}:
		default:
		}
		if l.server.ctx.Err() != nil || poller.Add(l.poller, c.socket.descriptor) != nil {
			c.Close()
			return
		}
		l.serveConnection(c)
		l.handler.Flush()
	})
}

func (l *Loop) remove(c *Conn) {
	c.loop = nil
	delete(l.connections, c.socket.descriptor)
	l.connectionCount.Add(-1)
}

// run polls at each tick. To wait for the poller instead would wake a thread for each packet, or for each tick wake the
// runtime's monitor too. See journal/connections.md.
func (l *Loop) run() {
	defer func() { _ = unix.Close(l.poller) }()
	ctx := l.server.ctx
	for ctx.Err() == nil {
		if l.connectionCount.Load() == 0 {
			select {
			case <-l.added:
			case <-ctx.Done():
			}
		}
		l.runTick()
	}
	// The requests that have already arrived are still answered.
	for range l.connectionCount.Load()/maxBatchLength + 1 {
		l.serveBatch()
	}
	l.closeConnections()
}

// runTick serves one batch, and waits for the next tick unless more connections are ready.
func (l *Loop) runTick() {
	startedAt := time.Now()
	isFull := l.serveBatch()
	elapsed := time.Since(startedAt)
	var idleTime time.Duration
	if !isFull {
		idleTime = max(0, tickInterval-elapsed)
	}
	time.Sleep(max(idleTime, l.server.computeHandshakeTime(elapsed)))
	// A sleep that ends late has waited for a processor.
	l.busyTime.Add(int64(time.Since(startedAt) - idleTime))
}

func (l *Loop) serveBatch() (isFull bool) {
	count := poller.ListReady(l.poller, l.events[:])
	l.Do(func() {
		var ready [maxBatchLength]*Conn
		// The processor overlaps the cache misses of this loop.
		for index := range count {
			ready[index] = l.connections[poller.GetDescriptor(&l.events[index])]
		}
		for _, c := range ready[:count] {
			if c != nil && c.loop == l {
				l.serveConnection(c)
			}
		}
		l.handler.Flush()
	})
	return count == maxBatchLength
}

// serveConnection reads and handles what c has received.
func (l *Loop) serveConnection(c *Conn) {
	defer func() {
		if recovered := recover(); recovered != nil {
			l.server.http.ErrorLog.Printf("panic serving %s: %v\n%s", c.remoteAddress, recovered, debug.Stack())
			c.Close()
		}
	}()
	c.socket.isDrained = false
	c.activeAt = l.now
	length := copy(l.input[:], c.unparsed)
	c.unparsed = nil
	var err error
	for err == nil && length < bufferSize {
		var added int
		added, err = c.stream.Read(l.input[length:])
		length += added
	}
	switch {
	case !c.isWebSocket && length > 0:
		// If the client has also closed its side, the poller reports the connection again.
		l.serveRequest(c, l.input[:length])
	case length == bufferSize:
		l.refuseFlood(c, l.input[:])
	case errors.Is(err, poller.ErrWouldBlock):
		l.serveFrames(c, l.input[:length])
	case errors.Is(err, io.EOF):
		// A client that has closed its side needs no TLS alert.
		_ = c.socket.Close()
		c.Close()
	default:
		c.Close()
	}
}

func (l *Loop) serveRequest(c *Conn, data []byte) {
	c.SetIdleTimeout(0)
	if l.request.parse(data, c) && l.handler.TakeRequest(c, &l.request.request) {
		return
	}
	poller.Remove(l.poller, c.socket.descriptor)
	l.remove(c)
	go l.server.handOff(c, newHandedConn(c, data))
}

func (l *Loop) closeConnections() {
	l.Do(func() {
		for _, c := range l.connections {
			c.Close()
		}
	})
}

func (l *Loop) hasRoom() bool {
	return l.connectionCount.Load() < preferredConnectionCount && !l.isBusy.Load()
}

func (l *Loop) takeBusyShare() float64 {
	now := time.Now()
	share := min(1, float64(l.busyTime.Swap(0))/float64(now.Sub(l.measuredAt)))
	l.measuredAt = now
	l.isBusy.Store(share > preferredBusyShare)
	return share
}
