package edge

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// groupRequestMemory is the time for which an edge repeats a playlist request in its heartbeats.
const groupRequestMemory = 2 * clock.Second

// shardGroups is the edge's copy of one shard's group decisions, and the recent requests for those groups' playlists.
type shardGroups struct {
	log group.Log
	// requests is replaced, never modified, because heartbeats share it.
	requests []*message.GroupRequest
}

// isHolding reports whether the origins have stopped waiting for the next record, and list new segments under the last ceilings.
func (g *shardGroups) isHolding(now clock.Millis) bool {
	return g.log.GetCompleteUntil() != 0 && now >= g.log.GetCompleteUntil()+group.MaxDecisionWait
}

// applyUpdate ignores an update whose first new decision applies to segments that have been listed without it. The leader cancels that
// decision after MaxDecisionWait unless another edge has it, and its earlier batches expire with their nonces.
func (g *shardGroups) applyUpdate(now clock.Millis, update *message.GroupUpdate) {
	index := slices.IndexFunc(update.GetDecisions(), func(next *message.GroupDecision) bool { return next.Sequence > g.log.GetSequence() })
	if index >= 0 && g.isHolding(now) && !update.Decisions[index].IsFinal {
		if age := now - clock.Millis(update.Decisions[index].EffectiveAtMs); age >= 0 && age < group.MaxDecisionWait+lease.NonceLifetime {
			return
		}
	}
	g.log.Apply(update)
}

// appendGroupPosition adds the groups of shard to heartbeat, if it has any.
func (l *leaseTable) appendGroupPosition(now clock.Millis, heartbeat *message.EdgeHeartbeat, shard topology.ShardID, isFrozen bool) {
	if !l.topology.Regions[l.topology.Shards[shard].Region].HasSharedPlaylists {
		return
	}
	groups := &l.groups[shard]
	groups.requests = slices.DeleteFunc(slices.Clone(groups.requests), func(request *message.GroupRequest) bool {
		return now-clock.Millis(request.RequestedAtMs) > groupRequestMemory
	})
	heartbeat.Groups = append(heartbeat.Groups,
		&message.GroupPosition{Shard: uint32(shard), Sequence: groups.log.GetSequence(), IsFrozen: isFrozen, Requests: groups.requests})
}

// RequestSchedule returns the decisions for a playlist that pop requests for the group id. It is incomplete for all times if
// the edge has none, or if it has missed some that a peer has or may have.
func (e *Edge) RequestSchedule(now clock.Millis, id group.ID, pop topology.PopID) group.Schedule {
	groups := &e.leases.groups[id.Shard]
	isRequested := func(request *message.GroupRequest) bool {
		return topology.PopID(request.Pop) == pop && int(request.Device) == id.Device
	}
	if !slices.ContainsFunc(groups.requests, isRequested) {
		groups.requests = append(slices.Clip(groups.requests), &message.GroupRequest{Pop: uint32(pop), Device: uint32(id.Device), RequestedAtMs: int64(now)})
	}
	if e.isBehindPeer(now, id.Shard) {
		return group.Schedule{}
	}
	return groups.log.GetSchedule(now, pop)
}

func (e *Edge) isBehindPeer(now clock.Millis, shard topology.ShardID) bool {
	completeUntil := e.leases.groups[shard].log.GetCompleteUntil()
	// One record is on its way to every edge at times.
	missedAfter := completeUntil + 3*clock.FromDuration(e.GetTopology().Deployment.Policy.Period)/2
	isAhead := func(other peer) bool {
		return other.isReachable(now) && clock.Millis(other.report.GetGroupsCompleteUntilMs()[uint32(shard)]) > missedAfter
	}
	return now > completeUntil && (slices.ContainsFunc(e.peers.peers, isAhead) || slices.ContainsFunc(e.peers.relays, isAhead) ||
		e.peers.worseSince != 0 || e.peers.shouldRedirect(now, now, true) || e.leases.groups[shard].isHolding(now) && !e.peers.isInformed(now))
}

// LacksGroupDecisions reports whether another edge has, or may have, newer group decisions of any shard.
func (e *Edge) LacksGroupDecisions(now clock.Millis) bool {
	for shard := range topology.ShardID(len(e.leases.groups)) {
		if e.leases.groups[shard].log.GetCompleteUntil() != 0 && e.isBehindPeer(now, shard) {
			return true
		}
	}
	return false
}

// listGroupProgress returns EdgeHealth.GroupsCompleteUntilMs.
func (l *leaseTable) listGroupProgress() map[uint32]int64 {
	progress := map[uint32]int64{}
	for shard := range l.groups {
		if completeUntil := l.groups[shard].log.GetCompleteUntil(); completeUntil != 0 {
			progress[uint32(shard)] = int64(completeUntil)
		}
	}
	return progress
}

// ListGroupUpdates returns the group decisions after known, which has a sequence for each shard, or fewer.
func (e *Edge) ListGroupUpdates(known []uint64) (updates []*message.GroupUpdate) {
	for shard := range topology.ShardID(len(e.leases.groups)) {
		var sequence uint64
		if int(shard) < len(known) {
			sequence = known[shard]
		}
		if update := e.leases.groups[shard].log.BuildUpdate(shard, sequence); update != nil {
			updates = append(updates, update)
		}
	}
	return updates
}

// applyGroupCeiling sets the GroupKbps of report to its rung on pop. A player reports the bitrate of its variant, whichever segments
// that lists. A token keeps its group when steering.mode changes.
func (e *Edge) applyGroupCeiling(report *player.Report, pop topology.PopID) {
	report.GroupKbps = 0
	t := e.env.Settings.Topology
	if report.Kind == player.Module || report.LacksGroup || pop == topology.NoPop || !t.Pops[pop].HasSharedPlaylists {
		return
	}
	id := group.Assign(t, report.Cohort, report.Session)
	report.GroupKbps = uint16(id.SelectKbps(t, report.Channel, e.leases.groups[id.Shard].log.GetHistory(pop).GetNewest()))
	if pop == report.Path {
		report.BitrateKbps = min(report.BitrateKbps, uint32(report.GroupKbps))
	}
}
