package controller

import (
	"fmt"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller/escrow"
	"kiwara.example/steer/internal/controller/planner"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// haltTimeout is how long a leader waits for the commit of a halt before it proposes another.
const haltTimeout = 2 * clock.Second

// telemetryReturnTime is how long the players may need to send restarted edges their second reports.
const telemetryReturnTime = 3 * clock.Second

// leader is the soft state of one shard during one term of this node's leadership.
type leader struct {
	controller *Controller
	shard      topology.ShardID
	term       uint64
	// issueFrom is when every nonce that a predecessor could echo has expired.
	issueFrom   clock.Millis
	nextRoundAt clock.Millis
	round       summaryRound
	planner     planner.Planner
	// shares is indexed by PopID.
	shares []receivedShare
	// capacityBids are those of the last plan, until they are sent.
	capacityBids []*message.CapacityBid
	price        *message.SpendPrice
	proposal     *proposal
	seller       *escrow.Seller
	// isSelling means that the sale that was proposed at soldAt awaits its commit.
	isSelling bool
	soldAt    clock.Millis
	// move is the ledger's latest order, or nil.
	move *message.AggregatorMove
	// eventsPerSecond is from the latest summary.
	eventsPerSecond float32
	// doubleRateUntil is the time until which the leader plans twice per period because telemetry is returning, so that a
	// cohort's first measurement waits less for a decision.
	doubleRateUntil clock.Millis
	// hasTelemetryGap is set if the last round's newest measurement was older than maxSummaryLag.
	hasTelemetryGap bool
	// newestMeasuredAt is the time of the newest measurement in any summary, or 0.
	newestMeasuredAt clock.Millis
	// rollbackDetectedAt is when the leader last proposed a halt, or 0.
	rollbackDetectedAt clock.Millis
	// batchNumberByEdge has the highest batch number that each edge has reported to this leader.
	batchNumberByEdge map[topology.NodeID]uint64
	groups            groupState
}

// proposal is a record that awaits its commit. Its nonces were received before it was proposed, so the commit proves
// that this node still led the shard after their creation.
type proposal struct {
	issuedAt clock.Millis
	nonces   []edgeNonce
}

type edgeNonce struct {
	edge  topology.NodeID
	nonce *message.Nonce
}

func newLeader(now clock.Millis, c *Controller, shard topology.ShardID, term uint64) *leader {
	l := &leader{controller: c, shard: shard, term: term, issueFrom: now + lease.LeaderWait, nextRoundAt: now,
		batchNumberByEdge: map[topology.NodeID]uint64{}, seller: escrow.NewSeller(now, c.env, shard, c.machines[shard].escrow)}
	l.resetPlanner()
	return l
}

func (l *leader) getTopology() *topology.Topology { return l.controller.env.Settings.Topology }

func (l *leader) getRegion() *topology.Region {
	t := l.getTopology()
	return &t.Regions[t.Shards[l.shard].Region]
}

func (l *leader) getMachine() *stateMachine { return l.controller.machines[l.shard] }

// tick starts a round each period. A new leader's first round only collects prices. Its second starts just before
// issueFrom, so that the first batch does not wait for a summary as well.
func (l *leader) tick(now clock.Millis) {
	l.sellCredit(now)
	l.sendCapacityBids(now)
	if l.round.startedAt != 0 {
		l.advanceRound(now)
		return
	}
	if now < l.nextRoundAt || l.getMachine().state.HaltReason() != "" {
		return
	}
	period := clock.FromDuration(l.getTopology().Deployment.Policy.Period)
	if now < l.doubleRateUntil {
		period /= 2
	}
	l.nextRoundAt += period
	if now < l.issueFrom-secondaryDelay {
		l.nextRoundAt = l.issueFrom - secondaryDelay
	} else if l.nextRoundAt <= now {
		l.nextRoundAt = now + period
	}
	l.reportLoad()
	l.startRound(now)
}

// reportLoad tells the Raft host the work of a round, by which the controllers even out their leaderships.
func (l *leader) reportLoad() {
	leases := l.getMachine().state.Leases()
	plannedCount := sliceutil.CountMatches(leases, func(committed *message.Lease) bool { return !committed.Hold })
	l.controller.host.SetLeaderLoad(replica.GroupID(l.shard), topology.ComputeLeaderLoad(plannedCount, len(leases), len(l.listEdges())))
}

// mayIssue reports whether the leader may propose a batch. A record is planned from the applied state, so it must not
// follow a pending one. That one needs no timeout: within its term, a leader's entry is never lost.
func (l *leader) mayIssue(now clock.Millis) bool {
	return now >= l.issueFrom && l.rollbackDetectedAt == 0 && l.proposal == nil
}

// issue proposes record, unless no edge could apply it.
func (l *leader) issue(now clock.Millis, record *message.ShardRecord) {
	next := &proposal{issuedAt: now}
	for _, edge := range l.listEdges() {
		if nonce := l.controller.nonces[edge]; now-clock.Millis(nonce.GetCreatedAtMs()) <= lease.NonceLifetime+clock.MaxSkew {
			next.nonces = append(next.nonces, edgeNonce{edge, nonce})
		}
	}
	if len(next.nonces) > 0 && l.propose(now, record) {
		l.proposal = next
	}
}

func (l *leader) propose(now clock.Millis, record *message.ShardRecord) bool {
	record.Epoch = l.term
	record.IssuedAtMs = int64(now)
	err := l.controller.host.Propose(now, replica.GroupID(l.shard), message.Encode(record))
	if err != nil {
		l.controller.env.Logger.Debug("proposal dropped", "shard", l.shard, "error", err)
	}
	return err == nil
}

// publishCommitted sends the shard's whole state to the edges once the pending proposal is applied.
func (l *leader) publishCommitted() {
	if l.proposal == nil {
		return
	}
	machine := l.getMachine()
	record := machine.lastRecord
	if !l.isProposed(record) {
		if l.isProposed(machine.lastRejected) {
			l.proposal = nil
		}
		return
	}
	position := &message.ShardPosition{Shard: uint32(l.shard), Epoch: l.term, BatchNumber: machine.state.BatchNumber()}
	for _, target := range l.proposal.nonces {
		l.controller.env.Send(target.edge, &message.Batch{
			Position: position, Nonce: target.nonce, Leases: machine.state.Leases(), BudgetConfirmed: record.BudgetConfirmed,
			TelemetryOldestMs: record.TelemetryOldestMs, TelemetryNewestMs: record.TelemetryNewestMs, Subscription: machine.subscription,
			Figures: record.Figures, Groups: machine.groups.BuildUpdate(l.shard, l.groups.sequenceByEdge[target.edge]),
		})
	}
	l.proposal = nil
}

func (l *leader) isProposed(record *message.ShardRecord) bool {
	return record.GetEpoch() == l.term && clock.Millis(record.IssuedAtMs) == l.proposal.issuedAt
}

// detectRollback proposes a halt if edge has applied a batch that this leader lacks. Either the leader is deposed, and
// the halt can never commit, or a majority of replicas lost committed entries.
func (l *leader) detectRollback(now clock.Millis, edge topology.NodeID, position *message.ShardPosition) {
	state := l.getMachine().state
	isAhead := position.Epoch > l.term || position.BatchNumber > state.BatchNumber()
	if !isAhead || now-l.rollbackDetectedAt <= haltTimeout {
		return
	}
	l.rollbackDetectedAt = now
	reason := fmt.Sprintf("edge %s applied batch %d of epoch %d, but the log ends at batch %d in epoch %d",
		edge, position.BatchNumber, position.Epoch, state.BatchNumber(), l.term)
	l.controller.env.Logger.Warn("shard is deposed or rolled back", "shard", l.shard, "reason", reason)
	l.propose(now, &message.ShardRecord{HaltReason: reason})
}
