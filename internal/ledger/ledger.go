package ledger

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	// Group is the ledger's Raft group.
	Group replica.GroupID = 0
	// proposalTimeout is the time after which a proposal that was not applied is replaced.
	proposalTimeout = 2 * clock.Second
	// shardTimeout is the time without a request after which a replica counts as cut off from a shard.
	shardTimeout = 3 * spending.RequestInterval
	// maxUnwitnessedGap is the longest time from one round to the next that no PoP's clock has to confirm. It covers
	// a failover, and bounds how long the ledger waits after a round that a fast clock has dated.
	maxUnwitnessedGap = 9 * clock.Second / 2
)

// Ledger is one replica of the ledger. Its leader commits a round each second, and replies only after the commit.
type Ledger struct {
	logs  *logStore
	env   role.Environment
	host  *replica.Host
	state *State
	// leadership is nil unless this replica leads and the first version of the settings is applied.
	leadership *leadership
	// settingsProposedAt is the time at which the first version of the settings was last proposed.
	settingsProposedAt clock.Millis
	// readingsReceivedAt is when a pop-agent whose clock agrees with those of its PoPs last sent readings.
	readingsReceivedAt clock.Millis
	// wasHalted is the state at the last Flush.
	wasHalted bool
	// baselines has the newest window_baselines of each pop-agent.
	baselines map[topology.NodeID][]*message.MeterReading
	// statuses has the newest status of each node.
	statuses map[topology.NodeID]*message.NodeStatus
	// requestedAt has the time at which the last request of each shard arrived.
	requestedAt map[uint32]clock.Millis
}

// ListGroups returns the ledger's one Raft group.
func ListGroups(t *topology.Topology) []replica.Group {
	return []replica.Group{{ID: Group, Members: t.ListNodes(config.RoleLedger)}}
}

