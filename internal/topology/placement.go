package topology

import (
	"slices"

	"kiwara.example/steer/internal/config"
)

// aggregatorsPerRegion is a primary and a hot standby.
const aggregatorsPerRegion = 2

// placeShards balances replicas by count, so that a new audience estimate copies no log, and leaders by audience.
func (t *Topology) placeShards() {
	var viewerCounts []int64
	for regionIndex, viewerCount := range t.listExpectedViewers() {
		region, shardCount := RegionID(regionIndex), t.Deployment.Regions[regionIndex].ShardCount
		for offset := range shardCount {
			shard := Shard{Region: region}
			for isp := offset; isp < len(t.Deployment.ISPs); isp += shardCount {
				for device := range t.Deployment.DeviceClasses {
					shard.Cohorts = append(shard.Cohorts, NewCohortID(region, isp, device))
				}
			}
			t.Regions[region].Shards = append(t.Regions[region].Shards, ShardID(len(t.Shards)))
			t.Shards, viewerCounts = append(t.Shards, shard), append(viewerCounts, max(1, viewerCount/int64(shardCount)))
		}
	}
	replicas := t.newPlacer(config.RoleController).selectNodes(slices.Repeat([]int64{1}, len(t.Shards)), t.Deployment.ReplicaCount)
	for id, nodes := range orderPrimaryFirst(viewerCounts, replicas) {
		t.Shards[id].Replicas = nodes
		for _, replica := range nodes {
			t.nodes[replica].ShardIDs = append(t.nodes[replica].ShardIDs, ShardID(id))
		}
	}
}

// placeAggregators balances by audience, because the primary and the standby both get every event.
func (t *Topology) placeAggregators() {
	placer, viewerCounts := t.newPlacer(config.RoleAggregator), t.listExpectedViewers()
	for region, nodes := range orderPrimaryFirst(viewerCounts, placer.selectNodes(viewerCounts, aggregatorsPerRegion)) {
		t.Regions[region].Aggregators = nodes
		for _, aggregator := range nodes {
			t.nodes[aggregator].RegionIDs = append(t.nodes[aggregator].RegionIDs, RegionID(region))
		}
	}
}

// listExpectedViewers returns each region's audience. A region that gives none counts as 1 per shard if no region
// does, and otherwise as the mean per shard of those that do.
func (t *Topology) listExpectedViewers() []int64 {
	var knownViewerCount, knownShardCount int
	for _, region := range t.Deployment.Regions {
		if region.ExpectedViewers > 0 {
			knownViewerCount, knownShardCount = knownViewerCount+region.ExpectedViewers, knownShardCount+region.ShardCount
		}
	}
	viewerCounts := make([]int64, len(t.Regions))
	for index, region := range t.Deployment.Regions {
		if viewerCounts[index] = int64(region.ExpectedViewers); region.ExpectedViewers == 0 {
			viewerCounts[index] = int64(region.ShardCount*max(1, knownViewerCount)) / int64(max(1, knownShardCount))
		}
	}
	return viewerCounts
}
