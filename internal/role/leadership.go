package role

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/replica"
	"kiwara.example/steer/internal/topology"
)

// replicatedCore is the core of a controller or ledger.
type replicatedCore interface{ GetHost() *replica.Host }

// ListLedGroups returns the shards that a controller leads, or group 0 on the ledger's leader.
func (n *Node) ListLedGroups() []topology.ShardID {
	core, isReplicated := n.core.(replicatedCore)
	if !isReplicated {
		return nil
	}
	groupCount := 1
	if n.role == config.RoleController {
		groupCount = len(n.settings.Topology.Shards)
	}
	var led []topology.ShardID
	for group := range groupCount {
		if _, leading := core.GetHost().GetLeadership(replica.GroupID(group)); leading {
			led = append(led, topology.ShardID(group))
		}
	}
	return led
}
