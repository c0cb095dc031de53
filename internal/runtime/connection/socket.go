package connection

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/runtime/poller"
)

// socket is a net.Conn that either never waits, for an event loop, or waits like any other, for a goroutine.
type socket struct {
	// file is nil while the socket belongs to an event loop. Otherwise it owns descriptor.
	file       *os.File
	descriptor int
	address    netip.AddrPort
	server     *Server
	isClosed   atomic.Bool
	// unread holds the bytes that were read together with a PROXY header, or nil.
	unread []byte
	// isDrained saves the read that would follow a short one. The loop clears it when the socket is ready.
	isDrained bool
	// holdsSlot is set from the start of a handshake until the server has signed its reply.
	holdsSlot bool
	// isEstablished is set once the socket counts in capacity.establishedCount.
	isEstablished bool
}

func (s *socket) startBlocking() { s.file = os.NewFile(uintptr(s.descriptor), "socket") }

// stopBlocking replaces the descriptor, because closing it is the only way to take it from the runtime's poller.
func (s *socket) stopBlocking() error {
	duplicate, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	_ = s.file.Close()
	s.file = nil
	s.descriptor = duplicate
	return nil
}

// runHandshake is called with a handshake slot, which it releases. secure is nil without TLS.
func (s *socket) runHandshake(isProxy bool, secure *tls.Conn) error {
	s.holdsSlot = true
	defer s.releaseSlot()
	if !isProxy && secure == nil {
		return nil
	}
	s.startBlocking()
	_ = s.SetDeadline(time.Now().Add(s.server.http.ReadHeaderTimeout))
	if isProxy {
		if err := s.readProxyHeader(); err != nil {
			return err
		}
	}
	if secure != nil {
		if err := secure.Handshake(); err != nil {
			return err
		}
		s.server.Handshakes.Add(1)
	}
	return s.stopBlocking()
}

func (s *socket) releaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		<-s.server.handshakeSlots
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.unread != nil {
		return s.takeUnread(buffer), nil
	}
	if s.file != nil && !s.holdsSlot {
		return convertResult(s.file.Read(buffer))
	}
	length, err := s.readAvailable(buffer)
	if s.holdsSlot && errors.Is(err, poller.ErrWouldBlock) {
		// A slow client must not occupy a slot.
		<-s.server.handshakeSlots
		length, err = s.file.Read(buffer)
		s.server.handshakeSlots <- struct{}{}
	}
	return length, err
}

func (s *socket) readAvailable(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, poller.ErrWouldBlock
	}
	length, err := poller.ReadAvailable(s.descriptor, buffer)
	s.isDrained = length < len(buffer)
	return length, err
}

// Write in an event loop fails if data does not fit the kernel's buffer, which holds dozens of replies.
func (s *socket) Write(data []byte) (int, error) {
	if s.file != nil {
		s.releaseSlot()
		return convertResult(s.file.Write(data))
	}
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	}
	length, err := poller.SendBytes(s.descriptor, data)
	if length < len(data) {
		return max(length, 0), errors.Join(io.ErrShortWrite, err)
	}
	return length, nil
}

// convertResult makes a file's timeout a net.Error, as net/http and crypto/tls expect.
func convertResult(length int, err error) (int, error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return length, os.ErrDeadlineExceeded
	}
	return length, err
}

func (s *socket) Close() error {
	if s.isClosed.Swap(true) {
		return net.ErrClosed
	}
	s.server.OpenConnections.Add(-1)
	if s.isEstablished {
		s.server.capacity.establishedCount.Add(-1)
	}
	if s.file != nil {
		return s.file.Close()
	}
	return unix.Close(s.descriptor)
}

func (s *socket) LocalAddr() net.Addr  { return s.server.handoff.address }
func (s *socket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.address) }

// The deadlines apply only outside an event loop. Inside one, these methods return an error and have no effect.
func (s *socket) SetDeadline(at time.Time) error      { return s.file.SetDeadline(at) }
func (s *socket) SetReadDeadline(at time.Time) error  { return s.file.SetReadDeadline(at) }
func (s *socket) SetWriteDeadline(at time.Time) error { return s.file.SetWriteDeadline(at) }
