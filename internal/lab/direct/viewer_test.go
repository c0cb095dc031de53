package direct

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/poller"
)

func TestPollThatCrossesTheCloseOfAnIdleConnectionIsSentAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	descriptor, err := poller.Open()
	if err != nil {
		t.Fatal(err)
	}
	c := &Client{ctx: t.Context(), Options: Options{Enqueue: func(func()) {}}, eventLoop: eventLoop{poller: descriptor, startedAt: time.Now()}}
	go c.runLoop()
	// The times in the future keep all deadlines from expiring.
	v := &viewer{client: c, sentAt: time.Now().Add(time.Hour)}
	l := &link{viewer: v, edge: &edgeTarget{address: listener.Addr().String()}}
	c.runLocked(func() {
		v.pollLink = l
		v.dial(l, v.sentAt, func(error) { v.startPoll(l.edge, plant.ReturnAddress{}, []byte("state=1"), &polling.Poll{}, nil) })
	})
	for attempt := range 2 {
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		request, err := http.ReadRequest(bufio.NewReader(connection))
		if err != nil || request.URL.RawQuery != "state=1" {
			t.Fatalf("connection %d has the request %v and the error %v", attempt, request, err)
		}
		if count := c.TakeProgress().FailureCount; count != 0 {
			t.Errorf("FailureCount is %d, expected 0", count)
		}
		_ = connection.Close()
	}
}

func TestFailedSocketKeepsThePollConnectionAndDoublesTheBackoff(t *testing.T) {
	c := &Client{Options: Options{Enqueue: func(func()) { t.Error("the module has left its edge") }}}
	v := &viewer{client: c, pollLink: &link{}}
	for _, expected := range []time.Duration{1, 2, 4, 8, 16, 32, 60, 60} {
		expected *= time.Second
		failedAt := time.Now()
		v.socketLink = &link{socket: &socketState{}}
		v.endSocket(v.socketLink, io.EOF)
		if v.pollLink == nil || v.socketLink != nil || v.backoff != expected || v.reconnectAt.Sub(failedAt) < expected/2 {
			t.Fatalf("the viewer is %+v, expected a poll connection, no socket and a backoff of %v", v, expected)
		}
	}
	v.polled = receivedDirective{issuedAt: 1}
	if v.hasCrossedPoll(&player.Report{HeldIssuedAt: 1}, 0); v.opensSocket {
		t.Error("the reply to a poll opens a socket during the backoff")
	}
}

func TestModuleReportsAtOnceAfterAPollThatOutlastedItsInterval(t *testing.T) {
	for remaining, expectedCount := range map[time.Duration]int{time.Hour: 1, 0: 2} {
		actionCount := 0
		v := &viewer{client: &Client{Options: Options{Enqueue: func(func()) { actionCount++ }}}}
		v.reportInterval = 2 * time.Second
		v.pollLink = &link{isBusy: true, poll: pendingPoll{deadline: time.Now().Add(remaining)}}
		if v.endPollLink(v.pollLink, io.EOF); actionCount != expectedCount {
			t.Errorf("a poll that failed %v before its deadline caused %d actions, expected %d", remaining, actionCount, expectedCount)
		}
	}
}

func TestNewPollConnectionAvoidsAFailedEdge(t *testing.T) {
	actionCount := 0
	v := &viewer{client: &Client{Options: Options{Enqueue: func(func()) { actionCount++ }, IsEdgeDown: func(topology.NodeID) bool { return true }}}}
	if v.startPoll(&edgeTarget{}, plant.ReturnAddress{}, nil, nil, nil); actionCount != 2 || v.pollLink != nil {
		t.Errorf("the viewer is %+v after %d actions, expected a failure and a new poll", v, actionCount)
	}
}

func TestSocketThatWasOpeningToTheOldEdgeIsOpenedToTheNewOne(t *testing.T) {
	v := &viewer{socketLink: &link{edge: &edgeTarget{}, socket: &socketState{}, isBusy: true}}
	if v.prepareMessage(&edgeTarget{}); !v.opensSocket || v.socketLink != nil {
		t.Errorf("the viewer is %+v, expected that its next report opens a socket", v)
	}
}
