package edge

import (
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// heartbeatInterval is the period of nonces.
	heartbeatInterval clock.Millis = 200
	// followerHeartbeatStride is the number of nonces of which a follower gets one while its shards' batches are on
	// time. Its newest is then still valid for the first batch after a planned transfer.
	followerHeartbeatStride = 3
	// leaderSearchDelay is how long a shard's batch is overdue before all controllers get heartbeats. It exceeds a failover.
	leaderSearchDelay = 2 * clock.Second
)

// Observer records what an edge applies.
type Observer interface {
	RecordBatch(AppliedBatch)
}

// AppliedBatch describes one batch that an edge applied at Now.
type AppliedBatch struct {
	Now   clock.Millis
	Batch *message.Batch
	// Changed are the leases whose sequence is new at this edge.
	Changed []*message.Lease
	// Replaced is the shard's previous batch, or nil.
	Replaced *message.Batch
}

// leaseTable holds the newest batch of each shard of the edge's regions, and fences all others.
type leaseTable struct {
	env      role.Environment
	observer Observer
	topology *topology.Topology
	// regions is indexed by RegionID, and is nil for regions that the edge does not serve.
	regions []*regionLeases
	// batches, their senders, leaders, the times at which their successors are due, and groups are indexed by ShardID.
	leaders                    []topology.NodeID
	batches                    []*message.Batch
	dueTimes                   []clock.Millis
	groups                     []shardGroups
	controllers                []heartbeatTarget
	overdueShards              []topology.ShardID
	heartbeatCount             int
	appliedAt, heartbeatSentAt clock.Millis
	// historyID is that of the edge's settings.
	historyID uint64
	positions positionFile
}

type regionLeases struct {
	// cohorts is indexed by Topology.IndexInRegion.
	cohorts []cohortLease
	// isCandidate is indexed by PopID.
	isCandidate  []bool
	defaultLease *message.Lease
}

type cohortLease struct {
	lease *message.Lease
	// held is nil, or the result of getHeldLease, and areBansExpired is the case for which that was built.
	held           *message.Lease
	areBansExpired bool
	// measuredAt is the time of the oldest telemetry behind the newest lease that was no hold, or 0.
	measuredAt      clock.Millis
	freshUntil      clock.Millis
	budgetConfirmed bool
}

type heartbeatTarget struct {
	controller topology.NodeID
	shards     []topology.ShardID
}

func newLeaseTable(env role.Environment, observer Observer) *leaseTable {
	table := &leaseTable{env: env, observer: observer, positions: loadPositionFile(env)}
	table.reconfigure(env.Settings)
	return table
}

func (l *leaseTable) reconfigure(current *settings.Settings) {
	t := current.Topology
	l.topology = t
	l.historyID = current.GetRevision().HistoryId
	l.regions = make([]*regionLeases, len(t.Regions))
	l.batches = sliceutil.Extend(l.batches, len(t.Shards))
	l.leaders = sliceutil.Extend(l.leaders, len(l.batches))
	l.dueTimes = sliceutil.Extend(l.dueTimes, len(l.batches))
	l.groups = sliceutil.Extend(l.groups, len(l.batches))
	for _, id := range t.ListEdgeRegions(l.env.Self) {
		region := &regionLeases{cohorts: make([]cohortLease, t.CohortsPerRegion()), isCandidate: make([]bool, len(t.Pops))}
		l.regions[id] = region
		for _, pop := range t.Regions[id].Pops {
			region.isCandidate[pop] = true
		}
		region.defaultLease = lease.NewDefault(t, id)
		for index := range region.cohorts {
			region.cohorts[index].lease = region.defaultLease
		}
		for _, shard := range t.Regions[id].Shards {
			l.install(l.batches[shard])
		}
	}
	l.selectHeartbeatTargets()
}

func (l *leaseTable) recordLeader(shard topology.ShardID, leader topology.NodeID) {
	if l.leaders[shard] != leader {
		l.leaders[shard] = leader
		l.selectHeartbeatTargets()
	}
}

func (l *leaseTable) selectHeartbeatTargets() {
	l.controllers = nil
	for _, id := range l.topology.ListEdgeRegions(l.env.Self) {
		for _, shard := range l.topology.Regions[id].Shards {
			l.addHeartbeatTargets(shard)
		}
	}
}

// findOverdueShards selects the targets again if the set of shards without a recent batch has changed.
func (l *leaseTable) findOverdueShards(now clock.Millis) {
	var overdue []topology.ShardID
	for _, id := range l.topology.ListEdgeRegions(l.env.Self) {
		for _, shard := range l.topology.Regions[id].Shards {
			if now >= max(l.dueTimes[shard], l.env.StartedAt)+leaderSearchDelay {
				overdue = append(overdue, shard)
			}
		}
	}
	if !slices.Equal(overdue, l.overdueShards) {
		l.overdueShards = overdue
		l.selectHeartbeatTargets()
	}
}

// addHeartbeatTargets includes the last leader, which may keep leading a shard that moves until its successors are ready.
// Any controller may be such a leader of an overdue shard.
func (l *leaseTable) addHeartbeatTargets(shard topology.ShardID) {
	replicas := l.topology.Shards[shard].Replicas
	if slices.Contains(l.overdueShards, shard) {
		replicas = l.topology.ListNodes(config.RoleController)
	} else if leader := l.leaders[shard]; l.topology.FindNode(leader) != nil && !slices.Contains(replicas, leader) {
		replicas = append(slices.Clip(replicas), leader)
	}
	for _, replica := range replicas {
		index := slices.IndexFunc(l.controllers, func(target heartbeatTarget) bool { return target.controller == replica })
		if index < 0 {
			index = len(l.controllers)
			l.controllers = append(l.controllers, heartbeatTarget{controller: replica})
		}
		l.controllers[index].shards = append(l.controllers[index].shards, shard)
	}
}

