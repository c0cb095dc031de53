package connection

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"kiwara.example/steer/internal/lab/require"
)

const proxyLine = "PROXY TCP4 203.0.113.9 192.0.2.10 50123 443\r\n"

// prefixedConn sends prefix in the same packet as its first write.
type prefixedConn struct {
	net.Conn
	prefix string
}

func (c *prefixedConn) Write(data []byte) (int, error) {
	_, err := c.Conn.Write(append([]byte(c.prefix), data...))
	c.prefix = ""
	return len(data), err
}

func trustProxies(isTrusted bool) func(*Server) {
	return func(s *Server) { s.IsTrustedProxy = func(netip.Addr) bool { return isTrusted } }
}

func TestProxyHeaderNamesTheClient(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	client := net.TCPAddrFromAddrPort(netip.MustParseAddrPort("[2001:db8::9]:50123"))
	binary := proxyproto.HeaderProxyFromAddrs(2, client, client)
	require.NoError(t, binary.SetTLVs([]proxyproto.TLV{{Type: proxyproto.PP2_TYPE_NOOP, Value: make([]byte, 300)}}))
	binaryHeader, err := binary.Format()
	require.NoError(t, err)
	localHeader, err := proxyproto.HeaderProxyFromAddrs(2, nil, nil).Format()
	require.NoError(t, err)
	expectedByHeader := map[string]string{
		proxyLine: "203.0.113.9:50123", string(binaryHeader): client.String(), string(localHeader): "", "PROXY UNKNOWN\r\n": "", "": "",
		"PROXY TCP6 2001:db8::9 192.0.2.10 50123 443\r\n": client.String(),
	}
	for _, configuration := range []*tls.Config{nil, {Certificates: source.TLS.Certificates}} {
		_, address := startServer(t, configuration, time.Minute, trustProxies(true))
		for header, expected := range expectedByHeader {
			for _, request := range []string{postRequest, strings.Replace(postRequest, "/fast", "/other", 1)} {
				var stream net.Conn = &prefixedConn{connect(t, address), header}
				if configuration != nil {
					stream = tls.Client(stream, anyCertificate)
				}
				fmt.Fprint(stream, request)
				response, err := http.ReadResponse(bufio.NewReader(stream), nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				if actual, expected := response.Header.Get("X-Client"), cmp.Or(expected, stream.LocalAddr().String()); actual != expected {
					t.Errorf("the client is %q after the header %q, expected %q", actual, header, expected)
				}
			}
		}
	}
}

func TestProxyHeaderIsRefusedIfUntrustedOrMalformed(t *testing.T) {
	_, address := startServer(t, nil, time.Minute, trustProxies(false))
	c := connect(t, address)
	fmt.Fprint(c, proxyLine+plainRequest)
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("an untrusted client's header gets status %d, expected 400", response.StatusCode)
	}
	_, address = startServer(t, nil, time.Minute, trustProxies(true))
	c = connect(t, address)
	fmt.Fprint(c, "PROXY TCP4 example\r\n"+plainRequest)
	c.expectClosed()
}
