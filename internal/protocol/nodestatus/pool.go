package nodestatus

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// ExpandPools returns t with the members that have a status in place of their pools.
func ExpandPools(t *topology.Topology, statuses map[topology.NodeID]*message.NodeStatus) *topology.Topology {
	adminAddresses := map[topology.NodeID]string{}
	for id, status := range statuses {
		if id.IsMember() {
			adminAddresses[id] = status.AdminAddress
		}
	}
	return t.WithMembers(adminAddresses)
}
