// Package client is the network side of one player, for load generators: a connection to an edge that carries steering
// polls or a WebSocket. It checks each reply against the documented protocol, and shares no code with the edge's encoder.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// messageBuffer holds the longest valid message.
type messageBuffer [4096]byte

var buffers = sync.Pool{New: func() any { return &messageBuffer{} }}

// Dialer opens connections.
type Dialer struct {
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// slot is set by NewCheapDialer.
	slot *HandshakeSlot
}

// NewCheapDialer returns a dialer for one server that halves the client's work of a handshake. It verifies each certificate
// against roots only once, and prepares no post-quantum key, which an edge would not select.
func NewCheapDialer(roots *x509.CertPool, serverName string, slot *HandshakeSlot) Dialer {
	var verified atomic.Pointer[x509.Certificate]
	verify := func(state tls.ConnectionState) error {
		certificate := state.PeerCertificates[0]
		if certificate.Equal(verified.Load()) {
			return nil
		}
		_, err := certificate.Verify(x509.VerifyOptions{Roots: roots, DNSName: serverName})
		if err == nil {
			verified.Store(certificate)
		}
		return err
	}
	return Dialer{
		TLS:  &tls.Config{ServerName: serverName, InsecureSkipVerify: true, VerifyConnection: verify, CurvePreferences: []tls.CurveID{tls.X25519}},
		slot: slot,
	}
}

// Conn is a connection to an edge. After an error other than a timeout, the caller must close it.
type Conn struct {
	// Conn is transport, records, or a tls.Conn on transport.
	net.Conn
	transport transport
	records   recordConn
	// unparsed has been received and not returned. readErr is the error that follows it.
	unparsed []byte
	readErr  error
	host     string
	// directiveCount is the number of directives that a WebSocket has delivered.
	directiveCount uint32
}

// Dial connects to address, and completes the TLS handshake, by deadline.
func (d Dialer) Dial(ctx context.Context, address string, deadline time.Time) (*Conn, error) {
	dialer := &net.Dialer{Deadline: deadline, KeepAlive: -1, Control: allowAllPorts}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Conn{transport: transport{Conn: connection}, host: address}
	c.Conn = &c.transport
	if d.TLS == nil {
		return c, nil
	}
	configuration := d.TLS.Clone()
	hostName, _, _ := net.SplitHostPort(address)
	configuration.ServerName = cmp.Or(configuration.ServerName, hostName)
	_ = connection.SetDeadline(deadline)
	if err := c.runHandshake(configuration, d.slot); err != nil {
		_ = connection.Close()
		return nil, err
	}
	return c, connection.SetDeadline(time.Time{})
}

// StopBlocking returns the descriptor of c for an event loop. From then on c ignores deadlines, and is not safe for
// concurrent use. When the descriptor is ready, the loop must read until the error is ErrWouldBlock.
func (c *Conn) StopBlocking() (descriptor int, err error) {
	err = c.transport.stopBlocking()
	return c.transport.descriptor, err
}

func cloneRemainder(data []byte) []byte { return append([]byte(nil), data...) }

// readMessage reads until parse has consumed a message. parse returns a size of 0 while its argument is incomplete.
func (c *Conn) readMessage(reply *Reply, parse func(*Conn, []byte, *Reply) (size int, err error)) error {
	buffer := buffers.Get().(*messageBuffer)
	defer buffers.Put(buffer)
	length := copy(buffer[:], c.unparsed)
	for {
		if length > 0 {
			if size, err := parse(c, buffer[:length], reply); size > 0 || err != nil {
				c.unparsed = cloneRemainder(buffer[size:length])
				return err
			}
		}
		if length == len(buffer) {
			return fmt.Errorf("%w: a message exceeds %d bytes", ErrInvalidReply, len(buffer))
		}
		if err := c.readErr; err != nil {
			c.unparsed, c.readErr = cloneRemainder(buffer[:length]), nil
			return err
		}
		var addedLength int
		addedLength, c.readErr = c.Read(buffer[length:])
		length += addedLength
	}
}

// Poll requests /v1/steer with query, and waits for the reply until deadline.
func (c *Conn) Poll(query string, deadline time.Time) (*Reply, error) {
	_ = c.SetDeadline(deadline)
	if err := c.SendPoll([]byte(query)); err != nil {
		return nil, err
	}
	reply := &Reply{}
	return reply, c.ReadResponse(reply)
}

// SendPoll requests /v1/steer with query.
func (c *Conn) SendPoll(query []byte) error {
	buffer := buffers.Get().(*messageBuffer)
	defer buffers.Put(buffer)
	request := append(append(buffer[:0], "GET /v1/steer?"...), query...)
	request = append(append(request, " HTTP/1.1\r\nHost: "...), c.host...)
	_, err := c.Write(append(request, "\r\nUser-Agent: steer-load\r\nAccept: */*\r\n\r\n"...))
	return err
}

// ReadResponse stores the answer to a poll in reply.
func (c *Conn) ReadResponse(reply *Reply) error { return c.readMessage(reply, (*Conn).parseResponse) }

func (*Conn) parseResponse(data []byte, reply *Reply) (size int, err error) {
	bodyLength, closesConnection := -1, false
	_, rest, isComplete := bytes.Cut(data, []byte{'\n'})
	for isComplete && !bytes.HasPrefix(rest, []byte("\r\n")) {
		var line []byte
		line, rest, isComplete = bytes.Cut(rest, []byte{'\n'})
		name, value, hasColon := bytes.Cut(line, []byte{':'})
		switch {
		case isComplete && (!hasColon || line[len(line)-1] != '\r'):
			return 0, fmt.Errorf("%w: the header line %.200q is malformed", ErrInvalidReply, line)
		case bytes.EqualFold(name, []byte("Content-Length")):
			bodyLength, _ = strconv.Atoi(string(bytes.TrimSpace(value)))
		case bytes.EqualFold(name, []byte("Connection")):
			closesConnection = bytes.EqualFold(bytes.TrimSpace(value), []byte("close"))
		}
	}
	if !isComplete {
		return 0, nil
	}
	if bodyLength <= 0 || !bytes.HasPrefix(data, []byte("HTTP/1.1 200 ")) {
		return 0, fmt.Errorf("%w: expected status 200 and Content-Length in %.600q", ErrInvalidReply, data)
	}
	body := rest[len("\r\n"):]
	if len(body) < bodyLength {
		return 0, nil
	}
	err = reply.Parse(body[:bodyLength])
	reply.ClosesConnection = closesConnection
	return len(data) - len(body) + bodyLength, err
}
