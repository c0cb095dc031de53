package connection

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	labclient "kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/require"
)

// writeRecorder is a connection that keeps each write.
type writeRecorder struct {
	net.Conn
	writes [][]byte
}

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(data))
	return len(data), nil
}

func TestAllPingsOfOneReadAreAnsweredInOneWrite(t *testing.T) {
	const pingCount = 2000
	loop, stream := &Loop{}, &writeRecorder{}
	loop.serveFrames(&Conn{loop: loop, stream: stream}, bytes.Repeat(ws.MustCompileFrame(ws.MaskFrame(ws.NewPingFrame(nil))), pingCount))
	if len(stream.writes) != 1 || !bytes.Equal(stream.writes[0], bytes.Repeat(ws.CompiledPong, pingCount)) {
		t.Errorf("%d pings caused %d writes, expected one with all pongs", pingCount, len(stream.writes))
	}
}

func TestMessageBeyondTheReadBufferGetsItsCloseStatus(t *testing.T) {
	_, address := startServer(t, nil, time.Hour)
	connection := dialWebSocket(t, address)
	_, err := connection.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame(make([]byte, 20_000)))))
	require.NoError(t, err)
	frame, err := labclient.ReadFrame(connection)
	require.NoError(t, err)
	if code, _ := ws.ParseCloseFrameData(frame.Payload); code != ws.StatusMessageTooBig {
		t.Errorf("close status %d, expected %d", code, ws.StatusMessageTooBig)
	}
}

func TestEventLoopTakesAtMost100HeaderFields(t *testing.T) {
	_, address := startServer(t, nil, time.Hour)
	for fieldCount, expectedStatus := range map[int]int{100: http.StatusAccepted, 101: http.StatusRequestHeaderFieldsTooLarge} {
		var fields strings.Builder
		for index := range fieldCount - 1 {
			fmt.Fprintf(&fields, "X%d: 1\r\n", index)
		}
		c := connect(t, address)
		fmt.Fprintf(c, "GET /fast HTTP/1.1\r\nHost: example.com\r\n%s\r\n", &fields)
		response, err := http.ReadResponse(bufio.NewReader(c), nil)
		require.NoError(t, err)
		_ = response.Body.Close()
		if response.StatusCode != expectedStatus {
			t.Errorf("%d header fields got the status %d, expected %d", fieldCount, response.StatusCode, expectedStatus)
		}
	}
}
