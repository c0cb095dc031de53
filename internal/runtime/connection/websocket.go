package connection

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/gobwas/ws"
)

// MaxMessageBytes is the size of the longest WebSocket message that a client may send.
const MaxMessageBytes = 4 << 10

// Upgrade answers a WebSocket handshake that came through a Server, and moves its connection to an event loop with
// value as its Value. It answers a malformed request with an error.
func Upgrade(writer http.ResponseWriter, request *http.Request, value any) {
	// The library's refusal closes the connection without saying so, and any but a WebSocket client would use that again.
	if !strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
		http.Error(writer, "the header Upgrade must be websocket", http.StatusBadRequest)
		return
	}
	hijacked, buffered, _, err := ws.UpgradeHTTP(request, writer)
	if hijacked == nil {
		return
	}
	handed, isHanded := hijacked.(interface{ getHanded() *handedConn })
	// A client must wait for the response before it sends a frame.
	if err != nil || !isHanded || buffered.Reader.Buffered() > 0 || handed.getHanded().original.socket.stopBlocking() != nil {
		_ = hijacked.Close()
		return
	}
	c := handed.getHanded().original
	c.Value = value
	c.isWebSocket = true
	c.socket.server.selectLoop().add(c)
}

// SendText sends a WebSocket message.
func (c *Conn) SendText(message []byte) { c.sendFrame(ws.NewTextFrame(message)) }

// CloseWebSocket tells the client why the connection ends, and closes it.
func (c *Conn) CloseWebSocket(code ws.StatusCode, reason string) {
	c.sendFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(code, reason)))
	c.Close()
}

func (c *Conn) sendFrame(frame ws.Frame) {
	if l := c.loop; l != nil {
		c.sendPongs()
		l.output.Reset()
		_ = ws.WriteFrame(&l.output, frame)
		c.send(l.output.Bytes())
	}
}

// sendPongs answers all pings of one read with one system call, so that a ping costs the loop no more than its parsing.
func (c *Conn) sendPongs() {
	if l := c.loop; l != nil && l.pingSender == c {
		l.pingSender = nil
		c.send(l.pongs.Bytes())
	}
}

// refuseFlood ends a WebSocket whose pending input exceeds data, which fills the loop's buffer. It discards a bounded part
// of the rest, because closing a socket with unread input resets it, and the client may then miss the close frame.
func (l *Loop) refuseFlood(c *Conn, data []byte) {
	const maxDiscardedBytes = 16 * bufferSize
	_, _ = io.CopyN(io.Discard, c.stream, maxDiscardedBytes)
	l.serveFrames(c, data)
	c.CloseWebSocket(ws.StatusMessageTooBig, "a client may send at most 16 KiB at once")
}

// serveFrames handles the complete frames of data, and keeps the rest.
func (l *Loop) serveFrames(c *Conn, data []byte) {
	defer c.sendPongs()
	for len(data) > 0 && c.loop != nil {
		l.frameReader.Reset(data)
		header, err := ws.ReadHeader(&l.frameReader)
		if err == nil {
			err = c.checkFrameHeader(header)
		}
		rest := data[len(data)-l.frameReader.Len():]
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err == nil && header.Length > int64(len(rest)):
			c.unparsed = bytes.Clone(data)
			return
		case errors.Is(err, errMessageTooLong):
			c.CloseWebSocket(ws.StatusMessageTooBig, err.Error())
		case err != nil:
			c.CloseWebSocket(ws.StatusProtocolError, err.Error())
		default:
			ws.Cipher(rest[:header.Length], header.Mask, 0)
			l.serveFrame(c, header, rest[:header.Length])
			data = rest[header.Length:]
		}
	}
}

var errMessageTooLong = errors.New("a message may have at most 4096 bytes")

func (c *Conn) checkFrameHeader(header ws.Header) error {
	if header.Length > int64(MaxMessageBytes-len(c.fragments)) {
		return errMessageTooLong
	}
	state := ws.StateServerSide
	if c.isFragmented {
		state |= ws.StateFragmented
	}
	return ws.CheckHeader(header, state)
}

func (l *Loop) serveFrame(c *Conn, header ws.Header, payload []byte) {
	switch {
	case header.OpCode == ws.OpPing:
		if l.pingSender != c {
			l.pingSender = c
			l.pongs.Reset()
		}
		_ = ws.WriteFrame(&l.pongs, ws.NewPongFrame(payload))
	case header.OpCode == ws.OpPong:
	case header.OpCode == ws.OpClose:
		c.CloseWebSocket(ws.StatusNormalClosure, "")
	case !header.Fin:
		c.isFragmented = true
		c.fragments = append(c.fragments, payload...)
	default:
		if c.isFragmented {
			payload = append(c.fragments, payload...)
			c.fragments = nil
			c.isFragmented = false
		}
		l.handler.TakeMessage(c, payload)
	}
}
