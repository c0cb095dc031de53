package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/lab/require"
)

const testTimeout = 30 * time.Second

// heldConn keeps what is written while isHeld is set, so that a test can split TLS records.
type heldConn struct {
	net.Conn
	isHeld bool
	held   []byte
}

func (c *heldConn) Write(data []byte) (int, error) {
	if !c.isHeld {
		return c.Conn.Write(data)
	}
	c.held = append(c.held, data...)
	return len(data), nil
}

// connectionPair is a client that does not block, and a server of crypto/tls.
type connectionPair struct {
	*testing.T
	client     *Conn
	descriptor int
	server     *tls.Conn
	wire       *heldConn
}

func newConnectionPair(t *testing.T, tlsVersion uint16) *connectionPair {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	p := &connectionPair{T: t}
	deadline := time.Now().Add(testTimeout)
	dialErrors := make(chan error)
	go func() {
		var err error
		p.client, err = NewCheapDialer(roots, "127.0.0.1", &HandshakeSlot{}).Dial(t.Context(), listener.Addr().String(), deadline)
		dialErrors <- err
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	p.wire = &heldConn{Conn: accepted}
	p.server = tls.Server(p.wire, &tls.Config{Certificates: certificateSource.TLS.Certificates, MaxVersion: tlsVersion})
	require.NoError(t, errors.Join(accepted.SetDeadline(deadline), p.server.Handshake(), <-dialErrors))
	p.descriptor, err = p.client.StopBlocking()
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.client.Close() })
	p.wire.isHeld = true
	return p
}

// deliverHeld sends the held bytes in chunks, and after each calls read as an event loop does, until the first other error than
// ErrWouldBlock.
func (p *connectionPair) deliverHeld(chunkLength int, read func(*Reply) error) (replyCount int, err error) {
	for chunk := range slices.Chunk(p.wire.held, chunkLength) {
		_, err = p.wire.Conn.Write(chunk)
		require.NoError(p, err)
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, int(testTimeout.Milliseconds()))
		}
		for err = read(&Reply{}); err == nil; err = read(&Reply{}) {
			replyCount++
		}
		if !errors.Is(err, ErrWouldBlock) {
			break
		}
	}
	return replyCount, err
}

func (p *connectionPair) writeDirective(sequence int) {
	text := fmt.Sprintf(`{"X-SEQUENCE":%d,"X-REPORT":1,"X-DEADLINE-MS":1000,%s`, sequence, validReply[1:])
	require.NoError(p, ws.WriteFrame(p.server, ws.NewTextFrame([]byte(text))))
}

func TestDirectivesSurviveAnySplitOfTheStream(t *testing.T) {
	const directiveCount = 30
	for _, tlsVersion := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, chunkLength := range []int{1, 100, 1000, 20_000} {
			p := newConnectionPair(t, tlsVersion)
			for index := range directiveCount {
				p.writeDirective(index + 1)
			}
			require.NoError(t, p.server.CloseWrite())
			require.NoError(t, p.wire.SetDeadline(time.Now().Add(testTimeout)))
			if replyCount, err := p.deliverHeld(chunkLength, p.client.ReadDirective); replyCount != directiveCount || !errors.Is(err, io.EOF) {
				t.Errorf("TLS version %x in chunks of %d bytes: %d directives and %v, expected %d and EOF", tlsVersion, chunkLength, replyCount, err, directiveCount)
			}
		}
	}
}

func TestSkippedOrCorruptDirectiveIsAnError(t *testing.T) {
	for name, sequence := range map[string]int{"skipped": 3, "corrupt": 2} {
		p := newConnectionPair(t, tls.VersionTLS13)
		p.writeDirective(1)
		p.writeDirective(sequence)
		if name == "corrupt" {
			p.wire.held[len(p.wire.held)-1]++
		}
		if replyCount, err := p.deliverHeld(1000, p.client.ReadDirective); replyCount != 1 || errors.Is(err, ErrWouldBlock) {
			t.Errorf("a %s second directive gives %d directives and %v, expected 1 and an error", name, replyCount, err)
		}
	}
}

func TestResponseNeedsStatus200AndAValidBody(t *testing.T) {
	response := fmt.Sprintf("HTTP/1.1 200 OK\r\ncontent-length: %d\r\nVary: Origin\r\n\r\n%s", len(validReply), validReply)
	for valid, broken := range map[string]string{"": "", "200": "503", "content-length": "length", "Vary:": "Vary", `"TTL":2`: `"TTL":0`} {
		p := newConnectionPair(t, tls.VersionTLS13)
		for part := range slices.Chunk([]byte(strings.Replace(response, valid, broken, 1)), 7) {
			_, err := p.server.Write(part)
			require.NoError(t, err)
		}
		replyCount, err := p.deliverHeld(10, p.client.ReadResponse)
		if isValid := valid == broken; errors.Is(err, ErrInvalidReply) == isValid || (replyCount == 1) != isValid {
			t.Errorf("a response with %q in place of %q gives %d replies and %v", broken, valid, replyCount, err)
		}
	}
}

func TestReportIsOneMaskedTextFrame(t *testing.T) {
	p := newConnectionPair(t, tls.VersionTLS13)
	for length := 115; length < 120; length++ {
		cmcd := bytes.Repeat([]byte("x"), length)
		require.NoError(t, p.client.SendReport(Report{Number: 3, Sequence: 2, ElapsedMs: 1, Pathway: "a", CMCD: cmcd}))
		frame, err := ReadFrame(p.server)
		require.NoError(t, errors.Join(err, ws.CheckHeader(frame.Header, ws.StateServerSide)))
		if text := string(ws.UnmaskFrameInPlace(frame).Payload); frame.Header.OpCode != ws.OpText || text != "3 2 1 a "+string(cmcd) {
			t.Errorf("a report with %d bytes of CMCD is the frame %+v with %q", length, frame.Header, text)
		}
	}
}
