package oracle

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxRefusalLength is how long an edge may refuse every joiner of a cohort while it has money, and a PoP has headroom.
	maxRefusalLength = 6 * clock.Second
	// maxGrantGap is the time between two grants beyond which an edge may have had no token.
	maxGrantGap = clock.Second
)

// joinWatcher checks that no edge keeps refusing a cohort's joiners while it has the money and a token for an allowed PoP.
type joinWatcher struct {
	*Oracle
	from clock.Millis
	// refusals has the times of the first and the last refusal since the cohort's last admission.
	refusals map[joinQueue][2]clock.Millis
	// openings has the first and the last time of a run of grants for a working PoP that each had room for any joiner.
	openings map[edgePop][2]clock.Millis
	requests map[edgePop]*message.TokenRequest
	// unpaidAt is when an edge last told a shard that it had refused a joiner for lack of a seat.
	unpaidAt map[*cluster.Process]clock.Millis
}

type joinQueue struct {
	edge   *cluster.Process
	cohort topology.CohortID
}

// ExpectJoins checks the refusals of joiners from the time from on, after which no fault may be active.
func (o *Oracle) ExpectJoins(from clock.Millis) {
	w := &joinWatcher{
		Oracle: o, from: from, refusals: map[joinQueue][2]clock.Millis{}, openings: map[edgePop][2]clock.Millis{},
		requests: map[edgePop]*message.TokenRequest{}, unpaidAt: map[*cluster.Process]clock.Millis{},
	}
	o.simulation.Cluster.AddInterceptor(w.observeMessage)
	o.simulation.OnReply = append(o.simulation.OnReply, w.observeReplies)
}

func (w *joinWatcher) observeMessage(m *cluster.Message) {
	switch payload := m.Payload.(type) {
	case *message.CreditRequest:
		if payload.Audience.GetWaitingCount() > 0 {
			w.unpaidAt[m.From] = m.SentAt
		}
	case *message.TokenRequests:
		for _, request := range payload.Requests {
			w.requests[edgePop{m.From, topology.PopID(request.Pop)}] = request
		}
	case *message.TokenGrants:
		for _, grant := range payload.Grants {
			if key := (edgePop{m.To, topology.PopID(grant.Pop)}); grant.ValidUntilMs != 0 {
				w.recordGrant(m.SentAt, key, grant)
			}
		}
	}
}

func (w *joinWatcher) recordGrant(at clock.Millis, key edgePop, grant *message.TokenGrant) {
	request := w.requests[key]
	hasBitrate := !grant.HasKbpsLimit || grant.UsedKbpsLimit-request.GetUsedKbps() >= int64(w.topology.TopKbps)
	isOpen := grant.UsedLimit > request.GetUsedCount() && hasBitrate && grant.Signal.GetState() != message.PopState_POP_STATE_FAILING
	opening, exists := w.openings[key]
	// Another cohort's joiner may have taken the token that the grant has.
	if !exists || !isOpen || at-opening[1] > maxGrantGap || request.GetDemandCount() >= grant.UsedLimit-request.GetUsedCount() {
		opening[0] = at
	}
	w.openings[key] = [2]clock.Millis{opening[0], at}
}

func (w *joinWatcher) observeReplies(exchange *engine.Exchange) {
	if exchange.HandledAt < w.from {
		return
	}
	for index, directive := range exchange.Directives {
		if report := &exchange.Reports[index]; report.Path == topology.NoPop {
			w.recordJoin(exchange, report.Cohort, directive.MoveTo != topology.NoPop || directive.RedirectToPeer)
		}
	}
	for index := range exchange.Joins {
		w.recordJoin(exchange, exchange.Joins[index].State.Cohort, exchange.Joins[index].IsAdmitted)
	}
}

func (w *joinWatcher) recordJoin(exchange *engine.Exchange, cohort topology.CohortID, isAdmitted bool) {
	edge, at := exchange.Process, exchange.HandledAt
	key := joinQueue{edge, cohort}
	refusal, exists := w.refusals[key]
	if isAdmitted || edge.GetNode() == nil {
		delete(w.refusals, key)
		return
	}
	if !exists || at-refusal[1] > maxRefusalLength/2 {
		refusal[0] = at
	}
	w.refusals[key] = [2]clock.Millis{refusal[0], at}
	since := at - maxRefusalLength
	if unpaidAt, wasUnpaid := w.unpaidAt[edge]; refusal[0] > since || wasUnpaid && unpaidAt > since {
		return
	}
	current := edge.GetNode().Settings()
	edgeTime := w.topology.Windows.Origin + since + edge.GetClockError()
	pops := w.topology.Regions[cohort.Region()].Pops
	allowsStandard := slices.ContainsFunc(pops, func(pop topology.PopID) bool {
		return !w.topology.Pops[pop].Premium && isPopAllowed(current, edgeTime+maxRefusalLength, cohort, pop)
	})
	for _, pop := range pops {
		opening, hasGrant := w.openings[edgePop{edge, pop}]
		isAllowed := isPopAllowed(current, edgeTime, cohort, pop) && clock.Millis(current.GetMessage().GetChangedAtMs()) < edgeTime
		if hasGrant && opening[0] <= since && at-opening[1] <= maxGrantGap && isAllowed && (!w.topology.Pops[pop].Premium || !allowsStandard) {
			w.result.AddViolation(Liveness, "at %d ms, %s has refused every joiner of %s since %d ms, with money and with tokens for PoP %d",
				at, edge, w.cohorts[cohort].name, refusal[0], pop)
			delete(w.refusals, key)
			return
		}
	}
}
