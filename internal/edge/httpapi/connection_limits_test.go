package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// rawClient is one HTTP/1.1 connection.
type rawClient struct {
	t          testing.TB
	connection net.Conn
	reader     *bufio.Reader
}

func dialRaw(t testing.TB, address string) *rawClient {
	opened, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	require.NoError(t, opened.SetDeadline(time.Now().Add(time.Minute)))
	return &rawClient{t, opened, bufio.NewReader(opened)}
}

// sendGet expects the status 200.
func (c *rawClient) sendGet(target string) (body string, isClosing bool) {
	c.t.Helper()
	fmt.Fprintf(c.connection, "GET %s HTTP/1.1\r\nHost: this-edge\r\n\r\n", target)
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	data, err := io.ReadAll(response.Body)
	require.NoError(c.t, errors.Join(err, response.Body.Close()))
	expectEqual(c.t, "status", response.StatusCode, http.StatusOK)
	return string(data), response.Close
}

func (c *rawClient) expectClosed() {
	c.t.Helper()
	if _, err := c.reader.ReadByte(); !errors.Is(err, io.EOF) {
		c.t.Errorf("a read returned %v, expected EOF", err)
	}
}

func TestOnlyAModulesPollShortensTheIdleTimeout(t *testing.T) {
	t.Parallel()
	v := newFixture(t).join()
	address, poll := v.startPublicServer(1024), SteerPath+"?token="+v.token
	standard, module, moduleAfterDownload := dialRaw(t, address), dialRaw(t, address), dialRaw(t, address)
	standard.sendGet(poll)
	moduleAfterDownload.sendGet(ModulePath)
	moduleAfterDownload.sendGet(poll + "&module=1")
	module.sendGet(poll + "&module=1")
	moduleAfterDownload.expectClosed()
	module.expectClosed()
	standard.sendGet(poll)
}

func TestEdgeAboveItsLimitAnswersAFurtherPlayerOnceAndKeepsOtherClients(t *testing.T) {
	const descriptorCount, admissionLimit = 80, 50
	v := newFixture(t).join()
	address, poll := v.startPublicServer(descriptorCount), SteerPath+"?token="+v.token
	var admitted *rawClient
	for range admissionLimit {
		admitted = dialRaw(t, address)
		_, isClosing := admitted.sendGet(poll)
		expectEqual(t, "closing below the limit", isClosing, false)
	}
	for _, hasBetterPeer := range []bool{false, true} {
		v.server.options.Do(func(clock.Millis, Edge) { v.edge.shouldRedirect = hasBetterPeer })
		inLoop, outsideLoop := dialRaw(t, address), dialRaw(t, address)
		_, isClosing := outsideLoop.sendGet(ModulePath)
		expectEqual(t, "closing after a request that is no poll", isClosing, false)
		for _, further := range []*rawClient{inLoop, outsideLoop} {
			body, _ := further.sendGet(poll)
			expectEqual(t, "a RELOAD-URI of a peer", !strings.Contains(body, "//this-edge/"), hasBetterPeer)
			further.expectClosed()
		}
		body, isClosing := admitted.sendGet(poll)
		expectEqual(t, "an admitted player stays", !isClosing && strings.Contains(body, "//this-edge/"), true)
	}
	_, _, _, err := ws.Dial(t.Context(), "ws://"+address+SocketPath+"?token="+v.token)
	if !errors.Is(err, ws.StatusError(http.StatusServiceUnavailable)) {
		t.Errorf("a further WebSocket got %v, expected the status 503", err)
	}
}

func TestRedirectionSkipsThePeersWithoutRoom(t *testing.T) {
	deployment := roletest.NewDeployment()
	third := deployment.Nodes[1]
	third.Name = "edge-3"
	deployment.Nodes = append(deployment.Nodes, third)
	for index := range deployment.Nodes {
		deployment.Nodes[index].PublicAddress = deployment.Nodes[index].Name + ":443"
	}
	c := &catalog{self: "edge-1", topology: settings.NewInitial(deployment).Topology}
	for _, test := range []struct {
		preferred []topology.NodeID
		expected  string
	}{{nil, "edge-2"}, {[]topology.NodeID{"edge-3"}, "edge-3"}, {[]topology.NodeID{"edge-3", "edge-2"}, "edge-2"}, {[]topology.NodeID{"elsewhere"}, "edge-2"}} {
		expectEqual(t, fmt.Sprint("the peer among ", test.preferred), c.findPeerURL(0, test.preferred), pki.BuildBaseURL(test.expected+":443"))
	}
}
