package topology

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
)

// aggregatorsPerRegion is a primary and a hot standby.
const aggregatorsPerRegion = 2

func (t *Topology) placeShards() {
	placer := newPlacer(t, config.RoleController)
	for regionIndex, configured := range t.Deployment.Regions {
		region := RegionID(regionIndex)
		for offset := range configured.ShardCount {
			id := ShardID(len(t.Shards))
			shard := Shard{Region: region, Replicas: placer.selectNodes(int(id), t.Deployment.ReplicaCount)}
			for isp := offset; isp < len(t.Deployment.ISPs); isp += configured.ShardCount {
				for device := range t.Deployment.DeviceClasses {
					shard.Cohorts = append(shard.Cohorts, NewCohortID(region, isp, device))
				}
			}
			for _, replica := range shard.Replicas {
				t.nodes[replica].ShardIDs = append(t.nodes[replica].ShardIDs, id)
			}
			t.Shards = append(t.Shards, shard)
			t.Regions[region].Shards = append(t.Regions[region].Shards, id)
		}
	}
}

func (t *Topology) placeAggregators() {
	placer := newPlacer(t, config.RoleAggregator)
	for index := range t.Regions {
		t.Regions[index].Aggregators = placer.selectNodes(index, aggregatorsPerRegion)
		for _, aggregator := range t.Regions[index].Aggregators {
			t.nodes[aggregator].RegionIDs = append(t.nodes[aggregator].RegionIDs, RegionID(index))
		}
	}
}

// placer assigns partitions to the nodes of one role. It prefers a site that the partition does not use yet, then
// a node with fewer partitions, then rendezvous order. A partition's nodes depend only on earlier partitions, so
// appending a region moves nothing.
type placer struct {
	candidates     []*Node
	partitionCount map[*Node]int
	primaryCount   map[*Node]int
}

func newPlacer(t *Topology, role config.Role) *placer {
	p := &placer{partitionCount: map[*Node]int{}, primaryCount: map[*Node]int{}}
	for _, id := range t.ListNodes(role) {
		p.candidates = append(p.candidates, t.nodes[id])
	}
	return p
}

// selectNodes returns up to count nodes for partition, with the primary first.
func (p *placer) selectNodes(partition, count int) []NodeID {
	ranks := make(map[*Node]uint64, len(p.candidates))
	for _, candidate := range p.candidates {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", candidate.Name, partition))
		ranks[candidate] = binary.BigEndian.Uint64(digest[:])
	}
	remaining, countBySite := slices.Clone(p.candidates), map[string]int{}
	var selected []*Node
	for len(selected) < count && len(remaining) > 0 {
		best := slices.MinFunc(remaining, func(a, b *Node) int {
			return cmp.Or(countBySite[a.Site]-countBySite[b.Site], p.partitionCount[a]-p.partitionCount[b],
				cmp.Compare(ranks[a], ranks[b]))
		})
		remaining = slices.DeleteFunc(remaining, func(candidate *Node) bool { return candidate == best })
		countBySite[best.Site]++
		p.partitionCount[best]++
		selected = append(selected, best)
	}
	slices.SortStableFunc(selected, func(a, b *Node) int { return p.primaryCount[a] - p.primaryCount[b] })
	ids := make([]NodeID, len(selected))
	for index, node := range selected {
		ids[index] = NodeID(node.Name)
	}
	if len(selected) > 0 {
		p.primaryCount[selected[0]]++
	}
	return ids
}
