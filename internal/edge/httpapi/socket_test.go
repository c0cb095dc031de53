package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
)

type socketDirective struct {
	manifest
	Sequence   int          `json:"X-SEQUENCE"`
	Report     int          `json:"X-REPORT"`
	DeadlineMs clock.Millis `json:"X-DEADLINE-MS"`
	Grant      []struct {
		UntilMs clock.Millis `json:"until_ms"`
	} `json:"X-GRANT"`
}

// socketClient is a viewer on a real WebSocket. It uses the fixture only inside Options.Do.
type socketClient struct {
	*viewer
	connection net.Conn
}

// startPublicServer returns the address of a real server for the viewer's fixture.
func (v *viewer) startPublicServer(descriptorCount int64) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(v.t, err)
	httpServer := &http.Server{Handler: v.mux, ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute, IdleTimeout: time.Hour}
	server, err := connection.NewServer(httpServer, listener, v.server.NewLoopHandler)
	require.NoError(v.t, err)
	server.SetDescriptorCount(descriptorCount)
	go func() { _ = server.Serve() }()
	v.t.Cleanup(func() { _ = httpServer.Close() })
	return listener.Addr().String()
}

func (v *viewer) openSocket() *socketClient { return v.dialSocket(v.startPublicServer(1024)) }

func (v *viewer) dialSocket(address string) *socketClient {
	opened, _, _, err := ws.Dial(v.t.Context(), "ws://"+address+SocketPath+"?token="+v.token)
	require.NoError(v.t, err)
	require.NoError(v.t, opened.SetDeadline(time.Now().Add(time.Minute)))
	return &socketClient{v, opened}
}

func (c *socketClient) readDirective() (directive socketDirective) {
	c.t.Helper()
	message, err := wsutil.ReadServerText(c.connection)
	require.NoError(c.t, errors.Join(err, json.Unmarshal(message, &directive)))
	return directive
}

// exchange sends a report after delay, and returns its directive and what the core received.
func (c *socketClient) exchange(delay clock.Millis, text string) (directive socketDirective, report player.Report) {
	c.t.Helper()
	c.server.options.Do(func(clock.Millis, Edge) { *c.now += delay })
	require.NoError(c.t, wsutil.WriteClientText(c.connection, []byte(text)))
	directive = c.readDirective()
	c.server.options.Do(func(clock.Millis, Edge) { report = c.getLastReport() })
	return directive, report
}

func TestQueuedSocketReportKeepsItsAge(t *testing.T) {
	c := newFixture(t).join().openSocket()
	c.exchange(interval, "1 0 0 cdn-a bl=3000")
	directive, report := c.exchange(20*clock.Second, "2 1 1500 cdn-a bl=4000,br=600")
	expectEqual(t, "report", formatReport(report), "path:cdn-a bitrate_kbps:600 buffer_ms:4000")
	expectEqual(t, "time of the measurement", report.MeasuredAt(), startTime+interval+1500)
	expectEqual(t, "sequence, report and deadline", [3]int{directive.Sequence, directive.Report, int(directive.DeadlineMs)}, [3]int{2, 2, 1000})
}

func TestDeferredSampleReachesTheCoreFirstWithItsOwnTimeAndPath(t *testing.T) {
	c := newFixture(t).join().openSocket()
	c.exchange(interval, "1 0 0 cdn-a bl=3000")
	_, report := c.exchange(2*interval, "2 1 3900 cdn-a bl=4000\n1950 cdn-b bl=5000,br=600\n")
	var deferred player.Report
	c.server.options.Do(func(clock.Millis, Edge) { deferred = c.edge.reports[len(c.edge.reports)-2] })
	expectEqual(t, "report", formatReport(report), "path:cdn-a buffer_ms:4000")
	expectEqual(t, "deferred sample", formatReport(deferred), "path:cdn-b bitrate_kbps:600 buffer_ms:5000")
	expectEqual(t, "IsDeferred", [2]bool{deferred.IsDeferred, report.IsDeferred}, [2]bool{true, false})
	expectEqual(t, "times", [2]clock.Millis{deferred.MeasuredAt(), report.MeasuredAt()}, [2]clock.Millis{startTime + interval + 1950, startTime + interval + 3900})
}

