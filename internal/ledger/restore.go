package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A restored or rolled-back log lacks allowances and spend, so the ledger halts, and trusts none of its accounts. The
// record that ends the halt replaces them with what the other roles have kept:
//
//   - Each allowance carries a receipt: the edge's account, and the bound of the window's spend. The edge echoes the receipt
//     of the allowance that it holds. Together, the receipts of all edges are a state that the lost ledger had, less the
//     grants that no edge received.
//   - Each pop-agent keeps its PoPs' counters from the start of the budget window (rebuild.go).

// evidence is what a halted ledger has received.
type evidence struct {
	edges map[topology.NodeID]edgeEvidence
	// baselines has the newest window_baselines of each pop-agent.
	baselines map[topology.NodeID][]*message.MeterReading
}

type edgeEvidence struct {
	request *message.AllowanceRequest
	// firstReceivedAt is the time of the first request of that incarnation.
	firstReceivedAt clock.Millis
}

// recordEvidence keeps what a resume needs of payload.
func (l *Ledger) recordEvidence(now clock.Millis, from topology.NodeID, payload proto.Message) {
	if l.state.halt == nil {
		l.evidence = nil
		return
	}
	if l.evidence == nil {
		l.evidence = &evidence{edges: map[topology.NodeID]edgeEvidence{}, baselines: map[topology.NodeID][]*message.MeterReading{}}
	}
	switch received := payload.(type) {
	case *message.MeterReadings:
		l.evidence.baselines[from] = received.WindowBaselines
	case *message.AllowanceRequest:
		edge := l.evidence.edges[from]
		if received.SentAtMs <= edge.request.GetSentAtMs() {
			return
		}
		if received.Incarnation != edge.request.GetIncarnation() {
			edge.firstReceivedAt = now
		}
		edge.request = received
		l.evidence.edges[from] = edge
	}
}

// encodeReceipt returns the receipt for an allowance of edge.
func (s *State) encodeReceipt(edge topology.NodeID) []byte {
	receipt := &message.Receipt{RoundAtMs: int64(s.roundAt), SpentBoundMicros: int64(s.spentBound), TargetKbps: s.targetKbps}
	receipt.HasMisdatedMeter = hasMisdatedMeter(s.meter)
	for _, a := range s.accounts {
		if a.edge == edge {
			receipt.Accounts = append(receipt.Accounts, a.encode())
		}
	}
	return message.Encode(receipt)
}

// ProposeResume proposes to end a halt. It is refused while an edge may have promised money that no receipt shows.
func (l *Ledger) ProposeResume(now clock.Millis, author, reason string) error {
	if l.state.halt == nil {
		return errors.New("the ledger is not halted")
	}
	if l.evidence == nil {
		return errors.New("no edge has reported since the halt")
	}
	recovered, isComplete, err := l.evidence.mergeReceipts(l.state, l.expandPools(l.state.GetSettings()), now)
	if err = cmp.Or(err, l.requireEdgesWithSettings(now)); err != nil {
		return err
	}
	return l.propose(now, &message.LedgerRecord{Change: &message.LedgerRecord_Resume{Resume: &message.Resume{
		AtMs: int64(now), Author: author, Reason: reason, Rebuilt: l.evidence.rebuildAccounts(recovered, isComplete, now),
	}}})
}

// RequireRunning returns an error unless the leader is not halted, and knows that no node has an allowance or settings that
// its log lacks.
func (l *Ledger) RequireRunning(now clock.Millis) error {
	if l.state.halt != nil {
		return errors.New("it is halted")
	}
	if err := l.requireEdgesWithSettings(now); err != nil {
		return err
	}
	isVerified := map[topology.NodeID]bool{}
	for key := range l.leadership.requests {
		isVerified[key.edge] = isVerified[key.edge] || l.leadership.findRecentRequest(key, now) != nil
	}
	for _, edge := range l.expandPools(l.state.GetSettings()).ListNodes(config.RoleEdge) {
		if !isVerified[edge] {
			return fmt.Errorf("%s has not shown that the log has its allowance", edge)
		}
	}
	return nil
}

