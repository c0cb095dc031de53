package controller

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// findChangedDefaults returns the defaults of the present settings, or nil if the log has the same.
func (l *leader) findChangedDefaults() *message.ShardDefaults {
	t := l.getTopology()
	defaults := &message.ShardDefaults{Lease: lease.NewDefault(t, t.Shards[l.shard].Region)}
	for _, class := range t.Deployment.DeviceClasses {
		defaults.DeviceMaxKbps = append(defaults.DeviceMaxKbps, uint32(class.MaxKbps))
	}
	if proto.Equal(defaults, l.getMachine().defaults) {
		return nil
	}
	return defaults
}
