package connection

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

// closingConn closes after its first write, as a client does that times out in its handshake.
type closingConn struct{ net.Conn }

func (c closingConn) Write(data []byte) (int, error) {
	defer c.Close()
	return c.Conn.Write(data)
}

var anyCertificate = &tls.Config{InsecureSkipVerify: true}

func startCountingServer(t *testing.T, signatureCount *atomic.Int64, resume <-chan struct{}) (*Server, string) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	return startServer(t, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		signatureCount.Add(1)
		<-resume
		return &source.TLS.Certificates[0], nil
	}}, time.Hour)
}

func waitForCount(t *testing.T, name string, counter *atomic.Int64, expected int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); counter.Load() != int64(expected); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s is %d, expected %d", name, counter.Load(), expected)
		}
	}
}

func TestClientsThatGaveUpCostNoSignature(t *testing.T) {
	const abandonedCount = 200
	var signatureCount atomic.Int64
	resume := make(chan struct{})
	server, address := startCountingServer(t, &signatureCount, resume)
	slotCount := cap(server.handshakeSlots)
	for range slotCount {
		secure := tls.Client(connect(t, address), anyCertificate)
		go func() { _ = secure.Handshake() }()
	}
	waitForCount(t, "signature count", &signatureCount, slotCount)
	for range abandonedCount {
		_ = tls.Client(closingConn{connect(t, address)}, anyCertificate).Handshake()
	}
	waitForCount(t, "connection count", &server.OpenConnections, slotCount+abandonedCount)
	close(resume)
	waitForCount(t, "dropped count", &server.DroppedConnections, abandonedCount)
	waitForCount(t, "handshake count", &server.Handshakes, slotCount)
	waitForCount(t, "signature count", &signatureCount, slotCount)
}

func TestSlowHandshakesOccupyNoSlot(t *testing.T) {
	resume := make(chan struct{})
	close(resume)
	server, address := startCountingServer(t, &atomic.Int64{}, resume)
	slowCount := 2 * cap(server.handshakeSlots)
	for range slowCount {
		_, err := connect(t, address).Write([]byte{22, 3, 1})
		require.NoError(t, err)
	}
	waitForCount(t, "connection count", &server.OpenConnections, slowCount)
	require.NoError(t, tls.Client(connect(t, address), anyCertificate).Handshake())
}

func TestBacklogServesTheNewestAndEvictsTheOldest(t *testing.T) {
	b := newBacklog(1)
	for descriptor := range backlogPerProcessor + 2 {
		oldest, isEvicted := b.push(waitingClient{descriptor: descriptor}, false)
		if isEvicted != (descriptor >= backlogPerProcessor) || isEvicted && oldest.descriptor != descriptor-backlogPerProcessor {
			t.Fatalf("push of %d returned %d and %v", descriptor, oldest.descriptor, isEvicted)
		}
	}
	if newest, _ := b.popNewest(); newest.descriptor != backlogPerProcessor+1 {
		t.Errorf("popNewest returned %d, expected %d", newest.descriptor, backlogPerProcessor+1)
	}
}

func TestBacklogEvictsAnExpiredClient(t *testing.T) {
	b, now := newBacklog(1), time.Now()
	for _, age := range []time.Duration{0, maxBacklogAge, maxBacklogAge + 1} {
		if _, isEvicted := b.push(waitingClient{acceptedAt: now.Add(age)}, false); isEvicted != (age > maxBacklogAge) {
			t.Errorf("isEvicted is %t at an age of %v", isEvicted, age)
		}
	}
}

func TestOneProcessorFinishesHandshakesBeforeItStartsAll(t *testing.T) {
	const clientCount = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	source := httptest.NewTLSServer(nil)
	source.Close()
	var server *Server
	var signatureCount, maxUnfinishedCount atomic.Int64
	resume := make(chan struct{})
	server, address := startServer(t, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		<-resume
		unfinishedCount := signatureCount.Add(1) - server.Handshakes.Load()
		maxUnfinishedCount.Store(max(maxUnfinishedCount.Load(), unfinishedCount))
		// The runtime polls the network at intervals of time, so each handshake takes a known time.
		for start := time.Now(); time.Since(start) < 2*time.Millisecond; {
			continue
		}
		return &source.TLS.Certificates[0], nil
	}}, time.Hour)
	for range clientCount {
		secure := tls.Client(connect(t, address), anyCertificate)
		go func() { _ = secure.Handshake() }()
	}
	waitForCount(t, "connection count", &server.OpenConnections, clientCount)
	close(resume)
	waitForCount(t, "handshake count", &server.Handshakes, clientCount)
	if count := maxUnfinishedCount.Load(); count > clientCount/3 {
		t.Errorf("%d of %d handshakes were signed and unfinished at once, expected at most a third", count, clientCount)
	}
}

func TestBacklogOfHandshakesCountsAsLoad(t *testing.T) {
	server := &Server{backlog: newBacklog(1)}
	server.backlog.push(waitingClient{acceptedAt: time.Now().Add(-2 * overloadBacklogAge)}, false)
	if load := server.TakeLoad(); load < 2 {
		t.Errorf("the load is %.2f, expected at least 2", load)
	}
}

func TestOneProcessorFinishesAHandshakeWhoseHelloIsLate(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	resume := make(chan struct{})
	close(resume)
	server, address := startCountingServer(t, &atomic.Int64{}, resume)
	client := connect(t, address)
	waitForCount(t, "connection count", &server.OpenConnections, 1)
	// The handshake has started by now, and waits for the client without a slot.
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	require.NoError(t, tls.Client(client, anyCertificate).Handshake())
}
