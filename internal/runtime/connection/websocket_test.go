package connection

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"

	labclient "kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/require"
)

func dialWebSocket(t *testing.T, address string) net.Conn {
	connection, _, _, err := ws.Dial(t.Context(), "ws://"+address+"/socket")
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(2*time.Minute)))
	return connection
}

func TestMessagesSurviveAnySplitAndFragmentation(t *testing.T) {
	_, address := startServer(t, nil, time.Hour)
	connection := dialWebSocket(t, address)
	var data []byte
	for _, frame := range []ws.Frame{
		ws.NewFrame(ws.OpText, false, []byte("a")), ws.NewPingFrame([]byte("p")), ws.NewFrame(ws.OpContinuation, true, []byte("b")), ws.NewTextFrame([]byte("c")),
	} {
		data = append(data, ws.MustCompileFrame(ws.MaskFrame(frame))...)
	}
	for split := range data {
		for _, part := range [][]byte{data[:split], data[split:]} {
			_, err := connection.Write(part)
			require.NoError(t, err)
			time.Sleep(2 * tickInterval)
		}
		for _, expected := range []string{"p", "ab", "c"} {
			if frame, err := labclient.ReadFrame(connection); err != nil || string(frame.Payload) != expected {
				t.Fatalf("split %d: payload %q and error %v, expected %q", split, frame.Payload, err, expected)
			}
		}
	}
}

func TestBadFrameEndsTheConnectionWithItsReason(t *testing.T) {
	_, address := startServer(t, nil, time.Hour)
	for expected, header := range map[ws.StatusCode]ws.Header{
		ws.StatusProtocolError: {Fin: true, OpCode: ws.OpText},
		ws.StatusMessageTooBig: {Fin: true, OpCode: ws.OpText, Masked: true, Length: 1 << 40},
	} {
		connection := dialWebSocket(t, address)
		require.NoError(t, ws.WriteHeader(connection, header))
		frame, err := labclient.ReadFrame(connection)
		require.NoError(t, err)
		if code, reason := ws.ParseCloseFrameData(frame.Payload); code != expected || reason == "" {
			t.Errorf("status %d with reason %q, expected %d and a reason", code, reason, expected)
		}
	}
}

func TestPlainRequestForAWebSocketKeepsItsConnection(t *testing.T) {
	_, address := startServer(t, nil, time.Minute)
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	for range 2 {
		_, err = io.WriteString(connection, "GET /socket HTTP/1.1\r\nHost: edge\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusBadRequest {
			t.Fatalf("the status is %d, expected 400", response.StatusCode)
		}
	}
}
