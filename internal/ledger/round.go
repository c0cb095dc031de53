package ledger

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/pacing"
	"kiwara.example/steer/internal/topology"
)

const (
	// checkpointDelay gives each PoP time to deliver a reading at or after the checkpoint.
	checkpointDelay = 3 * clock.Second / 2
	// meterCommitInterval is the period at which a round includes the meter's summary.
	meterCommitInterval = 10 * clock.Second
	// maxRequestAge is the age beyond which an edge counts as silent.
	maxRequestAge = 3 * clock.Second
)

// leadership is the soft state of one term as leader.
type leadership struct {
	term  uint64
	meter *meter
	pacer *pacing.Pacer
	// backlogs tells a transient backlog from one that will last until the window's end.
	backlogs backlogHistory
	// requests is the newest request of each edge.
	requests                  map[topology.NodeID]*message.AllowanceRequest
	startedAt, haltProposedAt clock.Millis
	freezeProposedAt          clock.Millis
	// round is the last proposed round until it is applied.
	round *message.Round
	// settlement belongs to the last round.
	settlement settlement
	unreported unreportedSpend
}

func newLeadership(state *State, term uint64, now clock.Millis) *leadership {
	return &leadership{
		term: term, meter: newMeter(state.terms, state.meter), pacer: pacing.NewPacer(state.levelKbps),
		requests: map[topology.NodeID]*message.AllowanceRequest{}, startedAt: now,
		unreported: unreportedSpend{sweptRequests: map[topology.NodeID]*message.AllowanceRequest{}},
	}
}

// settlement is the state of the current budget window at the start of a round.
type settlement struct {
	budgets []windowBudget
	// spent bounds the spend up to the meter's checkpoint. estimated is its part that no meter confirms.
	spent, estimated money.Fractional
	// backlog is the cost of filling the buffers at the checkpoint.
	backlog    money.Fractional
	applicants []applicant
	// fixed is the liabilities that this round cannot change.
	fixed []escrow.Schedule
}

// findCheckpoint returns the checkpoint of a round at now. It is a whole second of the budget window, where the
// readings of most PoPs fall.
func findCheckpoint(windows topology.BudgetWindows, now clock.Millis) clock.Millis {
	instant := now - checkpointDelay
	return instant - (instant-windows.StartOf(windows.WindowAt(instant)))%clock.Second
}

// buildRound settles up to checkpoint, updates the spend price and computes the grants.
func (l *leadership) buildRound(state *State, now, checkpoint clock.Millis) *message.Round {
	l.meter.reconfigure(state.terms)
	l.meter.advance(checkpoint, state.accounts)
	spentBound := l.settle(state, now)
	l.collectApplicants(state, now)
	l.measureUnreported(state, now)
	l.pace(state, now)
	l.limitUnpacedDemand()
	allocate(state.terms, now, l.settlement.budgets, l.settlement.applicants, l.settlement.fixed)

	round := &message.Round{
		BaseMs: int64(state.roundAt), SettingsVersion: state.history.GetCurrent().Version, AtMs: int64(now),
		SpentBoundMicros: int64(spentBound), LevelKbps: l.pacer.GetLastLevel(),
	}
	for _, a := range l.settlement.applicants {
		round.Grants = append(round.Grants, a.grant)
	}
	if checkpoint-clock.Millis(state.meter.CheckpointMs) >= meterCommitInterval {
		round.Meter = l.meter.encode()
	}
	return round
}

// settle returns the lower of two bounds of the current window's spend and backlog: the previous round's plus all
// liabilities since, and the meter's plus all liabilities since its checkpoint.
func (l *leadership) settle(state *State, now clock.Millis) money.Micros {
	terms, from, checkpoint := state.terms, now-escrow.Guard, l.meter.checkpoint
	window := terms.Topology.Windows.WindowAt(from)
	s := settlement{}
	s.spent, s.estimated = l.meter.computeSpend(window)
	var sinceCheckpoint, buckets money.Fractional
	for _, a := range state.accounts {
		backlog, bucket := l.computeBacklog(terms, a)
		s.backlog, buckets = s.backlog+backlog, buckets+bucket
		sinceCheckpoint += a.getTotal().Integrate(checkpoint, from)
	}
	bound := min(state.computeSpentBound(from), s.spent+s.backlog+buckets+sinceCheckpoint)
	s.spent = max(0, min(s.spent, bound-s.backlog))
	s.budgets = listWindowBudgets(terms, state.history.GetCurrent(), from, money.Fractional(bound.RoundUp()))
	l.settlement = s
	return bound.RoundUp()
}

