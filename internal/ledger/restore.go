package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A restored or rolled-back log lacks slices and spend, so the ledger halts, and trusts none of its accounts. The
// record that ends the halt replaces them with what the other roles have kept:
//
//   - Each edge keeps the receipt of the last round that it has heard of: the sum of all accounts, and the bound of the window's spend.
//     That money counts as spent, except for the slices of the shards that still have their accounts.
//   - Each pop-agent keeps its PoPs' counters from the start of the budget window (rebuild.go).

// poolMargin exceeds the time by which an edge's pool outlasts the grants that it is bought for.
const poolMargin = 5 * clock.Second

// encodeReceipt returns the receipt of round, whose accounts are open.
func (l *leadership) encodeReceipt(round *message.Round, open accounts) []byte {
	receipt := &message.Receipt{
		RoundAtMs: round.AtMs, SpentBoundMicros: round.SpentBoundMicros, TargetKbps: round.LevelKbps,
		FloorRate: int64(l.audience.floorRate), ManifestRate: int64(l.audience.manifestRate),
	}
	m := l.meter
	for id := range m.pops {
		if pop := &m.pops[id]; pop.stuckFrom != 0 {
			receipt.StuckPops = append(receipt.StuckPops, uint32(id))
			receipt.StuckMicros += int64(m.sumUnmetered(pop.charges, m.getWindowStart(), pop.stuckFrom).RoundUp())
		}
	}
	liability := spending.NoSpend
	for _, a := range open {
		liability = liability.Add(a.liability)
		receipt.SeatRate += int64(a.seatRate)
	}
	receipt.Liability = liability.Coarsen(clock.Millis(round.AtMs) - spending.Guard).Encode()
	return message.Encode(receipt)
}

// findReceipt returns the receipt in the last status of edge. Its RoundAtMs is 0 if there is none.
func (l *Ledger) findReceipt(edge topology.NodeID) *message.Receipt {
	receipt := &message.Receipt{}
	if proto.Unmarshal(l.statuses[edge].GetEdge().GetReceipt(), receipt) != nil {
		receipt.Reset()
	}
	return receipt
}

// lacksRound reports whether a round at instant is provably not in the log, and no resume has accounted for it.
func (s *State) lacksRound(instant clock.Millis) bool {
	return instant > s.roundAt || instant > s.gapFrom && instant < s.gapUntil
}

// checkReceipts halts the ledger if an edge knows of a round that the log lacks. Only a round before the end of the last gap can be one.
func (l *Ledger) checkReceipts(now clock.Millis) {
	if l.state.roundAt > l.leadership.startedAt && now > l.state.gapUntil+findSliceLength(l.state.model) {
		return
	}
	for _, edge := range nodestatus.ExpandPools(l.state.model.Topology, l.statuses).ListNodes(config.RoleEdge) {
		if roundAt := clock.Millis(l.findReceipt(edge).RoundAtMs); l.state.lacksRound(roundAt) {
			l.proposeHalt(now, fmt.Sprintf("edge %s holds credit of the round at %d, which the log lacks", edge, roundAt))
		}
	}
}

// ProposeResume proposes to end a halt. It is refused while an edge may have sold credit that no receipt shows.
func (l *Ledger) ProposeResume(now clock.Millis, author, reason string) error {
	if l.state.halt == nil {
		return errors.New("the ledger is not halted")
	}
	receipt, isComplete, err := l.findNewestReceipt(now)
	if err = cmp.Or(err, l.requireEdgesWithSettings(now)); err != nil {
		return err
	}
	return l.propose(now, &message.LedgerRecord{Change: &message.LedgerRecord_Resume{Resume: &message.Resume{
		AtMs: int64(now), Author: author, Reason: reason, Rebuilt: l.rebuildAccounts(receipt, isComplete, now),
	}}})
}

// RequireRunning returns an error unless the leader is not halted, and knows that no node has credit or settings that
// its log lacks.
func (l *Ledger) RequireRunning(now clock.Millis) error {
	if l.state.halt != nil {
		return errors.New("it is halted")
	}
	if err := l.requireEdgesWithSettings(now); err != nil {
		return err
	}
	if l.checkReceipts(now); now-l.leadership.haltProposedAt < proposalTimeout {
		return errors.New("a node holds credit that its log lacks")
	}
	return nil
}

