package connection

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// acceptRetryDelay follows a failure to accept, such as for a lack of memory.
const acceptRetryDelay = 50 * time.Millisecond

// StopAccepting refuses new connections, so that a balancer tries another edge. The others are still served.
func (s *Server) StopAccepting() { _ = s.listener.Close() }

// acceptConnections fills the backlog until StopAccepting.
func (s *Server) acceptConnections() {
	raw, _ := s.listener.SyscallConn()
	_ = raw.Control(func(listener uintptr) { configureListener(int(listener)) })
	for {
		var waiting waitingClient
		var address unix.Sockaddr
		var err error
		if raw.Read(func(listener uintptr) bool {
			waiting.descriptor, address, err = acceptNonblocking(int(listener))
			return !errors.Is(err, unix.EAGAIN)
		}) != nil {
			return
		}
		if err != nil {
			s.http.ErrorLog.Printf("accept a connection: %v", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		waiting.address = convertAddress(address)
		waiting.acceptedAt = time.Now()
		lacksDescriptor := s.OpenConnections.Add(1) > s.capacity.acceptLimit
		if lacksDescriptor {
			s.RefusedConnections.Add(1)
		}
		if oldest, isEvicted := s.backlog.push(waiting, lacksDescriptor); isEvicted {
			s.dropClient(oldest)
		}
	}
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}

func (s *Server) dropClient(waiting waitingClient) {
	_ = unix.Close(waiting.descriptor)
	s.OpenConnections.Add(-1)
	s.DroppedConnections.Add(1)
}

// startHandshakes gives each free slot to the newest client that is still waiting.
func (s *Server) startHandshakes() {
	// A slot that was taken before there is a client would block a slow handshake that needs one to continue.
	for s.backlog.waitForClient(s.ctx) {
		s.handshakeSlots <- struct{}{}
		// The scheduler runs the goroutine that a released slot wakes before any that the network has woken. Without this
		// call, one processor would start every waiting handshake before it finishes one.
		runtime.Gosched()
		waiting, exists := s.backlog.popNewest()
		if !exists {
			<-s.handshakeSlots
			continue
		}
		if s.ctx.Err() != nil || time.Since(waiting.acceptedAt) > s.backlog.maxAge || s.tlsConfig != nil && hasPeerClosed(waiting.descriptor) {
			s.dropClient(waiting)
			<-s.handshakeSlots
			continue
		}
		go s.establishConnection(waiting)
	}
}

// computeHandshakeTime returns the time for which a loop must sleep after a batch of batchTime, so that waiting handshakes get a quarter
// of its processor. They start one after another, and each would otherwise wait for two or three of the loop's time slices.
func (s *Server) computeHandshakeTime(batchTime time.Duration) time.Duration {
	if s.backlog.isEmpty() {
		return 0
	}
	// batchTime includes any pause of the process.
	return min(batchTime/3, tickInterval)
}

// establishConnection is called with a handshake slot, which it releases.
func (s *Server) establishConnection(waiting waitingClient) {
	c := &Conn{socket: socket{descriptor: waiting.descriptor, address: waiting.address, server: s}, openedAt: waiting.acceptedAt}
	c.stream = &c.socket
	var secure *tls.Conn
	if s.tlsConfig != nil {
		secure = tls.Server(&c.socket, s.tlsConfig)
		c.stream = secure
	}
	if err := c.socket.runHandshake(s.IsTrustedProxy != nil && s.IsTrustedProxy(waiting.address.Addr()), secure); err != nil {
		s.http.ErrorLog.Printf("handshake with %s: %v", waiting.address, err)
		s.FailedHandshakes.Add(1)
		_ = c.socket.Close()
		return
	}
	c.socket.isEstablished = true
	s.capacity.establishedCount.Add(1)
	c.remoteAddress = c.socket.address.String()
	if secure != nil && secure.ConnectionState().NegotiatedProtocol == "h2" {
		s.handOff(c, secure)
	} else {
		s.serveHTTP1(c)
	}
}

func (s *Server) serveHTTP1(c *Conn) {
	if len(s.loops) == 0 {
		s.handOff(c, c.stream)
	} else {
		s.selectLoop().add(c)
	}
}

// handOff gives c to net/http, which sees it as connection.
func (s *Server) handOff(c *Conn, connection net.Conn) {
	c.socket.startBlocking()
	s.handed.add(connection, c)
	select {
	case s.handoff.connections <- connection:
	case <-s.ctx.Done():
		_ = c.socket.Close()
	}
}
