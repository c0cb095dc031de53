package oracle

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/checker"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/topology"
)

const (
	// directiveMemory is the period whose directives are summed. A session's charge lasts longer than that.
	directiveMemory = 2 * clock.Second
	// allowanceMemory is the period whose highest allowance counts, since the edge may have used any of them.
	allowanceMemory = 2 * directiveMemory
)

// issuedDirective is a session's newest ceiling, if that has a full hold and is above the lowest rung.
type issuedDirective struct {
	// at is on the edge's clock.
	at   clock.Millis
	rate money.Rate
}

type replacedAllowance struct {
	allowance  *message.Allowance
	replacedAt clock.Millis
}

func (w *budgetWatcher) recordDirectives(exchange *engine.Exchange) {
	issued, hold := w.edges[exchange.Process].issued, clock.FromDuration(w.topology.Deployment.Player.DirectiveHold)
	for index := range exchange.Reports {
		report, directive := &exchange.Reports[index], &exchange.Directives[index]
		pop, ceiling := report.Path, directive.Ceiling
		if directive.MoveTo != topology.NoPop {
			pop = directive.MoveTo
		}
		if ceiling.Kbps > w.topology.Ladder[0] && ceiling.HoldUntil == directive.IssuedAt+hold {
			issued[report.Session] = issuedDirective{directive.IssuedAt, w.topology.Pops[pop].Price.RateAt(int64(ceiling.Kbps))}
		} else {
			delete(issued, report.Session)
		}
	}
}

// checkDirectiveCosts checks, once a second, that each edge's recent directives fit an allowance that it has held.
func (w *budgetWatcher) checkDirectiveCosts(now clock.Millis) {
	for _, edge := range w.simulation.Cluster.ListProcesses(config.RoleEdge) {
		account, edgeTime := w.edges[edge], w.topology.Windows.Origin+edge.GetClockError()+now
		// A directive from the future is that of an incarnation with another clock.
		maps.DeleteFunc(account.issued, func(_ uint64, d issuedDirective) bool { return edgeTime-d.at > directiveMemory || d.at > edgeTime })
		var rate money.Rate
		for _, directive := range account.issued {
			rate += directive.rate
		}
		limit := w.terms.ComputePrepaidRate(edge.ID)
		account.recent = slices.DeleteFunc(account.recent, func(r replacedAllowance) bool { return now-r.replacedAt > allowanceMemory })
		for _, recent := range append(slices.Clip(account.recent), replacedAllowance{allowance: account.held}) {
			_, highest := escrow.DecodeSchedule(recent.allowance.GetSchedule()).FindRange(edgeTime-allowanceMemory, edgeTime)
			limit = max(limit, highest)
		}
		if rate > limit {
			w.result.AddViolation(checker.Budget, "at %d ms, the directives of %s cost %d, and its allowance is %d", now, edge, rate, limit)
		}
	}
}
