package aggregator

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// Aggregator is a role.Core. All of its state is soft, and expires within telemetry.MaxWindow. It serves whichever
// shards the edges send it; each shard's leader selects its aggregators.
type Aggregator struct {
	send     role.SendFunc
	topology *topology.Topology
	// windows is indexed by RegionID. An element is nil until the region's first event arrives.
	windows    []*regionWindow
	eventCount uint64
	startedAt  clock.Millis
	poolShares poolShares
}

// New returns an aggregator with empty windows.
func New(env role.Environment) *Aggregator {
	a := &Aggregator{send: env.Send, startedAt: env.StartedAt}
	a.Reconfigure(env.StartedAt, env.Settings)
	return a
}

// EventCount returns the number of events received for the shards of which this node is the primary.
func (a *Aggregator) EventCount() uint64 { return a.eventCount }

// Receive implements role.Core.
func (a *Aggregator) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch received := payload.(type) {
	case *message.EventBatch:
		a.recordBatch(now, received)
	case *message.SharePriorities:
		a.poolShares.recordPriorities(now, a.topology, from, received)
	case *message.SummaryRequest:
		if summary := a.buildSummary(now, topology.ShardID(received.Shard)); summary != nil {
			a.send(from, summary)
		}
	}
}

func (a *Aggregator) recordBatch(now clock.Millis, batch *message.EventBatch) {
	if int(batch.Region) >= len(a.windows) || !a.topology.SharesCohortIndices(batch.DeviceClassCount) {
		return
	}
	if !batch.IsCopy {
		a.eventCount += uint64(len(batch.Events) / telemetry.EventSize)
	}
	if a.windows[batch.Region] == nil {
		a.windows[batch.Region] = newRegionWindow(now, newLayout(a.topology, topology.RegionID(batch.Region)))
	}
	a.windows[batch.Region].recordBatch(now, batch)
}

// buildSummary returns nil if another aggregator has better data for shard: this one has received events for less
// than a report interval, and so lacks some cohorts.
func (a *Aggregator) buildSummary(now clock.Millis, shard topology.ShardID) *message.Summary {
	if int(shard) >= len(a.topology.Shards) {
		return nil
	}
	region := a.topology.Shards[shard].Region
	summary := &message.Summary{
		Shard: uint32(shard), CreatedAtMs: int64(now), CohortReportCounts: make([]uint32, len(a.topology.Shards[shard].Cohorts)),
		DeviceClassCount: a.topology.CountDeviceClasses(),
	}
	if window := a.windows[region]; window != nil {
		if window.isFilling(now, a.startedAt) {
			return nil
		}
		window.summarize(now, slices.Index(a.topology.Regions[region].Shards, shard), summary)
	}
	return summary
}

// Tick implements role.Core. It releases the memory of the shards that have moved to other aggregators.
func (a *Aggregator) Tick(now clock.Millis) {
	a.poolShares.sendRenewals(now, a.topology, a.send)
	for _, window := range a.windows {
		if window != nil {
			window.releaseIdleShards(now)
		}
	}
}

// Flush implements role.Core.
func (a *Aggregator) Flush(clock.Millis) error { return nil }

// Reconfigure implements role.Core. It discards the window of a region whose cohorts or PoPs have changed.
func (a *Aggregator) Reconfigure(_ clock.Millis, updated *settings.Settings) {
	a.topology = updated.Topology
	a.poolShares.reconfigure(a.topology)
	previous := a.windows
	a.windows = make([]*regionWindow, len(a.topology.Regions))
	for region, window := range previous[:min(len(previous), len(a.windows))] {
		if window != nil && window.layout.isEqual(newLayout(a.topology, topology.RegionID(region))) {
			a.windows[region] = window
		}
	}
}

// Close implements role.Core.
func (a *Aggregator) Close() error { return nil }
