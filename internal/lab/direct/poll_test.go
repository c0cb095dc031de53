package direct

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/runtime/poller"
)

// pollFixture is one viewer, and a listener in place of its edge.
type pollFixture struct {
	*viewer
	listener net.Listener
	target   *edgeTarget
}

func newPollFixture(t *testing.T) *pollFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	descriptor, err := poller.Open()
	if err != nil {
		t.Fatal(err)
	}
	getKeys := func(pki.KeyPurpose) []pki.Key { return []pki.Key{{Secret: []byte("key")}} }
	c := &Client{
		Options: Options{Topology: topology.New(scenario.Default().BuildDeployment(time.Time{})), Enqueue: func(func()) {}},
		ctx:     t.Context(), eventLoop: eventLoop{poller: descriptor, startedAt: time.Now()},
		tokens: playback.NewSigner(playback.Token, getKeys), reloads: playback.NewSigner(playback.Reload, getKeys),
	}
	go c.runLoop()
	// The time in the future keeps all deadlines from expiring.
	return &pollFixture{&viewer{client: c, session: 7, sentAt: time.Now().Add(time.Hour)}, listener, &edgeTarget{address: listener.Addr().String()}}
}

// acceptPoll returns the next connection and the query of its first request.
func (f *pollFixture) acceptPoll(t *testing.T) (net.Conn, url.Values) {
	connection, err := f.listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil {
		t.Fatal(err)
	}
	return connection, request.URL.Query()
}

func TestModuleThatHasPlayedResumesWithAStateAndNotWithItsToken(t *testing.T) {
	for flags, expected := range map[player.ReportFlags]string{0: "token", player.Resuming: "state"} {
		f := newPollFixture(t)
		f.client.runLocked(func() {
			f.storeAdmission(&playback.State{Session: f.session, Kind: player.Module})
			f.pollAsModule(f.target, plant.ReturnAddress{}, &player.Report{Flags: flags})
		})
		if _, query := f.acceptPoll(t); !query.Has(expected) || query.Has("token") == query.Has("state") {
			t.Errorf("a report with the flags %#x has the query %v, expected only the credential %q", flags, query, expected)
		}
	}
}

func TestReusedAdmissionTokenAdmitsNoSecondArrival(t *testing.T) {
	for member, expected := range map[string]bool{"": true, `,"X-DEADLINE-MS":300`: false} {
		f := newPollFixture(t)
		poll, replied := &polling.Poll{}, make(chan struct{})
		f.client.runLocked(func() {
			f.startPoll(f.target, plant.ReturnAddress{}, []byte("state=1"), poll, func(*client.Reply) { close(replied) })
		})
		connection, _ := f.acceptPoll(t)
		state := f.client.reloads.AppendSigned(nil, &playback.State{Session: f.session, Kind: player.Standard})
		body := fmt.Sprintf(`{"VERSION":1,"TTL":2,"RELOAD-URI":"http://edge/v1/steer?state=%s","PATHWAY-PRIORITY":["alpha-r01-1"],`+
			`"X-CEILING-KBPS":365,"X-ADMITTED":true%s}`, state, member)
		_, _ = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		<-replied
		if poll.IsAdmitted != expected {
			t.Errorf("IsAdmitted is %t after the reply %s", poll.IsAdmitted, body)
		}
	}
}

func TestReportThatCrossedAPollIsDroppedHoweverLateItIsSent(t *testing.T) {
	const polledAt = 5 * clock.Second
	for delay, expected := range map[clock.Millis]bool{player.ReplyTimeout: true, player.ReplyTimeout + 1: false} {
		v := &viewer{polled: receivedDirective{issuedAt: 2}, polledAt: polledAt, answeredAt: time.Now().Add(-time.Minute)}
		if actual := v.hasCrossedPoll(&player.Report{HeldIssuedAt: 1}, polledAt+delay); actual != expected {
			t.Errorf("hasCrossedPoll is %t for a report of %d ms after the poll", actual, delay)
		}
	}
}
