package edge

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// Edge is the core of an edge process. All its state is soft.
type Edge struct {
	// Handler adds Join, HandlePolls and HandleRecords.
	*polling.Handler
	env        role.Environment
	leases     *leaseTable
	tokens     *tokenTable
	peers      *peerTracker
	liveEdges  map[topology.RegionID]regionEdges
	clocks     clockTable
	sessions   sessionTable
	extensions extensionPool
	pushes     []Push
	gatePushes []GatePush
	limiter    *spendlimit.SpendLimiter
	dispatcher *dispatch.Dispatcher
	forwarder  *telemetry.Forwarder
	// report and request are the scratch values of the report being handled.
	report     player.Report
	request    dispatch.Request
	counters   Counters
	schedule   reportSchedule
	dueReports dueReports
	statistics sessionStatistics
	usage      usageReporter
	channels   channelTotals
	experience experienceCounter
	supply     supplyState
	isFrozen   bool
	// isAwaitingOrders means that isFrozen is not known yet. A heartbeat would then let a leader raise the groups' ceilings.
	isAwaitingOrders bool
}

// Counters are totals since the edge started.
type Counters struct {
	ReportCount uint64
	// SkippedReportCount counts the early reports that got an empty directive during an overload.
	SkippedReportCount uint64
	// RejectedReportCount counts reports of a cohort that the edge does not serve, or beyond MaxSessionCount.
	RejectedReportCount uint64
	JoinCount           uint64
	MoveCount           uint64
	// WaitingJoinCount counts replies that left a joiner without a path.
	WaitingJoinCount   uint64
	BatchCount         uint64
	RejectedBatchCount uint64
}

// New returns an edge. observer may be nil.
func New(env role.Environment, observer Observer) *Edge {
	e := &Edge{
		env:        env,
		leases:     newLeaseTable(env, observer),
		tokens:     newTokenTable(env),
		peers:      newPeerTracker(env),
		liveEdges:  map[topology.RegionID]regionEdges{},
		clocks:     newClockTable(env.Incarnation),
		sessions:   newSessionTable(env.Incarnation),
		forwarder:  telemetry.NewForwarder(env),
		experience: newExperienceCounter(env),
	}
	e.isAwaitingOrders = env.Self.IsMember()
	e.channels.totals = make([]channelTotal, len(env.Settings.Topology.Channels))
	e.Handler = polling.NewHandler(e)
	e.statistics.reconfigure(env.Settings.Topology, env.StartedAt)
	e.limiter = spendlimit.NewSpendLimiter(env)
	e.dispatcher = dispatch.New(env, e.tokens)
	e.clocks.loadFile(env)
	return e
}

// Reconfigure implements role.Core.
func (e *Edge) Reconfigure(now clock.Millis, updated *settings.Settings) {
	e.env.Settings = updated
	e.leases.reconfigure(updated)
	e.tokens.reconfigure(updated)
	e.peers.reconfigure(updated.Topology)
	e.statistics.reconfigure(updated.Topology, now)
	e.channels.totals = sliceutil.Extend(e.channels.totals, len(updated.Topology.Channels))
	e.limiter.Reconfigure(now, updated)
	e.dispatcher.Reconfigure(now, updated)
	e.forwarder.Reconfigure(now, updated)
}

// Receive implements role.Core.
func (e *Edge) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch m := payload.(type) {
	case *message.Batch:
		if e.leases.apply(now, m) {
			e.leases.recordLeader(topology.ShardID(m.Position.Shard), from)
			e.forwarder.SetSubscription(topology.ShardID(m.Position.Shard), m.Subscription)
			e.dispatcher.RecordPlan(now, m)
			e.limiter.RecordBatch(now, topology.ShardID(m.Position.Shard), from, m.BudgetConfirmed)
			e.counters.BatchCount++
		} else {
			e.counters.RejectedBatchCount++
		}
	case *message.TokenGrants:
		e.clocks.recordRelayed(now, m.ObservedClocks)
		e.recordLiveEdges(now, m.LiveEdges)
		e.tokens.accept(now, from, m, e.dispatcher.RecordSignal)
	case *message.Credit:
		e.limiter.Accept(now, from, m)
	case *message.LogReceipt:
		e.recordLogReceipt(from, m)
	case *message.EdgeHealth:
		e.peers.record(now, from, m)
		e.RecordRenewedSessions(now, m.RenewedSessions)
		if e.env.Self.IsMember() {
			e.clocks.recordRelayed(now, m.ObservedClocks)
		} else {
			e.clocks.recordProven(now, m.ObservedClocks...)
		}
		// A relay tells a named edge no clocks.
		e.clocks.hasPeerMessage = e.clocks.hasPeerMessage || e.env.Self.IsMember() || m.Clock != 0
		if e.clocks.recordPeer(now, m.Clock) {
			// The new incarnation needs its predecessor's clock before the first session returns.
			e.peers.sentAt = 0
		}
	}
}

// Tick implements role.Core.
func (e *Edge) Tick(now clock.Millis) {
	e.sweepSessions(now)
	e.limiter.Tick(now)
	e.dispatcher.Tick(now)
	e.reviewSessions(now)
	e.forwarder.Tick(now)
	e.sendUsage(now)
	if !e.isAwaitingOrders {
		e.leases.sendHeartbeats(now, e.isFrozen)
	}
	e.leases.storePositions()
	e.tokens.sendRequests(now, e.dispatcher.BuildObservation)
	e.clocks.deleteExpired(now)
	e.clocks.storeFile(now, e.env)
	e.supply.update(now, e.limiter)
	e.exchangeHealth(now, health{
		hasTokens:  now-e.tokens.acceptedAt <= cutOffTimeout,
		hasBatches: now-e.leases.appliedAt <= cutOffTimeout,
		hasCredit:  e.limiter.IsConfirmed(now) && e.supply.isKnown,
	})
}

// IsDraining reports whether the edge is about to stop.
func (e *Edge) IsDraining() bool { return e.peers.handover.isDraining }

// GetCounters returns the totals since start.
func (e *Edge) GetCounters() Counters { return e.counters }

// Flush implements role.Core.
func (*Edge) Flush(clock.Millis) error { return nil }

// Close implements role.Core.
func (*Edge) Close() error { return nil }
