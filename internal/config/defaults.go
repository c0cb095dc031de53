package config

import (
	"cmp"
	"time"

	"kiwara.example/steer/internal/base/sliceutil"
)

// ApplyDefaults sets each optional field that has its zero value.
func (d *Deployment) ApplyDefaults() {
	d.Budget.Window = cmp.Or(d.Budget.Window, time.Hour)
	d.Player.SegmentDuration = cmp.Or(d.Player.SegmentDuration, 2*time.Second)
	d.Player.MaxBuffer = cmp.Or(d.Player.MaxBuffer, 8*time.Second)
	d.Player.RequestTimeout = cmp.Or(d.Player.RequestTimeout, 4*time.Second)
	d.Player.RetryInterval = cmp.Or(d.Player.RetryInterval, 500*time.Millisecond)
	d.Player.ReportInterval = cmp.Or(d.Player.ReportInterval, 2*time.Second)
	d.Player.DirectiveHold = cmp.Or(d.Player.DirectiveHold, min(20*time.Second, 6*time.Second+2*d.Player.ReportInterval))
	d.Policy.Name = cmp.Or(d.Policy.Name, "mpc")
	d.Policy.Period = cmp.Or(d.Policy.Period, time.Second)
	d.Steering.Mode = cmp.Or(d.Steering.Mode, ModeActive)
	d.ReplicaCount = cmp.Or(d.ReplicaCount, d.getDefaultReplicaCount())
	for index := range d.Providers {
		d.Providers[index].Tier = cmp.Or(d.Providers[index].Tier, TierStandard)
	}
	for index := range d.Regions {
		d.Regions[index].ShardCount = cmp.Or(d.Regions[index].ShardCount, 1)
	}
}

// getDefaultReplicaCount prefers five, with which a group outlasts one dead replica and a restart of another.
func (d *Deployment) getDefaultReplicaCount() int {
	if sliceutil.CountMatches(d.Nodes, func(node Node) bool { return node.Role == RoleController }) < 5 {
		return 3
	}
	return 5
}
