// Package client is the network side of one player, for load generators: a connection to an edge that carries steering
// polls or a WebSocket. It checks each reply against the documented protocol, and shares no code with the edge's encoder.
package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// readBufferSize holds the header of a reply.
const readBufferSize = 512

// Dialer opens connections.
type Dialer struct {
	// TLS is nil for plain HTTP.
	TLS *tls.Config
}

// NewCheapDialer returns a dialer for one server that halves the client's work of a handshake. It verifies each certificate
// against roots only once, and prepares no post-quantum key, which an edge would not select.
func NewCheapDialer(roots *x509.CertPool, serverName string) Dialer {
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
	return Dialer{TLS: &tls.Config{ServerName: serverName, InsecureSkipVerify: true, VerifyConnection: verify, CurvePreferences: []tls.CurveID{tls.X25519}}}
}

// Conn is a connection to an edge. After an error, the caller must close it.
type Conn struct {
	net.Conn
	reader *bufio.Reader
	host   string
}

// Dial connects to address, and completes the TLS handshake, by deadline.
func (d Dialer) Dial(ctx context.Context, address string, deadline time.Time) (*Conn, error) {
	dialer := &net.Dialer{Deadline: deadline, KeepAlive: -1}
	dial := dialer.DialContext
	if d.TLS != nil {
		dial = (&tls.Dialer{NetDialer: dialer, Config: d.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: connection, reader: bufio.NewReaderSize(connection, readBufferSize), host: address}, nil
}

// Poll requests /v1/steer with query, and waits for the reply until deadline.
func (c *Conn) Poll(query string, deadline time.Time) (*Reply, error) {
	_ = c.SetDeadline(deadline)
	_, err := fmt.Fprintf(c, "GET /v1/steer?%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: steer-load\r\nAccept: */*\r\n\r\n", query, c.host)
	if err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%w: status %d with the body %.200q", ErrInvalidReply, response.StatusCode, body)
	}
	reply, err := ParseReply(body)
	if err != nil {
		return nil, err
	}
	reply.ClosesConnection = response.Close
	return reply, nil
}
