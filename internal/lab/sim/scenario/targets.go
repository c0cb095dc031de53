package scenario

import (
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

// SelectTargets returns the nodes that Faults[faultIndex] hits. findLeader returns the leader of group 0 of a role, or
// "" if it knows none: that group is the ledger, or the shard of the largest cohort.
func (s *Scenario) SelectTargets(faultIndex int, t *topology.Topology, findLeader func(config.Role) topology.NodeID) []topology.NodeID {
	random := rand.New(rand.NewPCG(s.Seed, uint64(faultIndex)))
	var selected []topology.NodeID
	for _, target := range s.Faults[faultIndex].Targets {
		candidates := slices.DeleteFunc(slices.Clone(t.ListNodes(target.Role)), func(id topology.NodeID) bool {
			return target.Site != "" && t.FindNode(id).Site != target.Site ||
				target.Region != "" && !s.IsOwnEdge(t, id, target.Region) ||
				target.Shard != nil && !slices.Contains(t.Shards[*target.Shard].Replicas, id)
		})
		switch {
		case target.Leader:
			candidates = slices.DeleteFunc([]topology.NodeID{findLeader(target.Role)}, func(id topology.NodeID) bool { return id == "" })
		case target.Count != CountAll:
			random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
			candidates = candidates[:min(int(target.Count), len(candidates))]
		}
		selected = append(selected, candidates...)
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// IsOwnEdge reports whether edge serves region other than as a standby.
func (s *Scenario) IsOwnEdge(t *topology.Topology, edge topology.NodeID, region string) bool {
	index := slices.Index(t.FindNode(edge).Regions, region)
	return index == 0 || index > 0 && !s.Cluster.HasStandbyEdges
}

// ListCutPeers returns the nodes that a partition separates from its targets.
func (f *Fault) ListCutPeers(t *topology.Topology, targets []topology.NodeID) []topology.NodeID {
	var peers []topology.NodeID
	for _, node := range t.Deployment.Nodes {
		if id := topology.NodeID(node.Name); !slices.Contains(targets, id) && (len(f.From) == 0 || slices.Contains(f.From, node.Role)) {
			peers = append(peers, id)
		}
	}
	return peers
}
