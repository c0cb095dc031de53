package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const pushTick = 50 * time.Millisecond

// pushWorld connects the subscribers of gates of cdn-b to edges, in virtual time.
type pushWorld struct {
	t       *testing.T
	ctx     context.Context
	running sync.WaitGroup
	edges   []*pushEdge
}

// pushEdge is also its own net.Listener and http.RoundTripper.
type pushEdge struct {
	*fixture
	clockID   player.ClockID
	accepted  chan net.Conn
	done      <-chan struct{}
	transport http.Transport
	// movedAt has the time at which the edge directed each session to the PoP, and 0 for an adopted one.
	movedAt map[uint64]clock.Millis
}

func (e *pushEdge) Accept() (net.Conn, error) {
	select {
	case connection := <-e.accepted:
		return connection, nil
	case <-e.done:
		return nil, net.ErrClosed
	}
}

func (*pushEdge) Close() error   { return nil }
func (*pushEdge) Addr() net.Addr { return &net.TCPAddr{} }

func (e *pushEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+string(pki.Pop))
	return e.transport.RoundTrip(request)
}

func (e *pushEdge) dial(context.Context, string, string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case e.accepted <- serverEnd:
		return clientEnd, nil
	case <-e.done:
		return nil, net.ErrClosed
	}
}

// push publishes a ceiling of kbps for each of sessions, and waits for all that follows without a delay.
func (e *pushEdge) push(kbps uint32, sessions ...uint64) {
	var pushes []edge.GatePush
	for _, session := range sessions {
		if _, isKnown := e.movedAt[session]; !isKnown {
			e.movedAt[session] = *e.now
		}
		pushes = append(pushes, edge.GatePush{
			Session: session, Pop: popB, IssuedAt: *e.now, MovedAt: e.movedAt[session], Grant: player.Grant{Kbps: kbps, CeilingUntil: *e.now + hold},
		})
	}
	e.server.PublishGatePushes(*e.now, e.clockID, pushes)
	synctest.Wait()
}

func runPushWorld(t *testing.T, edgeCount int, test func(w *pushWorld)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := &pushWorld{t: t, ctx: ctx}
		defer w.running.Wait()
		defer cancel()
		for range edgeCount {
			e := &pushEdge{fixture: newFixture(t), clockID: 1, accepted: make(chan net.Conn), done: ctx.Done(), movedAt: map[uint64]clock.Millis{}}
			e.transport.DialContext = e.dial
			w.running.Go(func() { _ = (&http.Server{Handler: e.mux}).Serve(e) })
			w.edges = append(w.edges, e)
			e.push(0)
		}
		test(w)
	})
}

// advance lets the edges tick for duration.
func (w *pushWorld) advance(duration time.Duration) {
	for range duration / pushTick {
		time.Sleep(pushTick)
		for _, e := range w.edges {
			e.server.options.Do(func(clock.Millis, Edge) { *e.now += clock.FromDuration(pushTick) })
			e.push(0)
		}
	}
}

type pushGate struct {
	pushstream.Subscriber[*pushEdge]
	world      *pushWorld
	disconnect context.CancelFunc
	mutex      sync.Mutex
	// ceilings has "session:kbps" for each grant since the last call of expectGrants.
	ceilings []string
}

func (w *pushWorld) startGate(restoredSessions ...uint64) *pushGate {
	g := &pushGate{world: w}
	g.Pop, g.GetKey = "cdn-b", func() gate.Key { return gate.NewKey("alpha") }
	g.OnPush = func(_ *pushEdge, grant gate.Grant, _ string, _ time.Time) {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.ceilings = append(g.ceilings, fmt.Sprintf("%s:%d", strings.TrimLeft(grant.Session, "0"), grant.Steps[0].CeilingKbps))
	}
	for _, session := range restoredSessions {
		g.RestoreSession(session, time.Now())
	}
	g.connect()
	return g
}

func (g *pushGate) connect() {
	ctx, cancel := context.WithCancel(g.world.ctx)
	g.disconnect = func() { cancel(); g.world.advance(2 * pushTick) }
	for _, e := range g.world.edges {
		g.world.running.Go(func() {
			g.Follow(ctx, e, &http.Client{Transport: e}, "http://edge.invalid", func(err error) {
				if err != nil {
					g.world.t.Error(err)
				}
			})
		})
	}
	g.world.advance(2 * pushTick)
}

