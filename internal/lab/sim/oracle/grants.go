package oracle

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// probeDelays are the times after a request at which the grants are compared with it.
var probeDelays = []clock.Millis{clock.Second, 8 * clock.Second, 30 * clock.Second, clock.Hour}

// sessionsPerCheck is the audience above which only some requests are checked, which bounds the work for each.
const sessionsPerCheck = 1000

type pricedGrant struct {
	player.Grant
	// rates is the cost of each step.
	rates [3]money.Rate
}

// grantAdoption is a peer's grant that an edge has replaced, and the last grant that this edge has issued for the session.
type grantAdoption struct{ replaced, issued pricedGrant }

// sessionGrant is the newest grant that any edge has issued for a session.
type sessionGrant struct {
	pricedGrant
	// adoptions has the last adoption by each clock.
	adoptions map[player.ClockID]*grantAdoption
	issuedAt  clock.Millis
	// isRenewal means that the ceiling is above the floor, and that the previous grant had not paid for it.
	isRenewal bool
	// issuers are the clocks of all grants of the session. highestRate until latestUntil covers those grants.
	issuers     []player.ClockID
	highestRate money.Rate
	latestUntil clock.Millis
}

// getRate returns what the session can spend at instant, if it could still download at now.
func (g *pricedGrant) getRate(now, instant clock.Millis) money.Rate {
	switch {
	case now >= g.IdleUntil:
		return 0
	case instant < g.CeilingUntil:
		return g.rates[0]
	case instant < g.ReducedUntil:
		return g.rates[1]
	default:
		return g.rates[2]
	}
}

// recordDepartures precedes the edge, which may handle a report after its player has stopped waiting for the reply.
func (w *budgetWatcher) recordDepartures(exchange *engine.Exchange) {
	for _, report := range exchange.Reports {
		if report.Flags&player.Leaving != 0 {
			g := w.openSession(report.Session)
			g.IdleUntil = 0
			g.issuedAt = spending.Forever
		}
	}
}

// dropUndeliveredGrants drops each grant whose player has stopped waiting for it, and echoes that of another edge.
func (w *budgetWatcher) dropUndeliveredGrants(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		g := w.grants[report.Session]
		if g != nil && report.Held.Kbps != 0 && report.Held.Clock != g.Clock && exchange.SentAt-player.ReplyTimeout > g.issuedAt {
			g.IdleUntil = 0
		}
	}
}

func (w *budgetWatcher) recordGrants(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		w.recordDirective(exchange.HandledAt, report.Session, report.Channel, report.Path, &exchange.Directives[index])
	}
	for _, poll := range slices.Concat(exchange.Joins, exchange.Polls) {
		if state := &poll.State; poll.HasDirective || poll.IsAdmitted && state.MovedAt == poll.RepliedAt {
			directive := &player.Directive{Ceiling: state.Ceiling, MoveTo: topology.NoPop}
			directive.Ceiling.Kbps = min(state.Ceiling.Kbps, cmp.Or(uint32(state.MaxKbps), state.Ceiling.Kbps))
			w.recordDirective(exchange.HandledAt, state.GetKey(), state.Channel, state.PricedPath, directive)
		}
	}
}

func (w *budgetWatcher) recordPushes(pushes *engine.Pushes) {
	// A push only cuts or moves, so the session is left out until its next grant.
	for _, push := range pushes.ToPlayers {
		if g := w.grants[push.Session]; g != nil {
			g.IdleUntil = 0
			g.issuedAt = max(g.issuedAt, w.simulation.Cluster.Now())
		}
	}
}

func (w *budgetWatcher) recordDirective(at clock.Millis, session uint64, id topology.ChannelID, pop topology.PopID, directive *player.Directive) {
	hasPath := pop != topology.NoPop
	if directive.MoveTo != topology.NoPop {
		pop = directive.MoveTo
	}
	grant := directive.Ceiling
	if grant.Kbps == 0 {
		return
	}
	var rates [3]money.Rate
	channel := &w.topology.Channels[id]
	for index, step := range grant.ListSteps(channel) {
		rates[index] = w.topology.Pops[pop].Price.RateAt(int64(channel.Renditions[step.Rung].BucketBilledKbps))
	}
	g := w.openSession(session)
	if len(g.issuers) == 0 && hasPath && at > w.model.ReportInterval {
		// The session's last grant precedes the oracle, and may be from an earlier incarnation.
		g.issuers = append(g.issuers, 0)
		g.highestRate = w.topology.Pops[pop].Price.RateAt(int64(channel.Renditions[len(channel.Ladder)-1].BucketBilledKbps))
	}
	g.highestRate = max(g.highestRate, rates[0])
	g.latestUntil = max(g.latestUntil, grant.ReducedUntil+spending.Guard)
	if !slices.Contains(g.issuers, grant.Clock) {
		g.issuers = append(g.issuers, grant.Clock)
	}
	if at > g.issuedAt || at == g.issuedAt && grant != g.Grant {
		isPaid := rates[0] <= g.getRate(0, grant.CeilingUntil-1)
		floorRate := w.topology.Pops[pop].Price.RateAt(spending.ComputeRetryKbps(channel))
		g.isRenewal = !isPaid && rates[0] > floorRate && !grant.CoversManifest
	}
	if at >= g.issuedAt {
		if g.Kbps != 0 && grant.Clock != g.Clock {
			g.adoptions[grant.Clock] = &grantAdoption{replaced: g.pricedGrant}
		}
		g.pricedGrant = pricedGrant{grant, rates}
		g.issuedAt = at
		if adoption := g.adoptions[grant.Clock]; adoption != nil {
			adoption.issued = g.pricedGrant
		}
	}
}

func (w *budgetWatcher) openSession(session uint64) *sessionGrant {
	if w.grants[session] == nil {
		w.grants[session] = &sessionGrant{adoptions: map[player.ClockID]*grantAdoption{}}
	}
	return w.grants[session]
}

// checkGrantCosts checks that the commitment of request covers what the edge's sessions can spend, paused ones included.
// An edge commits no ceiling beyond its allowances.
func (w *budgetWatcher) checkGrantCosts(edge *cluster.Process, request *message.AllowanceRequest) {
	account := w.edges[edge]
	account.requestCount++
	if account.requestCount%(1+len(w.grants)/sessionsPerCheck) != 0 {
		return
	}
	for _, exchange := range w.simulation.ListHandledExchanges() {
		w.recordGrants(exchange)
	}
	w.checkKeptCharges(edge, request)
	w.checkRenewals(edge, request)
	commitment := spending.DecodeSchedule(request.Commitment)
	now := clock.Millis(request.SentAtMs)
	clockID := player.NewClockID(request.Incarnation)
	for _, delay := range probeDelays {
		var rate money.Rate
		for _, g := range w.grants {
			// A grant of the same instant may have followed the request.
			if g.Clock == clockID && g.issuedAt < w.simulation.Cluster.Now()-cluster.Quantum {
				rate += g.getRate(now, now+delay)
			}
			// An edge may count on the grants of its peers.
			if len(g.issuers) > 1 && now+delay < g.latestUntil && slices.Contains(g.issuers, clockID) {
				rate -= g.highestRate
			}
		}
		if limit := commitment.RateAt(now + delay); rate > limit {
			w.result.AddViolation(checker.Budget, "at %d ms, the grants of %s cost %d after %d ms, and its commitment is %d",
				w.simulation.Cluster.Now(), edge, rate, delay, limit)
		}
	}
}
