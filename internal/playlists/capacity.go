package playlists

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queueTimeout is the time from a request's start for which it waits for its turn. It is above renderTimeout, and below the time for which
	// a CDN waits for an edge.
	queueTimeout = 850 * time.Millisecond
	// maxQueueLength exceeds the requests of an edge that a slow packager releases at once.
	maxQueueLength = 512
	// maxUnsentBytes bounds the replies that CDNs have yet to read, and sendTimeout the time for which each may stay unread.
	maxUnsentBytes = 256 << 20
	sendTimeout    = 5 * time.Second
)

// errOverloaded means that the CDN must ask the standby, or else let the player ask again. The packager's playlist has no ceiling.
var errOverloaded = errors.New("this server is overloaded")

// buffers has the *bytes.Buffer of replies and downloads. A DVR window makes each about half a megabyte.
var buffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

func takeBuffer() *bytes.Buffer {
	buffer := buffers.Get().(*bytes.Buffer)
	buffer.Reset()
	return buffer
}

// capacity bounds the processors and the memory of a server's replies, so that an edge keeps answering its players.
type capacity struct {
	// slots is a semaphore for splicing and formatting.
	slots       chan struct{}
	queueLength atomic.Int64
	unsentBytes atomic.Int64
	// refusalCount is the number of requests that got errOverloaded.
	refusalCount atomic.Uint64
}

func newSlots() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)) }

// admitRequest refuses a request before it has cost anything.
func (c *capacity) admitRequest() error {
	if c.queueLength.Load() >= maxQueueLength {
		return fmt.Errorf("%w: %d playlists are waiting to be formatted", errOverloaded, maxQueueLength)
	}
	return nil
}

// acquireSlot waits until deadline. After a success, the caller must call releaseSlot.
func (c *capacity) acquireSlot(deadline time.Time) error {
	select {
	case c.slots <- struct{}{}:
		return nil
	default:
	}
	c.queueLength.Add(1)
	defer c.queueLength.Add(-1)
	select {
	case c.slots <- struct{}{}:
		return nil
	case <-time.After(time.Until(deadline)):
		return fmt.Errorf("%w: the playlist could not be formatted within %v", errOverloaded, queueTimeout)
	}
}

func (c *capacity) releaseSlot() { <-c.slots }

// runWithoutSlot lends the caller's slot to other requests during task.
func (c *capacity) runWithoutSlot(task func()) {
	c.releaseSlot()
	defer func() { c.slots <- struct{}{} }()
	task()
}

// reserveBytes counts a reply as unsent. After a success, the caller must call releaseBytes.
func (c *capacity) reserveBytes(byteCount int) error {
	if c.unsentBytes.Add(int64(byteCount)) > maxUnsentBytes {
		c.releaseBytes(byteCount)
		return fmt.Errorf("%w: the CDNs have yet to read %d MiB of playlists", errOverloaded, maxUnsentBytes>>20)
	}
	return nil
}

func (c *capacity) releaseBytes(byteCount int) { c.unsentBytes.Add(-int64(byteCount)) }
