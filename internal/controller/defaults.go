package controller

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// BuildDefaults returns what shard records of the settings that have t.
func BuildDefaults(t *topology.Topology, shard topology.ShardID) *message.ShardDefaults {
	region := t.Shards[shard].Region
	defaults := &message.ShardDefaults{Lease: lease.NewDefault(t, region)}
	for _, class := range t.Deployment.DeviceClasses {
		defaults.DeviceMaxKbps = append(defaults.DeviceMaxKbps, uint32(class.MaxKbps))
	}
	for _, pop := range t.Regions[region].Pops {
		if t.Pops[pop].HasSharedPlaylists {
			defaults.SharedPlaylistPops = append(defaults.SharedPlaylistPops, uint32(pop))
		}
	}
	if len(defaults.SharedPlaylistPops) > 0 {
		for _, channel := range t.Channels {
			defaults.Ladders = append(defaults.Ladders, &message.ChannelLadder{RungsKbps: channel.Ladder})
		}
	}
	return defaults
}

// findChangedDefaults returns the defaults of the present settings, or nil if the log has the same.
func (l *leader) findChangedDefaults() *message.ShardDefaults {
	defaults := BuildDefaults(l.getTopology(), l.shard)
	if proto.Equal(defaults, l.getMachine().defaults) {
		return nil
	}
	return defaults
}
