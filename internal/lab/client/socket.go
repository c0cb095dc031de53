package client

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/gobwas/ws"
)

// keepAliveTimeout is the longest time for which a module that reports waits for a directive.
const keepAliveTimeout = 12 * time.Second

// ErrGoingAway is the io.EOF of a socket whose edge sends the player to another one.
var ErrGoingAway = fmt.Errorf("close status %d: %w", ws.StatusGoingAway, io.EOF)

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

// Report is one message of a module player.
type Report struct {
	Number uint32
	// Sequence is that of the last directive that the player took, ElapsedMs ago.
	Sequence  uint32
	ElapsedMs int64
	// Pathway is "-" for none.
	Pathway string
	CMCD    []byte
	// CeilingKbps is 0, or the X-CEILING-KBPS of a directive that the player took before this socket's first.
	CeilingKbps int
	// DeferredPathway and DeferredCMCD are a sample of DeferredAgeMs earlier, unless the first is empty.
	DeferredAgeMs   int64
	DeferredPathway string
	DeferredCMCD    []byte
}

// OpenSocket upgrades c, by deadline, with the query of /v1/socket. The status 503, as of a full edge, is an error but no invalid reply.
func (c *Conn) OpenSocket(query string, deadline time.Time) error {
	_ = c.SetDeadline(deadline)
	unread, _, err := ws.Dialer{}.Upgrade(c.Conn, &url.URL{Host: c.host, Path: "/v1/socket", RawQuery: query})
	if status, isRefused := errors.AsType[ws.StatusError](err); isRefused && status != http.StatusServiceUnavailable {
		return fmt.Errorf("%w: %w", ErrInvalidReply, status)
	}
	if err != nil {
		return err
	}
	if unread != nil {
		return fmt.Errorf("%w: a frame precedes the first report", ErrInvalidReply)
	}
	return c.SetDeadline(time.Time{})
}

// SendReport writes report as one frame.
func (c *Conn) SendReport(report Report) error {
	// A frame of a client has 2 bytes, a further 2 for a length above 125, and 4 of the mask.
	const (
		maxHeaderSize  = 8
		finalTextFrame = 0x80 | byte(ws.OpText)
		maskFlag       = 0x80
		maxShortLength = 125
	)
	buffer := buffers.Get().(*messageBuffer)
	defer buffers.Put(buffer)
	frame := buffer[:maxHeaderSize]
	for _, number := range [...]int64{int64(report.Number), int64(report.Sequence), max(0, report.ElapsedMs)} {
		frame = append(strconv.AppendInt(frame, number, 10), ' ')
	}
	frame = append(append(append(frame, report.Pathway...), ' '), report.CMCD...)
	if report.CeilingKbps != 0 {
		frame = append(strconv.AppendInt(append(frame, `,com.kiwara-cl="`...), int64(report.CeilingKbps), 10), '"')
	}
	if report.DeferredPathway != "" {
		frame = append(strconv.AppendInt(append(frame, '\n'), report.DeferredAgeMs, 10), ' ')
		frame = append(append(append(frame, report.DeferredPathway...), ' '), report.DeferredCMCD...)
	}
	text := frame[maxHeaderSize:]
	binary.BigEndian.PutUint32(frame[4:], rand.Uint32())
	ws.Cipher(text, [4]byte(frame[4:]), 0)
	if len(text) <= maxShortLength {
		frame = frame[2:]
		frame[1] = maskFlag | byte(len(text))
	} else {
		frame[1] = maskFlag | (maxShortLength + 1)
		binary.BigEndian.PutUint16(frame[2:], uint16(len(text)))
	}
	frame[0] = finalTextFrame
	_, err := c.Write(frame)
	return err
}

// SendPong writes a frame that needs no answer.
func (c *Conn) SendPong() error {
	_, err := c.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewPongFrame(nil))))
	return err
}

// HasDelivered reports whether ReadDirective has returned a directive.
func (c *Conn) HasDelivered() bool { return c.directiveCount > 0 }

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

// ReadDirective stores the next directive in reply. It returns io.EOF if the edge has closed the socket.
func (c *Conn) ReadDirective(reply *Reply) error { return c.readMessage(reply, (*Conn).parseFrame) }

func (c *Conn) parseFrame(data []byte, reply *Reply) (size int, err error) {
	reader := bytes.NewReader(data)
	header, err := ws.ReadHeader(reader)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || header.Length > int64(reader.Len()) {
		return 0, nil
	}
	if err = cmp.Or(err, ws.CheckHeader(header, ws.StateClientSide)); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidReply, err)
	}
	size = len(data) - reader.Len() + int(header.Length)
	payload := data[size-int(header.Length) : size]
	if header.OpCode == ws.OpClose {
		status, reason := ws.ParseCloseFrameData(payload)
		switch status {
		case ws.StatusGoingAway:
			return size, ErrGoingAway
		case ws.StatusNormalClosure:
			return size, io.EOF
		}
		return size, fmt.Errorf("%w: close status %d: %s", ErrInvalidReply, status, reason)
	}
	if err := reply.Parse(payload); err != nil {
		return size, err
	}
	c.directiveCount++
	if reply.Sequence != c.directiveCount || reply.ReportNumber == 0 || reply.DeadlineMs <= 0 || len(reply.Grant) == 0 {
		return size, fmt.Errorf("%w: expected X-SEQUENCE %d, X-REPORT, X-DEADLINE-MS and X-GRANT in %q", ErrInvalidReply, c.directiveCount, payload)
	}
	return size, nil
}
