package replica

import "fmt"

// FindUnreadyReason returns why one of replicas could not stand in for a peer that stops, or "".
func FindUnreadyReason(replicas []Status) string {
	for _, replica := range replicas {
		switch {
		case replica.Recovering && len(replica.AwaitedPeers) > 0:
			return fmt.Sprintf("group %d is recovering, and waits for %v", replica.Group, replica.AwaitedPeers)
		case replica.Recovering || replica.CopyingAuditIndex != 0:
			return fmt.Sprintf("group %d is copying its log from a peer", replica.Group)
		case replica.Leader == "":
			return fmt.Sprintf("group %d has no leader", replica.Group)
		case replica.Reconfiguring:
			return fmt.Sprintf("group %d is changing its members", replica.Group)
		}
	}
	return ""
}

// IsStoppedBy reports whether a group of memberCount voters stays without a leader until a dead one returns, if deadCount are
// dead and restartedCount others are in recovery at the same time.
func IsStoppedBy(memberCount, deadCount, restartedCount int) bool {
	quorum := memberCount/2 + 1
	liveCount := memberCount - deadCount
	return deadCount > 0 && (liveCount < quorum || liveCount-restartedCount <= memberCount-quorum)
}
