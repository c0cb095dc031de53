package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

type fixture struct {
	now    clock.Millis
	edge   *Edge
	outbox *roletest.Outbox
	// shard is nil until grantMoney.
	shard *roletest.Shard
}

func newFixture(incarnation uint64) *fixture {
	env, outbox := roletest.NewEnvironment("edge-1", incarnation)
	f := &fixture{now: roletest.Start, edge: New(env, nil), outbox: outbox}
	f.advance(role.TickInterval)
	return f
}

func (f *fixture) advance(duration clock.Millis) {
	for end := f.now + duration; f.now < end; {
		f.now += role.TickInterval
		f.edge.Tick(f.now)
		if f.shard != nil {
			f.shard.TakeRequests(f.now, f.edge.env.Self, f.outbox)
			for _, sent := range f.shard.Sell(f.now) {
				f.edge.Receive(f.now, roletest.ShardLeader, sent.Payload)
			}
		}
	}
}

// buildBatch returns a batch that echoes a new nonce and sends 60% of cohort 0 to the premium PoP.
func (f *fixture) buildBatch(epoch, sequence uint64) *message.Batch {
	return &message.Batch{
		Position:          &message.ShardPosition{Epoch: epoch, BatchNumber: sequence},
		Nonce:             &message.Nonce{Incarnation: f.edge.env.Incarnation, CreatedAtMs: int64(f.now)},
		TelemetryOldestMs: int64(f.now - 5*clock.Second), BudgetConfirmed: true,
		Leases: []*message.Lease{{
			Epoch: epoch, Sequence: sequence, Pops: []uint32{0, 1, 2}, Weights: []uint32{400, 0, 600},
			CeilingsKbps: []uint32{3000, 3000, 3000}, PremiumWeight: 600,
		}},
	}
}

func (f *fixture) applyBatch(batch *message.Batch) bool {
	before := f.edge.GetCounters().BatchCount
	f.edge.Receive(f.now, "controller-1", batch)
	return f.edge.GetCounters().BatchCount > before
}

func (f *fixture) grantTokens(pop topology.PopID, usedLimit int64) {
	f.edge.Receive(f.now, f.edge.env.Settings.Topology.Pops[pop].Agent, &message.TokenGrants{
		EdgeIncarnation: f.edge.env.Incarnation, RequestMs: int64(f.now),
		Grants: []*message.TokenGrant{{Pop: uint32(pop), UsedLimit: usedLimit, ValidUntilMs: int64(f.now + clock.Second)}},
	})
}

// grantMoney runs one round of the ledger, whose slice pays for any number of sessions.
func (f *fixture) grantMoney() {
	if f.shard == nil {
		f.shard = roletest.NewShard()
	}
	f.shard.RunRound(f.now)
	f.advance(clock.Second)
}

func (f *fixture) exchange(report player.Report) player.Directive {
	directives := make([]player.Directive, 1)
	f.edge.HandleReports(f.now, []player.Report{report}, directives)
	return directives[0]
}

func (f *fixture) buildPlayingReport(session uint64) player.Report {
	return player.Report{
		Session: session, Path: roletest.AlphaPop, Held: player.Grant{Kbps: 2000, CeilingUntil: f.now + 5*clock.Second, Clock: f.edge.clocks.Own},
		HeldIssuedAt: f.now - 2*clock.Second, HeldIssuedClock: f.edge.clocks.Own, ElapsedMs: 2000,
		BitrateKbps: 2000, BufferMs: 7000, ThroughputKbps: 20_000,
		Flags: player.HasBitrate | player.HasBuffer | player.HasThroughput,
	}
}

// buildRequest returns what the dispatcher would see for a playing session.
func (f *fixture) buildRequest(session uint64) (*session, *dispatch.Request) {
	report := f.buildPlayingReport(session)
	f.exchange(report)
	_, s := f.edge.sessions.locate(session)
	return s, &f.edge.request
}

