package cluster

import (
	"sort"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/recorder"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

// GetHost returns the Raft groups of a running controller or ledger, or nil.
func (p *Process) GetHost() *replica.Host {
	if p.node == nil {
		return nil
	}
	if replicated, ok := p.node.Core().(interface{ GetHost() *replica.Host }); ok {
		return replicated.GetHost()
	}
	return nil
}

// FindLeader returns the process of role that leads group in the highest term, or nil. The ledger is group 0.
func (c *Cluster) FindLeader(role config.Role, group replica.GroupID) (leader *Process) {
	var highestTerm uint64
	for _, p := range c.processes {
		if host := p.GetHost(); p.Role == role && host != nil {
			if term, leading := host.GetLeadership(group); leading && term > highestTerm {
				leader = p
				highestTerm = term
			}
		}
	}
	return leader
}

type shardEpoch struct {
	shard topology.ShardID
	epoch uint64
}

type clockSample struct {
	nodeTime, clockError clock.Millis
}

// leaderClocks holds the changes of each leader's clock error, which convert audit times to true times.
type leaderClocks map[shardEpoch][]clockSample

type raftGroup struct {
	role config.Role
	id   replica.GroupID
}

// elections holds the newest term in which each group had a leader, and the number of new leaders since time 0.
type elections struct {
	terms  map[raftGroup]uint64
	counts map[config.Role]int
}

// CountElections returns the number of terms since time 0 in which a group of role got a leader. A handover is one too.
func (c *Cluster) CountElections(role config.Role) int { return c.elections.counts[role] }

// recordLeadership returns whether p leads the group id, and counts a new term.
func (c *Cluster) recordLeadership(p *Process, id replica.GroupID) (term uint64, leading bool) {
	term, leading = p.GetHost().GetLeadership(id)
	if group := (raftGroup{p.Role, id}); leading && term > c.elections.terms[group] {
		c.elections.terms[group] = term
		if p.ranAt >= 0 {
			c.elections.counts[p.Role]++
		}
	}
	return term, leading
}

// recordLeaders records the groups that a process leads after a tick, and samples a controller's clock for each of them.
// A leader ticks before it issues.
func (c *Cluster) recordLeaders(p *Process) {
	if p.tickAt != p.ranAt+role.TickInterval || p.GetHost() == nil {
		return
	}
	if p.Role == config.RoleLedger {
		c.recordLeadership(p, 0)
		return
	}
	sample := clockSample{p.nodeTime, p.GetClockError()}
	for shard := range p.node.Settings().Topology.Shards {
		term, leading := c.recordLeadership(p, replica.GroupID(shard))
		key := shardEpoch{topology.ShardID(shard), term}
		if samples := c.leaderClocks[key]; leading && (len(samples) == 0 || samples[len(samples)-1].clockError != sample.clockError) {
			c.leaderClocks[key] = append(samples, sample)
		}
	}
}

// GetClockError returns how far the node's steady clock was ahead of the true clock in its last run.
func (p *Process) GetClockError() clock.Millis {
	return p.nodeTime - p.cluster.topology.Windows.Origin - p.ranAt
}

func (l leaderClocks) findClockError(shard topology.ShardID, epoch uint64, leaderTime clock.Millis) clock.Millis {
	samples := l[shardEpoch{shard, epoch}]
	if len(samples) == 0 {
		return 0
	}
	laterIndex := sort.Search(len(samples), func(index int) bool { return samples[index].nodeTime > leaderTime })
	return samples[max(0, laterIndex-1)].clockError
}

// ExportAudit appends the audit records and the run record to sink. Call it after Close.
func (c *Cluster) ExportAudit(sink history.Sink, warmup time.Duration) {
	run := recorder.Run{Topology: c.topology, Warmup: warmup, GetClockError: c.findClockError}
	for _, p := range c.ListProcesses(config.RoleController, config.RoleLedger) {
		run.Replicas = append(run.Replicas, recorder.Replica{Name: p.ID, Role: p.Role, FileSystem: p.disk, DataDirectory: DataDirectory})
	}
	recorder.ExportRun(sink, run)
}