func (g *pushGate) request(sessions ...uint64) {
	for _, session := range sessions {
		g.RecordRequest(session)
	}
	g.world.advance(2 * pushTick)
}

func (g *pushGate) expectGrants(expected string) {
	g.world.t.Helper()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	expectEqual(g.world.t, "grants", strings.Join(g.ceilings, " "), expected)
	g.ceilings = nil
}

func TestGrantIsSignedOnceAndGoesOnlyToItsGate(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		const gateCount = 9
		e := w.edges[0]
		var gates []*pushGate
		var sessions []uint64
		for session := range uint64(gateCount) {
			gates, sessions = append(gates, w.startGate()), append(sessions, session+1)
		}
		e.push(1500, sessions...)
		for index, g := range gates {
			g.expectGrants("")
			expectEqual(t, "isUnannounced", g.RecordRequest(sessions[index]), false)
			g.expectGrants(fmt.Sprintf("%d:1500", sessions[index]))
		}
		synctest.Wait()
		e.push(600, sessions...)
		for index, g := range gates {
			g.expectGrants(fmt.Sprintf("%d:600", sessions[index]))
		}
		expectEqual(t, "signed grants", readCounter(e.server.gates.signedCount), 2*gateCount)
		expectEqual(t, "sent grants", readCounter(e.server.gates.pushCount), gateCount*gateCount+gateCount)
	})
}

func TestGrantOfAnAdoptedSessionGoesOnlyToItsGate(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, serving, other := w.edges[0], w.startGate(1), w.startGate()
		e.movedAt[1] = 0
		e.push(600, 1)
		serving.expectGrants("")
		w.advance(gateHeartbeatInterval)
		serving.expectGrants("1:600")
		expectEqual(t, "sent grants", readCounter(e.server.gates.pushCount), 1)
		other.request(1)
		other.expectGrants("1:600")
	})
}

func TestSessionWithoutAGateIsAnnouncedOnlyForALimitedTime(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, g := w.edges[0], w.startGate()
		e.push(1500, 1)
		w.advance(pushstream.AnnouncementLifetime + pushTick)
		e.push(600, 1)
		expectEqual(t, "sent grants", readCounter(e.server.gates.pushCount), 1)
		g.request(1)
		g.expectGrants("1:600")
	})
}

func TestGateTakesNoAnnouncedCeilingThatIsEnding(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, first, second := w.edges[0], w.startGate(), w.startGate()
		e.push(1500, 1)
		first.request(1)
		w.advance(hold.Duration() - time.Second)
		e.push(600, 1)
		second.request(1)
		second.expectGrants("1:600")
	})
}

func TestCutFollowsASessionToAnotherGateOfItsPop(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * pushstream.AnnouncementLifetime} {
		runPushWorld(t, 2, func(w *pushWorld) {
			e, first, second := w.edges[1], w.startGate(), w.startGate()
			e.push(1500, 1)
			first.request(1)
			w.advance(delay)
			e.push(600, 1)
			second.request(1)
			second.expectGrants(map[bool]string{true: "1:1500 1:600", false: "1:600"}[delay == 0])
			e.push(200, 1)
			first.expectGrants("1:1500 1:600 1:200")
			second.expectGrants("1:200")

			w.advance(31 * time.Second)
			second.request(1)
			e.push(600, 1)
			w.advance(3 * time.Second)
			e.push(1500, 1)
			first.expectGrants("1:600")
			second.expectGrants("1:600 1:1500")
			first.request(1)
			first.expectGrants("1:1500")
		})
	}
}

func TestPausedSessionKeepsItsLastGate(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, g := w.edges[0], w.startGate()
		g.request(1)
		for range 5 {
			e.push(600, 1)
			w.advance(29 * time.Second)
			g.expectGrants("1:600")
		}
	})
}

