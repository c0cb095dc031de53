package connection

import "sync/atomic"

const (
	// reservedDescriptorCount is the part of the process's limit that the limit of connections leaves free.
	reservedDescriptorCount = 2048
	// A full server has room again below freeMarkPercent of its limit.
	freeMarkPercent = 95
)

// capacity divides the process's descriptors. With 20,000 of them:
//
//	17,952  limit           the server evicts idle connections, and is full if that is not enough
//	18,464  admissionLimit  Conn.Admit fails, so a further player gets one reply
//	18,976  acceptLimit     a new connection replaces the oldest one that waits for a handshake, or is refused
//
// The rest is for the process's files, links and admin server. The first margin holds the players that arrive until a balancer has
// noticed that the server is full. The second is for the clients that need no admission, and for the handshakes.
type capacity struct {
	limit, admissionLimit, acceptLimit int64
	// establishedCount counts the open connections whose handshake has ended.
	establishedCount atomic.Int64
	isFull           atomic.Bool
}

// SetDescriptorCount replaces the process's limit on open files as the source of the server's limits. Call it before Serve.
func (s *Server) SetDescriptorCount(descriptorCount int64) {
	c := &s.capacity
	reservedCount := min(reservedDescriptorCount, descriptorCount/2)
	c.limit = descriptorCount - reservedCount
	c.admissionLimit = c.limit + reservedCount/4
	c.acceptLimit = c.limit + reservedCount/2
}

func (c *capacity) getFreeMark() int64 { return c.limit * freeMarkPercent / 100 }

func (c *capacity) updateFullness() {
	count := c.establishedCount.Load()
	c.isFull.Store(count >= c.limit || c.isFull.Load() && count > c.getFreeMark())
}

// GetLimit returns the number of connections at which the server is full.
func (s *Server) GetLimit() int64 { return s.capacity.limit }

// IsFull reports whether the connections that cannot be evicted have reached the limit, and have stayed close to it.
func (s *Server) IsFull() bool { return s.capacity.isFull.Load() }

// Admit reports whether the server has room to keep c for a player. If not, the caller must close c after its reply. A connection
// that has been admitted stays so. c may be nil, and any goroutine may call this.
func (c *Conn) Admit() bool {
	if c == nil || c.isAdmitted.Load() {
		return true
	}
	s := c.socket.server
	if s.capacity.establishedCount.Load() > s.capacity.admissionLimit {
		s.ShedConnections.Add(1)
		return false
	}
	c.isAdmitted.Store(true)
	return true
}
