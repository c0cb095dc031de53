package connection

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/netip"

	"github.com/pires/go-proxyproto"
)

// nginx writes an IPv4 destination into a TCP6 header if a balancer in front of it has named an IPv6 client.
func init() { proxyproto.V1AcceptIPv4InTCP6 = true }

// readProxyHeader consumes a PROXY protocol header of version 1 or 2, if the connection starts with one, and takes its
// source as the socket's address. A balancer's own health check names no source.
func (s *socket) readProxyHeader() error {
	reader := bufio.NewReader(s)
	header, err := proxyproto.Read(reader)
	if err != nil && !errors.Is(err, proxyproto.ErrNoProxyProtocol) {
		return fmt.Errorf("read the PROXY header: %w", err)
	}
	if buffered, _ := reader.Peek(reader.Buffered()); len(buffered) > 0 {
		s.unread = bytes.Clone(buffered)
	}
	if header == nil || header.Command.IsLocal() {
		return nil
	}
	if source, _, isTCP := header.TCPAddrs(); isTCP {
		s.address = netip.AddrPortFrom(source.AddrPort().Addr().Unmap(), source.AddrPort().Port())
	}
	return nil
}

// takeUnread moves the bytes that followed the PROXY header to buffer.
func (s *socket) takeUnread(buffer []byte) (length int) {
	length = copy(buffer, s.unread)
	if s.unread = s.unread[length:]; len(s.unread) == 0 {
		s.unread = nil
	}
	return length
}
