package mutation

import (
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/fuzz"
	"kiwara.example/steer/internal/lab/sim/oracle"
)

// Edits that several mutations share.
var (
	acceptAnyNonce = edit{"edge/leases.go", "!l.isNonceValid(now, batch.Nonce)", "false"}
	acceptAnyEpoch = edit{"edge/leases.go",
		"position.Epoch < previous.Epoch || position.BatchNumber <= previous.BatchNumber", "previous == position"}
	acceptAnySequence = edit{"edge/leases.go", "current == nil || next.Sequence < current.lease.Sequence", "current == nil"}
	reportAnySequence = edit{"edge/leases.go", "if next.Sequence > current.lease.Sequence {", "if next.Sequence != current.lease.Sequence {"}
	acceptAnyAge      = edit{"edge/leases.go", "now-clock.Millis(batch.TelemetryOldestMs) > telemetry.MaxUsableAge", "false"}
	ignoreCredit      = edit{"edge/spendlimit/supplier.go", "l.pool.addCredit(schedule)", "l.pool.addCredit(spending.NewConstant(1 << 40))"}
	ignoreSeats       = edit{"edge/spendlimit/seats.go", "if seatRate <= l.seats.sumRates() ||", "if true ||"}
	neverUnconfirm    = edit{"controller/freeze.go",
		"now-clock.Millis(l.price.GetIssuedAtMs()) <= confirmationTimeout", "l.price != nil"}
	acceptAnyClock     = edit{"protocol/player/clocks.go", "if id == c.Own {", "if true {"}
	forgetSilentShards = edit{"ledger/round.go", "fixed = append(fixed, a.getTotal())", ""}
	skipAssertion      = edit{"ledger/promise.go", "if committed > max(", "if false && committed > max("}
)

