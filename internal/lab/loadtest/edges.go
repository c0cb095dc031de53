package loadtest

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	// directViewersPerEdge fits a limit of 20,000 open files.
	directViewersPerEdge = 17_000
	// viewersPerSharedConnection: each generator of a region also keeps connections to each of its edges, for joins, gates and logs.
	viewersPerSharedConnection = 300
)

// countDirectEdges returns the least number of edges that have room for the connections of s after the loss of any site.
func countDirectEdges(s scenario.Scenario) int {
	s.Cluster.Edges = max(s.ResolveCluster().Edges, s.Audience.PeakViewers/directViewersPerEdge)
	for countBusiestEdgeViewers(s.BuildDeployment(time.Time{}), s.ResolveCluster().Sites) > directViewersPerEdge {
		s.Cluster.Edges++
	}
	return s.Cluster.Edges
}

func countBusiestEdgeViewers(deployment *config.Deployment, sites []string) (highestCount int) {
	for _, lostSite := range append([]string{""}, sites...) {
		counts := map[string]int{}
		for _, region := range deployment.Regions {
			edges := slices.DeleteFunc(slices.Clone(deployment.Nodes), func(node config.Node) bool {
				return node.Role != config.RoleEdge || node.Site == lostSite || !slices.Contains(node.Regions, region.Name)
			})
			for _, edge := range edges {
				counts[edge.Name] += region.ExpectedViewers/len(edges) + region.ExpectedViewers/viewersPerSharedConnection
				highestCount = max(highestCount, counts[edge.Name])
			}
		}
	}
	return highestCount
}
