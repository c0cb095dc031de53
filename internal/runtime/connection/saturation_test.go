package connection

import (
	"crypto/tls"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/lab/require"
)

// busyHandler makes a loop compute for a whole tick whenever no connection has been added since its last batch.
type busyHandler struct {
	echoHandler
	loop            *Loop
	connectionCount int
}

func (h *busyHandler) Flush() {
	for start := time.Now(); h.connectionCount == len(h.loop.connections) && time.Since(start) < tickInterval; {
		continue
	}
	h.connectionCount = len(h.loop.connections)
}

func TestSaturatedLoopSleepsWhileHandshakesWait(t *testing.T) {
	server := &Server{backlog: newBacklog(1)}
	loop, err := newLoop(server)
	require.NoError(t, err)
	defer unix.Close(loop.poller)
	loop.handler = &busyHandler{loop: loop}
	server.backlog.push(waitingClient{}, false)
	startedAt := time.Now()
	loop.runTick()
	if elapsed := time.Since(startedAt); elapsed < 4*tickInterval/3 {
		t.Errorf("the tick took %v, expected a sleep of a third of its batch of %v", elapsed, tickInterval)
	}
	if duration := server.computeHandshakeTime(time.Minute); duration > tickInterval {
		t.Errorf("the loop sleeps for %v after a pause, expected at most a tick", duration)
	}
	server.backlog.popNewest()
	if duration := server.computeHandshakeTime(tickInterval); duration != 0 {
		t.Errorf("the loop sleeps for %v without a waiting handshake, expected 0", duration)
	}
}

// The clients share the server's processor.
func BenchmarkHandshakesBesideASaturatedLoop(b *testing.B) {
	const clientCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	source := httptest.NewTLSServer(nil)
	source.Close()
	_, address := startServer(b, &tls.Config{Certificates: source.TLS.Certificates}, time.Hour, func(s *Server) {
		s.loops[0].handler = &busyHandler{loop: s.loops[0]}
	})
	for b.Loop() {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() { require.NoError(b, tls.Client(connect(b, address), anyCertificate).Handshake()) })
		}
		clients.Wait()
	}
	b.ReportMetric(float64(b.N*clientCount)/b.Elapsed().Seconds(), "handshakes/s")
}
