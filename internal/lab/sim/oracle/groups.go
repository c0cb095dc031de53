package oracle

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// groupWatcher checks that a group's rung rises only on fresh data of its own, and with a confirmed budget.
type groupWatcher struct {
	*Oracle
	// decisions has the newest that any batch has had.
	decisions map[shardPop]*message.GroupDecision
	// requestedAt is when a PoP that worked last requested the playlists of a shard's device class. Its keys have slot 0.
	requestedAt map[plant.PlaylistRequest]clock.Millis
	// probedAt is when a running pop-agent last got an answer from a PoP.
	probedAt map[topology.PopID]clock.Millis
}

type shardPop struct {
	shard topology.ShardID
	pop   topology.PopID
}

func watchGroups(o *Oracle) {
	w := &groupWatcher{Oracle: o, decisions: map[shardPop]*message.GroupDecision{}, requestedAt: map[plant.PlaylistRequest]clock.Millis{}}
	w.probedAt = map[topology.PopID]clock.Millis{}
	o.simulation.OnProbe = append(o.simulation.OnProbe, func(agent *cluster.Process, pop topology.PopID, isSuccess bool) {
		if isSuccess && agent.GetNode() != nil {
			w.probedAt[pop] = o.simulation.Cluster.Now()
		}
	})
	o.simulation.Cluster.AddInterceptor(w.observeBatch)
	o.simulation.OnPlaylistRequests = append(o.simulation.OnPlaylistRequests, func(requests []plant.PlaylistRequest) {
		for _, request := range requests {
			request.Group.Slot = 0
			w.requestedAt[request] = o.simulation.Cluster.Now()
		}
	})
}

func (w *groupWatcher) observeBatch(m *cluster.Message) {
	batch, isBatch := m.Payload.(*message.Batch)
	if !isBatch {
		return
	}
	for _, next := range batch.Groups.GetDecisions() {
		key := shardPop{topology.ShardID(batch.Position.Shard), topology.PopID(next.Pop)}
		previous := w.decisions[key]
		if next.Sequence <= previous.GetSequence() {
			continue
		}
		w.decisions[key] = next
		// A decision of an earlier record is first sent here if its leader died after the commit.
		if next.EffectiveAtMs == batch.Groups.CompleteUntilMs {
			w.checkDecision(m.SentAt, key, previous, next, batch.BudgetConfirmed)
		}
	}
}

func (w *groupWatcher) checkDecision(at clock.Millis, key shardPop, previous, next *message.GroupDecision, isBudgetConfirmed bool) {
	t := w.topology
	for index := range len(t.Deployment.DeviceClasses) * group.SlotCount {
		id := group.ID{Shard: key.shard, Device: index / group.SlotCount, Slot: index % group.SlotCount}
		before, after := id.SelectKbps(t, 0, previous), id.SelectKbps(t, 0, next)
		if after <= before {
			continue
		}
		isMeasured := slices.ContainsFunc(t.Shards[key.shard].Cohorts, func(cohort topology.CohortID) bool {
			return cohort.Device() == id.Device && !w.isStale(w.cohorts[cohort], at)
		})
		requestedAt, wasRequested := w.requestedAt[plant.PlaylistRequest{Group: group.ID{Shard: id.Shard, Device: id.Device}, Pop: key.pop}]
		const raise = "at %d ms, group %s rose from %d to %d kbit/s on %s "
		if !isMeasured && (!wasRequested || at-min(requestedAt, w.probedAt[key.pop]) > maxTelemetryAge) {
			w.result.AddViolation(checker.Freshness, raise+"without fresh data", at, id.Format(t), before, after, t.Pops[key.pop].Name)
		}
		if !isBudgetConfirmed {
			w.result.AddViolation(checker.Budget, raise+"with an unconfirmed budget", at, id.Format(t), before, after, t.Pops[key.pop].Name)
		}
	}
}
