package connection

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
)

// maxHeaderLineCount includes the request line. net/http limits only a header's bytes, and keeps about 100 for each field,
// however short.
const maxHeaderLineCount = 101

// headerLimiter counts the lines of each request's header while net/http reads them.
type headerLimiter struct {
	// isInBody is set from the end of a header until the end of its response.
	isInBody  atomic.Bool
	lineCount int
	isInLine  bool
}

// acceptBytes returns false if data makes the header too long.
func (h *headerLimiter) acceptBytes(data []byte) bool {
	if h.isInBody.Load() {
		return true
	}
	for _, character := range data {
		switch {
		case character == '\n' && h.isInLine:
			h.lineCount++
			h.isInLine = false
		case character == '\n' && h.lineCount > 0:
			return h.lineCount <= maxHeaderLineCount
		case character != '\r' && character != '\n':
			h.isInLine = true
		}
	}
	return h.lineCount <= maxHeaderLineCount
}

// trackRequests tells a connection's headerLimiter where each request starts and ends.
func trackRequests(connection net.Conn, state http.ConnState) {
	handed, isHanded := connection.(interface{ getHanded() *handedConn })
	if !isHanded {
		return
	}
	limiter := &handed.getHanded().header
	if state == http.StateIdle {
		limiter.lineCount = 0
	}
	limiter.isInBody.Store(state != http.StateIdle && state != http.StateNew)
}

func refuseHeader(writer io.Writer) {
	fmt.Fprintf(writer, "HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n"+
		"a request may have at most %d header fields\n", maxHeaderLineCount-1)
}