func TestSocketReportOfAFailingPathIsAnsweredWithoutNews(t *testing.T) {
	for _, trouble := range []string{`ec=("request")`, `com.kiwara-age="1000",com.kiwara-bytes="0"`} {
		c := newFixture(t).join().openSocket()
		c.exchange(interval, "1 0 0 cdn-a bl=3000")
		// The reports beyond the session's rate limit do not reach the core.
		for number := 2; number < 30; number++ {
			directive, _ := c.exchange(1, fmt.Sprintf("%d %d 0 cdn-a bl=3000,%s", number, number-1, trouble))
			expectEqual(t, "report", directive.Report, number)
		}
	}
}

func TestPushCountsItsTimesFromTheLastReport(t *testing.T) {
	const delay = 700
	c := newFixture(t).join().openSocket()
	_, report := c.exchange(interval, "5 0 0 cdn-a bl=3000")
	issuedAt := startTime + interval + delay
	c.server.DeliverPushes([]edge.Push{{
		Session: report.Session, Route: report.Route, Path: popA, Pathways: c.edge.ListPathways(0, nil, popB, false),
		Directive: player.Directive{IssuedAt: issuedAt, Clock: 1, MoveTo: popB, Ceiling: player.Grant{Kbps: 600, CeilingUntil: issuedAt + hold, Clock: 1}},
	}})
	push := c.readDirective()
	expectEqual(t, "pathway", push.Pathways[0], "cdn-b")
	expectEqual(t, "report", push.Report, 5)
	expectEqual(t, "deadline", push.DeadlineMs, delay+player.ReplyTimeout)
	expectEqual(t, "end of the ceiling", push.Grant[0].UntilMs, delay+hold)

	_, report = c.exchange(interval, "6 1 2000 cdn-a bl=3000")
	expectEqual(t, "path of a player that discarded the push", report.Path, popA)
}

func TestMalformedSocketReportGetsAReason(t *testing.T) {
	for _, text := range []string{"", "hello", "0 0 0 cdn-a", "1 0 -5 cdn-a", "1 0 0 cdn-a bl=1\ncdn-a bl=2"} {
		c := newFixture(t).join().openSocket()
		require.NoError(t, wsutil.WriteClientText(c.connection, []byte(text)))
		_, err := wsutil.ReadServerText(c.connection)
		closed, _ := errors.AsType[wsutil.ClosedError](err)
		expectEqual(t, "reason", closed.Reason, errMalformedReport.Error())
	}
}

func TestPushThatHasMissedItsDeadlineIsNotSent(t *testing.T) {
	c := newFixture(t).join().openSocket()
	_, report := c.exchange(interval, "1 0 0 cdn-a bl=3000")
	c.server.options.Do(func(clock.Millis, Edge) {
		*c.now += interval
		c.edge.ceilingKbps = 0
	})
	require.NoError(t, wsutil.WriteClientText(c.connection, []byte("2 1 2000 cdn-a bl=4000")))
	for report.BufferMs != 4000 {
		c.server.options.Do(func(clock.Millis, Edge) { report = c.getLastReport() })
	}
	buildCut := func(issuedAt clock.Millis) edge.Push {
		return edge.Push{
			Session: report.Session, Route: report.Route, Path: popA, Pathways: c.edge.ListPathways(0, nil, popA, false),
			Directive: player.Directive{IssuedAt: issuedAt, Clock: 1, MoveTo: topology.NoPop, Ceiling: player.Grant{Kbps: 600, Clock: 1}},
		}
	}
	expiredAt := startTime + 2*interval - player.ReplyTimeout
	c.server.DeliverPushes([]edge.Push{buildCut(expiredAt), buildCut(expiredAt + 1)})
	expectEqual(t, "deadline", c.readDirective().DeadlineMs, 1)
}

func TestPushOfTheSameMillisecondDoesNotUndoAReply(t *testing.T) {
	c := newFixture(t).join().openSocket()
	_, report := c.exchange(interval, "1 0 0 cdn-b bl=3000")
	buildCut := func(path topology.PopID, issuedAt clock.Millis) edge.Push {
		return edge.Push{
			Session: report.Session, Route: report.Route, Path: path, Pathways: c.edge.ListPathways(0, nil, path, false),
			Directive: player.Directive{IssuedAt: issuedAt, Clock: 1, MoveTo: topology.NoPop, Ceiling: player.Grant{Kbps: 600, CeilingUntil: issuedAt + hold, Clock: 1}},
		}
	}
	c.server.DeliverPushes([]edge.Push{buildCut(popA, startTime+interval), buildCut(popB, startTime+interval+1)})
	expectEqual(t, "pathway", c.readDirective().Pathways[0], "cdn-b")
}
