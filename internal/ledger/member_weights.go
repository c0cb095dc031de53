package ledger

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
)

// listMemberWeights returns SliceReply.MemberWeights. It omits the members that may count twice, as the groups' rates do.
func (l *leadership) listMemberWeights(shard topology.ShardID) (weights map[uint32]float32) {
	t, counted := l.meter.model.Topology, l.settlement.members
	if int(shard) >= len(t.Shards) || !t.Regions[t.Shards[shard].Region].HasSharedPlaylists || len(counted) == 0 {
		return nil
	}
	lastingShare := max(0, 1-numeric.DivideOrZero(l.meter.measureDuplicateWeight(l.settlement.reported), counted.sum().weight))
	weights = map[uint32]float32{}
	for _, pop := range t.Regions[t.Shards[shard].Region].Pops {
		if int(pop) < len(counted) && counted[pop].weight > 0 {
			weights[uint32(pop)] = float32(lastingShare * counted[pop].weight)
		}
	}
	return weights
}