// mergeReceipts returns a copy of halted with the money of the edges' receipts. isComplete is false if an edge has lost
// its receipt, or has left the deployment. The receipts then do not bound the window's spend.
func (e *evidence) mergeReceipts(halted *State, t *topology.Topology, now clock.Millis) (recovered *State, isComplete bool, err error) {
	recovered = &State{history: halted.history, model: halted.model, meter: halted.meter, targetKbps: halted.targetKbps}
	recovered.terms = halted.terms.raisePrices(halted.history.GetCurrentMessage().FormerPrices)
	var unreachable, unaccounted []string
	// No process without a receipt has issued a directive since unaccountedUntil.
	var unaccountedUntil clock.Millis
	for _, a := range halted.accounts {
		if a.incarnation != 0 && t.FindNode(a.edge) == nil {
			unaccounted = append(unaccounted, string(a.edge))
			unaccountedUntil = clock.Millis(halted.history.GetCurrentMessage().ChangedAtMs)
		}
	}
	// No list shows whether a member with an allowance has left a pool.
	for _, pool := range halted.model.Topology.ListNodes(config.RoleEdge) {
		if t.IsPool(pool) {
			unaccounted = append(unaccounted, string(pool))
			unaccountedUntil = max(unaccountedUntil, clock.Millis(halted.halt.AtMs))
		}
	}
	for _, name := range t.ListNodes(config.RoleEdge) {
		edge := e.edges[name]
		receipt := &message.Receipt{}
		switch {
		case now-clock.Millis(edge.request.GetSentAtMs()) > maxRequestAge:
			unreachable = append(unreachable, string(name))
		case proto.Unmarshal(edge.request.Receipt, receipt) != nil || len(receipt.Accounts) == 0:
			unaccounted = append(unaccounted, string(name))
			unaccountedUntil = max(unaccountedUntil, edge.firstReceivedAt, clock.Millis(edge.request.Version)+maxAllowanceLength)
			recovered.accounts = append(recovered.accounts, halted.buildUnfundedAccount(name, edge.request))
		default:
			recovered.addReceipt(receipt)
		}
	}
	if len(unreachable) > 0 {
		return nil, false, fmt.Errorf("edges that may hold lost allowances are unreachable: %s; start them, or stop them and remove them from the deployment",
			config.FormatNames(unreachable))
	}
	// The issuer of a grant pays for it until its floor, even after another process has adopted the session.
	if remaining := unaccountedUntil + halted.model.PeriodLengths[spending.PeriodReduced] + spending.Guard - now; remaining > 0 {
		return nil, false, fmt.Errorf("edges have restarted or left: %s; their earlier directives, whose cost is unknown, last for another %v",
			config.FormatNames(unaccounted), remaining.Duration().Round(time.Second))
	}
	if len(unaccounted) > 0 {
		recovered.accounts = append(recovered.accounts, e.buildIdleAccount(halted, topology.NodeID(unaccounted[0]), unaccountedUntil))
	}
	slices.SortStableFunc(recovered.accounts, func(a, b *account) int { return a.compare(b.accountKey) })
	return recovered, len(unaccounted) == 0, nil
}

func (s *State) addReceipt(receipt *message.Receipt) {
	for _, encoded := range receipt.Accounts {
		s.accounts = append(s.accounts, decodeAccount(encoded))
	}
	if at := clock.Millis(receipt.RoundAtMs); at > s.roundAt {
		s.roundAt = at
		s.spentBound = money.Micros(receipt.SpentBoundMicros)
		s.targetKbps = receipt.TargetKbps
	}
}

// buildUnfundedAccount returns the account of an edge that holds no allowance, but may have adopted sessions.
func (s *State) buildUnfundedAccount(edge topology.NodeID, request *message.AllowanceRequest) *account {
	prepaid := spending.NewConstant(s.model.ComputePrepaidRate(edge))
	return newAccount(accountKey{edge: edge}, 0, prepaid.Max(spending.DecodeSchedule(request.Commitment)))
}