func TestCutFollowsASessionToAnotherEdgeAndBack(t *testing.T) {
	runPushWorld(t, 2, func(w *pushWorld) {
		first, second := w.startGate(), w.startGate()
		w.edges[0].push(1500, 1)
		first.request(1)
		w.advance(2 * pushstream.AnnouncementLifetime)
		w.edges[1].push(600, 1)
		first.expectGrants("1:1500 1:600")
		second.request(1)
		w.advance(2 * time.Second)
		second.expectGrants("1:600")
		w.edges[0].push(200, 1)
		second.expectGrants("1:200")
	})
}

func TestGateGetsTheCutThatItMissed(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, g := w.edges[0], w.startGate()
		e.push(1500, 1, 2)
		g.request(1)
		w.startGate().request(1, 2)
		g.disconnect()
		e.push(600, 1, 2)
		g.connect()
		g.expectGrants("1:1500 1:600")
		g.disconnect()
		e.push(200, 1, 2)
		restarted := w.startGate(1)
		restarted.expectGrants("1:200")
		e.push(600, 1, 2)
		restarted.expectGrants("1:600")
	})
}

func TestRestartedCoreRepeatsNoGrantOfItsFormerClock(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, first := w.edges[0], w.startGate(1)
		e.push(1500, 1)
		w.advance(2 * pushTick)
		e.push(1500, 1)
		e.clockID++
		e.push(0)
		expectEqual(t, "dropped grants", readCounter(e.server.gates.droppedPushCount), 1)
		second := w.startGate(1)
		e.push(600, 1)
		first.expectGrants("1:1500 1:600")
		second.expectGrants("1:600")
	})
}

func TestOnlyTheExtensionOfALastingCeilingWaitsForTheHeartbeat(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		e, g := w.edges[0], w.startGate(1)
		e.push(600, 1)
		w.advance(2 * pushTick)
		e.push(600, 1)
		g.expectGrants("1:600")
		w.advance(gateHeartbeatInterval)
		g.expectGrants("1:600")
		w.advance((hold - minDeferredHold).Duration())
		e.push(600, 1)
		g.expectGrants("1:600")
	})
}

func TestLookupFindsTheEdgeOfASessionOnAnotherPop(t *testing.T) {
	runPushWorld(t, 4, func(w *pushWorld) {
		session, err := strconv.ParseUint(w.edges[2].startPlaying(popA).token[:16], 16, 64)
		require.NoError(t, err)
		g := w.startGate()
		found, _ := g.FindEdge(w.ctx, session, nil)
		expectEqual(t, "edge", found, w.edges[2])
		_, isFound := g.FindEdge(w.ctx, session+1, nil)
		expectEqual(t, "isFound for an unknown session", isFound, false)
	})
}

func openUpgradedStream(w *pushWorld) io.ReadWriteCloser {
	request, err := http.NewRequest(http.MethodGet, "http://edge.invalid"+gate.PushPath+"?pop=cdn-b", nil)
	require.NoError(w.t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {pushstream.Protocol}}
	response, err := w.edges[0].RoundTrip(request) //nolint:bodyclose // The caller closes it.
	require.NoError(w.t, err)
	return response.Body.(io.ReadWriteCloser)
}

func TestStreamThatIsNotReadCountsItsGrantsAsDropped(t *testing.T) {
	runPushWorld(t, 1, func(w *pushWorld) {
		defer openUpgradedStream(w).Close()
		w.edges[0].push(600, 1, 2)
		w.edges[0].push(600, 3)
		w.advance(gateWriteTimeout + pushTick)
		expectEqual(t, "dropped grants", readCounter(w.edges[0].server.gates.droppedPushCount), 3)
	})
}

func TestMalformedCommandEndsTheStream(t *testing.T) {
	for _, line := range []string{"?0000000000000001\n", "+000000000000000g\n", "+00000000000000001\n"} {
		runPushWorld(t, 1, func(w *pushWorld) {
			stream := openUpgradedStream(w)
			defer stream.Close()
			_, err := io.WriteString(stream, line)
			require.NoError(t, err)
			time.AfterFunc(gateHeartbeatInterval, func() { _ = stream.Close() })
			if _, err := io.ReadAll(stream); errors.Is(err, io.ErrClosedPipe) {
				t.Errorf("the stream is still open after %q", line)
			}
		})
	}
}
