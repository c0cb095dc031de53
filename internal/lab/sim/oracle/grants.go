package oracle

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// These checks compare the grants that players got with the credit that shards sent. They trust no figure that an edge reports.

// stepMemory is how long after its end a paid step is kept, which exceeds the delay of any reply.
const stepMemory = clock.Minute

// sessionGrants is what all edges have granted to one session.
type sessionGrants struct {
	// The fields up to idleUntil describe the newest grant, which an edge issued at the true time issuedAt.
	cohort  topology.CohortID
	channel topology.ChannelID
	pop     topology.PopID
	kind    player.Kind
	// A poll does not show whether its player has a token bucket.
	lacksBucket, mayLackBucket bool
	tariff                     *tariff
	issuedAt                   clock.Millis
	// floorRate is 0 unless a module or a gate limits the session. It can download at that rate until the true time idleUntil.
	floorRate int64
	idleUntil clock.Millis
	hasLeft   bool
	// reservedRate is its highest floor that the ledger may still keep, until the true time reservedUntil.
	reservedRate  int64
	reservedUntil clock.Millis
	// paid is an upper bound of the credit that the session has had. Its rates descend and its ends ascend.
	paid []paidStep
	// Before unpricedUntil, the session may hold a grant that precedes the oracle or the tariff.
	unpricedUntil unixSecond
	// The session last took a seat of seatEdge, at seatAt on that edge's clock.
	seatEdge *edgeAccount
	seatAt   clock.Millis
}

type paidStep struct {
	rate  int64
	until unixSecond
	// expiresAt is until as a true time.
	expiresAt clock.Millis
}

// issuedGrant is a grant for pop, issued at the true time at, which was issuedAt on the grant's clock.
type issuedGrant struct {
	player.Grant
	pop          topology.PopID
	at, issuedAt clock.Millis
	// isJoin marks the reply to a player without a path. isRepeated marks a push, which may repeat an earlier grant.
	isJoin, isRepeated bool
}

func (w *budgetWatcher) openSession(session uint64, echoed *player.Grant) *sessionGrants {
	s := w.grants[session]
	if s == nil {
		s = &sessionGrants{}
		if echoed.Kbps != 0 {
			s.unpricedUntil = findEndSecond(max(echoed.CeilingUntil, echoed.ReducedUntil) + clock.Second)
		}
		w.grants[session] = s
	}
	return s
}

// recordRequests precedes the edge, whose replies overwrite the states of the polls.
func (w *budgetWatcher) recordRequests(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		s := w.openSession(report.Session, &report.Held)
		s.hasLeft = s.hasLeft || report.Flags&player.Leaving != 0
	}
	for index := range exchange.Polls {
		state := &exchange.Polls[index].State
		w.openSession(state.GetKey(), &state.Ceiling)
	}
}

func (w *budgetWatcher) recordReplies(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report, directive := &exchange.Reports[index], &exchange.Directives[index]
		s := w.openSession(report.Session, &report.Held)
		s.cohort, s.channel, s.kind, s.mayLackBucket = report.Cohort, report.Channel, report.Kind, report.Flags&player.NoBucket != 0
		s.lacksBucket = s.mayLackBucket
		if directive.Ceiling.Kbps != 0 {
			w.openEdge(directive.Ceiling.Clock, exchange.Process.GetCallReceiver())
		}
		w.recordGrant(s, issuedGrant{
			Grant: directive.Ceiling, pop: selectPop(report.Path, directive), at: exchange.HandledAt, issuedAt: directive.IssuedAt,
			isJoin: report.Path == topology.NoPop && report.Held.Kbps == 0,
		})
	}
	for index, poll := range slices.Concat(exchange.Joins, exchange.Polls) {
		if state := &poll.State; poll.HasDirective || poll.IsAdmitted && state.MovedAt == poll.RepliedAt {
			s := w.openSession(state.GetKey(), &player.Grant{})
			s.cohort, s.channel, s.kind, s.mayLackBucket = state.Cohort, state.Channel, state.Kind, true
			grant := state.Ceiling
			grant.Kbps = min(grant.Kbps, cmp.Or(uint32(state.MaxKbps), grant.Kbps))
			w.recordGrant(s, issuedGrant{Grant: grant, pop: state.PricedPath, at: exchange.HandledAt, issuedAt: poll.RepliedAt, isJoin: index < len(exchange.Joins)})
		}
	}
}

func selectPop(path topology.PopID, directive *player.Directive) topology.PopID {
	if directive.MoveTo != topology.NoPop {
		return directive.MoveTo
	}
	return path
}

func (w *budgetWatcher) recordPushes(pushes *engine.Pushes) {
	now := w.simulation.Cluster.Now()
	for index := range pushes.ToPlayers {
		push := &pushes.ToPlayers[index]
		if s := w.grants[push.Session]; s != nil && s.tariff != nil {
			w.recordGrant(s, issuedGrant{Grant: push.Directive.Ceiling, pop: selectPop(push.Path, &push.Directive), at: now, issuedAt: push.Directive.IssuedAt, isRepeated: true})
		}
	}
	for _, push := range pushes.ToGates {
		if s := w.grants[push.Session]; s != nil && s.tariff != nil {
			w.recordGrant(s, issuedGrant{Grant: push.Grant, pop: push.Pop, at: now, issuedAt: push.IssuedAt, isRepeated: true})
		}
	}
}