func TestHazard01DelayedBatchOfADeposedLeaderIsRejected(t *testing.T) {
	f := newFixture(1)
	delayed := f.buildBatch(1, 1)
	f.advance(lease.LeaderWait)
	if f.applyBatch(delayed) {
		t.Error("applied a batch at a time when its successor may have issued")
	}
	if !f.applyBatch(f.buildBatch(2, 2)) {
		t.Error("rejected the successor's batch")
	}
}

func TestHazard02RestartedEdgeRejectsBatchesOfItsPredecessor(t *testing.T) {
	if newFixture(2).applyBatch(newFixture(1).buildBatch(1, 1)) {
		t.Error("applied a batch that echoes the nonce of another incarnation")
	}
}

func TestLowerEpochsLowerSequencesAndOldTelemetryAreRejected(t *testing.T) {
	for name, modify := range map[string]func(*message.Batch){
		"lower epoch":    func(b *message.Batch) { b.Position.Epoch = 1 },
		"repeated batch": func(b *message.Batch) { b.Position.BatchNumber = 5 },
		"lower sequence": func(b *message.Batch) { b.Leases[0].Sequence = 4 },
		"old telemetry":  func(b *message.Batch) { b.TelemetryOldestMs -= 10_000 },
		"unknown PoP":    func(b *message.Batch) { b.Leases[0].Pops[0] = 77 },
		"unknown cohort": func(b *message.Batch) { b.Leases[0].Cohort = 1 << 20 },
	} {
		f := newFixture(1)
		f.applyBatch(f.buildBatch(2, 5))
		batch := f.buildBatch(2, 6)
		modify(batch)
		if f.applyBatch(batch) {
			t.Errorf("%s: batch applied", name)
		}
		if !f.applyBatch(f.buildBatch(2, 6)) {
			t.Errorf("%s: the next valid batch was rejected", name)
		}
	}
}

func TestHazard13QueuedReportsAreNotForwarded(t *testing.T) {
	for pause, expectedBatchCount := range map[clock.Millis]int{0: 2, 20 * clock.Second: 0} {
		f := newFixture(1)
		queued := f.buildPlayingReport(1)
		f.now += pause
		f.exchange(queued)
		f.advance(clock.Second / 4)
		if actual := len(roletest.Take[*message.EventBatch](f.outbox)); actual != expectedBatchCount {
			t.Errorf("pause of %d ms: %d event batches sent, expected %d", pause, actual, expectedBatchCount)
		}
	}
}

func TestHazard14StaleLeaseRaisesNeitherCeilingNorPremiumShare(t *testing.T) {
	f := newFixture(1)
	f.applyBatch(f.buildBatch(1, 1))
	for session, test := range []struct {
		wait         clock.Millis
		expectedMove topology.PopID
		expectedRung int
	}{{0, roletest.PremiumPop, 4}, {10 * clock.Second, topology.NoPop, 3}} {
		f.advance(test.wait)
		f.grantMoney()
		s, request := f.buildRequest(uint64(session))
		f.grantTokens(roletest.PremiumPop, 100)
		if moveTo, _ := f.edge.enforce(f.now, s, request, dispatch.Proposal{MoveTo: roletest.PremiumPop}); moveTo != test.expectedMove {
			t.Errorf("after %d ms: moved to %d, expected %d", test.wait, moveTo, test.expectedMove)
		}
		if rung := f.edge.limitRung(f.now, request, 3000, 5); rung != test.expectedRung {
			t.Errorf("after %d ms: rung %d permitted, expected %d", test.wait, rung, test.expectedRung)
		}
	}
}