// plantedBugs are the bugs that steer fuzz must find. Each promise has at least two.
var plantedBugs = []mutation{
	{"no nonce check", checker.Fencing, []edit{acceptAnyNonce}},
	{"new leader does not wait", checker.Fencing, []edit{{"controller/leader.go", "issueFrom: now + lease.LeaderWait", "issueFrom: now + 0*lease.LeaderWait"}}},
	{"edge applies batches in arrival order", checker.Sequence, []edit{acceptAnyEpoch, acceptAnySequence, reportAnySequence}},

	{"slice of a silent shard is given out again", checker.Budget, []edit{forgetSilentShards, skipAssertion}},
	{"ledger takes back credit that is sold", checker.Budget, []edit{
		{"ledger/account.go", "spending.DecodeSchedule(request.Allocated).DropBefore(from)", "spending.NoSpend"}}},
	{"earlier slice counts as an acknowledgement", checker.Budget, []edit{{"ledger/round.go", "if request.Version == a.slice.Version {", "if true {"}}},
	{"later windows have no cap", checker.Budget, []edit{
		{"ledger/promise.go", "\treturn budgets\n", "for index := range budgets[1:] {\nbudgets[1+index].limit *= 100\n}\nreturn budgets\n"}}},
	{"tokens at a boundary count in one window", checker.Budget, []edit{{"ledger/promise.go", "backlogLength: getBacklogLength(model)", "backlogLength: 0"}}},
	{"refund omits the tokens and the time since the checkpoint", checker.Budget, []edit{
		{"ledger/round.go", "meterBound := s.spent + tokens + sumIntegrals(totals, l.meter.checkpoint, from)", "meterBound := s.spent"}}},
	{"sold credit becomes seats", checker.Budget, []edit{
		{"controller/escrow/seller.go", "seatLimit += min(withheldRate, unsoldRate)", "seatLimit += withheldRate + 0*unsoldRate"}}},
	{"floors are not reserved", checker.Budget, []edit{{"ledger/audience.go", "return a.floorRate + max(", "return max("}}},
	{"lowered cap is never pending", checker.Budget, []edit{{"ledger/status.go", "ledger.IsCapPending = ", "ledger.IsCapPending = false && "}}},
	{"price rise leaves the credit as it is", checker.Budget, []edit{{"ledger/terms.go", "factor *= rise.GetCreditFactor()", "_ = rise"}}},
	{"restored ledger counts only the shards that report", checker.Budget, []edit{{"ledger/rebuild.go", "return append(open, lost)", "return open"}}},
	{"shard adds a slice to the previous one", checker.Budget, []edit{{"controller/escrow/seller.go", "schedule := spending.DecodeSchedule(slice.GetSchedule())",
		"schedule := spending.DecodeSchedule(slice.GetSchedule()).Add(spending.DecodeSchedule(s.state.GetSlice().GetSchedule()))"}}},
	{"shard takes an earlier slice", checker.Budget, []edit{{"controller/escrow/seller.go",
		"reply.Slice.GetVersion() > max(s.offered.GetVersion(), s.state.GetSlice().GetVersion())",
		"reply.Slice != nil && reply.Slice.Version != s.state.GetSlice().GetVersion()"}}},
	{"credit is sent before its commit", checker.Budget, []edit{{"controller/escrow/seller.go", "\treturn record\n",
		"for _, r := range s.pending.replies {\ns.send(r.buyer.edge, r.credit)\n}\nreturn record\n"}}},
	{"restored shard keeps its account", checker.Budget, []edit{
		{"controller/machine.go", "m.escrow = nil", ""}, {"controller/credit.go", "l.shard, nil)", "l.shard, machine.escrow)"}}},
	{"edge accepts a reply twice", checker.Budget, []edit{{"edge/spendlimit/supplier.go", " || requestedAt <= s.acceptedAt", ""}}},
	{"second process accepts the first one's credit", checker.Budget, []edit{{"edge/spendlimit/supplier.go", "credit.Incarnation != l.env.Incarnation || ", ""}}},
	{"late credit is dated from its arrival", checker.Budget, []edit{
		{"edge/spendlimit/supplier.go", "l.pool.addCredit(schedule)", "l.pool.addCredit(schedule.Delay(now - requestedAt))"}}},
	{"unused credit outlasts its second", checker.Budget, []edit{{"edge/spendlimit/pool.go", "*unsold = 0", "*p.unsold.at(p.current + 1) += *unsold\n*unsold = 0"}}},
	{"ceiling outlasts its credit", checker.Budget, []edit{{"edge/spendlimit/authorize.go", "min(now+ceilingLength, o.ceilingEnd.getStart())", "now + ceilingLength"}}},
	{"reduced step outlasts its credit", checker.Budget, []edit{
		{"edge/spendlimit/authorize.go", "min(now+reducedLength, o.reducedEnd.getStart())", "now + reducedLength"}}},
	{"joiner needs no seat", checker.Budget, []edit{ignoreSeats}},
	{"missing meter reading counts as zero", checker.Budget, []edit{
		{"ledger/round.go", "metered := s.spent - s.estimated", "s.spent -= s.estimated\nmetered := s.spent"}}},
	{"stuck counter is an idle PoP", checker.Budget, []edit{{"ledger/reading.go", "pop.stuckFrom = pop.getMeteredAt()", "pop.stuckFrom = 0"}}},
	{"reported spend gets the current price", oracle.Liveness, []edit{
		{"ledger/reading.go", "m.terms.findPriceAt(id, from)", "m.model.Topology.Pops[id].Price, spending.Forever"}}},
	{"increment is dated at one end of its interval", checker.Budget, []edit{
		{"ledger/reading.go", "added := m.finalizeEstimates(id, from, until, cost)", "added := unexplained"}}},
	{"new leader forgets the charges of a late meter", checker.Budget, []edit{{"ledger/meter.go", "decodeEstimates(encoded.Charges)", "nil"}}},
	{"edge raises ceilings without the ledger", checker.Budget, []edit{{"edge/dispatch/dispatcher.go", "return r.Fresh && r.BudgetConfirmed", "return r.Fresh"}}},
	{"budget confirmation never expires", checker.Budget, []edit{neverUnconfirm}},

	{"age is taken from arrival", checker.Freshness, []edit{
		{"edge/reports.go", "e.report = chunk[index]", "e.report = chunk[index]\ne.report.ElapsedMs = int32(now - e.report.HeldIssuedAt)"}}},
	{"stale cohort borrows its neighbors' reports", checker.Freshness, []edit{
		{"controller/guard.go", "input.Summary.CohortReportCounts[index] == 0", "slices.Max(input.Summary.CohortReportCounts) == 0"}}},
	{"edge believes the echo of any clock", checker.Freshness, []edit{acceptAnyClock}},
	{"edge follows a lease past its freshness", checker.Freshness, []edit{{"edge/reports.go", "request.Fresh = now <= current.freshUntil", "request.Fresh = true"}}},
	{"held ceiling loses a rung at each renewal", checker.Freshness, []edit{
		{"edge/guard.go", "rung = min(rung, e.findHeldRung(now, request.Report))", "rung = min(rung, max(0, e.findHeldRung(now, request.Report)-1))"}}},
	{"stale cohort follows its PoP's target down", checker.Freshness, []edit{{"edge/dispatch/ceiling.go", "int(c.session.minTargetRung)", "0"}}},

	{"fixed instead of sliding windows", checker.Headroom, []edit{
		{"popagent/window.go", "index := (earliest - admissionWindow) / bucketDuration;", "index := earliest / admissionWindow * admissionWindow / bucketDuration;"},
		{"popagent/window.go", "max(span.firstStart, earliest-admissionWindow) /", "max(span.firstStart, earliest/admissionWindow*admissionWindow) /"}}},
	{"new pop-agent assumes that nothing was granted", checker.Headroom, []edit{{"popagent/window.go", " || advertised.isTakingOver(earliest)", ""}}},
	{"offer outlasts its lifetime", checker.Headroom, []edit{
		{"popagent/offer.go", "expiresAt := report.At + report.ValidFor", "expiresAt := report.At + clock.Hour"}}},
	{"declared headroom needs no takeover", checker.Headroom, []edit{
		{"popagent/lease.go", "l.renewedAt-l.startedAt >= leaseTakeoverDelay", "l.renewedAt != 0"}}},
	{"every meter reading is believed", oracle.Liveness, []edit{
		{"ledger/reading.go", "action := m.classifyReading(id, previous)", "action := applyReading"},
		{"ledger/plausibility.go", "isCapacityUnknown := capacityKbps == 0", "isCapacityUnknown := true"}}},
	{"expired tokens are a refund", checker.Headroom, []edit{
		{"popagent/tokens.go", "return account.getLastUse()+landingDelay+admissionWindow < now-clock.MaxSkew", "return account.getLastUse() < now"}}},

	{"batch is published before its commit", checker.Durability, []edit{{"controller/leader.go", "\t\tl.proposal = next\n", `
		speculative := lease.RestoreState(l.getMachine().state.Snapshot())
		speculative.Apply(l.term, record)
		committed := *l.getMachine()
		l.proposal, l.getMachine().state, l.getMachine().lastRecord = next, speculative, record
		l.publishCommitted()
		*l.getMachine() = committed
`}}},
	{"replica votes from a wiped disk", checker.Durability, []edit{
		{"storage/replica/recovery.go", "if source := g.findNewerLog(); source != \"\" {", "if source := g.findNewerLog(); source != \"\" && g.membership == nil {"},
		{"storage/replica/recovery.go", "if g.isCovered(r.hasStableAnswer) {", "if true {"}}},
	{"log is not synced", checker.Durability, []edit{{"storage/replica/store.go", "runner.Start(s.getNextFile().Sync)", "nil"}}},
	{"audit entries carry the replica's own time", checker.Replay, []edit{
		{"storage/replica/group.go", "hasApplied = true", "hasApplied = true\nentry.At = g.host.now"}}},

	{"directory of any owner is opened", fuzz.Crash, []edit{
		{"storage/datadir/datadir.go", "!proto.Equal(stored, expected)", "!proto.Equal(stored, stored)"}}},
	{"logs of two histories are compared by term", checker.Durability, []edit{
		{"storage/replica/recovery.go", " || !g.screenAnswer(from, answer)", ""},
		// The history in the link headers keeps most such logs apart by itself.
		{"runtime/node/generation.go", "n.links.SettingsVersion != 0 && historyID != n.links.HistoryID", "false"},
		{"runtime/node/witnesses.go", "logged == nil || logged.GetRevision()", "true || logged.GetRevision()"}}},
	{"restored ledger believes its backup's spend", checker.Budget, []edit{
		{"ledger/rebuild.go", "m.addUnattributed(window, max(0, (min(bound, meterBound)-knownMicros).RoundUp()))", "_ = meterBound"}}},
	{"restore takes the shortest backup", checker.Durability, []edit{{"storage/replica/restore.go",
		"ending.GetLastIndex() > source.ending.GetLastIndex()", "source.ending.GetLastIndex() == 0 || ending.GetLastIndex() > 0 && ending.GetLastIndex() < source.ending.GetLastIndex()"}}},
	{"resumed shard continues its backup's sequences", checker.Durability, []edit{
		{"protocol/lease/state.go", "sequenceFloor: max(s.batchNumber, skippedTo)", "sequenceFloor: s.batchNumber"}}},
	{"ledger ignores settings that it has lost", oracle.Listing, []edit{
		{"ledger/settings_recovery.go", "now-l.settingsProposedAt < proposalTimeout", "true"}}},

	{"frozen edge raises ceilings", oracle.Override, []edit{{"edge/reports.go", "current.freshUntil && !e.isFrozen", "current.freshUntil"}}},
	{"edge takes settings only from a ledger, and tokens from any pop-agent", oracle.Override, []edit{
		{"runtime/node/generation.go", "return header.GetSettingsVersion() > min(n.receivedVersion, n.settings.Version) || n.isForeign(header)", "return false"},
		{"protocol/message/sender.go", "sender == config.RoleLedger || receiver == config.RoleEdge || receiver == config.RoleLedger || sender == config.RoleController",
			"receiver == config.RoleLedger || sender == config.RoleLedger"}}},

	{"new shard leader sells nothing", oracle.Liveness, []edit{
		{"controller/escrow/seller.go", "allocated: spending.DecodeSchedule(state.GetAllocated())",
			"allocated: spending.NewConstant(money.Rate(state.GetAllocatedSeatRate() << 8))"}}},
	{"silent floors count several times", oracle.Liveness, []edit{{"ledger/release.go", "+ s.sumRates(matchAll) -", "+ 8*s.sumRates(matchAll) -"}}},
	{"tokens of a dead edge never return", oracle.Liveness, []edit{{"popagent/agent.go", "p.tokens.deleteExpiredAccounts(now)", ""}}},
	{"restarted replicas wait for a leader", oracle.Liveness, []edit{{"storage/replica/recovery.go", "!hasRecoveredPeers && !hasAllPeers", "!hasRecoveredPeers && (!hasAllPeers || g.log.term > 0)"}}},
}

