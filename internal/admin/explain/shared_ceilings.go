package explain

import (
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// SharedCeiling is the newest decision for a cohort's ceiling groups on one PoP, as it applies to one channel.
type SharedCeiling struct {
	Pop         string    `json:"pop"`
	Channel     string    `json:"channel"`
	Epoch       uint64    `json:"epoch"`
	Sequence    uint64    `json:"sequence"`
	EffectiveAt time.Time `json:"effective_at" doc:"It applies to the segments that are published from this time on."`
	RungsKbps   []uint32  `json:"rungs_kbps" doc:"The rung of each group."`
	IsLimited   bool      `json:"is_limited" doc:"An operator's limit lowers a rung. Otherwise the money, the PoP's capacity or the pace of raises binds."`
}

func listSharedCeilings(t *topology.Topology, cohort topology.CohortID, log *group.Log) (ceilings []SharedCeiling) {
	shard, _ := t.ShardOf(cohort)
	for _, pop := range t.Regions[cohort.Region()].Pops {
		decision := log.GetHistory(pop).GetNewest()
		if decision == nil || !t.Pops[pop].HasSharedPlaylists {
			continue
		}
		for channel := range topology.ChannelID(len(t.Channels)) {
			ceiling := SharedCeiling{
				Pop: t.Pops[pop].Name, Channel: t.Channels[channel].Name, Epoch: decision.Epoch, Sequence: decision.Sequence,
				EffectiveAt: clock.Millis(decision.EffectiveAtMs).Time(),
			}
			for slot := range group.SlotCount {
				id := group.ID{Shard: shard, Device: cohort.Device(), Slot: slot}
				kbps := id.SelectKbps(t, channel, decision)
				ceiling.RungsKbps = append(ceiling.RungsKbps, kbps)
				ceiling.IsLimited = ceiling.IsLimited || kbps < id.SelectKbps(t, channel, &message.GroupDecision{CeilingsKbps: decision.CeilingsKbps})
			}
			ceilings = append(ceilings, ceiling)
		}
	}
	return ceilings
}