func TestUnconfirmedBudgetKeepsAMoveWithinTheSessionsCost(t *testing.T) {
	f := newFixture(1)
	f.applyBatch(f.buildBatch(1, 1))
	_, request := f.buildRequest(1)
	request.BudgetConfirmed = false
	request.Report.Held.Kbps = 3000
	if rung, permitted := f.edge.limitMoveCost(f.now, request, &dispatch.Proposal{MoveTo: roletest.PremiumPop}, 4); rung != 1 || !permitted {
		t.Errorf("rung %d, permitted %t; expected 730 kbit/s at four times the price of 3000", rung, permitted)
	}
	request.Report.Held.Kbps = 1100
	if _, permitted := f.edge.limitMoveCost(f.now, request, &dispatch.Proposal{MoveTo: roletest.PremiumPop}, 0); permitted {
		t.Error("permitted a move whose lowest rung costs more than the held ceiling")
	}
	request.ResumedPop, request.Report.Path = request.Report.Path, topology.NoPop
	if _, permitted := f.edge.limitMoveCost(f.now, request, &dispatch.Proposal{MoveTo: roletest.PremiumPop}, 0); permitted {
		t.Error("permitted a resumption whose lowest rung costs more than the held ceiling")
	}
}

func TestHazard16RepeatedReplyNeedsAnotherToken(t *testing.T) {
	f := newFixture(1)
	f.grantMoney()
	joiner := player.Report{Session: 1, Path: topology.NoPop, Flags: player.Starting}
	for attempt, test := range []struct {
		usedLimit int64
		expected  topology.PopID
	}{{1, roletest.AlphaPop}, {1, topology.NoPop}, {2, roletest.AlphaPop}} {
		f.advance(2 * clock.Second)
		f.grantTokens(roletest.AlphaPop, test.usedLimit)
		if directive := f.exchange(joiner); directive.MoveTo != test.expected {
			t.Errorf("attempt %d: path %d, expected %d", attempt, directive.MoveTo, test.expected)
		}
	}
}

func TestExpiredTokensAreNotSpent(t *testing.T) {
	f := newFixture(1)
	f.grantMoney()
	f.grantTokens(roletest.AlphaPop, 10)
	f.now += clock.Second + 1
	if directive := f.exchange(player.Report{Session: 1, Path: topology.NoPop}); directive.MoveTo != topology.NoPop {
		t.Errorf("joiner admitted to %d with expired tokens", directive.MoveTo)
	}
}

func TestHazard19CutOffEdgeSendsJoinersToAHealthyPeer(t *testing.T) {
	for name, test := range map[string]struct {
		peer     *message.EdgeHealth
		expected bool
	}{
		"healthy peer":     {&message.EdgeHealth{HasTokens: true}, true},
		"unreachable peer": {nil, true},
		"equally cut off":  {&message.EdgeHealth{}, false},
	} {
		f := newFixture(1)
		for range 5 {
			if test.peer != nil {
				f.edge.Receive(f.now, "edge-2", test.peer)
			}
			f.advance(clock.Second)
		}
		if actual := f.exchange(player.Report{Session: 1, Path: topology.NoPop}).RedirectToPeer; actual != test.expected {
			t.Errorf("%s: RedirectToPeer = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestInactiveSessionsAreDeleted(t *testing.T) {
	f := newFixture(1)
	for session := range uint64(3000) {
		f.exchange(f.buildPlayingReport(session))
	}
	f.advance(2*clock.Minute - 2*clock.Second)
	f.grantMoney()
	f.advance(clock.Second)
	if count := f.edge.sessions.count; count != 0 {
		t.Errorf("%d sessions remain after 2 minutes without a report", count)
	}
}

func TestWaitingJoinerIsForwardedOnlyWithAMeasurement(t *testing.T) {
	for flags, expectedBatchCount := range map[player.ReportFlags]int{player.HasBuffer: 2, 0: 0} {
		f := newFixture(1)
		waiting := f.buildPlayingReport(1)
		waiting.Path = topology.NoPop
		waiting.Flags = flags
		f.exchange(waiting)
		f.advance(clock.Second / 4)
		if actual := len(roletest.Take[*message.EventBatch](f.outbox)); actual != expectedBatchCount {
			t.Errorf("flags %d: %d event batches sent, expected %d", flags, actual, expectedBatchCount)
		}
	}
}
