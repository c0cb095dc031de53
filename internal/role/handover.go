package role

import "kiwara.example/steer/internal/clock"

// resignTimeout is how long a stopping controller or ledger waits for the transfer of its leaderships.
const resignTimeout = clock.Second

// handoverCore is a core that moves its own work to other nodes before it stops.
type handoverCore interface {
	HandOver(now clock.Millis) (isDone bool)
}

// HandOver moves the node's work to other nodes, ahead of a graceful stop. Call it once per node.TickInterval, and keep
// driving the node, until it returns true. Each role bounds its own wait.
func (n *Node) HandOver() (isDone bool) {
	switch core := n.core.(type) {
	case handoverCore:
		return core.HandOver(n.now)
	case replicatedCore:
		if n.resignedAt == 0 {
			n.resignedAt = n.now
			core.GetHost().Resign(n.now)
		}
		return len(n.ListLedGroups()) == 0 || n.now-n.resignedAt >= resignTimeout
	default:
		return true
	}
}
