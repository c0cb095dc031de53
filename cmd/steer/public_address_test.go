package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/pires/go-proxyproto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// requestModule sends a PROXY header and a request over TLS, and reports whether the session was resumed.
func (s shell) requestModule(address string, configuration *tls.Config) (didResume bool) {
	s.Helper()
	connection, err := net.Dial("tcp", address)
	require.NoError(s, err)
	defer connection.Close()
	require.NoError(s, connection.SetDeadline(time.Now().Add(launchertest.Timeout)))
	_, err = proxyproto.HeaderProxyFromAddrs(2, connection.LocalAddr(), connection.RemoteAddr()).WriteTo(connection)
	require.NoError(s, err)
	secure := tls.Client(connection, configuration)
	fmt.Fprint(secure, "GET /v1/player.js HTTP/1.1\r\nHost: example.com\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(secure), nil)
	require.NoError(s, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		s.Errorf("%s answers with status %d, expected 200", address, response.StatusCode)
	}
	return secure.ConnectionState().DidResume
}

// sendOptionsProbe returns the status and body of the response, or the error.
func sendOptionsProbe(url string) string {
	request, _ := http.NewRequest(http.MethodOptions, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func testEdgesBehindBalancer(s shell) {
	var ports launcher.Ports
	defer ports.Close()
	s.runCommand("init")
	deployment := s.replacePorts(".", &ports)
	deployment.Audience.TrustedProxies = []string{"127.0.0.0/8"}
	var edges []config.Node
	for index, node := range deployment.Nodes {
		if node.Role == config.RoleEdge {
			edges = append(edges, node)
			// This address is on no interface, and nothing connects to it.
			deployment.Nodes[index].PublicAddress = fmt.Sprintf("192.0.2.%d:443", index)
		}
	}
	data, err := deployment.Marshal()
	require.NoError(s, err)
	require.NoError(s, os.WriteFile(s.getPath("deployment.yaml"), data, 0o644))
	certificate, key, _ := bytes.Cut([]byte(s.readFile("secrets/nodes/edge-1.pem")), []byte("-----END CERTIFICATE-----\n"))
	require.NoError(s, os.WriteFile(s.getPath("tls.crt"), append(bytes.Clone(certificate), "-----END CERTIFICATE-----\n"...), 0o600))
	require.NoError(s, os.WriteFile(s.getPath("tls.key"), key, 0o600))
	s.requireFailure("edge --name edge-1 --public-key tls.key", "--public-key needs --public-certificate")

	client := &tls.Config{InsecureSkipVerify: true, ServerName: "example.com", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	for index, edge := range edges {
		command := s.startCommand(fmt.Sprintf("edge --name %s --behind-balancer --public-certificate tls.crt --public-key tls.key --public-listen %s --shutdown-delay 1h",
			edge.Name, edge.PublicAddress), edge.Name+".log")
		s.waitForText(edge.Name+".log", "node started")
		if reply := sendOptionsProbe("http://" + edge.AdminAddress + "/healthz"); !strings.HasPrefix(reply, "200 ") {
			s.Errorf("OPTIONS /healthz gets %q, expected status 200", reply)
		}
		require.NoError(s, command.Process.Signal(syscall.SIGTERM))
		launchertest.WaitUntil(s, "the edge is unready", func() bool {
			reply := sendOptionsProbe("http://" + edge.AdminAddress + "/readyz")
			return strings.HasPrefix(reply, "503 ") && strings.Contains(reply, "it is stopping")
		})
		if actual, expected := s.requestModule(edge.PublicAddress, client), index > 0; actual != expected {
			s.Errorf("resumption at %s is %t, expected %t", edge.Name, actual, expected)
		}
		require.NoError(s, command.Process.Kill())
		_ = command.Wait()
	}
}