// findCohort returns the lease of cohort, or nil if the edge does not serve it.
func (l *leaseTable) findCohort(cohort topology.CohortID) *cohortLease {
	if !l.topology.HasCohort(cohort) || l.regions[cohort.Region()] == nil {
		return nil
	}
	return &l.regions[cohort.Region()].cohorts[l.topology.IndexInRegion(cohort)]
}

// isCandidate reports whether the edge serves the region of cohort, and that region may use pop.
func (l *leaseTable) isCandidate(cohort topology.CohortID, pop topology.PopID) bool {
	region := l.regions[cohort.Region()]
	return region != nil && int(pop) < len(region.isCandidate) && region.isCandidate[pop]
}

func (l *leaseTable) sendHeartbeats(now clock.Millis, isFrozen bool) {
	if now-l.heartbeatSentAt < heartbeatInterval {
		return
	}
	l.heartbeatSentAt = now
	l.heartbeatCount++
	l.findOverdueShards(now)
	nonce := &message.Nonce{Incarnation: l.env.Incarnation, CreatedAtMs: int64(now)}
	for _, target := range l.controllers {
		mayLead := func(shard topology.ShardID) bool {
			return l.leaders[shard] == target.controller || now >= l.dueTimes[shard]+heartbeatInterval
		}
		if l.heartbeatCount%followerHeartbeatStride != 0 && !slices.ContainsFunc(target.shards, mayLead) {
			continue
		}
		heartbeat := &message.EdgeHeartbeat{Nonce: nonce, Positions: make([]*message.ShardPosition, 0, len(target.shards))}
		for _, shard := range target.shards {
			position := l.getPosition(shard)
			heartbeat.Positions = append(heartbeat.Positions, position)
			l.appendGroupPosition(now, heartbeat, shard, isFrozen)
			if l.batches[shard] == nil && position.Epoch != 0 {
				heartbeat.HistoryId = l.historyID
			}
		}
		l.env.Send(target.controller, heartbeat)
	}
}

// apply installs batch unless a guard rejects it.
func (l *leaseTable) apply(now clock.Millis, batch *message.Batch) bool {
	position := batch.GetPosition()
	if position == nil || int(position.Shard) >= len(l.topology.Shards) || !l.isNonceValid(now, batch.Nonce) {
		return false
	}
	replaced := l.batches[position.Shard]
	if previous := l.getPosition(topology.ShardID(position.Shard)); position.Epoch < previous.Epoch || position.BatchNumber <= previous.BatchNumber {
		return false
	}
	if batch.TelemetryOldestMs != 0 && now-clock.Millis(batch.TelemetryOldestMs) > telemetry.MaxUsableAge {
		return false
	}
	changed, valid := l.listChanges(batch)
	if !valid {
		return false
	}
	l.install(batch)
	l.batches[position.Shard] = batch
	l.groups[position.Shard].applyUpdate(now, batch.Groups)
	l.appliedAt = now
	l.dueTimes[position.Shard] = now + clock.FromDuration(l.topology.Deployment.Policy.Period)
	if l.observer != nil {
		l.observer.RecordBatch(AppliedBatch{Now: now, Batch: batch, Changed: changed, Replaced: replaced})
	}
	return true
}

// isNonceValid proves, with no clocks compared, that the batch's sender led its shard within lease.NonceLifetime.
func (l *leaseTable) isNonceValid(now clock.Millis, nonce *message.Nonce) bool {
	return nonce.GetIncarnation() == l.env.Incarnation && now-clock.Millis(nonce.GetCreatedAtMs()) <= lease.NonceLifetime
}

// listChanges returns the leases of batch that have a higher sequence. valid is false if one has a lower sequence, or
// names something that the edge's settings do not have yet.
func (l *leaseTable) listChanges(batch *message.Batch) (changed []*message.Lease, valid bool) {
	for _, next := range batch.Leases {
		current := l.findCohort(topology.CohortID(next.Cohort))
		if current == nil || next.Sequence < current.lease.Sequence {
			return nil, false
		}
		if next.Sequence > current.lease.Sequence {
			if slices.ContainsFunc(next.Pops, func(pop uint32) bool { return int(pop) >= len(l.topology.Pops) }) {
				return nil, false
			}
			changed = append(changed, next)
		}
	}
	return changed, true
}

func (l *leaseTable) install(batch *message.Batch) {
	for _, next := range batch.GetLeases() {
		current := l.findCohort(topology.CohortID(next.Cohort))
		if next.Sequence != current.lease.Sequence {
			current.held = nil
		}
		current.lease, current.freshUntil, current.budgetConfirmed = next, 0, batch.BudgetConfirmed
		if !next.Hold && batch.TelemetryOldestMs != 0 {
			current.measuredAt = clock.Millis(batch.TelemetryOldestMs)
			current.freshUntil = clock.Millis(batch.TelemetryOldestMs) + telemetry.MaxUsableAge
		}
	}
}
