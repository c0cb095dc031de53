// Package group defines the ceiling groups of shared playlists, and the log of their decisions.
//
// A player without the module cannot be told a ceiling, and a CDN without the gate cannot enforce one. So the session API
// puts the player in a group, and the CDN gets that group's playlists from an edge. They list the ceiling's segments.
//
// A listed URL must never change, whichever edge answers. So a playlist depends only on the packager's playlists and on
// the shard's Log. Each record of the shard completes that log up to a time, from which its decisions take effect, and an
// edge lists a segment only once the log is complete up to the segment's publication:
//
//	record n          complete until          record n+1          complete until
//	---|--------------------|---------------------|---------------------|-------> time
//	   |<---- GetLead ----->|<--- the decisions of record n apply ----->|
package group

import (
	"fmt"
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// SlotCount is the number of groups of one shard and device class. More follow a ceiling between two rungs more closely,
	// and each costs the edges its own requests.
	SlotCount = 4
	// Unlimited is the ceiling before the first decision.
	Unlimited = math.MaxUint16
	// MaxDecisionWait is the time for which an origin does not list a segment whose decision may be on its way. After that it
	// holds the last ceilings, and the shard's leader cancels any decision that has reached no edge.
	MaxDecisionWait clock.Millis = 2500
	// listingDelay is the time between the end of one record's lead and the next record. An edge does not list a segment that is
	// published meanwhile until it has that record. Without this delay, every decision would take effect that much later.
	listingDelay clock.Millis = 500
	nameFormat                = "g%d-%d-%d-%d"
)

// GetLead returns the time from a record until its decisions take effect.
func GetLead(t *topology.Topology) clock.Millis {
	return max(clock.FromDuration(t.Deployment.Policy.Period)-listingDelay, 0)
}

// ID identifies a group.
type ID struct {
	Shard        topology.ShardID
	Device, Slot int
}

// Assign returns the group of a session of cohort.
func Assign(t *topology.Topology, cohort topology.CohortID, session uint64) ID {
	shard, _ := t.ShardOf(cohort)
	return ID{Shard: shard, Device: cohort.Device(), Slot: int((session ^ session>>32) * 0x9e3779b97f4a7c15 >> 40 % SlotCount)}
}

// Format returns the group's name in a URL. It starts with the region, by which a CDN selects the edges.
func (id ID) Format(t *topology.Topology) string {
	return fmt.Sprintf(nameFormat, t.Shards[id.Shard].Region, id.Shard, id.Device, id.Slot)
}

// Parse is the inverse of Format.
func Parse(t *topology.Topology, name string) (id ID, err error) {
	var region int
	_, err = fmt.Sscanf(name, nameFormat, &region, &id.Shard, &id.Device, &id.Slot)
	isInRange := int(id.Shard) < len(t.Shards) && uint(id.Device) < uint(len(t.Deployment.DeviceClasses)) && uint(id.Slot) < SlotCount
	if err != nil || !isInRange || id.Format(t) != name {
		return ID{}, fmt.Errorf("%.40q is not a group of the deployment", name)
	}
	return id, nil
}

// getDither spreads the groups of a shard and device class evenly over [0, 1). The offset differs among the shards, so that
// those of one PoP change their rungs at different ceilings.
func (id ID) getDither() float32 {
	_, offset := math.Modf(0.5 + math.Phi*float64(int(id.Shard)*config.MaxDeviceClassCount+id.Device))
	return float32((float64(id.Slot) + offset) / SlotCount)
}

// SelectKbps returns the bitrate of the group's rung on channel under decision, which may be nil.
func (id ID) SelectKbps(t *topology.Topology, channel topology.ChannelID, decision *message.GroupDecision) uint32 {
	ladder := t.Channels[channel].Ladder
	return ladder[id.SelectRung(ladder, channel, decision)]
}

// SelectRung returns the group's rung on ladder, which is that of channel, under decision, which may be nil.
func (id ID) SelectRung(ladder topology.Ladder, channel topology.ChannelID, decision *message.GroupDecision) int {
	rung := ladder.SelectRung(GetCeiling(decision, id.Device), id.getDither())
	for _, limit := range decision.GetLimits() {
		if int(limit.Device) == id.Device && (limit.Channel == nil || *limit.Channel == uint32(channel)) {
			rung = min(rung, ladder.FindRung(limit.Kbps))
		}
	}
	return rung
}

// GetCeiling returns the ceiling of a device class under decision, which may be nil.
func GetCeiling(decision *message.GroupDecision, device int) uint32 {
	if ceilings := decision.GetCeilingsKbps(); device < len(ceilings) {
		return ceilings[device]
	}
	return Unlimited
}