// computeSpentBound extends spentBound to instant, assuming that every liability was spent.
func (s *State) computeSpentBound(instant clock.Millis) money.Fractional {
	windows := s.terms.Topology.Windows
	from, bound, carry := s.roundAt-escrow.Guard, money.Fractional(s.spentBound), clock.Millis(0)
	if start := windows.StartOf(windows.WindowAt(instant)); start > from {
		from, bound, carry = start, 0, s.terms.MaxBuffer+s.terms.MaxBurst
	}
	for _, a := range s.accounts {
		total := a.getTotal()
		bound += total.RateAt(from).FractionalCostOver(carry) + total.Integrate(from, instant)
	}
	return bound
}

// computeBacklog bounds the allowance from before the checkpoint that the sessions of a can spend after it.
func (l *leadership) computeBacklog(terms *escrow.Terms, a *account) (backlog, bucket money.Fractional) {
	checkpoint, request := l.meter.checkpoint, l.requests[a.edge]
	rate := a.liability.RateAt(checkpoint)
	backlog = rate.FractionalCostOver(terms.MaxBuffer)
	// The depth falls during a window, and jumps at its start.
	bucket = max(terms.ComputeBucketDepth(checkpoint-2*escrow.Guard, rate), terms.ComputeBucketDepth(checkpoint+escrow.Guard, rate))
	// A report says nothing of the sessions of an earlier incarnation.
	_, inheritedRate := a.inherited.FindRange(checkpoint, escrow.Forever)
	if sentAt := clock.Millis(request.GetSentAtMs()); request.GetIncarnation() == a.incarnation && inheritedRate == 0 &&
		sentAt >= checkpoint-maxRequestAge && sentAt-escrow.BacklogPeriod <= checkpoint-escrow.Guard {
		reported := money.Fractional(request.BacklogMicros) + a.liability.Integrate(sentAt-escrow.Guard, checkpoint)
		if reported+money.Fractional(request.BucketMicros) < backlog+bucket {
			backlog, bucket = reported, money.Fractional(request.BucketMicros)
		}
	}
	return backlog + a.inherited.RateAt(checkpoint).FractionalCostOver(terms.MaxBuffer), bucket
}

// findFreshRequest returns the newest request of edge, or nil if the edge is silent.
func (l *leadership) findFreshRequest(edge topology.NodeID, now clock.Millis) *message.AllowanceRequest {
	if request := l.requests[edge]; now-clock.Millis(request.GetSentAtMs()) <= maxRequestAge {
		return request
	}
	return nil
}

// collectApplicants divides the accounts into applicants and fixed liabilities.
func (l *leadership) collectApplicants(state *State, now clock.Millis) {
	terms, s, from := state.terms, &l.settlement, now-escrow.Guard
	for _, a := range state.accounts {
		request := l.findFreshRequest(a.edge, now)
		if request == nil || request.SettingsVersion < state.history.GetCurrent().Version || terms.Topology.FindNode(a.edge) == nil ||
			clock.Millis(request.SentAtMs) <= a.acknowledgedAt || request.Incarnation == a.incarnation && request.Version < a.version {
			s.fixed = append(s.fixed, a.getTotal().DropBefore(from))
			continue
		}
		grant := &message.Grant{Edge: string(a.edge), Incarnation: request.Incarnation, AcknowledgedAtMs: request.SentAtMs, Commitment: request.Commitment}
		prepaid := escrow.NewConstant(terms.ComputePrepaidRate(a.edge))
		acknowledged, lowest := a.acknowledge(terms, from, grant), *a
		lowest.granted = prepaid
		s.fixed = append(s.fixed, acknowledged.inherited.DropBefore(from))
		s.applicants = append(s.applicants, applicant{
			request: request, grant: grant, demand: computeDemand(request), maxRate: math.MaxInt64,
			prepaid:      prepaid,
			held:         acknowledged.granted.Max(prepaid),
			liability:    acknowledged.liability.DropBefore(from).Max(prepaid),
			minLiability: lowest.acknowledge(terms, from, grant).liability.DropBefore(from),
		})
	}
}
