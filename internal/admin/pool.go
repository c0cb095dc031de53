package admin

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/runtime/role"
)

// receiptTimeout is how long a node waits for the members to show a freeze order. It is within peerTimeout.
const receiptTimeout = 2 * time.Second

// NodeFreeze is the freeze order in force on one node.
type NodeFreeze struct {
	status.Freeze
	ConfirmedMembers   []topology.NodeID `json:"confirmed_members,omitempty" doc:"The edges of pools that have shown this node the order."`
	UnconfirmedMembers []topology.NodeID `json:"unconfirmed_members,omitempty" doc:"The other edges of pools that this node has heard in the last 15 s."`
}

func (s *server) waitForFreezeReceipts() (confirmed, unconfirmed []topology.NodeID) {
	for deadline := time.Now().Add(receiptTimeout); ; time.Sleep(role.TickInterval.Duration()) {
		s.host.Do(func(_ clock.Millis, n *node.Node) { confirmed, unconfirmed = n.ListFreezeReceipts() })
		if len(unconfirmed) == 0 || time.Now().After(deadline) {
			return confirmed, unconfirmed
		}
	}
}

func listPools(deployment *config.Deployment) (names []string) {
	for _, configured := range deployment.Nodes {
		if configured.IsPool {
			names = append(names, configured.Name)
		}
	}
	return names
}

// listMemberResults has an entry for each member that replies name, and for each of pools of which they name none.
func listMemberResults(pools []string, replies []NodeFreeze) (results []NodeResult) {
	errorByName := map[topology.NodeID]string{}
	for _, pool := range pools {
		errorByName[topology.NodeID(pool)] = "no node that answered has heard an edge of this pool"
	}
	for _, reply := range replies {
		for _, member := range reply.UnconfirmedMembers {
			delete(errorByName, member.GetEntry())
			errorByName[member] = "it is down or cut off"
		}
	}
	for _, reply := range replies {
		for _, member := range reply.ConfirmedMembers {
			delete(errorByName, member.GetEntry())
			errorByName[member] = ""
		}
	}
	for _, name := range slices.Sorted(maps.Keys(errorByName)) {
		results = append(results, NodeResult{Name: string(name), Role: config.RoleEdge, Error: errorByName[name]})
	}
	return results
}

// expandPools returns t with the members that report to this ledger in place of their pools.
func (s *server) expandPools(t *topology.Topology) (expanded *topology.Topology) {
	s.host.Do(func(_ clock.Millis, n *node.Node) { expanded = n.ExpandPools(t) })
	return expanded
}
