package client

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// HandshakeSlot keeps all handshakes but one out of the scheduler's queue. In a storm, an event loop on the same thread would
// otherwise wait there for seconds.
type HandshakeSlot struct {
	mutex     sync.Mutex
	maxWaitMs atomic.Int64
}

// acquire yields with the slot, so that the other runnable handshakes find it taken.
func (s *HandshakeSlot) acquire() {
	startedAt := time.Now()
	s.mutex.Lock()
	runtime.Gosched()
	if waitMs := time.Since(startedAt).Milliseconds(); waitMs > s.maxWaitMs.Load() {
		s.maxWaitMs.Store(waitMs)
	}
}

func (s *HandshakeSlot) release() { s.mutex.Unlock() }

// TakeMaxWaitMs returns the longest wait for the slot since the previous call.
func (s *HandshakeSlot) TakeMaxWaitMs() int64 { return s.maxWaitMs.Swap(0) }
