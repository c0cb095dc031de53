package connection

import (
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws/wsutil"

	"kiwara.example/steer/internal/lab/require"
)

// With testDescriptorCount, the free mark is 76 connections.
const (
	testDescriptorCount                            = 160
	testLimit, testAdmissionLimit, testAcceptLimit = 80, 100, 120
)

// handedRequest leaves the event loop.
var handedRequest = strings.Replace(plainRequest, "/fast", "/other", 1)

const (
	loopBody   = "fast=true tls=false HTTP/1.1 "
	handedBody = "fast=false tls=false HTTP/1.1 "
)

func startLimitedServer(t *testing.T) (*Server, string) {
	return startServer(t, nil, 24*time.Hour, func(server *Server) {
		server.SetDescriptorCount(testDescriptorCount)
		server.SetEvictionTimeout(time.Hour)
	})
}

func connectPollers(t *testing.T, address string, count int) (clients []*client) {
	for range count {
		c := connect(t, address)
		c.expectBodies(plainRequest, loopBody)
		clients = append(clients, c)
	}
	return clients
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func waitUntilHandedIsIdle(t *testing.T, server *Server) {
	waitUntil(t, "net/http has an idle connection", func() (isIdle bool) {
		server.handed.visitIdle(func(idleConnection) { isIdle = true })
		return isIdle
	})
}

func TestServerAtItsLimitEvictsTheLongestIdleConnectionsOfEachKind(t *testing.T) {
	server, address := startLimitedServer(t)
	webSocket, handed := dialWebSocket(t, address), connect(t, address)
	require.NoError(t, wsutil.WriteClientText(webSocket, nil))
	_, err := wsutil.ReadServerText(webSocket)
	require.NoError(t, err)
	handed.expectBodies(handedRequest, handedBody)
	waitUntilHandedIsIdle(t, server)
	pollers := connectPollers(t, address, testLimit-3)
	pollers[0].expectBodies(plainRequest, loopBody)

	server.sweepConnections(time.Now().Add(2 * time.Hour))
	waitForCount(t, "evicted count below the limit", &server.EvictedConnections, 0)
	connectPollers(t, address, 1)
	server.sweepConnections(time.Now())
	waitForCount(t, "evicted count before the timeout", &server.EvictedConnections, 0)
	server.sweepConnections(time.Now().Add(2 * time.Hour))
	waitForCount(t, "evicted count", &server.EvictedConnections, 4)

	if _, err := wsutil.ReadServerText(webSocket); err == nil {
		t.Error("the silent WebSocket is open")
	}
	for _, c := range []*client{handed, pollers[1], pollers[2]} {
		c.expectClosed()
	}
	pollers[0].expectBodies(plainRequest, loopBody)
	pollers[3].expectBodies(plainRequest, loopBody)
	waitUntil(t, "the server has room", func() bool { return !server.IsFull() })
}

func TestConnectionWithUnreadInputIsNotIdle(t *testing.T) {
	server, address := startLimitedServer(t)
	waiting := connectPollers(t, address, 1)[0]
	loop := server.loops[0]
	var idle idleConnection
	loop.visitIdle(func(visited idleConnection) { idle = visited })
	loop.Do(func() {
		waiting.expectBodies(plainRequest)
		waitUntil(t, "the request prevents a close", func() bool { return !idle.isUnchanged() })
	})
	waiting.expectBodies("", loopBody)
}

func TestRequestInProgressIsNeverEvicted(t *testing.T) {
	server, address := startLimitedServer(t)
	stream := connect(t, address)
	stream.expectBodies(strings.Replace(handedRequest, "a=%22b", "wait", 1))
	<-waitingRequests
	connectPollers(t, address, testLimit)
	server.sweepConnections(time.Now().Add(48 * time.Hour))
	waitForCount(t, "expired count", &server.ExpiredConnections, testLimit)
	waitingRequests <- struct{}{}
	stream.expectBodies("", handedBody)
}

func TestFullServerAcceptsUntilItsReserveIsUsed(t *testing.T) {
	server, address := startLimitedServer(t)
	clients := connectPollers(t, address, testLimit)
	waitUntil(t, "the server is full", server.IsFull)
	connectPollers(t, address, testAcceptLimit-testLimit)
	refused := connect(t, address)
	refused.expectBodies(plainRequest)
	if _, err := refused.reader.ReadByte(); err == nil {
		t.Error("a connection beyond the reserve got a response")
	}
	waitForCount(t, "refused count", &server.RefusedConnections, 1)
	for _, c := range clients[:testAcceptLimit-testLimit+3] {
		require.NoError(t, c.Close())
	}
	waitForCount(t, "established count", &server.capacity.establishedCount, testLimit-3)
	if server.capacity.updateFullness(); !server.IsFull() {
		t.Error("the server has room above its free mark")
	}
	require.NoError(t, clients[testLimit-1].Close())
	waitUntil(t, "the server has room", func() bool { return !server.IsFull() })
}

func TestWaitingHandshakesCostNoPlayerItsAdmission(t *testing.T) {
	server := &Server{}
	server.SetDescriptorCount(testDescriptorCount)
	server.OpenConnections.Store(testAcceptLimit)
	server.capacity.establishedCount.Store(testAdmissionLimit)
	first, second := &Conn{socket: socket{server: server}}, &Conn{socket: socket{server: server}}
	isFirstAdmitted := first.Admit()
	server.capacity.establishedCount.Add(1)
	if !isFirstAdmitted || !first.Admit() || second.Admit() || server.ShedConnections.Load() != 1 {
		t.Errorf("%d connections were shed, expected only the one beyond the admission limit", server.ShedConnections.Load())
	}
}

// shortIdleTimeout is what describeRequest sets for the query "short".
const shortIdleTimeout = time.Hour

func TestShortIdleTimeoutLastsUntilTheNextRequest(t *testing.T) {
	for request, body := range map[string]string{plainRequest: loopBody, handedRequest: handedBody} {
		server, address := startLimitedServer(t)
		c := connect(t, address)
		sendAndSweep := func(query string, expectedCount int) {
			c.expectBodies(strings.Replace(request, "a=%22b", query, 1), body)
			if request == handedRequest {
				waitUntilHandedIsIdle(t, server)
			}
			server.sweepConnections(time.Now().Add(shortIdleTimeout))
			waitForCount(t, "expired count", &server.ExpiredConnections, expectedCount)
		}
		c.expectBodies(strings.Replace(request, "a=%22b", "short", 1), body)
		sendAndSweep("other", 0)
		sendAndSweep("short", 1)
		c.expectClosed()
	}
}
