package explain

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// SharedCeiling is the newest decision for a cohort's ceiling groups on one PoP, as it applies to one channel.
type SharedCeiling struct {
	Pop     string `json:"pop"`
	Channel string `json:"channel"`
	GroupDecision
	Earlier []GroupDecision `json:"earlier,omitempty" doc:"The decisions of the five minutes before, newest first, on the ladder at renewed_at."`
}

// GroupDecision is one decision for the ceiling groups of a device class.
type GroupDecision struct {
	Epoch       uint64    `json:"epoch"`
	Sequence    uint64    `json:"sequence" doc:"0 before the first decision, when nothing limits the groups."`
	EffectiveAt time.Time `json:"effective_at,omitzero" doc:"It applies to the segments that are published from this time on. Absent for the sequence 0."`
	RungsKbps   []uint32  `json:"rungs_kbps" doc:"The rung of each group, up to the device class's highest."`
	IsLimited   bool      `json:"is_limited" doc:"An operator's limit lowers a rung. Otherwise the money, the PoP's capacity or the pace of raises binds."`
}

func listSharedCeilings(t *topology.Topology, query Query, replay *controller.Replay, deviceMaxKbps uint32) (ceilings []SharedCeiling) {
	shard, _ := t.ShardOf(query.Cohort)
	defaults := replay.GetDefaults()
	isRecorded := defaults != nil
	if !isRecorded {
		defaults = controller.BuildDefaults(t, shard)
	}
	for _, pop := range defaults.SharedPlaylistPops {
		history := replay.GetGroups().GetHistory(topology.PopID(pop))
		if int(pop) >= len(t.Pops) || !isRecorded && len(history) == 0 {
			continue
		}
		for index, recorded := range defaults.Ladders[:min(len(defaults.Ladders), len(t.Channels))] {
			ladder := topology.Ladder(recorded.RungsKbps)
			describe := func(decision *message.GroupDecision) GroupDecision {
				return describeGroups(group.ID{Shard: shard, Device: query.Cohort.Device()}, topology.ChannelID(index), ladder[:ladder.FindRung(deviceMaxKbps)+1], decision)
			}
			ceiling := SharedCeiling{Pop: t.Pops[pop].Name, Channel: t.Channels[index].Name, GroupDecision: describe(history.GetNewest())}
			for _, decision := range slices.Backward(history[max(0, len(history)-query.Count):max(0, len(history)-1)]) {
				if clock.Millis(decision.EffectiveAtMs) >= query.At-historyDuration {
					ceiling.Earlier = append(ceiling.Earlier, describe(decision))
				}
			}
			ceilings = append(ceilings, ceiling)
		}
	}
	return ceilings
}

// describeGroups applies decision, which may be nil, to each slot of id.
func describeGroups(id group.ID, channel topology.ChannelID, ladder topology.Ladder, decision *message.GroupDecision) GroupDecision {
	described := GroupDecision{Epoch: decision.GetEpoch(), Sequence: decision.GetSequence()}
	if decision != nil {
		described.EffectiveAt = clock.Millis(decision.EffectiveAtMs).Time()
	}
	for id.Slot = range group.SlotCount {
		rung := id.SelectRung(ladder, channel, decision)
		described.RungsKbps = append(described.RungsKbps, ladder[rung])
		described.IsLimited = described.IsLimited || rung < id.SelectRung(ladder, channel, &message.GroupDecision{CeilingsKbps: decision.GetCeilingsKbps()})
	}
	return described
}

// ListSharedRungs returns the rung of each group on pop, on each channel. It is empty unless pop has shared playlists.
func (e *Explanation) ListSharedRungs(pop string) (rungsKbps []uint32) {
	for _, ceiling := range e.SharedCeilings {
		if ceiling.Pop == pop {
			rungsKbps = append(rungsKbps, ceiling.RungsKbps...)
		}
	}
	return rungsKbps
}