// removedGuard is a mutation that must make a test of package systemtest fail with expectedOutput.
type removedGuard struct {
	mutation
	testName, expectedOutput string
}

var removedGuards = []removedGuard{
	{mutation{name: "herd without tokens", edits: []edit{
		{"edge/tokens.go", "return tokens.usedCount < tokens.usedLimit && t.now <= tokens.validUntil", "return tokens != nil"}}},
		"TestHerdOffAPopWith300000ViewersStaysWithinHeadroom", "headroom: "},
	{mutation{name: "woken controller without fencing", edits: []edit{acceptAnyNonce, acceptAnyEpoch, acceptAnySequence, reportAnySequence, acceptAnyAge}},
		"TestControllerThatWakesFromA20SecondPauseIsRejected", "fencing: "},
	{mutation{name: "partition without escrow", edits: []edit{neverUnconfirm, ignoreCredit, ignoreSeats,
		{"controller/plan.go", "record.BudgetConfirmed && oldest.include(now, l.price.OldestMs)", "record.BudgetConfirmed"},
		{"edge/spendlimit/limiter.go", "return now-clock.Millis(l.terms.RoundAtMs) <= spending.ConfirmationTimeout", "return true"}}},
		"TestFiftyShardsCutOffFromTheLedgerStayWithinTheCap", "budget: the PoPs billed"},
	{mutation{name: "grants never forbid a raise", edits: []edit{{"edge/reports.go", "directive.Ceiling.Kbps != 0 && !request.MayRaise()", "false"}}},
		"TestPeersRaiseNoCeilingAtAGateDuringABan", "at the gate of PoP"},

	{mutation{name: "deadlines follow the time of day", edits: []edit{
		{"runtime/node/node.go", "n.now = n.clock.Advance(monotonic, systemTime)", "n.clock.Advance(monotonic, systemTime)\nn.now = clock.FromTime(systemTime)"},
		{"runtime/node/node.go", "n.checkClock()", ""},
		{"runtime/link/link.go", "return synchronized && envelope.Payload != nil", "return envelope.Payload != nil"}}},
		"TestHazard03Leader", "no fresh batch"},
	{mutation{name: "ledger trusts its own clock", edits: []edit{{"ledger/ledger.go", "!l.isTimeWitnessed(now)", "false"}}},
		"TestHazard03Ledgers", "the newest round"},
	{mutation{name: "unreachable edge's pool is sold again", edits: []edit{
		{"controller/escrow/seller.go", "available := slice.Subtract(s.allocated)", "available := slice"}}}, "TestHazard07", "budget: "},
	{mutation{name: "silent PoP is bounded by all slices", edits: []edit{
		{"ledger/round.go", "append(slices.Clip(s.unreachable), spending.NewConstant(unreportedRate))", "open.listTotals(unreportedRate)"}}},
		"TestHazard11", "estimates for the silent PoPs"},
	{mutation{name: "peers buy nothing for a dead edge's sessions", edits: []edit{
		{"edge/spendlimit/session.go", "l.adoptGrant(now, c, report)", "c.hasUnpaidFailures = true"}}},
		"TestHazard12", "the lowest mean bitrate"},
	{mutation{name: "inactivity of a player frees its floor reservation", edits: []edit{
		{"ledger/round.go", "s.audienceRate = a.sumRates()", "s.audienceRate = money.Rate(reported.FloorRate)"}}},
		"TestPlayersThatReachNoEdge", "budget: "},
	{mutation{name: "edge keeps its joiners", edits: []edit{
		{"edge/reports.go", "directive.RedirectToPeer = e.shouldRedirectSession(", "_ = e.shouldRedirectSession("}}},
		"TestHazard19", "of the viewers are stalled"},
	{mutation{name: "slow edge believes a ceiling", edits: []edit{{"protocol/player/clocks.go", "if grant.Clock != c.Own {", "if false {"}}},
		"TestClusterThatRestartsWithASlowClock", "freshness: "},
	{mutation{name: "held ceiling ignores the time in flight", edits: []edit{{"protocol/player/grant.go", "now+2*ReplyTimeout", "now+ReplyTimeout/2"}}},
		"TestCeilingThatExpiresInFlight", "freshness: "},
	{mutation{name: "leader renews a predecessor's leases", edits: []edit{
		{"controller/plan.go", "previous.GetEpoch() == l.term &&", "previous != nil &&"},
		// A shard without telemetry has no confirmed budget either, which by itself prevents a raise.
		{"edge/reports.go", "current.budgetConfirmed && e.limiter", "e.limiter"}}},
		"TestLeaderDoesNotRenew", "freshness: "},
	{mutation{name: "own grant outranks a peer's later one", edits: []edit{{"edge/push.go", "&& !isReplaced &&", "&& (isReplaced || true) &&"}}},
		"TestCeilingsHoldWithout", "freshness: "},
	{mutation{name: "held lease is the only list of paths", edits: []edit{{"edge/held_lease.go", "if isOmitted(pop) {", "if false {"}}},
		"TestCohortThatWasHeld", "liveness: "},
	{mutation{name: "old generations count", edits: []edit{{"storage/replica/host.go", "!isOvertaken || received.Generation", "true || received.Generation"}}},
		"TestDelayedMessagesOfAnOldGeneration", "liveness: "},
	{mutation{name: "rollback goes unnoticed", edits: []edit{{"controller/resume.go", "l.detectRollback(now, edge, position)", "_ = now"}}},
		"TestHazard25", "--- FAIL"},
}

// meterUndercount is an error of a few percent, which the check from outside must find.
var meterUndercount = mutation{name: "ledger counts 95% of the metered cost", edits: []edit{
	{"ledger/reading.go", "m.addBound(window, id, cost)", "m.addBound(window, id, cost*95/100)"}}}
