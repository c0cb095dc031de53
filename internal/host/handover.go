package host

import (
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/role"
)

const (
	drainMargin   = 500 * time.Millisecond
	resignTimeout = time.Second
)

// handOver moves the node's work to other nodes: an edge's players to its siblings, and Raft leaderships to other
// replicas. The node keeps running meanwhile.
func (h *Host) handOver() error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		switch h.Self.Role {
		case config.RoleEdge:
			h.drainEdge()
		case config.RoleController, config.RoleLedger:
			h.resignLeaderships()
		}
	}()
	select {
	case err := <-h.failure:
		return err
	case <-done:
		return nil
	}
}

// drainEdge returns once each player has had a report interval in which to be redirected.
func (h *Host) drainEdge() {
	sessionCount := 0
	for isRedirecting := false; !isRedirecting; time.Sleep(node.TickInterval.Duration()) {
		h.Do(func(now clock.Millis, n *role.Node) {
			core := n.Core().(*edge.Edge)
			core.Drain(now)
			isRedirecting, sessionCount = core.NeedsSibling(now), core.CountSessions()
		})
	}
	if sessionCount > 0 {
		time.Sleep(h.Deployment.Player.ReportInterval + drainMargin)
	}
}

func (h *Host) resignLeaderships() {
	h.Do(func(_ clock.Millis, n *role.Node) { n.Resign() })
	isLeading := true
	for deadline := time.Now().Add(resignTimeout); isLeading && time.Now().Before(deadline); {
		time.Sleep(node.TickInterval.Duration())
		h.Do(func(_ clock.Millis, n *role.Node) { isLeading = len(n.ListLedGroups()) > 0 })
	}
}
