package launchertest

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	// probeInterval is the period of a Balancer's readiness probes.
	probeInterval = time.Second
	// quietTimeout is shorter than a player's report interval.
	quietTimeout = 500 * time.Millisecond
)

// Balancer is a layer-4 load balancer that, like a Kubernetes Service, sends each connection to a random backend that was
// ready at its last probe, and does not retry.
type Balancer struct {
	mutex sync.Mutex
	// isReady is keyed by the backend's address.
	isReady map[string]bool
	ctx     context.Context
	// rebalanceCount counts the calls of Rebalance.
	rebalanceCount atomic.Int64
}

// StartBalancer listens on address until the end of the test.
func StartBalancer(t testing.TB, address string) *Balancer {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	b := &Balancer{isReady: map[string]bool{}, ctx: t.Context()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go b.forward(client)
		}
	}()
	return b
}

// AddBackend makes address a backend while probe returns true.
func (b *Balancer) AddBackend(address string, probe func() bool) {
	go func() {
		for ; b.ctx.Err() == nil; time.Sleep(probeInterval) {
			isReady := probe()
			b.mutex.Lock()
			b.isReady[address] = isReady
			b.mutex.Unlock()
		}
	}()
}

// ListReady returns the backends that get new connections, in no order.
func (b *Balancer) ListReady() (addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for address, isReady := range b.isReady {
		if isReady {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (b *Balancer) forward(client net.Conn) {
	defer client.Close()
	addresses := b.ListReady()
	if len(addresses) == 0 {
		return
	}
	backend, err := net.Dial("tcp", addresses[rand.IntN(len(addresses))])
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(backend, client)
		_ = backend.Close()
	}()
	rebalanceCount, buffer := b.rebalanceCount.Load(), make([]byte, 16<<10)
	for {
		_ = backend.SetReadDeadline(time.Now().Add(quietTimeout + rand.N(probeInterval)))
		length, err := backend.Read(buffer)
		_, writeErr := client.Write(buffer[:length])
		if writeErr != nil || err != nil && (!os.IsTimeout(err) || b.rebalanceCount.Load() != rebalanceCount) {
			return
		}
	}
}

// Rebalance closes each open connection once its backend has sent nothing for quietTimeout or a little longer.
func (b *Balancer) Rebalance() { b.rebalanceCount.Add(1) }
