package host

import (
	"time"

	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/role"
)

// IsStopping reports whether the context of Run has ended.
func (h *Host) IsStopping() bool { return h.isStopping.Load() }

// handOver returns once the node has moved its work to other nodes, or has failed. The node keeps running meanwhile.
func (h *Host) handOver() error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		time.Sleep(h.ShutdownDelay)
		// The sleep after the last call lets the transport send the node's last messages.
		for isDone := false; !isDone; time.Sleep(role.TickInterval.Duration()) {
			h.Do(func(_ clock.Millis, n *node.Node) { isDone = n.HandOver() })
		}
	}()
	select {
	case err := <-h.failure:
		return err
	case <-done:
		return nil
	}
}