// buildFloorBound returns Allowance.FloorBound. Its rates and its time are rounded up, so that the edges seldom write it.
func (l *leadership) buildFloorBound(state *State, now clock.Millis) *message.FloorBound {
	const stepCount = 128
	var manifestRate, idleRate money.Rate
	for _, a := range state.accounts {
		if a.incarnation == 0 {
			continue
		}
		if state.model.MediaURLLifetime > 0 {
			manifestRate += min(a.liability.FinalRate(), a.manifestRate)
		}
		if request := l.findRecentRequest(a.accountKey, now); request != nil {
			idleRate += money.Rate(request.IdleRate)
		} else {
			idleRate += a.liability.FinalRate()
		}
	}
	step := max(1, l.settlement.getSustainableRate()/stepCount)
	return &message.FloorBound{
		ManifestRate: int64(numeric.RoundUp(manifestRate, step)), IdleRate: int64(numeric.RoundUp(idleRate, step)),
		IssuedByMs: int64(numeric.RoundUp(state.roundAt, clock.Minute)),
	}
}

// mergeFloorBounds returns the highest rates of the edges' bounds, or nil if no edge has one. Each bound sums all edges, so a
// later one supersedes a stored one. That of an edge with a receipt always counts: the later one may be from a rolled-back log.
func (e *evidence) mergeFloorBounds() (merged *message.FloorBound) {
	var newestMs int64
	for _, reported := range e.edges {
		newestMs = max(newestMs, reported.request.FloorBound.GetIssuedByMs())
	}
	for _, reported := range e.edges {
		if bound := reported.request.FloorBound; bound != nil && (bound.IssuedByMs == newestMs || len(reported.request.Receipt) > 0) {
			merged = &message.FloorBound{ManifestRate: max(merged.GetManifestRate(), bound.ManifestRate), IdleRate: max(merged.GetIdleRate(), bound.IdleRate)}
		}
	}
	return merged
}

// buildIdleAccount returns an account for the paused players of the processes that ended by endedAt without a receipt.
// The edges' FloorBound has those that cover a manifest, and those that paused before the loss of the ledger. The others got a
// long idle time only while all floors were within scarceFloorShare.
func (e *evidence) buildIdleAccount(halted *State, edge topology.NodeID, endedAt clock.Millis) *account {
	windows := halted.model.Topology.Windows
	limit, _ := halted.GetSettings().GetCap(windows.WindowAt(endedAt))
	capRate := limit.RateOver(windows.Length + halted.model.BucketDepth)
	var runningRate money.Rate
	var running message.FloorBound
	for _, reported := range e.edges {
		request := reported.request
		runningRate += spending.DecodeSchedule(request.Commitment).FinalRate()
		running.ManifestRate += request.ManifestRate
		running.IdleRate += request.IdleRate
	}
	stored := e.mergeFloorBounds()
	manifestRate := money.Rate(max(0, stored.GetManifestRate()-running.ManifestRate))
	if stored == nil && halted.model.MediaURLLifetime > 0 {
		manifestRate = capRate
	}
	storedRate := min(manifestRate+money.Rate(max(0, stored.GetIdleRate()-running.IdleRate)), capRate-runningRate)
	assumedRate := max(0, capRate.Scale(scarceFloorShare)-runningRate)
	a := newAccount(accountKey{edge, uint64(endedAt)}, 0, spending.NewConstant(max(storedRate, assumedRate)))
	// assumedRate may cover manifests too, in case the edges' disks are old copies.
	a.manifestRate = max(manifestRate, assumedRate)
	a.validUntil = endedAt + findMaxIdleLength(windows.Length)
	a.urlsExpireAt = clock.Millis(halted.history.GetCurrentMessage().GetFormerUrlsExpireAtMs())
	// Without a stored bound the account takes the whole cap, which the operator ends by revoking the URLs and cutting their lifetime.
	if stored != nil {
		a.urlsExpireAt = a.findURLExpiry(halted.model)
	}
	return a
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
	s.resumedAt = clock.Millis(resume.AtMs)
	if rebuilt == nil {
		// A record of format version 1 followed the end of all lost allowances.
		return
	}
	// A lost allowance that reaches its edge only now must halt the ledger again.
	s.resumedAt -= maxAllowanceLength
	s.roundAt = clock.Millis(resume.AtMs)
	s.spentBound = money.Micros(rebuilt.SpentBoundMicros)
	s.targetKbps = rebuilt.TargetKbps
	s.accounts = nil
	for _, encoded := range rebuilt.Accounts {
		s.accounts = append(s.accounts, decodeAccount(encoded))
	}
	s.applyMeter(rebuilt.Meter)
}

// GetSettings returns the newest version of the settings, or nil.
func (s *State) GetSettings() *settings.Settings { return s.history.GetCurrent() }
