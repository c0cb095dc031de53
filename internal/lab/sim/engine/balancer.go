package engine

import (
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
)

// BalanceRequests sends each step's requests to a random edge of the same regions, as a balancer does that chooses for each request.
func (s *Simulation) BalanceRequests(random *rand.Rand) (undo func()) {
	t := s.Cluster.GetTopology()
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	edges = slices.DeleteFunc(edges, func(p *cluster.Process) bool { return s.Cluster.FindProcess(p.ID) != p })
	isActive := true
	s.OnRequest = append(s.OnRequest, func(exchange *Exchange) {
		other := edges[random.IntN(len(edges))]
		if isActive && slices.Equal(t.ListEdgeRegions(other.ID), t.ListEdgeRegions(exchange.Process.ID)) {
			exchange.Process = other
		}
	})
	return func() { isActive = false }
}

// ConvertEdgesToPools is an Options.EditDeployment. Every start of an edge's process is then a new member with an empty disk.
func ConvertEdgesToPools(deployment *config.Deployment) {
	for index := range deployment.Nodes {
		if configured := &deployment.Nodes[index]; configured.Role == config.RoleEdge {
			configured.IsPool, configured.PrepaidSeats = true, 0
		}
	}
}
