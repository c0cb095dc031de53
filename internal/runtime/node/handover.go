package node

import "kiwara.example/steer/internal/runtime/clock"

// resignTimeout is how long a stopping controller or ledger waits for the transfer of its leaderships.
const resignTimeout = clock.Second

// HandOver moves the node's work to other nodes, ahead of a graceful stop. Call it once per role.TickInterval, and keep
// driving the node, until it returns true. Each role bounds its own wait.
func (n *Node) HandOver() (isDone bool) {
	n.announceStop()
	if n.handOver != nil {
		return n.handOver(n.now)
	}
	if n.replicas == nil {
		return true
	}
	if n.resignedAt == 0 {
		n.resignedAt = n.now
		n.replicas.Resign(n.now)
	}
	return len(n.ListLedGroups()) == 0 || n.now-n.resignedAt >= resignTimeout
}
