package connection

import (
	"context"
	"net/netip"
	"sync"
	"time"
)

const (
	// backlogPerProcessor is 2 to 8 s of handshakes, depending on the certificate's key.
	backlogPerProcessor = 4096
	// maxBacklogAge covers clients whose departure a balancer or the network does not pass on.
	maxBacklogAge = 5 * time.Second
	// overloadBacklogAge is the wait for a handshake that counts as full load.
	overloadBacklogAge = time.Second
)

// waitingClient is an accepted connection of which nothing has been read.
type waitingClient struct {
	descriptor int
	address    netip.AddrPort
	acceptedAt time.Time
}

// backlog is a bounded stack. Under overload a queue would serve each client just after it has timed out.
type backlog struct {
	mutex    *sync.Mutex
	clients  []waitingClient
	maxCount int
	maxAge   time.Duration
	// pushed has an element if a client may have been added since the last pop.
	pushed chan struct{}
}

func newBacklog(processorCount int) backlog {
	return backlog{mutex: &sync.Mutex{}, maxCount: processorCount * backlogPerProcessor, maxAge: maxBacklogAge, pushed: make(chan struct{}, 1)}
}

// push adds client. It removes the oldest one if the backlog overflows, if that one has expired, or if mustEvict is set.
func (b *backlog) push(client waitingClient, mustEvict bool) (oldest waitingClient, isEvicted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.clients = append(b.clients, client)
	oldest = b.clients[0]
	isEvicted = mustEvict || len(b.clients) > b.maxCount || client.acceptedAt.Sub(oldest.acceptedAt) > b.maxAge
	if isEvicted {
		b.clients = b.clients[1:]
	}
	select {
	case b.pushed <- struct{}{}:
	default:
	}
	return oldest, isEvicted
}

// getLoad returns the oldest client's wait, as a multiple of overloadBacklogAge.
func (b *backlog) getLoad() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.clients) == 0 {
		return 0
	}
	return float64(time.Since(b.clients[0].acceptedAt)) / float64(overloadBacklogAge)
}

// waitForClient returns false if there is no client and ctx is done.
func (b *backlog) waitForClient(ctx context.Context) bool {
	for b.isEmpty() {
		select {
		case <-b.pushed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (b *backlog) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.clients) == 0
}

func (b *backlog) popNewest() (newest waitingClient, exists bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	last := len(b.clients) - 1
	if last < 0 {
		return waitingClient{}, false
	}
	newest = b.clients[last]
	b.clients = b.clients[:last]
	return newest, true
}
