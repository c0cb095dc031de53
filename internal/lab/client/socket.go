package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/gobwas/ws"
)

// keepAliveTimeout is the longest time for which a module that reports waits for a directive.
const keepAliveTimeout = 12 * time.Second

// ComputeNextDeadline returns the time at which the module replaces its WebSocket unless another directive follows r. r
// arrived at receivedAt, and names the report of sentAt.
func (r *Reply) ComputeNextDeadline(sentAt, receivedAt time.Time) time.Time {
	interval := time.Duration(r.TTLSeconds) * time.Second
	remaining := time.Duration(r.Grant[0].UntilMs)*time.Millisecond - receivedAt.Sub(sentAt)
	if isRenewalAhead := remaining > 2*interval+time.Second; isRenewalAhead {
		return receivedAt.Add(min(remaining-interval, keepAliveTimeout))
	}
	return receivedAt.Add(keepAliveTimeout)
}

// Socket is a module player's WebSocket. One goroutine may send while another reads.
type Socket struct {
	*Conn
	receivedSequence uint32
}

// Report is one message of a module player.
type Report struct {
	Number uint32
	// Sequence is that of the last directive that the player took, ElapsedMs ago.
	Sequence  uint32
	ElapsedMs int64
	// Pathway is "-" for none.
	Pathway string
	CMCD    []byte
}

// OpenSocket upgrades c, by deadline, with the query of /v1/socket.
func (c *Conn) OpenSocket(query string, deadline time.Time) (*Socket, error) {
	_ = c.SetDeadline(deadline)
	unread, _, err := ws.Dialer{}.Upgrade(c.Conn, &url.URL{Host: c.host, Path: "/v1/socket", RawQuery: query})
	if status, isRefused := errors.AsType[ws.StatusError](err); isRefused {
		return nil, fmt.Errorf("%w: %w", ErrInvalidReply, status)
	}
	if err != nil {
		return nil, err
	}
	if unread != nil {
		return nil, fmt.Errorf("%w: a frame precedes the first report", ErrInvalidReply)
	}
	return &Socket{Conn: c}, c.SetDeadline(time.Time{})
}

// SendReport writes report as one frame.
func (s *Socket) SendReport(report Report) error {
	text := fmt.Appendf(nil, "%d %d %d %s %s", report.Number, report.Sequence, max(0, report.ElapsedMs), report.Pathway, report.CMCD)
	frame := bytes.NewBuffer(make([]byte, 0, ws.MaxHeaderSize+len(text)))
	_ = ws.WriteFrame(frame, ws.MaskFrameInPlace(ws.NewTextFrame(text)))
	_, err := s.Write(frame.Bytes())
	return err
}

// HasDelivered reports whether ReadDirective has returned a directive.
func (s *Socket) HasDelivered() bool { return s.receivedSequence > 0 }

// ReadFrame reads one frame of a server.
func ReadFrame(reader io.Reader) (frame ws.Frame, err error) {
	const maxBytes = 4096
	frame.Header, err = ws.ReadHeader(reader)
	if err != nil {
		return frame, err
	}
	if frame.Header.Length > maxBytes {
		return frame, fmt.Errorf("%w: a frame has %d bytes, expected at most %d", ErrInvalidReply, frame.Header.Length, maxBytes)
	}
	frame.Payload = make([]byte, frame.Header.Length)
	_, err = io.ReadFull(reader, frame.Payload)
	return frame, err
}

// ReadDirective waits for the next directive. It returns io.EOF if the edge sends the player away.
func (s *Socket) ReadDirective() (*Reply, error) {
	frame, err := ReadFrame(s.reader)
	if err != nil {
		return nil, err
	}
	if frame.Header.OpCode == ws.OpClose {
		status, reason := ws.ParseCloseFrameData(frame.Payload)
		if status == ws.StatusGoingAway {
			return nil, io.EOF
		}
		return nil, fmt.Errorf("%w: close status %d: %s", ErrInvalidReply, status, reason)
	}
	reply, err := ParseReply(frame.Payload)
	if err != nil {
		return nil, err
	}
	s.receivedSequence++
	if reply.Sequence != s.receivedSequence || reply.ReportNumber == 0 || reply.DeadlineMs <= 0 || len(reply.Grant) == 0 {
		return nil, fmt.Errorf("%w: expected X-SEQUENCE %d, X-REPORT, X-DEADLINE-MS and X-GRANT in %q", ErrInvalidReply, s.receivedSequence, frame.Payload)
	}
	return reply, nil
}