// recordGrant charges the issuer of g for what g adds to all earlier grants of s.
func (w *budgetWatcher) recordGrant(s *sessionGrants, g issuedGrant) {
	edge := w.edges[g.Clock]
	if g.Kbps == 0 || edge == nil || g.pop == topology.NoPop {
		return
	}
	w.refreshTariff(edge)
	t := edge.tariff
	if len(s.paid) > 0 && (s.tariff != t || s.issuedAt <= w.tariffChangedAt) {
		s.unpricedUntil = max(s.unpricedUntil, s.paid[len(s.paid)-1].until)
	}
	if edge.previousTariff != nil && g.at <= edge.tariffFrom || int(g.pop) >= len(t.Pops) {
		s.unpricedUntil = max(s.unpricedUntil, findEndSecond(max(g.CeilingUntil, g.ReducedUntil)))
		return
	}
	isNew := s.tariff == nil
	s.tariff, s.pop = t, g.pop
	lowestFloor := t.computeLowestFloor(s)
	isEnforced := t.isEnforced(s.kind, g.pop)
	if g.at >= s.issuedAt && !g.isRepeated {
		previousRate := s.floorRate
		s.issuedAt, s.idleUntil, s.floorRate = g.at, g.at+g.IdleUntil-g.issuedAt, 0
		if isEnforced {
			s.floorRate = lowestFloor
			if rate := t.computeHighestFloor(s); rate >= s.reservedRate || g.at >= s.reservedUntil {
				s.reservedRate, s.reservedUntil = rate, max(s.idleUntil, g.at+w.meterDelay)+measuringTime
			}
		}
		if s.floorRate > previousRate {
			s.seatEdge, s.seatAt = edge, g.issuedAt
		}
		if isNew && g.isJoin {
			w.chargeSeat(edge, s.floorRate)
		}
	}
	if !isEnforced {
		return
	}
	s.paid = slices.DeleteFunc(s.paid, func(step paidStep) bool { return step.expiresAt+stepMemory < g.at })
	highestFloor, from := t.computeHighestFloor(s), max(findSecond(g.issuedAt), s.unpricedUntil)
	steps := g.ListSteps(&t.Channels[s.channel])
	for _, step := range steps[:2] {
		rate, until := t.computeRungRate(s.channel, g.pop, step.Rung), findEndSecond(step.Until)
		if !g.isRepeated {
			w.chargeCredit(edge, s.paid, rate-highestFloor, from, until)
		}
		s.addStep(paidStep{rate - lowestFloor, until, g.at + step.Until - g.issuedAt})
	}
}

// addStep keeps only the steps that no other one covers.
func (s *sessionGrants) addStep(added paidStep) {
	if added.rate <= 0 || slices.ContainsFunc(s.paid, func(step paidStep) bool { return step.rate >= added.rate && step.until >= added.until }) {
		return
	}
	s.paid = slices.DeleteFunc(s.paid, func(step paidStep) bool { return step.rate <= added.rate && step.until <= added.until })
	index, _ := slices.BinarySearchFunc(s.paid, added.until, func(step paidStep, until unixSecond) int { return cmp.Compare(step.until, until) })
	s.paid = slices.Insert(s.paid, index, added)
}

// chargeCredit checks that edge has bought the part of rate in [from, until) that paid lacks.
func (w *budgetWatcher) chargeCredit(edge *edgeAccount, paid []paidStep, rate int64, from, until unixSecond) {
	for second := from; second < until && rate > 0; second++ {
		for len(paid) > 0 && paid[0].until <= second {
			paid = paid[1:]
		}
		addedRate := rate
		if len(paid) > 0 {
			if addedRate -= paid[0].rate; addedRate <= 0 {
				second = paid[0].until - 1
				continue
			}
		}
		if grantedRate, boughtRate := edge.granted.addRate(second, addedRate), edge.bought.getRate(second); grantedRate > boughtRate {
			w.result.AddViolation(checker.Budget, "at %d ms, %s has granted a rate of %d above the floors for %d s later, and has bought %d",
				w.simulation.Cluster.Now(), edge.process, grantedRate, second-w.findCurrentSecond(), boughtRate)
			return
		}
	}
}

// chargeSeat checks that edge has bought the seat of a joiner whose floor costs floorRate.
func (w *budgetWatcher) chargeSeat(edge *edgeAccount, floorRate int64) {
	if edge.grantedSeatRate += floorRate; floorRate > 0 && edge.grantedSeatRate > edge.boughtSeatRate {
		w.result.AddViolation(checker.Budget, "at %d ms, %s has admitted floors of %d, and has bought seats of %d",
			w.simulation.Cluster.Now(), edge.process, edge.grantedSeatRate, edge.boughtSeatRate)
	}
}
