package topology

import (
	"slices"

	"kiwara.example/steer/internal/config"
)

// aggregatorsPerShard is a primary and a secondary.
const aggregatorsPerShard = 2

// ComputeLeaderLoad returns the work of one round of a shard's leader, in units of encoding one lease. It does not
// grow with the audience: the leader plans plannedCount cohorts, and sends leaseCount leases to each of edgeCount edges.
func ComputeLeaderLoad(plannedCount, leaseCount, edgeCount int) int64 {
	const (
		planCost    = 16
		messageCost = 64
	)
	return int64(planCost*plannedCount + (messageCost+leaseCount)*max(1, edgeCount))
}

// placeShards balances replicas by count, so that a change of load copies no log, and leaders by their work.
func (t *Topology) placeShards() {
	var leaderLoads []int64
	for regionIndex, configured := range t.Deployment.Regions {
		region := &t.Regions[regionIndex]
		for offset := range configured.ShardCount {
			shard := Shard{Region: RegionID(regionIndex)}
			for isp := offset; isp < len(t.Deployment.ISPs); isp += configured.ShardCount {
				for device := range t.Deployment.DeviceClasses {
					shard.Cohorts = append(shard.Cohorts, NewCohortID(shard.Region, isp, device))
				}
			}
			region.Shards = append(region.Shards, ShardID(len(t.Shards)))
			t.Shards = append(t.Shards, shard)
			leaderLoads = append(leaderLoads, ComputeLeaderLoad(len(shard.Cohorts), len(shard.Cohorts), len(region.Edges)))
		}
	}
	replicas := t.newPlacer(config.RoleController).selectNodes(slices.Repeat([]int64{1}, len(t.Shards)),
		func(id int) int { return id }, t.Deployment.ReplicaCount)
	for id, nodes := range orderPrimaryFirst(leaderLoads, replicas) {
		t.Shards[id].Replicas = nodes
		for _, replica := range nodes {
			t.nodes[replica].ShardIDs = append(t.nodes[replica].ShardIDs, ShardID(id))
		}
	}
}

// placeAggregators balances by audience, because the primary and the secondary both get every event of their shard.
// A region's shards are dealt in turn to as few pairs as its audience needs, so that an edge sends to few aggregators.
func (t *Topology) placeAggregators() {
	placer := t.newPlacer(config.RoleAggregator)
	viewerCountByRegion := t.listExpectedViewers()
	_, totalCount := orderByWeight(viewerCountByRegion)
	limit := computeLimit(aggregatorsPerShard*totalCount, len(placer.candidates))
	viewerCounts := make([]int64, len(t.Shards))
	keys := make([]int, len(t.Shards))
	for region, viewerCount := range viewerCountByRegion {
		shards := t.Regions[region].Shards
		pairCount := int(viewerCount/max(1, limit)) + 1
		for offset, id := range shards {
			viewerCounts[id] = max(1, viewerCount/int64(len(shards)))
			keys[id] = region + offset%pairCount*len(t.Regions)
		}
	}
	selected := placer.selectNodes(viewerCounts, func(id int) int { return keys[id] }, aggregatorsPerShard)
	for id, nodes := range orderPrimaryFirst(viewerCounts, selected) {
		t.Shards[id].Aggregators = nodes
	}
}

// listExpectedViewers returns each region's audience. A region that gives none counts as 1 per shard if no region
// does, and otherwise as the mean per shard of those that do.
func (t *Topology) listExpectedViewers() []int64 {
	var knownViewerCount, knownShardCount int
	for _, region := range t.Deployment.Regions {
		if region.ExpectedViewers > 0 {
			knownViewerCount += region.ExpectedViewers
			knownShardCount += region.ShardCount
		}
	}
	viewerCounts := make([]int64, len(t.Regions))
	for index, region := range t.Deployment.Regions {
		viewerCounts[index] = int64(region.ExpectedViewers)
		if region.ExpectedViewers == 0 {
			viewerCounts[index] = int64(region.ShardCount*max(1, knownViewerCount)) / int64(max(1, knownShardCount))
		}
	}
	return viewerCounts
}
