package oracle

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// shortageMemory is how long a shortage that one request shows can cause cuts.
	shortageMemory = 2 * clock.Second
	// missedRoundAge is the age of the ledger's last round from which an edge cannot count on more credit.
	missedRoundAge = 7 * clock.Second / 2
)

// fallWatcher checks that a ceiling falls by at most one rung while its cohort is stale or its edge is frozen, beyond the
// causes that docs/guarantees.md lists.
type fallWatcher struct {
	*Oracle
	model    *spending.CostModel
	ceilings map[uint64]heldCeiling
	// echoes has the states that the polls of an exchange carried, which the replies overwrite.
	echoes map[*engine.Exchange][]playback.State
	// leases has the newest lease of each cohort that any controller has sent.
	leases map[topology.CohortID]*message.Lease
	// shortUntil is the true time until which each edge's last shortage of money can cause cuts.
	shortUntil map[*cluster.Process]clock.Millis
	// hasKbpsLimit has the PoPs with a headroom_kbps.
	hasKbpsLimit map[topology.PopID]bool
}

// heldCeiling is a session's last grant. While isHeld is set, baseRung is its rung at the start of that state, or after the last cut that had a cause.
type heldCeiling struct {
	grant    player.Grant
	cohort   topology.CohortID
	path     topology.PopID
	baseRung int
	isHeld   bool
}

// renewal is a grant for path that edge issued at issuedAt, on its own clock, to a session that had echoed.
type renewal struct {
	edge          *cluster.Process
	session       uint64
	cohort        topology.CohortID
	path          topology.PopID
	echoed, grant player.Grant
	issuedAt      clock.Millis
	// isArrival marks a move or a resumption.
	isArrival bool
	// hasUnpaidRetries marks a report of errors from a player without a token bucket, which is charged for them.
	hasUnpaidRetries bool
}

// ExpectExplainedFalls is ExpectHeldCeilings for any scenario.
func (o *Oracle) ExpectExplainedFalls() {
	w := &fallWatcher{
		Oracle: o, model: spending.NewCostModel(o.topology), ceilings: map[uint64]heldCeiling{}, echoes: map[*engine.Exchange][]playback.State{},
		leases: map[topology.CohortID]*message.Lease{}, shortUntil: map[*cluster.Process]clock.Millis{}, hasKbpsLimit: map[topology.PopID]bool{},
	}
	o.simulation.Cluster.AddInterceptor(w.observeMessage)
	o.simulation.OnRequest = append(o.simulation.OnRequest, w.recordEchoes)
	o.simulation.OnReply = append(o.simulation.OnReply, w.checkReplies)
	o.simulation.OnPushes = append(o.simulation.OnPushes, w.checkPushedGrants)
}

func (w *fallWatcher) observeMessage(m *cluster.Message) {
	switch payload := m.Payload.(type) {
	case *message.Batch:
		for _, sent := range payload.Leases {
			w.leases[topology.CohortID(sent.Cohort)] = sent
		}
	case *message.TokenGrants:
		for _, grant := range payload.Grants {
			if grant.HasKbpsLimit {
				w.hasKbpsLimit[topology.PopID(grant.Pop)] = true
			}
		}
	case *message.CreditRequest:
		if w.lacksMoney(w.budget.edges[player.NewClockID(payload.Incarnation)], clock.Millis(payload.SentAtMs)) {
			w.shortUntil[m.From] = m.SentAt + shortageMemory
		}
	}
}

// lacksMoney reports whether the credit of account, or the pace, does not pay for its last demand throughout a ceiling that starts at edgeTime.
func (w *fallWatcher) lacksMoney(account *edgeAccount, edgeTime clock.Millis) bool {
	if account == nil || account.request == nil || account.terms.GetPaceShare() > 0 && account.terms.PaceShare < 1 {
		return true
	}
	length := w.model.MinCeilingLifetime
	if edgeTime-clock.Millis(account.terms.GetRoundAtMs()) > missedRoundAge {
		length = w.model.CeilingLength
	}
	for second := findSecond(edgeTime); second <= findSecond(edgeTime+length); second++ {
		if account.bought.getRate(second) < account.request.Audience.SteadyRate {
			return true
		}
	}
	return false
}

func (w *fallWatcher) recordEchoes(exchange *engine.Exchange) {
	for index := range exchange.Polls {
		w.echoes[exchange] = append(w.echoes[exchange], exchange.Polls[index].State)
	}
}

func (w *fallWatcher) checkReplies(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		w.checkDirective(renewal{
			edge: exchange.Process, session: report.Session, cohort: report.Cohort, path: report.Path, echoed: report.Held,
			hasUnpaidRetries: report.Flags&player.NoBucket != 0 && report.ErrorCount > 0,
		}, &exchange.Directives[index])
	}
	for index, echoed := range w.echoes[exchange] {
		if poll := &exchange.Polls[index]; poll.HasDirective {
			state := &poll.State
			w.checkRenewal(renewal{
				edge: exchange.Process, session: state.GetKey(), cohort: state.Cohort, path: state.Path, echoed: echoed.Ceiling,
				grant: state.Ceiling, issuedAt: poll.RepliedAt, isArrival: state.MovedAt == poll.RepliedAt,
			})
		}
	}
	delete(w.echoes, exchange)
}

