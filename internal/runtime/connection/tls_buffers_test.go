package connection

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestReleasingTLSBuffersLosesNoByte(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	clientEnd, serverEnd := net.Pipe()
	go func() {
		client := tls.Client(clientEnd, anyCertificate)
		_, _ = io.WriteString(client, "first")
		_, _ = io.WriteString(client, " second")
		_ = client.Close()
	}()
	secure := tls.Server(serverEnd, source.TLS)
	_, err := secure.Read(make([]byte, 1))
	require.NoError(t, err)
	if byteCount := releaseTLSBuffers(secure); byteCount < 2048 {
		t.Errorf("released %d bytes, expected at least 2048", byteCount)
	}
	if rest, err := io.ReadAll(secure); string(rest) != "irst second" {
		t.Errorf("read %q with the error %v, expected the rest of both records", rest, err)
	}
}