// findNewestReceipt returns the newest receipt of any edge. isComplete is false if an edge has lost its own, has left the
// deployment, or is a pool. The result then does not bound the window's spend.
func (l *Ledger) findNewestReceipt(now clock.Millis) (newest *message.Receipt, isComplete bool, err error) {
	halted := l.state
	newest = &message.Receipt{}
	var unreachable, unaccounted []string
	// No process without a receipt has issued a directive since unaccountedUntil.
	var unaccountedUntil clock.Millis
	for _, edge := range l.listRemovedEdges() {
		unaccounted = append(unaccounted, string(edge))
		unaccountedUntil = clock.Millis(halted.history.GetCurrentMessage().ChangedAtMs)
	}
	// No list shows whether a member with a later receipt has left a pool.
	for _, pool := range halted.model.Topology.ListNodes(config.RoleEdge) {
		if halted.model.Topology.IsPool(pool) {
			unaccounted = append(unaccounted, string(pool))
			unaccountedUntil = max(unaccountedUntil, clock.Millis(halted.halt.AtMs))
		}
	}
	for _, edge := range nodestatus.ExpandPools(halted.model.Topology, l.statuses).ListNodes(config.RoleEdge) {
		switch status, receipt := l.findRecentStatus(now, edge), l.findReceipt(edge); {
		case status == nil:
			unreachable = append(unreachable, string(edge))
		case receipt.RoundAtMs == 0:
			unaccounted = append(unaccounted, string(edge))
			unaccountedUntil = max(unaccountedUntil, clock.Millis(status.StartedAtMs))
		case receipt.RoundAtMs > newest.RoundAtMs:
			newest = receipt
		}
	}
	if len(unreachable) > 0 {
		return nil, false, fmt.Errorf("edges that may hold lost credit are unreachable: %s; start them, or stop them and remove them from the deployment",
			config.FormatNames(unreachable))
	}
	if remaining := unaccountedUntil + halted.model.ReducedLength + spending.Guard - now; remaining > 0 {
		return nil, false, fmt.Errorf("edges have restarted or left: %s; their earlier directives, whose cost is unknown, last for another %v",
			config.FormatNames(unaccounted), remaining.Duration().Round(time.Second))
	}
	return newest, len(unaccounted) == 0, nil
}

// listRemovedEdges returns the edges of the last round that the current settings lack.
func (l *Ledger) listRemovedEdges() []topology.NodeID {
	versions := l.state.history.Snapshot().Versions
	for _, version := range slices.Backward(versions) {
		if version.DeploymentYaml == nil || clock.Millis(version.ChangedAtMs) > l.state.roundAt {
			continue
		}
		if decoded, err := settings.Decode(version); err == nil {
			return slices.DeleteFunc(slices.Clone(decoded.Topology.ListNodes(config.RoleEdge)), func(edge topology.NodeID) bool {
				return l.state.model.Topology.FindNode(edge) != nil
			})
		}
	}
	return nil
}

// closeReplacedAccounts shortens the accounts from which nothing more is sold, because a halt has given their shard another. They end
// with the longest credit that an edge buys. Any shard may have had a part of the account that a resume has recovered.
func (l *leadership) closeReplacedAccounts(model *spending.CostModel, open accounts, now clock.Millis) {
	var requests []*message.SliceRequest
	for index := range l.shards {
		if request := l.shards[index].findRecentRequest(now); request != nil {
			requests = append(requests, request)
		}
	}
	for _, a := range open {
		isReplaced := slices.ContainsFunc(requests, func(r *message.SliceRequest) bool { return r.Shard == a.shard && r.OpenedAtMs > a.slice.OpenedAtMs })
		if a.slice.OpenedAtMs == 0 {
			isReplaced = len(requests) == len(model.Topology.Shards)
		}
		if isReplaced && a.slice.ValidUntilMs > int64(now) {
			a.slice = &message.Slice{OpenedAtMs: a.slice.OpenedAtMs, Version: a.slice.Version, ValidUntilMs: int64(now)}
			a.liability = a.liability.EndAt(now + max(spending.PoolLength, model.ReducedLength) + poolMargin)
		}
	}
}

func (s *State) applyHalt(halt *message.Halt, term uint64) {
	if halt.Term != term {
		return
	}
	if halt.Settings != nil {
		s.applySettings(halt.Settings)
	}
	if s.halt == nil || halt.Settings != nil {
		s.halt = halt
	}
}

func (s *State) applyResume(resume *message.Resume) {
	rebuilt := resume.Rebuilt
	if s.halt == nil || rebuilt != nil && rebuilt.SettingsVersion != s.GetSettings().Version {
		return
	}
	s.halt = nil
	if rebuilt == nil {
		// A record of format version 1 followed the end of all lost allowances.
		return
	}
	s.roundAt, s.gapFrom, s.gapUntil = clock.Millis(resume.AtMs), 0, 0
	s.spentBound, s.targetKbps = money.Micros(rebuilt.SpentBoundMicros), rebuilt.TargetKbps
	s.accounts, s.audienceRate = rebuilt.Accounts, money.Rate(rebuilt.AudienceRate)
	s.applyMeter(rebuilt.Meter)
}

// GetSettings returns the newest version of the settings, or nil.
func (s *State) GetSettings() *settings.Settings { return s.history.GetCurrent() }