// New opens the replica's store.
func New(env role.Environment) (*Ledger, error) {
	l := &Ledger{env: env, state: NewState(), baselines: map[topology.NodeID][]*message.MeterReading{}, requestedAt: map[uint32]clock.Millis{}}
	var err error
	if l.logs, err = openLogStore(&l.env); err != nil {
		return nil, err
	}
	l.host, err = replica.Open(env, ListGroups(env.Settings.Topology), func(replica.GroupID) replica.StateMachine {
		l.state = NewState()
		return l.state
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

// GetHost returns the ledger's Raft host.
func (l *Ledger) GetHost() *replica.Host { return l.host }

// GetHistory returns the applied versions of the settings. The caller must not modify it.
func (l *Ledger) GetHistory() *settings.History { return &l.state.history }

// Receive implements role.Core.
func (l *Ledger) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch received := payload.(type) {
	case *message.SliceRequest:
		l.requestedAt[received.Shard] = now
		l.receiveRequest(now, from, received)
	case *message.MeterReadings:
		l.receiveReadings(now, from, received)
	case *message.LogChanges:
		l.logs.receiveChanges(now, &l.env, from, received)
	case *message.LogReceipt:
		l.logs.RecordReceipt(&l.env, from, received)
	case *message.ChannelUsage:
		if l.leadership != nil {
			l.leadership.channelMicros = addElements(l.leadership.channelMicros, received.Micros)
		}
	case *message.SpendBid:
		if l.leadership != nil && int(received.Shard) < len(l.leadership.meter.model.Topology.Shards) {
			l.leadership.pacer.RecordBid(now, from, received)
		}
	case *message.SettingsRequest:
		if current := l.state.history.GetCurrentMessage(); current.GetVersion() > received.Version {
			l.env.Send(from, current)
		}
	default:
		l.host.Receive(now, from, payload)
	}
}

func (l *Ledger) receiveRequest(now clock.Millis, from topology.NodeID, request *message.SliceRequest) {
	if l.leadership == nil || int(request.Shard) >= len(l.state.model.Topology.Shards) || request.Audience == nil || clock.Millis(request.SentAtMs) > now+spending.Guard {
		return
	}
	isLost := l.state.lacksRound(clock.Millis(request.Version))
	for _, a := range l.state.accounts {
		isLost = isLost || a.Shard == request.Shard && a.Slice.GetOpenedAtMs() == request.OpenedAtMs && request.Version > a.Slice.GetVersion()
	}
	if isLost {
		l.proposeHalt(now, fmt.Sprintf("shard %d holds the slice of the round at %d, which the log lacks", request.Shard, request.Version))
	}
	l.leadership.recordRequest(from, request)
}

// proposeHalt stops the rounds at once. A deposed leader that mistakes a successor's slice for a rollback cannot
// commit the record.
func (l *Ledger) proposeHalt(now clock.Millis, reason string) {
	if l.state.halt != nil || now-l.leadership.haltProposedAt < proposalTimeout {
		return
	}
	l.leadership.haltProposedAt = now
	l.proposeOrLog(now, &message.LedgerRecord{Change: &message.LedgerRecord_Halt{
		Halt: &message.Halt{Term: l.leadership.term, AtMs: int64(now), Reason: reason},
	}})
}

func (l *Ledger) receiveReadings(now clock.Millis, from topology.NodeID, readings *message.MeterReadings) {
	if !readings.IsClockUnconfirmed {
		l.readingsReceivedAt = now
	}
	l.baselines[from] = readings.WindowBaselines
	if l.leadership == nil {
		return
	}
	l.leadership.meter.reconfigure(l.state)
	pops := l.leadership.meter.model.Topology.Pops
	isMeteredBySender := func(pop uint32) bool {
		return int(pop) < len(pops) && pops[pop].ReportsTo(from)
	}
	for _, reading := range readings.Readings {
		if isMeteredBySender(reading.Pop) && clock.Millis(reading.MeteredAtMs) <= now+spending.Guard {
			l.leadership.meter.recordReading(reading)
		}
	}
	for _, baseline := range readings.WindowBaselines {
		if isMeteredBySender(baseline.Pop) {
			pop := &l.leadership.meter.pops[baseline.Pop]
			pop.recordBaseline(baseline)
			if baseline.StalledSinceMs != 0 {
				// If this reading was lost, a later one with the same value would pass for a rise.
				first := proto.CloneOf(baseline)
				first.MeteredAtMs, first.StalledSinceMs = baseline.StalledSinceMs, 0
				l.leadership.meter.recordReading(first)
			}
			if pop.getLastReading() == nil {
				pop.earlierReadings = l.listReadings(l.leadership.meter, topology.PopID(baseline.Pop))
			}
		}
	}
}

// Tick implements role.Core.
func (l *Ledger) Tick(now clock.Millis) {
	maps.DeleteFunc(l.requestedAt, func(_ uint32, at clock.Millis) bool { return now-at > shardTimeout })
	l.host.SetUnreachableCount(Group, max(0, len(l.env.Settings.Topology.Shards)-len(l.requestedAt)))
	l.host.Tick(now)
	l.syncLogs(now)
	term, leading := l.host.GetLeadership(Group)
	switch {
	case !leading:
		l.leadership = nil
	case l.state.model == nil:
		l.proposeFirstSettings(now)
	case l.leadership == nil || l.leadership.term != term:
		l.leadership = newLeadership(l.state, term, now)
	default:
		l.proposeRoundIfDue(now)
	}
}

func (l *Ledger) proposeFirstSettings(now clock.Millis) {
	if now-l.settingsProposedAt < proposalTimeout {
		return
	}
	l.settingsProposedAt = now
	first, err := l.env.Settings.BuildFirstVersion(now)
	if err == nil {
		err = l.ProposeSettings(now, first)
	}
	if err != nil {
		l.env.Logger.Warn("first settings version not proposed", "error", err)
	}
}

func (l *Ledger) proposeRoundIfDue(now clock.Millis) {
	leader := l.leadership
	checkpoint := findCheckpoint(l.state.model.Topology.Windows, now)
	// A new leader first waits for a request from every shard, so that a rollback is found before any slice.
	if l.state.halt != nil || checkpoint <= leader.meter.checkpoint || now <= l.state.roundAt || !l.isTimeWitnessed(now) ||
		now-leader.startedAt <= spending.RequestInterval ||
		leader.round != nil && now-clock.Millis(leader.round.AtMs) < proposalTimeout {
		return
	}
	if l.checkReceipts(now); now-leader.haltProposedAt < proposalTimeout {
		return
	}
	if !l.countLogs(now) {
		return
	}
	round, err := leader.buildRound(l.state, now, checkpoint)
	if err != nil {
		l.env.Logger.Error("round not proposed, because it would break the budget promise", "error", err)
		return
	}
	leader.round = round
	l.proposeOrLog(now, &message.LedgerRecord{Change: &message.LedgerRecord_Round{Round: leader.round}})
}

// isTimeWitnessed reports whether another role's clock confirms now. Rounds never go back in time, so one that a
// quorum with wrong clocks committed would block all rounds until true time had caught up with it.
func (l *Ledger) isTimeWitnessed(now clock.Millis) bool {
	if now-l.readingsReceivedAt <= spending.MaxRequestAge {
		return true
	}
	isReachable := false
	for index := range l.leadership.shards {
		if request := l.leadership.shards[index].findRecentRequest(now); request != nil {
			// A process follows no jump of its clock, so one that ran at the last round has measured the gap.
			if clock.Millis(request.StartedAtMs) <= l.state.roundAt {
				return true
			}
			isReachable = true
		}
	}
	// Before any PoP has reported, there is no witness to wait for.
	hasReading := slices.ContainsFunc(l.state.meter.Pops, func(pop *message.PopMeter) bool { return pop.Reading != nil })
	return (!hasReading || now-l.state.roundAt <= maxUnwitnessedGap) && isReachable
}

// ProposeSettings proposes the next version of the settings. GetHistory shows whether it was applied.
func (l *Ledger) ProposeSettings(now clock.Millis, next *message.Settings) error {
	return l.propose(now, &message.LedgerRecord{Change: &message.LedgerRecord_Settings{Settings: next}})
}

func (l *Ledger) propose(now clock.Millis, record *message.LedgerRecord) error {
	data, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	return l.host.Propose(now, Group, data)
}

func (l *Ledger) proposeOrLog(now clock.Millis, record *message.LedgerRecord) {
	if err := l.propose(now, record); err != nil {
		l.env.Logger.Warn("ledger record not proposed", "error", err)
	}
}

// Flush implements role.Core.
func (l *Ledger) Flush(now clock.Millis) error {
	if err := l.host.Flush(now); err != nil {
		return err
	}
	l.logs.flush(now, &l.env)
	if l.state.halt != nil && !l.wasHalted {
		l.env.Logger.Error("ledger halted after a rollback", "reason", l.state.halt.Reason)
	}
	if l.state.halt == nil && l.wasHalted {
		// The resume has replaced the state from which the leader's soft state was built.
		l.leadership = nil
	}
	l.wasHalted = l.state.halt != nil
	if leader := l.leadership; leader != nil && leader.round != nil && leader.round.AtMs == int64(l.state.roundAt) {
		if leader.round.Meter != nil {
			leader.meter.markCommitted()
			leader.unsummarized.Reset()
		}
		leader.round = nil
		l.sendReplies(now)
	}
	return nil
}

// sendReplies follows the commit of a round, which proves that this replica still led when it built the round.
func (l *Ledger) sendReplies(now clock.Millis) {
	replies := make([]*message.SliceReply, len(l.leadership.shards))
	for index := range replies {
		if request := l.leadership.shards[index].findRecentRequest(now); request != nil {
			replies[index] = &message.SliceReply{Shard: request.Shard, ArrivalsSequence: l.leadership.shards[index].countedSequence, Terms: l.leadership.terms}
			replies[index].MemberWeights = l.leadership.listMemberWeights(topology.ShardID(index))
		}
	}
	for _, a := range l.state.accounts {
		if int(a.Shard) < len(replies) && replies[a.Shard] != nil && a.Slice.OpenedAtMs == l.leadership.shards[a.Shard].request.OpenedAtMs && a.Slice.OpenedAtMs != 0 {
			replies[a.Shard].Slice = a.Slice
		}
	}
	for index, reply := range replies {
		if reply != nil {
			l.env.Send(l.leadership.shards[index].leader, reply)
		}
	}
	l.updateContracts(now)
	l.leadership.pacer.SendPrices(l.state.roundAt, l.leadership.contracts.preferences, l.env.Send)
}

// Reconfigure implements role.Core. The money rules follow the replicated settings, which may be ahead of updated.
func (l *Ledger) Reconfigure(now clock.Millis, updated *settings.Settings) {
	l.env.Settings = updated
	l.host.SetGroups(now, ListGroups(updated.Topology))
}

// Close implements role.Core.
func (l *Ledger) Close() error {
	// No receipt depends on an unfinished write.
	_ = l.logs.write.Wait()
	return l.host.Close()
}