func (w *fallWatcher) checkPushedGrants(pushes *engine.Pushes) {
	for index := range pushes.ToPlayers {
		push := &pushes.ToPlayers[index]
		if held, isKnown := w.ceilings[push.Session]; isKnown {
			w.checkDirective(renewal{edge: pushes.Process, session: push.Session, cohort: held.cohort, path: push.Path, echoed: held.grant}, &push.Directive)
		}
	}
	for _, push := range pushes.ToGates {
		// A push for another PoP ends the ceiling at the gate that the session has left.
		if held, isKnown := w.ceilings[push.Session]; isKnown && push.Pop == held.path {
			w.checkRenewal(renewal{
				edge: pushes.Process, session: push.Session, cohort: held.cohort, path: push.Pop, echoed: held.grant, grant: push.Grant, issuedAt: push.IssuedAt,
			})
		}
	}
}

func (w *fallWatcher) checkDirective(r renewal, directive *player.Directive) {
	r.grant, r.issuedAt = directive.Ceiling, directive.IssuedAt
	if directive.MoveTo != topology.NoPop {
		r.path, r.isArrival = directive.MoveTo, true
	}
	w.checkRenewal(r)
}

func (w *fallWatcher) checkRenewal(r renewal) {
	if r.grant.Kbps == 0 {
		return
	}
	ladder := w.topology.Channels[0].Ladder
	at := r.issuedAt - w.topology.Windows.Origin - r.edge.GetClockError()
	ban := w.findBan(w.cohorts[r.cohort], at, w.findEdgeBan(r.edge, at))
	previous, rung := w.ceilings[r.session], ladder.FindRung(r.grant.Kbps)
	next := heldCeiling{r.grant, r.cohort, r.path, previous.baseRung, ban.kind == checker.Freshness || ban.kind == Override}
	if !previous.isHeld {
		// The player may have missed the last grant.
		next.baseRung = ladder.FindRung(min(previous.grant.Kbps, r.echoed.Kbps))
	}
	switch {
	case !next.isHeld || rung >= next.baseRung:
	case rung >= w.findMinRung(r, previous):
		next.baseRung = rung
	case rung < next.baseRung-1:
		process, baseRung := r.edge.GetCallReceiver(), next.baseRung
		// Only the edge's next request shows the joiners that have just arrived.
		w.simulation.Cluster.Schedule(w.simulation.Cluster.Now()+clock.Second, func() {
			if w.shortUntil[process] < at {
				w.result.AddViolation(checker.Freshness, "at %d ms, %s took session %d of %s from rung %d to rung %d; %s",
					at, r.edge, r.session, w.cohorts[r.cohort].name, baseRung, rung, ban.reason)
			}
		})
		next.baseRung = rung
	}
	w.ceilings[r.session] = next
}

// findMinRung returns the lowest rung to which a listed cause can take the session of r, whose last grant was previous.
func (w *fallWatcher) findMinRung(r renewal, previous heldCeiling) int {
	process := r.edge.GetCallReceiver()
	n := process.GetNode()
	if n == nil || r.hasUnpaidRetries || w.simulation.Cluster.Now() <= w.shortUntil[process] || w.lacksMoney(w.budget.edges[r.grant.Clock], r.issuedAt) {
		return 0
	}
	// A change of the ladder rounds each grant down.
	ladder := n.Settings().Topology.Channels[0].Ladder
	limitKbps := n.Settings().GetCeilingLimit(r.issuedAt, r.cohort)
	if current := w.leases[r.cohort]; current != nil {
		leaseKbps, _ := lease.FindCeiling(current, r.path)
		limitKbps = min(limitKbps, leaseKbps)
	}
	rung := ladder.FindRung(limitKbps)
	// A grant may have expired. That of a clock which the edge cannot prove counts as expired.
	for _, grant := range []player.Grant{r.echoed, previous.grant} {
		rung = min(rung, n.Core().(*edge.Edge).GetClocks().ConvertGrant(grant).RungAfterReply(ladder, r.issuedAt))
	}
	if !slices.Contains(ladder, r.grant.Kbps) {
		// The edge has changed its ladder since it issued the grant, which the former one has rounded down.
		rung--
	}
	switch pops := n.Settings().Topology.Pops; {
	case !r.isArrival:
		return rung
	case w.hasKbpsLimit[r.path] || int(previous.path) >= len(pops) || pops[r.path].Price > pops[previous.path].Price:
		return 0
	default:
		return rung - 1
	}
}
